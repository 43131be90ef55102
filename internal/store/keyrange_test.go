package store

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestUpdateOfKeyRangesWritesOnlyItsRows(t *testing.T) {
	const rowCount = 6000
	f, ctx := newMigratedFixture(t), t.Context()
	writer := f.writeParts(ctx, 1)[0]
	f.require(writer.runCommand(ctx, "COMMIT"))
	for _, keys := range []struct {
		typeName           string
		first              int64
		expectedRangeCount int
	}{{"int", -2000, 2}, {"int", math.MaxInt32 - rowCount + 1, 2}, {"bigint", math.MaxInt64 - rowCount + 1, 2}, {"bigint", math.MinInt64, 1}} {
		pgtest.Exec(t, f.conn, "DROP TABLE IF EXISTS account; CREATE TABLE account (id "+keys.typeName+" PRIMARY KEY, value text) WITH (autovacuum_enabled = off)")
		key := fmt.Sprintf("('%d'::bigint + n)::%s", keys.first, keys.typeName)
		// The statistics show no row, so that a scan of the whole index seems cheap.
		f.require(writer.runCommand(ctx, fmt.Sprintf("BEGIN; INSERT INTO public.account SELECT %s, 'old' FROM generate_series(0, %d) n", key, rowCount-1)))
		pgtest.Exec(t, f.conn, "VACUUM (ANALYZE) account")
		f.require(writer.runCommand(ctx, "COMMIT"))

		// These are a complete range, a short one, and one with gaps whose keys descend.
		updatesSQL := fmt.Sprintf(`SELECT %s AS id, nullif(repeat('x', n %% 7), 'xx') AS value FROM generate_series(0, %d) n
			WHERE n < 1000 OR n BETWEEN 2000 AND 2009 OR n >= 5000 AND n %% 5 <> 2 ORDER BY CASE WHEN n < 5000 THEN n ELSE 20000 - n END`, key, rowCount-1)
		result := f.conn.PgConn().ExecParams(ctx, updatesSQL, nil, nil, nil, []int16{1}).Read()
		f.require(result.Err)
		operation := rowset.Operation{Table: f.defineAccountTable(writer).newTable(1), Kind: rowset.Update}
		for _, values := range result.Rows {
			row := rowset.Row{Key: change.Tuple{}.AppendData(values[0]), Values: change.Tuple{}.AppendData(values[0]).AppendData(values[1])}
			if values[1] == nil {
				row.Values = change.Tuple{}.AppendData(values[0]).AppendNull()
			}
			operation.Rows = append(operation.Rows, row)
		}
		const countRangesSQL = "SELECT coalesce(sum(generic_plans), 0)::int FROM pg_prepared_statements WHERE statement LIKE 'UPDATE%source.base%'"
		earlierCount := pgtest.QueryValue[int](t, writer.conn, countRangesSQL)
		f.require(writer.Apply(ctx, []rowset.Operation{operation}))
		if count := pgtest.QueryValue[int](t, writer.conn, countRangesSQL) - earlierCount; count != keys.expectedRangeCount {
			t.Errorf("keys from %d: %d ranges were updated, expected %d", keys.first, count, keys.expectedRangeCount)
		}
		if count := pgtest.QueryValue[int](t, writer.conn, "SELECT pg_stat_get_xact_tuples_returned('public.account_pkey'::regclass)"); count >= rowCount {
			t.Errorf("keys from %d: %d index entries were read for %d rows", keys.first, count, len(operation.Rows))
		}
		f.require(writer.runCommand(ctx, "COMMIT"))
		if count := pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM account LEFT JOIN ("+updatesSQL+`) updated USING (id)
			WHERE account.value IS DISTINCT FROM CASE WHEN updated.id IS NULL THEN 'old' ELSE updated.value END`); count != 0 {
			t.Errorf("keys from %d: %d rows have a wrong value", keys.first, count)
		}
		pgtest.Exec(t, f.conn, "DELETE FROM account WHERE id = (SELECT max(id) FROM account)")
		if err := writer.Apply(ctx, []rowset.Operation{operation}); !errors.Is(err, rowset.ErrMismatch) {
			t.Errorf("keys from %d: the update of a missing row returned %v", keys.first, err)
		}
		f.require(writer.RollBack(ctx))
	}
}
