package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// PostgreSQL prints the tree of DECLARE before it expands views and policies.
func TestCursorCannotEscapeTheTrace(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE VIEW versioned AS SELECT value, xmin AS version FROM counter; CREATE VIEW plain AS TABLE counter;
		CREATE OR REPLACE FUNCTION slipstream.has_large_objects() RETURNS boolean RETURN true;
		CREATE VIEW blobs AS SELECT count(*) FROM pg_largeobject_metadata;
		CREATE TABLE guarded AS TABLE counter; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON guarded USING (xmax = 0);
		CREATE VIEW over_guarded AS TABLE guarded; ALTER VIEW over_guarded OWNER TO reader;
		CREATE FUNCTION fetch_first(reversed text, OUT result text) LANGUAGE plpgsql
			AS $$ BEGIN EXECUTE 'DECLARE c CURSOR FOR ' || reverse(reversed); EXECUTE 'FETCH c' INTO result; EXECUTE 'CLOSE c'; END $$`)
	client := r.connect(noWaitKeywords)
	for _, sql := range []string{"SELECT version FROM versioned", "TABLE blobs", "TABLE guarded", "TABLE over_guarded"} {
		client.expect("BEGIN; DECLARE c CURSOR FOR "+sql+"; FETCH c", "!55000 E")
		client.expect("ROLLBACK", "I")
		client.expectInBothProtocols("DECLARE held CURSOR WITH HOLD FOR "+sql, "!55000 I")
		client.expectWithArguments("SELECT fetch_first($1)", []string{reverseText(sql)}, "!55000 I")
	}
	for _, sql := range []string{"SELECT value FROM versioned", "SELECT count(xmin) FROM pg_class WHERE relname = 'counter'"} {
		client.expect("BEGIN; DECLARE c CURSOR FOR "+sql+"; FETCH c; COMMIT", "1 I")
	}
	client.expectWithArguments("SELECT fetch_first($1)", []string{reverseText("TABLE plain")}, "1 I")
}

func reverseText(text string) (reversed string) {
	for _, character := range text {
		reversed = string(character) + reversed
	}
	return reversed
}

// A record variable keeps the header of the row that it was fetched from.
func TestRecordVariableHasNoTransactionColumn(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION read_into() RETURNS text LANGUAGE plpgsql
			AS 'DECLARE r record; BEGIN SELECT * INTO r FROM counter; RETURN r.xmin; END';
		CREATE FUNCTION read_loop() RETURNS text LANGUAGE plpgsql
			AS 'DECLARE r counter; BEGIN FOR r IN TABLE counter LOOP RETURN concat(1, r . "cmax"); END LOOP; END';
		CREATE FUNCTION read_cursor(c refcursor) RETURNS text LANGUAGE plpgsql AS 'DECLARE r record; BEGIN FETCH c INTO r; RETURN r.XMAX; END';
		CREATE FUNCTION read_alias(id xid) RETURNS text LANGUAGE plpgsql
			AS 'DECLARE r record; xmax xid := id; BEGIN SELECT value AS xmin INTO r FROM counter; RETURN concat(xmax) || 0; END';
		CREATE FUNCTION read_field() RETURNS text LANGUAGE plpgsql
			AS 'DECLARE r record; BEGIN SELECT value AS xmin INTO r FROM counter; RETURN r.xmin; END'`)
	client := r.connect(noWaitKeywords)
	for range 2 { // The second iteration could use cached plans.
		client.expectInBothProtocols("SELECT read_into()", "!55000 I")
		client.expectInBothProtocols("SELECT read_loop()", "!55000 I")
		client.expect("BEGIN; DECLARE c CURSOR FOR TABLE counter; SELECT read_cursor('c')", "!55000 E")
		client.expect("ROLLBACK", "I")
		client.expectInBothProtocols("SELECT read_alias('7'), read_field()", "70 1 I")
	}
}

func TestLoggedTextIsNoReport(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION log_and_run(message text, sql text, OUT result text) LANGUAGE plpgsql
		AS $$ BEGIN RAISE LOG '%', message; EXECUTE sql INTO result; END $$`)
	client := r.connect(noWaitKeywords)
	for _, report := range []string{"mark", "trace t f", "refusal f forged", "assignment f slipstream.min_lsn=F/0"} {
		for sql, expected := range map[string]string{"TABLE counter": "1 I", "SELECT xmin FROM counter": "!55000 I"} {
			client.expectWithArguments("SELECT log_and_run($1, $2)", []string{"slipstream report: " + report, sql}, expected)
		}
	}
	client.expectInBothProtocols("SELECT set_config('trace_' || 'notify', 'off', false)", "!0A000 I")
}

func TestMisspelledSetCommandIsAnError(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql AS 'SET LOCAL slipstream.min_lns = 0; SELECT 1';
		CREATE FUNCTION in_plpgsql() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			SET "Slipstream".max_stalenes TO 0; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
		CREATE FUNCTION run_command(sql text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN 1; END';
		CREATE VIEW calling AS SELECT in_plpgsql()`)
	client := r.connect(noWaitKeywords)
	for range 2 { // The second iteration could use cached plans.
		for _, sql := range []string{
			"SELECT in_sql()", "TABLE calling", "DO 'BEGIN RESET slipstream.staleness; END'", "SELECT run_command('SE' || 'T slip' || 'stream.x = 1')",
		} {
			client.expectInBothProtocols(sql, "!42704 I")
		}
		client.expectInBothProtocols("SELECT 1 AS in_plpgsql, run_command('SET LOCAL app.slipstream = ''slipstream.x''')", "1 1 I")
	}
}

// The client's copy of a query tree fails if its encoding lacks a character of the tree.
func TestHandlerCannotHideAFailedCopyOfTheTrace(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(readRefusalFunction(t))
	r.define(catchingSQL)
	const block = "DO $$ BEGIN %s; BEGIN EXECUTE 'TABLE city'; EXCEPTION WHEN OTHERS THEN RAISE 'fallback'; END; END $$"
	client := r.connect(noWaitKeywords, "client_encoding=LATIN1 client_min_messages=log")
	for _, code := range []string{
		"SET client_min_messages = log", "EXECUTE 'SET client_min_' || 'messages TO debug2'", "RESET ALL",
		"PERFORM set_config('client_min_messages', lower('LOG'), true)",
	} {
		client.expectInBothProtocols(fmt.Sprintf(block, code), "!0A000 I")
	}
	client.expectInBothProtocols(fmt.Sprintf(block, "SET LOCAL client_min_messages = warning"), "I")
	r.connect(noWaitKeywords).expectInBothProtocols(fmt.Sprintf(block, "SET client_min_messages = log"), "I")
}

// The backend reaches the second statement while the gateway still relays the first one's rows.
func TestRefusalKeepsTheEarlierResultsOfAPipeline(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(readRefusalFunction(t))
	r.define(catchingSQL + "CREATE FUNCTION refuse_at_planning() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN refuse(1); END'")
	client := r.connect(noWaitKeywords)
	const rowCount = 3000
	first := fmt.Sprintf("SELECT repeat('x', 20) FROM generate_series(1, %d)", rowCount)
	client.send(append(makeExtendedQuery(readCounter), &pgproto3.Parse{Query: "SELECT refuse_at_planning()"}, &pgproto3.Bind{}, &pgproto3.Sync{})...)
	client.expectResponse("a refused Bind", "1 !55000 I")
	for range 20 {
		for _, sql := range []string{"TABLE refused", "TABLE caught"} {
			client.send(append(append(makeExtendedQuery(first), makeExtendedQuery(sql)...), &pgproto3.Sync{})...)
			transcript := client.receive(false)
			if count := strings.Count(transcript, "x "); count != rowCount || !strings.HasSuffix(transcript, "x !55000 I") {
				t.Fatalf("before %s: got %d rows and %q, expected %d and 55000", sql, count, transcript[max(0, len(transcript)-20):], rowCount)
			}
		}
	}
}

func TestClientCannotEndOrRestartTheTrace(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(readRefusalFunction(t))
	r.define(catchingSQL + `CREATE TABLE guarded AS TABLE counter; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
		CREATE POLICY p ON guarded USING (xmax = 0);
		CREATE FUNCTION log_report(report text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN RAISE LOG 'slipstream report: %', report USING ERRCODE = 'SS0A1'; END $$`)
	client := r.connect(noWaitKeywords)
	for _, call := range []string{
		"log_report('mark')", "log_report('trace t f')", "slipstream.end_trace('')", "slipstream.end_trace(NULL)",
		"slipstream.begin_trace('key', true, false)", "slipstream.report_trace('key', true, false, 0)", "slipstream.describe_transaction('key')",
	} {
		client.expectWithArguments("SELECT catch($1)", []string{"SELECT " + call}, "!0A000 I")
		client.send(append(makeExtendedQuery("SELECT catch($1), catch('TABLE gua' || 'rded')", "SELECT "+call), &pgproto3.Sync{})...)
		client.expectResponse("a policy after "+call, "!0A000 I", "!55000 I")
	}
	client.expectInBothProtocols("SELECT slipstream.end_trace(''), value FROM counter", "!0A000 I")
	client.expectPipeline([]string{readCounter, "SELECT log_report('mark')", "TABLE caught"}, "1 !0A000 I")
	client.expect(readCounter+"; SHOW debug_print_rewritten; TABLE guarded", "1 off !55000 I")
}
