package apply

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

const stallTimeout = 30 * time.Second

// TestChunkArrivesAsStepEnds delivers a chunk, and optionally the stream's commit,
// while the only worker is ending a step. Nothing follows that could start its next one.
func TestChunkArrivesAsStepEnds(t *testing.T) {
	t.Parallel()
	for _, commits := range []bool{false, true} {
		s := newScenario(t, Config{WorkersPerTransaction: 1})
		large := s.primary.beginStream()
		s.writeRows(large.addInsert, 0, 1)
		s.primary.emitChunk(large)
		s.writeRows(large.addInsert, 1, 2)
		s.primary.emitChunk(large)
		if commits {
			s.primary.commit(large)
		}
		applied := make(chan struct{}, 2)
		deliver := sync.OnceFunc(func() {
			s.log <- s.primary.records[1:]
			time.Sleep(200 * time.Millisecond) // Time for the dispatcher to find the worker busy.
		})
		s.store.onApply = func() {
			deliver()
			applied <- struct{}{}
		}
		s.start()
		s.log <- s.primary.records[:1]
		for range 2 {
			select {
			case <-applied:
			case <-time.After(stallTimeout):
				t.Fatalf("the worker missed its wakeup: %q", s.engine.GetStatus().WaitGraph)
			}
		}
		if resolutions := s.engine.config.Counters.Watchdog.Resolutions.Load(); resolutions != 0 {
			t.Errorf("%d watchdog resolutions", resolutions)
		}
	}
}

// TestHandoffStress hands chunks to 64 workers. A stream gets its next chunk only when the previous
// one is in the store, which is just when its worker is about to wait, so one lost wakeup stops it.
func TestHandoffStress(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	const workerCount, chunksPerStream = 64, 500
	handoffCount := getCountFromEnvironment(t, "SLIPSTREAM_TEST_HANDOFFS", 2*workerCount*chunksPerStream)
	s := newScenario(t, Config{MaxWorkers: workerCount, WorkersPerTransaction: 1, BatchInterval: time.Nanosecond})
	var pendingCount atomic.Int32
	roundDone := make(chan struct{}, 1)
	s.store.onApply = func() {
		if pendingCount.Add(-1) == 0 {
			roundDone <- struct{}{}
		}
	}
	s.start()
	startTime := time.Now()
	for round := range handoffCount / workerCount {
		index := uint64(round % chunksPerStream)
		var records []change.Record
		if index == 0 {
			records = append(records, change.Record{Kind: change.KindReset, History: change.History{Timeline: uint32(round)}})
		}
		for id := range change.StreamID(workerCount) {
			// The changes cancel each other, so the step takes no time in the store.
			key, transaction := strconv.Itoa(int(id)), &modelTransaction{}
			transaction.addInsert(key, modelRow{})
			transaction.addChange(change.Change{Op: change.OpDelete, Old: encodeModelKey(key)}, modelWrite{key: key})
			records = append(records, change.Record{Kind: change.KindChunk, Stream: id, FirstIndex: 2 * index, EndIndex: 2*index + 2, Changes: transaction.pending})
		}
		pendingCount.Store(workerCount)
		s.log <- records
		select {
		case <-roundDone:
		case err := <-s.result:
			t.Fatal(err)
		case <-time.After(stallTimeout):
			t.Fatalf("stall in round %d: %q", round, s.engine.GetStatus().WaitGraph)
		}
	}
	if resolutions := s.engine.config.Counters.Watchdog.Resolutions.Load(); resolutions != 0 {
		t.Errorf("%d watchdog resolutions", resolutions)
	}
	t.Logf("%d handoffs at %.0f a second", handoffCount, float64(handoffCount)/time.Since(startTime).Seconds())
}
