package stream

import (
	"slices"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
)

const (
	// An interval is at least 1/segmentGrowthDivisor of the work before it, so that the number of segments grows logarithmically.
	segmentGrowthDivisor = 8
	// workersPerInterval is the number of workers for which a stream's interval is Limits.SegmentChanges. More workers
	// apply a longer one in the same time, and would otherwise reach the limit of segments early.
	workersPerInterval = 4
	// These shorten the first interval of a stream with Limits.HugeChanges, and all later ones. Only the first makes a second change of a row expensive.
	hugeIntervalDivisor, laterIntervalDivisor = 6, 18
	// intervalSegmentFactor times Limits.MaxWorkers bounds the segments up to which workers prepare at intervals.
	intervalSegmentFactor = 2
)

// prefixes is the part of a stream's state that makes all its workers end their segments at the same chunks.
type prefixes struct {
	// prefixEnds increase. The segments that end at or before one hold the workers' effects of exactly the chunks before it.
	prefixEnds []int
	// nextPrefixEnd is zero, or the chunk that no worker passes until it has no transaction.
	nextPrefixEnd int
	// preparedTicks is the time that the slowest worker has spent on each prefix, summed.
	preparedTicks int
	// hasSegmentConflict ends the intervals: a transaction that has written one row twice is likely to do so again.
	hasSegmentConflict bool
}

// reviewPrefix ends the next prefix once every worker has passed it, and chooses another when an interval is over.
func (s *Stream) reviewPrefix() {
	freeCount := intervalSegmentFactor*s.shared.MaxWorkers - s.shared.segmentCount
	switch {
	case s.nextPrefixEnd == 0:
		if end := s.findDuePrefixEnd(); end > 0 && freeCount >= len(s.workers) {
			s.nextPrefixEnd, s.preparedTicks = end, s.preparedTicks+s.getBusyTicks()
			for _, w := range s.workers {
				w.hasPassedPrefix, w.busyTicks = false, 0
				w.advanceWithoutTask()
			}
		}
	case !slices.ContainsFunc(s.workers, (*Worker).isInPrefix):
		s.prefixEnds, s.nextPrefixEnd = append(s.prefixEnds, s.nextPrefixEnd), 0
		s.shared.PrefixCount++
	case freeCount < 0: // Other streams have prepared meanwhile.
		s.nextPrefixEnd = 0
	}
}

// isInPrefix reports whether the worker has to end a segment at the stream's nextPrefixEnd.
func (w *Worker) isInPrefix() bool { return w.stream.nextPrefixEnd > 0 && !w.hasPassedPrefix }

func (s *Stream) getBusyTicks() (ticks int) {
	for _, w := range s.workers {
		ticks = max(ticks, w.busyTicks)
	}
	return ticks
}

// findDuePrefixEnd returns the end of the chunks that any worker has begun if an interval is over, and otherwise zero.
// Half of one suffices before a subtransaction, because a rollback into a segment repeats all of its earlier work.
func (s *Stream) findDuePrefixEnd() (end int) {
	if s.shared.PostponesSegments || s.hasSegmentConflict || slices.ContainsFunc(s.workers, (*Worker).NeedsRewind) {
		return 0
	}
	for _, w := range s.workers {
		end = max(end, w.writtenEnd)
	}
	start := 0
	if len(s.prefixEnds) > 0 {
		start = s.prefixEnds[len(s.prefixEnds)-1]
	}
	if end <= start {
		return 0
	}
	divisor, first := 1, s.getFirstIndex(start)
	if end < len(s.chunks) && s.chunks[end].latestSubtransaction == end {
		divisor = 2
	}
	changeLimit := max(s.shared.SegmentChanges*uint64(max(len(s.workers)/workersPerInterval, 1)), first/segmentGrowthDivisor) / uint64(divisor)
	tickLimit := s.getFirstIntervalTicks()
	if start > 0 || len(s.inherited.Prefixes) > 0 {
		tickLimit = max(s.shared.SegmentTicks/laterIntervalDivisor, s.preparedTicks/segmentGrowthDivisor) / divisor
	}
	// The time of a light stream is that of its lock waits. Its segments could block a commit, which rolls back those of all streams.
	isHeavy := s.isLarge() || s.summary.Weight >= s.shared.getWeightLimit(1)
	if s.shared.SegmentChanges > 0 && s.getFirstIndex(end)-first >= changeLimit ||
		s.shared.SegmentTicks > 0 && s.phase == Open && isHeavy && s.getBusyTicks() >= tickLimit && s.routes[end-1].isResumable {
		return end
	}
	return 0
}

// getFirstIntervalTicks returns never while the later half of the stream writes rows for the second time: it would go on to conflict with a segment.
func (s *Stream) getFirstIntervalTicks() int {
	switch routed := getLastRoute(s.routes); {
	case routed.rewriteEnd > routed.digest.ChangeCount/2:
		return never
	case routed.digest.ChangeCount >= s.shared.HugeChanges:
		return s.shared.SegmentTicks / hugeIntervalDivisor
	default:
		return s.shared.SegmentTicks
	}
}

// forgetPrefixes precedes a rewind to the chunk sequence.
func (s *Stream) forgetPrefixes(sequence int) {
	s.prefixEnds = slices.DeleteFunc(s.prefixEnds, func(end int) bool { return end > sequence })
	if s.nextPrefixEnd > sequence {
		s.nextPrefixEnd = 0
	}
}

// Prefix is prepared work on a stream's first changes.
type Prefix struct {
	Digest backlog.Digest
	// Segments, together with those of the shorter prefixes, hold the effects of all row changes that Digest covers.
	Segments []commit.PreparedID
}

// listPrefixes returns those that another process could continue from, shortest first.
func (s *Stream) listPrefixes() []Prefix {
	listed, start := slices.Clone(s.inherited.Prefixes), 0
	for _, end := range s.prefixEnds {
		if !s.routes[end-1].isResumable {
			break
		}
		added := Prefix{Digest: s.routes[end-1].digest}
		for _, prepared := range s.segments {
			if start < prepared.end && prepared.end <= end {
				added.Segments = append(added.Segments, prepared.id)
			}
		}
		listed, start = append(listed, added), end
	}
	return listed
}
