package apply

import (
	"context"
	"fmt"
	"slices"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

// SegmentsPerWorker times Config.MaxWorkers limits the segments of open streams. A committed
// stream has one more for each of its workers.
const SegmentsPerWorker = 2

// segmentGrowthDivisor makes a segment at least that part of the changes before it, so that their number grows
// logarithmically: 50M changes need about 30 for each worker if Config.SegmentChanges is 500,000.
const segmentGrowthDivisor = 8

// workersPerInterval is the number of workers for which a stream's interval is Config.SegmentChanges. More workers
// apply a longer one in the same time, and would otherwise reach the limit of segments early.
const workersPerInterval = 4

// unhashedDivisor gives the changes of keys with an unhashed column, as a part of Config.SegmentChanges, above which a stream has no
// segment at an interval. A segment would own such keys without having written them, and all their changes would be deferred.
const unhashedDivisor = 64

// segment is a prepared transaction with the effects of the chunks in [first, end) on those keys of one partition that no other segment has.
type segment struct {
	id         SegmentID
	partition  rowset.Partition
	first, end int
	// keys is nil if they are unknown. deferred has the changes of those keys from end on.
	keys                         *rowset.KeySet
	deferred                     []deferredBatch
	deferredCount, deferredBytes int
}

// listSegments returns the segments that contain partition.
func (s *stream) listSegments(partition rowset.Partition) []*segment {
	return slices.DeleteFunc(slices.Clone(s.segments), func(prepared *segment) bool { return !prepared.partition.Contains(partition) })
}

// findSegmentsEnd returns the sequence number of the first chunk whose effects on partition no segment holds.
func (s *stream) findSegmentsEnd(partition rowset.Partition) (end int) {
	for _, prepared := range s.segments {
		if prepared.partition.Contains(partition) {
			end = max(end, prepared.end)
		}
	}
	return end
}

func listSegmentIDs(segments []*segment) []SegmentID {
	ids := make([]SegmentID, len(segments))
	for index, prepared := range segments {
		ids[index] = prepared.id
	}
	return ids
}

// requestSegments makes each worker prepare what it has applied, so that a crash of the store does not discard it.
func (e *Engine) requestSegments() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, assigned := range e.findWorkers(func(w *worker) bool { return w.reached > w.getTransactionStart() }) {
		assigned.isSegmentRequested = true
	}
	e.wakeAllWorkers()
}

// getTransactionStart returns the sequence number of the first chunk of the session's transaction. Segments hold the earlier ones.
func (w *worker) getTransactionStart() int { return w.savepoints[0] }

// needsSegment reports whether the worker prepares its transaction next.
func (w *worker) needsSegment() bool {
	open := w.stream
	switch {
	case w.next == w.getTransactionStart():
		return false
	case w.engine.config.KeepForeignSessions && (!open.isCommitted || slices.ContainsFunc(open.workers, (*worker).hasChunksLeft)):
		return false // The Engine that has priority can end a session that blocks it, but not a segment.
	case open.isCommitted && !w.hasChunksLeft():
		return len(open.workers) > 1 || w.hasReopened // Otherwise its transaction commits with the decision.
	}
	isDue := w.isSegmentRequested && w.next >= w.conflictEnd || w.conflictEnd == 0 && w.isSegmentFull()
	return isDue && w.engine.segmentCount < SegmentsPerWorker*w.engine.config.MaxWorkers
}

// isSegmentFull reports whether the session's transaction, which has at least one chunk, has reached Config.SegmentChanges.
// Half of that suffices before a subtransaction, because a rollback into a segment repeats all of its earlier work.
func (w *worker) isSegmentFull() bool {
	open := w.stream
	if w.engine.config.SegmentChanges == 0 || open.summary.NeedsWhole || open.unhashedCount > w.engine.config.SegmentChanges/unhashedDivisor {
		return false
	}
	first := open.chunks[w.getTransactionStart()].Start
	limit := max(w.engine.config.SegmentChanges*uint64(max(len(open.workers)/workersPerInterval, 1)), first/segmentGrowthDivisor)
	if w.hasChunksLeft() && open.chunks[w.next].hasSubtransaction {
		limit /= 2
	}
	return open.chunks[w.next-1].End-first >= limit && open.countKeyBytes() < maxKeyBytes
}

func (s *stream) countKeyBytes() (byteCount int) {
	for _, prepared := range s.segments {
		if prepared.keys != nil {
			byteCount += prepared.keys.CountBytes()
		}
	}
	return byteCount
}

// prepareSegment ends the session's transaction as a segment.
func (w *worker) prepareSegment(ctx context.Context) error {
	prepared := &segment{partition: w.partition, first: w.getTransactionStart(), end: w.next}
	w.isSegmentRequested, w.isPreparing = false, true
	w.engine.segmentCount++
	w.stream.wake.Broadcast() // The other workers may have waited for this one's last step.
	if err := w.runUnlocked(func() (err error) {
		prepared.keys, w.keys = w.keys.buildSet(), transactionKeys{}
		crashpoint.Pass(crashpoint.BeforePrepare)
		prepared.id, err = w.session.PrepareSegment(ctx)
		return err
	}); err != nil {
		return err
	}
	w.isPreparing, w.hasReopened, w.savepoints = false, false, savepointList{w.next}
	w.stream.segments = append(w.stream.segments, prepared)
	w.discardSegments(w.rewindTarget) // A request may have arrived meanwhile.
	w.engine.leaderWait.noteProgress(w.stream)
	return nil
}

// discardSegments takes those segments from the stream that hold effects of the chunks from sequence on
// for the worker's partition. Every worker that depends on one rewinds to its start, and this one rolls it back.
func (w *worker) discardSegments(sequence int) {
	open := w.stream
	for {
		index := slices.IndexFunc(open.segments, func(prepared *segment) bool {
			return prepared.end > sequence && prepared.partition.Contains(w.partition)
		})
		if index < 0 {
			return
		}
		discarded := open.segments[index]
		open.segments, w.discardedSegments = slices.Delete(open.segments, index, index+1), append(w.discardedSegments, discarded.id)
		open.discardedCount++
		for _, assigned := range open.workers {
			if discarded.partition.Contains(assigned.partition) {
				assigned.requestRewind(discarded.first)
			}
		}
		open.wake.Broadcast()
	}
}

// discardDependentSegments is for the loss of the worker's transaction. If that has reopened a segment, the later ones follow a gap.
func (w *worker) discardDependentSegments() { w.discardSegments(w.getTransactionStart()) }

// rollBackTransactions rolls back the session's transaction and the discarded segments.
func (w *worker) rollBackTransactions(ctx context.Context) error {
	w.discardDependentSegments()
	discarded := w.discardedSegments
	w.discardedSegments = nil
	if err := w.runUnlocked(func() error {
		err := w.session.RollBack(ctx)
		for index := 0; index < len(discarded) && err == nil; index++ {
			err = w.session.RollBackSegment(ctx, discarded[index])
		}
		return err
	}); err != nil {
		return err
	}
	w.savepoints, w.hasReopened = savepointList{w.stream.findSegmentsEnd(w.partition)}, false
	w.keys = transactionKeys{}
	w.engine.segmentCount -= len(discarded)
	w.stream.discardedCount -= len(discarded)
	w.stream.wake.Broadcast()
	return nil
}

// hasSegments counts a discarded segment until the worker has rewound.
func (w *worker) hasSegments() bool {
	return w.getTransactionStart() > 0 || w.stream.findSegmentsEnd(w.partition) > 0
}

// abandonSegments makes a worker that has segments start again in one transaction, and reports whether it had any.
// A transaction does not see the rows that a segment inserted, and waits for those that it wrote.
func (w *worker) abandonSegments() bool {
	if !w.hasSegments() {
		return false
	}
	if w.stream.findSegmentsEnd(w.partition) > 0 {
		w.engine.config.Logger.Info("rolling back prepared work of an open transaction after a conflict", "stream", w.stream.id)
	}
	w.conflictEnd = max(w.conflictEnd, w.reached)
	w.requestRewind(0)
	return true
}

// resolveOwnSegmentWait reports whether the waiter is a worker with segments, which it then abandons.
// The store does not say which prepared transaction holds a lock. It requires the mutex.
func (e *Engine) resolveOwnSegmentWait(waiter SessionID) bool {
	waiters := e.findWorkers(func(w *worker) bool { return w.isInStatement && w.session.ID() == waiter })
	return len(waiters) > 0 && waiters[0].abandonSegments()
}

// resolveCommittedSegmentWait ends a wait of committed work for a prepared transaction. It requires the mutex.
func (e *Engine) resolveCommittedSegmentWait(waiter SessionID) {
	if !e.resolveOwnSegmentWait(waiter) {
		for _, speculative := range e.findWorkers(func(w *worker) bool { return !w.stream.isCommitted && w.hasSegments() }) {
			speculative.abandonSegments()
			speculative.yieldedAt, speculative.yieldedCount = e.committed, 1 // It must not take the lock again first.
		}
	}
}

// commitSegments commits the decision on the first of sessions, and then each segment and its deferred changes.
func (e *Engine) commitSegments(ctx context.Context, sessions []Session, position change.Position, segments []*segment) error {
	// Those with the most work come first.
	segments = slices.SortedStableFunc(slices.Values(segments), func(a, b *segment) int { return b.deferredBytes - a.deferredBytes })
	var deferred []DeferredChanges
	for _, prepared := range segments {
		if prepared.deferredBytes > 0 {
			deferred = append(deferred, DeferredChanges{prepared.id, prepared.appendDeferred(nil)})
		}
	}
	ids := listSegmentIDs(segments)
	if len(ids) > len(sessions) { // Each segment's commit waits for the disk, and concurrent ones share a flush.
		lanes, err := e.acquireLanes(ctx, 0, e.batchLimits.partitionCount)
		if err != nil {
			return err
		}
		sessions = slices.Concat(sessions, lanes)
	}
	if err := e.callStore("commit", sessions, func() error {
		if len(ids) > 0 {
			crashpoint.Pass(crashpoint.AfterPrepare)
		}
		if len(deferred) > 0 {
			if err := sessions[0].SaveDeferred(ctx, deferred); err != nil {
				return err
			}
		}
		if err := sessions[0].Commit(ctx, Decision{History: e.history, Position: position}, ids...); err != nil || len(ids) == 0 {
			return err
		}
		crashpoint.Pass(crashpoint.AfterDecision)
		return runOnSessions(sessions, len(ids), func(session Session, index int) error {
			if err := session.CommitSegment(ctx, ids[index]); err != nil {
				return err
			}
			crashpoint.Pass(crashpoint.AfterCommitPrepared)
			if index >= len(deferred) {
				return nil
			}
			return e.commitDeferred(ctx, session, deferred[index])
		})
	}); err != nil {
		return fmt.Errorf("commit at %s: %w", position, err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.segmentCount -= len(ids)
	return nil
}
