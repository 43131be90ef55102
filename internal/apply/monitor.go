package apply

import (
	"context"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/notify"
)

const (
	monitorPeriod = 10 * time.Millisecond
	// foreignBlockPeriods is how long a session of a reader or of maintenance may block committed work.
	foreignBlockPeriods = 10
)

// runMonitor makes committed work win every lock conflict.
func (e *Engine) runMonitor(ctx context.Context) error {
	var observedSequence uint64
	var waitPeriods int
	blockPeriods := map[SessionID]int{}
	return notify.RepeatPeriodically(ctx, monitorPeriod, func() error {
		e.mutex.Lock()
		if e.leaderWait.sequence != observedSequence || e.leaderWait.description == "" {
			observedSequence, waitPeriods, e.lockWaits = e.leaderWait.sequence, 0, nil
			clear(blockPeriods)
		} else {
			waitPeriods++
		}
		// Without workers only a foreign session can block the leader, which is rare.
		mustPoll := waitPeriods > 0 && (e.workerCount > 0 || waitPeriods >= foreignBlockPeriods)
		e.mutex.Unlock()
		if mustPoll {
			if err := e.resolveLockWaits(ctx, observedSequence, blockPeriods); err != nil {
				return fmt.Errorf("resolve lock waits: %w", err)
			}
		}
		if err := e.reportWorkerLockWaits(ctx); err != nil {
			return fmt.Errorf("list lock waits: %w", err)
		}
		if err := e.interruptRewindingWorkers(ctx); err != nil {
			return fmt.Errorf("interrupt a worker: %w", err)
		}
		return nil
	})
}

// reportWorkerLockWaits answers the watchdog, which must not wait for the store itself.
// It also ends the waits of workers for their own segments.
func (e *Engine) reportWorkerLockWaits(ctx context.Context) error {
	e.mutex.Lock()
	isNeeded := e.needsWorkerLockWaits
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
		if wait.Holder == PreparedHolder {
			e.resolveOwnSegmentWait(wait.Waiter)
		}
	}
	return err
}

// resolveLockWaits acts on the holders of the locks that the leader's wait with this sequence depends on.
func (e *Engine) resolveLockWaits(ctx context.Context, sequence uint64, blockPeriods map[SessionID]int) error {
	lockWaits, err := e.config.Store.ListLockWaits(ctx)
	if err != nil {
		return err
	}
	for _, holder := range e.yieldBlockingWorkers(sequence, lockWaits) {
		if blockPeriods[holder]++; blockPeriods[holder] < foreignBlockPeriods || e.config.KeepForeignSessions {
			continue
		}
		delete(blockPeriods, holder)
		e.config.Logger.Warn("terminating a store session that blocks apply", "session", holder)
		if err := e.config.Store.Terminate(ctx, holder); err != nil {
			return err
		}
	}
	return nil
}

// yieldBlockingWorkers rolls back the workers that block committed work, and returns the foreign sessions that do.
func (e *Engine) yieldBlockingWorkers(sequence uint64, lockWaits []LockWait) (foreign []SessionID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.leaderWait.sequence != sequence {
		return nil
	}
	e.lockWaits = lockWaits
	if open := e.leaderWait.stream; open != nil && !open.isCommitted {
		return nil // The leader waits for a rollback, which an interrupt brings about.
	}
	committedWork := e.leaderWait.listSessions()
	for _, wait := range lockWaits {
		if !slices.Contains(committedWork, wait.Waiter) || slices.Contains(committedWork, wait.Holder) {
			continue
		}
		if wait.Holder == PreparedHolder {
			e.resolveCommittedSegmentWait(wait.Waiter)
		} else if holders := e.findWorkers(func(w *worker) bool { return w.session != nil && w.session.ID() == wait.Holder }); len(holders) > 0 {
			holders[0].yieldLocks()
		} else if !slices.Contains(foreign, wait.Holder) {
			foreign = append(foreign, wait.Holder)
		}
	}
	return foreign
}

func (e *Engine) findWorkers(isSelected func(*worker) bool) (selected []*worker) {
	for _, open := range e.streams {
		for _, assigned := range open.workers {
			if isSelected(assigned) {
				selected = append(selected, assigned)
			}
		}
	}
	return selected
}

// interruptRewindingWorkers ends statements whose effects are to be undone: they may be waiting
// for a lock. The store drops an interrupt that arrives between statements, so each period repeats it.
func (e *Engine) interruptRewindingWorkers(ctx context.Context) (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	interrupted := e.findWorkers(func(w *worker) bool { return w.isInStatement && w.isRewinding() })
	for _, target := range interrupted {
		target.isInterrupting = true
	}
	for _, target := range interrupted {
		if err == nil {
			err = target.runUnlocked(func() error { return e.config.Store.Interrupt(ctx, target.session.ID()) })
		}
		target.isInterrupting = false
		target.stream.wake.Broadcast()
	}
	return err
}
