package schema

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

// startStatement runs sql in the background. The result arrives on the channel.
func startStatement(t *testing.T, conn *pgx.Conn, sql string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := conn.Exec(t.Context(), sql)
		result <- err
	}()
	return result
}

// waitUntilBlocked returns once conn waits in a lock's queue or sleeps between polls, or its statement has ended.
func (p *pair) waitUntilBlocked(conn *pgx.Conn, result <-chan error) {
	pgtest.WaitUntil(p.t, "the statement waits or ends", func() bool {
		return len(result) > 0 || pgtest.QueryValue[bool](p.t, p.primary,
			"SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1 AND wait_event_type IN ('Lock', 'Timeout'))", conn.PgConn().PID())
	})
}

// checkConverges replays, copies the tables that need it, and compares.
func (p *pair) checkConverges() {
	p.run("")
	p.copyTables()
	p.checkMatch()
}

const deferTableSQL = "SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY[slipstream.defer_table('t'::regclass)])"

// lockFixture has a table t that capture needs for commands on the other objects.
const lockFixture = `CREATE TYPE e AS ENUM ('a'); CREATE TYPE k AS ENUM ('a'); CREATE TYPE c AS (x int);
	CREATE TABLE t (id int, k k DEFAULT 'a', e e, c c, PRIMARY KEY (id, k)); CREATE INDEX by_double ON t ((id * 2));
	CREATE TABLE other (id int PRIMARY KEY); CREATE VIEW v AS SELECT 1 AS id;
	CREATE FUNCTION f() RETURNS bigint RETURN (SELECT count(*) FROM t); CREATE FUNCTION g() RETURNS bigint RETURN (SELECT count(*) FROM v);
	CREATE TABLE guarded (id int PRIMARY KEY); CREATE POLICY visible ON guarded USING (id IN (SELECT id FROM t))`

const (
	renameLabelSQL = "ALTER TYPE e RENAME VALUE 'a' TO 'b'"
	unpublishSQL   = "ALTER TYPE c ADD ATTRIBUTE y regclass; ALTER TYPE c DROP ATTRIBUTE y"
	// insertOtherSQL waits for a transaction that has run it.
	insertOtherSQL = "INSERT INTO other VALUES (1) ON CONFLICT DO NOTHING"
)

// The writer waits for the migration, and its deadlock check runs while the migration's capture needs the writer's table.
func TestWriterSurvivesItsDeadlockCheckDuringCapture(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, lockFixture)
	writer, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, migration, "BEGIN;"+renameLabelSQL+"; ALTER TYPE e RENAME VALUE 'b' TO 'a'; COMMIT") // It compiles the triggers.
	for _, deadlockTimeout := range []string{"1s", "300ms", "2200ms"} {
		pgtest.Exec(t, migration, "BEGIN;"+insertOtherSQL+";"+renameLabelSQL+"; ALTER TYPE e RENAME VALUE 'b' TO 'a'")
		pgtest.Exec(t, writer, "BEGIN; INSERT INTO t VALUES (1); SET LOCAL deadlock_timeout = '"+deadlockTimeout+"'")
		result := startStatement(t, writer, insertOtherSQL)
		pgtest.WaitUntil(t, "the writer waits", func() bool {
			return pgtest.QueryValue[bool](t, p.primary, "SELECT EXISTS (SELECT FROM pg_locks WHERE waitstart IS NOT NULL)")
		})
		pgtest.Exec(t, migration, "SELECT pg_sleep_until(max(waitstart) + '"+deadlockTimeout+"' - interval '80 ms') FROM pg_locks; COMMIT")
		if err := <-result; err != nil {
			t.Errorf("the writer with deadlock_timeout %s failed: %v", deadlockTimeout, err)
		}
		pgtest.Exec(t, writer, "ROLLBACK; DELETE FROM other")
	}
}

func TestQueueTimeoutFollowsTheShortestDeadlockTimeout(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, lockFixture+"; CREATE ROLE alice")
	holder, waiter := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, holder, "SELECT pg_advisory_lock(1)")
	result := startStatement(t, waiter, "SELECT pg_advisory_lock(1)") // It can be in no cycle.
	p.waitUntilBlocked(waiter, result)
	for _, c := range []struct {
		sql      string
		expected time.Duration
	}{
		{"SET deadlock_timeout = '1min'; SELECT pg_sleep(0.03)", 250 * time.Millisecond},
		{"ALTER ROLE alice IN DATABASE template1 SET deadlock_timeout = 4", 250 * time.Millisecond},
		{"ALTER ROLE alice SET deadlock_timeout = '0.4s'", 100 * time.Millisecond},
		{"ALTER DATABASE postgres SET deadlock_timeout = 40", 10 * time.Millisecond},
		{"BEGIN; TABLE t", 0},
	} {
		p.exec(c.sql)
		if actual := pgtest.QueryValue[time.Duration](t, p.primary, "SELECT slipstream.get_safe_queue_timeout('t'::regclass)"); actual != c.expected {
			t.Errorf("after %s: queue timeout %v, expected %v", c.sql, actual, c.expected)
		}
	}
	pgtest.Exec(t, holder, "SELECT pg_advisory_unlock(1)")
	p.must(<-result)
}

// retryLockSQL waits for table other in many short attempts, each with a deadlock check, for at most 300 ms.
const retryLockSQL = `SET LOCAL deadlock_timeout = '1ms'; SET LOCAL lock_timeout = '2ms';
DO $$ DECLARE deadline timestamptz := clock_timestamp() + '300 ms'; BEGIN
	WHILE clock_timestamp() < deadline LOOP
		BEGIN
			LOCK TABLE other;
			RETURN;
		EXCEPTION WHEN lock_not_available OR query_canceled THEN
		END;
	END LOOP;
END $$`

// The holder of a lock that capture needs waits for the capturing transaction, and checks for a deadlock all the time.
func TestCaptureJoinsNoLockQueue(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, lockFixture)
	holder, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
	for _, c := range []struct{ name, setup, holder, command string }{
		{"function", "", "TRUNCATE t", "ALTER FUNCTION f COST 1"},
		{"function_of_view", "", "LOCK TABLE v", "ALTER FUNCTION g COST 1"},
		{"policy", "", "TRUNCATE t", "ALTER POLICY visible ON guarded RENAME TO renamed"},
		{"index", "", "LOCK TABLE t", "DO 'BEGIN FOR n IN 1 .. 20 LOOP ALTER INDEX by_double RENAME TO i; ALTER INDEX i RENAME TO by_double; END LOOP; END'"},
		{"unpublish", "", "ANALYZE t", unpublishSQL},
		{"second_table_of_a_relay", "SELECT slipstream.defer_table(oid) FROM pg_class WHERE relname IN ('other', 'guarded')",
			"INSERT INTO guarded VALUES (1)", "SELECT slipstream.update_deferred_tables()"},
	} {
		p.exec(c.setup)
		pgtest.Exec(t, migration, "BEGIN;"+c.command+"; ROLLBACK") // It compiles the triggers.
		pgtest.Exec(t, migration, "BEGIN; LOCK TABLE other IN ACCESS SHARE MODE")
		pgtest.Exec(t, holder, "BEGIN;"+c.holder)
		result := startStatement(t, migration, c.command+"; ROLLBACK")
		if _, err := holder.Exec(t.Context(), retryLockSQL); pgtest.GetSQLState(err) == "40P01" {
			t.Errorf("%s: the lock's holder failed: %v", c.name, err)
		}
		pgtest.Exec(t, holder, "ROLLBACK")
		p.must(<-result)
	}
}

// The migration waits for the writer, which then needs table t.
func TestMigrationWaitsWithoutALockOfCapture(t *testing.T) {
	t.Parallel()
	const deferredTriggerSQL = `; CREATE TABLE countdown (n int PRIMARY KEY);
		CREATE FUNCTION count_down() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF NEW.n > 0 THEN INSERT INTO countdown VALUES (NEW.n - 1); ELSE ` + insertOtherSQL + `; END IF; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER count_down AFTER INSERT ON countdown INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_down()`
	const insertSQL = "INSERT INTO t VALUES (1, 'a', (enum_range(NULL::e))[1])"
	p := startPair(t, "")
	for _, c := range []struct{ name, migration, writer string }{
		{"function", "ALTER FUNCTION f COST 1;" + insertOtherSQL, "TRUNCATE t"},
		{"policy", "ALTER POLICY visible ON guarded RENAME TO renamed;" + insertOtherSQL, "TRUNCATE t"},
		{"implicit_cast", "CREATE CAST (k AS text) WITH INOUT AS IMPLICIT;" + insertOtherSQL + "; DROP CAST (k AS text)", "TRUNCATE t"},
		{"immediate_before", "SET CONSTRAINTS ALL IMMEDIATE;" + renameLabelSQL + ";" + insertOtherSQL, insertSQL},
		{"immediate_after", renameLabelSQL + "; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL IMMEDIATE;" + insertOtherSQL, insertSQL},
		{"deferred_trigger", renameLabelSQL + "; INSERT INTO countdown VALUES (3)", insertSQL},
	} {
		writer, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
		pgtest.Exec(t, writer, "CREATE SCHEMA "+c.name+"; SET search_path = "+c.name+";"+lockFixture+deferredTriggerSQL)
		pgtest.Exec(t, writer, "BEGIN;"+insertOtherSQL)
		result := startStatement(t, migration, "SET search_path = "+c.name+";"+c.migration)
		pgtest.WaitUntil(t, "the migration waits", func() bool {
			return len(result) > 0 || pgtest.QueryValue[bool](t, p.primary, "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted)")
		})
		_, err := writer.Exec(t.Context(), c.writer)
		pgtest.Exec(t, writer, "COMMIT")
		if err := errors.Join(err, <-result); err != nil {
			t.Errorf("%s: %v", c.name, err)
		}
		p.checkConverges()
	}
}

// A writer that starts after SET CONSTRAINTS still has the old label.
func TestImmediateConstraintsKeepTheWaitForWriters(t *testing.T) {
	t.Parallel()
	p := startPair(t, lockFixture)
	writer, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, migration, "BEGIN;"+renameLabelSQL+"; SET CONSTRAINTS ALL IMMEDIATE")
	pgtest.Exec(t, writer, "BEGIN; SET LOCAL lock_timeout = '1s'; INSERT INTO t VALUES (1, 'a', 'a')")
	pgtest.Exec(t, migration, "COMMIT")
	pgtest.Exec(t, writer, "COMMIT")
	p.checkConverges()
}

func TestMigrationThatLocksATypesUserCausesNoCopy(t *testing.T) {
	t.Parallel()
	p := startPair(t, lockFixture)
	writer := p.primaryServer.Open(t)
	p.exec("BEGIN; LOCK TABLE t;" + renameLabelSQL)
	result := startStatement(t, writer, "INSERT INTO t VALUES (1)")
	p.waitUntilBlocked(writer, result)
	p.exec("COMMIT")
	p.must(errors.Join(<-result, p.replay()))
	if copied := p.copyTables(); len(copied) > 0 {
		t.Errorf("copied %q, expected no table", copied)
	}
	p.checkMatch()
}

func TestReplicaRefusesATableThatAwaitsUnpublishing(t *testing.T) {
	t.Parallel()
	p := startPair(t, lockFixture)
	p.exec("CREATE CAST (k AS text) WITH INOUT AS IMPLICIT; INSERT INTO t VALUES (1)")
	p.must(p.replayLog())
	p.checkRefused("TABLE t", "implicit cast")
	p.run("")
	if pgtest.QueryValue[bool](t, p.primary, "SELECT slipstream.is_published('t'::regclass)") {
		t.Error("table t is published after a relay's poll")
	}
	p.exec("DROP CAST (k AS text)")
	p.checkConverges()
}

func TestWriterUpgradesItsLockWhileSetUnloggedWaits(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY)")
	writer, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO t VALUES (1)")
	checkError(t, migration, "SET LOCAL lock_timeout = '10ms'; ALTER TABLE t SET UNLOGGED", "lock timeout")
	result := startStatement(t, migration, "ALTER TABLE t SET UNLOGGED")
	p.waitUntilBlocked(migration, result)
	pgtest.Exec(t, writer, "TRUNCATE t; COMMIT")
	p.must(<-result)
	p.run("")
	p.checkRefused("TABLE t", "unlogged")
}

// The description of an altered function or policy names a table that its transaction does not lock.
func TestTableIsAlteredWhileItsReaderIsAltered(t *testing.T) {
	t.Parallel()
	const fixture = `CREATE TABLE t (a int PRIMARY KEY, dropped int, b int); ALTER TABLE t DROP dropped; CREATE TABLE u (a int PRIMARY KEY, b int);
		INSERT INTO t VALUES (1, 2); CREATE FUNCTION f() RETURNS int RETURN (SELECT max(a) FROM t);
		CREATE TABLE guarded (id int PRIMARY KEY); CREATE POLICY visible ON guarded USING (id IN (SELECT a FROM t))`
	const alterFunction = "ALTER FUNCTION f SECURITY DEFINER"
	const swapTables = "ALTER TABLE t RENAME TO swap; ALTER TABLE u RENAME TO t; ALTER TABLE swap RENAME TO u"
	const swapColumns = "ALTER TABLE t RENAME a TO swap; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME swap TO b"
	p := startPair(t, fixture)
	other := p.primaryServer.Open(t)

	pgtest.Exec(t, other, "BEGIN;"+swapColumns+"; ALTER TABLE t ADD c int")
	migration := p.primaryServer.Open(t)
	result := startStatement(t, migration, alterFunction+"; ALTER TABLE t DROP c;"+swapColumns)
	p.waitUntilBlocked(migration, result)
	pgtest.Exec(t, other, "COMMIT")
	p.must(<-result)
	p.checkConverges()
	p.checkSameResult("SELECT f()::text")

	for _, c := range []struct{ first, second string }{
		{alterFunction, swapColumns}, {alterFunction, "ALTER TABLE t ADD d int"}, {"ALTER POLICY visible ON guarded RENAME TO renamed", swapTables},
	} {
		p.exec("BEGIN;" + c.first)
		pgtest.Exec(t, other, "SET LOCAL lock_timeout = '1s';"+c.second)
		p.exec("COMMIT")
		if err := p.replay(); !errors.Is(err, description.ErrReseed) || !strings.Contains(err.Error(), "a function or policy that reads it") {
			t.Fatalf("%+v: replay returned %v, expected ErrReseed", c, err)
		}
		p.seed(p.primary)
	}
}

func TestWriterUpgradesItsLockWhileARelayPublishes(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY)")
	relay, writer := p.primaryServer.Open(t), p.primaryServer.Open(t)
	p.must(capture.UpdateDeferredTables(t.Context(), relay))
	p.exec(deferTableSQL)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO t VALUES (1)")
	result := startStatement(t, relay, "SELECT slipstream.update_deferred_tables()")
	p.waitUntilBlocked(relay, result)
	pgtest.Exec(t, writer, "TRUNCATE t; INSERT INTO t VALUES (2); COMMIT")
	p.must(<-result)
	p.checkConverges()
}

// Each command leaves table t as accessible to other sessions as it does without capture.
func TestCaptureKeepsNoLockThatTheCommandLacks(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, e e)")
	migration := p.primaryServer.Open(t)
	for _, c := range []struct{ command, concurrent string }{
		{"ALTER TABLE t SET (fillfactor = 90)", "INSERT INTO t VALUES (1)"},
		{"CREATE CAST (e AS text) WITH INOUT AS IMPLICIT", "INSERT INTO t VALUES (2)"},
		{"CREATE INDEX one ON t (e)", "CREATE INDEX two ON t (e)"},
	} {
		p.exec(deferTableSQL)
		pgtest.Exec(t, migration, "BEGIN;"+c.command)
		p.exec("SET LOCAL lock_timeout = '1s';" + c.concurrent)
		pgtest.Exec(t, migration, "COMMIT")
		p.checkConverges()
	}
}

func TestOldSnapshotIndexesATableThatAnotherCommandAwaits(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY)")
	first, second := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, second, beginOldSnapshot)
	p.exec("ALTER TABLE t ADD a int")
	pgtest.Exec(t, first, "BEGIN; CREATE INDEX one ON t (id)")
	pgtest.Exec(t, second, "LOCK TABLE t IN SHARE MODE")
	result := startStatement(t, first, "ALTER TABLE t ADD b int; COMMIT")
	p.waitUntilBlocked(first, result)
	pgtest.Exec(t, second, "CREATE INDEX two ON t (a); COMMIT")
	p.must(<-result)
	p.checkConverges()
}

// Before version 18, GRANT writes a partition's catalog row and does not lock the partition.
func TestCaptureSkipsAPartitionThatItOnlyGranted(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE p (id int PRIMARY KEY, a int) PARTITION BY LIST (id); CREATE TABLE t PARTITION OF p FOR VALUES IN (1)`)
	if p.getPrimaryVersion() >= 18 {
		t.Skip("GRANT locks its table from PostgreSQL 18 on")
	}
	migration, other := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, other, "BEGIN; LOCK TABLE t")
	pgtest.Exec(t, migration, "GRANT SELECT (a) ON t TO PUBLIC; ALTER TABLE p RENAME TO renamed")
	pgtest.Exec(t, other, "COMMIT")
	p.checkConverges()
}

// After a failed attempt to lock, capture reads pg_locks. VACUUM FULL can lock any catalog in the same way.
func TestCaptureWaitsForACatalogBetweenAttempts(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION f() RETURNS bigint RETURN (SELECT count(*) FROM t)")
	migration, holder := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, migration, "BEGIN; ALTER FUNCTION f COST 1; ROLLBACK") // It compiles the triggers.
	pgtest.Exec(t, holder, "BEGIN; LOCK TABLE t, pg_catalog.pg_locks")
	result := startStatement(t, migration, "ALTER FUNCTION f COST 1")
	p.waitUntilBlocked(migration, result)
	pgtest.Exec(t, holder, "SELECT pg_sleep(0.05); COMMIT")
	p.must(<-result)
	p.checkConverges()
}
