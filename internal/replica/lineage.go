package replica

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/gateway"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/snapshot"
)

const lineageFileName = "lineage.json"

// savedLineage is the change.Lineage whose commits the store may have, for a start without a relay.
type savedLineage struct {
	History    change.History   `json:"history"`
	Forks      []change.Fork    `json:"forks,omitempty"`
	StartTime  int64            `json:"start_time"`
	ResetTime  int64            `json:"reset_time,omitempty"`
	PastRuns   []change.PastRun `json:"past_runs,omitempty"`
	HiddenFrom change.Position  `json:"hidden_from,omitempty"`
}

// historyTracker keeps the lineage that apply follows. What a router's session has read elsewhere, and what the replica
// reads from the primary or a peer, is checked against it.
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

// noteStart precedes the snapshots of a store on history. It returns the lineage, whose run is unknown until a relay has answered once.
func (h *historyTracker) noteStart(history change.History, seedStatePath string) change.Lineage {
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
	lineage := change.Lineage{History: h.saved.History, Forks: h.saved.Forks, StartTime: h.saved.StartTime, ResetTime: h.saved.ResetTime,
		PastRuns: h.saved.PastRuns, HiddenFrom: h.saved.HiddenFrom}
	if lineage.CheckPosition(history, 0) != nil {
		lineage = change.Lineage{History: history}
	}
	h.current.Store(&gateway.History{Lineage: lineage, SeededAt: h.seededAt})
	return lineage
}

// setLineage precedes the records under lineage. It writes to the disk only when that changes.
func (h *historyTracker) setLineage(lineage change.Lineage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	next := savedLineage{lineage.History, lineage.Forks, lineage.StartTime, lineage.ResetTime, lineage.PastRuns, lineage.HiddenFrom}
	if !reflect.DeepEqual(next, h.saved) {
		if h.saved = next; datadir.WriteJSON(h.path, next) != nil {
			// Without the file, the gateway refuses the sessions that it cannot check. The store reports a failing disk.
			h.saved = savedLineage{}
			_ = os.Remove(h.path)
		}
	}
	h.current.Store(&gateway.History{Lineage: lineage, SeededAt: h.seededAt})
}

// checkRun returns an error unless apply follows run. The positions of two runs are not comparable.
func (h *historyTracker) checkRun(run change.Run) error {
	if followed := h.getHistory().GetRun(); !followed.IsSame(run) {
		return fmt.Errorf("its history is %s, but the replica follows %s", run, followed)
	}
	return nil
}

// getLatestHistory returns the store's database with the latest timeline that the replica knows of.
func (n *node) getLatestHistory() change.History {
	return n.timelines.GetLatest(n.historyTracker.getHistory().History)
}

// connectFollowedPrimary connects to the host of --primary whose run apply follows. A seed checks its own source.
func (n *node) connectFollowedPrimary(ctx context.Context) (*pgx.Conn, error) {
	config, err := primary.ParseDSN(n.config.PrimaryDSN)
	if err != nil {
		return nil, err
	}
	validate := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := validate(ctx, conn); err != nil || n.isSeeding() {
			return err
		}
		run, err := primary.ReadRun(ctx, conn)
		if err != nil {
			return err
		}
		return n.historyTracker.checkRun(run)
	}
	return primary.ConnectConfig(ctx, config)
}

// newFollowingRelayConfig is newAuxiliaryRelayConfig for the relays of the run that apply follows.
func (n *node) newFollowingRelayConfig(purpose string) relay.ClientConfig {
	config := n.newAuxiliaryRelayConfig(purpose)
	config.CheckLineage = func(lineage change.Lineage) error { return n.historyTracker.checkRun(lineage.GetRun()) }
	return config
}
