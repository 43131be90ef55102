package apply

import (
	"context"
	"fmt"
	"sync"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

const (
	// defaultChangesPerLane is the number of changes for which a batch gets another lane.
	defaultChangesPerLane = 3000
	// laneSaving is about the time that a second lane saves on that many changes.
	laneSaving = 5 * time.Millisecond
	// twoPhaseDecayBatches is the number of batches over which a slow two-phase commit is forgotten.
	twoPhaseDecayBatches = 64
)

// batch is consecutive small transactions that commit in the store as one.
type batch struct {
	transactions [][]byte
	summary      rowset.Summary
	position     change.Position // of the last commit; zero if the batch is empty
}

func (e *Engine) addCommit(ctx context.Context, record *change.Record) error {
	summary := e.batch.summary
	if err := summary.Add(record.Changes); err != nil {
		return err
	}
	if summary.ChangesCatalog {
		// Later transactions cannot join this one: a new enum label, for one, is usable only after its commit.
		if err := e.flushBatch(ctx); err != nil {
			return err
		}
		return e.applySerially(ctx, record.Position, func(apply func(*change.Change) error) error {
			return visitChanges(record.Changes, 0, nil, apply)
		})
	}
	e.batch.summary, e.batch.position = summary, record.Position
	if len(record.Changes) > 0 {
		e.batch.transactions = append(e.batch.transactions, record.Changes)
	}
	return nil
}

// flushBatch applies, commits and publishes the open batch.
func (e *Engine) flushBatch(ctx context.Context) error {
	flushed := e.batch
	if flushed.position == 0 {
		return nil
	}
	e.batch = batch{transactions: flushed.transactions[:0]}
	defer clear(flushed.transactions)
	e.markReceived(flushed.position)
	laneCount := e.chooseLaneCount(flushed.summary)
	lanes, err := e.acquireLanes(ctx, laneCount)
	if err != nil {
		return err
	}
	if err := e.callStore("apply a batch", lanes, func() error {
		return e.runInParallel(laneCount, func(lane int) error {
			builder := &e.builders[lane]
			builder.Reset(e.catalog, rowset.Partition{Index: lane, Count: laneCount})
			defer builder.Reset(nil, rowset.Whole)
			for _, transaction := range flushed.transactions {
				if err := visitChanges(transaction, 0, nil, builder.Add); err != nil {
					return err
				}
			}
			operations := builder.Finish()
			for index := range operations {
				operations[index].IsRecurring = true
			}
			return lanes[lane].Apply(ctx, operations)
		})
	}); err != nil {
		return fmt.Errorf("apply the commits after %s through %s: %w", e.committed, flushed.position, err)
	}
	e.config.Counters.Transactions.Add(uint64(len(flushed.transactions)))
	e.config.Counters.Changes.Add(uint64(flushed.summary.ChangeCount))
	return e.commitUnit(ctx, lanes, flushed.position, nil)
}

// chooseLaneCount splits a batch only if that saves more time than a two-phase commit has
// recently taken. That commit waits for the disk twice, and a single lane's never does. On a busy
// disk, splitting would make the next batch larger, and so sustain itself.
func (e *Engine) chooseLaneCount(summary rowset.Summary) int {
	e.twoPhaseDuration -= e.twoPhaseDuration / twoPhaseDecayBatches
	if summary.NeedsWhole || summary.ChangeCount < e.changesPerLane*int(1+e.twoPhaseDuration/laneSaving) {
		return 1
	}
	return min(1+summary.ChangeCount/e.changesPerLane, e.maxLanes)
}

func (e *Engine) markReceived(position change.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.received = position
}

func (e *Engine) acquireLanes(ctx context.Context, count int) ([]Session, error) {
	lanes := make([]Session, count)
	return lanes, e.callStore("connect", nil, func() (err error) {
		for index := 0; index < count && err == nil; index++ {
			lanes[index], err = e.acquireSession(ctx)
		}
		return err
	})
}

// runInParallel calls run for each index below count, and returns the first error.
func (e *Engine) runInParallel(count int, run func(index int) error) error {
	if count == 1 {
		return run(0)
	}
	var group sync.WaitGroup
	var once sync.Once
	var firstErr error
	for index := range count {
		group.Go(func() {
			if err := run(index); err != nil {
				once.Do(func() { firstErr = err })
			}
		})
	}
	group.Wait()
	return firstErr
}

// commitUnit commits the sessions' transactions atomically, releases the sessions and publishes
// the result. A non-nil catalog is the one that the unit leaves behind.
func (e *Engine) commitUnit(ctx context.Context, sessions []Session, position change.Position, catalog rowset.Catalog) error {
	decision := Decision{History: e.history, Position: position}
	parts := sessions[1:]
	if err := e.callStore("commit", sessions, func() error {
		if len(parts) == 0 {
			return sessions[0].Commit(ctx, decision)
		}
		defer func(startTime time.Time) { e.twoPhaseDuration = (e.twoPhaseDuration + time.Since(startTime)) / 2 }(time.Now())
		crashpoint.Pass(crashpoint.BeforePrepare)
		if err := e.runInParallel(len(parts), func(part int) error { return parts[part].Prepare(ctx, decision, part) }); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterPrepare)
		if err := sessions[0].Commit(ctx, decision); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterDecision)
		return e.runInParallel(len(parts), func(part int) error {
			defer crashpoint.Pass(crashpoint.AfterCommitPrepared)
			return parts[part].CommitPrepared(ctx, decision, part)
		})
	}); err != nil {
		return fmt.Errorf("commit at %s: %w", position, err)
	}
	e.releaseSessions(sessions...)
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
