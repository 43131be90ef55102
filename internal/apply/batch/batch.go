// Package batch plans how consecutive small transactions are divided among sessions. It has no state and does no I/O.
package batch

import (
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// MaxSessions is the largest number of sessions that apply one batch.
	MaxSessions = 8
	// MaxSlices divides the sessions: slices use those below it, and early inserts the others.
	MaxSlices = 4

	// partitionSaving is about the time that partitions save over slices on MinPartitionedChanges.
	partitionSaving = 20 * time.Millisecond
	// insertWeight and updateWeight are the relative costs of changes. The latter also counts for a delete.
	insertWeight, updateWeight = 2, 3
	sampledCommitCount         = 1000
)

// Batch is consecutive small transactions that become visible together.
type Batch struct {
	Commits  []Commit // only those with changes
	Summary  rowset.Summary
	Position change.Position // of the last commit; zero if the batch is empty
}

// Commit is one small transaction.
type Commit struct {
	Changes  []byte
	Position change.Position
}

// AddCommit appends a transaction, which summary describes.
func (b *Batch) AddCommit(added Commit, summary rowset.Summary) {
	b.Summary.Merge(summary)
	if b.Position = added.Position; len(added.Changes) > 0 {
		b.Commits = append(b.Commits, added)
	}
}

// SelectSlice returns the commits of one of count consecutive slices, and the position at which it ends.
func (b *Batch) SelectSlice(index, count int) ([]Commit, change.Position) {
	commits := b.Commits[len(b.Commits)*index/count : len(b.Commits)*(index+1)/count]
	if index == count-1 {
		return commits, b.Position // Commits without changes may follow the last one with changes.
	}
	return commits, commits[len(commits)-1].Position
}

// ListPartitions divides the batch's keys into count parts that take about equal time, judging by a sample of the commits.
func (b *Batch) ListPartitions(count int) []rowset.Partition {
	if count == 1 {
		return []rowset.Partition{rowset.Whole}
	}
	weights := map[change.TableID]uint64{}
	addWeight := func(sampled *change.Change) error {
		if sampled.Op == change.OpInsert {
			weights[sampled.Table] += insertWeight
		} else {
			weights[sampled.Table] += updateWeight
		}
		return nil
	}
	for index := 0; index < len(b.Commits); index += 1 + len(b.Commits)/sampledCommitCount {
		_ = change.VisitChanges(b.Commits[index].Changes, addWeight) // Summary shows that they can be decoded.
	}
	return rowset.NewBatchPartitions(count, weights)
}

// Limits decide how a batch is divided. The measurements are in journal/batch-lanes.md and journal/lag-floor.md.
type Limits struct {
	// ChangesPerSlice is the number of changes, other than early inserts, for which a batch gets another slice.
	ChangesPerSlice, MaxSlices int
	// InsertsPerSession is the number of inserts for which a batch gets another session for early inserts.
	InsertsPerSession, MaxInsertSessions int
	// MinSharedInserts is the least part of one table's inserts that gets a session of its own.
	MinSharedInserts int
	// From MinPartitionedChanges on a batch is partitioned by key instead. That merges more changes and
	// leaves no row for a serial phase, but its two-phase commit waits for the disk twice.
	MinPartitionedChanges, PartitionCount int
}

// NewLimits returns the limits for a machine.
func NewLimits(processorCount int) Limits {
	return Limits{
		ChangesPerSlice: 500, MaxSlices: min(processorCount, MaxSlices),
		InsertsPerSession: 100, MaxInsertSessions: min(processorCount/2, MaxSessions-MaxSlices), MinSharedInserts: 2000,
		MinPartitionedChanges: 40_000, PartitionCount: min(max(processorCount, 2), MaxSessions),
	}
}

// Plan is the number of a batch's sessions of each kind. It has either partitions, or slices and sessions for early inserts.
type Plan struct {
	PartitionCount, SliceCount, InsertSessionCount int
}

// PlanBatch chooses partitions only if they save more time than a two-phase commit has recently taken: on a
// busy disk that commit would make the next batch larger, and so sustain itself. scaleFactor multiplies the rows of a session.
func (l Limits) PlanBatch(divided *Batch, twoPhaseDuration time.Duration, scaleFactor float64) (plan Plan) {
	changeCount, insertCount := divided.Summary.ChangeCount, divided.Summary.InsertCount
	if !divided.Summary.NeedsWhole && changeCount >= l.MinPartitionedChanges*int(1+twoPhaseDuration/partitionSaving) {
		return Plan{PartitionCount: l.PartitionCount}
	}
	countSessions := func(rowCount, rowsPerSession int) int { return rowCount / int(float64(rowsPerSession)*scaleFactor) }
	if plan.InsertSessionCount = min(countSessions(insertCount, l.InsertsPerSession), l.MaxInsertSessions); plan.InsertSessionCount > 0 {
		changeCount -= insertCount
	}
	plan.SliceCount = min(1+countSessions(changeCount, l.ChangesPerSlice), l.MaxSlices, len(divided.Commits))
	if plan.SliceCount <= 1 && plan.InsertSessionCount == 0 {
		return Plan{PartitionCount: 1}
	}
	return plan
}

// MergeCommits returns the net changes of one partition. They are valid until builder is reset.
func MergeCommits(builder *rowset.Builder, catalog rowset.Catalog, commits []Commit, partition rowset.Partition) ([]rowset.Operation, error) {
	builder.Reset(catalog, partition)
	for _, merged := range commits {
		if err := builder.AddEncoded(merged.Changes); err != nil {
			return nil, err
		}
	}
	operations := builder.Finish()
	for index := range operations {
		operations[index].IsRecurring = true
	}
	return operations, nil
}
