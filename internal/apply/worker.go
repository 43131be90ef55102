package apply

import (
	"context"
	"math"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/rangeset"
	"slipstream/internal/watchdog"
)

const (
	noRewind = math.MaxInt
	// maxStepBytes bounds the chunks that a worker merges into one call of the store.
	maxStepBytes = 2 << 20

	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// worker applies one partition of a stream. Engine.mutex guards its fields, except builder and keys.
type worker struct {
	engine    *Engine
	task      watchdog.TaskID
	stream    *stream
	partition rowset.Partition
	builder   rowset.Builder
	keys      transactionKeys
	session   Session // nil while it connects

	// The segments and the session hold the effects of the chunks before next, and perhaps of those before reached.
	// next < reached during a step and after a failed one.
	next, reached int
	savepoints    savepointList
	// rewindTarget asks the worker to undo every chunk from that sequence number on.
	rewindTarget int
	// discardedSegments are for the worker's next rewind to roll back.
	discardedSegments               []SegmentID
	isSegmentRequested, isPreparing bool
	// isReopening is set while the worker reopens a segment, and hasReopened while its transaction holds a reopened one.
	isReopening, hasReopened bool
	// conflictEnd is where the worker was when it last abandoned or reopened segments. A new one that ends earlier would conflict again.
	conflictEnd int
	// isRetired forbids further steps. isDetached means that the leader has taken the session.
	isRetired, isDetached bool

	// callCount increases with each step, rewind and segment, and with each piece of a reopened one.
	// observedCallCount is its value in the watchdog's previous period.
	callCount, observedCallCount uint64
	// isInStatement is set while the monitor may interrupt the session, and isInterrupting while it does.
	isInStatement, isInterrupting bool

	// A speculative step waits for retryTimer, and for a commit after yieldedAt.
	retryTimer   *time.Timer
	retryDelay   time.Duration
	yieldedAt    change.Position
	yieldedCount int // savepoints given up at yieldedAt
	// failedAt is where the latest failed step began. A savepoint there makes retries cheap.
	failedAt int
}

func newWorker(engine *Engine, open *stream, partition rowset.Partition) *worker {
	start := open.findSegmentsEnd(partition)
	open.dropDeferred(partition, start)
	return &worker{
		engine: engine, task: watchdog.NewTaskID(), stream: open, partition: partition,
		next: start, reached: start, savepoints: savepointList{start}, rewindTarget: noRewind,
	}
}

func (w *worker) isRewinding() bool { return w.rewindTarget != noRewind }

// isInCall reports whether the worker is in a call of the store, or about to make one.
func (w *worker) isInCall() bool {
	return w.next < w.reached || w.isRewinding() || w.isPreparing || w.isReopening
}

func (w *worker) hasChunksLeft() bool { return w.next < len(w.stream.chunks) }

func (w *worker) isFinished() bool {
	return w.session != nil && !w.hasChunksLeft() && !w.isInCall() && !w.needsSegment()
}

// requestRewind has no effect on a worker that has not reached the chunk.
func (w *worker) requestRewind(sequence int) {
	if sequence < w.reached {
		w.rewindTarget = min(w.rewindTarget, sequence)
		w.discardSegments(sequence)
	}
}

// isChunkDue does not compare positions for a committed stream: after a Handover, precedingCommit may be one that only the previous log had.
func (w *worker) isChunkDue(sequence int) bool {
	return sequence < len(w.stream.chunks) && !w.stream.isHeldForReplay(sequence) &&
		(w.stream.isCommitted || w.stream.chunks[sequence].precedingCommit <= w.engine.committed)
}

func (w *worker) canStep() bool { return w.isChunkDue(w.next) && w.canTakeLocks() }

func (w *worker) canTakeLocks() bool {
	isDelayed := w.retryTimer != nil || w.yieldedCount > 0 && w.yieldedAt == w.engine.committed
	return !w.isRetired && !w.engine.areWorkersHeld && w.stream.discardedCount == 0 && !w.stream.isCandidate() && (w.stream.isCommitted || !isDelayed)
}

// delayRetry postpones the next speculative step, twice as long each time.
func (w *worker) delayRetry() {
	w.engine.config.Counters.SpeculativeRollbacks.Add(1)
	w.cancelRetryDelay()
	w.retryDelay = min(max(2*w.retryDelay, minRetryDelay), maxRetryDelay)
	var timer *time.Timer
	timer = time.AfterFunc(w.retryDelay, func() {
		w.engine.mutex.Lock()
		defer w.engine.mutex.Unlock()
		if w.retryTimer == timer {
			w.retryTimer = nil
			w.stream.wake.Broadcast()
		}
	})
	w.retryTimer = timer
}

func (w *worker) cancelRetryDelay() {
	if w.retryTimer != nil {
		w.retryTimer.Stop()
		w.retryTimer = nil
	}
}

// yieldLocks rolls the worker back because it blocks committed work. The store does not say
// which chunk took the lock, so each call for the same blocked commit undoes twice as much.
func (w *worker) yieldLocks() {
	if w.isRewinding() || w.reached == w.getTransactionStart() {
		return
	}
	if w.yieldedCount == 0 || w.yieldedAt != w.engine.committed {
		w.yieldedAt, w.yieldedCount = w.engine.committed, 0
		w.delayRetry()
	}
	w.yieldedCount = max(2*w.yieldedCount, 1)
	latest := w.savepoints.findLatest(w.reached - 1)
	w.requestRewind(w.savepoints[max(latest+1-w.yieldedCount, 0)])
	w.stream.wake.Broadcast()
}

func (w *worker) run(ctx context.Context) error {
	engine := w.engine
	session, err := engine.acquireSession(ctx)
	if err != nil {
		return err
	}
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	defer w.cancelRetryDelay()
	w.session = session
	for err == nil && !engine.stopped && !w.isDetached {
		switch {
		case w.isRewinding():
			w.callCount++
			err = w.rewindChunks(ctx)
		case w.needsSegment():
			w.callCount++
			err = w.prepareSegment(ctx)
		case w.needsReopening():
			w.callCount++
			err = w.reopenSegment(ctx)
		case w.canStep():
			w.callCount++
			err = w.applyStep(ctx)
		default:
			if engine.leaderWait.stream == w.stream {
				engine.leaderWake.Signal()
			}
			if engine.beforeWorkerWait != nil {
				engine.beforeWorkerWait()
			}
			w.stream.wake.Wait()
		}
	}
	return err
}

// runUnlocked releases the mutex for the duration of run.
func (w *worker) runUnlocked(run func() error) error {
	w.engine.mutex.Unlock()
	defer w.engine.mutex.Lock()
	return run()
}

// rewindChunks returns to the latest savepoint or end of a segment at or before rewindTarget.
func (w *worker) rewindChunks(ctx context.Context) (err error) {
	if number := w.savepoints.findLatest(w.rewindTarget); number > 0 {
		err = w.runUnlocked(func() error { return w.session.RollBackToSavepoint(ctx, number) })
		w.savepoints = w.savepoints[:number+1]
		w.keys.rollBackToSavepoint(number)
	} else {
		err = w.rollBackTransactions(ctx)
	}
	if err != nil {
		return err
	}
	w.next = w.savepoints[len(w.savepoints)-1]
	w.reached = w.next
	w.stream.dropDeferred(w.partition, w.next)
	if w.rewindTarget >= w.next && len(w.discardedSegments) == 0 { // Otherwise a further request arrived meanwhile.
		w.rewindTarget = noRewind
		w.engine.leaderWake.Signal()
	}
	return nil
}

// applyStep applies the next chunks: one per worker of the stream if that many are due, so
// that the size of a statement does not depend on the number of partitions.
func (w *worker) applyStep(ctx context.Context) error {
	open, first := w.stream, w.next
	needsSavepoint := w.needsSavepoint(first)
	if needsSavepoint {
		w.savepoints = append(w.savepoints, first)
	}
	end, size := first+1, open.chunks[first].size
	for end < first+w.partition.Count && size < maxStepBytes && w.isChunkDue(end) && !w.needsSavepoint(end) {
		end, size = end+1, size+open.chunks[end].size
	}
	w.reached = end
	savepointNumber, isCommitted := len(w.savepoints)-1, open.isCommitted
	filter, finishDeferral := w.beginDeferral()

	if needsSavepoint {
		if err := w.setSavepoint(ctx, savepointNumber); err != nil {
			return err
		}
	}
	switch err := w.applyChunks(ctx, first, end, filter); {
	case w.session.IsBroken():
		return err
	case w.isRewinding():
		w.requestRewind(first)
	case err == nil:
		w.next = end
		finishDeferral()
		w.engine.leaderWait.noteProgress(open)
	case w.abandonSegments(): // They may have caused the error.
	case isCommitted:
		return err
	default:
		w.engine.config.Logger.Debug("speculative apply failed and will be retried", "stream", open.id, "chunk", first, "error", err)
		if first != w.failedAt {
			w.failedAt, w.retryDelay = first, 0
		}
		w.requestRewind(first)
		w.delayRetry()
	}
	return nil
}

func (w *worker) setSavepoint(ctx context.Context, number int) error {
	w.keys.setSavepoint(number)
	return w.runUnlocked(func() error { return w.session.SetSavepoint(ctx, number) })
}

// applyChunks applies what filter accepts of the chunks in [first, end), unless the worker has to rewind.
func (w *worker) applyChunks(ctx context.Context, first, end int, filter rowset.Filter) error {
	open := w.stream
	headers, catalog := open.chunks[first:end], w.engine.catalog
	voided := open.voided.Intersect(rangeset.NewRange(headers[0].Start, headers[len(headers)-1].End))
	w.builder.ResetWithFilter(catalog, w.partition, filter)
	defer w.builder.Reset(nil, rowset.Whole)
	err := w.runUnlocked(func() error { return open.visitChunks(first, headers, voided, w.builder.Add) })
	open.unhashedCount += w.builder.CountUnhashed()
	for _, id := range w.builder.ListTables() {
		open.tables[id] = struct{}{}
		if catalog[id] != w.engine.catalog[id] {
			w.requestRewind(first)
		}
	}
	if err != nil || w.isRewinding() {
		return err
	}
	return w.runStatements(ctx)
}

// runStatements is the only call that the monitor interrupts. It returns after any interrupt
// has been delivered, so that none can hit a later statement.
func (w *worker) runStatements(ctx context.Context) error {
	w.isInStatement = true
	err := w.runUnlocked(func() error { return w.session.Apply(ctx, w.builder.Finish()) })
	w.isInStatement = false
	for w.isInterrupting {
		w.stream.wake.Wait()
	}
	return err
}
