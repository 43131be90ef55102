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

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/pgclient"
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

// repairTable gives the table the rows that the present snapshot has in its copied blocks. It deletes each key that the
// log has since the earliest snapshot, and copies the present rows of those keys. It can be repeated after a crash.
func (l *loader) repairTable(ctx context.Context, reader *scan.Reader, store *pgx.Conn, table *tableLoad) error {
	if table.position == l.snapshot.Position {
		return nil
	}
	startTime := time.Now()
	var changeCount int64
	err := useStore(ctx, l.config, l.database, func(keys *pgx.Conn) error {
		encoder, err := l.collectChangedKeys(ctx, keys, table)
		if err != nil || encoder.changeCount == 0 {
			return err
		}
		if err := l.deleteChangedRows(ctx, keys, table); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.MidRepair)
		changeCount = encoder.changeCount
		return visitKeyConditions(ctx, keys, table, min(maxBatchKeys, 1+maxBatchKeyBytes/encoder.maxKeyBytes), func(condition string) error {
			return l.copyRange(ctx, reader, store, rangeTask{table: table, blocks: scan.BlockRange{Condition: condition}})
		})
	})
	if errors.Is(err, change.ErrGap) {
		return fmt.Errorf("%w: %w", errUnrepairable, err)
	} else if err != nil {
		return fmt.Errorf("update the rows of table %s that were copied at %s: %w", table.QualifiedName(), table.position, err)
	}
	l.config.Logger.Info("updated the rows of an earlier snapshot", "table", table.FormatName(), "from", table.position, "to", l.snapshot.Position,
		"changes", changeCount, "duration", time.Since(startTime).Round(time.Millisecond))
	table.position = l.snapshot.Position
	_, err = store.Exec(ctx, "UPDATE slipstream.copy_progress SET position = $2 WHERE id = $1", uint32(table.ID), int64(table.position))
	return err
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
	input, output := io.Pipe()
	encoder := &keyEncoder{table: table, projection: projection, output: bufio.NewWriterSize(output, pipeBlockBytes)}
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
	table       *tableLoad
	projection  *change.Projection
	output      *bufio.Writer
	changeCount int64
	maxKeyBytes int
	row         []byte
	// oldValues and newValues are those of the present change.
	oldValues, newValues []change.Value
}

func (e *keyEncoder) addChange(c *change.Change) (err error) {
	// A truncation that precedes the snapshot has changed the source's file.
	if c.ChangesCatalog() || c.Table != e.table.ID {
		return nil
	}
	if c = e.projection.Apply(c); e.table.repairKey == nil {
		return fmt.Errorf("%w: it has been written, and has no key of a supported type", errUnrepairable)
	} else if c.Layout != e.table.Layout {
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

// deleteChangedRows deletes the rows of changed_keys, and subtracts their values from the table's sums.
func (l *loader) deleteChangedRows(ctx context.Context, keys *pgx.Conn, table *tableLoad) error {
	var sums checkSums
	err := l.writeAtomically(ctx, keys, table, func(target copyTarget) (err error) {
		if target.Revision != table.Revision {
			return scan.ErrTableChanged
		}
		names, _ := table.listKeyNames()
		modified := target.listModifiedColumns(table)
		returned := strings.Join(slices.Concat([]string{"true AS slipstream_is_deleted"}, table.GeneratedColumns, modified), ", ")
		if _, err := target.conn.Exec(ctx, fmt.Sprintf(`ANALYZE pg_temp.changed_keys; SET LOCAL work_mem = '256MB';
			CREATE TABLE pg_temp.deleted_rows AS WITH deleted AS (DELETE FROM ONLY %s WHERE (%s) IN (TABLE pg_temp.changed_keys) RETURNING %s) TABLE deleted`,
			target.QualifiedName(), strings.Join(names, ", "), returned)); err != nil {
			return err
		}
		if len(table.GeneratedColumns) > 0 {
			sums.Generated, err = pgclient.QueryValue[uint64](ctx, target.conn, "SELECT "+formatHashSum(table.GeneratedColumns)+" FROM pg_temp.deleted_rows")
		}
		if err == nil && table.fieldSum.Load() != 0 {
			sums.Fields, err = target.hashFields(ctx, "pg_temp.deleted_rows", modified)
		}
		if sums = (checkSums{-sums.Generated, -sums.Fields}); err != nil {
			return err
		}
		return addToRecord(ctx, target.conn, table.ID, emptyRange, sums)
	})
	if err == nil {
		table.addWritten(emptyRange, sums)
	}
	return err
}

// visitKeyConditions divides changed_keys into conditions for the source, which select each row of the copied blocks at most once.
func visitKeyConditions(ctx context.Context, keys *pgx.Conn, table *tableLoad, batchSize int, visit func(condition string) error) error {
	names, temporaryNames := table.listKeyNames()
	var aggregates, bounds []string
	for _, name := range temporaryNames {
		aggregates = append(aggregates, "array_agg("+name+")::text")
	}
	var blockCondition string
	if copied := table.getCopiedBlocks(); copied.CountMissing(allBlocks) > 0 {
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
