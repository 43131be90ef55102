package gateway

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"

	"slipstream/internal/postgres/pgtest"
)

func TestEachTransactionHasItsOwnStartTime(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	client.expect(readCounter, "1 I") // The definitions below follow the first load.
	r.exec(`SET ROLE reader;
		CREATE VIEW clock AS SELECT CURRENT_TIMESTAMP AS started_at;
		CREATE VIEW "2 Outer clocks" AS TABLE clock;
		CREATE FUNCTION started_at(counter) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (TABLE clock); END';
		CREATE FUNCTION lower(int) RETURNS text LANGUAGE sql RETURN now()::text;
		CREATE TABLE literal AS SELECT 'now' AS word;
		CREATE DOMAIN instant AS timestamptz;
		RESET ROLE`)
	r.publish()
	expectDistinctResults := func(description string, messages ...pgproto3.FrontendMessage) {
		t.Helper()
		for range 30 {
			client.expect(readCounter, "1 I")
			before := client.query("SELECT clock_timestamp()")
			client.send(messages...)
			actual := client.receive(false)
			if !pgtest.QueryValue[bool](t, r.admin, "SELECT $1::text::timestamptz > $2::text::timestamptz", actual[:len(actual)-2], before[:len(before)-2]) {
				t.Fatalf("%s: got %q, expected a time after %q", description, actual, before)
			}
		}
	}
	for _, sql := range []string{
		"TABLE clock", `TABLE public."2 Outer clocks"`, "SELECT counter.started_at FROM counter", "SELECT lower(1)", "SELECT pg_catalog.now()",
		"SELECT coalesce(' NOW', to_timestamp(0))", "SELECT word::timestamptz FROM literal", "SELECT word::instant FROM literal",
		"BEGIN; SELECT FROM counter; SELECT now(); COMMIT", "SELECT FROM counter; SELECT now()",
	} {
		expectDistinctResults(sql, &pgproto3.Query{String: sql})
	}
	expectDistinctResults("argument", append(makeExtendedQuery("SELECT coalesce($1, to_timestamp(0))", "now"), &pgproto3.Sync{})...)
	expectDistinctResults("pipeline", append(append(makeExtendedQuery("SELECT FROM counter"), makeExtendedQuery("SELECT now()")...), &pgproto3.Sync{})...)
	client.send(&pgproto3.Parse{Name: "clock", Query: "TABLE clock"}, &pgproto3.Sync{})
	client.expectResponse("Parse", "I")
	expectDistinctResults("prepared statement", &pgproto3.Bind{PreparedStatement: "clock"}, &pgproto3.Execute{}, &pgproto3.Sync{})

	for _, read := range []func(){func() { client.expect(readCounter, "1 I") }, func() { client.expectPipeline([]string{readCounter}, "1 I") }} {
		reuseCount := readCounterMetric(t, r.server.metrics.reusedSnapshots)
		pgtest.WaitUntil(t, "a plain query reuses a block", func() bool {
			for range 10 {
				read()
			}
			return readCounterMetric(t, r.server.metrics.reusedSnapshots) > reuseCount
		})
	}

	r.exec("CREATE OPERATOR ### (FUNCTION = public.lower, RIGHTARG = int)")
	r.publish()
	expectDistinctResults("operator", &pgproto3.Query{String: "SELECT ### 1"})
}

func TestTransactionStartsAtItsBegin(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	for _, steps := range [][]string{{"BEGIN"}, {"BEGIN; SET LOCAL slipstream.max_staleness = 0", "SET LOCAL slipstream.wait_timeout = '1min'"}, {"BEGIN; COMMIT AND CHAIN"}} {
		client.expect(readCounter, "1 I")
		client.expect(steps[0], "T")
		afterBegin := pgtest.QueryValue[string](t, r.admin, "SELECT clock_timestamp()::text")
		for _, sql := range steps[1:] {
			client.expectPipeline([]string{sql}, "T")
		}
		r.publish()
		client.expect(fmt.Sprintf("SELECT now() < '%s', slipstream.position() = '0/%X'; COMMIT", afterBegin, r.position.Load()), "t t I")
	}
}

func TestSettingThatAViewChangesHasItsUsualScope(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`SET ROLE reader;
		CREATE VIEW local_tenant AS SELECT set_config('app.tenant', 'local', true);
		CREATE VIEW session_tenant AS SELECT set_config('app.tenant', 'session', false);
		RESET ROLE`)
	r.publish()
	client := r.connect()
	client.expect("TABLE session_tenant", "session I")
	for range 30 {
		client.expect("TABLE local_tenant", "local I")
		client.expect("SELECT current_setting('app.tenant') FROM counter", "session I")
	}
}

func TestRequirementInsideTheReadingStatementIsMet(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`SET ROLE reader;
		CREATE FUNCTION read_next() RETURNS int LANGUAGE plpgsql AS $$
			BEGIN PERFORM set_config('slipstream.min_lsn', current_setting('app.lsn'), true); RETURN (TABLE counter); END $$;
		CREATE VIEW next_counter AS SELECT value FROM set_config('slipstream.min_lsn', current_setting('app.lsn'), true), counter;
		CREATE VIEW indirect_counter AS SELECT read_next();
		RESET ROLE;
		CREATE FUNCTION read_latest() RETURNS int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '0', true); TABLE counter $$;
		CREATE FUNCTION read_recent() RETURNS int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '1h', true); TABLE counter $$;
		CREATE VIEW latest_counter AS SELECT read_latest();
		GRANT SELECT ON latest_counter TO reader`)
	r.publish()
	client := r.connect()
	const direct = "SELECT value FROM set_config('slipstream.min_lsn', current_setting('app.lsn'), true), counter"
	for description, messages := range map[string][]pgproto3.FrontendMessage{
		"set_config":         {&pgproto3.Query{String: direct}},
		"transaction":        {&pgproto3.Query{String: "SET LOCAL work_mem = '1MB'; " + direct + "; SELECT"}},
		"function":           {&pgproto3.Query{String: "SELECT read_next()"}},
		"view":               {&pgproto3.Query{String: "TABLE next_counter"}},
		"function in a view": {&pgproto3.Query{String: "TABLE indirect_counter"}},
		"DO":                 {&pgproto3.Query{String: "DO $$ BEGIN PERFORM set_config('app.value', read_next()::text, true); END $$; SHOW app.value"}},
		"named statement":    {&pgproto3.Parse{Name: "named", Query: direct}, &pgproto3.Bind{PreparedStatement: "named"}, &pgproto3.Execute{}, &pgproto3.Sync{}},
	} {
		next := r.position.Load() + 1
		client.expect(fmt.Sprintf("SET app.lsn = '0/%X'; SET slipstream.wait_timeout = 0", next), "I")
		client.send(messages...)
		client.expectResponse(description+" before the position", "!72000 I")

		client.expect("SET slipstream.wait_timeout = '1min'", "I")
		importCount := readCounterMetric(t, r.server.metrics.importedSnapshots)
		client.send(messages...)
		pgtest.WaitUntil(t, "the statement has the old snapshot", func() bool { return readCounterMetric(t, r.server.metrics.importedSnapshots) > importCount })
		r.exec(fmt.Sprint("UPDATE counter SET value = ", next))
		r.publish()
		client.expectResponse(description, fmt.Sprint(next, " I"))
	}

	value := fmt.Sprint(r.position.Load())
	client.expect("SET app.lsn = '1/0'; SET slipstream.wait_timeout = 0; BEGIN; SELECT", "T")
	client.send(&pgproto3.Query{String: direct})
	if actual := client.receive(true); actual != "!72000 E" {
		t.Errorf("second statement of a transaction: got %q, expected only an error", actual)
	}
	client.expect("ROLLBACK; SET slipstream.wait_timeout = '1min'; SET slipstream.max_staleness = off; SELECT read_latest()", value+" I")
	r.isPartitioned.Store(true)
	client.expect("SET slipstream.wait_timeout = 0", "I")
	client.expect("SELECT read_latest()", "!72000 I")
	client.expect("TABLE latest_counter", "!72000 I")
	client.expect("SELECT read_recent()", value+" I")
}

func TestTransactionColumnsOfUserTablesAreRefused(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`SET ROLE reader;
		CREATE VIEW versioned AS SELECT xmin AS version, value FROM counter;
		CREATE VIEW extent AS SELECT value AS xmin, value + 1 AS xmax FROM counter;
		CREATE FUNCTION get_version() RETURNS xid LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT xmin FROM counter); END';
		CREATE FUNCTION get_width() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT xmax - xmin FROM extent); END';
		CREATE FUNCTION get_parsed_version() RETURNS xid LANGUAGE sql RETURN (SELECT version FROM versioned);
		RESET ROLE`)
	r.publish()
	client := r.connect()
	client.expect("PREPARE token AS SELECT c.xmin FROM counter c", "I")
	for range 2 {
		for _, sql := range []string{
			"SELECT xmin FROM counter", `SELECT value FROM counter WHERE "xmax" = 0`, "SELECT CMIN::text AS cmin FROM counter", "TABLE versioned",
			"SELECT get_version()", "SELECT get_parsed_version()", "EXECUTE token", "COPY (SELECT cmax FROM counter) TO STDOUT",
			"DO $$ BEGIN EXECUTE 'SELECT xmin FROM counter'; END $$",
		} {
			client.expect(sql, "!55000 I")
			client.expectPipeline([]string{sql}, "!55000 I")
		}
	}
	client.send(&pgproto3.Parse{Name: "named", Query: "SELECT xmin FROM counter"}, &pgproto3.Sync{})
	client.expectResponse("Parse", "I")
	for range 2 {
		client.send(&pgproto3.Bind{PreparedStatement: "named"}, &pgproto3.Execute{}, &pgproto3.Sync{})
		client.expectResponse("prepared statement", "!55000 I")
	}
	client.expect("BEGIN; SAVEPOINT a; TABLE versioned", "!55000 E")
	client.expect("ROLLBACK TO a; SELECT xmin, xmax, get_width() FROM extent; COMMIT", "1 2 1 I")
	client.expect("SELECT min(value) AS xmin FROM counter ORDER BY xmin", "1 I")
	client.expect("SELECT age(xmin) > 0 FROM pg_class WHERE relname = 'counter'", "t I")
	client.expect("SHOW debug_print_plan; SHOW client_min_messages", "off notice I")
}

func readCounterMetric(t *testing.T, counter prometheus.Counter) float64 {
	t.Helper()
	registry := prometheus.NewRegistry()
	registry.MustRegister(counter)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	return families[0].GetMetric()[0].GetCounter().GetValue()
}
