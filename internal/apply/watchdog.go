package apply

import (
	"context"
	"slices"

	"slipstream/internal/watchdog"
)

// watchdogSubject presents an Engine to the watchdog.
type watchdogSubject struct{ *Engine }

// runWatchdog resolves stalls that the monitor cannot, which only a fault or a defect causes.
func (e *Engine) runWatchdog(ctx context.Context) error {
	subject := watchdogSubject{e}
	return watchdog.Run(ctx, watchdog.Config{
		Subject: subject, Recovery: subject, Inspector: e.config.Store, Counters: &e.config.Counters.Watchdog, Logger: e.config.Logger,
	})
}

// RowWorkLimiter is a Session that bounds the work of its row statements. Being busy counts as progress, so nothing else ends a bad plan or a spin.
type RowWorkLimiter interface {
	// LimitRowWork is called periodically while commits wait for the session. It reports whether it has cancelled
	// the running call, which then fails and leaves the session broken. It must not wait for the store.
	LimitRowWork() (hasCancelled bool)
}

// limitAwaitedRowWork requires the mutex. The engine of a catch-up delays only its own tables, and so is exempt.
func (e *Engine) limitAwaitedRowWork() {
	if e.config.OnBacklog == nil || e.shared.Committed < e.config.ReplayEnd {
		return
	}
	sessions := slices.Clone(e.leaderWait.sessions)
	if e.leaderWait.isForDeferredQueue {
		sessions = append(sessions, e.deferredSession)
	}
	for task := range e.tasks {
		if task.Stream == e.leaderWait.stream {
			sessions = append(sessions, task.session)
		}
	}
	for _, session := range sessions {
		if limiter, ok := session.(RowWorkLimiter); ok && limiter.LimitRowWork() {
			e.config.Counters.Watchdog.Resolutions.Add(1)
			e.config.Logger.Error("the watchdog detected a stall", "action", "cancelling row statements that exceed their limit of CPU time", "session", session.ID())
			return
		}
	}
}

// ObserveWaits includes each task that is in a call of the store without waiting for a lock.
// A hung backend that is found now does not delay its stream's commit.
func (e watchdogSubject) ObserveWaits() (observation watchdog.Observation) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if wait := &e.leaderWait; wait.description != "" {
		e.limitAwaitedRowWork()
		sessions, tasks := e.listAwaitedWork()
		if q := e.deferredQueue; q != nil && (wait.isForDeferredQueue || e.isBlockedByDeferredQueue()) {
			tasks = append(tasks, q.task)
			sessions = e.appendDeferredSession(sessions)
		}
		observation.RequiredSessions = slices.Clone(sessions)
		observation.Waits = append(observation.Waits, watchdog.Wait{
			Task: e.leaderTask, Description: wait.description, Progress: wait.progress, AwaitedTasks: tasks, Sessions: sessions,
			TerminatedBlocker: e.terminatedBlocker,
		})
	}
	if q := e.deferredQueue; q != nil && q.stepCount%2 == 1 {
		observation.RequiredSessions = e.appendDeferredSession(observation.RequiredSessions)
		observation.Waits = append(observation.Waits, watchdog.Wait{Task: q.task, Description: "apply deferred changes", Progress: q.stepCount + q.sparedPeriods,
			Sessions: e.appendDeferredSession(nil), TerminatedBlocker: e.terminatedDeferredBlocker})
	}
	for _, session := range e.workerSessions {
		observation.RequiredSessions = append(observation.RequiredSessions, session.ID())
	}
	e.needsWorkerLockWaits = false
	for task := range e.tasks {
		e.needsWorkerLockWaits, task.wasObserved = e.needsWorkerLockWaits || task.wasObserved, true
		if task.session == nil {
			continue
		}
		if id := task.session.ID(); !slices.ContainsFunc(e.workerLockWaits, func(wait LockWait) bool { return wait.Waiter == id }) {
			observation.Waits = append(observation.Waits, watchdog.Wait{Task: task.id, Description: "apply an open stream", Sessions: []SessionID{id}})
		}
	}
	e.workerLockWaits = nil
	return observation
}

func (e watchdogSubject) DescribeWaits() []string { return e.GetStatus().WaitGraph }

func (e watchdogSubject) RunCheckpoint(ctx context.Context) error {
	return e.config.Store.RunCheckpoint(ctx)
}

// SaveWork makes the workers prepare what they have applied, so that a crash of the store does not discard it.
func (e watchdogSubject) SaveWork() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, open := range e.streams {
		open.RequestSegments()
	}
	e.scheduleAllStreams()
}

func (e watchdogSubject) SetPaused(isPaused bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.shared.IsPaused != isPaused {
		e.shared.IsPaused = isPaused
		e.scheduleAllStreams()
	}
}
