package schema

import (
	"strings"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const materializedViewFixture = `
	CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE TABLE source (id int PRIMARY KEY, amount int, note text, mood mood DEFAULT 'sad');
	INSERT INTO source SELECT n, 0, md5(n::text) FROM generate_series(1, 30000) n;
	UPDATE source SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 400) n) WHERE id = 1;
	CREATE MATERIALIZED VIEW large AS SELECT *, point(id, 0) AS location FROM source; CREATE UNIQUE INDEX ON large (id); ANALYZE large;
	CREATE MATERIALIZED VIEW small AS SELECT id % 3 AS bucket, sum(amount), random() FROM source GROUP BY 1; CREATE UNIQUE INDEX ON small (bucket);
	CREATE MATERIALIZED VIEW unpopulated AS SELECT 1 AS n FROM source WHERE id < 4 WITH NO DATA`

func TestMaterializedViewsFollowThePrimary(t *testing.T) {
	t.Parallel()
	const (
		update       = "UPDATE source SET amount = amount + 1 WHERE id % 3 = 1; DELETE FROM source WHERE id = (SELECT max(id) FROM source);"
		refresh      = "REFRESH MATERIALIZED VIEW large; REFRESH MATERIALIZED VIEW small;"
		concurrently = "REFRESH MATERIALIZED VIEW CONCURRENTLY large; REFRESH MATERIALIZED VIEW CONCURRENTLY small;"
	)
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: materializedViewFixture})
		primary, reader := c.ConnectPrimary(t), connectReplica(t, c)
		pgtest.WaitUntil(t, "a relay has set the replica identities", func() bool {
			return pgtest.QueryValue[int](t, primary, "SELECT count(*) FROM pg_class WHERE relkind = 'm' AND relreplident = 'f'") == 2
		})
		countCopies := func() int {
			return strings.Count(cluster.ReadLogTail(c.Replicas[0].LogPath(), 1<<20), "copying tables")
		}
		for _, step := range []struct {
			sql       string
			needsCopy bool
		}{
			{sql: "SELECT"},
			{sql: update + concurrently},
			{sql: update + refresh},
			{sql: "BEGIN ISOLATION LEVEL REPEATABLE READ;" + update + concurrently + "SAVEPOINT s;" + update + refresh + "ROLLBACK TO s; COMMIT"},
			{sql: "REFRESH MATERIALIZED VIEW unpopulated; ALTER MATERIALIZED VIEW small RENAME sum TO total; GRANT SELECT ON small TO PUBLIC"},
			{sql: "REFRESH MATERIALIZED VIEW unpopulated WITH NO DATA; CREATE MATERIALIZED VIEW added AS TABLE small; CREATE UNIQUE INDEX ON added (bucket)"},
			{sql: concurrently + "REFRESH MATERIALIZED VIEW CONCURRENTLY added"},
			{sql: update + refresh + update + concurrently, needsCopy: true},
			{sql: "ALTER MATERIALIZED VIEW small REPLICA IDENTITY NOTHING"},
			{sql: "BEGIN; SAVEPOINT s;" + concurrently + "ROLLBACK TO s;" + concurrently + "COMMIT", needsCopy: true},
			{sql: "ALTER TYPE mood RENAME VALUE 'sad' TO 'calm'", needsCopy: true},
			{sql: "TRUNCATE source;" + refresh + "DROP MATERIALIZED VIEW added"},
		} {
			copyCount := countCopies()
			pgtest.Exec(t, primary, step.sql)
			c.WaitUntilCaughtUp(t)
			// A read waits for a copy, and so must never return the earlier rows.
			for _, query := range []string{"SELECT count(*), sum(hashtext(large::text)) FROM large", "TABLE small", "TABLE unpopulated", "TABLE added",
				"SELECT matviewname, ispopulated FROM pg_matviews", "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"} {
				if expected, actual := queryOutcome(t, primary, "NONE", query), queryOutcome(t, reader, "NONE", query); actual != expected {
					t.Fatalf("after %s: %s returns %s, expected %s", step.sql, query, actual, expected)
				}
			}
			if source == "wal" && !step.needsCopy && countCopies() > copyCount {
				t.Errorf("%s has caused a table copy, expected none", step.sql)
			}
		}
		waitForReplica(t, reader, "SELECT to_regclass('large_id_idx') IS NOT NULL")
		if pgtest.QueryValue[bool](t, primary, "SELECT current_setting('event_triggers', true) IS NOT NULL") {
			pgtest.Exec(t, primary, "INSERT INTO source VALUES (1); SET event_triggers = off; REFRESH MATERIALIZED VIEW large")
			waitForReplica(t, reader, "SELECT count(*) = 1 FROM large")
		}
		checkUndisturbed(t, c)
	})
}
