package apply

import (
	"context"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/apply/stream"
	"slipstream/internal/notify"
)

const (
	monitorPeriod = 10 * time.Millisecond
	// While it has nothing to do, the monitor runs once per notify.Tick instead, which counts as quietPeriods.
	quietPeriods = int((notify.Tick + monitorPeriod - 1) / monitorPeriod)
	// foreignBlockPeriods is how long a session of maintenance may block committed work.
	foreignBlockPeriods = 10
)

// BlockerPredictor is a Store that knows which locks its running schema changes will need.
type BlockerPredictor interface {
	// TakeUpcomingBlockers returns the sessions that hold such a lock, at most once for each call that applies schema changes. The monitor alone calls it.
	TakeUpcomingBlockers(ctx context.Context) ([]SessionID, error)
	// IsChangingSchema reports whether such a call is running, and its blockers have not been taken.
	IsChangingSchema() bool
}

// lockObservations are the monitor's latest results. Engine.mutex guards them.
type lockObservations struct {
	// lockWaits were observed during the leader's present wait.
	lockWaits []LockWait
	// terminatedBlocker is the watchdog.Wait.TerminatedBlocker of that wait.
	terminatedBlocker SessionID
	// terminatedDeferredBlocker is that of the deferred queue's step.
	terminatedDeferredBlocker SessionID
	// The watchdog sets needsWorkerLockWaits, and the monitor answers with workerLockWaits.
	needsWorkerLockWaits bool
	workerLockWaits      []LockWait
}

// blockPeriodCounts counts the periods in which foreign sessions have blocked the leader's present wait.
type blockPeriodCounts struct {
	total     int
	bySession map[SessionID]int
	// terminated is 0, or one of them that still blocks it after its termination.
	terminated SessionID
}

// runMonitor makes committed work win every lock conflict. Its period is also the clock of the streams.
func (e *Engine) runMonitor(ctx context.Context) error {
	var observedSequence uint64
	var waitPeriods int
	blockPeriods := &blockPeriodCounts{bySession: map[SessionID]int{}}
	var deferredWait deferredLockWait
	var isQuiet bool
	runPeriod := func() error {
		e.mutex.Lock()
		if e.leaderWait.sequence != observedSequence || e.leaderWait.description == "" {
			observedSequence, waitPeriods, e.lockWaits = e.leaderWait.sequence, 0, nil
			blockPeriods.total, blockPeriods.terminated = 0, 0
			clear(blockPeriods.bySession)
		} else if isQuiet {
			waitPeriods += quietPeriods
		} else {
			waitPeriods++
		}
		isQuiet = waitPeriods == 0 && len(e.streams) == 0 && len(e.tasks) == 0 && e.deferredQueue == nil
		e.terminatedBlocker = blockPeriods.terminated
		// Without workers only a foreign session can block the leader, which is rare.
		mustPoll, epoch := waitPeriods > 0 && (e.shared.MayHoldLocks() || waitPeriods >= e.getGracePeriods()), e.shared.GetEpoch()
		e.tickStreams()
		e.mutex.Unlock()
		if mustPoll {
			if err := e.resolveLockWaits(ctx, observedSequence, epoch, blockPeriods); err != nil {
				return fmt.Errorf("resolve lock waits: %w", err)
			}
		} else if waitPeriods > 0 {
			if err := e.repeatBlockingReaders(ctx, observedSequence, epoch); err != nil {
				return fmt.Errorf("find the readers that block a schema change: %w", err)
			}
		}
		if err := e.resolveDeferredLockWaits(ctx, &deferredWait); err != nil {
			return fmt.Errorf("resolve the lock waits of deferred changes: %w", err)
		}
		if err := e.reportWorkerLockWaits(ctx); err != nil {
			return fmt.Errorf("list lock waits: %w", err)
		}
		if err := e.interruptRewindingWorkers(ctx); err != nil {
			return fmt.Errorf("interrupt a worker: %w", err)
		}
		return nil
	}
	var schedule *notify.Schedule
	for {
		wasQuiet := isQuiet
		if err := runPeriod(); err != nil {
			return err
		}
		if isQuiet && !wasQuiet {
			schedule = notify.NewSchedule(notify.Tick)
		} else if !isQuiet && wasQuiet || schedule == nil {
			schedule = notify.NewSchedule(monitorPeriod)
		}
		if !schedule.Wait(ctx) {
			return ctx.Err()
		}
	}
}

// tickStreams requires the mutex.
func (e *Engine) tickStreams() {
	e.shared.ScaleFactor = e.getBatchScaleFactor()
	capacity, hasDelayEnded := e.shared.GetCapacity(), false
	for _, ticked := range e.streams {
		hasDelayEnded = ticked.Tick() || hasDelayEnded
	}
	if hasDelayEnded || e.shared.GetCapacity().Exceeds(capacity) {
		e.scheduleAllStreams()
	}
}

// reportWorkerLockWaits answers the watchdog, which must not wait for the store itself.
// It also ends the waits of workers for their own streams.
func (e *Engine) reportWorkerLockWaits(ctx context.Context) error {
	e.mutex.Lock()
	isNeeded, epoch := e.needsWorkerLockWaits, e.shared.GetEpoch()
	e.needsWorkerLockWaits = false
	e.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	lockWaits, err := e.config.Store.ListLockWaits(ctx)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.workerLockWaits = lockWaits
	for _, wait := range lockWaits {
		e.resolveWaitWithinStream(wait, epoch)
	}
	e.scheduleAllStreams()
	return err
}

// resolveLockWaits acts on the holders of the locks that the leader's wait with this sequence depends on.
func (e *Engine) resolveLockWaits(ctx context.Context, sequence uint64, epoch stream.Epoch, blockPeriods *blockPeriodCounts) error {
	lockWaits, err := e.config.Store.ListLockWaits(ctx)
	if err != nil {
		return err
	}
	return e.endForeignBlockers(ctx, e.yieldBlockingWorkers(sequence, epoch, lockWaits), blockPeriods)
}

// endForeignBlockers takes the foreign sessions that block one wait of committed work in the present period.
func (e *Engine) endForeignBlockers(ctx context.Context, holders []SessionID, blockPeriods *blockPeriodCounts) error {
	if !slices.Contains(holders, blockPeriods.terminated) {
		blockPeriods.terminated = 0
	}
	if len(holders) == 0 || e.config.KeepForeignSessions {
		return nil
	}
	blockPeriods.total++
	for _, holder := range holders {
		if repeat := e.config.RepeatReader; repeat != nil && repeat(holder) {
			continue
		}
		// Readers share one grace time, however many tables the commit locks.
		if interrupt := e.config.InterruptReader; interrupt != nil && blockPeriods.total >= e.getGracePeriods() && interrupt(holder) {
			continue
		}
		if blockPeriods.bySession[holder]++; blockPeriods.bySession[holder] < foreignBlockPeriods {
			continue
		}
		delete(blockPeriods.bySession, holder)
		blockPeriods.terminated = holder
		e.config.Logger.Warn("terminating a store session that blocks apply", "session", holder)
		if err := e.config.Store.Terminate(ctx, holder); err != nil {
			return err
		}
	}
	if blockPeriods.total < e.getGracePeriods() {
		return nil
	}
	return e.interruptUpcomingBlockers(ctx)
}

// interruptUpcomingBlockers keeps the readers of each further table from delaying the commit by another period.
func (e *Engine) interruptUpcomingBlockers(ctx context.Context) error {
	predictor, canPredict := e.config.Store.(BlockerPredictor)
	if !canPredict || e.config.InterruptReader == nil {
		return nil
	}
	blockers, err := predictor.TakeUpcomingBlockers(ctx)
	for _, blocker := range blockers {
		e.config.InterruptReader(blocker)
	}
	return err
}

// yieldBlockingWorkers rolls back the workers that block committed work, and returns the foreign sessions that do.
// lockWaits were observed after epoch.
func (e *Engine) yieldBlockingWorkers(sequence uint64, epoch stream.Epoch, lockWaits []LockWait) (foreign []SessionID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.leaderWait.sequence != sequence {
		return nil
	}
	e.lockWaits = lockWaits
	defer e.scheduleAllStreams()
	committedWork, _ := e.listAwaitedWork()
	for _, wait := range lockWaits {
		// A stream that is waiting for its turn to commit need not wait for that turn to get its lock.
		if waiter, holder := e.findWorker(wait.Waiter), e.findWorker(wait.Holder); waiter != nil && holder != nil &&
			waiter.HasKeptLocks(epoch) && waiter.GetStream().CommitsBefore(holder.GetStream()) {
			holder.YieldLocks(epoch)
		}
		if !slices.Contains(committedWork, wait.Waiter) || e.resolveWaitWithinStream(wait, epoch) || slices.Contains(committedWork, wait.Holder) {
			continue
		}
		switch holder := e.findWorker(wait.Holder); {
		case wait.Holder == PreparedHolder:
			if !e.shared.HasDiscardedSegments(epoch) {
				for _, speculative := range e.streams {
					speculative.YieldSegments()
				}
			}
		case holder != nil:
			if holder.GetStream() != e.leaderWait.stream {
				holder.YieldLocks(epoch)
			}
		case e.isOwnSession(wait.Holder): // It has rolled back since, or applies committed work.
		case !slices.Contains(foreign, wait.Holder):
			foreign = append(foreign, wait.Holder)
		}
	}
	return foreign
}

// findWorker returns the worker that has a session, or nil. It requires the mutex.
func (e *Engine) findWorker(id SessionID) *stream.Worker {
	for worker, session := range e.workerSessions {
		if session.ID() == id {
			return worker
		}
	}
	return nil
}

// resolveWaitWithinStream reports whether a worker may be waiting for its own stream, which then rolls work back.
// The store does not say which prepared transaction holds a lock. It requires the mutex.
func (e *Engine) resolveWaitWithinStream(wait LockWait, epoch stream.Epoch) bool {
	waiter := e.findWorker(wait.Waiter)
	if waiter == nil || !waiter.HasKeptLocks(epoch) {
		return false
	}
	if wait.Holder == PreparedHolder {
		return !e.shared.HasDiscardedSegments(epoch) && (waiter.ResolveSegmentConflict() || len(waiter.GetStream().ListSegmentIDs()) > 0 && waiter.GetStream().AssumeEqualKeys())
	}
	holder := e.findWorker(wait.Holder)
	return holder != nil && holder.GetStream() == waiter.GetStream() && holder.HasKeptLocks(epoch) && holder.GetStream().AssumeEqualKeys()
}

// interruptRewindingWorkers ends statements whose effects are to be undone: they may be waiting
// for a lock. The store drops an interrupt that arrives between statements, so each period repeats it.
func (e *Engine) interruptRewindingWorkers(ctx context.Context) (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var interrupted []*runningTask
	for task := range e.tasks {
		if task.isInterruptible && task.Worker.NeedsRewind() {
			task.isInterrupting, interrupted = true, append(interrupted, task)
		}
	}
	for _, task := range interrupted {
		if err == nil {
			e.runUnlocked(func() { err = e.config.Store.Interrupt(ctx, task.session.ID()) })
		}
		task.isInterrupting = false
		e.interruptDone.Broadcast()
	}
	return err
}
