package seed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/seed/scan"
	"slipstream/internal/store/typemod"
)

// COPY applies a column's type modifier, which the source's values can violate: see package typemod. The temporary tables of a heap.Writer
// have no modifiers. Other ranges go through such a table once one of them has had such a value.

// errViolatedModifier means that COPY has converted a value of the range, or could do so undetected. The range has to be rolled back and copied again.
var errViolatedModifier = errors.New("a value violates the type modifier of its column")

const removeModifiersSQL = `
WITH removed AS (
	UPDATE pg_attribute a SET atttypmod = -1 FROM pg_attribute earlier
	WHERE earlier.attrelid = $1::text::regclass AND earlier.atttypmod >= 0 AND a.attrelid = earlier.attrelid AND a.attnum = earlier.attnum
	RETURNING format('UPDATE pg_attribute SET atttypmod = %s WHERE attrelid = %s AND attnum = %s;', earlier.atttypmod, a.attrelid, a.attnum) AS statement)
SELECT coalesce(string_agg(statement, ''), '') FROM removed`

// removeModifiers returns the statements that restore them, which the same transaction has to run.
func removeModifiers(ctx context.Context, conn *pgx.Conn, tableName string) (restoreSQL string, _ error) {
	return pgclient.QueryValue[string](ctx, conn, removeModifiersSQL, tableName)
}

// stageRows is a rowCopier for all columns of the target. An insert converts no value of a column that has the same modifier.
func (t copyTarget) stageRows(ctx context.Context, input io.Reader, destination string, isBinary bool) (tag pgconn.CommandTag, err error) {
	const staging = "pg_temp.staged_rows"
	if _, err := t.conn.Exec(ctx, fmt.Sprintf("CREATE TEMPORARY TABLE %s ON COMMIT DROP AS SELECT %s FROM ONLY %s WITH NO DATA",
		staging, (&scan.Table{Table: t.Table}).ColumnList(), t.QualifiedName())); err != nil {
		return tag, err
	}
	restoreSQL, err := removeModifiers(ctx, t.conn, staging)
	if err != nil {
		return tag, err
	}
	if _, err := newRowCopier(t.conn)(ctx, input, staging, isBinary); err != nil {
		return tag, err
	}
	return t.conn.Exec(ctx, restoreSQL+"INSERT INTO "+destination+" OVERRIDING SYSTEM VALUE TABLE "+staging)
}

// violationDetector receives the rows of a binary COPY, one for each call.
type violationDetector struct {
	// modifiers has the own modifier of each column, or nil. It is empty if no value needs a check.
	modifiers []*typemod.Modifier
	splitter  fieldSplitter
	isFound   bool
}

func (d *violationDetector) Write(row []byte) (int, error) {
	if len(d.modifiers) > 0 && !d.isFound {
		for index, value := range d.splitter.splitRow(row, len(d.modifiers)) {
			d.isFound = d.isFound || d.modifiers[index] != nil && d.modifiers[index].Converts(value)
		}
	}
	return len(row), nil
}

// fieldSplitter takes the rows of a binary COPY in order.
type fieldSplitter struct {
	hasRows bool
	values  []change.Value
}

// splitRow returns the first fieldCount values of row, which are valid until the next call.
func (s *fieldSplitter) splitRow(row []byte, fieldCount int) []change.Value {
	offset := 2 // The number of fields precedes them, and the file's header precedes the first row.
	if !s.hasRows {
		offset, s.hasRows = 21, true
	}
	s.values, _ = change.Tuple(row[min(offset, len(row)):]).SplitPrefix(s.values[:0], fieldCount) // The store rejects a malformed row.
	return s.values
}

// chooseRowCopier also returns the observer that finds out whether the copier converts a value.
func (t copyTarget) chooseRowCopier(ctx context.Context, table *tableLoad, isBinary bool) (rowCopier, *violationDetector, error) {
	copyRows, detector := newRowCopier(t.conn), &violationDetector{}
	if table.frozen != nil {
		return table.copyFrozenRows, detector, nil
	} else if !slices.Contains(table.HasModifier, true) {
		return copyRows, detector, nil
	} else if !isBinary || table.hasViolatedModifier.Load() {
		return t.stageRows, detector, nil
	}
	modifiers, err := typemod.List(ctx, t.conn, []uint32{t.StoreOID})
	detector.modifiers = make([]*typemod.Modifier, len(t.Columns))
	for _, modifier := range modifiers[t.StoreOID] {
		if index := slices.Index(t.Columns, modifier.Column); index >= 0 && modifier.ColumnType != "" {
			detector.modifiers[index] = &modifier
		}
	}
	return copyRows, detector, err
}
