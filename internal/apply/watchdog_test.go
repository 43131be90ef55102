package apply

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/watchdog"
)

func TestWatchdogEndsStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{})
		s.store.isFrozen = true
		s.start()
		s.commitInserts(0, 1)
		s.sendRecords()
		startTime := time.Now()
		err := <-s.result
		counters := s.engine.config.Counters
		if !errors.Is(err, watchdog.ErrStalled) || time.Since(startTime) > 6*time.Second || counters.Watchdog.Resolutions.Load() != 1 || len(*counters.Watchdog.StallGraph.Load()) == 0 {
			t.Errorf("error = %v after %s", err, time.Since(startTime))
		}
	})
}

func TestWatchdogFindsHungWorkerBeforeTheCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{})
		s.store.isFrozen = true
		s.start()
		large := s.primary.beginStream()
		s.writeRows(large.addInsert, 0, 1)
		s.primary.emitChunk(large)
		s.sendRecords()
		select {
		case err := <-s.result:
			if count := s.store.checkpointCount.Load(); !errors.Is(err, watchdog.ErrStalled) || count != 1 {
				t.Errorf("error = %v after %d checkpoints; expected a stall after one", err, count)
			}
		case <-time.After(6 * time.Second):
			t.Error("the watchdog did not end the run")
		}
	})
}

// suspendingStore is a modelStore in which one process is suspended.
type suspendingStore struct {
	*modelStore
	suspended SessionID
	// isSingleStepped lets the process run between any two observations, as strace does.
	isSingleStepped, isTracerBusy bool
	// The suspension ends after resumeDelay, unless that is zero.
	resumeDelay time.Duration
	// The checkpoint works for checkpointDuration, and then ends or, if isCheckpointBlocked, sleeps.
	checkpointDuration  time.Duration
	isCheckpointBlocked bool
	// All times are since startTime.
	startTime time.Time
}

const (
	firstSessionID    SessionID = 0
	workerSessionID   SessionID = 2
	backgroundProcess SessionID = 1000
	noProcess         SessionID = 1001
)

func (s *suspendingStore) suspendProcess(id SessionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspended = id
}

func (s *suspendingStore) ListProcesses() []SessionID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := []SessionID{backgroundProcess}
	for _, session := range s.sessions {
		ids = append(ids, session.id)
	}
	return ids
}

func (s *suspendingStore) ReadSuspension(id SessionID) (suspension watchdog.Suspension, isTracerBusy bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id == s.suspended && (s.resumeDelay == 0 || time.Since(s.startTime) < s.resumeDelay) {
		suspension = watchdog.Suspension{Process: id, Cause: "stopped by a tracer"}
	}
	if s.isSingleStepped {
		suspension.SleepCount = uint64(time.Since(s.startTime))
	}
	return suspension, s.isTracerBusy
}

func (s *suspendingStore) RunCheckpoint(ctx context.Context) error {
	if s.isCheckpointBlocked {
		return s.modelStore.RunCheckpoint(ctx)
	}
	select {
	case <-time.After(s.checkpointDuration - time.Since(s.startTime)):
	case <-ctx.Done():
	}
	return nil
}

func (s *suspendingStore) MeasureCheckpoint() watchdog.Activity {
	return watchdog.Activity{Progress: uint64(min(time.Since(s.startTime), s.checkpointDuration))}
}

func TestWatchdogJudgesSuspendedProcess(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name  string
		store suspendingStore
		// isStreamOpen replaces the batch by a stream whose worker has applied all of its chunks.
		isStreamOpen, isApplyBlocked bool
		// expectedErr is nil if apply continues. It is expected within half a second after minDelay.
		expectedErr error
		minDelay    time.Duration
	}{
		{name: "lane", isApplyBlocked: true, expectedErr: watchdog.ErrHung, minDelay: 750 * time.Millisecond},
		{name: "idle worker", isStreamOpen: true, expectedErr: watchdog.ErrHung, minDelay: 750 * time.Millisecond},
		{name: "lock holder", store: suspendingStore{suspended: backgroundProcess}, isApplyBlocked: true, expectedErr: watchdog.ErrHung, minDelay: 750 * time.Millisecond},
		{name: "unrelated process", store: suspendingStore{suspended: backgroundProcess}, isStreamOpen: true},
		{name: "strace", store: suspendingStore{isSingleStepped: true}, isStreamOpen: true},
		{name: "starved tracer", store: suspendingStore{isTracerBusy: true}, isStreamOpen: true},
		{name: "checkpoint finishes", store: suspendingStore{checkpointDuration: 1250 * time.Millisecond}, isApplyBlocked: true, expectedErr: watchdog.ErrHung, minDelay: 1250 * time.Millisecond},
		{
			name: "checkpoint blocks", store: suspendingStore{checkpointDuration: 1250 * time.Millisecond, isCheckpointBlocked: true},
			isApplyBlocked: true, expectedErr: watchdog.ErrHung, minDelay: 1250 * time.Millisecond,
		},
		{name: "checkpoint is too slow", store: suspendingStore{checkpointDuration: time.Hour}, isStreamOpen: true, expectedErr: watchdog.ErrHung, minDelay: 2 * time.Second},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, store := newScenario(t, Config{ParallelChanges: DefaultParallelChanges}), testCase.store
				store.modelStore, store.startTime = s.store, time.Now()
				if testCase.isStreamOpen && store.suspended == firstSessionID {
					store.suspended = workerSessionID
				}
				s.engine.config.Store, s.store.isFrozen = &store, testCase.isApplyBlocked
				s.start()
				if testCase.isStreamOpen {
					large := s.primary.beginStream()
					s.writeRows(large.addInsert, 0, 1)
					s.primary.emitChunk(large)
				} else {
					s.commitInserts(0, 1)
				}
				s.sendRecords()
				var err error
				select {
				case err = <-s.result:
				case <-time.After(time.Minute):
				}
				delay := time.Since(store.startTime)
				if !errors.Is(err, testCase.expectedErr) || err != nil && (delay < testCase.minDelay || delay > testCase.minDelay+500*time.Millisecond) {
					t.Errorf("error = %v after %s; expected %v after %s", err, delay, testCase.expectedErr, testCase.minDelay)
				}
			})
		})
	}
}

func TestWorkersWaitDuringTheCheckpointUntilTheSuspensionEnds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{ParallelChanges: DefaultParallelChanges})
		s.engine.config.Store = &suspendingStore{
			modelStore: s.store, suspended: workerSessionID, resumeDelay: 2 * time.Second, checkpointDuration: time.Hour, startTime: time.Now(),
		}
		s.start()
		large := s.primary.beginStream()
		for index, expectedCount := range []uint64{1, 1, 3} {
			s.writeRows(large.addInsert, index, index+1)
			s.primary.emitChunk(large)
			s.deliverAndExpectPublished(900 * time.Millisecond)
			if count := s.engine.GetStatus().Streams[0].AppliedChanges; count != expectedCount {
				t.Errorf("%d changes are applied after chunk %d; expected %d", count, index, expectedCount)
			}
		}
	})
}
