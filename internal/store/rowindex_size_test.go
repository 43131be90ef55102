package store

import (
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestAddedColumnLeavesNoRowIndexEmpty(t *testing.T) {
	f := newLookupFixture(t)
	pgtest.Exec(t, f.conn, "CREATE TABLE looked_up AS SELECT generate_series(1, 50000) AS id")
	table := tablestate.Table{
		ID: 1, StoreOID: pgtest.QueryValue[uint32](t, f.conn, "SELECT to_regclass('looked_up')::oid"), Schema: "public", Name: "looked_up", Columns: []string{"id"},
	}
	f.require(f.writer.defineTables(t.Context(), []tablestate.Table{table}, filledRowIndex, rowset.Catalog{}))
	// The transaction has used up its limit for index builds, as after the table's sibling partitions.
	pgtest.Exec(t, f.writer.conn, "BEGIN; SELECT slipstream.add_indexed_bytes('lookup', 1 << 30); ALTER TABLE public.looked_up ADD added int")
	table.Columns = append(table.Columns, "added")
	f.require(f.writer.defineTables(t.Context(), []tablestate.Table{table}, possiblyEmptyRowIndex, rowset.Catalog{}))
	if count := pgtest.QueryValue[int](t, f.writer.conn, "SELECT count(*) FROM slipstream.list_empty_lookup_indexes($1)", table.StoreOID); count != 0 {
		t.Errorf("the table has %d empty row indexes, expected 0", count)
	}
}
