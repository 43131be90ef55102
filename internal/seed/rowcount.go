package seed

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/seed/scan"
)

// The rows of a resumed table are right only if the log has every write that has moved or changed one on the source.
// Their count at the last snapshot is a check that depends on neither the log nor the record.

// countSourceRows sets sourceRowCount of a resumed table, unless that would hold the snapshot for longer than its copy may.
func (l *loader) countSourceRows(ctx context.Context, reader *scan.Reader, table *tableLoad) error {
	if table.sourceRowCount = nil; !table.isResumed {
		return nil
	}
	timeout := max(l.config.MaxSnapshotAge, DefaultMaxSnapshotAge)
	deadline := time.Now().Add(timeout)
	var rowCount int64
	for _, blocks := range table.Ranges {
		if time.Now().After(deadline) {
			l.config.Logger.Warn("the source's rows of a resumed table were not counted in time", "table", table.FormatName(), "timeout", timeout)
			return nil
		}
		var output strings.Builder
		if err := reader.CopyRange(ctx, table.Table, blocks, "count(*)", false, &output); err != nil {
			return err
		}
		count, err := strconv.ParseInt(strings.TrimSpace(output.String()), 10, 64)
		if err != nil {
			return fmt.Errorf("count the rows of table %s: %w", table.QualifiedName(), err)
		}
		rowCount += count
	}
	table.sourceRowCount = &rowCount
	return nil
}

// checkRowCount returns scan.ErrTableChanged unless the store has sourceRowCount rows. The next copy then keeps none of them.
func (l *loader) checkRowCount(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	if table.sourceRowCount == nil {
		return nil
	}
	var rowCount int64
	err := l.lockTable(ctx, store, table.Table, func(target copyTarget) error {
		if err := target.conn.QueryRow(ctx, "SELECT count(*) FROM ONLY "+target.QualifiedName()).Scan(&rowCount); err != nil || rowCount == *table.sourceRowCount {
			return err
		}
		_, err := target.conn.Exec(ctx, deleteRecordSQL, uint32(table.ID))
		return err
	})
	if err != nil || rowCount == *table.sourceRowCount {
		return err
	}
	l.config.Logger.Error("a resumed table has another number of rows than its source, and is copied again",
		"table", table.FormatName(), "rows", rowCount, "source_rows", *table.sourceRowCount)
	return scan.ErrTableChanged
}
