package apply

import (
	"testing"
	"testing/synctest"
	"time"
)

// TestLongRemainderDelaysOnlyItsTable has a stream arrive together with its commit, as it does after a restart.
// The remainder of the medium one exceeds the limit, but shrinks fast enough.
func TestLongRemainderDelaysOnlyItsTable(t *testing.T) {
	t.Parallel()
	for rowCount, isCutOff := range map[int]bool{20_000: true, 1500: false, 100: false} {
		synctest.Test(t, func(t *testing.T) {
			var s *scenario
			var hasBacklog bool
			s = newScenario(t, Config{WorkersPerTransaction: 4, OnBacklog: func(backlog Backlog) {
				hasBacklog = true
				if err := s.store.checkBacklog(t, backlog, s.primary); err != nil {
					t.Error(err)
				}
			}})
			s.engine.shared.MaxPendingChanges, s.engine.shared.MaxRemainder, s.store.maxDelay = 20, 10, 100*time.Millisecond
			s.start()
			large := s.primary.beginStream()
			for first := 0; first < rowCount; first += 5 {
				s.writeRows(large.addInsert, first, first+5)
				s.primary.emitChunk(large)
			}
			s.writeRows(large.addInsert, keysPerTable, keysPerTable+3)
			s.primary.commit(large)
			s.commitUpdates(keysPerTable, keysPerTable+3)
			s.deliverAndExpectPublished(3 * time.Second)
			committed := s.store.copyCommitted()
			if reason := committed[formatReasonKey(2)].value; reason != "" || hasBacklog != isCutOff {
				t.Errorf("%d rows: backlog: %t, state of the second table: %q; expected %t and ready", rowCount, hasBacklog, reason, isCutOff)
			}
		})
	}
}
