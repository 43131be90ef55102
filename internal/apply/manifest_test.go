package apply

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

// restartingScenario restarts the process of its Engine, which keeps only a manifest.
type restartingScenario struct {
	*scenario
	manifests []Manifest
	stop      func()
}

func newRestartingScenario(t *testing.T, config Config) *restartingScenario {
	s := &restartingScenario{}
	config.SaveManifest = func(manifest Manifest) error { s.manifests = append(s.manifests, manifest); return nil }
	s.scenario = newScenario(t, config)
	s.store.isCatalogStable = true
	s.startProcess(Manifest{})
	t.Cleanup(func() { s.stop() })
	s.commitInserts(0, replayRowCount)
	return s
}

func (s *restartingScenario) setMaxDelay(maxDelay time.Duration) {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	s.store.maxDelay = maxDelay
}

func (s *restartingScenario) startProcess(manifest Manifest) {
	ctx, cancel := context.WithCancel(s.t.Context())
	engine := s.engine
	go func() {
		next, err := engine.RunWithHandover(ctx, NewHandover(manifest))
		next.Close()
		s.result <- err
	}()
	s.stop = func() {
		cancel()
		<-engine.done
		synctest.Wait()
		select {
		case err := <-s.result:
			if !errors.Is(err, context.Canceled) {
				s.t.Error(err)
			}
		default:
		}
	}
}

// restartProcess calls whileStopped, and then replays what rewrite makes of the primary's log. The manifest is age saves older than the latest.
func (s *restartingScenario) restartProcess(age int, whileStopped func(), rewrite func([]change.Record) []change.Record) {
	s.stop()
	config, limits, manifest := s.engine.config, s.engine.shared.Limits, Manifest{}
	if len(s.manifests) > age {
		manifest = s.manifests[len(s.manifests)-1-age]
	}
	config.Start = s.store.endSessions()
	whileStopped()
	s.engine = New(config)
	s.engine.shared.Limits = limits
	s.startProcess(manifest)
	for _, record := range listRecordsAfter(rewrite(s.primary.records), config.Start.Position) {
		select {
		case s.log <- []change.Record{record}:
		case err := <-s.result:
			s.t.Fatal(err)
		}
		synctest.Wait()
	}
	s.sentCount = len(s.primary.records)
}

// TestRestartRepeatsOneInterval has steps that take time, and a rolled-back range that the replay has before its rollback.
func TestRestartRepeatsOneInterval(t *testing.T) {
	t.Parallel()
	for name, isOtherRelay := range map[string]bool{"same relay": false, "other relay": true} {
		synctest.Test(t, func(t *testing.T) {
			s := newRestartingScenario(t, Config{WorkersPerTransaction: 4, SegmentInterval: 600 * time.Millisecond})
			s.engine.runLocked(func() { s.engine.shared.HugeChanges = 0 })
			s.setMaxDelay(100 * time.Millisecond)
			large := s.primary.beginStream()
			s.primary.addSchemaChange(large, createObject, 1)
			s.streamUpdates(large, 0, replayRowCount/2, 1)
			s.primary.rollBack(large, replayRowCount/4, false)
			s.streamUpdates(large, replayRowCount/4, replayRowCount, 1)
			writeCount := s.countWrites()
			s.restartProcess(0, func() { s.primary.commit(large) }, func(records []change.Record) []change.Record {
				for random, original := rand.New(rand.NewPCG(1, 1)), records; isOtherRelay; {
					if records = rewriteLog(t, random, original); records[len(records)-2].Kind != change.KindRollback {
						break
					}
				}
				return records
			})
			s.deliverAndExpectPublished(time.Minute)
			if count := s.countWrites() - writeCount; count > replayRowCount/4 || s.countSegments() != 0 {
				t.Errorf("%s: %d of %d rows were written again, and %d segments remain; expected at most a quarter, and none", name, count, replayRowCount, s.countSegments())
			}
		})
	}
}

// TestFirstIntervalEndsOnlyForMuchWorkWithoutRewrites has streams that take about half of the interval, or several times as long.
func TestFirstIntervalEndsOnlyForMuchWorkWithoutRewrites(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkRowCount, changeCount = 40, 200, 40 * 200
	for name, test := range map[string]struct {
		interval                  time.Duration
		hugeChanges               uint64
		hasSecondPass, isRepeated bool
		isSaved                   bool
	}{
		"short":                 {interval: 4 * time.Second, hugeChanges: 2 * changeCount},
		"long":                  {interval: time.Second, hugeChanges: 2 * changeCount, isSaved: true},
		"huge":                  {interval: 4 * time.Second, hugeChanges: changeCount * 3 / 4, isSaved: true},
		"huge with rewrites":    {interval: 4 * time.Second, hugeChanges: changeCount * 3 / 4, hasSecondPass: true},
		"huge after a rollback": {interval: 4 * time.Second, hugeChanges: changeCount * 3 / 4, isRepeated: true, isSaved: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newRestartingScenario(t, Config{WorkersPerTransaction: 2, SegmentInterval: test.interval})
			s.deliverAndExpectPublished(time.Second)
			s.engine.runLocked(func() { s.engine.shared.HugeChanges = test.hugeChanges })
			s.setMaxDelay(100 * time.Millisecond)
			large := s.primary.beginStream()
			writeChunks := func(write func(string, modelRow), first, end int) {
				for index := first; index < end; index++ {
					s.writeRows(write, keysPerTable+index*chunkRowCount, keysPerTable+(index+1)*chunkRowCount)
					s.primary.emitChunk(large)
					s.deliverAndExpectPublished(time.Second)
				}
			}
			writeChunks(large.addInsert, 0, chunkCount/2)
			switch {
			case test.hasSecondPass:
				writeChunks(large.addUpdate, 0, chunkCount/2)
			case test.isRepeated:
				writeChunks(large.addInsert, chunkCount/2, chunkCount*3/4-1)
				s.primary.rollBack(large, changeCount/2, false)
				fallthrough
			default:
				writeChunks(large.addInsert, chunkCount/2, chunkCount)
			}
			if isSaved := len(s.manifests) > 0; isSaved != test.isSaved {
				t.Errorf("%s: a manifest was saved: %t; expected %t", name, isSaved, test.isSaved)
			}
			s.primary.commit(large)
			s.deliverAndExpectPublished(time.Minute)
		})
	}
}

// TestRandomRestartsOfAnOpenStream writes rows twice and rolls them back, also while no process runs, which can outdate the manifest.
func TestRandomRestartsOfAnOpenStream(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(getCountFromEnvironment(t, "SLIPSTREAM_TEST_SEEDS", 60)) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runRandomRestarts(t, rand.New(rand.NewPCG(seed, 6))) })
		})
	}
}

func runRandomRestarts(t *testing.T, random *rand.Rand) {
	var s *restartingScenario
	s = newRestartingScenario(t, Config{WorkersPerTransaction: 1 + random.IntN(4), SegmentChanges: 4 << random.IntN(3), QueueBytes: 1 << random.IntN(14),
		OnBacklog: func(announced Backlog) {
			if err := s.store.checkBacklog(t, announced, s.primary); err != nil {
				t.Error(err)
			}
		}})
	s.deliverAndExpectPublished(time.Second)
	s.engine.runLocked(func() {
		s.engine.shared.MaxPendingChanges, s.engine.shared.MaxRemainder, s.engine.shared.CutoffPeriodTicks = 1<<random.IntN(6), 0, 1
	})
	s.setMaxDelay(time.Millisecond << random.IntN(7))
	large, nextKey := s.primary.beginStream(), 0
	write := func() {
		for range random.IntN(8) {
			switch choice := random.IntN(40); {
			case choice < 3 && large.changeCount > 0:
				s.primary.rollBack(large, large.changeCount-1-random.Uint64N(min(large.changeCount, 4<<random.IntN(5))), random.IntN(4) == 0)
			case choice == 3:
				s.primary.addSchemaChange(large, createObject, 1)
			case choice == 4:
				large.addUpdate(strconv.Itoa(random.IntN(nextKey+1)), s.primary.newRow())
			case choice == 5:
				s.primary.addSchemaChange(large, redefineTable, 2)
			default:
				end := nextKey + 1 + random.IntN(8)
				s.writeRows(large.addUpdate, nextKey, end)
				s.writeRows(large.addInsert, keysPerTable+nextKey, keysPerTable+end)
				nextKey = end
			}
			s.primary.emitChunk(large)
		}
	}
	for round := 3; round >= 0; round-- {
		write()
		s.deliverAndExpectPublished(time.Duration(random.IntN(3)) * time.Second)
		rewrite := slices.Clone[[]change.Record]
		if round == 0 { // The later records of the primary would not fit the indexes of another relay.
			rewrite = func(records []change.Record) []change.Record { return rewriteLog(t, random, records) }
		}
		s.restartProcess(random.IntN(3)/2*random.IntN(4), func() {
			if write(); round == 0 {
				s.primary.commit(large)
			}
		}, rewrite)
	}
	s.deliverAndExpectPublished(time.Minute)
	if s.countSegments() != 0 || s.countLocks() != 0 {
		t.Errorf("%d segments and %d locks remain; expected none", s.countSegments(), s.countLocks())
	}
}

// TestManifestEndsWithItsTables has a table become ready after the last manifest, whose segments lack its rows.
func TestManifestEndsWithItsTables(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRestartingScenario(t, Config{SegmentChanges: 10})
		s.deliverAndExpectPublished(time.Second)
		s.restartProcess(0, func() { s.store.committed[formatReasonKey(2)] = modelRow{value: omittedRows} }, slices.Clone)
		large := s.primary.beginStream()
		s.writeRows(large.addInsert, keysPerTable, keysPerTable+5)
		if s.streamUpdates(large, 0, 50, 1); len(s.manifests) == 0 {
			t.Fatal("no manifest was saved")
		}
		s.restartProcess(0, func() { delete(s.store.committed, formatReasonKey(2)) }, slices.Clone)
		s.primary.commit(large)
		s.deliverAndExpectPublished(time.Second)
	})
}

// TestBacklogOmitsInheritedRows has another relay's chunk with both the end of a prefix, and rows that a conflict postpones.
func TestBacklogOmitsInheritedRows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var s *restartingScenario
		var backlogCount int
		s = newRestartingScenario(t, Config{SegmentChanges: 10, WorkersPerTransaction: 1, OnBacklog: func(announced Backlog) {
			backlogCount++
			if err := s.store.checkBacklog(t, announced, s.primary); err != nil {
				t.Error(err)
			}
		}})
		large := s.primary.beginStream()
		for first := keysPerTable; first < keysPerTable+80; first += 10 {
			s.writeRows(large.addInsert, first, first+10)
			s.primary.emitChunk(large)
			s.deliverAndExpectPublished(time.Second)
		}
		s.engine.runLocked(func() { s.engine.shared.MaxPendingChanges = 1 })
		s.restartProcess(0, func() {
			s.writeRows(large.addUpdate, keysPerTable, keysPerTable+3)
			s.primary.emitChunk(large)
			s.primary.commit(large)
		}, func(records []change.Record) []change.Record {
			last := len(records) - 2
			merged := records[last-1]
			merged.EndIndex, merged.Changes = records[last].EndIndex, slices.Concat(merged.Changes, records[last].Changes)
			return slices.Concat(records[:last-1], []change.Record{merged}, records[last+1:])
		})
		if s.deliverAndExpectPublished(time.Minute); backlogCount != 1 {
			t.Errorf("%d backlogs; expected 1", backlogCount)
		}
	})
}
