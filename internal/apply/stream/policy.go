package stream

import (
	"cmp"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// maxRoutedChunks bounds a Route task, so that workers begin soon.
	maxRoutedChunks = 8
	// A step ends at maxStepBytes of the worker's own changes, or at maxStepReadBytes or maxStepChunks of the chunks that hold them.
	maxStepBytes     = 512 << 10
	maxStepReadBytes = 4 << 20
	maxStepChunks    = 16
	// No step begins while the running ones read maxRunningBytes, as those of very large values do. A finishing stream counts only its own.
	maxRunningBytes = 256 << 20
	// After maxStepTicks a step may be waiting for a lock, and no longer counts against Limits.MaxSteps.
	maxStepTicks = 50
	// runAheadRetryTicks is the retry delay after three conflicts.
	runAheadRetryTicks = 4
	// bytesPerParallelChange converts Limits.ParallelChanges to a size, for streams of wide rows.
	bytesPerParallelChange = 256
	// These give the parts of Limits.MaxWorkers up to which a light stream gets one, and one whose tables are not measured.
	lightWorkerDivisor, unmeasuredWorkerDivisor = 128, 8
	// Streams that together wait with concurrentStreamFactor times Limits.ParallelChanges may all commit at once. They begin at a weight that is as many times lower.
	concurrentStreamFactor = 4
	// From slowChangeWeight on, a stream gets more workers even if many are busy. A lack of CPU time alone causes lower weights.
	slowChangeWeight = 50
)

// These give weights as parts of Limits.ParallelChanges.
const (
	// backlogDivisor gives the backlog that gets a smaller stream more workers if few are busy.
	backlogDivisor = 4
	// lightDivisor gives the weight below which a stream is light: it would hardly delay the batch that it joins.
	lightDivisor = 8
	// sealedStreamDivisor gives the weight that a stream needs for each sealed one, to begin although it could join a batch.
	sealedStreamDivisor = 64
	// finalChunkDivisor gives the weight below which a stream's last chunk does not run ahead.
	finalChunkDivisor = 128
)

// Limits configure all streams.
type Limits struct {
	// MaxWorkers limits the workers that have a transaction. Those of a finishing stream can exceed it.
	MaxWorkers int
	// MaxSteps limits the speculative steps that run at once, and so their memory. The same exception applies.
	MaxSteps int
	// A stream has one worker at first, and WorkersPerStream once it has ParallelChanges.
	WorkersPerStream int
	ParallelChanges  uint64
	// MaxPendingChanges bounds the pending rows that a commit applies. If it is zero, no table can catch up, and so none has a shadow table.
	MaxPendingChanges uint64
	// A finishing stream is checked after every CutoffPeriodTicks. It is never cut off with a remainder of at most MaxRemainder changes.
	CutoffPeriodTicks int
	MaxRemainder      uint64
	// A commit at or before ReplayEnd leaves no table behind merely to save time.
	ReplayEnd change.Position
	// SegmentChanges, if positive, is the number of a stream's changes after which four workers prepare a segment.
	SegmentChanges uint64
	// SegmentTicks, if positive, is the time that a worker spends in steps before all prepare their first segment.
	// A part of it suffices for a stream with HugeChanges.
	SegmentTicks int
	HugeChanges  uint64
	// PostponesSegments allows no segment before all workers of a stream have finished.
	PostponesSegments bool
}

// CompareUrgency orders streams by their claim to free capacity: the sealed ones in commit order, and then the open ones in turn.
func CompareUrgency(a, b *Stream) int {
	return cmp.Or(cmp.Compare(a.position-1, b.position-1), cmp.Compare(a.latestStep, b.latestStep)) // Position zero wraps around.
}

func (l *Limits) getWeightLimit(divisor uint64) rowset.Weight {
	return rowset.Weight(l.ParallelChanges / divisor)
}

func (s *Stream) hasBegun() bool { return s.latestStep > 0 }

// mayTakeWorker weighs the time that a stream would add to a batch against a commit of its own, which also splits a batch in two.
// The more such commits are queued, the heavier it must be.
func (s *Stream) mayTakeWorker() bool {
	shared, weight := s.shared, s.summary.Weight
	switch {
	case !s.canJoinBatch():
	case weight < rowset.Weight(shared.sealedCount)*shared.getWeightLimit(sealedStreamDivisor):
		return false
	case weight >= shared.getWeightLimit(lightDivisor):
	case weight >= shared.getWeightLimit(lightDivisor*concurrentStreamFactor) && shared.waitingWeight >= concurrentStreamFactor*shared.getWeightLimit(1):
	case s.summary.HasUnmeasuredChanges():
		return shared.transactionCount <= shared.MaxWorkers/unmeasuredWorkerDivisor
	default: // Only a step reveals that a table has become slow.
		return shared.transactionCount <= shared.MaxWorkers/lightWorkerDivisor
	}
	return shared.GetCapacity().hasFreeWorker
}

// setWaitingWeight sets the stream's part of Shared.waitingWeight.
func (s *Stream) setWaitingWeight(weight rowset.Weight) {
	s.shared.waitingWeight, s.waitingWeight = s.shared.waitingWeight+weight-s.waitingWeight, weight
}

func (s *Stream) countStepBytes() (byteCount int) {
	for _, w := range s.workers {
		byteCount += w.stepBytes
	}
	return byteCount
}

func (s *Stream) isLarge() bool {
	return max(s.getEndIndex(), uint64(s.byteCount)/bytesPerParallelChange) >= s.shared.ParallelChanges
}

// needsMoreWorkers weighs parallel work against a commit on one session, which needs no flush.
func (s *Stream) needsMoreWorkers() bool {
	if s.parallelStart != never || s.shared.WorkersPerStream == 1 {
		return false
	}
	w := s.workers[0]
	if max(w.next, w.writtenEnd) == len(s.chunks) {
		return false
	}
	// The backlog of a stream that waits for earlier commits says nothing about its worker's speed.
	if s.isLarge() || !s.hasBegun() && !s.hasPassed(s.chunks[w.next].Commit) {
		return s.isLarge()
	}
	changeCount, weight := rowset.Weight(s.getEndIndex()-s.getFirstIndex(w.next)), s.summary.Weight-s.chunks[w.next].earlierWeight
	isBehind := max(changeCount, weight/rowset.Weight(max(s.shared.ScaleFactor, 1))) >= s.shared.getWeightLimit(backlogDivisor)
	return isBehind && (2*s.shared.stepCount <= s.shared.WorkersPerStream || weight >= slowChangeWeight*changeCount)
}

// hasPassed reports whether the store has a commit that precedes one of the stream's chunks. It does not
// compare positions for a finishing stream: after Resume, position may be one that only the previous log had.
func (s *Stream) hasPassed(position change.Position) bool {
	return s.phase == Finishing || position <= s.shared.Committed
}

// isChunkDue lets a chunk wait for the commits before it, with which it would conflict if they write the same rows.
// While the leader waits for a stream, that would leave one stream at a time to apply. So the first chunks of those that can join
// no batch then run ahead, until their worker has had several conflicts. They are cheap to repeat. The last few changes still wait:
// transactions that overlap on the primary can share a row, such as a counter, only if they write it just before they commit.
func (w *Worker) isChunkDue(sequence int) bool {
	s := w.stream
	if sequence >= len(s.routes) {
		return false
	}
	due := &s.chunks[sequence]
	mayRunAhead := s.shared.GetCapacity().allowsRunningAhead && due.Start < s.shared.ParallelChanges && w.retryDelay < runAheadRetryTicks
	needsRunAhead := s.hasBegun() || !s.canJoinBatch() && s.getEndIndex() < s.shared.ParallelChanges
	isFinal := sequence == len(s.chunks)-1 && due.weight < s.shared.getWeightLimit(finalChunkDivisor)
	return s.hasPassed(due.Commit) || mayRunAhead && needsRunAhead && !isFinal && s.hasPassed(due.CatalogCommit)
}

// findStepEnd returns the end of a step that begins with the chunk w.next, which is due and has changes for the worker. So has its last chunk.
func (w *Worker) findStepEnd() (end, readBytes int) {
	s := w.stream
	var ownBytes, chunkCount int
	for sequence := w.next; w.isChunkDue(sequence) && ownBytes < maxStepBytes && readBytes < maxStepReadBytes && chunkCount < maxStepChunks; sequence++ {
		if w.isInPrefix() && sequence >= s.nextPrefixEnd {
			break
		}
		buckets := s.routes[sequence].buckets
		ownCount := buckets.countShared(w.bucketSet)
		if ownCount == 0 {
			continue
		}
		if chunkCount > 0 && w.needsSavepoint(end, sequence) {
			break
		}
		size := s.chunks[sequence].size
		end, ownBytes, readBytes, chunkCount = sequence+1, ownBytes+size*ownCount/buckets.countShared(buckets), readBytes+size, chunkCount+1
	}
	return end, readBytes
}
