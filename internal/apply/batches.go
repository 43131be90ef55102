package apply

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/apply/batch"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

const (
	// twoPhaseDecayBatches is the number of batches over which a slow two-phase commit is forgotten.
	twoPhaseDecayBatches = 256
	// maxBatchScaleFactor multiplies the batch interval and the rows of a session when no CPU time is idle.
	maxBatchScaleFactor = 4
	// slowBatchDuration is the time from which a batch may have revealed a slow table.
	slowBatchDuration = time.Second
)

// batchWriter executes the plans of package batch. It keeps its memory from one batch to the next.
type batchWriter struct {
	batch.Batch
	history change.History
	catalog rowset.Catalog

	limits       batch.Limits
	builders     [batch.MaxSessions]rowset.Builder
	dependencies rowset.Dependencies
	// hasFallenBehind is set if the latest batch took longer than the batch interval.
	hasFallenBehind bool
	// twoPhaseDuration is a moving average of the commits on several sessions.
	twoPhaseDuration time.Duration
	// hasOutdatedSummaries concerns the commits that the leader has taken from the inbox, and hasNewEstimates those that are still in it.
	hasOutdatedSummaries, hasNewEstimates bool
}

// invalidateSummaries follows an event after which the weights of all queued commits can be far too low.
func (w *batchWriter) invalidateSummaries() { w.hasOutdatedSummaries, w.hasNewEstimates = true, true }

// flushBatch applies, commits and publishes the open batch.
func (e *Engine) flushBatch(ctx context.Context) error {
	w := &e.batch
	if w.Position == 0 {
		return nil
	}
	defer w.clearBatch()
	if err := e.saveStagedCommits(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	w.history, w.catalog = e.history, e.shared.Catalog
	w.twoPhaseDuration -= w.twoPhaseDuration / twoPhaseDecayBatches
	plan := w.limits.PlanBatch(&w.Batch, e.estimateTwoPhaseDuration(), e.getBatchScaleFactor(), w.hasFallenBehind)
	sessions, err := e.acquireBatchSessions(ctx, 0, plan.PartitionCount+plan.SliceCount)
	if err != nil {
		return err
	}
	insertSessions, err := e.acquireBatchSessions(ctx, batch.MaxSlices, plan.InsertSessionCount)
	if err != nil {
		return err
	}
	e.beginUnit(unit{position: w.Position, commits: w.Commits, changeCount: w.Summary.ChangeCount})
	if err := e.callStore("apply a batch", slices.Concat(sessions, insertSessions), func() error {
		if plan.SliceCount > 0 {
			return w.commitSlices(ctx, sessions, insertSessions)
		}
		return w.commitPartitions(ctx, sessions)
	}); err != nil {
		e.beginUnit(unit{})
		return fmt.Errorf("apply the commits after %s through %s: %w", e.shared.Committed, w.Position, err)
	}
	w.hasFallenBehind = time.Since(startTime) > e.getBatchInterval()
	if time.Since(startTime) >= slowBatchDuration {
		w.invalidateSummaries()
	}
	e.config.Counters.Transactions.Add(uint64(len(w.Commits)))
	e.config.Counters.Changes.Add(uint64(w.Summary.ChangeCount))
	return e.finishUnit(ctx, w.Position, nil)
}

// getBatchScaleFactor trades lag for CPU time: each batch and each of its sessions has a fixed cost.
func (e *Engine) getBatchScaleFactor() float64 {
	if e.config.GetCPUPressure == nil {
		return 1
	}
	return 1 + (maxBatchScaleFactor-1)*e.config.GetCPUPressure()
}

func (e *Engine) getBatchInterval() time.Duration {
	return time.Duration(float64(e.config.BatchInterval) * e.getBatchScaleFactor())
}

// estimateTwoPhaseDuration uses the recent two-phase commits and, since those can be rare, the two flushes that one needs.
func (e *Engine) estimateTwoPhaseDuration() time.Duration {
	if e.config.GetFlushDuration == nil {
		return e.batch.twoPhaseDuration
	}
	return max(e.batch.twoPhaseDuration, 2*e.config.GetFlushDuration())
}

// clearBatch releases the batch's changes.
func (w *batchWriter) clearBatch() {
	clear(w.Commits)
	w.Batch = batch.Batch{Commits: w.Commits[:0]}
}

func (w *batchWriter) resetBuilders(count int) {
	for index := range count {
		w.builders[index].Reset(nil, rowset.Whole)
	}
}

// commitPartitions writes one partition of the keys on each session. Each prepares as soon
// as it has written its part, except the last to finish, which commits the decision.
func (w *batchWriter) commitPartitions(ctx context.Context, sessions []Session) error {
	defer w.resetBuilders(len(sessions))
	partitions, lastFirst := w.ListPartitions(len(sessions), w.catalog), make([]Session, len(sessions))
	decision := commit.Decision{History: w.history, Position: w.Position, CommitTime: w.CommitTime, PreparedIDs: make([]commit.PreparedID, len(sessions)-1)}
	var writtenCount atomic.Int64
	var writtenTime time.Time
	if err := runInParallel(len(sessions), func(index int) error {
		operations, err := w.MergeCommits(&w.builders[index], w.catalog, w.Commits, partitions[index])
		if err == nil {
			err = sessions[index].Apply(ctx, operations)
		}
		if err != nil {
			return err
		}
		remainingCount := len(sessions) - int(writtenCount.Add(1))
		if lastFirst[remainingCount] = sessions[index]; remainingCount == 0 {
			writtenTime = time.Now()
			return nil
		}
		crashpoint.Pass(crashpoint.BeforePrepare)
		decision.PreparedIDs[remainingCount-1], err = sessions[index].Prepare(ctx)
		return err
	}); err != nil {
		return err
	}
	if len(sessions) > 1 {
		defer func() { w.twoPhaseDuration = (w.twoPhaseDuration + time.Since(writtenTime)) / 2 }()
	}
	return commit.Commit(ctx, lastFirst, decision, nil)
}

// commitSlices divides the batch into consecutive slices, one per session of sliceSessions, and moves
// their independent inserts to insertSessions, which commit them at once. Meanwhile all slices write the
// other rows that no earlier slice writes. Then each in turn writes its remaining rows and commits.
// No commit waits for the disk.
func (w *batchWriter) commitSlices(ctx context.Context, sliceSessions, insertSessions []Session) error {
	type slice struct {
		position          change.Position
		commitTime        change.CommitTime
		merged, dependent []rowset.Operation
		independentResult <-chan error
	}
	defer w.resetBuilders(len(sliceSessions))
	var group sync.WaitGroup
	defer group.Wait()
	start := func(run func() error) <-chan error {
		result := make(chan error, 1)
		group.Go(func() { result <- run() })
		return result
	}

	started := make([]slice, len(sliceSessions))
	if err := runInParallel(len(started), func(index int) (err error) {
		var commits []batch.Commit
		commits, started[index].position, started[index].commitTime = w.SelectSlice(index, len(started))
		started[index].merged, err = w.MergeCommits(&w.builders[index], w.catalog, commits, rowset.Whole)
		return err
	}); err != nil {
		return err
	}
	w.dependencies.Reset(len(started), w.Summary)
	var inserts []commit.EarlyInsert
	for index, session := range sliceSessions {
		own := &started[index]
		var independent []rowset.Operation
		independent, own.dependent = w.dependencies.SplitSlice(own.merged)
		if len(insertSessions) > 0 {
			independent, inserts = batch.ExtractInserts(independent, inserts, own.position)
		}
		independent = batch.RotateTables(independent, index, len(started))
		own.independentResult = start(func() error { return session.Apply(ctx, independent) })
	}

	var insertResults []<-chan error
	for index, own := range batch.DistributeInserts(inserts, len(insertSessions), w.limits.MinSharedInsertWeight) {
		insertResults = append(insertResults, start(func() error { return insertSessions[index].CommitInserts(ctx, own) }))
	}
	for _, result := range insertResults {
		if err := <-result; err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterEarlyInserts)
	}
	for index, own := range started {
		if err := <-own.independentResult; err != nil {
			return err
		}
		if err := sliceSessions[index].Apply(ctx, own.dependent); err != nil {
			return err
		}
		if err := commit.Commit(ctx, sliceSessions[index:index+1], commit.Decision{History: w.history, Position: own.position, CommitTime: own.commitTime}, nil); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterSlice)
	}
	return nil
}
