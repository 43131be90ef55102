package stream

import "slipstream/internal/change"

// The chunks of a sealed stream are immutable, so the leader can read them without the lock, and take changes out of the stream's commit.

// GetByteCount returns the size of the chunks.
func (s *Stream) GetByteCount() int64 { return s.byteCount }

// FindFirstChunk returns a sequence number before which no chunk has a row of tables. isSkipped is set if the
// stream's commit leaves out all those rows, provided that Shared.Catalog lacks the tables and the stream changes no catalog.
func (s *Stream) FindFirstChunk(tables map[change.TableID]bool) (sequence int, isSkipped bool) {
	sequence, isSkipped = len(s.routes), true
	for id, first := range s.firstChunks {
		if tables[id] {
			sequence = min(sequence, first)
		}
	}
	for id := range s.inherited.Tables {
		if tables[id] {
			sequence = 0
		}
	}
	for id := range s.failedTables {
		isSkipped = isSkipped && !tables[id]
	}
	return sequence, isSkipped
}

// VisitSealed visits the surviving changes of a sealed stream, from the chunk firstSequence on. It needs no lock.
func (s *Stream) VisitSealed(firstSequence int, visit func(*change.Change) error) error {
	for sequence := firstSequence; sequence < len(s.chunks); sequence++ {
		indexes := s.chunks[sequence].indexRange
		isWhole := s.voided.CountMissing(indexes) == indexes.Len()
		if err := s.storage.visitChunk(sequence, func(offset int, next *change.Change) error {
			if isWhole || !s.voided.Contains(indexes.Start+uint64(offset)) {
				return visit(next)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// Withdraw aborts a sealed stream, whose changes the leader commits in another way.
func (s *Stream) Withdraw() {
	s.shared.sealedCount--
	s.shared.sealedBytes -= s.byteCount
	s.position = 0
	s.Abort()
}

// isHeldForDeferral reports whether the routing of a chunk may need descriptions that the deferred queue has yet to store.
func (s *Stream) isHeldForDeferral(sequence int) bool {
	return s.shared.DeferredFrom != 0 && s.summary.ChangesCatalog && s.chunks[sequence].CatalogCommit >= s.shared.DeferredFrom
}
