package store

import (
	"fmt"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema"
)

func TestRowIndexOfAnEarlierReleaseIsKeptAndUsed(t *testing.T) {
	f := newLookupFixture(t)
	pgtest.Exec(t, f.conn, fmt.Sprintf("CREATE TABLE looked_up AS SELECT n::int8 AS id, n::large_id AS other_id FROM generate_series(1, %d) n", lookupRowCount))
	name := fmt.Sprint(schema.RowIndexPrefix, pgtest.QueryValue[uint32](t, f.conn, "SELECT to_regclass('looked_up')::oid"))
	pgtest.Exec(t, f.conn, "CREATE INDEX "+name+" ON looked_up (hash_record_extended(ROW(id, other_id), 0))")
	const oidQuery = "SELECT to_regclass($1)::oid"
	expected := pgtest.QueryValue[uint32](t, f.conn, oidQuery, name)
	f.checkReadCount("an earlier index", nil, rowset.Operation{Kind: rowset.Delete}, true)
	if actual := pgtest.QueryValue[uint32](t, f.conn, oidQuery, name); actual != expected {
		t.Errorf("the row index has the OID %d, expected %d", actual, expected)
	}
}

func TestRowIndexWithOnlyAHashIsKeptAndUsed(t *testing.T) {
	f := newLookupFixture(t)
	pgtest.Exec(t, f.conn, fmt.Sprintf("CREATE TABLE looked_up AS SELECT n::int8 AS id, now() AS time FROM generate_series(1, %d) n",
		lookupRowCount))
	name := fmt.Sprint(schema.RowIndexPrefix, pgtest.QueryValue[uint32](t, f.conn, "SELECT to_regclass('looked_up')::oid"))
	pgtest.Exec(t, f.conn, "CREATE INDEX "+name+" ON looked_up (hash_record_extended(ROW(int8send(id), time), 0))")
	f.checkReadCount("an earlier index", nil, rowset.Operation{Kind: rowset.Delete}, true)
	if count := pgtest.QueryValue[int](t, f.conn, "SELECT indnatts FROM pg_index WHERE indexrelid = to_regclass($1)", name); count != 1 {
		t.Errorf("the row index has %d columns, expected the earlier one with 1", count)
	}
}

func TestRowIndexIsRecognizedByALaterSession(t *testing.T) {
	f := newLookupFixture(t)
	pgtest.Exec(t, f.conn, fmt.Sprintf("CREATE TABLE looked_up AS SELECT n::int8 AS id, n::text FROM generate_series(1, %d) n", lookupRowCount))
	f.checkReadCount("a new index", nil, rowset.Operation{Kind: rowset.Delete}, true)
	f.checkReadCount("the same index", nil, rowset.Operation{Kind: rowset.Delete}, true)
}
