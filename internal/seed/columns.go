package seed

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
	"slipstream/internal/seed/scan"
	"slipstream/internal/storedvalue"
)

// copyRangeByColumn copies rows that exceed the 1 GiB which PostgreSQL allows for a message or for a row in memory,
// and rows whose columns need different formats. Without allowsBinary, only the columns with inexact text use the binary format.
// Each column goes to a temporary table first, so the final insert sees only pointers to the large values.
func (l *loader) copyRangeByColumn(ctx context.Context, reader *scan.Reader, target copyTarget, task rangeTask, allowsBinary bool) error {
	table, store := task.getScannedTable(), target.conn
	if target.Revision != table.Revision {
		return scan.ErrTableChanged
	}
	task.table.mayHaveLossyValue.Store(table.HasLossyType)
	// A failure outside a transaction leaves temporary tables.
	if _, err := store.Exec(ctx, "DISCARD TEMP"); err != nil {
		return err
	}
	var values []string
	var restoreStatements string
	for index, column := range table.Columns {
		staging, selectList := fmt.Sprint("pg_temp.column_", index), "ctid, "+pgx.Identifier{column}.Sanitize()
		value := "(SELECT value FROM " + staging + " WHERE source_tid = copied.source_tid)"
		if table.IsStored(index) {
			sample := fmt.Sprintf("SELECT %s FROM ONLY %s LIMIT 0", pgx.Identifier{column}.Sanitize(), table.QualifiedName())
			selectList, value = "ctid, text ''", storedvalue.FormatParse(value, sample, table.StoredLengths[index])
		}
		if _, err := store.Exec(ctx, fmt.Sprintf("CREATE TABLE %s (source_tid, value) AS SELECT %s FROM ONLY %s WITH NO DATA; CREATE INDEX ON %[1]s (source_tid)",
			staging, selectList, table.QualifiedName())); err != nil {
			return fmt.Errorf("create a temporary table for column %q of %s: %w", column, table.QualifiedName(), err)
		}
		restoreSQL, err := removeModifiers(ctx, store, staging)
		if err != nil {
			return err
		}
		isBinary := table.CanCopyAsBinary(index) && (allowsBinary || table.HasInexactText[index])
		if _, err := transferRows(ctx, reader, newRowCopier(store), task, "ctid, "+table.FormatValue(index), staging, isBinary); err != nil {
			return err
		}
		values, restoreStatements = append(values, value), restoreStatements+restoreSQL
	}
	tag, err := store.Exec(ctx, restoreStatements+fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM pg_temp.column_0 copied",
		target.QualifiedName(), table.ColumnList(), strings.Join(values, ", ")))
	if err != nil {
		return fmt.Errorf("write table %s to the store: %w", table.QualifiedName(), schema.ClassifyWriteError(table.ID, err))
	}
	l.config.Progress.addCopied(task.blocks.Bytes, tag.RowsAffected())
	_, err = store.Exec(ctx, "DISCARD TEMP")
	return err
}
