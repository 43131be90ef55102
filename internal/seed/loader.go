package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
	"slipstream/internal/rangeset"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/heap"
	"slipstream/internal/seed/scan"
)

const (
	// workersPerRange is the number of copy workers for each Config.RangeBytes of data.
	workersPerRange = 4
	// tablesPerReader is the number of tables for which describeTables opens another connection.
	tablesPerReader = 50
	// stepWorkDivisor is how many times faster than a table's copy an index build or a vacuum is
	// assumed to be, for the estimate of the remaining time.
	stepWorkDivisor = 4
)

// loader copies tables from a snapshot into empty tables of the store. Copy workers take block
// ranges in physical order. As soon as a table's last range is in, its indexes are built,
// while other tables are still being copied.
type loader struct {
	config          Config
	database        string
	source          *source
	snapshot        *scan.Snapshot
	isFromPrimary   bool
	indexStatements map[change.TableID][]string
	extensionTables []change.TableID
	// isLive means that apply is running on the store, and may rename a table at any time.
	isLive bool
	// isLaterSnapshot is set if a seed has its definitions from an earlier snapshot.
	isLaterSnapshot bool
	// recorder and openLaterSource are nil for a table copy, and for a seed that cannot be resumed.
	recorder        *recorder
	openLaterSource func(context.Context) (*source, error)
	hasPrepared     bool
	// abort ends load with the error.
	abort context.CancelCauseFunc
}

func newLoader(config Config, database string, opened *source) *loader {
	l := &loader{config: config, database: database}
	l.setSource(opened)
	return l
}

func (l *loader) setSource(opened *source) {
	l.source, l.snapshot, l.isFromPrimary = opened, opened.snapshot, opened.name == primarySourceName
}

type tableLoad struct {
	*scan.Table
	stage      stage
	sourceName string
	// position is that of copyRecord.
	position change.Position
	// sourceVersion is empty for a table that is too small to be resumed. Otherwise repairKey is the result of loadRepairKey.
	sourceVersion string
	repairKey     []keyColumn
	// isRecordedByRange is set if each transaction that writes rows also updates the table's record.
	isRecordedByRange bool
	// isResumed is set if the table has rows of an earlier snapshot, and writesSideTable during its repair in a seed.
	isResumed, writesSideTable bool
	// hasDeferredChecks is set by finishCopy.
	hasDeferredChecks bool
	// hasBegun is set once a worker has taken a range, and isPaused if ranges are left for the next snapshot.
	hasBegun, isPaused bool
	remainingRanges    atomic.Int64
	isChanged          atomic.Bool
	// generatedSum is the result of formatHashSum on the source, for the ranges that have been copied.
	generatedSum atomic.Uint64
	// mayHaveNaNPoint and mayHaveSolid are set once a copied row can have a value for which scan.Reader's HasNaNPoint or HasSolid holds.
	mayHaveNaNPoint, mayHaveSolid atomic.Bool
	// mayHaveLossyValue is set once a copied row can have a value with a typemod.Loss.
	mayHaveLossyValue atomic.Bool
	// hasViolatedModifier is set after errViolatedModifier.
	hasViolatedModifier atomic.Bool
	// valueRefusal is set by searchChangedValues.
	valueRefusal atomic.Pointer[string]
	// fieldSum is the total of the fieldHashers of those ranges.
	fieldSum atomic.Uint64
	// sourceRowCount is set by countSourceRows.
	sourceRowCount *int64
	// frozen is nil if each range commits by itself.
	frozen *heap.Writer
	// needsRetry is set if the copy has to start again, and hasRejectedRange if the reason is a row that needs copyRange's special treatment.
	needsRetry, hasRejectedRange atomic.Bool
	// hasFailedRange is set after an error that ends the loader.
	hasFailedRange atomic.Bool

	// pieceMutex is shared by the running ranges, and held exclusively by endPiece.
	pieceMutex sync.RWMutex
	// blocksMutex guards the next two fields while ranges are running.
	blocksMutex  sync.Mutex
	copiedBlocks rangeset.Set[int64]
	pieceStart   time.Time
}

func (t *tableLoad) isCopied() bool { return t.stage == stageCopied || t.stage == stageFinished }

// runUnlessChanged skips step for a table whose copy has been given up, and gives it up after scan.ErrTableChanged.
// On a later snapshot of a seed, a schema change can explain any rejected statement.
func (l *loader) runUnlessChanged(table *tableLoad, step func() error) error {
	if table.isChanged.Load() {
		return nil
	}
	err := step()
	if errors.Is(err, scan.ErrTableChanged) || l.isLaterSnapshot && pgclient.IsRowFailure(err) {
		if !errors.Is(err, scan.ErrTableChanged) {
			l.config.Logger.Warn("a table may have been altered since the seed began", "table", table.FormatName(), "error", err)
		}
		table.isChanged.Store(true)
		return nil
	}
	return err
}

type rangeTask struct {
	table  *tableLoad
	blocks scan.BlockRange
	// exact is nil, except in copyRangeExactly.
	exact *scan.Table
}

// loadResult lists the tables that a loader has not completed.
type loadResult struct {
	// changed are those that the source has changed meanwhile, and paused those that need another snapshot.
	changed, paused []tablestate.Table
}

// load closes each snapshot as soon as it has read the last row from it.
func (l *loader) load(ctx context.Context, tables []tablestate.Table) (result loadResult, err error) {
	ctx, l.abort = context.WithCancelCause(ctx)
	defer l.abort(nil)
	var ended []*tableLoad
	// A table is sent to copied once, so a copy worker never waits for an index build.
	copied, isFinished := make(chan *tableLoad, len(tables)), make(chan struct{})
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if ended, result.paused, err = l.copyFromSnapshots(groupCtx, tables, copied); err == nil {
			l.config.Progress.setPhase(phaseIndexing)
			close(copied)
		}
		return err
	})
	group.Go(func() error {
		defer close(isFinished)
		if l.config.OmitsFinishing {
			return nil
		}
		return l.finishTables(groupCtx, copied)
	})
	if l.recorder != nil {
		group.Go(func() error { return l.recorder.run(groupCtx, isFinished) })
	}
	if err := group.Wait(); err != nil {
		return result, cmp.Or(context.Cause(ctx), err)
	}
	for _, load := range ended {
		if load.isChanged.Load() {
			result.changed = append(result.changed, load.Table.Table)
		}
	}
	return result, l.recorder.flushIfUsed(ctx)
}

// copyFromSnapshots leaves tables paused only without openLaterSource. The others have been sent to copied, or were finished before.
func (l *loader) copyFromSnapshots(ctx context.Context, tables []tablestate.Table, copied chan<- *tableLoad) (ended []*tableLoad, paused []tablestate.Table, _ error) {
	for {
		var loads []*tableLoad
		err := l.snapshot.RunMonitored(ctx, func(ctx context.Context) (err error) {
			if loads, err = l.prepareTables(ctx, tables); err != nil {
				return err
			}
			return l.copyTables(ctx, loads, copied)
		})
		if l.snapshot.Close(); err != nil {
			return nil, nil, err
		}
		tables = nil
		for _, load := range loads {
			if load.isPaused {
				tables = append(tables, load.Table.Table)
			} else {
				ended = append(ended, load)
			}
		}
		if len(tables) == 0 || l.openLaterSource == nil {
			return ended, tables, nil
		}
		if err := l.recorder.flush(ctx); err != nil {
			return nil, nil, err
		}
		// A repair needs the log. Without this wait it would hold the next snapshot for as long as no relay answers.
		if err := l.config.VisitChanges(ctx, l.snapshot.History, l.snapshot.Position, l.snapshot.Position, func(*change.Change) error { return nil }); err != nil {
			return nil, nil, err
		}
		opened, err := l.openLaterSource(ctx)
		if err != nil {
			return nil, nil, err
		}
		if !l.isLaterSnapshot { // Once it is set, completeTable can be reading it.
			l.isLaterSnapshot = true
		}
		l.setSource(opened)
		l.recorder.setSnapshot(opened.snapshot)
	}
}

func (l *loader) copyTables(ctx context.Context, loads []*tableLoad, copied chan<- *tableLoad) (err error) {
	for _, load := range loads {
		if load.stage == stageCopied {
			copied <- load
		}
	}
	for phase, remaining := range l.splitIntoPhases(slices.DeleteFunc(slices.Clone(loads), (*tableLoad).isCopied)) {
		// Other tables can depend on those of extensions, so a seed has all of these at its first position.
		var deadline time.Time
		if phase > 0 && (l.recorder != nil || l.isLive) && l.config.VisitChanges != nil {
			if deadline = time.Now().Add(l.config.MaxSnapshotAge); l.recorder != nil {
				l.recorder.isEnabled.Store(true)
			}
		}
		for len(remaining) > 0 {
			if err := l.copyRanges(ctx, remaining, deadline, copied); err != nil {
				return err
			}
			if remaining, err = l.restartAbortedLoads(ctx, remaining); err != nil {
				return err
			}
		}
	}
	if l.recorder != nil {
		return l.recorder.checkTypes(ctx, true)
	}
	return l.snapshot.CheckTypes(ctx)
}

// splitIntoPhases returns the loads of extensionTables, and then the others.
func (l *loader) splitIntoPhases(loads []*tableLoad) [2][]*tableLoad {
	var members, others []*tableLoad
	for _, load := range loads {
		if slices.Contains(l.extensionTables, load.ID) {
			members = append(members, load)
		} else {
			others = append(others, load)
		}
	}
	return [2][]*tableLoad{members, others}
}

func (l *loader) connectStore(ctx context.Context) (*pgx.Conn, error) {
	return connectStore(ctx, l.config, l.database)
}

// describeTables uses several connections for a large schema, because each table takes three round trips.
func (l *loader) describeTables(ctx context.Context, tables []tablestate.Table) ([]*tableLoad, error) {
	loads, readerCount := make([]*tableLoad, len(tables)), min(1+len(tables)/tablesPerReader, maxCopyWorkers)
	group, readCtx := errgroup.WithContext(ctx)
	for firstIndex := range readerCount {
		group.Go(func() error {
			reader, err := l.snapshot.OpenReader(readCtx)
			if err != nil {
				return err
			}
			defer reader.Close()
			for index := firstIndex; index < len(tables) && err == nil; index += readerCount {
				loads[index], err = l.describeTable(readCtx, reader, tables[index])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	described := make([]*scan.Table, len(loads))
	for index, load := range loads {
		described[index] = load.Table
	}
	// An empty table of the primary is not read, so this is the only check that it was not truncated after the snapshot.
	return loads, l.snapshot.VisitChangedTables(ctx, described, func(index int) { loads[index].isChanged.Store(true) })
}

func (l *loader) describeTable(ctx context.Context, reader *scan.Reader, table tablestate.Table) (load *tableLoad, err error) {
	load = &tableLoad{sourceName: l.source.name}
	load.Table, err = reader.Describe(ctx, table, l.config.RangeBytes)
	isReplaced := l.source.tableOIDs != nil && (errors.Is(err, pgx.ErrNoRows) || err == nil && load.SourceOID != l.source.tableOIDs[table.ID])
	if isReplaced || errors.Is(err, scan.ErrTableChanged) || l.isLaterSnapshot && pgclient.IsRowFailure(err) {
		load.Table, err = &scan.Table{Table: table, Ranges: []scan.BlockRange{{}}}, nil
		load.isChanged.Store(true)
	} else if err == nil {
		if load.FollowsRevisions = l.isLive; len(load.Ranges) > 1 && l.config.VisitChanges != nil {
			load.sourceVersion, err = reader.ReadStorageVersion(ctx, load.Table)
		}
	}
	return load, err
}

func (l *loader) prepareTables(ctx context.Context, tables []tablestate.Table) ([]*tableLoad, error) {
	loads, err := l.describeTables(ctx, tables)
	if err != nil {
		return nil, err
	}
	store, err := l.connectStore(ctx)
	if err != nil {
		return nil, err
	}
	defer primary.Close(store)

	if err := l.compareColumns(ctx, store, loads); err != nil {
		return nil, err
	}
	earlier, err := l.loadEarlierWork(ctx, store, listIDs(tables))
	if err != nil {
		return nil, err
	}
	var totalBytes, missingBytes, totalWork int64
	for _, load := range loads {
		if err := l.prepareTable(ctx, store, load, earlier); err != nil {
			return nil, fmt.Errorf("prepare table %s: %w", load.QualifiedName(), err)
		}
		if totalBytes += load.Statistics.TotalBytes; load.stage != stageFinished {
			totalWork += int64(len(l.indexStatements[load.ID])+1) * load.getStepWork()
		}
		if !load.isCopied() {
			missingBytes += load.countMissingBytes()
		}
	}
	if !l.hasPrepared {
		l.config.Progress.startCopy(totalBytes, missingBytes, missingBytes+totalWork)
	}
	l.hasPrepared = true
	return loads, l.checkFreeSpace(loads)
}

func (t *tableLoad) getStepWork() int64 { return t.Statistics.HeapBytes / stepWorkDivisor }

// taskQueue hands out ranges in order.
type taskQueue struct {
	// deadline, unless it is zero, is the time after which only the tables that cannot pause are continued.
	deadline time.Time
	mutex    sync.Mutex
	tasks    []rangeTask
	hasBegun bool
}

func (q *taskQueue) takeTask() (task rangeTask, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isExpired := q.hasBegun && !q.deadline.IsZero() && time.Now().After(q.deadline)
	for len(q.tasks) > 0 {
		task, q.tasks = q.tasks[0], q.tasks[1:]
		if table := task.table; !isExpired || table.hasBegun && !table.canPause() {
			table.hasBegun, q.hasBegun = true, true
			return task, true
		}
	}
	return task, false
}

func (l *loader) copyRanges(ctx context.Context, loads []*tableLoad, deadline time.Time, copied chan<- *tableLoad) error {
	queue := taskQueue{deadline: deadline}
	var totalBytes int64
	// The largest table goes first, because its index builds take longest.
	slices.SortStableFunc(loads, func(a, b *tableLoad) int { return cmp.Compare(b.Statistics.TotalBytes, a.Statistics.TotalBytes) })
	for _, load := range loads {
		missing := load.listMissingRanges()
		totalBytes += load.Statistics.TotalBytes
		load.remainingRanges.Store(int64(len(missing)))
		if load.frozen != nil {
			defer load.frozen.Close()
		}
		for _, blocks := range missing {
			queue.tasks = append(queue.tasks, rangeTask{table: load, blocks: blocks})
		}
	}
	if l.isLive && len(queue.tasks) > len(loads) {
		defer l.startEarlyFreeze(ctx, loads)()
	}
	group, workerCtx := errgroup.WithContext(ctx)
	for range min(len(queue.tasks), l.countCopyWorkers(), int(totalBytes*workersPerRange/l.config.RangeBytes)+1) {
		group.Go(func() error { return l.runCopyWorker(workerCtx, &queue, copied) })
	}
	err := group.Wait()
	for _, load := range loads {
		if err == nil && load.remainingRanges.Load() > 0 {
			err = l.pauseTable(ctx, load, copied)
		}
	}
	return err
}

func (l *loader) useWorkerConnections(ctx context.Context, use func(*scan.Reader, *pgx.Conn) error) error {
	reader, err := l.snapshot.OpenReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	return useStore(ctx, l.config, l.database, func(store *pgx.Conn) error { return use(reader, store) })
}

func (l *loader) runCopyWorker(ctx context.Context, queue *taskQueue, copied chan<- *tableLoad) error {
	return l.useWorkerConnections(ctx, func(reader *scan.Reader, store *pgx.Conn) error {
		for task, isFound := queue.takeTask(); isFound; task, isFound = queue.takeTask() {
			table := task.table
			table.pieceMutex.RLock()
			err := l.runUnlessChanged(table, func() error { return l.copyRange(ctx, reader, store, task) })
			if err != nil {
				table.hasFailedRange.Store(true)
			}
			if table.pieceMutex.RUnlock(); err != nil {
				return err
			}
			crashpoint.Pass(crashpoint.AfterRange)
			if err := l.endPieceIfDue(table); err != nil {
				return err
			}
			if table.remainingRanges.Add(-1) == 0 {
				if err := l.finishCopy(ctx, reader, store, table, copied); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// finishCopy follows the last range of a table.
func (l *loader) finishCopy(ctx context.Context, reader *scan.Reader, store *pgx.Conn, table *tableLoad, copied chan<- *tableLoad) error {
	if table.frozen != nil {
		table.frozen.Close()
	}
	if table.needsRetry.Load() {
		return nil
	}
	table.hasDeferredChecks = l.canDeferChecks(table)
	if err := l.runUnlessChanged(table, func() error {
		if err := l.refuseChangedValue(ctx, store, table); err != nil {
			return err
		}
		if err := l.countSourceRows(ctx, reader, table); err != nil || table.hasDeferredChecks {
			return err
		}
		return l.completeRows(ctx, store, table)
	}); err != nil {
		return err
	}
	// Its indexes are built during the next check, whose refusal waits for them.
	if copied <- table; table.hasDeferredChecks {
		return nil
	}
	return l.runUnlessChanged(table, func() error {
		err := l.checkModifiedValues(ctx, reader, store, table)
		if err == nil {
			l.recordCopy(table)
		}
		return err
	})
}

// recordCopy follows the last check of a table.
func (l *loader) recordCopy(table *tableLoad) {
	record := table.newRecord(stageCopied)
	record.isSynchronous = table.isResumed || len(table.Ranges) > 1
	l.recorder.add(record)
}

// refuseChangedValue returns nil unless searchChangedValues has found a value.
func (l *loader) refuseChangedValue(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	if reason := table.valueRefusal.Load(); reason != nil {
		return l.refuseTable(ctx, store, table.Table, tablestate.CauseValue, *reason)
	}
	return nil
}

// restartAbortedLoads returns the loads that have to start again.
func (l *loader) restartAbortedLoads(ctx context.Context, loads []*tableLoad) (aborted []*tableLoad, err error) {
	for _, load := range loads {
		if load.needsRetry.Swap(false) && err == nil {
			aborted = append(aborted, load)
			err = useStore(ctx, l.config, l.database, func(store *pgx.Conn) error { return l.startTable(ctx, store, load, true) })
		}
	}
	return aborted, err
}

// writeRange calls copyRows, which returns the sum of its fieldHasher. The range counts as copied only together with its checks.
func (l *loader) writeRange(ctx context.Context, reader *scan.Reader, store *pgx.Conn, task rangeTask, copyRows func(copyTarget) (uint64, error)) error {
	table := task.table
	var sums checkSums
	err := l.writeAtomically(ctx, store, table, func(target copyTarget) (err error) {
		if sums.Fields, err = copyRows(target); err != nil {
			return err
		}
		if err := searchChangedValues(ctx, reader, task); err != nil {
			return err
		}
		if sums.Generated, err = sumGeneratedValues(ctx, reader, task); err != nil || !table.isRecordedByRange {
			return err
		}
		if table.valueRefusal.Load() != nil {
			_, err = target.conn.Exec(ctx, deleteRecordSQL, uint32(table.ID))
			return err
		}
		return addToRecord(ctx, target.conn, table.ID, task.blocks, sums)
	})
	if err == nil {
		table.addWritten(task.blocks, sums)
	} else if errors.Is(err, errViolatedModifier) {
		table.hasViolatedModifier.Store(true)
		return l.writeRange(ctx, reader, store, task, copyRows)
	}
	return err
}

// copyRange refuses a table that has a value which cannot be transferred, so that the other tables can be.
func (l *loader) copyRange(ctx context.Context, reader *scan.Reader, store *pgx.Conn, task rangeTask) error {
	table := task.table.Table
	// A peer shows its present catalog only once it has published it. Until then, only a read reveals that it has truncated the table.
	isEmpty := table.Statistics.HeapBytes == 0 && l.isFromPrimary
	if isEmpty || task.blocks == emptyRange || task.table.needsRetry.Load() {
		return nil
	}
	err := l.writeRange(ctx, reader, store, task, func(target copyTarget) (uint64, error) { return l.copyRangeByRow(ctx, reader, target, task, true) })
	if task.table.frozen != nil {
		return l.handleFrozenFailure(task.table, err)
	}
	if pgclient.IsOversizedRow(err) {
		err = l.writeRange(ctx, reader, store, task, func(target copyTarget) (uint64, error) {
			return 0, l.copyRangeByColumn(ctx, reader, target, task, true)
		})
	}
	if isRejectedValue(err) {
		err = l.repeatRejectedRange(ctx, reader, store, task, err)
	}
	switch err = l.copyRangeExactly(ctx, reader, store, task, err); {
	case err == nil:
		return nil
	case pgclient.IsOversizedRow(err):
		return l.refuseTable(ctx, store, table, tablestate.CauseValue, "a row is too large to be copied: "+err.Error())
	case schema.IsPartitionViolation(err):
		return l.refuseTable(ctx, store, table, tablestate.CausePartitionViolation, err.Error())
	case !isRejectedValue(err) && !isUnsendableValue(err) && !errors.Is(err, scan.ErrTableUnreadable) || !l.isFromPrimary:
		return err // The attempt after a peer's failure reads the primary.
	}
	// A concurrent ALTER TYPE explains the failure, and does not outlast the snapshot.
	if err := l.snapshot.CheckTypes(ctx); err != nil {
		return err
	}
	if isRejectedValue(err) {
		return l.refuseTable(ctx, store, table, tablestate.CauseValue, "PostgreSQL cannot receive one of its values: "+err.Error())
	}
	if errors.Is(err, scan.ErrTableUnreadable) {
		return l.refuseTable(ctx, store, table, tablestate.CauseValue, err.Error()+"; correct that, and then run slipstream resync")
	}
	return l.refuseTable(ctx, store, table, tablestate.CauseValue, "the primary cannot send its rows: "+err.Error())
}

// isRejectedValue reports whether a receive function or an index's expression may be the cause of err.
func isRejectedValue(err error) bool {
	_, isRejected := schema.AsRejectedRow(err)
	return isRejected && !pgclient.IsRejectedEntry(err) && !schema.IsPartitionViolation(err) && !schema.IsOutdatedName(err)
}

// isUnsendableValue reports whether the source has failed to read a table for another reason than a name, a privilege or its own state.
func isUnsendableValue(err error) bool {
	serverError, _ := errors.AsType[*pgconn.PgError](err)
	_, isWriteError := schema.AsRejectedRow(err)
	return !isWriteError && pgclient.IsRowFailure(err) && !slices.Contains([]string{"3F", "42", "55", "72"}, serverError.Code[:2])
}

// repeatRejectedRange follows the failure err. It copies the range without the indexes that can be its cause, and then as
// text: some input functions accept a value that the type's receive function rejects, such as an empty oidvector.
func (l *loader) repeatRejectedRange(ctx context.Context, reader *scan.Reader, store *pgx.Conn, task rangeTask, err error) error {
	table := task.table.Table
	copyAgain := func(allowsBinary bool) error {
		return l.writeRange(ctx, reader, store, task, func(target copyTarget) (uint64, error) {
			return l.copyRangeByRow(ctx, reader, target, task, allowsBinary)
		})
	}
	// The last round is for an index that the copy of another range has retired. A seed builds its indexes later.
	for hasRetiredIndex := l.isLive; hasRetiredIndex && isRejectedValue(err); err = copyAgain(true) {
		cause, _ := errors.AsType[*pgconn.PgError](err)
		if err := l.writeTable(ctx, store, table, func(target copyTarget) (err error) {
			hasRetiredIndex, err = schema.RetireSuspectIndexes(ctx, target.conn, table.ID, cause)
			return err
		}); err != nil {
			return err
		}
	}
	if isRejectedValue(err) && !pgclient.IsOversizedRow(err) {
		return copyAgain(false)
	}
	return err
}

// refuseTable makes the table unreplicated, and returns scan.ErrTableChanged to end its copy.
func (l *loader) refuseTable(ctx context.Context, store *pgx.Conn, table *scan.Table, cause tablestate.Cause, detail string) error {
	if l.isLaterSnapshot { // The store's definitions can be the cause, so a table copy decides.
		l.config.Logger.Warn("a table may have been altered since the seed began", "table", table.FormatName(), "error", cause.Describe(detail))
		return scan.ErrTableChanged
	}
	l.config.Logger.Warn("a table cannot be copied", "table", table.FormatName(), "reason", cause.Describe(detail))
	refuse := func(target copyTarget) error { return schema.RefuseTable(ctx, target.conn, table.ID, cause, detail) }
	return cmp.Or(l.writeTable(ctx, store, table, refuse), scan.ErrTableChanged)
}

func (l *loader) copyRangeByRow(ctx context.Context, reader *scan.Reader, target copyTarget, task rangeTask, allowsBinary bool) (fieldSum uint64, _ error) {
	table := task.table
	destination := target.QualifiedName()
	if len(target.Columns) > 0 {
		destination += " (" + (&scan.Table{Table: target.Table}).ColumnList() + ")"
	}
	selectList, isBinary := table.FormatSelectList()
	if isBinary = isBinary && allowsBinary; !isBinary && slices.Contains(table.HasInexactText, true) {
		return 0, l.copyRangeByColumn(ctx, reader, target, task, allowsBinary)
	}
	selectList, err := target.appendAddedColumns(selectList, table.Table, isBinary)
	if err != nil {
		return 0, err
	}
	copyRows, detector, err := target.chooseRowCopier(ctx, table, isBinary)
	if err != nil {
		return 0, err
	}
	lossDetector, err := target.newLossDetector(ctx, table, isBinary)
	if err != nil {
		return 0, err
	}
	hasher := l.newFieldHasher(table, isBinary)
	rowCount, err := transferRows(ctx, reader, copyRows, task, selectList, destination, isBinary, hasher, detector, lossDetector)
	if detector.isFound && !errors.Is(err, scan.ErrTableChanged) {
		return 0, errViolatedModifier
	} else if err == nil {
		l.config.Progress.addCopied(task.blocks.Bytes, rowCount)
	}
	return hasher.sum, err
}

// rowCopier writes the data of a COPY to target, which is a table of the store with an optional column list.
type rowCopier func(ctx context.Context, input io.Reader, target string, isBinary bool) (pgconn.CommandTag, error)

func newRowCopier(store *pgx.Conn) rowCopier {
	return func(ctx context.Context, input io.Reader, target string, isBinary bool) (pgconn.CommandTag, error) {
		return store.PgConn().CopyFrom(ctx, input, "COPY "+target+" FROM STDIN "+scan.FormatCopyOptions(isBinary))
	}
}

// transferRows copies selectList of the task's rows to target, and writes each row to observers.
func transferRows(ctx context.Context, reader *scan.Reader, copyRows rowCopier, task rangeTask, selectList, target string, isBinary bool, observers ...io.Writer) (rowCount int64, err error) {
	table := task.table
	pipe := newBufferedPipe()
	readResult := make(chan error, 1)
	go func() {
		err := reader.CopyRange(ctx, task.getScannedTable(), task.blocks, selectList, isBinary, io.MultiWriter(append(observers, shapeDetector{table, isBinary}, pipe)...))
		pipe.closeWrite(err)
		readResult <- err
	}()
	tag, writeErr := copyRows(ctx, pipe, target, isBinary)
	// If the store rejected the rows, the read still has to finish: a changed table explains the rejection.
	_, _ = io.Copy(io.Discard, pipe)
	if err := <-readResult; err != nil {
		return 0, err
	}
	if writeErr != nil {
		return 0, fmt.Errorf("write table %s to the store: %w", table.QualifiedName(), schema.ClassifyWriteError(table.ID, writeErr))
	}
	return tag.RowsAffected(), nil
}
