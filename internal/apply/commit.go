package apply

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

func (e *Engine) markReceived(position change.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.received = position
}

// acquireLanes returns count of the leader's sessions from the lane first on, and opens those that it lacks.
func (e *Engine) acquireLanes(ctx context.Context, first, count int) ([]Session, error) {
	lanes := e.lanes[first : first+count]
	if !slices.Contains(lanes, nil) {
		return lanes, nil
	}
	return lanes, e.callStore("connect", nil, func() error {
		return runInParallel(count, func(index int) (err error) {
			if lanes[index] == nil {
				lanes[index], err = e.config.Store.Connect(ctx)
			}
			return err
		})
	})
}

// runInParallel calls run for each index below count, and returns the first error.
func runInParallel(count int, run func(index int) error) error {
	if count == 1 {
		return run(0)
	}
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// runOnSessions calls run for each index below count, with a session that no other call is using, and returns the first error.
func runOnSessions(sessions []Session, count int, run func(session Session, index int) error) error {
	var startedCount atomic.Int64
	return runInParallel(len(sessions), func(own int) (err error) {
		for index := own; index < count && err == nil; index = len(sessions) + int(startedCount.Add(1)) - 1 {
			err = run(sessions[own], index)
		}
		return err
	})
}

// commitParts calls writePart for all sessions at once, and commits their transactions atomically. Each session
// prepares as soon as it has written its part, except the last to finish, which commits the decision.
func (e *Engine) commitParts(ctx context.Context, sessions []Session, position change.Position, writePart func(part int) error) error {
	decision := Decision{History: e.history, Position: position}
	var writtenCount atomic.Int64
	var lastPart int
	var writtenTime time.Time
	if err := runInParallel(len(sessions), func(part int) error {
		if err := writePart(part); err != nil {
			return err
		}
		if int(writtenCount.Add(1)) == len(sessions) {
			lastPart, writtenTime = part, time.Now()
			return nil
		}
		crashpoint.Pass(crashpoint.BeforePrepare)
		return sessions[part].Prepare(ctx, decision, part)
	}); err != nil {
		return err
	}
	if len(sessions) == 1 {
		return sessions[0].Commit(ctx, decision)
	}
	defer func() { e.twoPhaseDuration = (e.twoPhaseDuration + time.Since(writtenTime)) / 2 }()
	crashpoint.Pass(crashpoint.AfterPrepare)
	if err := sessions[lastPart].Commit(ctx, decision); err != nil {
		return err
	}
	crashpoint.Pass(crashpoint.AfterDecision)
	return runInParallel(len(sessions), func(part int) error {
		if part == lastPart {
			return nil
		}
		defer crashpoint.Pass(crashpoint.AfterCommitPrepared)
		return sessions[part].CommitPrepared(ctx, decision, part)
	})
}

// finishUnit publishes a committed unit. A non-nil catalog is the one that the unit leaves behind.
func (e *Engine) finishUnit(ctx context.Context, position change.Position, catalog rowset.Catalog) error {
	if catalog != nil {
		e.replaceCatalog(catalog)
	}
	e.mutex.Lock()
	e.committed = position
	e.wakeAllWorkers()
	e.mutex.Unlock()
	crashpoint.Pass(crashpoint.BeforePublish)
	return e.publishSnapshot(ctx)
}

func (e *Engine) publishSnapshot(ctx context.Context) error {
	return e.callStore("publish a snapshot", nil, func() error { return e.config.Publisher.Publish(ctx, e.committed) })
}
