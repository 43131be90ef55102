package schema

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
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

// The writer waits for the migration, and its deadlock check runs while the migration's capture needs the writer's table.
func TestWriterSurvivesItsDeadlockCheckDuringCapture(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ setup, writer, command string }{
		"type_users": {"", "INSERT INTO t VALUES (1)", "ALTER TYPE e RENAME VALUE 'a' TO 'b'"},
		"publish":    {deferTableSQL, "INSERT INTO t VALUES (1)", "CREATE CAST (e AS text) WITH INOUT AS IMPLICIT"},
		"unpublish":  {"", "ANALYZE t", "ALTER TYPE c ADD ATTRIBUTE y regclass; ALTER TYPE c DROP ATTRIBUTE y"},
		"deparse":    {"", "TRUNCATE t", "ALTER FUNCTION f COST 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPrimary(t, `CREATE TYPE e AS ENUM ('a'); CREATE TYPE c AS (x int); CREATE TABLE t (id int PRIMARY KEY, e e, c c);
				CREATE TABLE other (id int PRIMARY KEY); CREATE FUNCTION f() RETURNS bigint RETURN (SELECT count(*) FROM t)`)
			writer, migration := p.primaryServer.Open(t), p.primaryServer.Open(t)
			pgtest.Exec(t, migration, "BEGIN;"+c.command+"; ROLLBACK") // It compiles the triggers.
			p.exec(c.setup)
			pgtest.Exec(t, migration, "BEGIN; INSERT INTO other VALUES (1)")
			pgtest.Exec(t, writer, "BEGIN;"+c.writer)
			result := startStatement(t, writer, "INSERT INTO other VALUES (1) ON CONFLICT DO NOTHING; COMMIT")
			pgtest.WaitUntil(t, "the writer waits", func() bool {
				return pgtest.QueryValue[bool](t, p.primary, "SELECT EXISTS (SELECT FROM pg_locks WHERE waitstart IS NOT NULL)")
			})
			pgtest.Exec(t, migration, "SELECT pg_sleep_until(max(waitstart) + current_setting('deadlock_timeout')::interval - interval '80 ms') FROM pg_locks;"+
				c.command+"; COMMIT")
			if err := <-result; err != nil {
				t.Errorf("the writer failed: %v", err)
			}
		})
	}
}

func TestWriterUpgradesItsLockWhileARelayPublishes(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY)")
	relay, writer := p.primaryServer.Open(t), p.primaryServer.Open(t)
	p.must(CaptureUntriggered(t.Context(), relay))
	p.exec(deferTableSQL)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO t VALUES (1)")
	result := startStatement(t, relay, "SELECT slipstream.capture_untriggered()")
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

// Between two attempts to deparse, capture reads pg_locks. VACUUM FULL can lock any catalog in the same way.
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
