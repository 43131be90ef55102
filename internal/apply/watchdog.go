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

// ObserveWaits includes each task that is in a call of the store without waiting for a lock.
// A hung backend that is found now does not delay its stream's commit.
func (e watchdogSubject) ObserveWaits() (observation watchdog.Observation) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if wait := &e.leaderWait; wait.description != "" {
		sessions, tasks := e.listAwaitedWork()
		observation.RequiredSessions = slices.Clone(sessions)
		observation.Waits = append(observation.Waits, watchdog.Wait{
			Task: e.leaderTask, Description: wait.description, Progress: wait.progress, AwaitedTasks: tasks, Sessions: sessions,
		})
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
