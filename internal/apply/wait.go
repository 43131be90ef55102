package apply

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/watchdog"
)

// leaderWait is what the leader waits for, unless that is the log. Engine.mutex guards it.
type leaderWait struct {
	// description is empty if the leader does not wait.
	description string
	sessions    []Session
	stream      *stream
	// sequence changes with each wait, and progress also with each step of the awaited stream.
	sequence, progress uint64
}

func (w *leaderWait) replace(description string, sessions []Session, open *stream) {
	*w = leaderWait{description, sessions, open, w.sequence + 1, w.progress + 1}
}

func (w *leaderWait) noteProgress(open *stream) {
	if w.stream == open {
		w.progress++
	}
}

// listSessions returns the sessions whose progress the leader waits for.
func (w *leaderWait) listSessions() []SessionID {
	var ids []SessionID
	for _, session := range w.sessions {
		ids = append(ids, session.ID())
	}
	if w.stream != nil {
		for _, assigned := range w.stream.workers {
			if assigned.session != nil {
				ids = append(ids, assigned.session.ID())
			}
		}
	}
	return ids
}

// listTasks returns the workers that the leader waits for.
func (w *leaderWait) listTasks() (ids []watchdog.TaskID) {
	if w.stream != nil {
		for _, assigned := range w.stream.workers {
			ids = append(ids, assigned.task)
		}
	}
	return ids
}

// callStore registers a wait of the leader for the duration of call.
func (e *Engine) callStore(description string, sessions []Session, call func() error) error {
	e.mutex.Lock()
	e.leaderWait.replace(description, sessions, nil)
	e.mutex.Unlock()
	err := call()
	e.mutex.Lock()
	e.leaderWait.replace("", nil, nil)
	e.mutex.Unlock()
	return err
}

// waitForWorkers flushes the batch, and waits until isDone holds for each worker of the stream.
func (e *Engine) waitForWorkers(ctx context.Context, open *stream, description string, isDone func(*worker) bool) error {
	if err := e.flushBatch(ctx); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.leaderWait.replace(description, nil, open)
	defer e.leaderWait.replace("", nil, nil)
	for !e.stopped && slices.ContainsFunc(open.workers, func(w *worker) bool { return !isDone(w) }) {
		e.leaderWake.Wait()
	}
	return ctx.Err()
}

// Status is a consistent view of an Engine.
type Status struct {
	Received, Committed change.Position
	Streams             []StreamStatus
	// WaitGraph has one line for each wait of the leader, of a worker or of a stream.
	WaitGraph []string
}

// StreamStatus describes an open stream.
type StreamStatus struct {
	ID change.StreamID
	// AppliedChanges is the index that the slowest worker has reached.
	ReceivedChanges, AppliedChanges uint64
	WorkerCount                     int
	RetainedBytes                   int64
}

// GetStatus returns the present state.
func (e *Engine) GetStatus() Status {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	status := Status{Received: e.received, Committed: e.committed}
	if wait := &e.leaderWait; wait.stream != nil {
		status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("leader -> workers of stream %d: %s", wait.stream.id, wait.description))
	} else if wait.description != "" {
		status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("leader -> store sessions %v: %s", wait.listSessions(), wait.description))
	}
	for _, id := range slices.Sorted(maps.Keys(e.streams)) {
		open := e.streams[id]
		described := StreamStatus{ID: id, ReceivedChanges: open.getEndIndex(), WorkerCount: len(open.workers), RetainedBytes: open.bytes}
		slowest := len(open.chunks)
		for index, assigned := range open.workers {
			slowest = min(slowest, assigned.next)
			status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("stream %d worker %d -> %s", id, index, assigned.describeWait()))
		}
		if len(open.workers) == 0 {
			status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("stream %d -> a free worker, or its commit", id))
		} else if slowest > 0 {
			described.AppliedChanges = open.chunks[slowest-1].End
		}
		status.Streams = append(status.Streams, described)
	}
	for _, wait := range e.lockWaits {
		status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("store session %d -> store session %d: lock", wait.Waiter, wait.Holder))
	}
	return status
}

func (w *worker) describeWait() string {
	switch {
	case w.session == nil:
		return "store: connect"
	case w.isRewinding():
		return fmt.Sprintf("store session %d: roll back to chunk %d", w.session.ID(), w.rewindTarget)
	case w.isPreparing:
		return fmt.Sprintf("store session %d: prepare the chunks before %d", w.session.ID(), w.next)
	case w.isReopening:
		return fmt.Sprintf("store session %d: reopen a segment", w.session.ID())
	case w.next < w.reached:
		return fmt.Sprintf("store session %d: apply chunk %d", w.session.ID(), w.next)
	case w.stream.isHeldForReplay(w.next):
		return "log: the replay after a reset"
	case w.next == len(w.stream.chunks):
		return fmt.Sprintf("log: chunk %d", w.next)
	case !w.isChunkDue(w.next):
		return fmt.Sprintf("leader: commit %s", w.stream.chunks[w.next].precedingCommit)
	case w.engine.areWorkersHeld:
		return "watchdog: a checkpoint"
	case w.stream.discardedCount > 0:
		return "another worker: the rollback of a segment"
	case w.canStep():
		return fmt.Sprintf("nothing: chunk %d is due", w.next)
	}
	return fmt.Sprintf("retry delay before chunk %d", w.next)
}

// GetCommitted returns the position of the latest commit in the store.
func (e *Engine) GetCommitted() change.Position {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.committed
}
