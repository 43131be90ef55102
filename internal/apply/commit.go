package apply

import (
	"context"
	"fmt"
	"slices"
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

// commitUnit commits the sessions' transactions atomically, and calls finishUnit.
func (e *Engine) commitUnit(ctx context.Context, sessions []Session, position change.Position, catalog rowset.Catalog) error {
	decision := Decision{History: e.history, Position: position}
	parts := sessions[1:]
	if err := e.callStore("commit", sessions, func() error {
		if len(parts) == 0 {
			return sessions[0].Commit(ctx, decision)
		}
		defer func(startTime time.Time) { e.twoPhaseDuration = (e.twoPhaseDuration + time.Since(startTime)) / 2 }(time.Now())
		crashpoint.Pass(crashpoint.BeforePrepare)
		if err := runInParallel(len(parts), func(part int) error { return parts[part].Prepare(ctx, decision, part) }); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterPrepare)
		if err := sessions[0].Commit(ctx, decision); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterDecision)
		return runInParallel(len(parts), func(part int) error {
			defer crashpoint.Pass(crashpoint.AfterCommitPrepared)
			return parts[part].CommitPrepared(ctx, decision, part)
		})
	}); err != nil {
		return fmt.Errorf("commit at %s: %w", position, err)
	}
	return e.finishUnit(ctx, position, catalog)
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
