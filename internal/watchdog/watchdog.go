// Package watchdog detects and resolves stalls of work that depends on the store.
//
// The observed code only lists its present waits. A wait makes progress while its counter changes, while
// one of its processes in the store runs or waits for the disk, or while one of its goroutines does. Without progress:
//
//	cause                                  action
//	a signal has stopped a process         continue it
//	a tracer or the freezer holds one      return ErrHung, for the caller to kill the store
//	a lock holder ignores its termination  return ErrHung
//	anything else                          return ErrStalled, for the caller to repeat the work
//
// The watchdog never waits for the store.
package watchdog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/notify"
)

// The watchdog counts periods and not elapsed time, so a pause of this process is not a stall.
const (
	period = 125 * time.Millisecond
	// hungPeriods for which a required process stays suspended: return ErrHung.
	hungPeriods = 6
	// saveLeadPeriods before either timeout: call Recovery.SaveWork.
	saveLeadPeriods = 4
	// checkpointPeriods without progress: start a checkpoint, because a hung backend can only be removed by a crash.
	checkpointPeriods = 12
	// maxHungPeriods replaces hungPeriods while a checkpoint advances. It may still block, and the whole redo must fit after it.
	maxHungPeriods = 16
	// stallPeriods without progress: return ErrStalled.
	stallPeriods = 40
)

var (
	// ErrStalled means that a wait has made no progress.
	ErrStalled = errors.New("stalled")
	// ErrHung is an ErrStalled that only a crash of the store resolves.
	ErrHung = fmt.Errorf("%w: a process of the store hangs", ErrStalled)
)

// Wait is an operation that has to end.
type Wait struct {
	// Task is the waiter. It has at most one Wait at a time.
	Task        TaskID
	Description string
	// Progress differs between two waits of the task, and may change during one.
	Progress uint64
	// AwaitedTasks and Sessions do the work, together with Task.
	AwaitedTasks []TaskID
	Sessions     []ProcessID
	// TerminatedBlocker is 0, or a session that was told to end and still holds a lock that the work needs.
	TerminatedBlocker ProcessID
}

// Observation is the state of a Subject at one moment.
type Observation struct {
	// Waits has the most important one first.
	Waits []Wait
	// RequiredSessions must not stay suspended, even while no Wait depends on them.
	RequiredSessions []ProcessID
}

// Subject is the work that a watchdog observes. Its methods must not wait for the store.
type Subject interface {
	// ObserveWaits is called once per period.
	ObserveWaits() Observation
	// DescribeWaits returns the wait-for graph, for the report of a stall.
	DescribeWaits() []string
}

// Recovery shortens the restart that follows a stall.
type Recovery interface {
	// RunCheckpoint may block until ctx ends. The other methods must not wait.
	RunCheckpoint(ctx context.Context) error
	// SetPaused suspends new work during that checkpoint, because crash recovery would have to redo it.
	SetPaused(isPaused bool)
	// SaveWork announces that Run is about to return.
	SaveWork()
}

// Counters accumulate over the watchdogs that share them.
type Counters struct {
	Resolutions atomic.Uint64
	// StallGraph is the wait-for graph of the latest stall.
	StallGraph atomic.Pointer[[]string]
	// latestHang keeps nested watchdogs from counting one hang twice.
	latestHang atomic.Pointer[Suspension]
}

// Config describes one watchdog. Recovery is optional.
type Config struct {
	Subject   Subject
	Recovery  Recovery
	Inspector Inspector
	Counters  *Counters
	Logger    *slog.Logger
}

type watchdog struct {
	Config
	waits map[TaskID]*observedWait
	// suspendedPeriods has the periods since each suspension was first observed.
	suspendedPeriods map[Suspension]int

	wasSuspect, wasTimeoutImminent bool
	checkpoints                    sync.WaitGroup
	isCheckpointRunning            atomic.Bool
	checkpointIdle                 idleCounter
}

// observedWait is a Wait whose Progress was the same in the previous period.
type observedWait struct {
	progress uint64
	idle     idleCounter
}

// idleCounter counts the periods in which processes made no progress.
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

// recordOwnWork cancels the latest idle period and one more. It does not reset the count,
// because a sample can also find a goroutine that merely polls.
func (c *idleCounter) recordOwnWork() { c.isIdle, c.periods = false, max(c.periods-2, 0) }

// Run observes config.Subject until ctx ends, or until it returns an error that wraps ErrStalled.
func Run(ctx context.Context, config Config) error {
	w := &watchdog{Config: config}
	defer w.checkpoints.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return notify.RepeatPeriodically(ctx, period, func() error { return w.checkProgress(ctx) })
}

func (w *watchdog) checkProgress(ctx context.Context) error {
	observation := w.Subject.ObserveWaits()
	longest, idlePeriods, isBlocked := w.observeWaits(observation.Waits)
	required := observation.RequiredSessions
	if isBlocked {
		// The store does not say who holds a lightweight lock, so any suspended process may be the blocker.
		required = w.Inspector.ListProcesses()
	}
	hung, suspendedPeriods := w.observeSuspensions(required)
	if (suspendedPeriods == 1 || idlePeriods > 0 && idlePeriods%checkpointPeriods == 0) && w.resumeStopped() {
		return nil
	}
	isDelayUseful := w.Recovery != nil && w.prepareRecovery(ctx, suspendedPeriods, idlePeriods)
	switch {
	case suspendedPeriods >= maxHungPeriods, suspendedPeriods >= hungPeriods && !isDelayUseful:
		if previous := w.Counters.latestHang.Swap(&hung); previous == nil || *previous != hung {
			w.RecordResolution("restarting the store", w.Subject.DescribeWaits())
		}
		return fmt.Errorf("%w: process %d has been %s for %s", ErrHung, hung.Process, hung.Cause, time.Duration(suspendedPeriods)*period)
	case idlePeriods >= stallPeriods && longest.TerminatedBlocker != 0:
		w.RecordResolution("restarting the store", w.Subject.DescribeWaits())
		return fmt.Errorf("%w: process %d ignores its termination, and has blocked for %s: %s", ErrHung, longest.TerminatedBlocker, StallTimeout, longest.Description)
	case idlePeriods >= stallPeriods:
		w.RecordResolution("rolling back all uncommitted work", w.Subject.DescribeWaits())
		return newStallError(StallTimeout, longest.Description)
	}
	return nil
}

func newStallError(timeout time.Duration, description string) error {
	return fmt.Errorf("%w: no progress for %s in: %s", ErrStalled, timeout, description)
}

// observeWaits returns the wait with the most idle periods, and whether one has spent the latest period waiting for processes that did not run.
func (w *watchdog) observeWaits(waits []Wait) (longest Wait, idlePeriods int, isBlocked bool) {
	getBusyTasks := sync.OnceValue(findBusyTasks)
	isTaskBusy := func(id TaskID) bool { return getBusyTasks()[id] }
	previous := w.waits
	w.waits = make(map[TaskID]*observedWait, len(waits))
	for _, wait := range waits {
		observed := previous[wait.Task]
		if observed == nil || observed.progress != wait.Progress {
			w.waits[wait.Task] = &observedWait{progress: wait.Progress}
			continue
		}
		w.waits[wait.Task] = observed
		observed.idle.observeActivity(w.Inspector.MeasureActivity(wait.Sessions))
		if observed.idle.periods > 0 && (isTaskBusy(wait.Task) || slices.ContainsFunc(wait.AwaitedTasks, isTaskBusy)) {
			observed.idle.recordOwnWork()
		}
		if observed.idle.periods > idlePeriods {
			longest, idlePeriods = wait, observed.idle.periods
		}
		// A wait that names no session replaces a hung connection by itself, but cannot get around a lock.
		isBlocked = isBlocked || observed.idle.isIdle && (len(wait.Sessions) > 0 || w.Inspector.HasLightweightLockWait())
	}
	return longest, idlePeriods, isBlocked
}

// observeSuspensions returns the suspension of one of the processes that has lasted for the most periods.
func (w *watchdog) observeSuspensions(processes []ProcessID) (longest Suspension, longestPeriods int) {
	previous := w.suspendedPeriods
	w.suspendedPeriods = map[Suspension]int{}
	for _, id := range processes {
		suspension, isTracerBusy := w.Inspector.ReadSuspension(id)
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
	graph := w.Subject.DescribeWaits()
	count := w.Inspector.ResumeStopped()
	if count > 0 {
		w.RecordResolution(fmt.Sprintf("continued %d stopped processes of the store", count), graph)
		clear(w.waits)
	}
	return count > 0
}

// prepareRecovery reports whether a checkpoint is advancing. One that finishes saves the crash recovery, which takes several times as long.
func (w *watchdog) prepareRecovery(ctx context.Context, suspendedPeriods, idlePeriods int) (isDelayUseful bool) {
	isSuspect := suspendedPeriods > 0 || idlePeriods >= checkpointPeriods
	if isSuspect && !w.wasSuspect && !w.isCheckpointRunning.Swap(true) {
		w.checkpointIdle = idleCounter{}
		w.checkpoints.Go(func() {
			defer w.isCheckpointRunning.Store(false)
			if err := w.Recovery.RunCheckpoint(ctx); err != nil && ctx.Err() == nil {
				w.Logger.Warn("the checkpoint before a possible restart of the store failed", "error", err)
			}
		})
	}
	isTimeoutImminent := suspendedPeriods >= hungPeriods-saveLeadPeriods || idlePeriods >= stallPeriods-saveLeadPeriods
	if isTimeoutImminent && !w.wasTimeoutImminent {
		w.Recovery.SaveWork()
	}
	w.wasSuspect, w.wasTimeoutImminent = isSuspect, isTimeoutImminent
	if suspendedPeriods > 0 && w.isCheckpointRunning.Load() {
		// The checkpoint may be waiting for a page lock of the hung process.
		w.checkpointIdle.observeActivity(w.Inspector.MeasureCheckpoint())
		isDelayUseful = w.checkpointIdle.periods == 0
	}
	w.Recovery.SetPaused(isDelayUseful)
	return isDelayUseful
}

// RecordResolution counts and logs the action that resolves a stall with this wait-for graph.
func (c Config) RecordResolution(action string, graph []string) {
	c.Counters.StallGraph.Store(&graph)
	c.Counters.Resolutions.Add(1)
	c.Logger.Error("the watchdog detected a stall", "action", action, "wait_graph", graph)
}
