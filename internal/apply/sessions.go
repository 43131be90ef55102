package apply

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply/stream"
)

// LatencyTuner is a Session that can get a processor sooner than the others.
type LatencyTuner interface {
	PreferLowLatency()
}

// acquireBatchSessions returns count of the leader's sessions from the index first on, and opens those that it lacks.
func (e *Engine) acquireBatchSessions(ctx context.Context, first, count int) ([]Session, error) {
	sessions := e.batchSessions[first : first+count]
	if !slices.Contains(sessions, nil) {
		return sessions, nil
	}
	return sessions, e.callStore("connect", nil, func() error {
		return runInParallel(count, func(index int) error {
			if sessions[index] != nil {
				return nil
			}
			opened, err := e.config.Store.Connect(ctx)
			if tuner, canTune := opened.(LatencyTuner); canTune {
				tuner.PreferLowLatency()
			}
			e.runLocked(func() { sessions[index] = opened })
			return err
		})
	})
}

// acquireWorkerSession sets task.session to the one that has its worker's transaction, or to an idle or new one.
func (e *Engine) acquireWorkerSession(ctx context.Context, task *runningTask) (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	session := e.workerSessions[task.Worker]
	if last := len(e.idleSessions) - 1; session == nil && last >= 0 {
		session, e.idleSessions = e.idleSessions[last], e.idleSessions[:last]
	} else if session == nil {
		e.runUnlocked(func() { session, err = e.config.Store.Connect(ctx) })
	}
	if err == nil {
		e.workerSessions[task.Worker], task.session = session, session
	}
	return err
}

// takeIdleSessions removes up to maxCount sessions from those that workers have left.
func (e *Engine) takeIdleSessions(maxCount int) (taken []Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	keptCount := max(len(e.idleSessions)-maxCount, 0)
	taken, e.idleSessions = slices.Clone(e.idleSessions[keptCount:]), e.idleSessions[:keptCount]
	return taken
}

// releaseWorkerSession keeps the session of a worker whose transaction has ended, if it has one, for reuse. It requires the mutex.
func (e *Engine) releaseWorkerSession(worker *stream.Worker) {
	if session := e.workerSessions[worker]; session != nil {
		delete(e.workerSessions, worker)
		e.idleSessions = append(e.idleSessions, session)
	}
}

// useSpareSession lends task a session for calls that wait for no lock and leave no transaction.
func (e *Engine) useSpareSession(ctx context.Context, task *runningTask, use func(Session) error) (err error) {
	session := <-e.spareSession
	defer func() { e.spareSession <- session }()
	if session == nil {
		if session, err = e.config.Store.Connect(ctx); err != nil {
			return err
		}
	}
	e.runLocked(func() { task.session = session })
	defer e.runLocked(func() { task.session = nil })
	return use(session)
}

// runInParallel calls run for each index below count, and returns the first error.
func runInParallel(count int, run func(index int) error) error {
	if count == 1 {
		return run(0)
	}
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
