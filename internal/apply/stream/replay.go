package stream

import (
	"bytes"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

// CandidateTimeout is how long a candidate waits for its first replayed chunk. It starts at the
// first commit after the Reset, because a source that has restarted can be silent for long.
const CandidateTimeout = 30 * time.Second

// replay is the state of a stream that was kept across a Reset, until the new log has confirmed or
// replaced its retained changes. The stream's indexes then consist of three parts:
//
//	[0, matchedEnd)            matched: equal to replayed changes
//	[matchedEnd, retainedEnd)  unmatched: only an earlier log has sent them
//	[retainedEnd, end)         diverging: replayed changes that differ from the next unmatched one
//
// The surviving matched changes, followed by the surviving diverging ones, are always exactly the
// surviving changes of the new log. So matching pauses while a diverging change survives. It
// resumes if the new log rolls those back, as it does when it replays a rolled-back range.
type replay struct {
	// isStarted is set by the first chunk after the Reset.
	isStarted               bool
	matchedEnd, retainedEnd uint64
	// retainedChunkCount is the number of chunks before retainedEnd. No later one is routed.
	retainedChunkCount int

	// unread is the rest of the chunk before nextSequence, from the change at nextIndex on.
	unread       []byte
	nextSequence int
	nextIndex    uint64

	// resetPosition is that of the last commit before the Reset. deadline is zero until a later commit.
	resetPosition change.Position
	deadline      time.Time
}

// IsCandidate reports whether the stream was kept across a Reset and has had no chunk since.
func (s *Stream) IsCandidate() bool { return s.replay != nil && !s.replay.isStarted }

// isHeldForReplay reports whether a chunk is not routed because it may well be void.
func (s *Stream) isHeldForReplay(sequence int) bool {
	return s.IsCandidate() || s.replay != nil && sequence >= s.replay.retainedChunkCount
}

func (s *Stream) getDivergingRange() indexRange {
	return rangeset.NewRange(s.replay.retainedEnd, s.getEndIndex())
}

// BeginReplay turns an open stream into a candidate. received is the position of the last commit before the Reset.
func (s *Stream) BeginReplay(received change.Position) {
	if s.replay != nil {
		s.voided.Add(s.getDivergingRange()) // It has not been routed.
	}
	s.logIndexes = indexMap{}
	s.replay = &replay{retainedEnd: s.getEndIndex(), retainedChunkCount: len(s.chunks), resetPosition: received}
}

// CheckExpiry reports whether the stream is a candidate that the new log has not begun to replay in time:
// its transaction has aborted, or has come again as a plain commit. received is the position of the log's latest commit.
func (s *Stream) CheckExpiry(received change.Position, now time.Time) (isExpired bool) {
	if !s.IsCandidate() || s.replay.resetPosition == received {
		return false
	}
	if s.replay.deadline.IsZero() {
		s.replay.deadline = now.Add(CandidateTimeout)
	}
	return now.After(s.replay.deadline)
}

// matchRetained compares replayed changes with the stream's surviving unmatched changes. It returns
// the stream's indexes of the longest equal prefix, and the replayed changes that follow it.
func (s *Stream) matchRetained(replayed []byte) (matched rangeSet, rest []byte, err error) {
	r := s.replay
	if r == nil || s.voided.CountMissing(s.getDivergingRange()) > 0 {
		return nil, replayed, nil
	}
	var decoded change.Change
	for len(replayed) > 0 && r.nextIndex < r.retainedEnd {
		if len(r.unread) == 0 {
			if r.unread, err = s.storage.Changes.Read(r.nextSequence); err != nil {
				return nil, nil, err
			}
			r.nextSequence++
			continue
		}
		following, err := decoded.Decode(r.unread)
		if err != nil {
			return nil, nil, err
		}
		if r.nextIndex >= r.matchedEnd && !s.voided.Contains(r.nextIndex) {
			// The encoding is self-delimiting, so an equal prefix is an equal change.
			var isEqual bool
			if replayed, isEqual = bytes.CutPrefix(replayed, r.unread[:len(r.unread)-len(following)]); !isEqual {
				break
			}
			r.matchedEnd = r.nextIndex + 1
			matched.Add(rangeset.NewRange(r.nextIndex, r.matchedEnd))
		}
		r.unread, r.nextIndex = following, r.nextIndex+1
	}
	return matched, replayed, nil
}

// resolveRollback returns the stream's ranges to void for a rollback of the log's indexes.
//
// If the log rolls back its latest changes during a replay, the matched ones become unmatched and
// not void. A statement that is retried after a rollback repeats its bytes, so the rolled-back
// attempt may have matched the retained retry.
func (s *Stream) resolveRollback(logged indexRange) (voided []indexRange) {
	ranges, r := s.logIndexes.translateRange(logged), s.replay
	if r == nil || logged.End != s.logIndexes.logEnd {
		return ranges
	}
	s.logIndexes.removeSuffix(logged.Start)
	for _, own := range ranges {
		if own.Start < r.matchedEnd {
			r.matchedEnd, r.unread, r.nextSequence = own.Start, nil, s.findChunk(own.Start)
			r.nextIndex = s.chunks[r.nextSequence].Start
		}
		if own.End > r.retainedEnd {
			voided = append(voided, rangeset.NewRange(max(own.Start, r.retainedEnd), own.End))
		}
	}
	return voided
}

// isReplayDecided reports whether no unmatched change survives, or the diverging changes that the
// workers are kept from are as many as further matching could save.
func (s *Stream) isReplayDecided() bool {
	unmatched := rangeset.NewRange(s.replay.matchedEnd, s.replay.retainedEnd)
	return s.voided.CountMissing(unmatched) == 0 || s.voided.CountMissing(s.getDivergingRange()) >= unmatched.Len()
}

// finishReplay voids the unmatched changes, which makes the stream an ordinary one.
func (s *Stream) finishReplay() {
	// The changes that the comparison has passed since matchedEnd are void already.
	unmatched := rangeset.NewRange(max(s.replay.matchedEnd, s.replay.nextIndex), s.replay.retainedEnd)
	voidedCount := s.voided.CountMissing(unmatched)
	if voidedCount > 0 {
		s.voidRanges(unmatched)
	}
	if s.replay.retainedEnd > 0 {
		s.shared.Logger.Info("resumed an open transaction after a change of log", "stream", s.ID,
			"kept_changes", s.voided.CountMissing(rangeset.NewRange(0, s.replay.retainedEnd)), "voided_changes", voidedCount)
	}
	s.replay = nil
}
