package store

import (
	"fmt"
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

func TestAppendedRowsWriteOnlyTheEndOfTheRowIndex(t *testing.T) {
	const appendSQL = "INSERT INTO looked_up SELECT md5(n::text), n %% 7, to_timestamp(n / 10) FROM generate_series(%d, %d) n"
	f := newLookupFixture(t)
	pgtest.Exec(t, f.conn, "CREATE EXTENSION pageinspect; CREATE TABLE looked_up (body text, author int, time timestamptz)")
	table := tablestate.Table{ID: 1, StoreOID: pgtest.QueryValue[uint32](t, f.conn, "SELECT 'looked_up'::regclass::oid"),
		Schema: "public", Name: "looked_up", Columns: []string{"body", "author", "time"}}
	f.require(f.writer.defineTables(t.Context(), []tablestate.Table{table}, filledRowIndex, rowset.Catalog{}))
	f.require(f.writer.runCommand(t.Context(), "COMMIT"))
	pgtest.Exec(t, f.conn, fmt.Sprintf(appendSQL, 1, 50000))
	position := pgtest.QueryValue[string](t, f.conn, "SELECT pg_current_wal_insert_lsn()::text")
	pgtest.Exec(t, f.conn, fmt.Sprintf(appendSQL, 50001, 50500))
	if count := pgtest.QueryValue[int](t, f.conn, `
		SELECT count(*) FROM pg_index, generate_series(0, pg_relation_size(indexrelid) / 8192 - 1) page
		WHERE indrelid = $1 AND (page_header(get_raw_page(indexrelid::regclass::text, page))).lsn > $2::text::pg_lsn`,
		table.StoreOID, position); count == 0 || count > 10 {
		t.Errorf("500 appended rows have written %d pages of the row index, expected 1 to 10", count)
	}
}
