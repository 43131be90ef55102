package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestIndexIsNotBuiltWithACachedPlan(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TEXT SEARCH CONFIGURATION site (COPY = simple); CREATE TABLE note (id int PRIMARY KEY, body text);
		CREATE FUNCTION get_terms(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN to_tsvector('public.site', $1); END$$`)
	p.run("INSERT INTO note VALUES (1, 'running'); CREATE INDEX ON note USING gin (get_terms(body))")
	p.run("ALTER TEXT SEARCH CONFIGURATION site RENAME TO old_site; CREATE TEXT SEARCH CONFIGURATION site (COPY = english)")
	p.run("DROP INDEX note_get_terms_idx; CREATE INDEX ON note USING gin (get_terms(body))")
	pgtest.Exec(t, p.reader, "SET enable_seqscan = off")
	if count := pgtest.QueryValue[int](t, p.reader, "SELECT count(*) FROM note WHERE get_terms(body) @@ 'run'::tsquery"); count != 1 {
		t.Errorf("the index finds %d rows, expected 1", count)
	}
}

func TestPartitionedDefaultAcceptsRowsOfARemovedPartition(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2);
		CREATE TABLE other PARTITION OF event DEFAULT PARTITION BY LIST (id); CREATE TABLE other_leaf PARTITION OF other DEFAULT`)
	for _, sql := range []string{
		"INSERT INTO event VALUES (3)", "ALTER TABLE event DETACH PARTITION event_1; INSERT INTO event VALUES (1)", "DROP TABLE event_2; INSERT INTO event VALUES (2)",
	} {
		pgtest.Exec(t, p.primaryServer.Open(t), sql)
		p.must(p.replay())
	}
	p.checkSameResult("SELECT id::text FROM event ORDER BY 1")
}

func TestDeletedRowDoesNotPreventAnIndex(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE staging (id int PRIMARY KEY, reference text)")
	pgtest.Exec(t, p.store, "INSERT INTO public.staging VALUES (1, 'A-17')")
	pgtest.Exec(t, p.reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	pgtest.Exec(t, p.store, "DELETE FROM public.staging")
	p.run("CREATE INDEX by_reference ON staging ((reference::int))")
	pgtest.Exec(t, p.reader, "COMMIT")
	defer p.startMaintenance()()
	p.waitForStore("SELECT to_regclass('public.by_reference') IS NOT NULL OR EXISTS (SELECT FROM slipstream.object WHERE class = 'index' AND error <> '')")
	p.checkStoreIndexes("by_reference")
}
