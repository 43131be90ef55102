package stream

import (
	"cmp"
	"slices"

	"slipstream/internal/apply/commit"
)

const (
	// postponedDivisor gives the changes that may follow a conflict with a segment, as a part of those that a rollback would repeat.
	postponedDivisor = 4
	// MaxResumeFactor times Limits.WorkersPerStream bounds the workers of a stream after any number of calls of Resume.
	MaxResumeFactor = 3
)

// preparedTransaction is a prepared transaction with the effects of the chunks in [first, end) on buckets.
type preparedTransaction struct {
	id         commit.PreparedID
	buckets    bucketRange
	first, end int
}

// ListSegmentIDs returns the prepared transactions that a commit of the stream would include.
func (s *Stream) ListSegmentIDs() []commit.PreparedID {
	ids := s.inherited.ListSegmentIDs()
	for _, prepared := range s.segments {
		ids = append(ids, prepared.id)
	}
	return ids
}

// findSegmentsEnd returns the sequence number of the first chunk whose effects on buckets no segment holds.
func (s *Stream) findSegmentsEnd(buckets bucketRange) (end int) {
	for _, prepared := range s.segments {
		if prepared.buckets.containsRange(buckets) {
			end = max(end, prepared.end)
		}
	}
	return end
}

// RequestSegments makes the workers of a large stream prepare what they have applied, so that a crash of the store does not discard it.
func (s *Stream) RequestSegments() {
	if s.isLarge() {
		for _, w := range s.workers {
			w.segmentTarget = w.writtenEnd
		}
	}
}

// needsSegment reports whether an idle worker that needs no rewind prepares its transaction next.
func (w *Worker) needsSegment() bool {
	switch s := w.stream; {
	case !w.HasTransaction():
		return false
	case s.shared.PostponesSegments && (s.phase != Finishing || slices.ContainsFunc(s.workers, (*Worker).hasWorkLeft)):
		return false
	case s.phase == Finishing && !w.hasWorkLeft():
		// The transaction of the last worker commits with the decision.
		return w.getTransactionStart() < w.segmentTarget || slices.ContainsFunc(s.workers, func(other *Worker) bool {
			return other != w && (other.hasWorkLeft() || other.HasTransaction() && other.state != preparing)
		})
	default:
		isRequested := w.getTransactionStart() < w.segmentTarget && w.next >= w.conflictEnd
		return isRequested && s.shared.segmentCount < s.shared.MaxWorkers || w.isInPrefix() && w.next >= s.nextPrefixEnd
	}
}

func (w *Worker) finishPrepare(id commit.PreparedID) {
	s := w.stream
	s.segments = append(s.segments, preparedTransaction{id, w.buckets, w.getTransactionStart(), w.writtenEnd})
	s.shared.transactionCount--
	w.savepoints, w.segmentTarget = savepointList{w.writtenEnd}, 0
	w.discardSegments(w.rewindTarget) // A request may have arrived meanwhile.
}

// discardSegments takes those segments from the stream that hold effects of the chunks from sequence on
// for the worker's buckets. Every worker that depends on one rewinds to its start.
func (w *Worker) discardSegments(sequence int) {
	for s := w.stream; ; {
		index := slices.IndexFunc(s.segments, func(prepared preparedTransaction) bool {
			return prepared.end > sequence && prepared.buckets.containsRange(w.buckets)
		})
		if index < 0 {
			return
		}
		discarded := s.segments[index]
		s.segments, s.discarded = slices.Delete(s.segments, index, index+1), append(s.discarded, discarded.id)
		s.shared.discardedCount++
		for _, dependent := range s.workers {
			if discarded.buckets.containsRange(dependent.buckets) {
				dependent.requestRewind(discarded.first)
			}
		}
	}
}

func (s *Stream) beginDiscard() *Task {
	if s.discardTask != nil || len(s.discarded) == 0 {
		return nil
	}
	s.discardTask = &Task{Kind: Discard, Stream: s, Segments: slices.Clone(s.discarded)}
	return s.discardTask
}

func (s *Stream) finishDiscard(task *Task) {
	count := len(task.Segments)
	s.discardTask, s.discarded = nil, s.discarded[count:]
	s.shared.segmentCount -= count
	s.shared.discardedCount -= count
	s.shared.epoch++
	s.shared.discardEpoch = s.shared.epoch
}

// HasDiscardedSegments reports whether a lock that a prepared transaction held at some time since observed may be released without further action.
func (s *Shared) HasDiscardedSegments(observed Epoch) bool {
	return s.discardedCount > 0 || s.discardEpoch > observed
}

// ResolveSegmentConflict reports whether the worker has segments, which may be why its step has failed or waits for a prepared transaction.
// The later rows of its table then become pending while they are few, and otherwise the worker starts again.
func (w *Worker) ResolveSegmentConflict() bool {
	if !w.hasSegments() || w.next >= w.writtenEnd {
		return false
	}
	if s, sequence := w.stream, w.findPostponableChunk(); sequence != never && s.postponeTable(s.routes[sequence].table.ID, sequence) {
		s.conflictStart, s.hasSegmentConflict = min(s.conflictStart, sequence), true
		return true
	}
	return w.abandonSegments()
}

// findPostponableChunk returns the first chunk of the worker's step from which postponing is cheaper than starting again, or never.
// The store does not say which chunk has the conflict. If it is an earlier one, the conflict recurs in a step that ends there.
func (w *Worker) findPostponableChunk() int {
	for s, sequence := w.stream, w.next; sequence < w.writtenEnd; sequence++ {
		if s.routes[sequence].buckets.countShared(w.bucketSet) > 0 && s.isPostponingCheaper(sequence) {
			return sequence
		}
	}
	return never
}

func (s *Stream) isPostponingCheaper(sequence int) bool {
	return s.getEndIndex()-s.getFirstIndex(sequence) <= s.getFirstIndex(sequence)/postponedDivisor
}

// reviewPostponement gives the workers the rows that a conflict has made pending, if they have become too many. The conflict then recurs.
func (s *Stream) reviewPostponement() {
	if s.conflictStart != never && !s.isPostponingCheaper(s.conflictStart) {
		deleteChunksFrom(s.failedTables, s.conflictStart)
		s.restartFrom(s.conflictStart)
		s.conflictStart = never
	}
}

func (w *Worker) hasSegments() bool {
	return w.getTransactionStart() > 0 || len(w.stream.inherited.Prefixes) > 0
}

// abandonSegments makes a worker that has segments start again in one transaction, and reports whether it had any.
func (w *Worker) abandonSegments() bool {
	if !w.hasSegments() {
		return false
	}
	if w.stream.findSegmentsEnd(w.buckets) > 0 || len(w.stream.inherited.Prefixes) > 0 {
		w.stream.shared.Logger.Info("rolling back prepared work of an open transaction after a conflict", "stream", w.stream.ID)
	}
	w.conflictEnd, w.stream.hasSegmentConflict = max(w.conflictEnd, w.writtenEnd), true
	w.stream.discardInherited(0)
	w.requestRewind(0)
	return true
}

// YieldSegments rolls back the segments of a speculative stream, because a prepared transaction blocks committed work.
func (s *Stream) YieldSegments() {
	for _, w := range s.workers {
		if s.phase < Finishing && w.abandonSegments() {
			w.yieldedAt, w.yieldedCount = s.shared.Committed, 1 // It must not take the lock again first.
		}
	}
}

// Resume makes a stream a candidate of another engine. All its tasks and transactions have ended, and its segments are still prepared.
// The workers that have the most to apply again are split.
func (s *Stream) Resume(shared *Shared) {
	s.shared, s.phase, s.routeTask, s.discardTask, s.discarded = shared, Open, nil, nil, nil
	s.cutoff, s.nextPrefixEnd = cutoff{}, 0
	shared.segmentCount += len(s.ListSegmentIDs())
	s.BeginReplay(shared.Committed)
	for index, previous := range s.workers {
		s.workers[index] = s.newWorker(previous.buckets)
	}
	estimateWork := func(w *Worker) int { return (len(s.chunks) + 1 - w.next) * w.buckets.countBuckets() }
	maxCount := min(len(s.workers)+shared.WorkersPerStream, MaxResumeFactor*shared.WorkersPerStream)
	for len(s.workers) < maxCount && s.parallelStart != never {
		slowest := slices.MaxFunc(s.workers, func(a, b *Worker) int { return cmp.Compare(estimateWork(a), estimateWork(b)) })
		if slowest.buckets.countBuckets() == 1 {
			return
		}
		s.workers = append(s.workers, s.newWorker(slowest.buckets.selectPart(1, 2)))
		slowest.setBuckets(slowest.buckets.selectPart(0, 2))
	}
}
