package seed

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/crashpoint"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
)

// A seed's table has no index, so each deletion of keys would read all of it. Its repairs therefore go to two side tables:
// one lists every repaired key, and the other has the present rows of those keys. A merge replaces the rows once, after the last range,
// and needs no snapshot. The recovery of apply drops the side tables of a copy that was given up.

const sideSchema = "pg_slipstream"

func (t *tableLoad) getSideTableName() string { return fmt.Sprint("repaired_rows_", t.ID) }

// listSideTables returns their qualified names.
func (t *tableLoad) listSideTables() (rows, keys string) {
	return sideSchema + "." + t.getSideTableName(), fmt.Sprint(sideSchema, ".repaired_keys_", t.ID)
}

func (t *tableLoad) hasSideTables(ctx context.Context, store *pgx.Conn) (bool, error) {
	rows, _ := t.listSideTables()
	return pgclient.QueryValue[bool](ctx, store, "SELECT to_regclass($1) IS NOT NULL", rows)
}

func (t *tableLoad) dropSideTables(ctx context.Context, store *pgx.Conn) error {
	rows, keys := t.listSideTables()
	_, err := store.Exec(ctx, "DROP TABLE IF EXISTS "+rows+", "+keys)
	return err
}

// prepareSideTables creates them unless they exist, and adds the keys of the session's temporary table changed_keys.
func prepareSideTables(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	rows, keys := table.listSideTables()
	names, _ := table.listKeyNames()
	statements := fmt.Sprintf("INSERT INTO %s SELECT DISTINCT * FROM pg_temp.changed_keys", keys)
	exists, err := table.hasSideTables(ctx, store)
	if !exists {
		statements = fmt.Sprintf(`CREATE TABLE %[1]s (LIKE %[2]s INCLUDING GENERATED INCLUDING COMPRESSION INCLUDING STORAGE); CREATE INDEX ON %[1]s (%[3]s);
			CREATE TABLE %[4]s (LIKE pg_temp.changed_keys); `, rows, table.QualifiedName(), strings.Join(names, ", "), keys) + statements
	}
	if err == nil {
		_, err = store.Exec(ctx, statements)
	}
	return err
}

// mergeSideTables follows the last range of a seed's table.
func (l *loader) mergeSideTables(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	if !table.isResumed || l.isLive {
		return nil
	} else if exists, err := table.hasSideTables(ctx, store); !exists {
		return err
	}
	// The merge writes through the WAL, so the files must not be shortened any more.
	record := table.newRecord(stagePartial)
	record.isSynchronous = true
	l.recorder.add(record)
	if err := l.recorder.flush(ctx); err != nil {
		return err
	}
	rows, keys := table.listSideTables()
	var sums checkSums
	table.frozen = nil
	err := l.writeAtomically(ctx, store, table, func(target copyTarget) (err error) {
		if sums, err = deleteRows(ctx, target, table, keys); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.MidMerge)
		if _, err := store.Exec(ctx, fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %[2]s FROM %[3]s", target.QualifiedName(), table.ColumnList(), rows)); err != nil {
			return err
		}
		return table.dropSideTables(ctx, store)
	})
	if err != nil {
		return fmt.Errorf("merge the updated rows of table %s: %w", table.QualifiedName(), err)
	}
	table.addWritten(emptyRange, sums)
	return nil
}

// canDeferChecks reports whether completeTable can do the work of finishCopy that reads the whole table, which would prolong the snapshot.
func (l *loader) canDeferChecks(table *tableLoad) bool {
	return table.isResumed && !l.isLive && (!l.checksModifiers(table) || table.fieldSum.Load() != 0)
}

// completeRows follows the table's last range.
func (l *loader) completeRows(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	if err := table.finishFiles(ctx, store); err != nil {
		return err
	}
	if err := l.mergeSideTables(ctx, store, table); err != nil {
		return err
	}
	if err := l.checkRowCount(ctx, store, table); err != nil {
		return err
	}
	return l.checkGeneratedValues(ctx, store, table)
}

// completeTable precedes the index builds of a table for which canDeferChecks holds.
func (l *loader) completeTable(ctx context.Context, store *pgx.Conn, table *tableLoad) error {
	if err := l.completeRows(ctx, store, table); err != nil {
		return err
	}
	if receivedSum := table.fieldSum.Load(); receivedSum != 0 {
		if sum, err := l.hashStoredFields(ctx, store, table); err != nil {
			return err
		} else if sum != receivedSum {
			return l.refuseTable(ctx, store, table.Table, tablestate.CauseValue, "the store sends other bytes for a column with a type modifier")
		}
	}
	l.recordCopy(table)
	return nil
}
