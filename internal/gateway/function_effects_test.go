package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestTransactionMeetsTheSessionRequirementOfItsFirstCall(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE FUNCTION require_latest() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', false); END $$")
	for _, sql := range []string{"SELECT require_latest()", "DO $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', false); END $$"} {
		client := r.connect(longWaitKeywords)
		client.expect("BEGIN; "+sql, " T", "T")
		client.expect(readCounter, "1 T")
	}
	r.connect(longWaitKeywords).expectPipeline([]string{"DO $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', false); END $$", readCounter}, "1 I")
}

func TestWordThatIsNoCommandAllowsRepetition(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS $$ BEGIN -- prepare the report
			PERFORM set_config('slipstream.max_staleness', '0', true); RAISE DEBUG 'prepare the report';
			RETURN (SELECT close FROM counter quote (close) FETCH FIRST 1 ROW ONLY); END $$;
		CREATE FUNCTION run_latest(sql text, OUT result int) LANGUAGE plpgsql AS $$ BEGIN /* prepare the query */
			PERFORM set_config('slipstream.max_staleness', '0', true); EXECUTE sql INTO result; END $$`)
	client := r.connect(longWaitKeywords)
	client.expect("DECLARE unrelated CURSOR WITH HOLD FOR SELECT 7", "I")
	for _, sql := range []string{"SELECT get_price()", "SELECT run_latest('SELECT value AS close FROM counter')"} {
		for _, messages := range listProtocolForms(sql) {
			r.expectNextCounter(client, " I", messages...)
		}
	}
	client.expect("FETCH unrelated", "7 I")
	r.isPartitioned.Store(true) // A heartbeat between the statement's arrival and its lease would meet the requirement at the first attempt.
	client.expect("SELECT WHERE run_latest('FETCH unrelated') < 0", "!72000 I")
}

func TestHandlerRequiresOnlyARequirementThatWasAssigned(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION find_item(lsn text, id int, OUT result int) LANGUAGE plpgsql AS $$ BEGIN
		IF lsn IS NOT NULL THEN PERFORM set_config('slipstream.min_lsn', lsn, true); END IF;
		IF id = 3 THEN lsn := set_config('slipstream.max_staleness', '0', true); END IF;
		SELECT value INTO STRICT result FROM counter WHERE value = id; EXCEPTION WHEN no_data_found THEN result := 0; END $$`)
	r.isPartitioned.Store(true)
	client := r.connect(noWaitKeywords)
	for range 4 { // The store caches a generic plan after five executions.
		for _, prefix := range []string{"", "SELECT ; "} {
			client.expectInBothProtocols(prefix+"SELECT find_item(NULL, 1)", "1 I")
			client.expectInBothProtocols(prefix+"SELECT find_item(NULL, 2)", "0 I")
			client.expectInBothProtocols(prefix+"SELECT WHERE find_item('F/0', 2) < 0", "!72000 I")
			client.expectInBothProtocols(prefix+"SELECT WHERE find_item(NULL, 3) < 0", "!72000 I")
		}
	}
}

func TestQuietFunctionIsRefusedOnlyIfItCanReadASystemColumn(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION get_width(xmin int, xmax int) RETURNS int LANGUAGE plpgsql SET client_min_messages = warning AS 'BEGIN RETURN xmax - xmin; END';
		CREATE FUNCTION get_one() RETURNS int LANGUAGE sql IMMUTABLE SET client_min_messages = warning AS 'SELECT 1';
		CREATE FUNCTION get_version() RETURNS xid SET client_min_messages = warning RETURN (SELECT xmin FROM counter)`)
	client := r.connect(noWaitKeywords)
	for sql, expected := range map[string]string{
		"SELECT get_width(1, 3)":                           "2",
		"SELECT get_one() AS xmin":                         "1",
		"SELECT get_one() WHERE 'a repeatable task' <> ''": "1",
		"SELECT get_one(), xmin FROM counter":              "!55000",
		"SELECT get_version()":                             "!55000",
	} {
		client.expectInBothProtocols(sql, expected+" I")
	}
}

func TestTraceKeepsTheMessageLevelOfTheSession(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL)
	client := r.connect(noWaitKeywords)
	client.expectInBothProtocols("SELECT current_setting('client_min_messages'), run_query('SELECT 1')", "notice 1 I")
	client.expect(`DO $$ DECLARE previous text := current_setting('client_min_messages');
		BEGIN SET client_min_messages = error; EXECUTE 'SELECT 1'; PERFORM set_config('client_min_messages', previous, false); END $$`, "I")
	client.expect("SHOW client_min_messages", "notice I")
}

func TestTraceOmitsTheValuesOfParameters(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL)
	client := r.connect(noWaitKeywords)
	const valueSize = 200_000
	client.expect("SET app.value = '"+strings.Repeat("x", valueSize)+"'", "I")
	previousSize := r.getLogSize()
	client.expect("DO $$ BEGIN EXECUTE 'SELECT $1' USING current_setting('app.value'); END $$", "I")
	if traceSize := r.getLogSize() - previousSize; traceSize == 0 || traceSize >= valueSize {
		t.Errorf("got a trace of %d bytes, expected one below the parameter's %d bytes", traceSize, valueSize)
	}

	// The query tree of a prepared statement precedes the trace.
	client.expectGroup("I", &pgproto3.Parse{Name: "parsed", Query: "SELECT xmin FROM counter"})
	client.expect("SELECT run_query('EXE', 'CUTE parsed')", "!55000 I")
}

func TestCallerCannotEraseTheRequirementOfAHelper(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE FUNCTION require_latest() RETURNS void LANGUAGE plpgsql AS $$ BEGIN " + requireLatestSQL + " END $$")
	restorations := []string{"RESET ALL", "PERFORM set_config('slipstream.max_staleness', NULL, true)", "PERFORM set_config('slipstream.max_staleness', '2h', true)"}
	for index, restoration := range restorations {
		r.define(fmt.Sprintf("CREATE FUNCTION caller_%d(OUT result int) LANGUAGE plpgsql AS $$ BEGIN PERFORM require_latest(); result := (TABLE counter); %s; END $$",
			index, restoration))
	}
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0")
	for index := range restorations {
		client.expectInBothProtocols(fmt.Sprintf("SELECT caller_%d()", index), "!72000 I")
	}
	r.isPartitioned.Store(false)
	r.expectNextCounter(r.connect(longWaitKeywords), " I", &pgproto3.Query{String: "SELECT caller_0()"})
}
