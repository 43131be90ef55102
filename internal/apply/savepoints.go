package apply

import "sort"

// PostgreSQL caches 64 subtransaction ids per backend. One more makes every snapshot in the
// store consult pg_subtrans, so savepoints are rationed.
const (
	// subtransactionSavepoints is the number of savepoints up to which each likely rollback target gets one.
	subtransactionSavepoints = 24
	// maxSavepoints replaces that number for a stream that has rolled back before: applying
	// long ranges again and again costs more than the overflow.
	maxSavepoints = 1000
	// The other savepoints are spaced geometrically. Every subtransaction id slows each visibility test of every
	// reader, so a worker starts with few: a rewind repeats at most half of the work, and 12,000 chunks get 10.
	sparseSavepointDistance, sparseSavepointDivisor = 16, 2
	// Once it has had to retry, a rewind repeats at most a fifth, and 12,000 chunks get about 31.
	denseSavepointDistance, denseSavepointDivisor = 8, 5
)

// savepointList holds the sequence number of the chunk that follows each savepoint. Element 0
// is the start of the transaction.
type savepointList []int

// findLatest returns the number of the latest savepoint at or before a chunk, or -1 for a chunk of a segment.
func (l savepointList) findLatest(sequence int) int {
	return sort.Search(len(l), func(number int) bool { return l[number] > sequence }) - 1
}

// needsSavepoint reports whether the worker sets a savepoint before a chunk.
func (w *worker) needsSavepoint(sequence int) bool {
	distance := sequence - w.savepoints[len(w.savepoints)-1]
	if distance == 0 || w.stream.isCommitted {
		return false
	}
	limit := subtransactionSavepoints
	if len(w.stream.voided) > 0 || sequence == w.failedAt {
		limit = maxSavepoints
	}
	isLikelyTarget := w.stream.chunks[sequence].hasSubtransaction || sequence == w.failedAt
	spacing := max(sparseSavepointDistance, sequence/sparseSavepointDivisor)
	if w.retryDelay > 0 {
		spacing = max(denseSavepointDistance, sequence/denseSavepointDivisor)
	}
	return isLikelyTarget && len(w.savepoints) < limit || distance >= spacing
}
