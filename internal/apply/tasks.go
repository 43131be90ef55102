package apply

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/crashpoint"
	"slipstream/internal/watchdog"
)

var builderPool = sync.Pool{New: func() any { return &rowset.Builder{} }}

// runningTask is a stream's task with a goroutine. Engine.mutex guards the fields after id.
type runningTask struct {
	*stream.Task
	id      watchdog.TaskID
	session Session // nil while the task has none
	// isInterruptible is set while the monitor may interrupt the session, and isInterrupting while it does.
	isInterruptible, isInterrupting bool
	// wasObserved is set by the watchdog.
	wasObserved bool
}

// changeStream calls update with the mutex, and starts the tasks that this makes possible.
func (e *Engine) changeStream(changed *stream.Stream, update func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	capacity := e.shared.GetCapacity()
	if update(); e.shared.GetCapacity().Exceeds(capacity) {
		e.scheduleAllStreams()
	} else {
		e.scheduleStream(changed)
	}
}

// scheduleAllStreams requires the mutex.
func (e *Engine) scheduleAllStreams() {
	for _, scheduled := range slices.SortedStableFunc(slices.Values(e.streams), stream.CompareUrgency) {
		e.scheduleStream(scheduled)
	}
}

func (e *Engine) scheduleStream(scheduled *stream.Stream) {
	if e.stopped {
		return
	}
	for next := scheduled.NextTask(); next != nil; next = scheduled.NextTask() {
		task := &runningTask{Task: next, id: watchdog.NewTaskID()}
		e.tasks[task] = struct{}{}
		e.startGoroutine(func(ctx context.Context) error {
			if err := task.id.Run(ctx, func(ctx context.Context) error { return e.runTask(ctx, task) }); err != nil {
				return fmt.Errorf("transaction %d: %w", scheduled.ID, err)
			}
			return nil
		})
	}
	if !scheduled.IsDone() {
		return
	}
	if scheduled.GetPhase() == stream.Aborted {
		e.removeStream(scheduled)
		e.dropShadows(scheduled.ListShadowNames())
		e.goroutines.Go(scheduled.Close)
	} else {
		e.leaderWake.Signal()
	}
}

// removeStream requires the mutex.
func (e *Engine) removeStream(removed *stream.Stream) {
	e.streams = slices.DeleteFunc(e.streams, func(other *stream.Stream) bool { return other == removed })
}

// runTask leaves the task unfinished if it fails, other than by a statement of a step. The Engine then ends.
func (e *Engine) runTask(ctx context.Context, task *runningTask) (err error) {
	if task.Worker != nil {
		if err := e.acquireWorkerSession(ctx, task); err != nil {
			return err
		}
	}
	var stepErr error
	switch task.Kind {
	case stream.Route:
		err = task.RouteChunks(e.newPlanner(ctx, task))
	case stream.Discard:
		err = e.useSpareSession(ctx, task, func(session Session) error { return commit.RollBackPrepared(ctx, session, task.Segments) })
	case stream.Step:
		if task.Savepoint > 0 {
			if err := task.session.SetSavepoint(ctx, task.Savepoint); err != nil {
				return err
			}
		}
		if stepErr = e.applyStep(ctx, task); task.session.IsBroken() {
			err = stepErr
		}
	case stream.Rewind:
		if task.Savepoint > 0 {
			err = task.session.RollBackToSavepoint(ctx, task.Savepoint)
		} else {
			err = task.session.RollBack(ctx)
		}
	case stream.Prepare:
		crashpoint.Pass(crashpoint.BeforePrepare)
		task.Segments = make([]commit.PreparedID, 1)
		task.Segments[0], err = task.session.Prepare(ctx)
	}
	if err != nil {
		return err
	}
	e.changeStream(task.Stream, func() {
		delete(e.tasks, task)
		if task.Stream == e.leaderWait.stream {
			e.leaderWait.progress++
		}
		if err = task.Stream.FinishTask(task.Task, stepErr); task.Worker != nil && !task.Worker.HasTransaction() {
			e.releaseWorkerSession(task.Worker)
		}
	})
	return err
}

// applyStep makes the only call that the monitor interrupts. It returns after any interrupt
// has been delivered, so that none can hit a later statement.
func (e *Engine) applyStep(ctx context.Context, task *runningTask) (err error) {
	builder := builderPool.Get().(*rowset.Builder)
	defer builderPool.Put(builder)
	builder.Reset(task.Catalog, rowset.Whole)
	defer builder.Reset(nil, rowset.Whole)
	for _, shadow := range task.Shadows {
		builder.DefineTable(shadow.Table)
	}
	if err := task.VisitChanges(builder.Add); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if task.Worker.NeedsRewind() {
		return nil
	}
	task.isInterruptible = true
	e.runUnlocked(func() { err = task.session.Apply(ctx, builder.Finish()) })
	for task.isInterruptible = false; task.isInterrupting; {
		e.interruptDone.Wait()
	}
	return err
}
