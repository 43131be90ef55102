package stream

import "sort"

// PostgreSQL caches 64 subtransaction ids per backend. One more makes every snapshot in the store consult
// pg_subtrans, and each one slows the visibility tests of every reader, so savepoints are limited.
const (
	// Up to eagerSavepoints, or after a rollback, each likely rollback target gets a savepoint. Otherwise one does
	// after targetSavepointDistance chunks, which bounds the work that the first rollback repeats.
	eagerSavepoints, targetSavepointDistance = 24, 32
	// Beyond maxSavepoints only that distance applies.
	maxSavepoints = 1000
	// The other savepoints are spaced geometrically, from that many chunks for each of the stream's workers.
	// A rewind repeats at most half of the work, or a fifth once the worker has had to retry.
	sparseSavepointDistance, sparseSavepointDivisor = 16, 2
	denseSavepointDistance, denseSavepointDivisor   = 4, 5
)

// savepointList holds, for each savepoint, the end of the chunks whose effects precede it. Element 0 is the start of the transaction.
type savepointList []int

// findLatest returns the number of the latest savepoint at or before a chunk, or -1 for a chunk of a segment.
func (l savepointList) findLatest(sequence int) int {
	return sort.Search(len(l), func(number int) bool { return l[number] > sequence }) - 1
}

// needsSavepoint reports whether the worker sets a savepoint before the chunk sequence, if its previous one ends at writtenEnd.
func (w *Worker) needsSavepoint(writtenEnd, sequence int) bool {
	s, count := w.stream, len(w.savepoints)
	distance := writtenEnd - w.savepoints[count-1]
	if distance == 0 || s.phase == Finishing {
		return false
	}
	if isLikelyTarget := s.phase == Open && s.chunks[sequence].latestSubtransaction >= writtenEnd || sequence == w.failedAt; isLikelyTarget {
		hasRolledBack := len(s.voided) > 0 || sequence == w.failedAt
		if count < eagerSavepoints || hasRolledBack && count < maxSavepoints || distance >= targetSavepointDistance {
			return true
		}
	}
	if w.retryDelay > 0 {
		return distance >= max(denseSavepointDistance*len(s.workers), sequence/denseSavepointDivisor)
	}
	return distance >= max(sparseSavepointDistance*len(s.workers), sequence/sparseSavepointDivisor)
}
