package schema

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const onlineFixture = `
	CREATE TABLE port (id int PRIMARY KEY); INSERT INTO port SELECT generate_series(0, 9);
	CREATE TABLE scan (id int PRIMARY KEY, port_id int NOT NULL, weight numeric(8, 2)) PARTITION BY RANGE (id);
	CREATE TABLE scan_0 PARTITION OF scan FOR VALUES FROM (0) TO (100);
	CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (100) TO (200) PARTITION BY HASH (id);
	CREATE TABLE scan_1_all PARTITION OF scan_1 FOR VALUES WITH (MODULUS 1, REMAINDER 0);
	CREATE TABLE scan_2 PARTITION OF scan FOR VALUES FROM (200) TO (300);
	CREATE TABLE scan_3 PARTITION OF scan FOR VALUES FROM (300) TO (400);
	CREATE TABLE scan_6 PARTITION OF scan FOR VALUES FROM (600) TO (700);
	INSERT INTO scan SELECT n, n % 10, n FROM generate_series(0, 399) n UNION ALL VALUES (600, 0, 1);
	CREATE TABLE visit (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE visit_1 PARTITION OF visit FOR VALUES IN (1); INSERT INTO visit VALUES (1);
	CREATE MATERIALIZED VIEW total AS SELECT port_id, sum(weight) AS weight FROM scan GROUP BY 1; CREATE UNIQUE INDEX ON total (port_id);
	CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';`

// onlineSummarySQL has a condition that prunes partitions during the execution.
const onlineSummarySQL = `SELECT concat_ws(' ', (SELECT sum(weight) FROM scan WHERE id >= (SELECT min(id) FROM port)), (SELECT sum(weight) FROM total))`

func TestOnlineCommandsEndNoReader(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: onlineFixture})
		primary, store := clustertest.Connect(t, c.PrimaryDSN), c.ConnectStore(t, 0)
		holding, late := connectReplica(t, c), connectReplica(t, c)
		config := late.Config()
		config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
			t.Errorf("a reader received the notice %q", notice.Message)
		}
		config.RuntimeParams["slipstream.max_staleness"], config.RuntimeParams["slipstream.wait_timeout"] = "off", "1min"
		fresh, err := pgx.ConnectConfig(t.Context(), config)
		testsupport.RequireNoError(t, err)
		defer fresh.Close(t.Context())
		checkCurrent := func(reader *pgx.Conn, sql, primarySQL string) {
			t.Helper()
			if actual, expected := pgtest.QueryValue[string](t, reader, sql), pgtest.QueryValue[string](t, primary, primarySQL); actual != expected {
				t.Errorf("%s returned %q, expected %q", sql, actual, expected)
			}
		}
		for _, commands := range [][]string{
			{"CREATE INDEX CONCURRENTLY by_port ON scan_0 (port_id)", "CREATE INDEX by_port_all ON ONLY scan (port_id)", "ALTER INDEX by_port RENAME TO by_port_0",
				"ALTER INDEX by_port_all ATTACH PARTITION by_port_0", "REINDEX TABLE CONCURRENTLY scan_0", "REINDEX INDEX CONCURRENTLY port_pkey",
				"CREATE UNIQUE INDEX CONCURRENTLY by_weight ON scan_2 (weight)", "DROP INDEX CONCURRENTLY by_weight",
				"ALTER TABLE scan_0 ADD CONSTRAINT known_port FOREIGN KEY (port_id) REFERENCES port NOT VALID", "ALTER TABLE scan_0 VALIDATE CONSTRAINT known_port",
				"ALTER TABLE scan ALTER weight SET STATISTICS 500, ALTER port_id SET (n_distinct = 10)", "CREATE STATISTICS by_both ON port_id, weight FROM scan_0",
				"ALTER STATISTICS by_both SET STATISTICS 10", "DROP STATISTICS by_both", "ALTER TABLE scan_0 SET (fillfactor = 80), CLUSTER ON scan_0_pkey",
				"CREATE TRIGGER keep_row BEFORE UPDATE ON scan FOR EACH ROW EXECUTE FUNCTION keep_row()", "ALTER TABLE scan_0 DISABLE TRIGGER keep_row",
				"COMMENT ON TABLE scan IS 'scans'", "VACUUM ANALYZE scan"},
			{"CREATE TABLE scan_4 (LIKE scan INCLUDING ALL)", "ALTER TABLE scan ATTACH PARTITION scan_4 FOR VALUES FROM (400) TO (500)", "INSERT INTO scan VALUES (400, 1, 1)"},
			{"REFRESH MATERIALIZED VIEW CONCURRENTLY total", "UPDATE scan SET weight = weight + 1", "REFRESH MATERIALIZED VIEW CONCURRENTLY total"},
			{"ALTER TABLE scan DETACH PARTITION scan_0 CONCURRENTLY", "CREATE TABLE scan_5 PARTITION OF scan FOR VALUES FROM (500) TO (600)", "GRANT SELECT ON scan_0 TO PUBLIC",
				"CREATE TABLE berth (port_id int PRIMARY KEY REFERENCES port)"},
			{"ALTER TABLE scan DETACH PARTITION scan_1 CONCURRENTLY", "UPDATE scan_1 SET weight = 0", "ALTER TABLE scan DETACH PARTITION scan_4 CONCURRENTLY",
				"ALTER TABLE scan DETACH PARTITION scan_5 CONCURRENTLY"},
		} {
			t.Log(commands)
			expected := pgtest.QueryValue[string](t, primary, onlineSummarySQL)
			pgtest.Exec(t, holding, "BEGIN; "+onlineSummarySQL+"; DECLARE unread CURSOR FOR "+onlineSummarySQL)
			pgtest.Exec(t, late, "BEGIN; SELECT; PREPARE summary AS "+onlineSummarySQL)
			for _, command := range commands {
				pgtest.Exec(t, primary, command)
			}
			c.WaitUntilCaughtUp(t)
			checkCurrent(fresh, onlineSummarySQL, onlineSummarySQL)
			pgtest.WaitUntil(t, "the maintenance that releases partitions has run", func() bool {
				return pgtest.QueryValue[bool](t, store, `SELECT to_regclass('public.berth') IS NULL
					OR EXISTS (SELECT FROM ONLY pg_constraint WHERE contype = 'f' AND conrelid = to_regclass('public.berth'))`)
			})
			for _, actual := range []string{
				pgtest.QueryValue[string](t, holding, "FETCH unread"), pgtest.QueryValue[string](t, holding, onlineSummarySQL), pgtest.QueryValue[string](t, late, "EXECUTE summary"),
			} {
				if actual != expected {
					t.Errorf("an older transaction read %q, expected %q", actual, expected)
				}
			}
			pgtest.Exec(t, holding, "COMMIT")
			pgtest.Exec(t, late, "COMMIT")
			// The plan is from the older snapshot.
			checkCurrent(late, "EXECUTE summary", onlineSummarySQL)
			pgtest.Exec(t, late, "DEALLOCATE summary")
			pgtest.WaitUntil(t, "the store has released its detached partitions", func() bool {
				return pgtest.QueryValue[bool](t, store, "SELECT count(*) = 0 FROM pg_inherits WHERE inhdetachpending")
			})
		}

		// A snapshot between two detaches keeps its running query, but cannot plan the first partition.
		pgtest.Exec(t, holding, "BEGIN")
		expectedBeforeBoth := pgtest.QueryValue[string](t, holding, onlineSummarySQL)
		pgtest.Exec(t, primary, "ALTER TABLE scan DETACH PARTITION scan_3 CONCURRENTLY")
		c.WaitUntilCaughtUp(t)
		expected := pgtest.QueryValue[string](t, primary, onlineSummarySQL)
		pgtest.Exec(t, late, "BEGIN; DECLARE unread CURSOR FOR "+onlineSummarySQL)
		pgtest.Exec(t, primary, "ALTER TABLE scan DETACH PARTITION scan_2 CONCURRENTLY")
		c.WaitUntilCaughtUp(t)
		if actual := pgtest.QueryValue[string](t, late, "FETCH unread"); actual != expected {
			t.Errorf("a cursor between two detaches read %q, expected %q", actual, expected)
		}
		checkRefused(t, late, onlineSummarySQL, "40001")
		pgtest.Exec(t, late, "ROLLBACK")
		checkCurrent(late, onlineSummarySQL, onlineSummarySQL)
		pgtest.Exec(t, store, "ANALYZE public.scan")
		if actual := pgtest.QueryValue[string](t, holding, onlineSummarySQL); actual != expectedBeforeBoth {
			t.Errorf("a transaction from before two detaches read %q, expected %q", actual, expectedBeforeBoth)
		}
		pgtest.Exec(t, holding, "COMMIT")
		const releasedSQL = "FROM pg_class WHERE relname IN ('scan_2', 'scan_3') AND relpartbound IS NULL"
		pgtest.WaitUntil(t, "both partitions are released", func() bool { return pgtest.QueryValue[int](t, store, "SELECT count(*) "+releasedSQL) == 2 })
		if count := pgtest.QueryValue[int](t, store, "SELECT count(DISTINCT xmin::text) "+releasedSQL); count != 1 {
			t.Errorf("%d transactions have released the partitions of one parent, expected 1", count)
		}
		pgtest.Exec(t, primary, "ALTER TABLE scan ATTACH PARTITION scan_2 FOR VALUES FROM (200) TO (300)")
		c.WaitUntilCaughtUp(t)

		// ANALYZE clears relhassubclass of a parent without an attached partition, and the planner then scans no retained one.
		pgtest.Exec(t, holding, "BEGIN; SELECT")
		pgtest.Exec(t, primary, "ALTER TABLE visit DETACH PARTITION visit_1 CONCURRENTLY")
		c.WaitUntilCaughtUp(t)
		pgtest.Exec(t, store, "ANALYZE public.visit")
		checkRefused(t, holding, "TABLE visit", "40001")
		pgtest.Exec(t, holding, "ROLLBACK")

		// These changes do not fit beside a retained partition, and so end its older readers.
		for _, command := range []string{
			"ALTER TABLE scan ADD note text; ALTER TABLE scan_2 ADD note text",
			"ALTER TABLE scan_2 DROP note; ALTER TABLE scan_2 ADD note text",
			"CREATE TABLE overlapping PARTITION OF scan FOR VALUES FROM (250) TO (260); INSERT INTO scan VALUES (250, 1, 1); DROP TABLE overlapping",
			"CREATE TABLE others PARTITION OF scan DEFAULT; INSERT INTO scan VALUES (250, 1, 1); DROP TABLE others", "DROP TABLE scan_2",
		} {
			pgtest.Exec(t, holding, "BEGIN; "+onlineSummarySQL)
			pgtest.Exec(t, primary, "ALTER TABLE scan DETACH PARTITION scan_2 CONCURRENTLY")
			c.WaitUntilCaughtUp(t)
			pgtest.Exec(t, late, "BEGIN; SELECT")
			checkRefused(t, late, "TABLE pg_inherits", "concurrently detached partition")
			pgtest.Exec(t, late, "ROLLBACK; BEGIN; SELECT")
			checkRefused(t, late, "SELECT relpartbound FROM pg_class", "concurrently detached partition")
			pgtest.Exec(t, primary, command)
			c.WaitUntilCaughtUp(t)
			checkRefused(t, holding, onlineSummarySQL, "40001")
			pgtest.Exec(t, holding, "ROLLBACK")
			pgtest.Exec(t, late, "ROLLBACK")
			pgtest.Exec(t, primary, "CREATE TABLE IF NOT EXISTS scan_2 (LIKE scan); ALTER TABLE scan ATTACH PARTITION scan_2 FOR VALUES FROM (200) TO (300)")
			c.WaitUntilCaughtUp(t)
		}
		pgtest.Exec(t, holding, "BEGIN; "+onlineSummarySQL)
		pgtest.Exec(t, primary, "ALTER TABLE scan_3 ADD note text; ALTER TABLE scan ATTACH PARTITION scan_3 FOR VALUES FROM (300) TO (400)")
		c.WaitUntilCaughtUp(t)
		_, err = holding.Exec(t.Context(), onlineSummarySQL)
		testsupport.ExpectKnownIssue(t, "Attaching a table with rows ends older transactions", "40001", err)
		pgtest.Exec(t, holding, "ROLLBACK")

		const linksSQL = `SELECT string_agg(concat_ws(' ', relname, relispartition, relpartbound IS NULL, inhparent::regclass,
			(SELECT sum(attinhcount) FROM pg_attribute WHERE attrelid = oid AND NOT attisdropped)), ', ' ORDER BY relname)
			FROM pg_class LEFT JOIN pg_inherits ON inhrelid = oid WHERE relname ~ '^scan' AND relkind IN ('r', 'p')`
		checkCurrent(fresh, linksSQL, linksSQL)
		c.CompareTables(t)
		checkUndisturbed(t, c)
	})
}

// The store retains the bound for as long as an older transaction can read the partition through its parent.
func TestBoundOfADetachedPartitionIsNeverShown(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY RANGE (id);
			CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10); CREATE TABLE scan_2 PARTITION OF scan FOR VALUES FROM (10) TO (20);
			CREATE VIEW relation AS SELECT relname AS name, relpartbound::text AS bound FROM pg_class;
			CREATE TABLE report (body text PRIMARY KEY); INSERT INTO report VALUES ('SELECT relpartbound FROM pg_class WHERE relname = ''scan_2''');
			CREATE FUNCTION run(body text, OUT result text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE body INTO result; END $$;
			CREATE FUNCTION find_bound(OUT result text) LANGUAGE plpgsql AS $$ DECLARE found_row record; BEGIN
				SELECT * INTO found_row FROM pg_class WHERE relname = 'scan_2'; result := to_jsonb(found_row) ->> ('relpart' || 'bound'); END $$`})
		queries := []string{
			"SELECT to_jsonb(c) ->> ('relpart' || 'bound') IS NOT NULL FROM (SELECT * FROM pg_class WHERE relname = 'scan_2') c",
			"SELECT to_jsonb(c) ->> ('relpart' || 'bound') IS NOT NULL FROM pg_class c WHERE relname = 'scan_2'",
			"SELECT bound IS NOT NULL FROM relation WHERE name = 'scan_2'", "SELECT run(body) IS NOT NULL FROM report", "SELECT find_bound() IS NOT NULL",
		}
		holding, late := connectReplica(t, c), connectReplica(t, c)
		checkBounds := func(expected bool) {
			t.Helper()
			for _, sql := range queries {
				if actual := pgtest.QueryValue[bool](t, late, sql); actual != expected {
					t.Errorf("%s returned %t, expected %t", sql, actual, expected)
				}
			}
		}
		checkBounds(true) // This also caches their plans.
		pgtest.Exec(t, holding, "BEGIN; TABLE scan")
		c.ExecPrimary(t, "ALTER TABLE scan DETACH PARTITION scan_2 CONCURRENTLY")
		c.WaitUntilCaughtUp(t)
		for _, sql := range append(queries, "DECLARE bounds CURSOR FOR TABLE relation; FETCH bounds", "COPY pg_class TO STDOUT") {
			pgtest.Exec(t, late, "BEGIN; SELECT") // The first query of a transaction would wait for the release.
			if pgtest.QueryValue[bool](t, late, "SELECT relispartition FROM pg_class WHERE relname = 'scan_2'") {
				t.Error("scan_2 is still a partition")
			}
			checkRefused(t, late, sql, "concurrently detached partition")
			pgtest.Exec(t, late, "ROLLBACK")
		}
		pgtest.Exec(t, holding, "ROLLBACK")
		store := c.ConnectStore(t, 0)
		pgtest.WaitUntil(t, "the partition is released", func() bool {
			return pgtest.QueryValue[bool](t, store, "SELECT NOT EXISTS (TABLE slipstream.retained_partition)")
		})
		c.ExecPrimary(t, "INSERT INTO scan VALUES (1)")
		c.WaitUntilCaughtUp(t)
		checkBounds(false)
	})
}
