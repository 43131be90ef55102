package seed

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/pgclient"
	"slipstream/internal/rangeset"
	"slipstream/internal/scheduling"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
	"slipstream/internal/sqltext"
)

const (
	// One query on the source names at most this many keys, and about this many bytes of keys. A gateway accepts 16 MiB.
	maxBatchKeys     = 20_000
	maxBatchKeyBytes = 2 << 20
	binaryCopyHeader = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"
)

// errUnrepairable means that a table's copy has to start again, because the rows that have changed since its earlier snapshot are unknown.
var errUnrepairable = errors.New("the rows of an earlier snapshot cannot be brought up to date")

// keyColumn is a column of the key by which a repair finds rows.
type keyColumn struct {
	// Index is that in a tuple.
	Index int
	// TypeName is that of its base type, and empty unless that has exact text and an equality operator in pg_catalog.
	TypeName string
}

const keyColumnsSQL = `
SELECT coalesce(array_position($2::text[], name) - 1, -1), coalesce((
	WITH RECURSIVE base(oid, depth) AS (
		SELECT atttypid, 0 FROM pg_attribute WHERE attrelid = $1 AND attname = name::name
		UNION ALL SELECT typbasetype, depth + 1 FROM base JOIN pg_type USING (oid) WHERE typtype = 'd')
	SELECT format_type(oid, -1) FROM base JOIN pg_type USING (oid) WHERE typtype = 'e' AND depth = 0 OR oid = ANY (
		'{int2,int4,int8,oid,numeric,bool,text,varchar,bpchar,bytea,uuid,date,time,timestamp,timestamptz,inet,cidr,macaddr}'::regtype[])), '')
FROM unnest($3::text[]) WITH ORDINALITY listed(name, ordinal) ORDER BY ordinal`

// loadRepairKey returns nil unless the table has a key that a repair can use.
func loadRepairKey(ctx context.Context, store *pgx.Conn, table tablestate.Table) ([]keyColumn, error) {
	key, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[keyColumn], keyColumnsSQL, table.StoreOID, table.Columns, table.KeyColumns)
	if len(key) == 0 || slices.ContainsFunc(key, func(column keyColumn) bool { return column.Index < 0 || column.TypeName == "" }) {
		return nil, err
	}
	return key, err
}

// repairTable advances the table's position to that of the present snapshot. It deletes each key that the log has in between, and copies
// the present rows of those keys. It can be repeated after a crash. A seed's table has no index yet, so its repairs go to a side table: see merge.go.
func (l *loader) repairTable(ctx context.Context, table *tableLoad) error {
	if table.position == l.snapshot.Position {
		return nil
	}
	stopMonitor := l.monitorRelays(ctx, table.position)
	defer stopMonitor()
	// A repair writes the record itself, so the seed's state has to name this snapshot first.
	if err := l.recorder.flushIfUsed(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	var changeCount int64
	err := useStore(ctx, l.config, l.database, func(keys *pgx.Conn) error {
		encoder, err := l.collectChangedKeys(ctx, keys, table)
		if stopMonitor(); err != nil {
			return err
		}
		if changeCount = encoder.changeCount; changeCount > 0 {
			if err := l.replaceChangedRows(ctx, keys, table, min(maxBatchKeys, 1+maxBatchKeyBytes/encoder.maxKeyBytes), changeCount); err != nil {
				return err
			}
		}
		_, err = keys.Exec(ctx, "UPDATE slipstream.copy_progress SET position = $2 WHERE id = $1", uint32(table.ID), int64(l.snapshot.Position))
		return err
	})
	if errors.Is(err, change.ErrGap) {
		return fmt.Errorf("%w: %w", errUnrepairable, err)
	} else if err != nil {
		return fmt.Errorf("update the rows of table %s that were copied at %s: %w", table.QualifiedName(), table.position, err)
	}
	l.config.Logger.Info("updated the rows of an earlier snapshot", "table", table.FormatName(), "from", table.position, "to", l.snapshot.Position,
		"changes", changeCount, "duration", time.Since(startTime).Round(time.Millisecond))
	table.position = l.snapshot.Position
	return nil
}

// replaceChangedRows follows collectChangedKeys. No range of the table is running.
func (l *loader) replaceChangedRows(ctx context.Context, keys *pgx.Conn, table *tableLoad, batchSize int, changeCount int64) error {
	copiedBlocks := table.getCopiedBlocks()
	if !l.isLive {
		if err := prepareSideTables(ctx, keys, table); err != nil {
			return err
		}
		copiedBlocks, table.isRecordedByRange, table.writesSideTable = rangeset.Set[int64]{allBlocks}, true, true
		defer func() { table.isRecordedByRange, table.writesSideTable = false, false }()
	}
	var sums checkSums
	if err := l.writeAtomically(ctx, keys, table, func(target copyTarget) (err error) {
		sums, err = deleteRows(ctx, target, table, "pg_temp.changed_keys")
		return err
	}); err != nil {
		return err
	}
	table.addWritten(emptyRange, sums)
	crashpoint.Pass(crashpoint.MidRepair)

	conditions := make(chan string)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(conditions)
		return visitKeyConditions(ctx, keys, table, copiedBlocks, batchSize, func(condition string) error {
			select {
			case conditions <- condition:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	for range min(maxCopyWorkers, scheduling.GetCount(), int(changeCount)/batchSize+1) {
		group.Go(func() error {
			return l.useWorkerConnections(ctx, func(reader *scan.Reader, store *pgx.Conn) error {
				for condition := range conditions {
					if err := l.copyRange(ctx, reader, store, rangeTask{table: table, blocks: scan.BlockRange{Condition: condition}}); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// listKeyNames returns the quoted names of the key's columns in the table, and in the temporary table changed_keys.
func (t *tableLoad) listKeyNames() (names, temporaryNames []string) {
	for index, column := range t.repairKey {
		names, temporaryNames = append(names, sqltext.QuoteIdentifier(t.Columns[column.Index])), append(temporaryNames, fmt.Sprint("key_", index))
	}
	return names, temporaryNames
}

// collectChangedKeys fills the temporary table changed_keys.
func (l *loader) collectChangedKeys(ctx context.Context, keys *pgx.Conn, table *tableLoad) (*keyEncoder, error) {
	projection, err := tablestate.LoadProjection(ctx, keys, table.Table.Table)
	if err != nil {
		return nil, err
	}
	values, temporaryNames := table.listKeyNames()
	for index, column := range table.repairKey {
		values[index] += "::" + column.TypeName + " AS " + temporaryNames[index]
	}
	if _, err := keys.Exec(ctx, fmt.Sprintf("CREATE TABLE pg_temp.changed_keys AS SELECT %s FROM ONLY %s WITH NO DATA", strings.Join(values, ", "), table.QualifiedName())); err != nil {
		return nil, err
	}
	// A live table's record outlasts only the changes that keep the indexes of the key's columns. Those differ by layout after a generated column.
	acceptsAnyLayout := l.isLive && (projection == nil || !slices.ContainsFunc(table.repairKey, func(column keyColumn) bool {
		return slices.Contains(projection.IsGenerated[:column.Index+1], true)
	}))
	input, output := io.Pipe()
	encoder := &keyEncoder{table: table, projection: projection, acceptsAnyLayout: acceptsAnyLayout, output: bufio.NewWriterSize(output, pipeBlockBytes)}
	logCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	logResult := make(chan error, 1)
	go func() {
		_, _ = encoder.output.WriteString(binaryCopyHeader) // Flush returns the error.
		err := l.config.VisitChanges(logCtx, l.snapshot.History, table.position, l.snapshot.Position, encoder.addChange)
		if err == nil {
			err = encoder.output.Flush()
		}
		logResult <- err
		output.CloseWithError(err)
	}()
	_, writeErr := newRowCopier(keys)(ctx, input, "pg_temp.changed_keys", true)
	cancel()
	input.CloseWithError(context.Canceled)
	if err := <-logResult; err != nil && !errors.Is(err, context.Canceled) {
		return nil, err
	} else if pgclient.IsRowFailure(writeErr) { // An enum label can be uncommitted.
		return nil, fmt.Errorf("%w: %w", errUnrepairable, writeErr)
	}
	return encoder, writeErr
}

// keyEncoder writes the keys of a table's row changes as the rows of a binary COPY.
type keyEncoder struct {
	table            *tableLoad
	projection       *change.Projection
	acceptsAnyLayout bool
	output           *bufio.Writer
	changeCount      int64
	maxKeyBytes      int
	row              []byte
	// oldValues and newValues are those of the present change.
	oldValues, newValues []change.Value
}

func (e *keyEncoder) addChange(c *change.Change) (err error) {
	switch {
	case c.Op == change.OpSchema && description.RequestsCopy(c.Payload, []change.TableID{e.table.ID}):
		return fmt.Errorf("%w: the log has a request to copy it", errUnrepairable)
	case c.Op == change.OpSchema || c.Table != e.table.ID:
		return nil
	case c.Op == change.OpTruncate: // A peer can apply it without a new file.
		return fmt.Errorf("%w: it has been truncated", errUnrepairable)
	}
	if c = e.projection.Apply(c); e.table.repairKey == nil {
		return fmt.Errorf("%w: it has been written, and has no key of a supported type", errUnrepairable)
	} else if c.Layout != e.table.Layout && !e.acceptsAnyLayout {
		return fmt.Errorf("%w: the log has a row of layout %d, expected %d", errUnrepairable, c.Layout, e.table.Layout)
	}
	if e.oldValues, err = c.Old.Split(e.oldValues[:0]); err != nil {
		return err
	}
	if e.newValues, err = c.New.Split(e.newValues[:0]); err != nil {
		return err
	}
	e.changeCount++
	return errors.Join(e.writeKey(e.oldValues), e.writeKey(e.newValues))
}

func (e *keyEncoder) writeKey(values []change.Value) error {
	if len(values) == 0 {
		return nil
	}
	e.row = binary.BigEndian.AppendUint16(e.row[:0], uint16(len(e.table.repairKey)))
	for _, column := range e.table.repairKey {
		switch {
		case column.Index < len(values) && !values[column.Index].IsUnchanged():
			e.row = append(e.row, values[column.Index]...)
		case column.Index < len(e.oldValues):
			e.row = append(e.row, e.oldValues[column.Index]...)
		default:
			return fmt.Errorf("%w: a row of the log lacks its key", errUnrepairable)
		}
	}
	e.maxKeyBytes = max(e.maxKeyBytes, len(e.row))
	_, err := e.output.Write(e.row)
	return err
}

// deleteRows deletes the target's rows whose keys are in the relation keys. It returns the negative of their sums, which it has added to the table's record.
func deleteRows(ctx context.Context, target copyTarget, table *tableLoad, keys string) (sums checkSums, err error) {
	if target.Revision != table.Revision {
		return sums, scan.ErrTableChanged
	}
	names, _ := table.listKeyNames()
	modified := target.listModifiedColumns(table)
	returned := strings.Join(slices.Concat([]string{"true AS slipstream_is_deleted"}, table.GeneratedColumns, modified), ", ")
	if _, err := target.conn.Exec(ctx, fmt.Sprintf(`ANALYZE %[1]s; SET LOCAL work_mem = '256MB'; CREATE TEMPORARY TABLE deleted_rows ON COMMIT DROP
		AS WITH deleted AS (DELETE FROM ONLY %[2]s WHERE (%[3]s) IN (TABLE %[1]s) RETURNING %[4]s) TABLE deleted`,
		keys, target.QualifiedName(), strings.Join(names, ", "), returned)); err != nil {
		return sums, err
	}
	if len(table.GeneratedColumns) > 0 {
		sums.Generated, err = pgclient.QueryValue[uint64](ctx, target.conn, "SELECT "+formatHashSum(table.GeneratedColumns)+" FROM pg_temp.deleted_rows")
	}
	if err == nil && table.fieldSum.Load() != 0 && len(modified) > 0 { // The sum can be that of a dropped column.
		sums.Fields, err = target.hashFields(ctx, "pg_temp.deleted_rows", modified)
	}
	if sums = (checkSums{-sums.Generated, -sums.Fields}); err != nil {
		return sums, err
	}
	return sums, addToRecord(ctx, target.conn, table.ID, emptyRange, sums)
}

// visitKeyConditions divides changed_keys into conditions for the source, which select each row of those blocks at most once.
func visitKeyConditions(ctx context.Context, keys *pgx.Conn, table *tableLoad, copied rangeset.Set[int64], batchSize int, visit func(condition string) error) error {
	names, temporaryNames := table.listKeyNames()
	var aggregates, bounds []string
	for _, name := range temporaryNames {
		aggregates = append(aggregates, "array_agg("+name+")::text")
	}
	var blockCondition string
	if copied.CountMissing(allBlocks) > 0 {
		for _, blocks := range copied {
			bounds = append(bounds, fmt.Sprintf("[%d,%d)", blocks.Start, blocks.End))
		}
		// The planner must use the key's index, and not scan these blocks.
		blockCondition = " AND (ctid::text::point)[0]::int8 <@ '{" + strings.Join(bounds, ",") + "}'::int8multirange"
	}
	rows, _ := keys.Query(ctx, fmt.Sprintf(`SELECT ARRAY[%s] FROM (SELECT *, row_number() OVER () / %d AS batch
		FROM (SELECT DISTINCT * FROM pg_temp.changed_keys ORDER BY 1) sorted) numbered GROUP BY batch`, strings.Join(aggregates, ", "), batchSize))
	var arrays []string
	_, err := pgx.ForEachRow(rows, []any{&arrays}, func() error {
		for index, column := range table.repairKey {
			arrays[index] = sqltext.QuoteLiteral(arrays[index]) + "::" + column.TypeName + "[]"
		}
		if len(names) == 1 {
			return visit(names[0] + " = ANY (" + arrays[0] + ")" + blockCondition)
		}
		return visit(fmt.Sprintf("(%s) IN (SELECT * FROM unnest(%s))%s", strings.Join(names, ", "), strings.Join(arrays, ", "), blockCondition))
	})
	return err
}
