package gateway

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
)

const readCounter = "SELECT value FROM counter"

func TestNoStatementReadsUnpublishedCommits(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`CREATE PROCEDURE commit_and_read(INOUT result int) LANGUAGE plpgsql AS $$ BEGIN COMMIT; SELECT value INTO result FROM counter; END $$;
		CREATE FUNCTION set_config(text, text, boolean) RETURNS text LANGUAGE sql AS 'SELECT value::text FROM public.counter';
		UPDATE counter SET value = 2`)
	for _, testCase := range []struct{ script, expected string }{
		{"$", "1 I"},
		{"COMMIT; $", "1 I"},
		{"$; COMMIT; $; END; $; ROLLBACK; $; ABORT; $", "1 1 1 1 1 I"},
		{"BEGIN; $; COMMIT AND CHAIN; $; ROLLBACK AND CHAIN; $", "1 1 1 T"},
		{"BEGIN ISOLATION LEVEL READ COMMITTED; $; $", "1 1 T"},
		{"BEGIN READ WRITE; $", "1 T"},
		{"START TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE; $", "1 T"},
		{"BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; $", "1 T"},
		{"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; COMMIT; $", "1 I"},
		{"SET default_transaction_isolation = 'read committed'; COMMIT; $", "1 I"},
		{"BEGIN; $; RESET transaction_isolation; $", "1 1 T"},
		{"BEGIN; $; RESET TRANSACTION ISOLATION LEVEL; $", "1 1 T"},
		{`BEGIN; $; SET "Transaction_Isolation" TO DEFAULT; $`, "1 1 T"},
		{`BEGIN; $; RESET U&"transaction_isolation"; $`, "1 !42601 E"},
		{"BEGIN; $; RESET ALL; $", "1 1 T"},
		{"BEGIN; $; SELECT set_config('transaction_isolation', NULL, true); $", "1 !25001 E"},
		{"BEGIN; SAVEPOINT a; $; ROLLBACK TO a; $; RELEASE a; $", "1 1 1 T"},
		{"DISCARD ALL; $", "1 I"},
		{"DEALLOCATE ALL; $; COMMIT; $", "1 1 I"},
		{"CALL commit_and_read(NULL)", "!2D000 I"},
		{"DO 'BEGIN COMMIT; END'", "!2D000 I"},
		{"PREPARE p AS $; COMMIT; EXECUTE p", "1 I"},
		{"DECLARE c CURSOR WITH HOLD FOR $; COMMIT; FETCH c", "1 I"},
		{"BEGIN; DECLARE c CURSOR FOR $; FETCH c; CLOSE c", "1 T"},
		{"COPY counter TO STDOUT; COPY ($) TO STDOUT", "1 1 I"},
		{"SET search_path = public, pg_catalog; SELECT set_config('a.b', 'c', false)", "c I"},
		{"BEGIN; SET TRANSACTION SNAPSHOT '00000003-00000001-1'; $", "!22023 E"},
	} {
		script := strings.ReplaceAll(testCase.script, "$", readCounter)
		r.connect().expect(script, testCase.expected)
		if !strings.HasPrefix(script, "DO") {
			r.connect().expectPipeline(strings.Split(script, "; "), testCase.expected)
		}
	}

	client := r.connect()
	client.send(&pgproto3.FunctionCall{Function: 89})
	client.expectResponse("fast-path call", "!0A000 I")

	// EXECUTE can run a statement of the extended protocol.
	client.send(&pgproto3.Parse{Name: "finish", Query: "COMMIT"}, &pgproto3.Sync{})
	client.expectResponse("Parse", "I")
	client.send(&pgproto3.Query{String: "BEGIN; EXECUTE finish; " + readCounter})
	if actual := client.receive(false); actual != "1 T" && !strings.HasSuffix(actual, " E") {
		t.Errorf("EXECUTE of a prepared COMMIT: got %q", actual)
	}

	// The store ends this string elsewhere than a scanner that does not know of the change.
	client = r.connect()
	client.expect(`SET standard_conforming_strings = off; SELECT 'a\' || '; COMMIT; `+readCounter+`; --'`, "!42601 I")

	// Replacing the gateway's own prepared statements breaks the session, not the snapshot.
	for _, name := range []string{"begin", "restart", "rollback", "command"} {
		client = r.connect()
		client.expect(fmt.Sprintf(`DEALLOCATE ALL; PREPARE "%s%s" AS SELECT 1`, reservedPrefix, name), "I", "!42P05 I")
		client.expect(readCounter, "1 I")
	}

	r.publish()
	r.connect().expect(readCounter, "2 I")
}

// Before PostgreSQL 16 the store itself lets these change the isolation level.
func TestHiddenResetOfTheIsolationLevelFailsTheTransaction(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec("UPDATE counter SET value = 2")
	for _, sql := range []string{
		"DO $$ BEGIN RESET transaction_isolation; END $$",
		"SELECT set_config('transaction_' || 'isolation', NULL, true)",
		`SELECT U&"set_config" UESCAPE '!' ('transaction_isolation', NULL, true)`,
		"SELECT E'a'\n'\\'', set_config('transaction_isolation', NULL, true) --'",
		"SELECT ('SELECT to_tsvector(set_config(''transaction_isolation'', NULL, true))'::text).ts_stat",
	} {
		client := r.connect()
		client.expect("BEGIN; SAVEPOINT a; RELEASE a", "T")
		if actual := client.query(sql); !strings.HasSuffix(actual, "!25001 E") && !strings.HasSuffix(actual, "!0A000 E") {
			t.Errorf("%s: got %q, expected an error", sql, actual)
		}
		client.expect(readCounter, "!25P02 E")
		client.expect("ROLLBACK; "+readCounter, "1 I")
	}
}

func TestResetInsideAViewCannotReturnUnpublishedCommits(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`SET ROLE reader;
		CREATE FUNCTION reset_and_read() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			RESET transaction_isolation; RETURN (SELECT value FROM counter); END $$;
		-- The rollback of the exception block restores the isolation level, but not the snapshot.
		CREATE FUNCTION reset_read_and_restore() RETURNS int LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN
			RESET transaction_isolation; SELECT value INTO result FROM counter; RAISE division_by_zero;
			EXCEPTION WHEN division_by_zero THEN RETURN result; END $$;
		CREATE VIEW resetting AS SELECT reset_and_read() FROM generate_series(1, 2);
		CREATE VIEW restoring AS SELECT reset_read_and_restore() FROM generate_series(1, 2);
		CREATE VIEW builtin_only AS SELECT set_config('transaction_isolation', NULL, true);
		RESET ROLE`)
	r.publish()
	r.exec("UPDATE counter SET value = 2")
	client := r.connect()
	expectFailure := func(description string, messages ...pgproto3.FrontendMessage) {
		t.Helper()
		client.send(messages...)
		// Rows can precede the error, as in any query that fails, but nothing may complete a result.
		actual := client.receive(true)
		if !strings.Contains(actual, "!25001") && !strings.Contains(actual, "!0A000") || completedResultPattern.MatchString(actual) {
			t.Errorf("%s: got %q, expected an error and no completed result", description, actual)
		}
		client.expect("ROLLBACK; "+readCounter, "1 I")
	}
	for _, view := range []string{"resetting", "restoring", "builtin_only"} {
		read := "SELECT * FROM " + view
		for _, sql := range []string{
			read, "BEGIN; SAVEPOINT a; " + read, "COPY (" + read + ") TO STDOUT", "SELECT ';', * FROM " + view,
			"BEGIN; DECLARE c CURSOR FOR " + read + "; FETCH c", "DECLARE c CURSOR WITH HOLD FOR " + read + "; COMMIT; FETCH c",
		} {
			expectFailure(sql, &pgproto3.Query{String: sql})
		}
		expectFailure("pipeline on "+view, slices.Concat(makeExtendedQuery(read), makeExtendedQuery(readCounter), []pgproto3.FrontendMessage{&pgproto3.Sync{}})...)
		expectFailure("row limit on "+view, &pgproto3.Parse{Query: read}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{})

		client.query("BEGIN; SAVEPOINT a; " + read)
		client.expect("ROLLBACK TO a; "+readCounter, "1 T", "!25001 E")
		client.expect("ROLLBACK", "I")
	}
}

var completedResultPattern = regexp.MustCompile(`\[(SELECT|FETCH|COPY) |PortalSuspended`)

func TestNoStatementWrites(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`SET ROLE reader;
		CREATE FUNCTION write() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE 'RESET transaction_read_only'; UPDATE counter SET value = 666; RETURN 0; END $$;
		CREATE VIEW writing_view AS SELECT write();
		RESET ROLE`)
	r.publish()
	for _, sql := range []string{
		"UPDATE counter SET value = 666", "WITH w AS (DELETE FROM counter RETURNING 1) SELECT * FROM w", "TRUNCATE counter",
		"SELECT * FROM counter FOR UPDATE", "SELECT 1 INTO created", "CREATE TEMP TABLE created ()", "COPY counter FROM STDIN",
		"COPY counter TO '/dev/null'", "COPY (DELETE FROM counter RETURNING 1) TO STDOUT", "VACUUM FULL counter", "ANALYZE counter",
		"CLUSTER", "REINDEX TABLE counter", "CHECKPOINT", "LISTEN a", "NOTIFY a", "LOCK counter", "LOCK TABLE counter IN SHARE MODE",
		"LOCK counter IN ACCESS EXCLUSIVE MODE", "PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'", "DO 'BEGIN DELETE FROM counter; END'",
	} {
		client := r.connect()
		client.expect(sql, "!25006 I")
		client.expect("SET default_transaction_read_only = off; BEGIN READ WRITE; SET transaction_read_only = off; SET TRANSACTION READ WRITE", "T")
		client.expectPipeline([]string{sql}, "!25006 E")
		client.expect("ROLLBACK; "+readCounter, "1 I")
	}
	// Depending on its version, the store permits these in a read-only transaction.
	for _, sql := range []string{
		"SELECT write()", "EXPLAIN ANALYZE CREATE TABLE created AS SELECT 1", "SELECT lo_create(0)", "SELECT pg_current_xact_id()",
		"SET application_name = 'needs a commit'; SELECT * FROM writing_view", "BEGIN; SELECT write(); COMMIT",
		"DECLARE c CURSOR WITH HOLD FOR SELECT write()", "DO $$ BEGIN EXECUTE 'DECLARE c CURSOR WITH HOLD FOR SELECT write()'; END $$",
		"SELECT pg_advisory_lock(1)", "SELECT pg_logical_emit_message(false, 'a', 'b')", "SELECT pg_notify('a', 'b')",
	} {
		if actual := r.connect().query(sql); !strings.Contains(actual, "!") {
			t.Errorf("%s: got %q, expected an error", sql, actual)
		}
	}
	r.connect().query("SELECT * FROM writing_view") // Rolled back, with or without an error.

	state := pgtest.QueryValue[string](t, r.admin, `SELECT concat_ws(' ', (SELECT value FROM counter), to_regclass('created'),
		(SELECT count(*) FROM pg_largeobject_metadata), (SELECT count(*) FROM pg_prepared_xacts))`)
	if state != "1 0 0" {
		t.Errorf("the store changed: got %q", state)
	}
}

func TestHeldCursorOutlivesItsSnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`SET ROLE reader;
		CREATE FUNCTION write_when_armed() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('test.armed', true) = 'on' THEN EXECUTE 'RESET transaction_read_only'; DELETE FROM counter; END IF;
			RETURN 0; END $$;
		RESET ROLE`)
	r.publish()
	client := r.connect()
	client.expectWithArguments(`DECLARE "C" NO SCROLL CURSOR WITH HOLD FOR SELECT value, $1::int - n AS value FROM counter, generate_series(1, 3) n ORDER BY 2 -- end`, []string{"10"}, "I")
	client.expect(`FETCH "C"`, "1 7 I")
	client.query("BEGIN; DECLARE armed SCROLL CURSOR WITH HOLD FOR SELECT write_when_armed(); SET test.armed = on; COMMIT")
	if count := pgtest.QueryValue[int](t, r.admin, "SELECT count(*) FROM counter"); count != 1 {
		t.Errorf("COMMIT ran a write: the table has %d rows", count)
	}
	r.exec("UPDATE counter SET value = 2")
	r.publish()
	client.expect(`FETCH ALL FROM "C"; CLOSE "C"; `+readCounter, "1 8 1 9 2 I")
}

func TestClientCannotBlockOrSignalApply(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	client.expect(fmt.Sprintf("SELECT pg_terminate_backend(%d)", r.admin.PgConn().PID()), "!42501 I")
	client.expect("SET ROLE postgres", "!42501 I")
	client.expect("SET SESSION AUTHORIZATION postgres", "!42501 I")

	client.expect("BEGIN; LOCK counter IN ACCESS SHARE MODE NOWAIT", "T")
	client.query("DO 'BEGIN LOCK counter; END'")
	r.exec("UPDATE counter SET value = 2") // Returns when the gateway has ended the transaction.
	client.expect(readCounter, "!25006 E", "!25P02 E")
	client.expect("ROLLBACK; "+readCounter, "1 I")

	// Preparing a statement locks its tables, although the transaction has no snapshot yet.
	client.expect("BEGIN; SET LOCAL application_name = 'kept'", "T")
	client.send(&pgproto3.Parse{Name: "read", Query: readCounter}, &pgproto3.Sync{})
	client.expectResponse("Parse", "T")
	r.exec("ALTER TABLE counter ADD COLUMN other int")
	client.expect("EXECUTE read; SHOW application_name; COMMIT", "1 kept I")
}

func TestCopyAcceptsEveryFormOfTableName(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`CREATE TABLE "it's\" AS SELECT 7 AS value; GRANT SELECT ON "it's\" TO reader`)
	r.publish()
	client := r.connect()
	client.expectPipeline([]string{`COPY public . "counter" (value) TO STDOUT`}, "1 I")
	client.expect("COPY missing TO STDOUT", "!42P01 I")
	client.expect(`COPY "it's\" (value) TO STDOUT WITH (FORMAT csv)`, "7 I")
}

func TestTransactionKeepsItsSnapshotAndTheNextGetsTheNewest(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	transaction, autocommit := r.connect(), r.connect()
	transaction.expect("BEGIN", "T")
	for value := 2; value <= 200; value++ {
		r.exec(fmt.Sprintf("UPDATE counter SET value = %d", value))
		autocommit.expect(readCounter, fmt.Sprintf("%d I", value-1))
		r.publish()
		autocommit.expect(readCounter, fmt.Sprintf("%d I", value))
		autocommit.expectPipeline([]string{"SELECT slipstream.position() - '0/0'"}, fmt.Sprintf("%d I", value))
		transaction.expect(readCounter, "2 T")
	}
	r.exec("VACUUM counter")
	transaction.expect(readCounter+"; COMMIT; "+readCounter, "2 200 I")
}

func TestRetainedBlockIsInvisibleAndReleased(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	for range 100 {
		client.expect(readCounter, "1 I")
		before := client.query("SELECT clock_timestamp()")
		client.expect(fmt.Sprintf("SELECT now() > '%s'", strings.TrimSuffix(before, " I")), "t I")
		client.send(&pgproto3.Parse{Query: readCounter}, &pgproto3.Bind{DestinationPortal: "named"}, &pgproto3.Sync{})
		client.expectResponse("Bind of a portal whose predecessor ended with its transaction", "I")
	}
	client.expect(readCounter, "1 I")
	pgtest.WaitUntil(t, "the idle session has no transaction", func() bool {
		return pgtest.QueryValue[string](t, r.admin, "SELECT state FROM pg_stat_activity WHERE pid = $1", client.conn.PID()) == "idle"
	})
}

func TestBarrierEndsOlderReaders(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	idle, running, uncancelable, notReading, unstarted := r.connect(), r.connect(), r.connect(), r.connect(), r.connect()
	idle.expect("BEGIN; SAVEPOINT a; "+readCounter, "1 T")
	unstarted.expect("BEGIN; SET LOCAL slipstream.wait_timeout = '1min'", "T")
	running.expect("BEGIN; "+readCounter, "1 T")
	running.send(&pgproto3.Query{String: "SELECT pg_sleep(600) FROM counter"})
	repeated := r.connect("options='-c slipstream.wait_timeout=1min'")
	repeated.send(&pgproto3.Query{String: "SELECT value FROM counter, pg_sleep(600 * (2 - value))"})
	r.waitUntilRunning(repeated)
	// The store signals a backend twice per cancel request, and the second signal can arrive outside the innermost block.
	const depth = 8
	uncancelable.send(&pgproto3.Query{String: "DO $$ BEGIN PERFORM FROM counter; " + strings.Repeat("LOOP BEGIN ", depth) + "PERFORM pg_sleep(600); " +
		strings.Repeat("EXCEPTION WHEN query_canceled THEN END; END LOOP; ", depth) + "END $$"})
	notReading.send(&pgproto3.Query{String: "SELECT repeat('x', 10000), generate_series(1, 1000000) FROM counter"})
	r.waitUntilRunning(running)
	r.waitUntilRunning(uncancelable)
	pgtest.WaitUntil(t, "the result fills the socket buffers", func() bool {
		return pgtest.QueryValue[bool](t, r.admin, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'")
	})

	if err := r.publisher.BeginBarrier(context.Background(), globalScope); err != nil {
		t.Fatal(err)
	}
	unstarted.send(&pgproto3.Query{String: readCounter})
	r.exec("TRUNCATE counter; INSERT INTO counter VALUES (2)")
	r.publish()

	unstarted.expectResponse("read held by the barrier", "2 T")
	running.expectResponse("running query", "!40001 E", "!40001 closed")
	repeated.expectResponse("running first query", "2 I", "!40001 closed")
	uncancelable.expectResponse("query that catches the cancellation", "!40001 closed")
	if actual := notReading.receive(false); !strings.HasSuffix(actual, "closed") && !strings.HasSuffix(actual, "!40001 I") {
		t.Errorf("client that does not read: got a transcript that ends in %q", actual[len(actual)-20:])
	}
	idle.expect(readCounter, "!40001 E")
	idle.expect("ROLLBACK TO a", "!3B001 E")
	idle.expect("ROLLBACK; "+readCounter, "2 I")
}

// An older snapshot would see the table empty after TRUNCATE, or the value 0 of an unpublished commit.
func TestReadersNeverSeeHalfOfAChange(t *testing.T) {
	t.Parallel()
	r := startReplica(t, func(config *Config) { config.interruptTimeout = testTimeout / 4 })
	stop := make(chan struct{})
	var readers sync.WaitGroup
	var answerCount atomic.Int64
	for index := range 8 {
		client := r.connect("options='-c slipstream.wait_timeout=1min'")
		readers.Go(func() {
			for lastValue := 0; ; {
				select {
				case <-stop:
					return
				default:
				}
				switch index % 3 {
				case 0:
					client.send(&pgproto3.Query{String: readCounter})
				case 1:
					client.send(append(makeExtendedQuery(readCounter), &pgproto3.Sync{})...)
				default:
					client.expect("ROLLBACK; BEGIN; SELECT WHERE false", "T", "!40001 E")
					time.Sleep(time.Millisecond)
					client.send(&pgproto3.Query{String: readCounter})
				}
				actual, value := client.receive(false), 0
				if _, err := fmt.Sscanf(actual, "%d", &value); err == nil && value >= max(lastValue, 1) {
					lastValue = value
					answerCount.Add(1)
				} else if !strings.HasPrefix(actual, "!40001") && !strings.HasPrefix(actual, "!25P02") {
					t.Errorf("got %q after value %d", actual, lastValue)
					return
				}
			}
		})
	}
	for value := 2; value < 300; value++ {
		if value%5 == 0 {
			if err := r.publisher.BeginBarrier(context.Background(), globalScope); err != nil {
				t.Error(err)
			}
			r.exec("TRUNCATE counter; INSERT INTO counter VALUES (0)")
		}
		r.exec("UPDATE counter SET value = 0")
		r.exec(fmt.Sprintf("UPDATE counter SET value = %d", value))
		r.publish()
	}
	close(stop)
	readers.Wait()
	if answerCount.Load() == 0 {
		t.Error("no read succeeded")
	}
}

func TestMaxSnapshotAge(t *testing.T) {
	t.Parallel()
	r := startReplica(t, func(config *Config) { config.MaxSnapshotAge = time.Second })
	idle, running := r.connect(), r.connect()
	idle.expect("BEGIN; "+readCounter, "1 T")
	running.expect("SELECT pg_sleep(600)", "!72000 I")
	pgtest.WaitUntil(t, "the idle transaction has released its snapshot", func() bool {
		return pgtest.QueryValue[bool](t, r.admin, "SELECT backend_xmin IS NULL FROM pg_stat_activity WHERE pid = $1", idle.conn.PID())
	})
	idle.expect("COMMIT", "!72000 I")
	idle.expect(readCounter, "1 I")
	running.expect(readCounter, "1 I")
}

func TestClientsShareAnExportedSnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	exporter, importer := r.connect(), r.connect()
	importSQL := fmt.Sprintf("BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT '%s'; %s",
		strings.TrimSuffix(exporter.query("BEGIN; SELECT pg_export_snapshot()"), " T"), readCounter)
	r.exec("UPDATE counter SET value = 2")
	r.publish()
	r.becomeStale()
	importer.expect(importSQL+"; SELECT slipstream.position()", "1 0/1 T")
	r.isPartitioned.Store(false)

	r.connect().expect("SET slipstream.min_lsn = '0/2'; "+importSQL, "!72000 E")
	r.connect().expect("SET slipstream.max_staleness = '2s'; "+importSQL, "!72000 E")
	r.connect().expect("SET slipstream.max_staleness = '1h'; "+importSQL, "1 T")
	r.connect().expect("BEGIN; SELECT 1; "+importSQL, "1 !25001 E")

	// A snapshot of one of the replica's own sessions matches no position.
	r.exec("BEGIN")
	unpublished := pgtest.QueryValue[string](t, r.admin, "SELECT pg_export_snapshot()")
	r.connect().expect("BEGIN; SET TRANSACTION SNAPSHOT '"+unpublished+"'", "!22023 E")
	r.exec("ROLLBACK")

	exporter.expect("COMMIT", "I")
	r.connect().expect(importSQL, "!22023 E")
	importer.expect(readCounter, "1 T")
	if err := r.publisher.BeginBarrier(context.Background(), globalScope); err != nil {
		t.Fatal(err)
	}
	importer.expect(readCounter, "!40001 E")
}
