package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestUpdateAndDeleteOfAdjacentKeys(t *testing.T) {
	const rowCount = 1000
	f, ctx := newMigratedFixture(t), t.Context()
	pgtest.Exec(t, f.conn, "CREATE TABLE account (id bigint PRIMARY KEY, value bigint); INSERT INTO account SELECT generate_series(0, 99999), -1")
	writer := f.writeParts(ctx, 1)[0]
	definition := f.defineAccountTable(writer)
	newUpdate := func(first, stride int) *rowset.Operation {
		operation := &rowset.Operation{Table: definition.newTable(1), Kind: rowset.Update}
		for index := range rowCount {
			key := change.Tuple{}.AppendData(binary.BigEndian.AppendUint64(nil, uint64(first+index*stride)))
			operation.Rows = append(operation.Rows, rowset.Row{Key: key, Values: slices.Concat(key, key)})
		}
		return operation
	}
	adjacent := newUpdate(5000, 2)
	if isSupported := f.server.Installation().MajorVersion >= minKeyScanVersion; writer.canScanKeys(adjacent) != isSupported || writer.canScanKeys(newUpdate(0, 300)) {
		t.Errorf("expected a scan of adjacent keys only, and only if the server supports it (%t)", isSupported)
	}
	f.require(writer.Apply(ctx, []rowset.Operation{*adjacent}))
	var state string
	f.require(writer.conn.QueryRow(ctx, `SELECT concat_ws(' ', current_setting('enable_nestloop'), current_setting('enable_hashjoin'),
		pg_stat_get_xact_tuples_returned('public.account_pkey'::regclass))`).Scan(&state))
	if expected := "on off 1000"; state != expected {
		t.Errorf("planner settings and index entries read = %q; expected %q", state, expected)
	}
	f.require(writer.runCommand(ctx, "COMMIT"))
	if count := pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM account WHERE (value = id) <> (id BETWEEN 5000 AND 6998 AND id % 2 = 0)"); count != 0 {
		t.Errorf("%d rows have a wrong value", count)
	}
	adjacent.Kind = rowset.Delete
	f.require(writer.Apply(ctx, []rowset.Operation{*adjacent}))
	f.require(writer.runCommand(ctx, "COMMIT"))
	if counts := pgtest.QueryValue[string](t, f.conn, "SELECT count(*) || ' ' || count(*) FILTER (WHERE value = id) FROM account"); counts != "99000 0" {
		t.Errorf("remaining rows and remaining updated rows = %q; expected 99000 and 0", counts)
	}
	if err := writer.Apply(ctx, []rowset.Operation{*adjacent}); !errors.Is(err, rowset.ErrMismatch) {
		t.Errorf("delete of missing rows: error = %v", err)
	}
	if err := writer.Apply(ctx, []rowset.Operation{*newUpdate(99001, 1)}); !errors.Is(err, rowset.ErrMismatch) {
		t.Errorf("update of a missing row: error = %v", err)
	}
}

func TestAdjacentKeysUseAnIndexOfAnotherType(t *testing.T) {
	f, ctx := newMigratedFixture(t), t.Context()
	pgtest.Exec(t, f.conn, `CREATE TABLE account (id int NOT NULL, value int); CREATE UNIQUE INDEX ON account (id oid_ops);
		INSERT INTO account SELECT generate_series(0, 9999), -1`)
	writer := f.writeParts(ctx, 1)[0]
	operation := rowset.Operation{Table: f.defineAccountTable(writer).newTable(1)}
	for index := range uint32(minKeyScanRows) {
		key := change.Tuple{}.AppendData(binary.BigEndian.AppendUint32(nil, index))
		operation.Rows = append(operation.Rows, rowset.Row{Key: key, Values: slices.Concat(key, key)})
	}
	for _, operation.Kind = range []rowset.Kind{rowset.Update, rowset.Delete} {
		f.require(writer.Apply(ctx, []rowset.Operation{operation}))
	}
	var readCount int
	f.require(writer.conn.QueryRow(ctx,
		"SELECT sum(pg_stat_get_xact_tuples_returned(oid))::int FROM unnest('{public.account,public.account_id_idx}'::regclass[]) oid").Scan(&readCount))
	if expected := 4 * minKeyScanRows; readCount > expected {
		t.Errorf("%d rows and index entries were read; expected at most %d", readCount, expected)
	}
}
