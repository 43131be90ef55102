package schema

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const payrollFixture = `
	CREATE TABLE salary (id int PRIMARY KEY); INSERT INTO salary VALUES (0); CREATE ROLE payroll; GRANT SELECT ON salary TO payroll;
	CREATE ROLE alice LOGIN PASSWORD 'password' IN ROLE payroll;`

func connectAsAlice(ctx context.Context, dsn, password string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.User, config.Password, config.DefaultQueryExecMode = "alice", password, pgx.QueryExecModeSimpleProtocol
	return pgx.ConnectConfig(ctx, config)
}

// queryAsAlice returns the text of the result, or the SQLSTATE. setup runs first, on a new connection.
func queryAsAlice(t *testing.T, dsn, setup, sql string) string {
	conn, err := connectAsAlice(t.Context(), dsn, "password")
	var result string
	if err == nil {
		defer conn.Close(context.Background())
		if _, err = conn.Exec(t.Context(), setup); err == nil {
			err = conn.QueryRow(t.Context(), "SELECT coalesce(("+sql+")::text, 'NULL')").Scan(&result)
		}
	}
	if err != nil {
		return "SQLSTATE " + pgtest.GetSQLState(err)
	}
	return result
}

const requirementFresh = "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '1min'"

func TestRoleCaptureFailsClosed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: payrollFixture})
		primary, replicaDSN := c.ConnectPrimary(t), c.Replicas[0].DSN()
		checkResult := func(expected string) {
			t.Helper()
			if actual := queryAsAlice(t, replicaDSN, requirementFresh, "SELECT count(*) FROM salary"); actual != expected {
				t.Fatalf("alice got %s, expected %s", actual, expected)
			}
		}
		pgtest.Exec(t, primary, "CREATE PUBLICATION everything FOR ALL TABLES")
		pgtest.Exec(t, primary, "SELECT pg_create_logical_replication_slot('other', 'pgoutput')")
		pgtest.Exec(t, primary, "REVOKE payroll FROM alice")
		checkResult("SQLSTATE 42501")
		pgtest.Exec(t, primary, "GRANT payroll TO alice; ALTER ROLE alice PASSWORD 'rotated'")
		checkResultAfterHeartbeat := func(expected string) {
			t.Helper()
			pgtest.Exec(t, c.ConnectReplica(t, 0), requirementFresh+"; TABLE salary") // A login demands no freshness.
			checkResult(expected)
		}
		checkResultAfterHeartbeat("SQLSTATE 28P01")
		pgtest.Exec(t, primary, "ALTER ROLE alice PASSWORD 'password'")
		checkResultAfterHeartbeat("1")
		// These commands write each of Slipstream's tables.
		pgtest.Exec(t, primary, `BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (v e PRIMARY KEY); INSERT INTO t VALUES ('a'); COMMIT;
			ALTER TYPE e RENAME VALUE 'a' TO 'b'; CREATE CAST (e AS text) WITH INOUT AS IMPLICIT; DROP CAST (e AS text)`)
		c.CompareTables(t)

		const countMessages = `SELECT count(*) FROM pg_logical_slot_peek_binary_changes('other', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')
			WHERE position('%s' IN data) > 0`
		roleCount, verifierCount := pgtest.QueryValue[int](t, primary, fmt.Sprintf(countMessages, "alice")), pgtest.QueryValue[int](t, primary, fmt.Sprintf(countMessages, "SCRAM-SHA-256$"))
		if roleCount == 0 || verifierCount != 0 {
			t.Errorf("another slot has %d messages about alice and %d with a verifier, expected some and none", roleCount, verifierCount)
		}

		// The row lock makes every capture fail, and alters no object.
		holder := c.ConnectPrimary(t)
		pgtest.Exec(t, holder, "BEGIN; SELECT FROM slipstream.capture_state FOR UPDATE")
		pgtest.Exec(t, primary, "REVOKE payroll FROM alice; INSERT INTO salary VALUES (1)")
		pgtest.WaitUntil(t, "the relay's status names the failure", func() bool {
			return strings.Contains(c.GetRelayStatus(t, 0).Reason, "capture") && c.GetReplicaStatus(t, 0).State == admin.ReplicaStale
		})
		requirement := "SET slipstream.max_staleness = '1s'; SET slipstream.wait_timeout = 0"
		if source == "wal" {
			requirement = "SET slipstream.max_staleness = 'off'"
			testsupport.RequireNoError(t, c.Replicas[0].Restart())
			pgtest.WaitUntil(t, "the restarted replica suspends its snapshots", func() bool {
				return queryAsAlice(t, replicaDSN, requirement, "SELECT 1") != "SQLSTATE " && strings.Contains(c.GetReplicaStatus(t, 0).Reason, "capture a role change")
			})
		}
		if actual := queryAsAlice(t, replicaDSN, requirement, "SELECT count(*) FROM salary"); !strings.HasPrefix(actual, "SQLSTATE") {
			t.Errorf("alice read %s rows while her revocation could not be captured, expected a refusal", actual)
		}
		// The new process does not know the commit, so a heartbeat has to end the suspension.
		testsupport.RequireNoError(t, c.Relays[0].Stop())
		pgtest.WaitUntil(t, "the relay's last capture has failed", func() bool {
			return pgtest.QueryValue[bool](t, primary, "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
		})
		pgtest.Exec(t, holder, "ROLLBACK")
		testsupport.RequireNoError(t, c.Relays[0].Start())
		c.AwaitReady(t)
		checkResult("SQLSTATE 42501")
	})
}

func TestRevocationsKeepCommitOrder(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: payrollFixture + `
			REVOKE payroll FROM alice; CREATE ROLE heir; ALTER TABLE salary OWNER TO heir;
			CREATE TABLE guarded (id int PRIMARY KEY); GRANT SELECT ON guarded TO alice; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
			CREATE POLICY by_setting ON guarded USING (current_setting('app.is_allowed', true) = 'yes')`})
		primary, replicaDSN := c.ConnectPrimary(t), c.Replicas[0].DSN()
		database := pgtest.QueryValue[string](t, primary, "SELECT current_database()::text")
		id := 0
		for _, step := range []struct{ table, grant, revoke string }{
			{"salary", "GRANT payroll TO alice", "REVOKE payroll FROM alice"},
			{"salary", "ALTER ROLE alice SUPERUSER", "SAVEPOINT s; ALTER ROLE alice NOSUPERUSER"},
			{"salary", "REASSIGN OWNED BY heir TO alice", "REASSIGN OWNED BY alice TO heir"},
			{"salary", "GRANT payroll TO alice", "DELETE FROM pg_auth_members WHERE member = 'alice'::regrole"},
			{"guarded", "ALTER ROLE alice BYPASSRLS", "ALTER ROLE alice NOBYPASSRLS"},
		} {
			for _, requirement := range []string{"max_staleness", "min_lsn"} {
				id++
				query := fmt.Sprintf("SELECT count(*) FROM %s WHERE abs(id) = %d", step.table, id)
				pgtest.Exec(t, primary, fmt.Sprintf("%s; INSERT INTO %s VALUES (%d)", step.grant, step.table, id))
				if actual := queryAsAlice(t, replicaDSN, requirementFresh, query); actual != "1" {
					t.Errorf("after %s alice got %s, expected 1", step.grant, actual)
				}
				pgtest.Exec(t, primary, fmt.Sprintf("BEGIN; %s; INSERT INTO %s VALUES (-%d); COMMIT", step.revoke, step.table, id))
				setup := requirementFresh
				if requirement == "min_lsn" {
					setup += pgtest.QueryValue[string](t, primary, "SELECT format('; SET slipstream.max_staleness = off; SET slipstream.min_lsn = %L', pg_current_wal_insert_lsn())")
				}
				if actual, expected := queryAsAlice(t, replicaDSN, setup, query), queryAsAlice(t, c.PrimaryDSN, "", query); actual != expected {
					t.Errorf("after %s and with %s alice got %s, expected %s", step.revoke, requirement, actual, expected)
				}
			}
			// The decoder must follow these catalogs into their new files.
			pgtest.Exec(t, primary, "VACUUM FULL pg_authid, pg_auth_members, pg_shdepend")
		}
		for _, setting := range []string{"ROLE alice", "DATABASE " + database, "ROLE alice IN DATABASE " + database} {
			for _, action := range []string{"SET app.is_allowed = 'yes'", "RESET app.is_allowed"} {
				pgtest.Exec(t, primary, "ALTER "+setting+" "+action)
				pgtest.Exec(t, c.ConnectReplica(t, 0), requirementFresh+"; TABLE salary") // Settings apply at the login.
				const query = "SELECT count(*) FROM guarded"
				if actual, expected := queryAsAlice(t, replicaDSN, requirementFresh, query), queryAsAlice(t, c.PrimaryDSN, "", query); actual != expected {
					t.Errorf("after ALTER %s %s alice got %s, expected %s", setting, action, actual, expected)
				}
			}
		}
		if source == "wal" {
			checkNoSnapshotLeaks(t, c)
			checkRoleChangeSurvivesRestart(t, c)
		}
		checkUndisturbed(t, c)
	})
}

// checkNoSnapshotLeaks reads without any requirement, while a row exists only in the states in which alice may not read it.
func checkNoSnapshotLeaks(t *testing.T, c *clustertest.Cluster) {
	primary := c.ConnectPrimary(t)
	alice, err := connectAsAlice(t.Context(), c.Replicas[0].DSN(), "password")
	testsupport.RequireNoError(t, err)
	defer alice.Close(context.Background())
	pgtest.Exec(t, alice, "SET slipstream.max_staleness = 'off'")
	var readCount atomic.Int64
	stop := repeatInBackground(t, func(ctx context.Context) error {
		var isLeaked bool
		if alice.QueryRow(ctx, "SELECT EXISTS (SELECT FROM salary WHERE id = 1000)").Scan(&isLeaked) == nil {
			readCount.Add(1)
		}
		if isLeaked {
			return fmt.Errorf("read %d of alice shows the row that committed with her revocation", readCount.Load())
		}
		return nil
	})
	defer stop()
	for round := range 20 {
		countBefore := readCount.Load()
		pgtest.Exec(t, primary, "GRANT payroll TO alice")
		pgtest.WaitUntil(t, "alice reads the table", func() bool { return readCount.Load() > countBefore })
		// A relay that lags finds no trace of the revocation in the primary's catalogs.
		if round%4 == 0 {
			testsupport.RequireNoError(t, c.Relays[0].Signal(syscall.SIGSTOP))
			pgtest.Exec(t, primary, "REVOKE payroll FROM alice; INSERT INTO salary VALUES (1000)")
			pgtest.Exec(t, primary, "DELETE FROM salary WHERE id = 1000; GRANT payroll TO alice")
			testsupport.RequireNoError(t, c.Relays[0].Signal(syscall.SIGCONT))
			c.WaitUntilCaughtUp(t)
		}
		pgtest.Exec(t, primary, "REVOKE payroll FROM alice; INSERT INTO salary VALUES (1000)")
		c.WaitUntilCaughtUp(t)
		pgtest.Exec(t, primary, "DELETE FROM salary WHERE id = 1000")
		c.WaitUntilCaughtUp(t)
	}
}

func checkRoleChangeSurvivesRestart(t *testing.T, c *clustertest.Cluster) {
	writer, observer := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; ALTER ROLE alice NOLOGIN")
	position := pgtest.QueryValue[string](t, writer, "SELECT pg_current_wal_insert_lsn()::text")
	pgtest.Exec(t, observer, "CHECKPOINT") // The slot advances only to a list of running transactions.
	pgtest.WaitUntil(t, "the decoder's checkpoint follows the write", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT min(restart_lsn) >= $1::pg_lsn FROM pg_replication_slots", position)
	})
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	c.AwaitReady(t)
	pgtest.Exec(t, writer, "COMMIT")
	c.WaitUntilCaughtUp(t)
	if count := c.GetRelayStatus(t, 0).UndescribedCommits; count != 1 {
		t.Errorf("the restarted relay has found %d undescribed commits, expected 1", count)
	}
}

func TestUncapturedChangesGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: payrollFixture + `
			ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO alice; CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN size AS int CHECK (VALUE > 0);
			CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1';
			CREATE TABLE price (id int PRIMARY KEY, amount int); INSERT INTO price VALUES (1, 5), (2, 7);
			ALTER TABLE price ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON price USING (id = 1); CREATE POLICY second ON price USING (id = 2);
			CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10)`})
		primary := c.ConnectPrimary(t)
		steps := [][2]string{
			{"UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'", "SELECT count(*) FROM salary"},
			{"DELETE FROM pg_depend WHERE objid = (SELECT oid FROM pg_policy WHERE polname = 'second'); DELETE FROM pg_policy WHERE polname = 'second'", "SELECT sum(amount) FROM price"},
			{"UPDATE pg_class SET relacl = relacl[1:1] WHERE relname = 'pg_am'", "SELECT count(*) FROM pg_am"},
			{"UPDATE pg_proc SET proacl = '{postgres=X/postgres}' WHERE proname = 'initcap'", "SELECT initcap('a')"},
			{"UPDATE pg_enum SET enumlabel = 'blue'; CREATE TABLE described (id int PRIMARY KEY)", "SELECT enum_range(NULL::mood)"},
			{`UPDATE pg_proc SET prosrc = 'SELECT 2' WHERE proname = 'get_rate';
				CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 3'`, "SELECT get_rate()"},
		}
		if pgtest.QueryValue[bool](t, primary, "SELECT current_setting('event_triggers', true) IS NOT NULL") {
			steps = append(steps, [][2]string{
				{"SET LOCAL event_triggers = off; ALTER TABLE price ALTER amount TYPE int USING amount * 100", "SELECT sum(amount) FROM price"},
				{"SET LOCAL event_triggers = off; ALTER DOMAIN size DROP CONSTRAINT size_check", "SELECT pg_input_is_valid('0', 'size')"},
				{"UPDATE pg_type SET typnotnull = true WHERE typname = 'size'", "SELECT NULL::size"},
				{`SET LOCAL event_triggers = off; CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
					INSERT INTO event SELECT generate_series(0, 19)`, "SELECT count(*) FROM event"},
				{"SET LOCAL event_triggers = off; ALTER PUBLICATION slipstream DROP TABLE event_0; DELETE FROM event WHERE id < 3", "SELECT count(*) FROM event"},
				{`SET LOCAL event_triggers = off; ALTER PUBLICATION slipstream DROP TABLE event_0; INSERT INTO event VALUES (0);
					ALTER PUBLICATION slipstream ADD TABLE event_0`, "SELECT count(*) FROM event"},
				{`SET LOCAL event_triggers = off; ALTER PUBLICATION slipstream DROP TABLE event_0;
					ALTER PUBLICATION slipstream ADD TABLE event_0 WHERE (id > 5); INSERT INTO event VALUES (1)`, "SELECT count(*) FROM event"},
				{"INSERT INTO event VALUES (2)", "SELECT count(*) FROM event"},
			}...)
		}
		for _, step := range steps {
			sql, query := step[0], step[1]
			outdated := queryAsAlice(t, c.PrimaryDSN, "", query)
			pgtest.Exec(t, primary, sql)
			expected := queryAsAlice(t, c.PrimaryDSN, "", query)
			if expected == outdated {
				t.Fatalf("%s does not change the result %s", sql, expected)
			}
			pgtest.WaitUntil(t, "the replica follows "+sql, func() bool {
				actual := queryAsAlice(t, c.Replicas[0].DSN(), requirementFresh, query)
				if actual != expected && !strings.HasPrefix(actual, "SQLSTATE") {
					t.Fatalf("after %s the replica returned %s, expected %s or a refusal", sql, actual, expected)
				}
				return actual == expected
			})
		}
		c.CompareTables(t)
	})
}

func TestHarmlessCatalogWritesSuspendNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "wal", Fixture: `
		CREATE ROLE bob; CREATE TABLE t (id serial PRIMARY KEY, body text); INSERT INTO t (body) VALUES ('a'); ALTER TABLE t ADD added int DEFAULT 1;
		ALTER TABLE t ALTER body SET STORAGE EXTERNAL; INSERT INTO t (body) SELECT repeat('x', 9000) FROM generate_series(1, 2); GRANT SELECT (body), INSERT ON t TO bob;
		CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2);
		CREATE MATERIALIZED VIEW m AS SELECT id FROM t; CREATE UNIQUE INDEX ON m (id); CREATE TABLE staging (id serial PRIMARY KEY); CREATE UNLOGGED TABLE u (a int);
		CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`})
	primary, store := c.ConnectPrimary(t), c.ConnectStore(t, 0)
	const countRows = "SELECT count(*) FROM public.t WHERE xmin = $1::text::xid"
	seedXID := pgtest.QueryValue[string](t, store, "SELECT xmin::text FROM public.t WHERE id = 1")
	commitCount := 0
	for _, sql := range []string{
		"VACUUM (FREEZE, ANALYZE)", "VACUUM FULL t", "CLUSTER t USING t_pkey", "DELETE FROM t WHERE id = 2", "TRUNCATE staging, u, p RESTART IDENTITY",
		"REINDEX TABLE t", "REINDEX TABLE CONCURRENTLY t", "REINDEX TABLE CONCURRENTLY p", "CREATE INDEX CONCURRENTLY by_added ON t (added)", "DROP INDEX CONCURRENTLY by_added",
		"REFRESH MATERIALIZED VIEW m", "REFRESH MATERIALIZED VIEW CONCURRENTLY m", "CREATE DATABASE other", "DROP DATABASE other",
		"VACUUM FULL pg_class, pg_attribute, pg_type, pg_proc, pg_policy, pg_rewrite, pg_authid, pg_shdepend, pg_database", "REINDEX TABLE pg_class",
		`SET ROLE bob; CREATE TEMP TABLE scratch (id serial PRIMARY KEY, a text DEFAULT 'a'); CREATE TEMP TABLE child () INHERITS (scratch);
			CREATE TEMP VIEW w AS TABLE scratch; CREATE TYPE pg_temp.e AS ENUM ('a'); GRANT SELECT ON scratch TO PUBLIC; ANALYZE scratch; RESET ROLE`,
		"CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1", "CREATE OR REPLACE FUNCTION pg_temp.f() RETURNS int RETURN 2", "DISCARD TEMP",
		"CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION ignore()", "ALTER TABLE t DISABLE TRIGGER g", "CREATE STATISTICS s ON id, added FROM t",
		"CREATE PUBLICATION other FOR TABLE t", "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob", "SELECT lo_unlink(lo_from_bytea(0, 'x'))",
		"BEGIN; SAVEPOINT s; DROP TABLE staging; CREATE ROLE gone; ROLLBACK TO s; COMMIT", "COMMENT ON ROLE bob IS 'a'",
		"ALTER TABLE t ALTER body SET STATISTICS 5, SET (fillfactor = 70), ADD CHECK (id > 0), CLUSTER ON t_pkey", "REVOKE ALL ON t FROM bob; GRANT SELECT (body) ON t TO bob",
		"ALTER TABLE staging ADD FOREIGN KEY (id) REFERENCES t", "ALTER TABLE p DETACH PARTITION p1", "ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1)",
		"ALTER TABLE p DETACH PARTITION p2 CONCURRENTLY", "ALTER TABLE staging ALTER id TYPE bigint", "ALTER TABLE t OWNER TO bob", "ALTER SEQUENCE t_id_seq RESTART 50",
		"CREATE EXTENSION citext", "CREATE TYPE r AS RANGE (SUBTYPE = int)", "CREATE TYPE e AS ENUM ('a'); CREATE VIEW v AS SELECT 'a'::e; CREATE POLICY y ON t USING (true)",
		"CREATE DOMAIN d AS int NOT NULL CHECK (VALUE > 0)", "ALTER DOMAIN d DROP NOT NULL", "ALTER DOMAIN d DROP CONSTRAINT d_check", "ALTER TABLE t DROP CONSTRAINT t_id_check",
		"REVOKE SELECT ON pg_am FROM PUBLIC; REVOKE ALL ON FUNCTION initcap FROM PUBLIC", "ALTER TABLE u REPLICA IDENTITY FULL",
		"REVOKE ALL ON TYPE e FROM PUBLIC", "DROP TYPE r, e CASCADE; DROP TABLE p; DROP POLICY y ON t; DROP EXTENSION citext",
	} {
		pgtest.Exec(t, primary, sql)
		pgtest.Exec(t, primary, "SELECT FROM slipstream.capture_state FOR UPDATE; SELECT slipstream.audit_catalogs()")
		c.WaitUntilCaughtUp(t)
		if count := c.GetRelayStatus(t, 0).UndescribedCommits; count != commitCount {
			t.Errorf("%s counts as %d undescribed commits, expected 0", sql, count-commitCount)
			commitCount = count
		}
	}
	testsupport.RequireNoError(t, c.Relays[0].Restart()) // It repeats the set-up.
	c.AwaitReady(t)
	c.CompareTables(t)
	checkUndisturbed(t, c)
	if count := pgtest.QueryValue[int](t, store, countRows, seedXID); count != 2 {
		t.Errorf("table t has %d rows from the seed, expected 2 and no copy", count)
	}
}
