package replica

import (
	"sync"
	"sync/atomic"

	"slipstream/internal/change"
	"slipstream/internal/gateway"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
	"slipstream/internal/snapshot"
)

func (n *node) newRouterConfig() gateway.RouterConfig {
	return gateway.RouterConfig{TokenFile: n.config.RouterTokenFile, GetHistory: n.historyTracker.getHistory, GetLocalPassword: n.getLocalPassword}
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
	// lostHistory is that of the latest store that the log could not continue, at lostAt.
	lostHistory change.History
	lostAt      snapshot.Instant
}

func (h *historyTracker) getHistory() gateway.History {
	if current := h.current.Load(); current != nil {
		return *current
	}
	return gateway.History{}
}

// noteStart precedes the snapshots of a store on history, whose forks are unknown until a relay answers.
func (h *historyTracker) noteStart(history change.History) {
	if h.getHistory().History != history {
		h.setLineage(change.Lineage{History: history})
	}
}

func (h *historyTracker) setLineage(lineage change.Lineage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	next := &gateway.History{Lineage: lineage}
	if lineage.History == h.lostHistory {
		next.DiscontinuedAt = h.lostAt
	}
	h.current.Store(next)
}

func (h *historyTracker) noteSeed(cause error) {
	if !relay.NeedsSeed(cause) { // A restore of the primary can show as a gap.
		return
	}
	lineage := h.getHistory().Lineage
	h.mutex.Lock()
	h.lostHistory, h.lostAt = lineage.History, snapshot.Now()
	h.mutex.Unlock()
	h.setLineage(lineage)
}
