package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/watchdog"
)

const modelTableID = 1

// modelTable has the columns key, value and toast.
var modelTable = &rowset.Table{ID: modelTableID, Name: "model", ColumnCount: 3, Key: []rowset.KeyColumn{{Hashing: rowset.HashBytes}}}

var (
	errCrashed     = errors.New("injected crash")
	errInterrupted = errors.New("statement interrupted")
)

type modelRow struct{ value, toast string }

type modelState map[string]modelRow

// modelWrite locks its key until it is rolled back or committed. A nil row is a delete.
type modelWrite struct {
	key string
	row *modelRow
}

// modelStore has row locks, unique-key waits, a table lock for truncation, savepoints and
// prepared transactions. Each call takes a seeded random time, which decides the interleaving.
type modelStore struct {
	mutex    sync.Mutex
	changed  sync.Cond
	random   *rand.Rand
	maxDelay time.Duration
	// crashAfter counts down the calls until one fails, before or after its effect.
	crashAfter int
	// onApply, if set, observes each successful Apply.
	onApply func()
	// isFrozen makes every Apply wait.
	isFrozen bool
	// isCatalogStable keeps LoadCatalog from returning a new definition.
	isCatalogStable bool

	committed modelState
	decision  Decision
	prepared  map[string][]modelWrite
	// segments holds each segment as a session that has its writes and its locks.
	segments                      map[SegmentID]*modelSession
	decidedSegments, keptSegments []SegmentID
	segmentCount, peakSegments    int
	// deferred holds the committed records of deferred changes.
	deferred map[SegmentID][]byte
	// earlyKeys holds the keys of early inserts, with the positions of their slices.
	earlyKeys map[change.Position][]string
	sessions  []*modelSession
	locks     map[string]*modelSession
	// peakTransactions is the largest number of sessions that had written at one time.
	peakTransactions int
	// writeCount is the number of row writes, including those that were rolled back.
	writeCount      int
	checkpointCount atomic.Int64
}

func newModelStore(seed uint64, maxDelay time.Duration) *modelStore {
	store := &modelStore{
		random: rand.New(rand.NewPCG(seed, 1)), maxDelay: maxDelay,
		committed: modelState{}, prepared: map[string][]modelWrite{}, locks: map[string]*modelSession{},
		earlyKeys: map[change.Position][]string{}, segments: map[SegmentID]*modelSession{}, deferred: map[SegmentID][]byte{},
	}
	store.changed.L = &store.mutex
	return store
}

type modelSession struct {
	store                   *modelStore
	id                      SessionID
	writes                  []modelWrite
	latest                  map[string]*modelRow
	savepoints              map[int]int
	savedDeferred           []DeferredChanges
	waitsFor                *modelSession
	isFailed, isClosed      bool
	isActive, isInterrupted bool
	// isHung makes each call wait until the session closes.
	isHung bool
}

// recover ends all sessions and resolves the prepared parts and the early inserts, as the real store does.
func (m *modelStore) recover(segmentsToKeep []SegmentID) Decision {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, session := range m.sessions {
		session.isClosed = true
	}
	for part := range MaxLanes * 8 {
		m.committed.applyWrites(m.prepared[formatModelPart(m.decision, part)])
	}
	for position, keys := range m.earlyKeys {
		for _, key := range keys {
			if position > m.decision.Position {
				delete(m.committed, key)
				if holder := m.locks[key]; holder != nil && holder.id == PreparedHolder {
					segmentsToKeep = nil
				}
			}
		}
	}
	clear(m.earlyKeys)
	clear(m.prepared)
	clear(m.locks)
	m.sessions, m.keptSegments = nil, nil
	for id, holder := range m.segments {
		if slices.Contains(m.decidedSegments, id) {
			m.committed.applyWrites(holder.writes)
		} else if slices.Contains(segmentsToKeep, id) {
			m.keptSegments = append(m.keptSegments, id)
			_ = holder.truncateWrites(len(holder.writes)) // It takes the locks again.
			continue
		}
		delete(m.segments, id)
	}
	return m.decision
}

func formatModelPart(decision Decision, part int) string { return fmt.Sprint(decision.Position, part) }

func (s modelState) applyWrites(writes []modelWrite) {
	for _, write := range writes {
		if write.row == nil {
			delete(s, write.key)
		} else {
			s[write.key] = *write.row
		}
	}
}

func (m *modelStore) copyCommitted() modelState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.committed)
}

// delay requires the mutex, and releases it meanwhile.
func (m *modelStore) delay() {
	if m.maxDelay == 0 {
		return
	}
	duration := time.Duration(m.random.Int64N(int64(m.maxDelay))) >> m.random.IntN(8)
	m.mutex.Unlock()
	time.Sleep(duration)
	m.mutex.Lock()
}

func (m *modelStore) Connect(ctx context.Context) (Session, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delay()
	session := &modelSession{store: m, id: SessionID(len(m.sessions)), latest: map[string]*modelRow{}, savepoints: map[int]int{}}
	m.sessions = append(m.sessions, session)
	context.AfterFunc(ctx, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		session.isClosed = true
		m.changed.Broadcast()
	})
	return session, nil
}

func (m *modelStore) ListLockWaits(context.Context) (waits []LockWait, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, session := range m.sessions {
		if session.waitsFor != nil {
			waits = append(waits, LockWait{session.id, session.waitsFor.id})
		}
	}
	m.delay() // The answer can be outdated when it arrives.
	return waits, nil
}

func (m *modelStore) Interrupt(_ context.Context, id SessionID) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delay()
	m.sessions[id].isInterrupted = m.sessions[id].isActive
	m.changed.Broadcast()
	return nil
}

func (m *modelStore) Terminate(_ context.Context, id SessionID) error {
	return fmt.Errorf("session %d is the engine's own", id)
}

func (m *modelStore) ListKeptSegments() []SegmentID                 { return m.keptSegments }
func (m *modelStore) ListProcesses() []SessionID                    { return nil }
func (m *modelStore) MeasureActivity([]SessionID) watchdog.Activity { return watchdog.Activity{} }
func (m *modelStore) MeasureCheckpoint() watchdog.Activity          { return watchdog.Activity{} }
func (m *modelStore) ReadSuspension(SessionID) (watchdog.Suspension, bool) {
	return watchdog.Suspension{}, false
}
func (m *modelStore) HasLightweightLockWait() bool { return false }
func (m *modelStore) ResumeStopped() int           { return 0 }

// RunCheckpoint blocks, as it does if a hung backend holds a page lock.
func (m *modelStore) RunCheckpoint(ctx context.Context) error {
	m.checkpointCount.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

// runCall wraps the effect of one call with delays, interrupts and crashes.
func (s *modelSession) runCall(isRollback bool, effect func() error) error {
	m := s.store
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delay()
	s.isActive = true
	for s.isHung && !s.isClosed {
		m.changed.Wait()
	}
	m.delay()
	m.crashAfter--
	isCrash := m.crashAfter == 0
	var err error
	switch {
	case s.isClosed || isCrash && m.random.IntN(2) == 0:
	case s.isFailed && !isRollback:
		panic("a failed transaction received a call other than a rollback")
	case s.isInterrupted:
		err = errInterrupted
	default:
		err = effect()
	}
	s.isActive, s.isInterrupted, s.isFailed = false, false, err != nil
	m.delay()
	if s.isClosed = s.isClosed || isCrash; s.isClosed {
		return errCrashed
	}
	return err
}

func (s *modelSession) ID() SessionID { return s.id }

func (s *modelSession) IsBroken() bool {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	return s.isClosed
}

func (s *modelSession) readRow(key string) *modelRow {
	if row, isOwn := s.latest[key]; isOwn {
		return row
	}
	if row, exists := s.store.committed[key]; exists {
		return &row
	}
	return nil
}

func (s *modelSession) waitForLock(key string) error {
	defer func() { s.waitsFor = nil }()
	for s.waitsFor = s.store.locks[key]; s.store.isFrozen || s.waitsFor != nil && s.waitsFor != s; s.waitsFor = s.store.locks[key] {
		if s.isInterrupted || s.isClosed {
			return errInterrupted
		}
		s.store.changed.Wait()
	}
	return nil
}

// writeRow requires that the row exists, or does not, and passes it to update.
func (s *modelSession) writeRow(key string, mustExist bool, update func(old *modelRow) *modelRow) error {
	// Another transaction's uncommitted insert is invisible to an update, but blocks an insert.
	if !mustExist || s.readRow(key) != nil {
		if err := s.waitForLock(key); err != nil {
			return err
		}
	}
	old := s.readRow(key)
	if (old != nil) != mustExist {
		return fmt.Errorf("%w: key %s, existence expected: %t", rowset.ErrMismatch, key, mustExist)
	}
	row := update(old)
	s.store.writeCount++
	s.writes, s.latest[key], s.store.locks[key] = append(s.writes, modelWrite{key, row}), row, s
	return nil
}

func (s *modelSession) applyRow(kind rowset.Kind, row rowset.Row) error {
	key := string(change.Value(row.Key).Data())
	values, _ := row.Values.Split(nil)
	var removed *modelRow
	remove := func(old *modelRow) *modelRow { removed = old; return nil }
	update := func(old *modelRow) *modelRow {
		if values[2].IsUnchanged() {
			return &modelRow{string(values[1].Data()), old.toast}
		}
		return &modelRow{string(values[1].Data()), string(values[2].Data())}
	}
	switch kind {
	case rowset.Delete:
		return s.writeRow(key, true, remove)
	case rowset.Move:
		if err := s.writeRow(key, true, remove); err != nil {
			return err
		}
		return s.writeRow(string(values[0].Data()), false, func(*modelRow) *modelRow { return update(removed) })
	}
	return s.writeRow(key, kind == rowset.Update, update)
}

func (s *modelSession) Apply(_ context.Context, operations []rowset.Operation) error {
	return s.runCall(false, func() error {
		for _, operation := range operations {
			for _, row := range operation.Rows {
				if err := s.applyRow(operation.Kind, row); err != nil {
					return err
				}
			}
		}
		if s.store.onApply != nil {
			s.store.onApply()
		}
		return nil
	})
}

func (s *modelSession) Truncate(ctx context.Context, _ *rowset.Table, barrier func(context.Context) error) error {
	return errors.Join(barrier(ctx), s.runCall(false, func() error {
		keys := slices.Concat(slices.Collect(maps.Keys(s.store.locks)), slices.Collect(maps.Keys(s.store.committed)))
		slices.Sort(keys)
		for _, key := range keys {
			if err := s.waitForLock(key); err != nil {
				return err
			}
			s.writes, s.latest[key], s.store.locks[key] = append(s.writes, modelWrite{key: key}), nil, s
		}
		return nil
	}))
}

func (s *modelSession) ChangeSchema(context.Context, []byte, func(context.Context) error) error {
	return s.runCall(false, func() error { return nil })
}

// LoadCatalog sometimes returns a new definition, which restarts the open streams.
func (s *modelSession) LoadCatalog(_ context.Context, previous rowset.Catalog) (catalog rowset.Catalog, err error) {
	err = s.runCall(false, func() error {
		if catalog = previous; previous == nil || !s.store.isCatalogStable && s.store.random.IntN(2) == 0 {
			catalog = rowset.Catalog{modelTableID: new(*modelTable)}
		}
		return nil
	})
	return catalog, err
}

// truncateWrites keeps the first count writes and releases the other locks.
func (s *modelSession) truncateWrites(count int) error {
	for _, write := range s.writes {
		delete(s.store.locks, write.key)
	}
	s.writes, s.latest = s.writes[:count:count], map[string]*modelRow{}
	for _, write := range s.writes {
		s.latest[write.key], s.store.locks[write.key] = write.row, s
	}
	s.store.changed.Broadcast()
	return nil
}

func (s *modelSession) endTransaction() error {
	writerCount := 0
	for _, session := range s.store.sessions {
		writerCount += min(len(session.writes), 1)
	}
	s.store.peakTransactions = max(s.store.peakTransactions, writerCount)
	clear(s.savepoints)
	s.savedDeferred = nil
	return s.truncateWrites(0)
}

func (s *modelSession) SetSavepoint(_ context.Context, number int) error {
	return s.runCall(false, func() error { s.savepoints[number] = len(s.writes); return nil })
}

func (s *modelSession) RollBackToSavepoint(_ context.Context, number int) error {
	return s.runCall(true, func() error {
		count, exists := s.savepoints[number]
		if !exists {
			return fmt.Errorf("savepoint %d does not exist", number)
		}
		maps.DeleteFunc(s.savepoints, func(other, _ int) bool { return other > number })
		return s.truncateWrites(count)
	})
}

func (s *modelSession) RollBack(context.Context) error { return s.runCall(true, s.endTransaction) }

func (s *modelSession) Prepare(_ context.Context, decision Decision, part int) error {
	return s.runCall(false, func() error {
		s.store.prepared[formatModelPart(decision, part)] = s.writes
		return nil
	})
}

func (s *modelSession) CommitInserts(_ context.Context, inserts []EarlyInsert) error {
	return s.runCall(false, func() error {
		keys := map[change.Position][]string{}
		for _, insert := range inserts {
			for _, row := range insert.Rows {
				if err := s.applyRow(rowset.Insert, row); err != nil {
					return err
				}
				keys[insert.Position] = append(keys[insert.Position], string(change.Value(row.Key).Data()))
			}
		}
		for position, own := range keys {
			s.store.earlyKeys[position] = append(s.store.earlyKeys[position], own...)
		}
		s.store.committed.applyWrites(s.writes)
		return s.endTransaction()
	})
}

func (s *modelSession) Commit(_ context.Context, decision Decision, segments ...SegmentID) error {
	return s.runCall(false, func() error {
		s.store.committed.applyWrites(s.writes)
		s.store.decision, s.store.decidedSegments = decision, segments
		if len(s.store.deferred) > 0 {
			return errors.New("a decision precedes the deferred changes of an earlier one")
		}
		for _, saved := range s.savedDeferred {
			s.store.deferred[saved.Segment] = saved.Changes
		}
		return s.endTransaction()
	})
}

func (s *modelSession) CommitPrepared(_ context.Context, decision Decision, part int) error {
	return s.runCall(false, func() error {
		s.store.committed.applyWrites(s.store.prepared[formatModelPart(decision, part)])
		delete(s.store.prepared, formatModelPart(decision, part))
		return s.endTransaction()
	})
}

func (s *modelSession) PrepareSegment(context.Context) (id SegmentID, _ error) {
	err := s.runCall(false, func() error {
		m, holder := s.store, &modelSession{store: s.store, id: PreparedHolder, writes: s.writes}
		err := errors.Join(s.endTransaction(), holder.truncateWrites(len(holder.writes)))
		m.segmentCount++
		id = SegmentID(fmt.Sprint(m.segmentCount))
		m.segments[id] = holder
		m.peakSegments = max(m.peakSegments, len(m.segments))
		return err
	})
	return id, err
}

func (s *modelSession) endSegment(id SegmentID, isCommit bool) error {
	return s.runCall(false, func() error {
		holder := s.store.segments[id]
		if holder == nil || len(s.writes)+len(s.savepoints) > 0 || isCommit != slices.Contains(s.store.decidedSegments, id) {
			return fmt.Errorf("cannot end segment %s (commit: %t): it is unknown, the decision differs, or the session has a transaction", id, isCommit)
		}
		if isCommit {
			s.store.committed.applyWrites(holder.writes)
		}
		delete(s.store.segments, id)
		return holder.truncateWrites(0)
	})
}

func (s *modelSession) CommitSegment(_ context.Context, id SegmentID) error {
	return s.endSegment(id, true)
}

func (s *modelSession) RollBackSegment(_ context.Context, id SegmentID) error {
	return s.endSegment(id, false)
}

func (s *modelSession) SaveDeferred(_ context.Context, deferred []DeferredChanges) error {
	return s.runCall(false, func() error { s.savedDeferred = deferred; return nil })
}

func (s *modelSession) CommitDeferred(_ context.Context, id SegmentID) error {
	return s.runCall(false, func() error {
		if s.store.deferred[id] == nil || s.store.segments[id] != nil {
			return fmt.Errorf("segment %s has no deferred changes, or is still prepared", id)
		}
		delete(s.store.deferred, id)
		s.store.committed.applyWrites(s.writes)
		return s.endTransaction()
	})
}

func (s *modelSession) ListDeferred(context.Context) (deferred []DeferredChanges, _ error) {
	err := s.runCall(false, func() error {
		for _, id := range slices.Sorted(maps.Keys(s.store.deferred)) {
			deferred = append(deferred, DeferredChanges{id, s.store.deferred[id]})
		}
		return nil
	})
	return deferred, err
}
