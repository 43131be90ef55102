package apply

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// listOpenWritersSQL returns the store's transactions that have written items.
const listOpenWritersSQL = `
SELECT coalesce(array_agg(backend_xid::text), '{}') FROM pg_stat_activity JOIN pg_locks USING (pid)
WHERE relation = ($1 || '.items')::regclass AND mode = 'RowExclusiveLock' AND backend_xid IS NOT NULL`

// keepsWorkAround returns a case that runs script between two updates of every item. The transactions
// in which the workers have applied the first update must be those that commit.
func keepsWorkAround(name, fixture, script string) testCase {
	const updateAll = "UPDATE items SET body = body || '.' WHERE length(body) < 100;"
	return testCase{name, insertItems(1, 20_000) + "UPDATE items SET body = repeat('x', 3000) WHERE id % 500 = 0;" + fixture, func(s *scenario) {
		store := s.cluster.ConnectStore(s.T, 0)
		continueLarge := s.begin(updateAll)
		s.waitForChanges(12_000)
		s.waitForStreams(1)
		writers := pgtest.QueryValue[[]string](s.T, store, listOpenWritersSQL, s.schema)
		continueLarge(script + ";" + updateAll + "COMMIT")
		s.compareTables()
		committedCount := pgtest.QueryValue[int](s.T, store, "SELECT count(*) FROM unnest($1::text[]) id WHERE pg_xact_status(id::xid8) = 'committed'", writers)
		if committedCount == 0 || committedCount != len(writers) {
			s.Errorf("%d of the workers' %d transactions have committed; expected all, and at least one", committedCount, len(writers))
		}
	}}
}

func TestRouting(t *testing.T) {
	const staging = "CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1), (2);"
	runCases(t, clustertest.Options{}, []testCase{
		keepsWorkAround("other_tables", staging, `
			INSERT INTO staging VALUES (3); TRUNCATE staging; INSERT INTO staging VALUES (1), (3);
			CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added TABLE staging; DROP TABLE staging; ALTER TABLE added RENAME TO staging`),
		keepsWorkAround("written_table", "CREATE INDEX by_length ON items (length(body));", `
			ALTER TABLE items DISABLE TRIGGER ALL, ALTER body SET DEFAULT '', ALTER body SET NOT NULL; GRANT SELECT ON items TO PUBLIC;
			DROP INDEX by_length; CREATE INDEX ON items ((id % 7)); ALTER TABLE items RENAME TO renamed;
			UPDATE renamed SET body = 'renamed' WHERE id % 999 = 0; ALTER TABLE renamed RENAME TO items`),
		keepsWorkAround("moved_keys", "", "UPDATE items SET id = -id WHERE id % 250 = 0; UPDATE items SET id = 20250 + id WHERE id < 0"),
		{"redefined_table", "CREATE TABLE times (id int PRIMARY KEY, seen time(0)); INSERT INTO times SELECT generate_series(1, 20000), '12:00'", func(s *scenario) {
			s.exec("UPDATE times SET seen = '12:00:01.25'; ALTER TABLE times ALTER seen TYPE time(2); UPDATE times SET seen = '12:00:01.25' WHERE id % 3 = 0;" + pad)
		}},
		{"lifted_partition_bound", `
			CREATE TABLE ranges (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF ranges FOR VALUES FROM (0) TO (10)`, func(s *scenario) {
			s.exec(pad + "INSERT INTO low VALUES (1); ALTER TABLE ranges DETACH PARTITION low; UPDATE low SET id = 11;" + pad)
		}},
		// Each row is replaced by one whose key is equal but has other bytes.
		{"equal_keys", "CREATE TABLE spans (span interval PRIMARY KEY); INSERT INTO spans SELECT make_interval(days => n) FROM generate_series(1, 12000) n", func(s *scenario) {
			s.exec("UPDATE spans SET span = make_interval(hours => 24 * extract(day FROM span)::int)")
			continueLarge := s.begin("DELETE FROM spans;" + pad)
			s.waitForStreams(1)
			continueLarge("INSERT INTO spans SELECT make_interval(days => n) FROM generate_series(1, 12000) n;" + pad)
			s.waitForChanges(33_000)
			s.waitForStreams(1)
			continueLarge("COMMIT")
		}},
	})
}
