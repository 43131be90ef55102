package apply

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"slipstream/internal/change"
)

const stallTimeout = 30 * time.Second

// TestChunkArrivesAsWorkerFindsQueueEmpty delivers a chunk, and optionally the stream's commit,
// after the worker has tested its predicate and before it waits. Nothing follows that could wake it.
func TestChunkArrivesAsWorkerFindsQueueEmpty(t *testing.T) {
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
		s.store.onApply = func() { applied <- struct{}{} }
		s.engine.beforeWorkerWait = sync.OnceFunc(func() {
			s.log <- s.primary.records[1:]
			time.Sleep(200 * time.Millisecond) // Time for the leader to signal, if anything let it.
		})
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
	skipped := (&change.Change{Op: change.OpInsert, Table: modelTableID + 1}).AppendTo(nil)
	startTime := time.Now()
	for round := range handoffCount / workerCount {
		index := uint64(round % chunksPerStream)
		var records []change.Record
		if index == 0 {
			records = append(records, change.Record{Kind: change.KindReset, History: change.History{Timeline: uint32(round)}})
		}
		for id := range change.StreamID(workerCount) {
			records = append(records, change.Record{Kind: change.KindChunk, Stream: id, FirstIndex: index, EndIndex: index + 1, Changes: skipped})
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
