package apply

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// The watchdog counts periods and not elapsed time, so a pause of this process is not a stall.
const (
	watchdogPeriod = 250 * time.Millisecond
	// resumePeriods without progress: look for stopped processes of the store.
	resumePeriods = 4
	// stallPeriods without progress: end Run, which rolls back all uncommitted work.
	stallPeriods = 20
)

// ErrStalled means that the watchdog ended Run.
var ErrStalled = errors.New("apply stalled")

// runWatchdog resolves stalls that the monitor cannot, which only a fault or a defect causes.
// It never waits for the store.
func (e *Engine) runWatchdog(ctx context.Context) error {
	ticker := time.NewTicker(watchdogPeriod)
	defer ticker.Stop()
	var observedProgress, observedActivity uint64
	var idlePeriods int
	observedSteps := map[*worker]int{}
	for period := 1; ; period++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		e.mutex.Lock()
		wait, sessions := e.leaderWait, e.leaderWait.listSessions()
		isWorkerIdle := period%resumePeriods == 0 && e.observeWorkerSteps(observedSteps)
		e.mutex.Unlock()

		idlePeriods++
		if wait.description == "" || wait.progress != observedProgress {
			observedProgress, idlePeriods = wait.progress, 0
		} else if activity := e.config.Store.MeasureActivity(sessions); activity != observedActivity {
			observedActivity, idlePeriods = activity, 0
		}
		if idlePeriods >= stallPeriods {
			e.recordResolution("rolling back all uncommitted work", e.GetStatus().WaitGraph)
			return fmt.Errorf("%w: no progress for %s in: %s", ErrStalled, stallPeriods*watchdogPeriod, wait.description)
		}
		if isWorkerIdle || idlePeriods > 0 && idlePeriods%resumePeriods == 0 {
			graph := e.GetStatus().WaitGraph
			if count := e.config.Store.ResumeStopped(); count > 0 {
				e.recordResolution(fmt.Sprintf("continued %d stopped processes of the store", count), graph)
				idlePeriods = 0
			}
		}
	}
}

// observeWorkerSteps reports whether a worker is in the same step as at the previous call. That
// is no stall yet, but a stopped backend found now does not delay the stream's commit.
func (e *Engine) observeWorkerSteps(observed map[*worker]int) (isIdle bool) {
	stepping := e.findWorkers(func(w *worker) bool { return w.next < w.reached })
	for _, assigned := range stepping {
		isIdle = isIdle || observed[assigned] == assigned.reached
	}
	clear(observed)
	for _, assigned := range stepping {
		observed[assigned] = assigned.reached
	}
	return isIdle
}

func (e *Engine) recordResolution(action string, graph []string) {
	e.config.Counters.StallGraph.Store(&graph)
	e.config.Counters.WatchdogResolutions.Add(1)
	e.config.Logger.Error("the watchdog detected a stall", "action", action, "wait_graph", graph)
}
