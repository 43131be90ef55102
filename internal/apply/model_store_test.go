package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/watchdog"
)

// The model has modelTableCount tables with the columns key, value and toast. Their keys are the decimal numbers
// from (id-1)*keysPerTable on. Any other key of a modelState is an object of the catalog.
const (
	modelTableCount = 2
	keysPerTable    = 100_000
)

// The payload of a schema change is its kind, a table and the key of the object that it creates.
const (
	// createObject does not concern the table.
	createObject = "create"
	// lockTable needs all locks of the table.
	lockTable = "lock"
	// redefineTable also needs a barrier, and changes the version with which later rows are written.
	redefineTable = "redefine"
	// beginLoad empties the table, and makes apply skip it.
	beginLoad               = "load"
	endLoad, endKeylessLoad = "end", "end_keyless"
)

// dependencyPrefix, followed by the key of an object, is a value that can only be written where that object is visible.
const dependencyPrefix = "needs "

// findModelTable returns zero for an object of the catalog.
func findModelTable(key string) change.TableID {
	number, err := strconv.Atoi(key)
	if err != nil {
		return 0
	}
	return change.TableID(1 + number/keysPerTable)
}

// formatVersionKey returns the object whose value is the table's version.
func formatVersionKey(id change.TableID) string { return fmt.Sprint("version", id) }

var (
	errCrashed     = errors.New("injected crash")
	errConstraint  = errors.New("violates a constraint")
	errInterrupted = errors.New("statement interrupted")
)

// modelRow has the version that its table had when the row was written.
type modelRow struct{ value, toast, version string }

type modelState map[string]modelRow

// modelWrite locks its key until it is rolled back or committed. A nil row is a delete.
type modelWrite struct {
	key string
	row *modelRow
}

// modelStore has row locks, unique-key waits, table locks for truncation and schema changes, savepoints and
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
	// decision has no Pending. pending is that record.
	decision commit.Decision
	pending  [][]byte
	// segments holds each prepared transaction as a session that has its writes and its locks.
	segments                   map[commit.PreparedID]*modelSession
	segmentCount, peakSegments int
	// earlyKeys holds the keys of early inserts, with the positions of their slices.
	earlyKeys map[change.Position][]string
	sessions  []*modelSession
	locks     map[string]*modelSession
	// peakTransactions is the largest number of sessions that had written at one time.
	peakTransactions int
	// writeCount is the number of row writes, including those that were rolled back.
	writeCount        int
	checkpointCount   atomic.Int64
	shadows           []string
	installedRowCount int
	backlogs          []backlog.Record
}

func newModelStore(seed uint64, maxDelay time.Duration) *modelStore {
	store := &modelStore{
		random: rand.New(rand.NewPCG(seed, 1)), maxDelay: maxDelay,
		committed: modelState{}, locks: map[string]*modelSession{},
		earlyKeys: map[change.Position][]string{}, segments: map[commit.PreparedID]*modelSession{},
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
	waitsFor                *modelSession
	isFailed, isClosed      bool
	isActive, isInterrupted bool
	// isHung makes each call wait until the session closes.
	isHung bool
}

// endSessions rolls back all transactions that are not prepared, and returns the latest decision.
func (m *modelStore) endSessions() commit.Decision {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, session := range m.sessions {
		session.isClosed = true
	}
	m.sessions = nil
	maps.DeleteFunc(m.locks, func(_ string, holder *modelSession) bool { return holder.id != PreparedHolder })
	return m.decision
}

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
	if row != nil {
		if object, hasDependency := strings.CutPrefix(row.value, dependencyPrefix); hasDependency && s.readRow(object) == nil {
			return fmt.Errorf("key %s %w without %s", key, errConstraint, object)
		}
		row.version = s.readVersion(findModelTable(key))
	}
	s.store.writeCount++
	s.addWrite(key, row)
	return nil
}

func (s *modelSession) addWrite(key string, row *modelRow) {
	s.writes, s.latest[key], s.store.locks[key] = append(s.writes, modelWrite{key, row}), row, s
}

func (s *modelSession) readVersion(id change.TableID) string {
	if row := s.readRow(formatVersionKey(id)); row != nil {
		return row.value
	}
	return ""
}

func (s *modelSession) applyRow(table *rowset.Table, kind rowset.Kind, row rowset.Row) error {
	var prefix string
	if strings.HasPrefix(table.Name, hiddenPrefix) {
		prefix = table.Name
	}
	key := prefix + string(change.Value(row.Key).Data())
	values, _ := row.Values.Split(nil)
	var removed *modelRow
	remove := func(old *modelRow) *modelRow { removed = old; return nil }
	update := func(old *modelRow) *modelRow {
		if values[2].IsUnchanged() {
			return &modelRow{value: string(values[1].Data()), toast: old.toast}
		}
		return &modelRow{value: string(values[1].Data()), toast: string(values[2].Data())}
	}
	switch kind {
	case rowset.Delete:
		return s.writeRow(key, true, remove)
	case rowset.Move:
		if err := s.writeRow(key, true, remove); err != nil {
			return err
		}
		return s.writeRow(prefix+string(values[0].Data()), false, func(*modelRow) *modelRow { return update(removed) })
	}
	return s.writeRow(key, kind == rowset.Update, update)
}

func (s *modelSession) Apply(_ context.Context, operations []rowset.Operation) error {
	return s.runCall(false, func() error {
		for _, operation := range operations {
			for _, row := range operation.Rows {
				if err := s.applyRow(operation.Table, operation.Kind, row); errors.Is(err, errConstraint) {
					return &rowset.TableError{Table: operation.Table.ID, Err: err}
				} else if err != nil {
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

// lockTable locks every key of a table that has a row or a lock, and deletes the rows if isTruncated.
func (s *modelSession) lockTable(id change.TableID, isTruncated bool) error {
	keys := slices.Concat(slices.Collect(maps.Keys(s.store.locks)), slices.Collect(maps.Keys(s.store.committed)))
	slices.Sort(keys)
	for _, key := range slices.DeleteFunc(keys, func(key string) bool { return findModelTable(key) != id }) {
		if err := s.waitForLock(key); err != nil {
			return err
		}
		if isTruncated {
			s.addWrite(key, nil)
		} else {
			s.addWrite(key, s.readRow(key))
		}
	}
	return nil
}

func (s *modelSession) Truncate(ctx context.Context, table *rowset.Table, barrier change.Barrier) error {
	return errors.Join(barrier(ctx, change.BarrierScope{}), s.runCall(false, func() error { return s.lockTable(table.ID, true) }))
}

func parseModelPayload(payload []byte) (kind string, id change.TableID, object string) {
	if _, err := fmt.Sscan(string(payload), &kind, &id, &object); err != nil {
		panic(err)
	}
	return kind, id, object
}

func (s *modelSession) ChangeSchema(ctx context.Context, payload []byte, barrier change.Barrier) error {
	kind, id, object := parseModelPayload(payload)
	if kind == redefineTable {
		if err := barrier(ctx, change.BarrierScope{}); err != nil {
			return err
		}
	}
	return s.runCall(false, func() error {
		if s.readRow(object) != nil {
			return fmt.Errorf("%s exists already", object)
		}
		if s.addWrite(object, &modelRow{}); kind == createObject {
			return nil
		}
		if kind == redefineTable {
			s.addWrite(formatVersionKey(id), &modelRow{value: object})
		}
		if kind == beginLoad {
			s.addWrite(formatReasonKey(id), &modelRow{value: unloggedRows})
		}
		return s.lockTable(id, kind == beginLoad)
	})
}

// LoadCatalog sometimes needlessly returns a new definition, which restarts the open streams.
func (s *modelSession) LoadCatalog(_ context.Context, previous rowset.Catalog) (catalog rowset.Catalog, err error) {
	err = s.runCall(false, func() error {
		catalog = rowset.Catalog{}
		for id := change.TableID(1); id <= modelTableCount; id++ {
			if s.readRow(formatReasonKey(id)) != nil {
				continue
			}
			version := s.readVersion(id)
			if catalog[id] = previous[id]; catalog[id] == nil || catalog[id].Definition != version || !s.store.isCatalogStable && s.store.random.IntN(3) == 0 {
				catalog[id] = newModelTable(id, fmt.Sprint("table", id), version)
			}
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

func (s *modelSession) CommitInserts(_ context.Context, inserts []commit.EarlyInsert) error {
	return s.runCall(false, func() error {
		keys := map[change.Position][]string{}
		for _, insert := range inserts {
			for _, row := range insert.Rows {
				if err := s.applyRow(insert.Table, rowset.Insert, row); err != nil {
					return err
				}
				keys[insert.Position] = append(keys[insert.Position], string(change.Value(row.Key).Data()))
			}
		}
		for position, own := range keys {
			s.store.earlyKeys[position] = append(s.store.earlyKeys[position], own...)
		}
		return s.commitTransaction()
	})
}

func (s *modelSession) Prepare(context.Context) (id commit.PreparedID, _ error) {
	err := s.runCall(false, func() error {
		m, holder := s.store, &modelSession{store: s.store, id: PreparedHolder, writes: s.writes}
		err := errors.Join(s.endTransaction(), holder.truncateWrites(len(holder.writes)))
		m.segmentCount++
		id = commit.PreparedID(fmt.Sprint(m.segmentCount))
		m.segments[id] = holder
		m.peakSegments = max(m.peakSegments, len(m.segments))
		return err
	})
	return id, err
}

func (s *modelSession) endSegment(id commit.PreparedID, isCommit bool) error {
	return s.runCall(false, func() error {
		holder := s.store.segments[id]
		if holder == nil || len(s.writes)+len(s.savepoints) > 0 || isCommit != slices.Contains(s.store.decision.PreparedIDs, id) {
			return fmt.Errorf("cannot end segment %s (commit: %t): it is unknown, the decision differs, or the session has a transaction", id, isCommit)
		}
		if isCommit {
			s.store.committed.applyWrites(holder.writes)
		}
		delete(s.store.segments, id)
		return holder.truncateWrites(0)
	})
}

func (s *modelSession) CommitPrepared(_ context.Context, id commit.PreparedID) error {
	return s.endSegment(id, true)
}

func (s *modelSession) RollBackPrepared(_ context.Context, id commit.PreparedID) error {
	return s.endSegment(id, false)
}

func (s *modelSession) commitTransaction() error {
	s.store.committed.applyWrites(s.writes)
	return s.endTransaction()
}

func (s *modelSession) CommitDecision(_ context.Context, decision commit.Decision) error {
	return s.runCall(false, func() error {
		m := s.store
		if m.pending != nil || slices.ContainsFunc(m.decision.PreparedIDs, func(id commit.PreparedID) bool { return m.segments[id] != nil }) {
			return errors.New("a decision precedes the completion of an earlier one")
		}
		if decision.Pending != nil {
			for block, err := range decision.Pending {
				if m.pending = append(m.pending, block); err != nil {
					return err
				}
			}
		}
		decision.Pending = nil
		m.decision = decision
		return s.commitTransaction()
	})
}

func (s *modelSession) CommitPending(context.Context) error {
	return s.runCall(false, func() error {
		if s.store.pending == nil {
			return errors.New("no changes are pending")
		}
		s.store.pending = nil
		return s.commitTransaction()
	})
}

func (s *modelSession) ReadDecision(context.Context) (decision commit.Decision, _ error) {
	err := s.runCall(false, func() error {
		decision = s.store.decision
		if pending := s.store.pending; pending != nil {
			decision.Pending = func(yield func([]byte, error) bool) { yield(slices.Concat(pending...), nil) }
		}
		return nil
	})
	return decision, err
}

func (s *modelSession) ListPrepared(context.Context) (ids []commit.PreparedID, _ error) {
	err := s.runCall(false, func() error { ids = slices.Sorted(maps.Keys(s.store.segments)); return nil })
	return ids, err
}

func (s *modelSession) UndoEarlyInserts(_ context.Context, decided change.Position, mayWait bool) (lockErr error) {
	if err := s.runCall(false, func() error {
		for position, keys := range s.store.earlyKeys {
			for index := 0; index < len(keys) && position > decided; index++ {
				if s.store.locks[keys[index]] != nil && !mayWait {
					lockErr = commit.ErrLocked
					return s.endTransaction()
				}
				if err := s.writeRow(keys[index], true, func(*modelRow) *modelRow { return nil }); err != nil {
					return err
				}
			}
		}
		clear(s.store.earlyKeys)
		return s.commitTransaction()
	}); err != nil {
		return err
	}
	return lockErr
}
