package apply

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
)

const replayRowCount = 400

// startLargeUpdate returns a scenario whose store has applied an open stream that updates every row.
// The stream has rolled back two ranges on its way, and has repeated a part of the second.
func startLargeUpdate(t *testing.T) (*scenario, *modelTransaction) {
	s := newScenario(t, Config{WorkersPerTransaction: 3, QueueBytes: 1000})
	s.start()
	s.commitInserts(0, replayRowCount)
	large := s.primary.beginStream()
	for first := 0; first < replayRowCount; first += 10 {
		s.writeRows(large.addUpdate, first, first+10)
		s.primary.emitChunk(large)
		if first == 50 {
			s.writeRows(large.addUpdate, 0, 25)
			s.primary.rollBack(large, 60, false)
		}
		if first == 150 {
			s.primary.retryAfterRollback(large, false, func() { s.writeRows(large.addUpdate, 0, 7) }, func() { s.writeRows(large.addUpdate, 7, 30) })
		}
	}
	s.deliverAndExpectPublished(time.Second)
	return s, large
}

func (s *scenario) countWrites() int {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	return s.store.writeCount
}

func (s *scenario) countLocks() int {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	return len(s.store.locks)
}

func TestReplayAppliesNoRowTwice(t *testing.T) {
	t.Parallel()
	const laterRowCount = 20
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			s, large := startLargeUpdate(t)
			position, writeCount, random := s.primary.position, s.countWrites(), rand.New(rand.NewPCG(seed, 4))
			// The first failover ends in the middle of the replay.
			s.log <- listRecordsAfter(s.primary.records, position)[:2+random.IntN(20)]
			s.writeRows(large.addInsert, replayRowCount, replayRowCount+laterRowCount)
			s.primary.commit(large)
			// A rollback that comes only at the commit ends the match at its range.
			var replayed []change.Record
			for replayed == nil || replayed[len(replayed)-2].Kind == change.KindRollback {
				replayed = listRecordsAfter(rewriteLog(t, random, s.primary.records), position)
			}
			s.log <- replayed
			s.sentCount = len(s.primary.records)
			s.deliverAndExpectPublished(time.Second)
			if count := s.countWrites() - writeCount; count != laterRowCount {
				t.Errorf("seed %d: %d rows were written after the reset; expected only the %d new ones", seed, count, laterRowCount)
			}
		})
	}
}

// TestReplayCommitsOnlyReplayedChanges has the new log omit a suffix, whose rollback the old one never sent.
func TestReplayCommitsOnlyReplayedChanges(t *testing.T) {
	t.Parallel()
	for _, laterRowCount := range []int{0, 5, 300} {
		synctest.Test(t, func(t *testing.T) {
			s, large := startLargeUpdate(t)
			replayed := listRecordsAfter(s.primary.records, s.primary.position)
			replayed = replayed[:len(replayed)-3]
			endIndex := replayed[len(replayed)-1].EndIndex
			large.writes = slices.DeleteFunc(large.writes, func(write indexedWrite) bool { return write.index >= endIndex })
			large.chunkedCount, large.changeCount = endIndex, endIndex
			s.log <- replayed
			s.writeRows(large.addUpdate, 0, laterRowCount)
			s.primary.commit(large)
			s.deliverAndExpectPublished(time.Second)
		})
	}
}

func TestCandidateWithoutReplayIsDropped(t *testing.T) {
	t.Parallel()
	for _, comesAsPlainCommit := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := startLargeUpdate(t)
			s.log <- []change.Record{{Kind: change.KindReset}}
			s.deliverAndExpectPublished(2 * stream.CandidateTimeout)
			s.commitInserts(replayRowCount, replayRowCount+1)
			s.deliverAndExpectPublished(time.Second)
			if count := s.countLocks(); count != replayRowCount {
				t.Fatalf("the candidate holds %d locks at the first commit after the reset; expected %d", count, replayRowCount)
			}
			if comesAsPlainCommit {
				s.commitUpdates(0, replayRowCount)
				s.deliverAndExpectPublished(200 * time.Millisecond)
				s.deliverAndExpectPublished(time.Second)
				if count := s.countLocks(); count != 0 {
					t.Errorf("the candidate holds %d locks after it has yielded them; expected none", count)
				}
			}
			s.deliverAndExpectPublished(stream.CandidateTimeout)
			s.commitInserts(replayRowCount+1, replayRowCount+2)
			s.deliverAndExpectPublished(time.Second)
			if streams := s.engine.GetStatus().Streams; len(streams) != 0 || s.countLocks() != 0 {
				t.Errorf("streams %+v and %d locks remain; expected none", streams, s.countLocks())
			}
		})
	}
}

func TestCandidateCannotCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, large := startLargeUpdate(t)
		s.log <- []change.Record{{Kind: change.KindReset}}
		s.primary.commit(large)
		s.sendRecords()
		if err := <-s.result; !strings.Contains(err.Error(), "has no chunk of it") {
			t.Errorf("error = %v; expected a commit without a chunk", err)
		}
	})
}

func TestResetToOtherHistoryDropsStreams(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _ := startLargeUpdate(t)
		s.log <- []change.Record{{Kind: change.KindReset, History: change.History{Timeline: 2}}}
		s.deliverAndExpectPublished(time.Second)
		if streams := s.engine.GetStatus().Streams; len(streams) != 0 || s.countLocks() != 0 {
			t.Errorf("streams %+v and %d locks remain; expected none", streams, s.countLocks())
		}
	})
}

// TestReplayKeepsOrderOfChanges has the new log insert an update of a row before the retained one.
// The retained update must not match, because it would then precede the inserted one.
func TestReplayKeepsOrderOfChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, large := startLargeUpdate(t)
		replayed := listRecordsAfter(s.primary.records, s.primary.position)
		last, inserted := replayed[len(replayed)-1], &modelTransaction{}
		s.writeRows(inserted.addUpdate, replayRowCount-1, replayRowCount)
		replayed[len(replayed)-1].Changes, replayed[len(replayed)-1].EndIndex = inserted.pending, last.FirstIndex+1
		last.FirstIndex, last.EndIndex = last.FirstIndex+1, last.EndIndex+1
		s.log <- append(replayed, last)
		s.primary.commit(large)
		s.deliverAndExpectPublished(time.Second)
	})
}

// The two logs can have different bytes for one key, so a batch that merged their commits could reorder that key's changes.
func TestBatchEndsAtAChangeOfLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{})
		s.start()
		s.commitInserts(0, 1)
		s.primary.records = append(s.primary.records, change.Record{Kind: change.KindReset})
		s.commitUpdates(0, 1)
		s.deliverAndExpectPublished(time.Second)
		if count := s.countWrites(); count != 2 {
			t.Errorf("the row was written %d times; expected once for each log", count)
		}
	})
}
