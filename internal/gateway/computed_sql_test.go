package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/testsupport"
)

const runQuerySQL = `CREATE FUNCTION run_query(VARIADIC parts text[], OUT result text) LANGUAGE plpgsql
	AS $$ BEGIN RAISE DEBUG 'starting'; RAISE NOTICE 'running'; EXECUTE array_to_string(parts, '') INTO result; END $$;`

func TestChangedDefinitionWithAComputedNameEndsItsReaders(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE VIEW scaled AS SELECT value * 100 AS value FROM counter; CREATE VIEW unchanged AS TABLE counter;
		CREATE VIEW dropped AS TABLE counter; CREATE VIEW recreated AS TABLE counter;
		CREATE FUNCTION get_factor() RETURNS int IMMUTABLE RETURN 100;
		CREATE FUNCTION run_quietly(prefix text, suffix text) RETURNS text SET client_min_messages = error RETURN run_query(prefix, suffix)`)
	expectedResults := map[string]string{
		"SELECT run_query('TABLE unch', 'anged')":                   "1 T",
		"SELECT run_query('TABLE sca', 'led')":                      "!40001 E",
		"SELECT run_query('TABLE drop', 'ped')":                     "!40001 E",
		"SELECT run_query('TABLE recre', 'ated')":                   "!40001 E",
		"SELECT run_query('SELECT get_', 'factor()')":               "!40001 E",
		"SELECT run_quietly('TABLE sca', 'led')":                    "!40001 E",
		"SELECT query_to_xml('TABLE sca' || 'led', true, true, '')": "!40001 E",
		`TABLE U&"\0073caled"`:                                      "!40001 E",
	}
	clients := map[string]*testClient{}
	for sql := range expectedResults {
		clients[sql] = r.connect(noWaitKeywords)
		clients[sql].expect("BEGIN; SELECT", "T")
	}
	r.beginNamedBarrier("scaled", "dropped", "recreated", "get_factor")
	r.exec(`UPDATE counter SET value = 100; CREATE OR REPLACE VIEW scaled AS TABLE counter; DROP VIEW dropped, recreated;
		CREATE VIEW recreated AS SELECT 0; GRANT SELECT ON recreated TO reader; CREATE OR REPLACE FUNCTION get_factor() RETURNS int IMMUTABLE RETURN 1`)
	for sql, expected := range expectedResults {
		clients[sql].expect(sql, expected)
	}
}

func TestComputedTransactionColumnIsRefused(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE FUNCTION get_version() RETURNS xid LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT xmin FROM counter); END';
		CREATE FUNCTION get_version_quietly() RETURNS xid LANGUAGE plpgsql SET client_min_messages = error AS 'BEGIN RETURN get_version(); END'`)
	client := r.connect(noWaitKeywords)
	client.expectGroup("I", &pgproto3.Parse{Name: "parsed", Query: "SELECT xmin FROM counter"})
	for _, sql := range []string{
		"SELECT run_query('SELECT get_', 'version()')", "DO $$ BEGIN EXECUTE 'SELECT x' || 'min FROM counter'; END $$", "EXECUTE parsed",
		"SELECT run_query('SELECT x', 'min FROM counter')", "SELECT get_version_quietly()", `SELECT U&"\0078min" FROM counter`,
		"SELECT run_query('SELECT 1 FROM counter TABLESAMPLE system (5) REPEAT', 'ABLE (1)')",
		"SELECT query_to_xml(format('SELECT %s FROM counter', attname), true, true, '') FROM pg_attribute WHERE attnum = -2 LIMIT 1",
		"DECLARE c CURSOR FOR SELECT run_query('SELECT x', 'min FROM counter') ; FETCH c",
	} {
		client.expectInBothProtocols(sql, "!55000 I")
	}

	for level, expectedCount := range map[string]int{"debug1": 2, "notice": 1, "warning": 0} {
		config, err := pgconn.ParseConfig(r.getDSN(noWaitKeywords, "client_min_messages="+level))
		testsupport.RequireNoError(t, err)
		noticeCount := 0
		config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { noticeCount++ }
		conn, err := pgconn.ConnectConfig(t.Context(), config)
		testsupport.RequireNoError(t, err)
		result := conn.ExecParams(t.Context(), "SELECT run_query('TABLE ', 'counter')", nil, nil, nil, nil).Read()
		if fmt.Sprintf("%s", result.Rows) != "[[1]]" || noticeCount != expectedCount {
			t.Errorf("client_min_messages = %s: got rows %s, %d notices and error %v, expected 1 and %d notices", level, result.Rows, noticeCount, result.Err, expectedCount)
		}
		testsupport.RequireNoError(t, conn.Close(t.Context()))
	}
}

func TestQuietFunctionSendsNoUncheckedRow(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE FUNCTION run_quietly(prefix text, suffix text) RETURNS text SET client_min_messages = error RETURN run_query(prefix, suffix);
		CREATE FUNCTION reset_computed() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'RESET trans' || 'action_isolation'; RETURN (TABLE counter); END $$;
		CREATE FUNCTION reset_by_call(name text) RETURNS int LANGUAGE plpgsql SET client_min_messages = error
			AS 'BEGIN PERFORM set_config(name, NULL, true); RETURN (TABLE counter); END'`)
	r.exec("UPDATE counter SET value = 2")
	client := r.connect(noWaitKeywords)
	checkNoRow := func(sql string) error {
		if actual := client.query(sql); !strings.HasPrefix(actual, "!") {
			return fmt.Errorf("got the row %.20q", actual)
		}
		return nil
	}
	testsupport.RequireNoError(t, checkNoRow("SELECT run_quietly('SELECT x', 'min FROM counter')"))
	testsupport.RequireNoError(t, checkNoRow("SELECT run_quietly('SELECT reset_', 'computed()'), repeat('x', 2000000)"))
	testsupport.RequireNoError(t, checkNoRow("SELECT reset_computed(), repeat('x', 2000000)"))
	testsupport.RequireNoError(t, checkNoRow("SELECT reset_by_call('trans' || 'action_isolation'), repeat('x', 2000000)"))
}
