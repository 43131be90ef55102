package schema

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

// The schema is also large enough for a seed on several sessions.
func TestDDLReadsNoRowsOfOtherTables(t *testing.T) {
	t.Parallel()
	const tableCount = 600
	p := startPrimary(t, "CREATE ROLE alice; CREATE SCHEMA small; CREATE TYPE small.mood AS ENUM ('sad'); CREATE TABLE small.t (id small.mood PRIMARY KEY)")
	for index := range tableCount {
		p.exec(fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, parent int DEFAULT 0 REFERENCES t%[1]d)", index))
	}
	p.exec("ANALYZE; SELECT pg_replication_slot_advance('test', pg_current_wal_lsn())")
	p.seed(p.primary)
	pgtest.Exec(t, p.store, "RESET ALL; ANALYZE")

	var sql string
	// observe checks the rows that conn has read since the previous call, at every second call.
	var earlier, cacheRowCounts map[string]int
	observe := func(conn *pgx.Conn, server string) {
		counts := pgtest.QueryValue[map[string]int](t, conn, `SELECT jsonb_object_agg(name, pg_stat_get_xact_tuples_returned(oid) + (
				SELECT sum(pg_stat_get_xact_tuples_returned(indexrelid)) FROM pg_index WHERE indrelid = oid))
			FROM unnest('{pg_class,pg_attribute,pg_constraint,pg_index,pg_depend,slipstream.object,slipstream.table_state}'::text[]) name, to_regclass(name) oid`)
		for name, count := range earlier {
			if limit := tableCount + choose(conn == p.primary, cacheRowCounts[name], 0); counts[name]-count >= limit {
				t.Errorf("%s read %d rows of %s on the %s, expected fewer than %d", sql, counts[name]-count, name, server, limit)
			}
		}
		earlier = choose(earlier == nil, counts, nil)
	}
	// Warm caches hide a lookup for each table, so the last round runs on p.primary, whose caches logical decoding resets.
	// Reloading them reads the columns of each catalog that capture uses.
	cacheRowCounts = map[string]int{"pg_attribute": 400}
	warm := p.primaryServer.Open(t)
	for round, user := range []*pgx.Conn{warm, warm, p.primary} { // The first fills the sessions' caches.
		observePrimary := func() {}
		if round > 0 {
			observePrimary, p.observeStore = func() { observe(user, "primary") }, func() { observe(p.store, "store") }
		}
		for _, sql = range []string{
			"ALTER TABLE t1 ADD a int", "ALTER TABLE t1 ALTER a SET DEFAULT 1", "CREATE INDEX by_a ON t1 (a)", "DROP INDEX by_a", "ALTER TABLE t1 DROP a",
			`GRANT SELECT ON T1, public."t2" TO alice`, "DO $$ BEGIN EXECUTE 'REVOKE ALL ON t' || 1 || ' FROM alice'; END $$", "GRANT SELECT ON ALL TABLES IN SCHEMA small TO alice",
			"ALTER SCHEMA small RENAME TO other", "ALTER SCHEMA other RENAME TO small", "CREATE TABLE added (id int PRIMARY KEY)", "DROP TABLE added",
		} {
			pgtest.Exec(t, user, "BEGIN")
			observePrimary()
			pgtest.Exec(t, user, sql)
			observePrimary()
			pgtest.Exec(t, user, "COMMIT")
			p.must(p.replayLog())
		}
	}
	p.observeStore = nil
	// The words of these statements do not name all their relations, or also name others.
	p.exec(`CREATE TABLE "two words" (id int PRIMARY KEY); CREATE TABLE two (); GRANT SELECT ON "two words" TO alice; GRANT SELECT (id) ON t3 TO alice; GRANT UPDATE ON U&"t\0034" TO alice`)
	p.must(p.replayLog())
	p.checkSameResult(schemaSummarySQL)
}
