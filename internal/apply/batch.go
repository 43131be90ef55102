package apply

import (
	"context"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// partitionSaving is about the time that partitions save over slices on minPartitionedChanges.
	partitionSaving = 20 * time.Millisecond
	// twoPhaseDecayBatches is the number of batches over which a slow two-phase commit is forgotten.
	twoPhaseDecayBatches = 256
	// insertWeight and updateWeight are the relative costs of changes. The latter also counts for a delete.
	insertWeight, updateWeight = 2, 3
	sampledCommitCount         = 1000
	// maxSliceCount divides the lanes: slices use those below it, and insert lanes the others.
	maxSliceCount = 4
	// maxEconomyFactor multiplies the batch interval and the rows of a lane when no CPU time is idle.
	maxEconomyFactor = 8
)

// batchLimits decides how a batch is divided. The measurements are in journal/batch-lanes.md and journal/lag-floor.md.
type batchLimits struct {
	// changesPerSlice is the number of changes, other than early inserts, for which a batch gets another slice.
	changesPerSlice, maxSlices int
	// insertsPerLane is the number of inserts for which a batch gets another insert lane.
	insertsPerLane, maxInsertLanes int
	// minSharedInserts is the least part of one table's inserts that gets a lane of its own.
	minSharedInserts int
	// From minPartitionedChanges on a batch is partitioned by key instead. That merges more changes and
	// leaves no row for a serial phase, but its two-phase commit waits for the disk twice.
	minPartitionedChanges, partitionCount int
}

func newBatchLimits(processorCount int) batchLimits {
	return batchLimits{
		changesPerSlice: 500, maxSlices: min(processorCount, maxSliceCount),
		insertsPerLane: 100, maxInsertLanes: min(processorCount/2, MaxLanes-maxSliceCount), minSharedInserts: 2000,
		minPartitionedChanges: 40_000, partitionCount: min(max(processorCount, 2), MaxLanes),
	}
}

// batchPlan is the number of a batch's sessions of each kind. It has either partitions, or slices and insert lanes.
type batchPlan struct {
	partitionCount, sliceCount, insertLaneCount int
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
	plan := e.batchLimits.planBatch(flushed, e.estimateTwoPhaseDuration(), e.getEconomyFactor())
	lanes, err := e.acquireLanes(ctx, 0, plan.partitionCount+plan.sliceCount)
	if err != nil {
		return err
	}
	insertLanes, err := e.acquireLanes(ctx, maxSliceCount, plan.insertLaneCount)
	if err != nil {
		return err
	}
	err = e.callStore("apply a batch", slices.Concat(lanes, insertLanes), func() error {
		if plan.sliceCount > 0 {
			return e.applySlices(ctx, lanes, insertLanes, flushed)
		}
		partitions := []rowset.Partition{rowset.Whole}
		if len(lanes) > 1 {
			partitions = rowset.NewBatchPartitions(len(lanes), flushed.estimateTableWeights())
		}
		return e.commitParts(ctx, lanes, flushed.position, func(lane int) error {
			operations, err := e.mergeCommits(lane, flushed.commits, partitions[lane])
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
	return e.finishUnit(ctx, flushed.position, nil)
}

// estimateTableWeights returns the relative time that each table's changes take, from a sample of the commits.
func (b batch) estimateTableWeights() map[change.TableID]uint64 {
	weights := map[change.TableID]uint64{}
	addWeight := func(sampled *change.Change) error {
		if sampled.Op == change.OpInsert {
			weights[sampled.Table] += insertWeight
		} else {
			weights[sampled.Table] += updateWeight
		}
		return nil
	}
	for index := 0; index < len(b.commits); index += 1 + len(b.commits)/sampledCommitCount {
		_ = visitChanges(b.commits[index].changes, 0, nil, addWeight) // addCommit has decoded them.
	}
	return weights
}

// getEconomyFactor trades lag for CPU time: each batch and each lane has a fixed cost.
func (e *Engine) getEconomyFactor() float64 {
	if e.config.GetCPUPressure == nil {
		return 1
	}
	return 1 + (maxEconomyFactor-1)*e.config.GetCPUPressure()
}

// planBatch chooses partitions only if they save more time than a two-phase commit has recently
// taken: on a busy disk that commit would make the next batch larger, and so sustain itself.
func (l batchLimits) planBatch(divided batch, twoPhaseDuration time.Duration, economyFactor float64) (plan batchPlan) {
	changeCount, insertCount := divided.summary.ChangeCount, divided.summary.InsertCount
	if !divided.summary.NeedsWhole && changeCount >= l.minPartitionedChanges*int(1+twoPhaseDuration/partitionSaving) {
		return batchPlan{partitionCount: l.partitionCount}
	}
	countLanes := func(rowCount, rowsPerLane int) int { return rowCount / int(float64(rowsPerLane)*economyFactor) }
	if plan.insertLaneCount = min(countLanes(insertCount, l.insertsPerLane), l.maxInsertLanes); plan.insertLaneCount > 0 {
		changeCount -= insertCount
	}
	plan.sliceCount = min(1+countLanes(changeCount, l.changesPerSlice), l.maxSlices, len(divided.commits))
	if plan.sliceCount <= 1 && plan.insertLaneCount == 0 {
		return batchPlan{partitionCount: 1}
	}
	return plan
}

// estimateTwoPhaseDuration uses the recent two-phase commits and, since those can be rare, the two flushes that one needs.
func (e *Engine) estimateTwoPhaseDuration() time.Duration {
	if e.config.GetFlushDuration == nil {
		return e.twoPhaseDuration
	}
	return max(e.twoPhaseDuration, 2*e.config.GetFlushDuration())
}

// mergeCommits returns the net changes of one partition. They are valid until the lane's builder is reset.
func (e *Engine) mergeCommits(lane int, commits []smallCommit, partition rowset.Partition) ([]rowset.Operation, error) {
	builder := &e.builders[lane]
	builder.Reset(e.catalog, partition)
	for _, commit := range commits {
		if err := builder.AddEncoded(commit.changes); err != nil {
			return nil, err
		}
	}
	operations := builder.Finish()
	for index := range operations {
		operations[index].IsRecurring = true
	}
	return operations, nil
}
