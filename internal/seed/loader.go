package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
	"slipstream/internal/scheduling"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

const (
	maxCopyWorkers = 8
	maxStepWorkers = 4
	// tablesPerReader is the number of tables for which describeTables opens another connection.
	tablesPerReader = 50
	// stepWorkDivisor is how many times faster than a table's copy an index build or a vacuum is
	// assumed to be, for the estimate of the remaining time.
	stepWorkDivisor = 2
)

// loader copies tables from a snapshot into empty tables of the store. Copy workers take block
// ranges in physical order. As soon as a table's last range is in, its indexes are built,
// while other tables are still being copied.
type loader struct {
	config          Config
	database        string
	snapshot        *scan.Snapshot
	isFromPrimary   bool
	indexStatements map[change.TableID][]string
	extensionTables []change.TableID
	// isLive means that apply is running on the store, and may rename a table at any time.
	isLive bool
	// sourceOIDs is set with isLive. It reveals a name that means another table on the source.
	sourceOIDs map[change.TableID]uint32
}

type tableLoad struct {
	*scan.Table
	remainingRanges atomic.Int64
	isChanged       atomic.Bool
	// generatedSum is the result of formatHashSum on the source, for the ranges that have been copied.
	generatedSum atomic.Uint64
	// mayHaveNaNPoint and mayHaveSolid are set once a copied row can have a value for which scan.Reader's HasNaNPoint or HasSolid holds.
	mayHaveNaNPoint, mayHaveSolid atomic.Bool
	// valueRefusal is set by searchChangedValues.
	valueRefusal atomic.Pointer[string]
	// fieldSum is the total of the fieldHashers of those ranges.
	fieldSum atomic.Uint64
	// frozen is nil if each range commits by itself.
	frozen *frozenWriter
	// needsRetry is set once frozen has rolled back for a row that needs copyRange's special treatment.
	needsRetry atomic.Bool
}

// runUnlessChanged skips step for a table whose copy has been given up, and gives it up after scan.ErrTableChanged.
func (t *tableLoad) runUnlessChanged(step func() error) error {
	if t.isChanged.Load() {
		return nil
	}
	err := step()
	if errors.Is(err, scan.ErrTableChanged) {
		t.isChanged.Store(true)
		return nil
	}
	return err
}

type rangeTask struct {
	table  *tableLoad
	blocks scan.BlockRange
}

// load closes the snapshot as soon as every row is copied. It returns the tables that it
// skipped because the source changed them meanwhile.
func (l *loader) load(ctx context.Context, tables []tablestate.Table) (changed []tablestate.Table, err error) {
	var loads []*tableLoad
	// A table is sent to copied once, so a copy worker never waits for an index build.
	copied := make(chan *tableLoad, len(tables))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer l.snapshot.Close()
		defer close(copied)
		return l.snapshot.RunMonitored(ctx, func(ctx context.Context) (err error) {
			if loads, err = l.prepareTables(ctx, tables); err != nil {
				return err
			}
			for _, remaining := range l.splitIntoPhases(loads) {
				for ; len(remaining) > 0; remaining = resetAbortedLoads(remaining) {
					if err := l.copyRanges(ctx, remaining, copied); err != nil {
						return err
					}
				}
			}
			l.config.Progress.setPhase(phaseIndexing)
			return l.snapshot.CheckTypes(ctx)
		})
	})
	group.Go(func() error { return l.finishTables(ctx, copied) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, load := range loads {
		if load.isChanged.Load() {
			changed = append(changed, load.Table.Table)
		}
	}
	return changed, nil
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
	// An empty table is not read, so this is the only check that it was not truncated after the snapshot.
	return loads, l.snapshot.VisitChangedTables(ctx, described, func(index int) { loads[index].isChanged.Store(true) })
}

func (l *loader) describeTable(ctx context.Context, reader *scan.Reader, table tablestate.Table) (load *tableLoad, err error) {
	load = &tableLoad{}
	load.Table, err = reader.Describe(ctx, table)
	isReplaced := l.isLive && (errors.Is(err, pgx.ErrNoRows) || err == nil && load.SourceOID != l.sourceOIDs[table.ID])
	if isReplaced || errors.Is(err, scan.ErrTableChanged) {
		load.Table, err = &scan.Table{Table: table, Ranges: []scan.BlockRange{{}}}, nil
		load.isChanged.Store(true)
	} else if err == nil {
		load.FollowsRevisions = l.isLive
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

	var totalBytes, totalWork int64
	for _, load := range loads {
		if err := load.runUnlessChanged(func() error { return l.prepareTable(ctx, store, load.Table) }); err != nil {
			return nil, fmt.Errorf("prepare table %s: %w", load.QualifiedName(), err)
		}
		_, isBinary := load.FormatSelectList()
		if !l.isLive && load.Statistics.TotalBytes >= minFrozenBytes && (isBinary || !slices.Contains(load.HasInexactText, true)) {
			load.frozen = &frozenWriter{connect: l.connectStore, tableName: load.QualifiedName()}
		}
		totalBytes += load.Statistics.TotalBytes
		totalWork += load.Statistics.TotalBytes + int64(len(l.indexStatements[load.ID])+1)*load.getStepWork()
	}
	l.config.Progress.startCopy(totalBytes, totalWork)
	return loads, nil
}

func (l *loader) prepareTable(ctx context.Context, store *pgx.Conn, table *scan.Table) error {
	return l.writeTable(ctx, store, table, func(target copyTarget) error {
		if l.isLive {
			// The timeout keeps a reader of the replica from prolonging the snapshot on the primary.
			if _, err := target.conn.Exec(ctx, "SET LOCAL lock_timeout = '10s'; TRUNCATE ONLY "+target.QualifiedName()); err != nil {
				return fmt.Errorf("remove its old rows, which a client's older transaction may still be reading: %w", err)
			}
		}
		if l.config.PrepareTable == nil {
			return nil
		}
		return l.config.PrepareTable(ctx, target.conn, target.Table, table.Statistics)
	})
}

func (t *tableLoad) getStepWork() int64 { return t.Statistics.HeapBytes / stepWorkDivisor }

func (l *loader) copyRanges(ctx context.Context, loads []*tableLoad, copied chan<- *tableLoad) error {
	var tasks []rangeTask
	var totalBytes int64
	// The largest table goes first, because its index builds take longest.
	slices.SortStableFunc(loads, func(a, b *tableLoad) int { return cmp.Compare(b.Statistics.TotalBytes, a.Statistics.TotalBytes) })
	for _, load := range loads {
		totalBytes += load.Statistics.TotalBytes
		load.remainingRanges.Store(int64(len(load.Ranges)))
		if load.frozen != nil {
			defer load.frozen.close()
		}
		for _, blocks := range load.Ranges {
			tasks = append(tasks, rangeTask{load, blocks})
		}
	}
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(len(tasks), maxCopyWorkers, scheduling.GetCount(), int(totalBytes>>22)+1) {
		group.Go(func() error {
			reader, err := l.snapshot.OpenReader(ctx)
			if err != nil {
				return err
			}
			defer reader.Close()
			return useStore(ctx, l.config, l.database, func(store *pgx.Conn) error {
				for index := nextIndex.Add(1) - 1; index < int64(len(tasks)); index = nextIndex.Add(1) - 1 {
					task := tasks[index]
					if err := task.table.runUnlessChanged(func() error { return l.copyRange(ctx, reader, store, task) }); err != nil {
						return err
					}
					if task.table.remainingRanges.Add(-1) == 0 {
						if err := l.finishCopy(ctx, reader, store, task.table, copied); err != nil {
							return err
						}
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// finishCopy follows the last range of a table.
func (l *loader) finishCopy(ctx context.Context, reader *scan.Reader, store *pgx.Conn, table *tableLoad, copied chan<- *tableLoad) error {
	if table.needsRetry.Load() {
		table.frozen.close()
		return nil
	}
	if table.frozen != nil {
		err := table.runUnlessChanged(func() error { return table.frozen.commit(ctx) })
		if table.frozen.close(); err != nil {
			return fmt.Errorf("commit the rows of table %s: %w", table.QualifiedName(), err)
		}
	}
	if err := table.runUnlessChanged(func() error {
		if reason := table.valueRefusal.Load(); reason != nil {
			return l.refuseTable(ctx, store, table.Table, tablestate.CauseValue, *reason)
		}
		return l.checkGeneratedValues(ctx, store, table)
	}); err != nil {
		return err
	}
	copied <- table // Its indexes are built during the next check, whose refusal waits for them.
	return table.runUnlessChanged(func() error { return l.checkModifiedValues(ctx, reader, store, table) })
}

// resetAbortedLoads returns the loads that have to start again, without a frozenWriter.
func resetAbortedLoads(loads []*tableLoad) (aborted []*tableLoad) {
	for _, load := range loads {
		if load.needsRetry.Swap(false) {
			load.frozen, aborted = nil, append(aborted, load)
			load.generatedSum.Store(0)
			load.fieldSum.Store(0)
		}
	}
	return aborted
}

// copyRange refuses a table that has a value which cannot be transferred, so that the other tables can be.
func (l *loader) copyRange(ctx context.Context, reader *scan.Reader, store *pgx.Conn, task rangeTask) error {
	table := task.table.Table
	if table.Statistics.HeapBytes == 0 || task.table.needsRetry.Load() {
		return nil
	}
	err := l.writeTable(ctx, store, table, func(target copyTarget) error { return l.copyRangeByRow(ctx, reader, target, task, true) })
	if task.table.frozen != nil && (pgclient.IsRowFailure(err) || errors.Is(err, errLoadAborted)) {
		task.table.needsRetry.Store(true)
		return nil
	}
	if pgclient.IsOversizedRow(err) {
		err = l.writeTable(ctx, store, table, func(target copyTarget) error { return l.copyRangeByColumn(ctx, reader, target, task, true) })
	}
	if isRejectedValue(err) {
		err = l.repeatRejectedRange(ctx, reader, store, task, err)
	}
	if err == nil {
		err = cmp.Or(searchChangedValues(ctx, reader, task), addGeneratedValues(ctx, reader, task))
	}
	switch {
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
		return l.writeTable(ctx, store, table, func(target copyTarget) error { return l.copyRangeByRow(ctx, reader, target, task, allowsBinary) })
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
	l.config.Logger.Warn("a table cannot be copied", "table", table.FormatName(), "reason", cause.Describe(detail))
	refuse := func(target copyTarget) error { return schema.RefuseTable(ctx, target.conn, table.ID, cause, detail) }
	return cmp.Or(l.writeTable(ctx, store, table, refuse), scan.ErrTableChanged)
}

func (l *loader) copyRangeByRow(ctx context.Context, reader *scan.Reader, target copyTarget, task rangeTask, allowsBinary bool) error {
	table := task.table
	destination := target.QualifiedName()
	if len(target.Columns) > 0 {
		destination += " (" + (&scan.Table{Table: target.Table}).ColumnList() + ")"
	}
	selectList, isBinary := table.FormatSelectList()
	if isBinary = isBinary && allowsBinary; !isBinary && slices.Contains(table.HasInexactText, true) {
		return l.copyRangeByColumn(ctx, reader, target, task, allowsBinary)
	}
	selectList, err := target.appendAddedColumns(selectList, table.Table, isBinary)
	if err != nil {
		return err
	}
	copyRows := newRowCopier(target.conn)
	if table.frozen != nil {
		copyRows = table.frozen.copyRows
	}
	hasher := l.newFieldHasher(table, isBinary)
	rowCount, err := transferRows(ctx, reader, copyRows, task, selectList, destination, isBinary, hasher)
	if err == nil {
		table.fieldSum.Add(hasher.sum)
		l.config.Progress.addCopied(task.blocks.Bytes, rowCount)
	}
	return err
}

// rowCopier writes the data of a COPY to target, which is a table of the store with an optional column list.
type rowCopier func(ctx context.Context, input io.Reader, target string, isBinary bool) (pgconn.CommandTag, error)

func newRowCopier(store *pgx.Conn) rowCopier {
	return func(ctx context.Context, input io.Reader, target string, isBinary bool) (pgconn.CommandTag, error) {
		return store.PgConn().CopyFrom(ctx, input, formatCopyFrom(target, isBinary))
	}
}

func formatCopyFrom(target string, isBinary bool, otherOptions ...string) string {
	return "COPY " + target + " FROM STDIN " + scan.FormatCopyOptions(isBinary, otherOptions...)
}

// transferRows copies selectList of the task's rows to target, and writes each row to observers.
func transferRows(ctx context.Context, reader *scan.Reader, copyRows rowCopier, task rangeTask, selectList, target string, isBinary bool, observers ...io.Writer) (rowCount int64, err error) {
	table := task.table
	pipe := newBufferedPipe()
	readResult := make(chan error, 1)
	go func() {
		err := reader.CopyRange(ctx, table.Table, task.blocks, selectList, isBinary, io.MultiWriter(append(observers, shapeDetector{table, isBinary}, pipe)...))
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
