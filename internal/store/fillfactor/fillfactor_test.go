package fillfactor

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

type fixture struct {
	t    *testing.T
	conn *pgx.Conn
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	conn := pgtest.Start(t, nil).Open(t)
	pgtest.Exec(t, conn, "CREATE SCHEMA slipstream")
	return &fixture{t, conn}
}

func (f *fixture) require(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func TestAdaptTablesFollowsUpdates(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.conn, `
		CREATE TABLE "hot; table" AS SELECT generate_series(1, 6000) AS value; CREATE TABLE cold AS TABLE "hot; table";
		UPDATE "hot; table" SET value = 1; UPDATE "hot; table" SET value = 2; UPDATE cold SET value = 1`)
	pgtest.WaitUntil(t, "the fillfactor is set", func() bool {
		f.require(AdaptTables(t.Context(), f.conn))
		return pgtest.QueryValue[bool](t, f.conn, `SELECT reloptions IS NOT NULL FROM pg_class WHERE relname = 'hot; table'`)
	})
	options := pgtest.QueryValue[string](t, f.conn, `SELECT string_agg(coalesce(reloptions::text, 'none'), ' ' ORDER BY relname) FROM pg_class WHERE relname IN ('cold', 'hot; table')`)
	if options != "none {fillfactor=10}" {
		t.Errorf("storage options = %s", options)
	}
}

func (f *fixture) getStorageOptions(t *testing.T, table string) string {
	return pgtest.QueryValue[string](t, f.conn, "SELECT coalesce(reloptions::text, 'none') FROM pg_class WHERE relname = '"+table+"'")
}

// A crash resets the statistics, so that a large table seems to have no rows.
func TestLargeTableWithoutStatisticsIsNotHot(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.conn, `CREATE TABLE large WITH (autovacuum_enabled = off) AS SELECT value, repeat('x', 1500) FROM generate_series(1, 50000) value`)
	pgtest.WaitUntil(t, "the rows are counted", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT pg_stat_get_live_tuples('large'::regclass) > 0")
	})
	pgtest.Exec(t, f.conn, "SELECT pg_stat_reset(); ALTER TABLE large RESET (autovacuum_enabled); UPDATE large SET value = 0 WHERE value <= 12000")
	pgtest.WaitUntil(t, "the fillfactor is set", func() bool {
		f.require(AdaptTables(t.Context(), f.conn))
		return f.getStorageOptions(t, "large") != "none"
	})
	if options := f.getStorageOptions(t, "large"); options != "{fillfactor=49}" {
		t.Errorf("storage options = %s", options)
	}
}

func TestHotTableStaysHotAfterItsStatisticsAreReset(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.conn, "CREATE TABLE hot WITH (fillfactor = 10) AS SELECT generate_series(1, 20000) AS value; ANALYZE hot")
	pgtest.WaitUntil(t, "the rows are counted", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT pg_stat_get_tuples_inserted('hot'::regclass) > 0")
	})
	pgtest.Exec(t, f.conn, "SELECT pg_stat_reset(); UPDATE hot SET value = 0 WHERE value <= 15000")
	pgtest.WaitUntil(t, "the updates are counted", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT pg_stat_get_tuples_updated('hot'::regclass) = 15000")
	})
	f.require(AdaptTables(t.Context(), f.conn))
	if options := f.getStorageOptions(t, "hot"); options != "{fillfactor=10}" {
		t.Errorf("storage options = %s; expected {fillfactor=10}", options)
	}
}

func TestHeadroomIsLimitedAndEndsWithTheLoad(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.conn, "CREATE TABLE first (); CREATE TABLE second (); CREATE TABLE updated (); CREATE TABLE uncached ()")
	heapBytes := pgtest.QueryValue[int64](t, f.conn, "SELECT pg_size_bytes(current_setting('shared_buffers')) / 3")
	headroom := NewHeadroom()
	prepareTable := func(name string, statistics UpdateStatistics) {
		f.require(headroom.PrepareTable(t.Context(), f.conn, tablestate.Table{Schema: "public", Name: name, KeyColumns: []string{"id"}}, statistics))
	}
	assertOptions := func(expected string) {
		t.Helper()
		if actual := f.getStorageOptions(t, "first") + f.getStorageOptions(t, "second") + f.getStorageOptions(t, "updated") + f.getStorageOptions(t, "uncached"); actual != expected {
			t.Errorf("storage options = %s; expected %s", actual, expected)
		}
	}
	prepareTable("first", UpdateStatistics{HeapBytes: heapBytes})
	prepareTable("second", UpdateStatistics{HeapBytes: heapBytes})
	prepareTable("updated", UpdateStatistics{UpdatedRows: 1e6, LiveRows: 1e6, HeapBytes: heapBytes})
	prepareTable("uncached", UpdateStatistics{UpdatedRows: 1e9, LiveRows: 1e9, HeapBytes: 1 << 40})
	assertOptions("{fillfactor=49}{fillfactor=93}{fillfactor=49}{fillfactor=93}")
	f.require(headroom.FinishLoad(t.Context(), f.conn))
	assertOptions("nonenone{fillfactor=49}{fillfactor=93}")
}
