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

// ObserveWaits includes each worker that is in a call of the store without waiting for a lock.
// A hung backend that is found now does not delay its stream's commit.
func (e watchdogSubject) ObserveWaits() (observation watchdog.Observation) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if wait := &e.leaderWait; wait.description != "" {
		observation.RequiredSessions = wait.listSessions()
		observation.Waits = append(observation.Waits, watchdog.Wait{
			Task: e.leaderTask, Description: wait.description, Progress: wait.progress, AwaitedTasks: wait.listTasks(), Sessions: wait.listSessions(),
		})
	}
	e.needsWorkerLockWaits = false
	for _, assigned := range e.findWorkers(func(w *worker) bool { return w.session != nil }) {
		id := assigned.session.ID()
		observation.RequiredSessions = append(observation.RequiredSessions, id)
		if !assigned.isInCall() {
			continue
		}
		e.needsWorkerLockWaits = e.needsWorkerLockWaits || assigned.observedCallCount == assigned.callCount
		assigned.observedCallCount = assigned.callCount
		if !slices.ContainsFunc(e.workerLockWaits, func(wait LockWait) bool { return wait.Waiter == id }) {
			observation.Waits = append(observation.Waits, watchdog.Wait{
				Task: assigned.task, Description: "apply an open stream", Progress: assigned.callCount, Sessions: []SessionID{id},
			})
		}
	}
	e.workerLockWaits = nil
	return observation
}

func (e watchdogSubject) DescribeWaits() []string { return e.GetStatus().WaitGraph }

func (e watchdogSubject) RunCheckpoint(ctx context.Context) error {
	return e.config.Store.RunCheckpoint(ctx)
}

func (e watchdogSubject) SaveWork() { e.requestSegments() }

func (e watchdogSubject) SetPaused(isPaused bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.areWorkersHeld != isPaused {
		e.areWorkersHeld = isPaused
		e.wakeAllWorkers()
	}
}
