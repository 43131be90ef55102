package store

import "slipstream/internal/apply/rowset"

// prefaultRowCount is the number of applied rows from which a session is likely to apply many more.
const prefaultRowCount = 8192

// prefaultWALBuffers maps the WAL buffers in the session's backend, once. The backend would otherwise have a page
// fault for each of their pages while it holds one of the eight WAL insertion locks (journal/decisions/apply/wal-buffers.md).
func (s *session) prefaultWALBuffers(operations []rowset.Operation) {
	if s.appliedRowCount >= prefaultRowCount {
		return
	}
	for index := range operations {
		s.appliedRowCount += len(operations[index].Rows)
	}
	if s.appliedRowCount >= prefaultRowCount {
		go s.store.walBuffers.Prefault(int(s.ID()))
	}
}
