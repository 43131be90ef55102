package server

import (
	"sync/atomic"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/relay"
)

func TestStartTimePrecedesTheCommitsOfARestartedPrimary(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	first := startRelay(t, primary, Config{})
	follower := startRelay(t, primary, Config{Upstreams: []string{first.address}})
	var startTime atomic.Int64
	subscriber := subscribeWith(t, relay.ClientConfig{Addresses: []string{follower.address},
		OnLineage: func(lineage change.Lineage) { startTime.Store(lineage.StartTime) }}, logtest.History, primary.writeCommits(1, 10))
	subscriber.readThrough(primary.writeCommits(1, 10))
	for _, expected := range []int64{100, 200} {
		primary.update(func() {
			primary.lineage.StartTime = expected
			first.origin.generation++
		})
		if subscriber.checkThrough(primary, primary.writeCommits(1, 10)); startTime.Load() != expected {
			t.Errorf("the subscriber has the start time %d, expected %d", startTime.Load(), expected)
		}
	}
}
