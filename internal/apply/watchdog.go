package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"slipstream/internal/notify"
)

// The watchdog counts periods and not elapsed time, so a pause of this process is not a stall.
const (
	watchdogPeriod = 125 * time.Millisecond
	// hungPeriods for which a process that apply depends on stays suspended: end Run with ErrHung.
	hungPeriods = 6
	// segmentLeadPeriods before either verdict: make the workers prepare their transactions.
	segmentLeadPeriods = 4
	// checkpointPeriods without progress: start a checkpoint, because a hung backend can only be removed by a crash.
	checkpointPeriods = 12
	// stallPeriods without progress: end Run, which rolls back all uncommitted work but the segments.
	stallPeriods = 40
)

var (
	// ErrStalled means that the watchdog ended Run.
	ErrStalled = errors.New("apply stalled")
	// ErrHung is an ErrStalled that only a crash of the store resolves.
	ErrHung = fmt.Errorf("%w: a process of the store hangs", ErrStalled)
)

// idleCounter counts the watchdog's periods in which sessions made no progress.
type idleCounter struct {
	progress uint64
	// isIdle describes the latest period.
	isIdle  bool
	periods int
}

// observeActivity leaves out a period with a busy disk: a restart does not make a slow disk faster.
func (c *idleCounter) observeActivity(activity Activity) {
	if c.isIdle = activity.Progress == c.progress; !c.isIdle {
		*c = idleCounter{progress: activity.Progress}
	} else if !activity.IsDiskBusy {
		c.periods++
	}
}

// watchdog resolves stalls that the monitor cannot, which only a fault or a defect causes.
// It never waits for the store.
type watchdog struct {
	engine *Engine
	store  Store

	leaderProgress uint64
	leaderIdle     idleCounter
	steps          map[*worker]*observedStep
	// suspendedPeriods has the periods since each suspension was first observed.
	suspendedPeriods map[Suspension]int

	wasSuspect, wasVerdictNear bool
	// checkpointDone is closed when the latest checkpoint has ended.
	checkpointDone chan struct{}
	checkpointIdle idleCounter
}

func (e *Engine) runWatchdog(ctx context.Context) error {
	w := &watchdog{engine: e, store: e.config.Store, steps: map[*worker]*observedStep{}, checkpointDone: make(chan struct{})}
	close(w.checkpointDone)
	return notify.RepeatPeriodically(ctx, watchdogPeriod, func() error { return w.checkProgress(ctx) })
}

func (w *watchdog) checkProgress(ctx context.Context) error {
	e := w.engine
	e.mutex.Lock()
	wait, awaited := e.leaderWait, e.leaderWait.listSessions()
	working := slices.Clone(awaited)
	for _, assigned := range e.findWorkers(func(w *worker) bool { return w.session != nil }) {
		working = append(working, assigned.session.ID())
	}
	e.mutex.Unlock()

	isLeaderBlocked := w.observeLeader(wait, awaited)
	workerPeriods, isWorkerBlocked := w.observeWorkerSteps()
	// The store does not say who holds a lightweight lock, so any suspended process may be the blocker.
	hung, suspendedPeriods := w.observeSuspensions(working, isLeaderBlocked || isWorkerBlocked)
	idlePeriods := max(w.leaderIdle.periods, workerPeriods)
	if suspendedPeriods == 1 || idlePeriods > 0 && idlePeriods%checkpointPeriods == 0 {
		if w.resumeStopped() {
			return nil
		}
	}
	isSuspect := suspendedPeriods > 0 || idlePeriods >= checkpointPeriods
	if isSuspect && !w.wasSuspect && !w.isCheckpointRunning() {
		w.startCheckpoint(ctx)
	}
	isVerdictNear := suspendedPeriods >= hungPeriods-segmentLeadPeriods || idlePeriods >= stallPeriods-segmentLeadPeriods
	if isVerdictNear && !w.wasVerdictNear {
		e.requestSegments()
	}
	w.wasSuspect, w.wasVerdictNear = isSuspect, isVerdictNear

	// A checkpoint that finishes saves the crash recovery, which takes several times as long.
	isWaitUseful := suspendedPeriods > 0 && w.isCheckpointAdvancing()
	e.holdWorkers(isWaitUseful)
	switch {
	case suspendedPeriods >= stallPeriods, suspendedPeriods >= hungPeriods && !isWaitUseful:
		e.recordResolution("restarting the store", e.GetStatus().WaitGraph)
		return fmt.Errorf("%w: process %d has been %s for %s", ErrHung, hung.Process, hung.Cause, time.Duration(suspendedPeriods)*watchdogPeriod)
	case w.leaderIdle.periods >= stallPeriods:
		return e.reportStall(wait.description)
	case workerPeriods >= stallPeriods:
		return e.reportStall("apply an open stream")
	}
	return nil
}

// observeLeader reports whether the leader has spent the latest period waiting for processes that did not run.
func (w *watchdog) observeLeader(wait leaderWait, sessions []SessionID) (isBlocked bool) {
	if wait.description == "" || wait.progress != w.leaderProgress {
		w.leaderProgress, w.leaderIdle = wait.progress, idleCounter{}
		return false
	}
	w.leaderIdle.observeActivity(w.store.MeasureActivity(sessions))
	// The Publisher replaces a hung connection of its own without a crash, but cannot get around a lock.
	return w.leaderIdle.isIdle && (len(sessions) > 0 || w.store.HasLightweightLockWait())
}

// observedStep is the call of the store that a worker was in at the watchdog's previous period.
type observedStep struct {
	callCount uint64
	idle      idleCounter
}

// observeWorkerSteps returns the most periods for which a worker has been idle in one call of the store
// without waiting for a lock. A hung backend that is found now does not delay the stream's commit.
func (w *watchdog) observeWorkerSteps() (idlePeriods int, isBlocked bool) {
	e, steps := w.engine, w.steps
	e.mutex.Lock()
	previous := maps.Clone(steps)
	clear(steps)
	unchanged := map[SessionID]*observedStep{}
	for _, busy := range e.findWorkers(func(w *worker) bool { return w.session != nil && w.isInCall() }) {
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
		step.idle.observeActivity(w.store.MeasureActivity([]SessionID{id}))
		idlePeriods, isBlocked = max(idlePeriods, step.idle.periods), isBlocked || step.idle.isIdle
	}
	return idlePeriods, isBlocked
}

// observeSuspensions returns the suspension that has lasted for the most periods: of one of the
// working sessions or, if isBlocked, of any process.
func (w *watchdog) observeSuspensions(working []SessionID, isBlocked bool) (longest Suspension, longestPeriods int) {
	if isBlocked {
		working = w.store.ListProcesses()
	}
	previous := w.suspendedPeriods
	w.suspendedPeriods = map[Suspension]int{}
	for _, id := range working {
		suspension, isTracerBusy := w.store.ReadSuspension(id)
		if suspension.Cause == "" {
			continue
		}
		periods, isKnown := previous[suspension]
		if isKnown && !isTracerBusy {
			periods++
		}
		if w.suspendedPeriods[suspension] = periods; periods > longestPeriods {
			longest, longestPeriods = suspension, periods
		}
	}
	return longest, longestPeriods
}

// resumeStopped reports whether the store had stopped processes.
func (w *watchdog) resumeStopped() bool {
	graph := w.engine.GetStatus().WaitGraph
	count := w.store.ResumeStopped()
	if count > 0 {
		w.engine.recordResolution(fmt.Sprintf("continued %d stopped processes of the store", count), graph)
		w.leaderIdle = idleCounter{}
		clear(w.steps)
	}
	return count > 0
}

func (w *watchdog) startCheckpoint(ctx context.Context) {
	done := make(chan struct{})
	w.checkpointDone, w.checkpointIdle = done, idleCounter{}
	w.engine.goroutines.Go(func() {
		defer close(done)
		if err := w.store.RunCheckpoint(ctx); err != nil && ctx.Err() == nil {
			w.engine.config.Logger.Warn("the checkpoint before a possible restart of the store failed", "error", err)
		}
	})
}

func (w *watchdog) isCheckpointRunning() bool {
	select {
	case <-w.checkpointDone:
		return false
	default:
		return true
	}
}

// isCheckpointAdvancing is false for a checkpoint that waits for a page lock of the hung process.
func (w *watchdog) isCheckpointAdvancing() bool {
	if !w.isCheckpointRunning() {
		return false
	}
	w.checkpointIdle.observeActivity(w.store.MeasureCheckpoint())
	return w.checkpointIdle.periods == 0
}

func (e *Engine) holdWorkers(areHeld bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.areWorkersHeld != areHeld {
		e.areWorkersHeld = areHeld
		e.wakeAllWorkers()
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
