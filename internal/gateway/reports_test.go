package gateway

import (
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/testsupport"
)

// readRefusalFunction returns slipstream.raise_refusal as the store's schema defines it.
func readRefusalFunction(t testing.TB) string {
	script, err := os.ReadFile("../schema/migration/sql/store_functions.sql")
	testsupport.RequireNoError(t, err)
	_, definition, _ := strings.Cut(string(script), "FUNCTION slipstream.raise_refusal")
	definition, _, _ = strings.Cut(definition, "END $$;")
	return "CREATE FUNCTION slipstream.raise_refusal" + definition + "END $$;"
}

func (r *testReplica) getLogSize() int64 {
	status, err := r.store.Log().File().Stat()
	testsupport.RequireNoError(r.t, err)
	return status.Size()
}

const catchingSQL = `
	CREATE TABLE city AS SELECT generate_series(1, 1000) AS "Łódź";
	CREATE FUNCTION refuse(int) RETURNS int LANGUAGE plpgsql STABLE PARALLEL SAFE
		AS $$ BEGIN PERFORM slipstream.raise_refusal('55000', 'Łódź is not replicated', false) AS "Łódź"; END $$;
	CREATE FUNCTION catch(sql text, OUT result text) LANGUAGE plpgsql SET client_min_messages = error
		AS $$ BEGIN EXECUTE sql INTO result; EXCEPTION WHEN query_canceled OR OTHERS THEN result := 'fallback'; END $$;
	CREATE FUNCTION reset_and_run(sql text, OUT result text) LANGUAGE plpgsql AS $$ BEGIN RESET ALL; EXECUTE sql INTO result; END $$;
	CREATE FUNCTION sum_in_workers(OUT result text) LANGUAGE plpgsql
		SET parallel_setup_cost = 0 SET parallel_tuple_cost = 0 SET min_parallel_table_scan_size = 0 SET parallel_leader_participation = off
		AS $$ BEGIN result := (SELECT sum(refuse("Łódź")) FROM city); EXCEPTION WHEN OTHERS THEN result := 'fallback'; END $$;
	CREATE FUNCTION catch_refusal() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN refuse(1); EXCEPTION WHEN OTHERS THEN RETURN 0; END';
	CREATE VIEW caught AS SELECT catch_refusal();
	CREATE VIEW refused AS SELECT refuse(1); CREATE VIEW versioned AS SELECT value, xmin AS version FROM counter;`

func TestNoSessionStateHidesAReport(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(readRefusalFunction(t))
	r.define(catchingSQL)
	for _, keywords := range []string{"", "client_encoding=WIN1252", "client_encoding=WIN1252 client_min_messages=debug1", "debug_print_rewritten=off"} {
		client := r.connect(noWaitKeywords, keywords)
		for sql, expected := range map[string]string{
			"TABLE refused":                                          "!55000",
			"SELECT catch('SELECT refuse(1)')":                       "!55000",
			"SELECT sum_in_workers()":                                "!55000",
			"SELECT catch('SELECT x' || 'min FROM city')":            "!55000",
			"SELECT reset_and_run('SELECT x' || 'min FROM counter')": "!55000",
			"SELECT reset_and_run('SELECT version FROM versioned')":  "!55000",
			"SELECT catch('NOTIFY channel')":                         "!25006",
			"SELECT catch('SELECT max(c.*::text) FROM city c')":      "(999)",
			"SELECT catch('SELECT value FROM versioned')":            "1",
			"SELECT catch('SHOW client_min_messages')":               "error",
		} {
			client.expectInBothProtocols(sql, expected+" I")
		}
	}
	r.store.Kill()
	if log, err := os.ReadFile(r.store.LogPath()); err != nil || strings.Contains(string(log), "Łódź") || !strings.Contains(string(log), "ready to accept") {
		t.Errorf("the log file has %.2000q (%v), expected the server's own messages and no trace", log, err)
	}
	r.restartStore()
	r.publish()
	r.connect(longWaitKeywords).expect("SELECT catch('SELECT refuse(1)')", "!55000 I")
}

func TestReportBelongsToItsStatementInAPipeline(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(readRefusalFunction(t))
	r.define(catchingSQL)
	client := r.connect(noWaitKeywords)
	for _, sql := range []string{"TABLE refused", "SELECT catch('SELECT refuse(1)')", "SELECT xmin FROM counter"} {
		client.expectPipeline([]string{readCounter, "SELECT value FROM versioned", sql, readCounter}, "1 1 !55000 I")
	}
	if client.expect("TABLE refused", "!55000 I"); client.lastError.Message != "Łódź is not replicated" {
		t.Errorf("got the message %q, expected the store's reason", client.lastError.Message)
	}
	// A later statement's own refusal must not stand for one that a handler has caught.
	for _, sql := range []string{"TABLE refused", "SELECT *, 'xmin' FROM refused"} {
		client.expectPipeline([]string{"TABLE caught", sql}, "!55000 I")
	}
}

func TestTraceCannotBeSwitchedOff(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE FUNCTION untraced(sql text) RETURNS text SET debug_print_rewritten = off RETURN run_query(sql);
		CREATE FUNCTION verbose_catch(sql text, OUT result text) LANGUAGE plpgsql SET client_min_messages = log
			AS 'BEGIN EXECUTE sql INTO result; EXCEPTION WHEN OTHERS THEN NULL; END'`)
	client := r.connect(noWaitKeywords, "client_encoding=LATIN1")
	const read = "'SELECT x' || 'min FROM counter'"
	for _, sql := range []string{
		"SELECT untraced(" + read + ")", "SELECT run_query('SELECT unt', 'raced(''SELECT 1'')')", "SET trace_notify = off", "SELECT verbose_catch('SELECT 1')",
		"SELECT set_config('debug_print_' || 'rewritten', 'off', true), run_query(" + read + ")",
		"DO $$ BEGIN EXECUTE 'SET debug_print_' || 'rewritten = off'; EXECUTE " + read + "; END $$",
	} {
		client.expectInBothProtocols(sql, "!0A000 I")
	}
}

func TestTraceEndsAfterAReset(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE FUNCTION reset_all() RETURNS void LANGUAGE plpgsql AS 'BEGIN RESET ALL; END'")
	client := r.connect(noWaitKeywords)
	for _, sql := range []string{"SELECT", "RESET ALL", "DISCARD ALL", "SELECT FROM reset_all()", "BEGIN; RESET ALL; SELECT; COMMIT", "SELECT xmin FROM counter"} {
		client.send(&pgproto3.Query{String: sql})
		client.receive(false)
		client.expect("SHOW debug_print_rewritten; SHOW debug_print_plan -- after "+sql, "off off I")
	}
}

// Computed SQL keeps the session's plans, unless one of them may be refused.
func TestCachedPlanCannotEscapeTheTrace(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(catchingSQL + runQuerySQL + `CREATE VIEW changing AS SELECT 'x' AS version;
		CREATE FUNCTION read_version(is_needed boolean) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT version FROM versioned WHERE is_needed); END'`)
	const warmUp, execute = "SELECT run_query('SELECT 1')", "SELECT run_query('EXE', 'CUTE cached')"
	for _, step := range []struct {
		prepare []pgproto3.FrontendMessage
		sql     string
	}{
		{[]pgproto3.FrontendMessage{&pgproto3.Parse{Name: "cached", Query: "SELECT xmin FROM counter"}}, execute},
		{[]pgproto3.FrontendMessage{&pgproto3.Parse{Name: "cached", Query: `SELECT U&"\0078min" FROM counter`}}, execute},
		{makeExtendedQuery("PREPARE cached AS SELECT version FROM versioned"), execute},
		{makeExtendedQuery("DO $$ BEGIN EXECUTE 'PREP' || 'ARE cached AS SELECT vers' || 'ion FROM vers' || 'ioned'; END $$"), execute},
		{makeExtendedQuery("SELECT run_query('SELECT read_', 'version(false)')"), "SELECT run_query('SELECT read_', 'version(true)')"},
	} {
		client := r.connect(noWaitKeywords)
		client.expect(warmUp, "1 I")
		client.send(append(step.prepare, &pgproto3.Sync{})...)
		client.receive(false)
		client.expect(warmUp, "1 I")
		client.expect(step.sql+" -- after "+describeGroup(step.prepare), "!55000 I")
	}

	r.connect(noWaitKeywords).expect("DO $$ BEGIN EXECUTE 'PREP' || 'ARE p AS SELECT x' || 'min FROM counter'; EXECUTE 'EXE' || 'CUTE p'; END $$", "!55000 I")
	client := r.connect(noWaitKeywords)
	client.expect("PREPARE cached AS TABLE changing; "+warmUp, "1 I")
	r.define("CREATE OR REPLACE VIEW changing AS SELECT xmin::text AS version FROM counter")
	client.expectGroup("I", &pgproto3.Describe{ObjectType: 'S', Name: "cached"})
	client.expect(execute, "!55000 I")
}
