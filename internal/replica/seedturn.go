package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/relay"
	"slipstream/internal/schema/description"
	"slipstream/internal/store"
)

// isSnapshotIntact reports whether the published snapshot is still a state of the primary, although cause requires a seed.
// After a gap, seedInTurn also has to ask the relays.
func (n *node) isSnapshotIntact(cause error) bool {
	published := n.publisher.GetStatus()
	switch {
	case !published.Published, store.IsDamaged(cause), errors.Is(cause, change.ErrHistory), errors.Is(cause, description.ErrDiverged):
		return false
	case errors.Is(cause, description.ErrUncaptured):
		return published.IsSuspended // Otherwise the snapshot can follow that change.
	}
	return errors.Is(cause, change.ErrGap) || errors.Is(cause, description.ErrReseed)
}

// seedInTurn is seedStore. If the last snapshot is intact, it first serves that for as long as too many other replicas are seeding.
func (s *supervisor) seedInTurn(ctx context.Context) error {
	if s.awaitsSeedTurn {
		s.awaitsSeedTurn = false
		_ = s.runWhileStoreRuns(ctx, s.waitForSeedTurn) // A store that fails has nothing to serve.
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	var renewal sync.WaitGroup
	defer renewal.Wait()
	renewalCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !s.hasSeedFailed { // It may never succeed, and then the other replicas would wait forever.
		renewal.Go(func() { s.newRelayConfig().KeepSeedTurn(renewalCtx) })
	}
	s.isSeedAwaitable.Store(!s.hasSeedFailed)
	defer s.isSeedAwaitable.Store(false)
	err := s.seedStore(ctx)
	s.hasSeedFailed = err != nil
	return err
}

func (s *supervisor) waitForSeedTurn(ctx context.Context) error {
	if errors.Is(s.seedCause, change.ErrGap) {
		holdCtx, cancel := context.WithTimeout(ctx, seedSourceTimeout)
		defer cancel()
		hold, err := relay.Hold(holdCtx, s.newRelayConfig())
		if err != nil {
			return err
		}
		hold.Close()
		// The snapshot can lack changes that were not captured, or have commits that a restarted primary has lost.
		if s.publisher.GetStatus().Position < hold.CaptureGapEnd || hold.Lineage.StartTime != s.historyTracker.getHistory().StartTime {
			return nil
		}
	}
	announceWait := sync.OnceFunc(func() {
		s.logger.Info("serving the last snapshot while other replicas seed")
		s.setPhase(admin.ReplicaStale, fmt.Sprintf("it waits for its turn to seed: %v", s.seedCause))
	})
	config := s.newRelayConfig()
	config.Logger, config.Retainer = slog.New(slog.DiscardHandler), nil
	config.WaitForSeedTurn(ctx, func() {
		announceWait()
		// An outage of the primary fails the other seeds, which give up their turns. This one could not begin either.
		if hold, err := relay.Hold(ctx, config); err == nil {
			hold.Close()
		}
	})
	return nil
}
