package apply

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
)

// The leader waits for a reader for at most change.DefaultGraceTime. It defers a schema change that a reader with a longer grace time
// blocks. The queue then waits until that time has passed since the start of the deferral, or until the leader needs the queue.

// getGracePeriods returns half of the leader's grace time, in periods of the monitor. The monitor can poll for as long before it finds a reader.
func (e *Engine) getGracePeriods() int {
	return int(min(cmp.Or(e.config.GraceTime, change.DefaultGraceTime), change.DefaultGraceTime) / 2 / monitorPeriod)
}

// repeatBlockingReaders runs in the periods of the leader's wait that precede resolveLockWaits.
func (e *Engine) repeatBlockingReaders(ctx context.Context, sequence uint64, epoch stream.Epoch) error {
	if predictor, canPredict := e.config.Store.(BlockerPredictor); !canPredict || e.config.RepeatReader == nil || !predictor.IsChangingSchema() {
		return nil
	}
	lockWaits, err := e.config.Store.ListLockWaits(ctx)
	for _, holder := range e.yieldBlockingWorkers(sequence, epoch, lockWaits) {
		e.config.RepeatReader(holder)
	}
	return err
}

// hasSparedBlocker reports whether a reader with a long grace time holds a lock that the transaction will need.
func (e *Engine) hasSparedBlocker(ctx context.Context, outline commitOutline) (isBlocked bool, _ error) {
	if e.config.ListLongGraceTimes == nil || e.deferral != nil {
		return false, nil
	}
	readers := slices.Collect(maps.Keys(e.config.ListLongGraceTimes()))
	if len(readers) == 0 {
		return false, nil
	}
	sessions, err := e.acquireBatchSessions(ctx, 0, 1)
	if err != nil {
		return false, err
	}
	err = e.callStore("find the readers that block a schema change", sessions, func() error {
		blockers, err := e.deferralStore.ListBlockers(ctx, sessions[0], outline.payloads, outline.tables)
		isBlocked = slices.ContainsFunc(blockers, func(id SessionID) bool { return slices.Contains(readers, id) })
		return err
	})
	return isBlocked, err
}

// spareReaders reports whether the queue goes on waiting for holders, the foreign sessions that block it. The watchdog counts that as progress.
func (e *Engine) spareReaders(q *deferredQueue, holders []SessionID) (isSparing bool) {
	if len(holders) == 0 || e.config.ListLongGraceTimes == nil {
		return false
	}
	graceTimes := e.config.ListLongGraceTimes()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isSparing = !e.leaderWait.isForDeferredQueue && !e.isBlockedByDeferredQueue() &&
		slices.ContainsFunc(holders, func(id SessionID) bool { return time.Since(q.startTime) < graceTimes[id] }); isSparing {
		q.sparedPeriods++
	}
	return isSparing
}
