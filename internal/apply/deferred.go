package apply

import (
	"context"
	"slices"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

const (
	// reopenDivisor gives the deferred changes from which a stream reopens its segments, as a part of Config.SegmentChanges.
	// Fewer delay the commit less than the reopening of one segment can.
	reopenDivisor = 2
	// maxDeferredBytes bounds the memory for one stream's deferred changes, and so the work after its decision.
	maxDeferredBytes = 64 << 20
	// maxKeyBytes is the memory for one stream's key sets from which it prepares no further segment at an interval.
	maxKeyBytes = 128 << 20
	// maxTransactionKeyEntries bounds the keys that a worker records. A larger transaction becomes a segment that owns none.
	maxTransactionKeyEntries = 4 << 20
)

// deferralLimits apply to one stream. Each partition gets an equal part.
type deferralLimits struct {
	// From changeCount on, workers reopen their segments while no chunk is due. From byteCount on, also before a step.
	changeCount, byteCount int
	// keyEntryCount applies to each transaction instead.
	keyEntryCount int
}

// transactionKeys records the keys that a worker's transaction has written. Only the worker's goroutine uses it.
type transactionKeys struct {
	list rowset.KeyList
	// savepointLengths has the length of list at each savepoint, from number 1 on.
	savepointLengths []int
	isIncomplete     bool
}

func (w *worker) recordKey(key rowset.KeyHash) {
	if w.keys.isIncomplete || len(w.keys.list) >= w.engine.deferralLimits.keyEntryCount {
		w.keys.discard()
	} else {
		w.keys.list.Add(key)
	}
}

func (k *transactionKeys) discard() { k.list, k.isIncomplete = nil, true }

func (k *transactionKeys) setSavepoint(number int) {
	k.savepointLengths = append(k.savepointLengths[:number-1], len(k.list))
}

// rollBackToSavepoint may keep a few further keys in the last entry. A segment may own keys that it has not written.
func (k *transactionKeys) rollBackToSavepoint(number int) {
	k.list = k.list[:min(len(k.list), k.savepointLengths[number-1])]
}

// buildSet returns nil if the record is incomplete.
func (k *transactionKeys) buildSet() *rowset.KeySet {
	if k.isIncomplete {
		return nil
	}
	return rowset.NewKeySet(k.list)
}

// deferredBatch is the changes that one step of a worker has deferred to one segment.
type deferredBatch struct {
	partition     rowset.Partition
	firstSequence int
	changes       []byte
	changeCount   int
}

func (s *segment) addDeferred(batch deferredBatch) {
	s.deferred = append(s.deferred, batch)
	s.deferredCount += batch.changeCount
	s.deferredBytes += len(batch.changes)
}

// appendDeferred appends the segment's deferred changes, which are in order for each key.
func (s *segment) appendDeferred(changes []byte) []byte {
	changes = slices.Grow(changes, s.deferredBytes)
	for _, batch := range s.deferred {
		changes = append(changes, batch.changes...)
	}
	return changes
}

// dropDeferred removes the changes that were deferred from a chunk on, by the worker of partition or by its predecessors.
func (s *stream) dropDeferred(partition rowset.Partition, sequence int) {
	for _, owner := range s.listSegments(partition) {
		batches := owner.deferred
		owner.deferred, owner.deferredCount, owner.deferredBytes = nil, 0, 0
		for _, batch := range batches {
			if batch.firstSequence < sequence || !batch.partition.Contains(partition) {
				owner.addDeferred(batch)
			}
		}
	}
}

// beginDeferral returns the filter of the worker's next step, which also records the transaction's keys, and a function that
// hands the rejected changes to their segments once the step has succeeded. A change with two keys cannot be deferred.
func (w *worker) beginDeferral() (filter rowset.Filter, finish func()) {
	if w.stream.summary.NeedsWhole {
		w.keys.discard()
		return nil, func() {}
	}
	owners := slices.DeleteFunc(w.stream.listSegments(w.partition), func(prepared *segment) bool { return prepared.keys == nil })
	batches := slices.Repeat([]deferredBatch{{partition: w.partition, firstSequence: w.next}}, len(owners))
	filter = func(key rowset.KeyHash, part *change.Change) bool {
		for index, owner := range owners {
			if owner.keys.Contains(key) {
				batches[index].changes = part.AppendTo(batches[index].changes)
				batches[index].changeCount++
				return false
			}
		}
		w.recordKey(key)
		return true
	}
	return filter, func() {
		for index, batch := range batches {
			if batch.changeCount > 0 {
				owners[index].addDeferred(batch)
			}
		}
	}
}

// needsReopening reports whether the worker moves a segment into its transaction next. After the first it
// continues with the others, because a stream that has written many rows again is likely to write more.
func (w *worker) needsReopening() bool {
	var hasSegment bool
	var changeCount, byteCount int
	for _, owner := range w.stream.segments {
		if owner.keys != nil && owner.partition.Contains(w.partition) {
			hasSegment = true
			changeCount += owner.deferredCount * owner.partition.Count
			byteCount += owner.deferredBytes * owner.partition.Count
		}
	}
	switch limits := w.engine.deferralLimits; {
	case !hasSegment || !w.canTakeLocks():
		return false
	case w.isChunkDue(w.next):
		return byteCount >= limits.byteCount
	default:
		return !w.stream.isCommitted && (w.hasReopened || changeCount >= limits.changeCount)
	}
}

// reopenSegment rolls back the segment with the most deferred changes, and applies all changes of its keys in the worker's transaction.
func (w *worker) reopenSegment(ctx context.Context) error {
	open, owners := w.stream, w.stream.listSegments(w.partition)
	if slices.ContainsFunc(owners, func(owner *segment) bool { return owner.keys == nil || !w.partition.Contains(owner.partition) }) {
		w.abandonSegments() // One has unknown keys, or other workers share it.
		return nil
	}
	if !w.hasReopened {
		w.engine.config.Logger.Info("reopening prepared work of an open transaction that writes its rows again", "stream", open.id)
	}
	reopened := slices.MaxFunc(owners, func(a, b *segment) int { return a.deferredBytes - b.deferredBytes })
	open.segments = slices.DeleteFunc(open.segments, func(prepared *segment) bool { return prepared == reopened })
	w.savepoints = savepointList{min(w.getTransactionStart(), reopened.first)}
	w.isReopening, w.hasReopened, w.conflictEnd = true, true, max(w.conflictEnd, w.reached)
	defer func() { w.isReopening = false }()
	if err := w.runUnlocked(func() error { return w.engine.rollBackOnSpareSession(ctx, reopened.id) }); err != nil {
		return err
	}
	w.engine.segmentCount--

	switch err := w.reapplySegment(ctx, reopened); {
	case w.session.IsBroken():
		return err
	case w.isRewinding():
	case err != nil: // Another stream may have taken a row meanwhile.
		w.requestRewind(0)
	default:
		w.savepoints = append(w.savepoints, w.next)
		return w.setSavepoint(ctx, 1)
	}
	return nil
}

// reapplySegment applies the changes of a segment's keys. Those of a key with deferred changes
// are postponed and merged with the latter, so that its row is written only once.
func (w *worker) reapplySegment(ctx context.Context, reopened *segment) error {
	var rewritten *rowset.KeySet
	catalog := w.engine.catalog
	if err := w.runUnlocked(func() error {
		reopened.keys.VisitGroups(w.recordKey)
		var list rowset.KeyList
		w.builder.ResetWithFilter(catalog, rowset.Whole, func(key rowset.KeyHash, _ *change.Change) bool {
			list.Add(key)
			return false
		})
		err := w.builder.AddEncoded(reopened.appendDeferred(nil))
		rewritten = rowset.NewKeySet(list)
		return err
	}); err != nil {
		return err
	}

	var postponed []byte
	applyPostponed := func() error {
		w.builder.Reset(catalog, rowset.Whole)
		defer w.builder.Reset(nil, rowset.Whole)
		err := w.runUnlocked(func() error { return w.builder.AddEncoded(postponed) })
		if postponed = nil; err != nil || w.isRewinding() {
			return err
		}
		return w.runStatements(ctx)
	}
	filter := func(key rowset.KeyHash, part *change.Change) bool {
		if rewritten.Contains(key) {
			postponed = part.AppendTo(postponed)
			return false
		}
		return reopened.keys.Contains(key)
	}
	for first, end := reopened.first, reopened.first; first < reopened.end; first = end {
		for size := 0; end < reopened.end && size < maxStepBytes; end++ {
			size += w.stream.chunks[end].size
		}
		err := w.applyChunks(ctx, first, end, filter)
		if err == nil && len(postponed) > 2*w.engine.deferralLimits.byteCount/w.partition.Count {
			err = applyPostponed()
		}
		if err != nil || w.isRewinding() {
			return err
		}
		w.callCount++
		w.engine.leaderWait.noteProgress(w.stream)
	}
	postponed = reopened.appendDeferred(postponed)
	return applyPostponed()
}

// rollBackOnSpareSession is for a worker whose own session has a transaction.
func (e *Engine) rollBackOnSpareSession(ctx context.Context, id SegmentID) (err error) {
	session := <-e.spareSession
	defer func() { e.spareSession <- session }()
	if session == nil {
		if session, err = e.config.Store.Connect(ctx); err != nil {
			return err
		}
	}
	return session.RollBackSegment(ctx, id)
}

// commitDeferred applies and commits the deferred changes of a segment that has committed.
func (e *Engine) commitDeferred(ctx context.Context, session Session, deferred DeferredChanges) error {
	var builder rowset.Builder
	builder.Reset(e.catalog, rowset.Whole)
	if err := builder.AddEncoded(deferred.Changes); err != nil {
		return err
	}
	if err := session.Apply(ctx, builder.Finish()); err != nil {
		return err
	}
	crashpoint.Pass(crashpoint.BeforeDeferredCommit)
	return session.CommitDeferred(ctx, deferred.Segment)
}

// completeDecision commits the deferred changes that an earlier Engine has left. Only then is the store at its position.
func (e *Engine) completeDecision(ctx context.Context) error {
	sessions, err := e.acquireLanes(ctx, 0, 1)
	if err != nil {
		return err
	}
	var pending []DeferredChanges
	if err := e.callStore("list the deferred changes", sessions, func() (err error) {
		pending, err = sessions[0].ListDeferred(ctx)
		return err
	}); err != nil || len(pending) == 0 {
		return err
	}
	e.config.Logger.Info("applying the deferred changes of a committed transaction", "position", e.committed, "segments", len(pending))
	if sessions, err = e.acquireLanes(ctx, 0, min(len(pending), MaxLanes)); err != nil {
		return err
	}
	return e.callStore("apply the deferred changes", sessions, func() error {
		return runOnSessions(sessions, len(pending), func(session Session, index int) error { return e.commitDeferred(ctx, session, pending[index]) })
	})
}
