package replica

import (
	"context"
	"errors"

	"slipstream/internal/admin"
	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/gateway"
	"slipstream/internal/relay"
	"slipstream/internal/store"
)

// replayPublisher publishes nothing before replayEnd: the end of the replica's own log, or of the definitions that a seed has read.
type replayPublisher struct {
	apply.Publisher
	position, replayEnd change.Position
}

func (p *replayPublisher) Publish(ctx context.Context, position change.Position) error {
	if p.position = position; position < p.replayEnd {
		return nil
	}
	return p.Publisher.Publish(ctx, position)
}

// BeginBarrier does nothing during the replay, so that readers are refused and do not wait.
func (p *replayPublisher) BeginBarrier(ctx context.Context, scope change.BarrierScope) error {
	if p.position < p.replayEnd {
		return nil
	}
	return p.Publisher.BeginBarrier(ctx, scope)
}

// getClientStoreAddress is getStoreAddress, but admits no client to a restored store that still has the image's roles and passwords.
func (n *node) getClientStoreAddress() (gateway.StoreAddress, error) {
	address, err := n.getStoreAddress()
	if err == nil && n.medium.IsReplaying() && !n.publisher.GetStatus().Published {
		return gateway.StoreAddress{}, errors.New("the replica is starting: the store is replaying the replica's own change log")
	}
	return address, err
}

// isRestartCostly reports whether a restart of the store would interrupt a seed, a table copy or the work on a large transaction.
func (n *node) isRestartCostly() bool {
	status := n.getStatus()
	var changeCount uint64
	for _, open := range status.Streams {
		changeCount += open.AppliedChanges
	}
	return status.Seed != nil || status.TableCopy != nil || changeCount >= apply.DefaultParallelChanges
}

// writeFinalImage runs after ctx has ended and apply has stopped.
func (n *node) writeFinalImage(ctx context.Context) {
	if address, err := n.getStoreAddress(); err == nil {
		if err := n.runGuarded(context.WithoutCancel(ctx), func(ctx context.Context) error {
			return n.medium.WriteFinalImage(ctx, address.Database, n.fileGuard.VerifyFiles)
		}); err != nil {
			n.logger.Warn("the next start restores the previous base image", "error", err)
		}
	}
}

// handleMediumFailure reports whether the next attempt resolves err by moving or restoring the store's files.
func (s *supervisor) handleMediumFailure(err error) bool {
	_, stateErr := s.readSeedState()
	needsSeed := s.seedCause == nil && (stateErr != nil || relay.NeedsSeed(err))
	return !needsSeed && (!s.isDiskFull() || store.IsDamaged(err) || store.IsFileMissing(err)) && s.medium.HandleFailure(err)
}

// prepareRestore discards what describes the files that the base image is about to replace.
func (s *supervisor) prepareRestore() error {
	s.withdraw(admin.ReplicaStarting, "the store is being restored from its base image")
	s.handover.Close()
	return s.removeStateFiles(s.getSizeRecordPath())
}
