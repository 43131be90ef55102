package apply

import (
	"context"

	"slipstream/internal/apply/stream"
	"slipstream/internal/watchdog"
)

// leaderWait is what the leader waits for, unless that is the log. Engine.mutex guards it.
type leaderWait struct {
	// description is empty if the leader does not wait.
	description string
	sessions    []Session
	stream      *stream.Stream
	// sequence changes with each wait, and progress also with each task of the awaited stream.
	sequence, progress uint64
	// isForDeferredQueue is set while it waits for the end of that queue.
	isForDeferredQueue bool
}

func (w *leaderWait) replace(description string, sessions []Session, awaited *stream.Stream) {
	*w = leaderWait{description, sessions, awaited, w.sequence + 1, w.progress + 1, false}
}

// listAwaitedWork returns the sessions and the tasks whose progress the leader waits for. It requires the mutex.
func (e *Engine) listAwaitedWork() (sessions []SessionID, tasks []watchdog.TaskID) {
	for _, session := range e.leaderWait.sessions {
		sessions = append(sessions, session.ID())
	}
	for task := range e.tasks {
		if task.Stream != e.leaderWait.stream {
			continue
		}
		if tasks = append(tasks, task.id); task.session != nil {
			sessions = append(sessions, task.session.ID())
		}
	}
	return sessions, tasks
}

func (e *Engine) setLeaderWait(description string, sessions []Session) {
	e.runLocked(func() { e.leaderWait.replace(description, sessions, nil) })
}

// callStore registers a wait of the leader for the duration of call.
func (e *Engine) callStore(description string, sessions []Session, call func() error) error {
	e.setLeaderWait(description, sessions)
	defer e.setLeaderWait("", nil)
	return call()
}

// waitForWorkers returns the work of a finishing stream once its workers have applied every chunk.
func (e *Engine) waitForWorkers(ctx context.Context, finishing *stream.Stream) (stream.Result, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.leaderWait.replace("finish a committed stream", nil, finishing)
	defer e.leaderWait.replace("", nil, nil)
	for !e.stopped && !finishing.IsDone() {
		e.leaderWake.Wait()
	}
	if ctx.Err() != nil {
		return stream.Result{}, ctx.Err()
	}
	return finishing.BeginDecision(), nil
}
