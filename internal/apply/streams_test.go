package apply

import (
	"bytes"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// startUpdate returns a scenario whose workers have applied an open stream that updates every row of the first table.
func startUpdate(t *testing.T, config Config) (*scenario, *modelTransaction) {
	s := newScenario(t, config)
	s.store.isCatalogStable = true
	s.start()
	s.commitInserts(0, replayRowCount)
	large := s.primary.beginStream()
	s.streamUpdates(large, 0, replayRowCount, 1)
	return s, large
}

// streamUpdates updates every stride-th key in [first, end), in chunks of 10 changes that the workers apply one at a time.
func (s *scenario) streamUpdates(transaction *modelTransaction, first, end, stride int) {
	for ; first < end; first += 10 * stride {
		for key := first; key < min(first+10*stride, end); key += stride {
			s.writeRows(transaction.addUpdate, key, key+1)
		}
		s.primary.emitChunk(transaction)
		s.primary.records[len(s.primary.records)-1].Savepoint = false
		s.deliverAndExpectPublished(time.Second)
	}
}

// commitAndCountWrites returns the number of rows that the store writes from the transaction's commit on.
func (s *scenario) commitAndCountWrites(transaction *modelTransaction) int {
	s.t.Helper()
	writeCount := s.countWrites()
	s.primary.commit(transaction)
	s.deliverAndExpectPublished(time.Second)
	if s.countSegments()+s.countLocks()+len(s.store.pending) != 0 {
		s.t.Errorf("%d segments, %d locks and %d pending records remain; expected none", s.countSegments(), s.countLocks(), len(s.store.pending))
	}
	return s.countWrites() - writeCount
}

// moveRow changes the key of a row that the transaction has written, and keeps its out-of-line value.
func (t *modelTransaction) moveRow(from, to int) {
	oldKey, newKey := strconv.Itoa(from), strconv.Itoa(to)
	var row modelRow
	for _, write := range t.writes {
		if write.key == oldKey && write.row != nil {
			row = *write.row
		}
	}
	t.addChange(change.Change{Op: change.OpUpdate, Old: encodeModelKey(oldKey), New: encodeModelRow(newKey, row, true)}, modelWrite{key: oldKey}, modelWrite{newKey, &row})
}

// TestUnusualChangeCostsOnlyItsOwnRows puts a change between two passes over the rows from 100 on.
func TestUnusualChangeCostsOnlyItsOwnRows(t *testing.T) {
	t.Parallel()
	const firstRepeatedKey, freeKey = 100, 1000
	for name, test := range map[string]struct {
		addChanges func(*scenario, *modelTransaction)
		// writeCount counts the change's own row writes, of which maxWritesAtCommit may wait for the commit.
		writeCount, maxWritesAtCommit int
	}{
		"none":                {func(*scenario, *modelTransaction) {}, 0, 0},
		"another object":      {func(s *scenario, large *modelTransaction) { s.primary.addSchemaChange(large, createObject, 1) }, 0, 0},
		"a lock of the table": {func(s *scenario, large *modelTransaction) { s.primary.addSchemaChange(large, lockTable, 1) }, 0, 0},
		"truncation of another table": {func(s *scenario, large *modelTransaction) {
			s.primary.addTruncation(large, 2)
			s.writeRows(large.addInsert, keysPerTable, keysPerTable+5)
		}, 5, 5},
		"redefinition of another table": {func(s *scenario, large *modelTransaction) {
			s.writeRows(large.addInsert, keysPerTable, keysPerTable+5)
			s.primary.addSchemaChange(large, redefineTable, 2)
			s.writeRows(large.addUpdate, keysPerTable, keysPerTable+2)
		}, 7, 2},
		"a row that needs a schema change": {func(s *scenario, large *modelTransaction) {
			s.primary.addSchemaChange(large, createObject, 2)
			large.addInsert(strconv.Itoa(keysPerTable), modelRow{value: dependencyPrefix + large.writes[len(large.writes)-1].key})
			s.primary.emitChunk(large)
			s.deliverAndExpectPublished(time.Second)
		}, 1, 1},
		"rolled-back redefinition": {func(s *scenario, large *modelTransaction) {
			s.primary.addSchemaChange(large, redefineTable, 1)
			s.primary.emitChunk(large)
			s.deliverAndExpectPublished(time.Second)
			s.primary.rollBack(large, replayRowCount, false)
		}, 0, 0},
		"key changes": {func(_ *scenario, large *modelTransaction) {
			for key := range firstRepeatedKey {
				large.moveRow(key, freeKey+key)
			}
		}, 2 * firstRepeatedKey, 4}, // The filter of vacated keys has false positives.
		"a swap of keys": {func(_ *scenario, large *modelTransaction) {
			large.moveRow(98, freeKey)
			large.moveRow(99, 98)
			large.moveRow(freeKey, 99)
		}, 6, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, large := startUpdate(t, Config{WorkersPerTransaction: 8, ParallelChanges: 50})
				test.addChanges(s, large)
				s.streamUpdates(large, firstRepeatedKey, replayRowCount, 1)
				if count := s.engine.GetStatus().Streams[0].WorkerCount; count != 8 {
					t.Errorf("the stream has %d workers; expected 8", count)
				}
				if count := s.commitAndCountWrites(large); count > test.maxWritesAtCommit {
					t.Errorf("%d rows were written at the commit; expected at most %d", count, test.maxWritesAtCommit)
				}
				// A failed step takes its own worker back to a savepoint.
				repeatedCount := int(min(s.engine.config.Counters.SpeculativeRollbacks.Load(), 1)) * replayRowCount / 4
				if actual, expected := s.countWrites(), 3*replayRowCount-firstRepeatedKey+test.writeCount; actual < expected || actual > expected+repeatedCount {
					t.Errorf("%d rows were written; expected %d, and at most %d of them twice", actual, expected, repeatedCount)
				}
			})
		})
	}
}

// TestCrashAtEachCallOfACommitWithPendingChanges also crashes at each call of the recovery that follows.
func TestCrashAtEachCallOfACommitWithPendingChanges(t *testing.T) {
	t.Parallel()
	// The commit has 2 prepares, the decision, 2 commits, 4 calls for the pending changes and their commit.
	for commitCallCount := 1; commitCallCount <= 10; commitCallCount++ {
		for recoveryCallCount := 1; recoveryCallCount <= 12; recoveryCallCount++ {
			synctest.Test(t, func(t *testing.T) {
				s := newScenario(t, Config{WorkersPerTransaction: 3})
				s.start()
				large := s.primary.beginStream()
				s.writeRows(large.addInsert, 0, 30)
				s.primary.addSchemaChange(large, redefineTable, 1)
				s.streamUpdates(large, 0, 10, 1)
				for range recoveryCallCount {
					s.store.random.Uint64()
				}
				s.store.crashAfter = commitCallCount
				s.primary.commit(large)
				s.sendRecords()
				if err := <-s.result; !errors.Is(err, errCrashed) {
					t.Fatalf("call %d: error = %v; expected %v", commitCallCount, err, errCrashed)
				}
				s.store.crashAfter = recoveryCallCount
				s.startNextEngine()
				if synctest.Wait(); len(s.result) > 0 {
					if err := <-s.result; !errors.Is(err, errCrashed) {
						t.Fatalf("call %d of recovery: error = %v; expected %v", recoveryCallCount, err, errCrashed)
					}
					s.startNextEngine()
					synctest.Wait()
				}
				s.store.crashAfter = 0
				s.replayLog()
				s.deliverAndExpectPublished(time.Second)
			})
		}
	}
}

// TestConcurrentStreamsOverlapAndNeedNoPrepare commits streams whose last change updates the same row, while the store is frozen.
func TestConcurrentStreamsOverlapAndNeedNoPrepare(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const streamCount, counterKey = 20, 1999
		s := newScenario(t, Config{WorkersPerTransaction: 8, ParallelChanges: 256})
		s.engine.shared.MaxSteps = streamCount
		s.start()
		s.commitInserts(counterKey, counterKey+1)
		var streams []*modelTransaction
		for index := range streamCount {
			streams = append(streams, s.primary.beginStream())
			s.writeRows(streams[index].addInsert, 50*index, 50*index+40)
			s.primary.emitChunk(streams[index])
		}
		s.deliverAndExpectPublished(time.Second)
		s.store.isFrozen = true
		for index, medium := range streams {
			s.writeRows(medium.addInsert, 50*index+40, 50*index+50)
			s.primary.emitChunk(medium)
			s.writeRows(medium.addUpdate, counterKey, counterKey+1)
			s.primary.commit(medium)
		}
		s.sendRecords()
		synctest.Wait()
		s.engine.runLocked(func() {
			if count := len(s.engine.tasks); count != streamCount {
				t.Errorf("%d workers are applying consecutive streams; expected %d", count, streamCount)
			}
		})
		s.thawStore()
		s.deliverAndExpectPublished(time.Second)
		if rollbackCount := s.engine.config.Counters.SpeculativeRollbacks.Load(); s.store.segmentCount != 0 || rollbackCount != 0 {
			t.Errorf("%d transactions were prepared and %d rolled back; expected none", s.store.segmentCount, rollbackCount)
		}
	})
}

func TestLightStreamsBeginOnlyInACrowd(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{ParallelChanges: 256})
		s.start()
		synctest.Wait()
		rowset.RecordDuration([]rowset.Operation{{Table: s.engine.shared.Catalog[1], Rows: make([]rowset.Row, 1)}}, 0)
		for index := range 110 {
			light := s.primary.beginStream()
			s.writeRows(light.addInsert, 10*index, 10*index+10)
			s.primary.emitChunk(light)
			s.deliverAndExpectPublished(time.Second)
			// Three streams keep the measurement current, and fewer than 1,024 changes wait.
			if actual, expected := len(s.engine.workerSessions), max(min(index+1, 3), index+1-102); actual != expected {
				t.Fatalf("%d of %d streams have a worker; expected %d", actual, index+1, expected)
			}
		}
	})
}

func TestBacklogOfStreamsWithTheSameRowsIsMerged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 30
		s := newScenario(t, Config{ParallelChanges: 256})
		s.store.isFrozen = true
		s.start()
		s.commitInserts(0, rowCount)
		for range 10 {
			medium := s.primary.beginStream()
			s.writeRows(medium.addUpdate, 0, rowCount)
			s.primary.emitChunk(medium)
			s.primary.rollBack(medium, rowCount-5, false)
			s.primary.commit(medium)
		}
		s.sendRecords()
		synctest.Wait()
		s.thawStore()
		s.deliverAndExpectPublished(time.Second)
		if count := s.countWrites(); count != rowCount {
			t.Errorf("%d rows were written; expected %d", count, rowCount)
		}
	})
}

func TestSlowRowsGetSeveralSessions(t *testing.T) {
	t.Parallel()
	for _, isStreamed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScenario(t, Config{WorkersPerTransaction: 8, ParallelChanges: DefaultParallelChanges})
			s.start()
			for round, expectsPrepare := range []bool{false, true} {
				transaction := s.primary.beginStream()
				if s.writeRows(transaction.addInsert, 200*round, 200*round+200); isStreamed {
					s.primary.emitChunk(transaction)
					s.deliverAndExpectPublished(time.Second)
				}
				s.primary.commit(transaction)
				s.deliverAndExpectPublished(time.Second)
				if expectsPrepare != (s.store.segmentCount > 0) {
					t.Errorf("isStreamed = %t, round %d: %d transactions were prepared", isStreamed, round, s.store.segmentCount)
				}
				rowset.RecordDuration([]rowset.Operation{{Table: s.engine.shared.Catalog[1], Rows: make([]rowset.Row, 200)}}, 300*time.Millisecond)
			}
		})
	}
}

func (s *scenario) thawStore() {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	s.store.isFrozen = false
	s.store.changed.Broadcast()
}

func TestStatusAndLogNameTheDelayingTransaction(t *testing.T) {
	t.Parallel()
	for isStreamed, expected := range map[bool][]string{
		false: {"the commit at 0/8, of a batch of 1 transactions with 3 changes", "the store is writing it, in table table2"},
		true:  {"the commit at 0/8, of transaction 1 with 3 changes", "2 workers have up to 3 changes left, in table table2"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			s := newScenario(t, Config{WorkersPerTransaction: 2, Logger: slog.New(slog.NewTextHandler(&log, nil))})
			s.store.isFrozen = true
			s.start()
			transaction := s.primary.beginStream()
			if s.writeRows(transaction.addInsert, keysPerTable, keysPerTable+3); isStreamed {
				s.primary.emitChunk(transaction)
			}
			s.primary.commit(transaction)
			s.sendRecords()
			time.Sleep(2 * time.Second)
			synctest.Wait()
			for _, text := range expected {
				if activity := s.engine.GetStatus().Activity; !strings.Contains(activity, text) || strings.Count(log.String(), text) != 1 {
					t.Errorf("expected %q in the activity %q, and once in the log:\n%s", text, activity, &log)
				}
			}
			s.thawStore()
			s.deliverAndExpectPublished(time.Second)
			if activity := s.engine.GetStatus().Activity; activity != "" {
				t.Errorf("activity = %q after the commit; expected none", activity)
			}
		})
	}
}
