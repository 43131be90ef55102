package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

// SeedTurnTimeout is the time for which a relay counts a replica as waiting or seeding after its last request.
const SeedTurnTimeout = 3 * time.Second

// WaitForSeedTurn returns when the replica may give up its store, or when ctx ends. It calls onWait before each wait.
// While no relay answers, a seed could not begin anyway.
func (c ClientConfig) WaitForSeedTurn(ctx context.Context, onWait func()) {
	for !c.requestSeedTurn(ctx, false) {
		if onWait(); !notify.Sleep(ctx, RetryInterval) {
			return
		}
	}
}

// KeepSeedTurn tells a relay until ctx ends that the replica is seeding.
func (c ClientConfig) KeepSeedTurn(ctx context.Context) {
	for ok := true; ok; ok = notify.Sleep(ctx, SeedTurnTimeout/4) {
		c.requestSeedTurn(ctx, true)
	}
}

func (c ClientConfig) requestSeedTurn(ctx context.Context, isSeeding bool) (hasTurn bool) {
	// Replicas that list the same relays in another order must ask the same one.
	conn, errs := c.connectToAny(ctx, slices.Sorted(slices.Values(c.Addresses)), wire.Hello{Purpose: wire.PurposeSeedTurn, IsSeeding: isSeeding})
	if conn == nil {
		refusal, isRefusal := errors.AsType[*wire.Refusal](errors.Join(errs...))
		return isRefusal && refusal.Code == wire.RefusalDenied // A relay of the previous release has no turns.
	}
	conn.close()
	return conn.reply.HasSeedTurn
}
