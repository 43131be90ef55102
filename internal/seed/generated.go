package seed

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

// formatHashSum returns an aggregate that sums the hashes of the text of those quoted columns, modulo 2^64.
func formatHashSum(columns []string) string {
	return "coalesce(sum(" + scan.FormatRowHash(columns) + " + 9223372036854775808), 0) % 18446744073709551616"
}

// sumSourceHashes returns the result of formatHashSum for the task's range.
func sumSourceHashes(ctx context.Context, reader *scan.Reader, task rangeTask, columns []string) (uint64, error) {
	var output strings.Builder
	if err := reader.CopyRange(ctx, task.table.Table, task.blocks, formatHashSum(columns), false, &output); err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(output.String()), 10, 64)
}

// sumStoredHashes returns the result of formatHashSum for the store's table.
func (l *loader) sumStoredHashes(
	ctx context.Context, store *pgx.Conn, table *tableLoad, listColumns func(copyTarget) []string,
) (sum uint64, err error) {
	err = l.lockTable(ctx, store, table.Table, func(target copyTarget) error {
		return target.conn.QueryRow(ctx, "SELECT "+formatHashSum(listColumns(target))+" FROM ONLY "+target.QualifiedName()).Scan(&sum)
	})
	return sum, err
}

// sumGeneratedValues returns the hash sum of the source's stored generated values in the task's range.
func sumGeneratedValues(ctx context.Context, reader *scan.Reader, task rangeTask) (uint64, error) {
	if len(task.table.GeneratedColumns) == 0 {
		return 0, nil
	}
	return sumSourceHashes(ctx, reader, task, task.table.GeneratedColumns)
}

// checkGeneratedValues refuses a completely copied table for which the store has computed other values than the source holds.
func (l *loader) checkGeneratedValues(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	if len(table.GeneratedColumns) == 0 {
		return nil
	}
	sum, err := l.sumStoredHashes(ctx, store, table, func(copyTarget) []string { return table.GeneratedColumns })
	if err != nil {
		return fmt.Errorf("read the generated columns of table %s: %w", table.QualifiedName(), err)
	}
	if sum == table.generatedSum.Load() {
		return nil
	}
	return l.refuseTable(ctx, store, table.Table, tablestate.CauseGeneratedMismatch, strings.Join(table.GeneratedColumns, ", "))
}
