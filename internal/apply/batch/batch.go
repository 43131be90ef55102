// Package batch plans how consecutive small transactions are divided among sessions. It has no state and does no I/O.
package batch

import (
	"sort"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// MaxSessions is the largest number of sessions that apply one batch.
	MaxSessions = 16
	// MaxSlices divides the sessions: slices use those below it, and early inserts the next maxInsertSessions.
	MaxSlices         = 4
	maxInsertSessions = 4

	// partitionSaving is about the time that partitions save over slices on MinPartitionedWeight.
	partitionSaving = 20 * time.Millisecond
	// largestCommitFactor is how many times more partitions save on the largest commit, which slices cannot divide.
	largestCommitFactor = 8
	// insertDiscount is the cost of an insert relative to that of another change with the same weight.
	insertDiscount     = 2.0 / 3
	sampledCommitCount = 1000

	// maxSessionWeight takes a session about 1 s, a quarter of the limit at which the watchdog cancels it.
	maxSessionWeight = 100_000
	// maxUnmeasuredWeight stays below that limit even at 10 ms for each row, as with a large HNSW index.
	maxUnmeasuredWeight = 320
)

// Batch is consecutive small transactions that become visible together.
type Batch struct {
	Commits    []Commit // only those with changes
	Summary    rowset.Summary
	Position   change.Position   // of the last commit; zero if the batch is empty
	CommitTime change.CommitTime // of the last commit
	// largestWeight is that of one commit.
	largestWeight rowset.Weight
}

// Commit is one small transaction.
type Commit struct {
	Changes  []byte
	Position change.Position
	Time     change.CommitTime
	// midpoint is the weight of the earlier commits of its batch, and of half of this one.
	midpoint rowset.Weight
}

// AddCommit appends a transaction, which summary describes.
func (b *Batch) AddCommit(added Commit, summary rowset.Summary) {
	added.midpoint, b.largestWeight = b.Summary.Weight+summary.Weight/2, max(b.largestWeight, summary.EstimateWorstWeight())
	b.Summary.Merge(summary)
	if b.Position, b.CommitTime = added.Position, added.Time; len(added.Changes) > 0 {
		b.Commits = append(b.Commits, added)
	}
}

// SelectSlice returns the commits of one of count consecutive slices of about equal weight, and the position and commit time at which it ends.
func (b *Batch) SelectSlice(index, count int) ([]Commit, change.Position, change.CommitTime) {
	commits := b.Commits[b.findSliceStart(index, count):b.findSliceStart(index+1, count)]
	if index == count-1 {
		return commits, b.Position, b.CommitTime // Commits without changes may follow the last one with changes.
	}
	last := commits[len(commits)-1]
	return commits, last.Position, last.Time
}

// findSliceStart leaves each slice at least one commit.
func (b *Batch) findSliceStart(index, count int) int {
	if index == 0 {
		return 0
	}
	boundary := b.Summary.Weight * rowset.Weight(index) / rowset.Weight(count)
	start := sort.Search(len(b.Commits), func(number int) bool { return index < count && b.Commits[number].midpoint >= boundary })
	return min(max(start, b.findSliceStart(index-1, count)+1), len(b.Commits)-(count-index))
}

// ListPartitions divides the batch's keys into count parts that take about equal time, judging by a sample of the commits.
func (b *Batch) ListPartitions(count int, catalog rowset.Catalog) []rowset.Partition {
	if count == 1 {
		return []rowset.Partition{rowset.Whole}
	}
	loads, stride := map[change.TableID]rowset.TableLoad{}, 1+len(b.Commits)/sampledCommitCount
	// The load of the latest table is kept outside the map.
	var table *rowset.Table
	var load rowset.TableLoad
	selectTable := func(id change.TableID) {
		if table != nil {
			loads[table.ID] = load
		}
		table, load = catalog[id], loads[id]
	}
	addChange := func(sampled *change.Change) error {
		if table == nil || table.ID != sampled.Table {
			selectTable(sampled.Table)
		}
		weight := rowset.EstimateChangeWeight(table, sampled)
		if sampled.Op == change.OpInsert {
			weight *= insertDiscount
		}
		load.ChangeCount, load.Weight = load.ChangeCount+stride, load.Weight+weight
		return nil
	}
	for index := 0; index < len(b.Commits); index += stride {
		_ = change.VisitChanges(b.Commits[index].Changes, addChange) // Summary shows that they can be decoded.
	}
	selectTable(0)
	return rowset.NewBatchPartitions(count, loads, b.Summary)
}

// Limits decide how a batch is divided. The measurements are in journal/decisions/apply/batch-lanes.md and journal/decisions/apply/lag-floor.md.
type Limits struct {
	// MinDividedWeight is the weight from which a batch has several sessions. One needs the least CPU time, and a batch grows only if that falls behind.
	MinDividedWeight rowset.Weight
	// SliceWeight is the weight, other than of early inserts, for which a batch gets another slice or partition.
	// InsertSessionWeight is that for which it gets another session for early inserts.
	SliceWeight, InsertSessionWeight rowset.Weight
	// MinSharedInsertWeight is the least part of one table's inserts that gets a session of its own.
	MinSharedInsertWeight rowset.Weight
	// From MinPartitionedWeight on a batch is partitioned by key instead. That merges more changes and
	// leaves no row for a serial phase, but its two-phase commit waits for the disk twice.
	MinPartitionedWeight rowset.Weight

	MaxSlices, MaxInsertSessions, MaxPartitions int
}

// NewLimits returns the limits for a machine.
func NewLimits(processorCount int, minDividedWeight rowset.Weight) Limits {
	return Limits{
		MinDividedWeight: minDividedWeight, SliceWeight: 500, MaxSlices: min(processorCount, MaxSlices),
		InsertSessionWeight: 100, MaxInsertSessions: min(processorCount/2, maxInsertSessions), MinSharedInsertWeight: 2000,
		MinPartitionedWeight: 40_000, MaxPartitions: min(max(processorCount, 2), MaxSessions),
	}
}

// HasRoom reports whether a batch is expected to end within about a second with a further commit, which summary describes.
func (l Limits) HasRoom(extended *Batch, summary rowset.Summary) bool {
	if len(extended.Commits) == 0 || summary.ChangeCount == 0 {
		return true
	}
	summary.Merge(extended.Summary)
	maxWeight := rowset.Weight(maxSessionWeight)
	if !summary.NeedsWhole {
		maxWeight *= rowset.Weight(l.MaxSlices)
	}
	return summary.Weight <= maxWeight && summary.GetUnmeasuredWeight() <= maxUnmeasuredWeight
}

// Plan is the number of a batch's sessions of each kind. It has either partitions, or slices and sessions for early inserts.
type Plan struct {
	PartitionCount, SliceCount, InsertSessionCount int
}

// PlanBatch chooses partitions only if they save more time than a two-phase commit has recently taken: on a
// busy disk that commit would make the next batch larger, and so sustain itself. scaleFactor multiplies the rows of a session.
// It also raises MinDividedWeight, unless the previous batch has fallen behind.
func (l Limits) PlanBatch(divided *Batch, twoPhaseDuration time.Duration, scaleFactor float64, hasFallenBehind bool) (plan Plan) {
	weight, insertWeight := divided.Summary.Weight, divided.Summary.InsertWeight
	countSessions := func(total, perSession rowset.Weight) int { return int(float64(total/perSession) / scaleFactor) }
	minWeight := l.MinPartitionedWeight * rowset.Weight(1+twoPhaseDuration/partitionSaving)
	if summary := &divided.Summary; !summary.NeedsWhole && max(weight, largestCommitFactor*divided.largestWeight) >= minWeight {
		return Plan{PartitionCount: min(2+countSessions(max(weight, divided.largestWeight), l.SliceWeight), l.MaxPartitions, summary.ChangeCount)}
	}
	if weight < l.MinDividedWeight || !hasFallenBehind && weight < l.MinDividedWeight*rowset.Weight(1+scaleFactor)/2 {
		return Plan{PartitionCount: 1}
	}
	if plan.InsertSessionCount = min(countSessions(insertWeight, l.InsertSessionWeight), l.MaxInsertSessions); plan.InsertSessionCount > 0 {
		weight -= insertWeight
	}
	plan.SliceCount = min(1+countSessions(weight, l.SliceWeight), l.MaxSlices, len(divided.Commits))
	if plan.SliceCount <= 1 && plan.InsertSessionCount == 0 {
		return Plan{PartitionCount: 1}
	}
	return plan
}

// MergeCommits returns the net changes of some of the batch's commits in one partition. They are valid until builder is reset.
func (b *Batch) MergeCommits(builder *rowset.Builder, catalog rowset.Catalog, commits []Commit, partition rowset.Partition) ([]rowset.Operation, error) {
	builder.Reset(catalog, partition)
	for _, merged := range commits {
		if err := builder.AddEncoded(merged.Changes); err != nil {
			return nil, err
		}
	}
	operations := builder.Finish()
	if b.Summary.HasUnmeasuredChanges() {
		encoded := make([][]byte, len(commits))
		for index := range commits {
			encoded[index] = commits[index].Changes
		}
		catalog.RecordMergedKinds(encoded, operations)
	}
	for index := range operations {
		operations[index].IsRecurring = !b.Summary.HasBulkChanges(operations[index].Table.ID)
	}
	return operations, nil
}
