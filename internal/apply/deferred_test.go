package apply

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	segmentRowCount = 50
	noLimit         = math.MaxInt
)

// startSegmentedUpdate returns a scenario whose two workers have prepared an open stream that updates every row, in 8 segments each.
func startSegmentedUpdate(t *testing.T, limits deferralLimits) (*scenario, *modelTransaction) {
	s := newScenario(t, Config{WorkersPerTransaction: 2, SegmentChanges: segmentRowCount, QueueBytes: 1000})
	s.engine.deferralLimits, s.store.isCatalogStable = limits, true
	s.start()
	s.commitInserts(0, replayRowCount)
	large := s.primary.beginStream()
	s.streamUpdates(large, 0, replayRowCount, 1)
	if count := s.countSegments(); count != 16 {
		t.Fatalf("the stream has %d segments; expected 16", count)
	}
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
	if s.countSegments()+s.countLocks()+len(s.store.deferred) != 0 {
		s.t.Errorf("%d segments, %d locks and %d deferred records remain; expected none", s.countSegments(), s.countLocks(), len(s.store.deferred))
	}
	return s.countWrites() - writeCount
}

func TestRewrittenRowsDoNotRepeatTheStream(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		limits deferralLimits
		stride int
		// These count the row writes from the second update's start to the commit, and from then on.
		maxWritesBeforeCommit, maxWritesAtCommit int
	}{
		"a few rows are deferred":        {deferralLimits{noLimit, noLimit, noLimit}, 20, 0, replayRowCount / 20},
		"unknown keys repeat the stream": {deferralLimits{noLimit, noLimit, 1}, 20, replayRowCount * 21 / 20, 0},
		"many rows reopen the segments":  {deferralLimits{30, noLimit, noLimit}, 1, 2 * replayRowCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, large := startSegmentedUpdate(t, test.limits)
				writeCount := s.countWrites()
				s.streamUpdates(large, 0, replayRowCount, test.stride)
				if count := s.countWrites() - writeCount; count > test.maxWritesBeforeCommit {
					t.Errorf("%d rows were written before the commit; expected at most %d", count, test.maxWritesBeforeCommit)
				}
				if count := s.commitAndCountWrites(large); count > test.maxWritesAtCommit {
					t.Errorf("%d rows were written at the commit; expected at most %d", count, test.maxWritesAtCommit)
				}
			})
		})
	}
}

// TestBacklogOfRewrittenRowsIsMergedWithSegments has the limit of bytes reopen segments after the commit has arrived.
func TestBacklogOfRewrittenRowsIsMergedWithSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, large := startSegmentedUpdate(t, deferralLimits{noLimit, 4000, noLimit})
		for first := 0; first < replayRowCount; first += 10 {
			s.writeRows(large.addUpdate, first, first+10)
			s.primary.emitChunk(large)
		}
		watchdogSubject{s.engine}.SetPaused(true) // The watchdog releases them.
		if count := s.commitAndCountWrites(large); count > replayRowCount+segmentRowCount {
			t.Errorf("%d rows were written; expected nearly all of %d only once", count, replayRowCount)
		}
	})
}

func TestRollbackDropsDeferredChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, large := startSegmentedUpdate(t, deferralLimits{noLimit, noLimit, noLimit})
		s.streamUpdates(large, 0, replayRowCount, 20)
		s.primary.rollBack(large, replayRowCount+5, false)
		if count := s.commitAndCountWrites(large); count != 5 {
			t.Errorf("%d rows were written at the commit; expected the 5 that survive", count)
		}
	})
}

// TestSegmentEndsBeforeASubtransaction rolls back a subtransaction in which a segment would otherwise have ended.
func TestSegmentEndsBeforeASubtransaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, large := startSegmentedUpdate(t, deferralLimits{noLimit, noLimit, noLimit})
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

// TestCrashAtEachCallAfterDeferral crashes before or after each call of the store from a second update of the rows to its publication.
func TestCrashAtEachCallAfterDeferral(t *testing.T) {
	t.Parallel()
	for _, limits := range []deferralLimits{{noLimit, noLimit, noLimit}, {10, noLimit, noLimit}, {noLimit, 1000, noLimit}} {
		for seed := range 2 {
			t.Run(fmt.Sprintf("limits=%v,seed=%d", limits, seed), func(t *testing.T) {
				t.Parallel()
				for callCount, hasCrashed := 1, true; hasCrashed && !t.Failed(); callCount++ {
					synctest.Test(t, func(t *testing.T) { hasCrashed = crashAfterDeferral(t, limits, seed, callCount) })
					if !hasCrashed && callCount < 20 {
						t.Errorf("the update took only %d calls", callCount-1)
					}
				}
			})
		}
	}
}

func crashAfterDeferral(t *testing.T, limits deferralLimits, seed, callCount int) (hasCrashed bool) {
	s, large := startSegmentedUpdate(t, limits)
	for range seed {
		s.store.random.Uint64()
	}
	s.store.crashAfter = callCount
	for key := 0; key < replayRowCount; key += 10 {
		if s.writeRows(large.addUpdate, key, key+1); key%100 == 0 {
			s.primary.emitChunk(large)
		}
	}
	s.sendRecords()
	synctest.Wait()
	s.primary.commit(large)
	if len(s.result) == 0 {
		s.sendRecords()
		synctest.Wait()
	}
	if hasCrashed = len(s.result) > 0; hasCrashed {
		if err := <-s.result; !errors.Is(err, errCrashed) {
			t.Fatalf("call %d: error = %v; expected %v", callCount, err, errCrashed)
		}
		s.restartEngine()
	}
	s.deliverAndExpectPublished(time.Second)
	if s.countSegments()+len(s.store.deferred) != 0 {
		t.Errorf("call %d: %d segments and %d deferred records remain; expected none", callCount, s.countSegments(), len(s.store.deferred))
	}
	return hasCrashed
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

func TestKeysWithoutDistinctHashesGetNoSegmentsAtIntervals(t *testing.T) {
	t.Parallel()
	for hashing, expectsSegments := range map[rowset.Hashing]bool{rowset.HashBytes: true, rowset.HashNone: false} {
		synctest.Test(t, func(t *testing.T) {
			s := newScenario(t, Config{SegmentChanges: 10})
			table := *modelTable
			table.Key = []rowset.KeyColumn{{Hashing: hashing}}
			s.engine.catalog, s.store.isCatalogStable = rowset.Catalog{table.ID: &table}, true
			s.start()
			large := s.primary.beginStream()
			for first := 0; first < 50; first += 10 {
				s.writeRows(large.addInsert, first, first+10)
				s.primary.emitChunk(large)
				s.deliverAndExpectPublished(time.Second)
			}
			if actual := s.store.peakSegments > 0; actual != expectsSegments {
				t.Errorf("hashing %d: the stream has segments: %t; expected %t", hashing, actual, expectsSegments)
			}
		})
	}
}
