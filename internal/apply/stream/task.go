package stream

import (
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// TaskKind says what the engine does for a Task.
type TaskKind uint8

// The kinds of task. The last three use the session of Task.Worker.
const (
	// Route is a call of Task.RouteChunks.
	Route TaskKind = iota
	// Discard rolls back the prepared transactions in Task.Segments.
	Discard
	// Step sets Task.Savepoint, if that is positive, and applies the changes of Task.VisitChanges.
	Step
	// Rewind rolls back to Task.Savepoint if that is positive, and otherwise the whole transaction.
	Rewind
	// Prepare prepares the transaction, and puts its ID into Task.Segments.
	Prepare
)

// Task is I/O that a stream needs. The engine runs it without the lock, and then calls FinishTask.
type Task struct {
	Kind      TaskKind
	Stream    *Stream
	Worker    *Worker
	Catalog   rowset.Catalog
	Shadows   []Shadow
	Savepoint int
	Segments  []commit.PreparedID

	// The task concerns the chunks in [first, end). routes are theirs: the input of a Step, and the output of a Route.
	first, end int
	routes     []route
	buckets    bucketRange
	// isSpeculative is set for a Step that began before its stream was finishing.
	isSpeculative bool

	routeInput
	firstChunks map[change.TableID]int
	// isOutdated, which the lock guards, voids the output of a Route.
	isOutdated bool
}

// NextTask returns a task that can begin now, or nil. The engine calls it until it returns nil, after
// every call that changes the stream, and after every change of Shared that can make work possible.
func (s *Stream) NextTask() *Task {
	if s.phase == Deciding {
		return nil
	}
	s.reviewPostponement()
	s.reviewInherited()
	if task := s.beginDiscard(); task != nil {
		return task
	}
	if task := s.beginRouting(); task != nil {
		return task
	}
	for _, w := range s.workers {
		w.advanceWithoutTask()
	}
	s.reviewPrefix()
	for _, w := range s.workers {
		if task := w.beginTask(); task != nil {
			return task
		}
	}
	return nil
}

// FinishTask records the end of a task. Only a Step can have failed, with stepErr and an intact connection.
// The result is nil unless stepErr proves that the committed transaction cannot be applied.
func (s *Stream) FinishTask(task *Task, stepErr error) error {
	if task.Worker != nil {
		task.Worker.state = idle
	}
	switch task.Kind {
	case Route:
		s.finishRouting(task)
	case Discard:
		s.finishDiscard(task)
	case Step:
		return task.Worker.finishStep(task, stepErr)
	case Rewind:
		task.Worker.finishRewind(task.Savepoint)
	case Prepare:
		task.Worker.finishPrepare(task.Segments[0])
	}
	return nil
}

// VisitChanges calls visit for each change of a Step, in order.
func (t *Task) VisitChanges(visit func(*change.Change) error) error {
	own := newBucketSet(t.buckets)
	for offset, routed := range t.routes {
		if routed.buckets.countShared(own) == 0 {
			continue
		}
		if err := t.Stream.storage.visitBuckets(t.first+offset, routed, own, func(_ int, next *change.Change) error { return visit(next) }); err != nil {
			return err
		}
	}
	return nil
}
