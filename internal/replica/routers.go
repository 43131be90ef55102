package replica

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/gateway"
	"slipstream/internal/notify"
	"slipstream/internal/schema"
	"slipstream/internal/snapshot"
)

func (n *node) newRouterConfig() gateway.RouterConfig {
	return gateway.RouterConfig{TokenFile: n.config.RouterTokenFile, GetHistory: n.historyTracker.getHistory,
		GetLocalPassword: n.getLocalPassword, HasPrimaryTypeOIDs: n.hasPrimaryTypeOIDs}
}

// refreshLocalTypes precedes the first snapshot of a store, and then runs periodically.
func (n *node) refreshLocalTypes(ctx context.Context, conn *pgx.Conn) error {
	previous := n.localTypes.Load()
	next, err := previous.Refresh(ctx, conn)
	if err == nil {
		n.localTypes.CompareAndSwap(previous, next) // An announcement in between is newer.
	}
	return err
}

// routerStatusLifetime exceeds the time after which a router has either read the replica's status again, or stopped using the replica.
const routerStatusLifetime = time.Second

// announceLocalTypes implements schema.Options.OnLocalTypes. It delays the commit of the first such type until the routers know of it.
func (n *node) announceLocalTypes(ctx context.Context, local schema.LocalTypes) {
	if previous := n.localTypes.Swap(&local); previous != nil && previous.Reason == "" && len(n.gateway.ListRouterURLs()) > 0 {
		notify.Sleep(ctx, routerStatusLifetime)
	}
}

func (n *node) hasPrimaryTypeOIDs() bool {
	local := n.localTypes.Load()
	return local != nil && local.Reason == ""
}

func (n *node) getLocalPassword(role string) string {
	if password := n.readerPassword.attempted.Load(); password != nil && role == schema.ReaderRole {
		return *password
	}
	return ""
}

const lineageFileName = "lineage.json"

// savedLineage identifies the run of the primary whose commits the store may have, for a start without a relay.
type savedLineage struct {
	History   change.History `json:"history"`
	StartTime int64          `json:"start_time"`
}

// historyTracker keeps the history against which the gateway checks what a router's session has read elsewhere.
type historyTracker struct {
	current atomic.Pointer[gateway.History] // written under mutex

	mutex sync.Mutex
	// path is that of lineageFileName, and saved its content.
	path  string
	saved savedLineage
	// seedTime is that of the seed's file, and seededAt the same on the monotonic clock.
	seedTime time.Time
	seededAt snapshot.Instant
}

func (h *historyTracker) getHistory() gateway.History {
	if current := h.current.Load(); current != nil {
		return *current
	}
	return gateway.History{}
}

// noteStart precedes the snapshots of a store on history, whose forks are unknown until a relay answers.
func (h *historyTracker) noteStart(history change.History, seedStatePath string) {
	seedTime := time.Now()
	if info, err := os.Stat(seedStatePath); err == nil {
		seedTime = info.ModTime()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !seedTime.Equal(h.seedTime) {
		h.seedTime, h.seededAt = seedTime, snapshot.Now()-snapshot.Instant(max(0, time.Since(seedTime)))
	}
	h.path = filepath.Join(filepath.Dir(seedStatePath), lineageFileName)
	h.saved = datadir.ReadHint[savedLineage](h.path)
	lineage := h.getHistory().Lineage
	if lineage.History != history {
		lineage = change.Lineage{History: history}
	}
	if lineage.StartTime = 0; h.saved.History == history {
		lineage.StartTime = h.saved.StartTime
	}
	h.current.Store(&gateway.History{Lineage: lineage, SeededAt: h.seededAt})
}

// setLineage precedes the records under lineage. It writes to the disk only after a restart or a failover of the primary.
func (h *historyTracker) setLineage(lineage change.Lineage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if next := (savedLineage{lineage.History, lineage.StartTime}); next != h.saved {
		if h.saved = next; datadir.WriteJSON(h.path, next) != nil {
			// Without the file, the gateway refuses the sessions that it cannot check. The store reports a failing disk.
			h.saved = savedLineage{}
			_ = os.Remove(h.path)
		}
	}
	h.current.Store(&gateway.History{Lineage: lineage, SeededAt: h.seededAt})
}
