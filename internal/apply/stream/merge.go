package stream

import "slipstream/internal/change"

// maxMergedRowBytes is the mean size of changes beyond which a batch holds too few of them to occupy its sessions.
const maxMergedRowBytes = 2 << 20

// canJoinBatch reports whether the stream, if it commits now, is better applied as a plain commit. No worker has begun it,
// usually because apply is behind. A batch then divides many transactions by key, also ones that write the same rows, and commits once.
func (s *Stream) canJoinBatch() bool {
	isDivisible := !s.summary.NeedsWhole && !s.summary.VacatesAmbiguousKeys && uint64(s.byteCount) <= s.getEndIndex()*maxMergedRowBytes
	return !s.hasBegun() && s.replay == nil && len(s.inherited.Prefixes) == 0 && !s.summary.ChangesCatalog && !s.isLarge() && isDivisible
}

// TryJoinBatch precedes Seal. If it returns true, no worker begins, and the caller calls CollectChanges and Abort instead.
func (s *Stream) TryJoinBatch() bool {
	s.hasJoinedBatch = s.canJoinBatch()
	return s.hasJoinedBatch
}

// CollectChanges returns the surviving changes. The goroutine that delivers the log's records calls it without the lock.
func (s *Stream) CollectChanges() ([]byte, error) {
	collected := make([]byte, 0, s.byteCount)
	for sequence, stored := range s.chunks {
		encoded, err := s.storage.Changes.Read(sequence)
		if err != nil {
			return nil, err
		}
		if s.voided.CountMissing(stored.indexRange) == stored.Len() {
			collected = append(collected, encoded...)
			continue
		}
		index := stored.Start
		if err := change.VisitChanges(encoded, func(next *change.Change) error {
			if !s.voided.Contains(index) {
				collected = next.AppendTo(collected)
			}
			index++
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return collected, nil
}
