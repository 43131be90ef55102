package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// The watchdog counts periods and not elapsed time, so a pause of this process is not a stall.
const (
	watchdogPeriod = 250 * time.Millisecond
	// resumePeriods without progress: look for stopped processes of the store.
	resumePeriods = 4
	// checkpointPeriods without progress: start a checkpoint, because a hung backend can only be removed by a crash.
	checkpointPeriods = 6
	// stallPeriods without progress: end Run, which rolls back all uncommitted work.
	stallPeriods = 20
)

// ErrStalled means that the watchdog ended Run.
var ErrStalled = errors.New("apply stalled")

// idleCounter counts the watchdog's periods in which sessions made no progress.
type idleCounter struct {
	progress uint64
	periods  int
}

// observeActivity leaves out a period with a busy disk: a restart does not make a slow disk faster.
func (c *idleCounter) observeActivity(activity Activity) {
	if activity.Progress != c.progress {
		*c = idleCounter{progress: activity.Progress}
	} else if !activity.IsDiskBusy {
		c.periods++
	}
}

// runWatchdog resolves stalls that the monitor cannot, which only a fault or a defect causes.
// It never waits for the store.
func (e *Engine) runWatchdog(ctx context.Context) error {
	ticker := time.NewTicker(watchdogPeriod)
	defer ticker.Stop()
	var observedProgress uint64
	var leaderIdle idleCounter
	var wasSuspect bool
	steps := map[*worker]*observedStep{}
	for period := 1; ; period++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		e.mutex.Lock()
		wait, sessions := e.leaderWait, e.leaderWait.listSessions()
		e.mutex.Unlock()

		if wait.description == "" || wait.progress != observedProgress {
			observedProgress, leaderIdle.periods = wait.progress, 0
		} else {
			leaderIdle.observeActivity(e.config.Store.MeasureActivity(sessions))
		}
		workerPeriods := e.observeWorkerSteps(steps)
		idlePeriods := max(leaderIdle.periods, workerPeriods)
		if idlePeriods >= checkpointPeriods && !wasSuspect {
			e.goroutines.Go(func() { e.runCheckpoint(ctx) })
		}
		wasSuspect = idlePeriods >= checkpointPeriods
		switch {
		case leaderIdle.periods >= stallPeriods:
			return e.reportStall(wait.description)
		case workerPeriods >= stallPeriods:
			return e.reportStall("apply an open stream")
		case period%resumePeriods == 0 && idlePeriods > 0:
			graph := e.GetStatus().WaitGraph
			if count := e.config.Store.ResumeStopped(); count > 0 {
				e.recordResolution(fmt.Sprintf("continued %d stopped processes of the store", count), graph)
				leaderIdle.periods = 0
				clear(steps)
			}
		}
	}
}

// observedStep is the call of the store that a worker was in at the watchdog's previous period.
type observedStep struct {
	callCount uint64
	idle      idleCounter
}

// observeWorkerSteps returns the most periods for which a worker has been idle in one call of the store
// without waiting for a lock. A hung backend that is found now does not delay the stream's commit.
func (e *Engine) observeWorkerSteps(steps map[*worker]*observedStep) (idlePeriods int) {
	e.mutex.Lock()
	previous := maps.Clone(steps)
	clear(steps)
	unchanged := map[SessionID]*observedStep{}
	for _, busy := range e.findWorkers(func(w *worker) bool { return w.session != nil && (w.next < w.reached || w.isRewinding()) }) {
		id := busy.session.ID()
		isLockWaiter := slices.ContainsFunc(e.workerLockWaits, func(wait LockWait) bool { return wait.Waiter == id })
		if steps[busy] = previous[busy]; steps[busy] == nil || steps[busy].callCount != busy.callCount || isLockWaiter {
			steps[busy] = &observedStep{callCount: busy.callCount}
		} else {
			unchanged[id] = steps[busy]
		}
	}
	e.workerLockWaits, e.needsWorkerLockWaits = nil, len(unchanged) > 0
	e.mutex.Unlock()
	for id, step := range unchanged {
		step.idle.observeActivity(e.config.Store.MeasureActivity([]SessionID{id}))
		idlePeriods = max(idlePeriods, step.idle.periods)
	}
	return idlePeriods
}

func (e *Engine) runCheckpoint(ctx context.Context) {
	if err := e.config.Store.RunCheckpoint(ctx); err != nil && ctx.Err() == nil {
		e.config.Logger.Warn("the checkpoint before a possible restart of the store failed", "error", err)
	}
}

func (e *Engine) reportStall(description string) error {
	e.recordResolution("rolling back all uncommitted work", e.GetStatus().WaitGraph)
	return fmt.Errorf("%w: no progress for %s in: %s", ErrStalled, stallPeriods*watchdogPeriod, description)
}

func (e *Engine) recordResolution(action string, graph []string) {
	e.config.Counters.StallGraph.Store(&graph)
	e.config.Counters.WatchdogResolutions.Add(1)
	e.config.Logger.Error("the watchdog detected a stall", "action", action, "wait_graph", graph)
}
