package apply

import (
	"context"
	"fmt"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// partitionSaving is about the time that partitions save over slices on minPartitionedChanges.
	partitionSaving = 20 * time.Millisecond
	// twoPhaseDecayBatches is the number of batches over which a slow two-phase commit is forgotten.
	twoPhaseDecayBatches = 256
)

// batchLimits decides how a batch is divided. The measurements are in journal/batch-lanes.md.
type batchLimits struct {
	// changesPerSlice is the number of changes for which a batch gets another slice.
	changesPerSlice, maxSlices int
	// From minPartitionedChanges on a batch is partitioned by key instead. That merges more changes and
	// leaves no row for a serial phase, but its two-phase commit waits for the disk twice.
	minPartitionedChanges, partitionCount int
}

func newBatchLimits(processorCount int) batchLimits {
	return batchLimits{
		changesPerSlice: 1000, maxSlices: min(processorCount, 4),
		minPartitionedChanges: 40_000, partitionCount: min(max(processorCount, 2), MaxLanes),
	}
}

// batch is consecutive small transactions that become visible together.
type batch struct {
	commits  []smallCommit // only those with changes
	summary  rowset.Summary
	position change.Position // of the last commit; zero if the batch is empty
}

type smallCommit struct {
	changes  []byte
	position change.Position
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
		e.batch.commits = append(e.batch.commits, smallCommit{record.Changes, record.Position})
	}
	return nil
}

// flushBatch applies, commits and publishes the open batch.
func (e *Engine) flushBatch(ctx context.Context) error {
	flushed := e.batch
	if flushed.position == 0 {
		return nil
	}
	e.batch = batch{commits: flushed.commits[:0]}
	defer clear(flushed.commits)
	e.markReceived(flushed.position)
	e.twoPhaseDuration -= e.twoPhaseDuration / twoPhaseDecayBatches
	laneCount, isSliced := e.batchLimits.chooseLanes(flushed, e.twoPhaseDuration)
	lanes, err := e.acquireLanes(ctx, laneCount)
	if err != nil {
		return err
	}
	err = e.callStore("apply a batch", lanes, func() error {
		if isSliced {
			// Commits without changes may follow the last one with changes.
			flushed.commits[len(flushed.commits)-1].position = flushed.position
			return e.applySlices(ctx, lanes, flushed.commits)
		}
		return runInParallel(laneCount, func(lane int) error {
			operations, err := e.mergeCommits(lane, flushed.commits, rowset.Partition{Index: lane, Count: laneCount})
			if err != nil {
				return err
			}
			return lanes[lane].Apply(ctx, operations)
		})
	})
	for lane := range lanes {
		e.builders[lane].Reset(nil, rowset.Whole)
	}
	if err != nil {
		return fmt.Errorf("apply the commits after %s through %s: %w", e.committed, flushed.position, err)
	}
	e.config.Counters.Transactions.Add(uint64(len(flushed.commits)))
	e.config.Counters.Changes.Add(uint64(flushed.summary.ChangeCount))
	if isSliced {
		return e.finishUnit(ctx, lanes, flushed.position, nil)
	}
	return e.commitUnit(ctx, lanes, flushed.position, nil)
}

// chooseLanes returns the number of sessions for a batch, and whether they get slices or partitions.
// Partitions have to save more time than a two-phase commit has recently taken: on a busy disk
// that commit would make the next batch larger, and so sustain itself.
func (l batchLimits) chooseLanes(divided batch, twoPhaseDuration time.Duration) (count int, isSliced bool) {
	changeCount := divided.summary.ChangeCount
	if !divided.summary.NeedsWhole && changeCount >= l.minPartitionedChanges*int(1+twoPhaseDuration/partitionSaving) {
		return l.partitionCount, false
	}
	count = max(min(1+changeCount/l.changesPerSlice, l.maxSlices, len(divided.commits)), 1)
	return count, count > 1
}

// mergeCommits returns the net changes of one partition. They are valid until the lane's builder is reset.
func (e *Engine) mergeCommits(lane int, commits []smallCommit, partition rowset.Partition) ([]rowset.Operation, error) {
	builder := &e.builders[lane]
	builder.Reset(e.catalog, partition)
	for _, commit := range commits {
		if err := visitChanges(commit.changes, 0, nil, builder.Add); err != nil {
			return nil, err
		}
	}
	operations := builder.Finish()
	for index := range operations {
		operations[index].IsRecurring = true
	}
	return operations, nil
}
