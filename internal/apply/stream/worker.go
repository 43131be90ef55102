package stream

import (
	"slices"

	"slipstream/internal/change"
)

// The delay of a retry doubles from one call of Tick to maxRetryTicks. From fallbackRetryTicks on, the routing is suspected.
const fallbackRetryTicks, maxRetryTicks = 16, 500

// workerState says which task a worker is running.
type workerState uint8

const (
	idle workerState = iota
	stepping
	rewinding
	preparing
	// failed is final: a step of committed work has had an error.
	failed
)

// Worker applies the changes of a range of buckets, one task at a time. It needs a session while it HasTransaction.
type Worker struct {
	stream    *Stream
	state     workerState
	buckets   bucketRange
	bucketSet bucketSet
	// stepTicks is positive while the worker counts in Shared.stepCount.
	stepTicks int
	// stepBytes is the size of the chunks that its running step reads.
	stepBytes int

	// The segments and the transaction hold the effects of the chunks before next, and of none from writtenEnd on.
	// next < writtenEnd during a step and after a failed one. next > writtenEnd after chunks without a change for the worker.
	next, writtenEnd int
	savepoints       savepointList
	// rewindTarget, unless it is never, asks the worker to undo every chunk from that sequence number on.
	rewindTarget int
	rewindEpoch  Epoch // of the latest rewind
	// segmentTarget asks the worker for a segment if its transaction begins before that chunk.
	segmentTarget int
	// conflictEnd is where the worker was when it last abandoned segments. A new one that ends earlier would conflict again.
	conflictEnd int
	// hasPassedPrefix refers to the stream's nextPrefixEnd. busyTicks is the time of the steps since that was chosen.
	hasPassedPrefix bool
	busyTicks       int

	// A speculative step waits for retryTicks, and for a commit after yieldedAt. retryDelay is the latest delay, in ticks.
	retryTicks, retryDelay int
	yieldedAt              change.Position
	yieldedCount           int // savepoints given up at yieldedAt
	// failedAt is where the latest failed step began. A savepoint there makes retries cheap.
	failedAt int
}

func (s *Stream) newWorker(buckets bucketRange) *Worker {
	start := s.findSegmentsEnd(buckets)
	w := &Worker{stream: s, next: start, writtenEnd: start, savepoints: savepointList{start}, rewindTarget: never, failedAt: never}
	w.setBuckets(buckets)
	return w
}

func (w *Worker) setBuckets(buckets bucketRange) {
	w.buckets, w.bucketSet = buckets, newBucketSet(buckets)
}

// GetStream returns the stream that the worker belongs to.
func (w *Worker) GetStream() *Stream { return w.stream }

// getTransactionStart returns the end of the chunks that the worker's segments hold.
func (w *Worker) getTransactionStart() int { return w.savepoints[0] }

// HasTransaction is true from the beginning of a transaction's first step to the end of its rollback or prepare.
func (w *Worker) HasTransaction() bool { return w.writtenEnd > w.getTransactionStart() }

// NeedsRewind reports whether the worker has to undo work. The engine should then interrupt its step, which may be waiting for a lock.
func (w *Worker) NeedsRewind() bool { return w.rewindTarget != never }

func (w *Worker) hasWorkLeft() bool {
	if s := w.stream; !s.isCutOff || !s.isFullyRouted() {
		return w.next < len(s.chunks) || w.NeedsRewind()
	}
	return w.next < w.writtenEnd || w.NeedsRewind()
}

func (w *Worker) requestRewind(sequence int) {
	w.next = min(w.next, sequence)
	w.stream.forgetPrefixes(sequence)
	if sequence < w.writtenEnd {
		w.rewindTarget = min(w.rewindTarget, sequence)
		w.discardSegments(sequence)
	}
}

// advanceWithoutTask makes the transitions of an idle worker that need no I/O.
func (w *Worker) advanceWithoutTask() {
	if w.state != idle {
		return
	}
	if w.NeedsRewind() && !w.HasTransaction() {
		w.finishRewind(0)
	}
	for routes := w.stream.routes; !w.NeedsRewind() && w.next < len(routes) && routes[w.next].buckets.countShared(w.bucketSet) == 0; {
		w.next++
	}
	if w.isInPrefix() && !w.NeedsRewind() && !w.HasTransaction() && w.next >= w.stream.nextPrefixEnd {
		w.hasPassedPrefix = true
	}
}

func (w *Worker) beginTask() *Task {
	switch {
	case w.state != idle:
		return nil
	case w.NeedsRewind():
		w.state = rewinding
		return &Task{Kind: Rewind, Stream: w.stream, Worker: w, Savepoint: w.savepoints.findLatest(w.rewindTarget)}
	case w.needsSegment():
		w.state = preparing
		w.stream.shared.segmentCount++
		return &Task{Kind: Prepare, Stream: w.stream, Worker: w}
	case w.findBlockReason() == "":
		return w.beginStep()
	}
	return nil
}

// findBlockReason returns what keeps an idle worker from a step, or "".
func (w *Worker) findBlockReason() string {
	switch s := w.stream; {
	case s.phase == Aborted || s.hasJoinedBatch || s.isCutOff:
		return "nothing: the transaction has ended"
	case s.isHeldForReplay(w.next) || s.hasUnconfirmedPrefix():
		return "log: the replay after a reset"
	case w.next == len(s.chunks):
		return "log: the next chunk or the commit"
	case w.next == len(s.routes) && s.routeTask != nil:
		return "router: the next chunk"
	case !w.isChunkDue(w.next):
		return "leader: an earlier commit"
	case s.shared.IsPaused:
		return "watchdog: a checkpoint"
	case len(s.discarded) > 0:
		return "store: the rollback of a segment"
	case s.shared.stepBytes >= maxRunningBytes && s.countStepBytes() >= maxRunningBytes:
		return "memory: the end of another step of its transaction"
	case s.phase == Finishing:
	case w.retryTicks > 0 || w.yieldedCount > 0 && w.yieldedAt == s.shared.Committed:
		return "a retry delay"
	case !w.HasTransaction() && !s.mayTakeWorker():
		return "a free worker, or its commit"
	case !s.shared.GetCapacity().hasFreeStep:
		return "the end of another step, or its commit"
	}
	return ""
}

func (w *Worker) beginStep() *Task {
	s := w.stream
	task := &Task{Kind: Step, Stream: s, Worker: w, Catalog: s.shared.Catalog, Shadows: s.shadows, buckets: w.buckets, first: w.next, isSpeculative: s.phase != Finishing}
	if !w.HasTransaction() {
		s.shared.transactionCount++
	}
	if w.needsSavepoint(w.writtenEnd, w.next) {
		task.Savepoint, w.savepoints = len(w.savepoints), append(w.savepoints, w.writtenEnd)
	}
	task.end, w.stepBytes = w.findStepEnd()
	s.shared.stepBytes += w.stepBytes
	task.routes = slices.Clone(s.routes[task.first:task.end])
	w.state, w.writtenEnd, w.stepTicks = stepping, task.end, maxStepTicks
	s.shared.stepCount++
	s.shared.begunStepCount++
	s.setWaitingWeight(0)
	s.latestStep = s.shared.begunStepCount
	return task
}

func (w *Worker) reduceStepTicks(count int) {
	if w.stepTicks > 0 && w.stepTicks <= count {
		w.stream.shared.stepCount--
	}
	w.stepTicks = max(w.stepTicks-count, 0)
}

func (w *Worker) finishStep(task *Task, err error) error {
	s := w.stream
	w.reduceStepTicks(maxStepTicks)
	s.shared.stepBytes, w.stepBytes = s.shared.stepBytes-w.stepBytes, 0
	switch {
	case w.NeedsRewind():
		w.requestRewind(task.first)
	case err == nil:
		w.next = task.end
	case w.ResolveSegmentConflict():
	case (!task.isSpeculative || task.first == w.failedAt && w.retryDelay >= fallbackRetryTicks) && s.fallBackAfterError(task.first, err):
		w.requestRewind(task.first)
	case task.isSpeculative:
		s.shared.Logger.Debug("speculative apply failed and will be retried", "stream", s.ID, "chunk", task.first, "error", err)
		if task.first != w.failedAt {
			w.failedAt, w.retryDelay = task.first, 0
		}
		w.requestRewind(task.first)
		w.delayRetry()
	default:
		w.state = failed
		return err
	}
	return nil
}

func (w *Worker) finishRewind(savepoint int) {
	s := w.stream
	if savepoint > 0 {
		w.savepoints = w.savepoints[:savepoint+1]
	} else {
		if w.HasTransaction() {
			s.shared.transactionCount--
		}
		w.savepoints, w.segmentTarget = savepointList{s.findSegmentsEnd(w.buckets)}, 0
	}
	w.writtenEnd = w.savepoints[len(w.savepoints)-1]
	w.next = min(w.writtenEnd, w.rewindTarget)
	if w.rewindTarget >= w.writtenEnd { // Otherwise a further request has arrived meanwhile.
		w.rewindTarget = never
	}
	s.shared.epoch++
	w.rewindEpoch = s.shared.epoch
}

// delayRetry postpones the next speculative step, twice as long each time.
func (w *Worker) delayRetry() {
	w.stream.shared.SpeculativeRollbacks.Add(1)
	w.retryDelay = min(max(2*w.retryDelay, 1), maxRetryTicks)
	w.retryTicks = w.retryDelay
}

// Tick is the stream's only clock. It reports whether a task may have become possible.
func (s *Stream) Tick() bool {
	hasDelayEnded := false
	for _, w := range s.workers {
		hasDelayEnded = hasDelayEnded || w.retryTicks == 1
		w.retryTicks = max(w.retryTicks-1, 0)
		if w.reduceStepTicks(1); w.state == stepping {
			w.busyTicks++
		}
	}
	return s.phase == Finishing && s.checkCutoff() || hasDelayEnded
}

// HasKeptLocks reports whether the worker holds, and will keep, every lock that its transaction has had since observed.
func (w *Worker) HasKeptLocks(observed Epoch) bool {
	return w.HasTransaction() && !w.NeedsRewind() && w.rewindEpoch <= observed
}

// YieldLocks rolls the worker back because it blocked committed work at some time since observed. The store
// does not say which chunk took the lock, so each call for the same blocked commit undoes twice as much.
func (w *Worker) YieldLocks(observed Epoch) {
	if !w.HasKeptLocks(observed) {
		return
	}
	if committed := w.stream.shared.Committed; w.yieldedCount == 0 || w.yieldedAt != committed {
		w.yieldedAt, w.yieldedCount = committed, 0
		w.delayRetry()
	}
	w.yieldedCount = max(2*w.yieldedCount, 1)
	latest := w.savepoints.findLatest(w.writtenEnd - 1)
	w.requestRewind(w.savepoints[max(latest+1-w.yieldedCount, 0)])
}
