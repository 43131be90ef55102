package store

import (
	"fmt"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestKeylessDeleteReadsFewIdenticalRows(t *testing.T) {
	const rowCount, deletedCount = 20000, 100
	f, ctx := newLookupFixture(t), t.Context()
	pgtest.Exec(t, f.conn, "CREATE TABLE looked_up AS SELECT text 'equal' AS body FROM generate_series(1, 20000)")
	catalog, described := rowset.Catalog{}, tablestate.Table{
		ID: 1, StoreOID: pgtest.QueryValue[uint32](t, f.conn, "SELECT 'looked_up'::regclass::oid"), Schema: "public", Name: "looked_up", Columns: []string{"body"},
	}
	f.require(f.writer.defineTables(ctx, []tablestate.Table{described}, filledRowIndex, catalog))
	f.require(f.writer.runCommand(ctx, "COMMIT; SET lock_timeout = '30s'"))
	pgtest.Exec(t, f.conn, "BEGIN; DELETE FROM looked_up WHERE ctid < '(5,0)'") // The delete must not wait for these rows.
	deleteRows := func() {
		f.require(f.writer.Apply(ctx, []rowset.Operation{{
			Table: catalog[1], Kind: rowset.Delete, Rows: []rowset.Row{{Values: change.Tuple{}.AppendData([]byte("equal")), Count: deletedCount}},
		}}))
	}
	deleteRows()
	const readCountSQL = "SELECT pg_stat_get_xact_tuples_returned(indexrelid) FROM pg_index WHERE indrelid = $1"
	if readCount := pgtest.QueryValue[int](t, f.writer.conn, readCountSQL, described.StoreOID); readCount > rowCount/10 {
		t.Errorf("the delete of %d among %d identical rows has read %d", deletedCount, rowCount, readCount)
	}

	const stepCount = 150
	for range stepCount - 1 {
		deleteRows()
	}
	if readCount := pgtest.QueryValue[int](t, f.writer.conn, readCountSQL, described.StoreOID); readCount > 5*rowCount {
		t.Errorf("%d such deletes in one transaction have read %d rows", stepCount, readCount)
	}
	pgtest.Exec(t, f.writer.conn, "UPDATE public.looked_up SET body = body WHERE ctid >= '(5,0)'") // Outdates the listed addresses.
	deleteRows()
	if actual, expected := pgtest.QueryValue[int](t, f.writer.conn, "SELECT count(*) FROM public.looked_up"), rowCount-(stepCount+1)*deletedCount; actual != expected {
		t.Errorf("%d rows remain; expected %d", actual, expected)
	}
}

func TestKeylessDeleteOfManyRepeatedValuesTakesLinearTime(t *testing.T) {
	// Each step deletes one row of each value. A search for each would read copyCount/2 entries on average.
	const valueCount, copyCount, maxReadsPerRow = 20, 1500, 40
	f, ctx := newLookupFixture(t), t.Context()
	pgtest.Exec(t, f.conn, fmt.Sprintf("CREATE TABLE looked_up AS SELECT (n %% %d)::text AS body FROM generate_series(1, %d) n",
		valueCount, valueCount*copyCount))
	catalog, described := rowset.Catalog{}, tablestate.Table{
		ID: 1, StoreOID: pgtest.QueryValue[uint32](t, f.conn, "SELECT 'looked_up'::regclass::oid"),
		Schema: "public", Name: "looked_up", Columns: []string{"body"},
	}
	f.require(f.writer.defineTables(ctx, []tablestate.Table{described}, filledRowIndex, catalog))
	f.require(f.writer.runCommand(ctx, "COMMIT"))
	pgtest.Exec(t, f.conn, "BEGIN; DELETE FROM looked_up; ROLLBACK") // It leaves each row's xmax set.
	var rows []rowset.Row
	for value := range valueCount {
		rows = append(rows, rowset.Row{Values: change.Tuple{}.AppendData(fmt.Append(nil, value)), Count: 1})
	}
	const readCountSQL = "SELECT pg_stat_get_xact_tuples_returned(indexrelid) FROM pg_index WHERE indrelid = $1"
	var earlierReadCount int
	for step := range copyCount {
		if step == copyCount/2 { // Every value is tracked by now, except with a probability of 1e-9.
			earlierReadCount = pgtest.QueryValue[int](t, f.writer.conn, readCountSQL, described.StoreOID)
		}
		f.require(f.writer.Apply(ctx, []rowset.Operation{{Table: catalog[1], Kind: rowset.Delete, Rows: rows}}))
	}
	readCount := pgtest.QueryValue[int](t, f.writer.conn, readCountSQL, described.StoreOID) - earlierReadCount
	if deletedCount := valueCount * copyCount / 2; readCount > maxReadsPerRow*deletedCount {
		t.Errorf("the last %d deletes have read %d index entries", deletedCount, readCount)
	}
	if count := pgtest.QueryValue[int](t, f.writer.conn, "SELECT count(*) FROM public.looked_up"); count != 0 {
		t.Errorf("%d rows remain; expected 0", count)
	}
}
