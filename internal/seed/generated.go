package seed

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
	"slipstream/internal/seed/scan"
)

// formatGeneratedSum returns an aggregate that sums the hashes of the table's stored generated values, modulo 2^64.
func formatGeneratedSum(table *scan.Table) string {
	return "coalesce(sum(" + table.FormatGeneratedHash() + " + 9223372036854775808), 0) % 18446744073709551616"
}

// addGeneratedValues adds the source's stored generated values in the task's range to the table's sum.
func addGeneratedValues(ctx context.Context, reader *scan.Reader, task rangeTask) error {
	if len(task.table.GeneratedColumns) == 0 {
		return nil
	}
	var output strings.Builder
	if err := reader.CopyRange(ctx, task.table.Table, task.blocks, formatGeneratedSum(task.table.Table), false, &output); err != nil {
		return err
	}
	sum, err := strconv.ParseUint(strings.TrimSpace(output.String()), 10, 64)
	task.table.generatedSum.Add(sum)
	return err
}

// checkGeneratedValues refuses a completely copied table for which the store has computed other values than the source holds.
func (l *loader) checkGeneratedValues(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	if len(table.GeneratedColumns) == 0 {
		return nil
	}
	var sum uint64
	if err := l.lockTable(ctx, store, table.Table, func(target copyTarget) error {
		return target.conn.QueryRow(ctx, "SELECT "+formatGeneratedSum(table.Table)+" FROM ONLY "+target.QualifiedName()).Scan(&sum)
	}); err != nil {
		return fmt.Errorf("read the generated columns of table %s: %w", table.QualifiedName(), err)
	}
	if sum == table.generatedSum.Load() {
		return nil
	}
	return l.refuseTable(ctx, store, table.Table, fmt.Sprintf(schema.GeneratedMismatchPrefix+" (%s) are not those that their expressions give now; "+
		"update the columns that they are computed from, and then run slipstream resync", strings.Join(table.GeneratedColumns, ", ")))
}
