package apply

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/watchdog"
)

// hangWorker suspends the session of one worker, and returns the number of its uncommitted writes
// once the watchdog has ended the Engine. The Engine must use store.
func (s *scenario) hangWorker(store *suspendingStore) (lostCount int) {
	s.t.Helper()
	s.engine.mutex.Lock()
	hung := slices.Collect(maps.Values(s.engine.workerSessions))[0].(*modelSession)
	s.engine.mutex.Unlock()
	s.store.mutex.Lock()
	hung.isHung, lostCount = true, len(hung.writes)
	s.store.mutex.Unlock()
	store.suspendProcess(hung.id)
	s.sendRecords()
	if err := <-s.result; !errors.Is(err, watchdog.ErrHung) {
		s.t.Fatalf("error = %v; expected %v", err, watchdog.ErrHung)
	}
	store.suspendProcess(noProcess)
	return lostCount
}

// restartEngine starts an Engine with the handover, and replays the log.
func (s *scenario) restartEngine() {
	s.startNextEngine()
	s.replayLog()
}

func (s *scenario) startNextEngine() {
	config := s.engine.config
	config.Start = s.store.endSessions()
	s.engine = New(config)
	s.start()
}

func (s *scenario) replayLog() {
	s.log <- listRecordsAfter(s.primary.records, s.engine.config.Start.Position)
	s.sentCount = len(s.primary.records)
}

func (s *scenario) countSegments() int {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	return len(s.store.segments)
}

// startSuspendableUpdate returns a scenario whose four workers have applied an open stream that updates every row.
func startSuspendableUpdate(t *testing.T) (*scenario, *suspendingStore, *modelTransaction) {
	s := newScenario(t, Config{WorkersPerTransaction: 4, QueueBytes: 1000})
	store := &suspendingStore{modelStore: s.store, suspended: noProcess, startTime: time.Now()}
	s.engine.config.Store, s.store.isCatalogStable = store, true
	s.start()
	s.commitInserts(0, replayRowCount)
	large := s.primary.beginStream()
	for first := 0; first < replayRowCount; first += 10 {
		s.writeRows(large.addUpdate, first, first+10)
		s.primary.emitChunk(large)
	}
	s.deliverAndExpectPublished(time.Second)
	return s, store, large
}

func TestHangLosesOnlyTheHungWorkersRows(t *testing.T) {
	t.Parallel()
	for _, isCommitted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, store, large := startSuspendableUpdate(t)
			if isCommitted {
				s.primary.commit(large)
			}
			writeCount, lostCount := s.countWrites(), s.hangWorker(store)
			s.restartEngine()
			if !isCommitted {
				s.deliverAndExpectPublished(time.Second)
				if streams := s.engine.GetStatus().Streams; streams[0].WorkerCount != 8 {
					t.Errorf("streams = %+v; expected 8 workers", streams)
				}
				// A second hang loses no more than the hung worker has applied since the first.
				lostCount += s.hangWorker(store)
				s.primary.commit(large)
				s.restartEngine()
			}
			s.deliverAndExpectPublished(time.Second)
			if count := s.countWrites() - writeCount; count != lostCount || count == 0 || count > replayRowCount/2 || s.countSegments() != 0 {
				t.Errorf("committed: %t: %d rows were written again and %d segments remain; expected %d and none", isCommitted, count, s.countSegments(), lostCount)
			}
		})
	}
}

func TestKeptSegmentsAreRolledBackIfNecessary(t *testing.T) {
	t.Parallel()
	for name, continueStream := range map[string]func(*scenario, *modelTransaction){
		"rows are written again": func(s *scenario, large *modelTransaction) {
			s.writeRows(large.addUpdate, 0, replayRowCount)
			s.primary.emitChunk(large)
			s.deliverAndExpectPublished(time.Second)
			if open := s.engine.GetStatus().Streams[0]; open.AppliedChanges != open.ReceivedChanges {
				s.t.Errorf("stream = %+v; expected all changes to be applied before the commit", open)
			}
			s.primary.commit(large)
		},
		"rows are written again at the commit": func(s *scenario, large *modelTransaction) {
			s.writeRows(large.addUpdate, 0, replayRowCount)
			s.primary.commit(large)
		},
		"savepoint rollback": func(s *scenario, large *modelTransaction) {
			s.primary.rollBack(large, 200, false)
			s.primary.commit(large)
		},
		"lost rollback": func(s *scenario, large *modelTransaction) {
			s.primary.rollBack(large, 200, true)
			s.commitUpdates(200, replayRowCount)
			s.deliverAndExpectPublished(200 * time.Millisecond)
			s.primary.commit(large)
		},
		"truncation": func(s *scenario, large *modelTransaction) {
			s.primary.keyCount = replayRowCount
			s.primary.addTruncation(large, 1)
			s.primary.commit(large)
		},
		"abort": func(s *scenario, large *modelTransaction) {
			s.primary.records = append(s.primary.records, change.Record{Kind: change.KindStreamAbort, Stream: large.id})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, store, large := startSuspendableUpdate(t)
				s.hangWorker(store)
				s.restartEngine()
				s.deliverAndExpectPublished(time.Second)
				if count := s.countSegments(); count != 3 {
					t.Fatalf("%d segments were kept; expected 3", count)
				}
				continueStream(s, large)
				s.deliverAndExpectPublished(time.Second)
				if s.countSegments() != 0 || s.countLocks() != 0 {
					t.Errorf("%d segments and %d locks remain; expected none", s.countSegments(), s.countLocks())
				}
			})
		})
	}
}

func TestSegmentsAreLimited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const workerCount = 2
		s := newScenario(t, Config{MaxWorkers: workerCount, WorkersPerTransaction: workerCount})
		s.start()
		large := s.primary.beginStream()
		for first := 0; first < 100; first += 10 {
			s.writeRows(large.addInsert, first, first+10)
			s.primary.emitChunk(large)
			s.deliverAndExpectPublished(time.Second)
			watchdogSubject{s.engine}.SaveWork()
			synctest.Wait()
		}
		s.primary.commit(large)
		s.deliverAndExpectPublished(time.Second)
		if expected := 2 * workerCount; s.store.peakSegments != expected {
			t.Errorf("at most %d segments existed; expected %d", s.store.peakSegments, expected)
		}
	})
}

// TestCrashAtEachCallOfASegmentedCommit crashes before or after each call of the store from a stream's last chunk to its publication.
func TestCrashAtEachCallOfASegmentedCommit(t *testing.T) {
	t.Parallel()
	for callCount := 1; callCount <= 15; callCount++ {
		for seed := range 4 {
			t.Run(fmt.Sprintf("calls=%d,seed=%d", callCount, seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s, _, large := startSuspendableUpdate(t)
					watchdogSubject{s.engine}.SaveWork()
					synctest.Wait()
					for range seed {
						s.store.random.Uint64()
					}
					s.store.crashAfter = callCount // 4 steps, 3 further segments, the decision and 7 commits.
					s.writeRows(large.addInsert, replayRowCount, replayRowCount+40)
					writeCount := s.countWrites()
					s.primary.commit(large)
					s.sendRecords()
					if err := <-s.result; !errors.Is(err, errCrashed) {
						t.Fatalf("error = %v; expected %v", err, errCrashed)
					}
					s.restartEngine()
					s.deliverAndExpectPublished(time.Second)
					if count := s.countWrites() - writeCount; count > 80 || s.countSegments() != 0 {
						t.Errorf("%d rows were written and %d segments remain; expected the last 40 at most twice, and none", count, s.countSegments())
					}
				})
			})
		}
	}
}

func TestEngineWithoutPriorityPreparesOnlyACompleteStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{WorkersPerTransaction: 4, SegmentChanges: 1, KeepForeignSessions: true})
		s.start()
		large := s.primary.beginStream()
		s.writeRows(large.addInsert, 0, 100)
		s.primary.emitChunk(large)
		s.deliverAndExpectPublished(time.Second)
		watchdogSubject{s.engine}.SaveWork()
		s.deliverAndExpectPublished(time.Second)
		if count := s.countSegments(); count != 0 {
			t.Errorf("the open stream has %d segments; expected none", count)
		}
		s.primary.commit(large)
		s.deliverAndExpectPublished(time.Second)
	})
}

// TestKeptStreamDoesNotWaitForAPositionOfAnotherLog has the crash lose a heartbeat that precedes a chunk, and that the next log lacks.
func TestKeptStreamDoesNotWaitForAPositionOfAnotherLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, store, large := startSuspendableUpdate(t)
		durable := s.store.decision
		s.primary.commit(&modelTransaction{})
		heartbeat := s.primary.position
		s.writeRows(large.addInsert, replayRowCount, replayRowCount+40)
		s.primary.emitChunk(large)
		s.deliverAndExpectPublished(time.Second)
		s.hangWorker(store)

		s.store.decision = durable
		s.publisher.published.Store(uint64(durable.Position))
		s.primary.records = slices.DeleteFunc(s.primary.records, func(record change.Record) bool { return record.Position == heartbeat })
		s.primary.commit(large)
		s.restartEngine()
		s.deliverAndExpectPublished(time.Second)
	})
}

// TestSegmentEndsBeforeASubtransaction rolls back a subtransaction in which a segment would otherwise have ended.
func TestSegmentEndsBeforeASubtransaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, large := startUpdate(t, Config{WorkersPerTransaction: 2, SegmentChanges: 50})
		if count := s.countSegments(); count != 16 {
			t.Fatalf("the stream has %d segments; expected 16", count)
		}
		for first := replayRowCount; first < replayRowCount+60; first += 10 {
			s.writeRows(large.addInsert, first, first+10)
			s.primary.emitChunk(large)
			s.primary.records[len(s.primary.records)-1].Savepoint = first == replayRowCount+40
			s.deliverAndExpectPublished(time.Second)
		}
		s.primary.rollBack(large, replayRowCount+40, false)
		if count := s.commitAndCountWrites(large); count != 0 {
			t.Errorf("%d rows were written again after the rollback; expected none", count)
		}
	})
}

func TestShortSecondPassAfterAHangKeepsTheSegments(t *testing.T) {
	t.Parallel()
	for stride, isPostponed := range map[int]bool{20: true, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			s, store, large := startSuspendableUpdate(t)
			s.hangWorker(store)
			s.restartEngine()
			s.deliverAndExpectPublished(time.Second)
			writeCount := s.countWrites()
			s.streamUpdates(large, 0, replayRowCount, stride)
			repeatedCount, expectedCount := s.countWrites()-writeCount, 0
			if isPostponed {
				expectedCount = replayRowCount / stride
			}
			if count := s.commitAndCountWrites(large); count != expectedCount || isPostponed && repeatedCount > expectedCount {
				t.Errorf("stride %d: %d rows were written before the commit and %d at it; expected %d at it", stride, repeatedCount, count, expectedCount)
			}
		})
	}
}

// TestConflictLateInAStepKeepsTheSegments has workers that lag, so that one step covers the end of the first pass and a short second one.
func TestConflictLateInAStepKeepsTheSegments(t *testing.T) {
	t.Parallel()
	for _, isCommitted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, _, large := startSuspendableUpdate(t)
			watchdogSubject{s.engine}.SaveWork()
			synctest.Wait()
			writeCount := s.countWrites()
			s.store.mutex.Lock()
			s.store.isFrozen = true
			s.store.mutex.Unlock()
			const insertCount, updateCount = 160, 20
			for first := replayRowCount; first < replayRowCount+insertCount; first += 20 {
				s.writeRows(large.addInsert, first, first+20)
				s.primary.emitChunk(large)
				s.sendRecords()
				synctest.Wait()
			}
			s.writeRows(large.addUpdate, 0, updateCount)
			s.primary.emitChunk(large)
			if isCommitted {
				s.primary.commit(large)
			}
			s.sendRecords()
			synctest.Wait()
			s.thawStore()
			if !isCommitted {
				s.deliverAndExpectPublished(5 * time.Second)
				s.primary.commit(large)
			}
			s.deliverAndExpectPublished(time.Second)
			if count, limit := s.countWrites()-writeCount, 2*(insertCount+updateCount); count > limit {
				t.Errorf("committed: %t: %d rows were written; expected at most %d, and none of the segments' again", isCommitted, count, limit)
			}
		})
	}
}
