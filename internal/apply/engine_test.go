package apply

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/apply/batch"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/change/changetest"
	"slipstream/internal/notify"
	"slipstream/internal/testsupport"
)

var errFinished = errors.New("the last commit is published")

// checkingPublisher fails unless each published state is the primary's at that position,
// and a barrier has preceded each redefinition of a table.
type checkingPublisher struct {
	store      *modelStore
	primary    *modelPrimary
	stopAt     change.Position
	published  atomic.Uint64
	hasBarrier bool
}

func (p *checkingPublisher) BeginBarrier(context.Context, change.BarrierScope) error {
	p.hasBarrier = true
	return nil
}

func (p *checkingPublisher) Publish(_ context.Context, position change.Position) error {
	expected, isCommit := p.primary.states.Load(position)
	if actual := p.store.copyCommitted(); !isCommit || !maps.Equal(selectReadable(actual, actual), selectReadable(expected.(modelState), actual)) {
		return fmt.Errorf("state at %s is %v; expected %v", position, actual, expected)
	}
	previous := change.Position(p.published.Swap(uint64(position)))
	if previous > position {
		return fmt.Errorf("position %s follows %s", position, previous)
	}
	for id := change.TableID(1); id <= modelTableCount; id++ {
		if key := formatVersionKey(id); p.primary.getState(previous)[key] != expected.(modelState)[key] && !p.hasBarrier {
			return fmt.Errorf("table %d was redefined before %s without a barrier", id, position)
		}
	}
	p.hasBarrier = false
	if position == p.stopAt && position != 0 {
		return errFinished
	}
	return nil
}

func getCountFromEnvironment(t *testing.T, name string, defaultCount int) int {
	text, isSet := os.LookupEnv(name)
	if !isSet {
		return defaultCount
	}
	count, err := strconv.Atoi(text)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return count
}

// TestSeededInterleavings runs random logs on a virtual clock, with random limits, store latencies,
// relay failovers, requests for segments, and crashes with handovers or manifests.
func TestSeededInterleavings(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	counters := &modelCounters{}
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(getCountFromEnvironment(t, "SLIPSTREAM_TEST_SEEDS", 150)) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { runSeededInterleaving(t, seed, counters) })
			})
		}
	})
	if counters.SpeculativeRollbacks.Load() == 0 || counters.SpilledBytes.Load() == 0 || counters.Watchdog.Resolutions.Load() != 0 {
		t.Errorf("speculative rollbacks: %d, spilled bytes: %d, watchdog resolutions: %d; expected some, some and none",
			counters.SpeculativeRollbacks.Load(), counters.SpilledBytes.Load(), counters.Watchdog.Resolutions.Load())
	}
	if counters.installedRows.Load() == 0 || counters.backlogs.Load() == 0 || counters.resumptions.Load() == 0 {
		t.Errorf("installed rows of shadow tables: %d, backlogs: %d, streams resumed from a manifest: %d; expected some of each",
			counters.installedRows.Load(), counters.backlogs.Load(), counters.resumptions.Load())
	}
}

type modelCounters struct {
	Counters
	installedRows, backlogs atomic.Int64
	resumptions             resumptionCounter
}

// resumptionCounter counts the log lines that report confirmed prefixes.
type resumptionCounter struct{ atomic.Int64 }

func (c *resumptionCounter) Write(line []byte) (int, error) {
	c.Add(int64(bytes.Count(line, []byte("resumed an open transaction after a restart"))))
	return len(line), nil
}

func runSeededInterleaving(t *testing.T, seed uint64, counters *modelCounters) {
	random := rand.New(rand.NewPCG(seed, 3))
	primary := newModelPrimary(seed, 4<<random.IntN(6))
	for range 300 {
		primary.runRandomStep()
	}
	store := newModelStore(seed, time.Millisecond<<random.IntN(6))
	store.isCatalogStable = random.IntN(3) != 0
	publisher := &checkingPublisher{store: store, primary: primary, stopAt: primary.position}
	var handover *Handover
	defer func() { handover.Close() }()
	var manifests []Manifest
	for {
		// A restart of the process finds the latest manifest, or an earlier one.
		if random.IntN(10>>(seed/2%2*3)) == 0 {
			if handover.Close(); len(manifests) > 0 {
				handover = NewHandover(manifests[max(len(manifests)-1-random.IntN(4)/2*random.IntN(4), 0)])
			}
		}
		start := store.endSessions()
		store.crashAfter = int(seed%2) * (1 + random.IntN(400>>(seed/2%3)))
		records := listRecordsAfter(primary.records, start.Position)
		if seed%3 != 0 {
			records = listRecordsWithFailovers(t, random, primary.records, start.Position)
		}
		var engine *Engine
		engine = New(Config{
			Store: store, Log: &pacedLog{random, records}, Publisher: publisher, Start: start,
			SetUpStore: func(context.Context) error {
				if committed := engine.GetCommitted(); start.Pending != nil && committed >= start.Position {
					t.Errorf("GetCommitted returned %s before recovery has applied the pending changes of %s", committed, start.Position)
				}
				return nil
			},
			MaxWorkers: 1 + random.IntN(12), WorkersPerTransaction: 1 + random.IntN(6), ParallelChanges: 1 << random.IntN(7),
			SegmentChanges: random.Uint64N(2) << random.IntN(5), KeepForeignSessions: random.IntN(8) == 0,
			SegmentInterval: time.Duration(random.IntN(3)) * 30 * time.Millisecond,
			SaveManifest:    func(manifest Manifest) error { manifests = append(manifests, manifest); return nil },
			QueueBytes:      1 << random.IntN(14), SpillDirectory: t.TempDir(), Counters: &counters.Counters, Logger: slog.New(slog.NewTextHandler(&counters.resumptions, nil)),
			OnBacklog: func(backlog Backlog) {
				counters.backlogs.Add(1)
				if err := store.checkBacklog(t, backlog, primary); err != nil {
					t.Error(err)
				}
			},
		})
		engine.shared.MaxPendingChanges = 1 << random.IntN(7) / 2
		engine.shared.MaxRemainder, engine.shared.CutoffPeriodTicks = random.Uint64N(2), 1+random.IntN(3)
		engine.batch.limits = batch.Limits{
			SliceWeight: rowset.Weight(1 + random.IntN(4)), MaxSlices: 1 + random.IntN(4), MinPartitionedWeight: rowset.Weight(1 + random.IntN(100)), MaxPartitions: 2 + random.IntN(batch.MaxSessions-1),
			InsertSessionWeight: rowset.Weight(1 + random.IntN(2)), MaxInsertSessions: random.IntN(5), MinSharedInsertWeight: rowset.Weight(1 + random.IntN(3)),
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		engine.shared.MaxSteps = 1 + random.IntN(8)
		if period := time.Millisecond << random.IntN(10); seed%5 != 0 {
			go func() {
				for notify.Sleep(ctx, period) {
					watchdogSubject{engine}.SaveWork()
				}
			}()
		}
		go func() {
			for notify.Sleep(ctx, 200*time.Millisecond) {
				if store.hasSkippedTable() {
					_ = engine.RunBetweenCommits(ctx, func(position change.Position) error { store.copyTables(primary.getState(position)); return nil })
				}
			}
		}()
		var err error
		handover, err = engine.RunWithHandover(ctx, handover)
		cancel()
		if errors.Is(err, errFinished) {
			counters.installedRows.Add(int64(store.installedRowCount))
			return
		} else if !errors.Is(err, errCrashed) {
			t.Fatalf("%v\nstall graph: %q", err, counters.Watchdog.StallGraph.Load())
		}
	}
}

// scenario drives an Engine step by step on a virtual clock.
type scenario struct {
	t         *testing.T
	primary   *modelPrimary
	store     *modelStore
	publisher *checkingPublisher
	engine    *Engine
	log       changetest.ChannelLog
	sentCount int
	result    chan error
	// handover is that of the latest Engine that has ended.
	handover *Handover
}

func newScenario(t *testing.T, config Config) *scenario {
	s := &scenario{t: t, primary: newModelPrimary(1, 1), store: newModelStore(1, 0), log: make(changetest.ChannelLog), result: make(chan error, 1)}
	s.publisher = &checkingPublisher{store: s.store, primary: s.primary}
	config.Store, config.Log, config.Publisher, config.SpillDirectory = s.store, s.log, s.publisher, t.TempDir()
	config.Logger, config.ParallelChanges = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), cmp.Or(config.ParallelChanges, 1)
	s.engine = New(config)
	return s
}

func (s *scenario) start() {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	engine, previous := s.engine, s.handover
	running.Go(func() {
		var err error
		s.handover, err = engine.RunWithHandover(ctx, previous)
		s.result <- err
	})
	s.t.Cleanup(func() {
		cancel()
		running.Wait()
		s.handover.Close()
	})
}

// sendRecords delivers the primary's new records.
func (s *scenario) sendRecords() {
	records := s.primary.records[s.sentCount:]
	s.sentCount = len(s.primary.records)
	select {
	case s.log <- records:
	case err := <-s.result:
		s.t.Fatal(err)
	}
}

// deliverAndExpectPublished delivers the primary's new records and expects its last commit to be published within timeout.
func (s *scenario) deliverAndExpectPublished(timeout time.Duration) {
	s.t.Helper()
	s.sendRecords()
	time.Sleep(timeout)
	synctest.Wait()
	select {
	case err := <-s.result:
		s.t.Fatal(err)
	default:
	}
	if published := change.Position(s.publisher.published.Load()); published != s.primary.position {
		s.t.Fatalf("published %s; expected %s; waits: %q", published, s.primary.position, s.engine.GetStatus().WaitGraph)
	}
}

// writeRows adds one change for each key in [first, end).
func (s *scenario) writeRows(write func(string, modelRow), first, end int) {
	for key := first; key < end; key++ {
		write(strconv.Itoa(key), s.primary.newRow())
	}
}

func (s *scenario) commitInserts(first, end int) {
	transaction := &modelTransaction{}
	s.writeRows(transaction.addInsert, first, end)
	s.primary.commit(transaction)
}

func (s *scenario) commitUpdates(first, end int) {
	transaction := &modelTransaction{}
	s.writeRows(transaction.addUpdate, first, end)
	s.primary.commit(transaction)
}

// TestSavepointRollbackReleasesLocks has small transactions write the released rows at once, while
// the large one sends nothing for a minute. They must neither wait for it nor need the monitor.
func TestSavepointRollbackReleasesLocks(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{{WorkersPerTransaction: 1}, {WorkersPerTransaction: 8}, {WorkersPerTransaction: 8, QueueBytes: 1}} {
		synctest.Test(t, func(t *testing.T) {
			s := newScenario(t, config)
			s.start()
			s.commitInserts(0, 400)
			large := s.primary.beginStream()
			for first := 0; first < 400; first += 10 {
				s.writeRows(large.addUpdate, first, first+10)
				s.primary.emitChunk(large)
			}
			s.deliverAndExpectPublished(time.Second)
			for _, index := range []int{395, 203, 17} { // Nested savepoints, innermost first.
				s.primary.rollBack(large, uint64(index), false)
				s.commitUpdates(index, 400)
				s.deliverAndExpectPublished(time.Millisecond)
				s.deliverAndExpectPublished(time.Minute)
			}
			s.primary.commit(large)
			s.deliverAndExpectPublished(time.Second)
			if counters := s.engine.config.Counters; counters.SpeculativeRollbacks.Load()+counters.Watchdog.Resolutions.Load() != 0 {
				t.Errorf("%d speculative rollbacks and %d watchdog resolutions; expected none", counters.SpeculativeRollbacks.Load(), counters.Watchdog.Resolutions.Load())
			}
		})
	}
}

func TestCommittedWorkWinsAfterLostRollback(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{})
		s.start()
		s.commitInserts(0, 400)
		large := s.primary.beginStream()
		for key := range 400 {
			s.writeRows(large.addUpdate, key, key+1)
			s.primary.emitChunk(large)
		}
		s.primary.rollBack(large, 3, true)
		s.deliverAndExpectPublished(time.Second)
		s.commitUpdates(3, 4)
		s.deliverAndExpectPublished(200 * time.Millisecond)
		s.primary.commit(large)
		s.deliverAndExpectPublished(time.Second)
		if s.engine.config.Counters.SpeculativeRollbacks.Load() == 0 {
			t.Error("no worker gave way")
		}
	})
}

// TestQueueSaturation switches between memory and disk with each group of chunks.
func TestQueueSaturation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{QueueBytes: 300})
		s.start()
		s.commitInserts(0, 50)
		large := s.primary.beginStream()
		for round := range 200 {
			// Each chunk overwrites the rows of earlier ones, so their order shows in the result.
			for chunk := range 1 + round%7 {
				s.writeRows(large.addUpdate, (round+chunk)%48, (round+chunk)%48+2)
				s.writeRows(large.addInsert, 50+int(large.changeCount), 51+int(large.changeCount))
				s.primary.emitChunk(large)
			}
			s.deliverAndExpectPublished(20 * time.Millisecond)
			if stream := s.engine.GetStatus().Streams[0]; stream.AppliedChanges != large.changeCount {
				t.Fatalf("round %d: %d of %d changes are applied before the commit", round, stream.AppliedChanges, large.changeCount)
			}
		}
		s.primary.commit(large)
		s.deliverAndExpectPublished(time.Second)
		if s.engine.config.Counters.SpilledBytes.Load() == 0 {
			t.Error("nothing spilled")
		}
	})
}

func TestCommittedStreamNeedsNoFreeWorker(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{MaxWorkers: 64, WorkersPerTransaction: 1})
		s.start()
		var last *modelTransaction
		for key := range 70 {
			last = s.primary.beginStream()
			s.writeRows(last.addInsert, key, key+1)
			s.primary.emitChunk(last)
			s.deliverAndExpectPublished(time.Millisecond)
		}
		s.primary.commit(last)
		s.deliverAndExpectPublished(time.Second)
		if s.store.peakTransactions != 65 {
			t.Errorf("%d sessions had written; expected the 64 workers and one more", s.store.peakTransactions)
		}
	})
}

func TestDivergenceStopsApply(t *testing.T) {
	t.Parallel()
	for _, isStreamed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScenario(t, Config{})
			s.start()
			transaction := s.primary.beginStream()
			s.writeRows(transaction.addUpdate, 0, 1)
			if isStreamed {
				s.primary.emitChunk(transaction)
				s.deliverAndExpectPublished(time.Minute) // An open transaction proves nothing.
			}
			s.primary.commit(transaction)
			s.sendRecords()
			if err := <-s.result; !errors.Is(err, rowset.ErrMismatch) || s.publisher.published.Load() != 0 {
				t.Errorf("error = %v, published position = %d", err, s.publisher.published.Load())
			}
		})
	}
}

func TestWorkerMayWaitForAnotherStreamsLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{})
		s.start()
		for range 2 { // The second insert was logged before its unique check.
			large := s.primary.beginStream()
			s.writeRows(large.addInsert, 0, 1)
			s.primary.emitChunk(large)
			s.deliverAndExpectPublished(time.Minute)
		}
		if lockWaits, _ := s.store.ListLockWaits(t.Context()); len(lockWaits) != 1 {
			t.Errorf("lock waits = %v; expected one", lockWaits)
		}
	})
}
