package apply

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"slipstream/internal/apply/batch"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	// The log reports a delay from the second check on that finds one, and then after every delayLogChecks.
	delayCheckPeriod = 500 * time.Millisecond
	delayLogChecks   = 10
	// describedCommitCount is the size of the sample from which a batch's largest table is found.
	describedCommitCount = 32
)

// unit is what the leader is committing: a stream, or the small transactions in commits. Engine.mutex guards it.
type unit struct {
	// position is zero between two units.
	position    change.Position
	startTime   time.Time
	stream      *stream.Stream
	commits     []batch.Commit
	changeCount int
	// endsDeferral is set instead while the leader waits for the deferred queue.
	endsDeferral bool
	// serialWriter is set once the unit's pending changes are being applied.
	serialWriter *serialWriter
}

func (e *Engine) beginUnit(begun unit) {
	begun.startTime = time.Now()
	e.runLocked(func() { e.unit = begun })
}

// Status is a consistent view of an Engine.
type Status struct {
	Received, Committed change.Position
	Streams             []stream.Status
	// Activity names the transaction that all later commits wait for, its table and the reason. It is empty between two commits.
	Activity string
	// WaitGraph has one line for each wait of the leader, of a worker or of a session.
	WaitGraph []string
}

// GetStatus returns the present state.
func (e *Engine) GetStatus() Status {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	status := Status{Received: e.inbox.received, Committed: e.shared.Committed, Activity: e.describeUnit()}
	if wait := &e.leaderWait; wait.stream != nil {
		status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("leader -> workers of stream %d: %s", wait.stream.ID, wait.description))
	} else if wait.description != "" {
		sessions, _ := e.listAwaitedWork()
		status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("leader -> store sessions %v: %s", sessions, wait.description))
	}
	if q := e.deferredQueue; q != nil {
		status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("deferred queue -> store sessions %v: apply %d commits after %s, of which %d change the catalog",
			e.appendDeferredSession(nil), len(q.commits), q.completePosition, q.catalogCommitCount))
	}
	for _, described := range e.streams {
		status.Streams = append(status.Streams, described.GetStatus())
		for index, worker := range described.ListWorkers() {
			name := fmt.Sprintf("stream %d worker %d", described.ID, index)
			if session := e.workerSessions[worker]; session != nil {
				name += fmt.Sprintf(" (store session %d)", session.ID())
			}
			status.WaitGraph = append(status.WaitGraph, name+" -> "+worker.DescribeWait())
		}
	}
	for _, wait := range e.lockWaits {
		status.WaitGraph = append(status.WaitGraph, fmt.Sprintf("store session %d -> store session %d: lock", wait.Waiter, wait.Holder))
	}
	return status
}

// GetCommitted returns the position through which the store has all commits whole. During a deferral it is behind that of the published snapshot.
// It is 0 until recovery has applied the pending and the deferred changes, whose first position is unknown before.
func (e *Engine) GetCommitted() change.Position {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isRecovered {
		return 0
	}
	return e.getRetryPosition()
}

// GetRetryPosition identifies the work at which Run has failed: it is equal after two failures at the same commit.
func (e *Engine) GetRetryPosition() change.Position {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getRetryPosition()
}

func (e *Engine) getRetryPosition() change.Position {
	if e.deferredQueue != nil {
		return e.deferredQueue.completePosition
	}
	return e.shared.Committed
}

// describeUnit requires the mutex.
func (e *Engine) describeUnit() string {
	u := &e.unit
	if u.position == 0 {
		return ""
	} else if u.endsDeferral {
		return fmt.Sprintf("the commits after %s have waited for %s so far: the store is applying deferred schema changes", u.position, time.Since(u.startTime).Round(time.Millisecond))
	}
	var subject, reason, table string
	if u.stream != nil {
		status := u.stream.GetStatus()
		subject, reason, table = fmt.Sprintf("transaction %d with %d changes", status.ID, status.ReceivedChanges), "the store is committing it", status.Table
		if status.ID == 0 {
			subject = fmt.Sprintf("a transaction with %d changes", status.ReceivedChanges)
		}
		if remaining := status.ReceivedChanges - status.AppliedChanges; remaining > 0 {
			reason = fmt.Sprintf("%d workers have up to %d changes left", status.WorkerCount, remaining)
		}
	} else {
		subject, reason, table = fmt.Sprintf("a batch of %d transactions with %d changes", len(u.commits), u.changeCount), "the store is writing it", e.findLargestTable(u.commits)
	}
	if u.serialWriter != nil {
		reason, table = "the store is applying one of its schema changes", ""
		if written := u.serialWriter.table.Load(); written != nil {
			reason, table = "one session is applying a truncation, or the rows that had to wait for the commit", written.Name
		}
	}
	if table != "" {
		reason += ", in table " + table
	}
	sessions, _ := e.listAwaitedWork()
	if index := slices.IndexFunc(e.lockWaits, func(wait LockWait) bool { return slices.Contains(sessions, wait.Waiter) }); index >= 0 {
		reason += fmt.Sprintf("; it waits for a lock of store session %d", e.lockWaits[index].Holder)
	}
	return fmt.Sprintf("the commit at %s, of %s, has taken %s so far: %s", u.position, subject, time.Since(u.startTime).Round(time.Millisecond), reason)
}

// findLargestTable returns the name of the table with the most bytes in a sample of commits, or "". It requires the mutex.
func (e *Engine) findLargestTable(commits []batch.Commit) string {
	byteCounts := map[string]int{"": 0}
	for index := 0; index < len(commits); index += 1 + len(commits)/describedCommitCount {
		_ = change.VisitChanges(commits[index].Changes, func(next *change.Change) error { // The dispatcher has decoded them.
			if table := e.shared.Catalog[next.Table]; table != nil {
				byteCounts[table.Name] += len(next.Old) + len(next.New)
			}
			return nil
		})
	}
	return slices.MaxFunc(slices.Collect(maps.Keys(byteCounts)), func(a, b string) int { return cmp.Compare(byteCounts[a], byteCounts[b]) })
}

// logDelays reports why a commit that had been received at the previous check is still not in the store.
func (e *Engine) logDelays(ctx context.Context) error {
	var received change.Position
	var delayedCount int
	return notify.RepeatPeriodically(ctx, delayCheckPeriod, func() error {
		var activity string
		e.runLocked(func() {
			if e.shared.Committed >= received && !e.isInboxFull() {
				delayedCount = 0
			} else if e.unit.position != 0 {
				if delayedCount++; delayedCount%delayLogChecks == 2 {
					activity = e.describeUnit()
				}
			}
			received = e.inbox.received
		})
		if activity != "" {
			e.config.Logger.Warn("apply is behind", "reason", activity)
		}
		return nil
	})
}
