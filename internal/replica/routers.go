package replica

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/gateway"
	"slipstream/internal/schema"
	"slipstream/internal/snapshot"
)

func (n *node) newRouterConfig() gateway.RouterConfig {
	return gateway.RouterConfig{TokenFile: n.config.RouterTokenFile, GetHistory: n.historyTracker.getHistory,
		GetLocalPassword: n.getLocalPassword}
}

func (n *node) getLocalPassword(role string) string {
	if password := n.readerPassword.attempted.Load(); password != nil && role == schema.ReaderRole {
		return *password
	}
	return ""
}

// historyTracker keeps the history against which the gateway checks what a router's session has read elsewhere.
type historyTracker struct {
	current atomic.Pointer[gateway.History] // written under mutex

	mutex sync.Mutex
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
	isNewSeed := !seedTime.Equal(h.seedTime)
	if isNewSeed {
		h.seedTime, h.seededAt = seedTime, snapshot.Now()-snapshot.Instant(max(0, time.Since(seedTime)))
	}
	h.mutex.Unlock()
	lineage := h.getHistory().Lineage
	if lineage.History != history {
		lineage = change.Lineage{History: history}
	}
	if isNewSeed {
		lineage.StartTime = 0
	}
	h.setLineage(lineage)
}

func (h *historyTracker) setLineage(lineage change.Lineage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.current.Store(&gateway.History{Lineage: lineage, SeededAt: h.seededAt})
}
