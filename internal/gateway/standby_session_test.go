package gateway

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
)

func TestStartupOptionsAreReadAsTheServerDoes(t *testing.T) {
	t.Parallel()
	for options, expected := range map[string][]string{
		"-ecslipstream.max_staleness=0":                {"slipstream.max_staleness"},
		`-c application_name=a\ slipstream.x`:          {"application_name"},
		`-S 64 -e -c  a.b=1 --c-d=2 -c slip\stream=3\`: {"a.b", "c_d", "slipstream"},
	} {
		if actual := listOptionSettings(options); !slices.Equal(actual, expected) {
			t.Errorf("options %q set %q, expected %q", options, actual, expected)
		}
	}
	startReplica(t).connect("options=-ecslipstream.max_staleness=7s").expect("SHOW slipstream.max_staleness", "7s I")
}

func TestBackendRunsTheIdleTimerOfItsClient(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	exchangeCount := &r.server.findSession(client.conn.PID()).exchangeCount
	previousCount := exchangeCount.Load()
	if client.query("-- ping"); exchangeCount.Load() == previousCount {
		t.Error("the backend has received no message for a ping")
	}
	client.expect("BEGIN; SELECT 1 / 0", "!22012 E")
	client.expect("SELECT 1", "!25P02 E")
	if state := pgtest.QueryValue[string](t, r.admin, "SELECT state FROM pg_stat_activity WHERE pid = $1", client.conn.PID()); state == "idle" {
		t.Error("the backend of a failed transaction is outside a transaction")
	}
	client.expect("ROLLBACK; "+readCounter, "1 I")
}

func TestSchemaChangeSparesAFlushedParse(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	client.send(&pgproto3.Parse{Name: "early", Query: readCounter}, &pgproto3.Flush{})
	if _, err := client.conn.Frontend().Receive(); err != nil {
		t.Fatal(err)
	}
	current := &r.server.findSession(client.conn.PID()).block
	r.server.InterruptReader(client.conn.PID())
	pgtest.WaitUntil(t, "the block has ended", func() bool { return current.Load() == nil })
	client.expectGroup("1 I", &pgproto3.Bind{PreparedStatement: "early"}, &pgproto3.Execute{})
}

func TestSemicolonKeepsTheFormatOfABinaryCursor(t *testing.T) {
	t.Parallel()
	startReplica(t).connect().expect("BEGIN; DECLARE c BINARY CURSOR FOR SELECT 1094861636; FETCH /* ; */ c", "ABCD T")
}

func TestSettingsWithEscapesTakeNoSnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.becomeStale()
	client := r.connect("slipstream.wait_timeout=0")
	client.expect(`SELECT set_config('a.b', 'Ren\u00e9', false)`, `Ren\u00e9 I`)
	client.expect(`SELECT set_config('a.b', 42::text, false) alias`, "42 I")
}

func TestQueryWithEffectsOutsideItsTransactionRunsOnce(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION start_sequence() RETURNS void LANGUAGE sql AS 'SELECT setseed(0.5)';
		CREATE FUNCTION dblink_fetch() RETURNS float8 LANGUAGE sql AS 'SELECT random()'`)
	for start, call := range map[string]string{"SET seed = 0.5": "random()", "SELECT start_sequence()": "dblink_fetch()"} {
		client := r.connect(longWaitKeywords)
		first := client.query(start + "; SELECT " + call)
		client.query(start)
		client.expect("SELECT "+call+" FROM set_config('slipstream.max_staleness', lower('0'), true)", strings.TrimSpace(first), "!72000 I",
			strings.TrimSuffix(strings.TrimSpace(first), "I")+"!72000 I")
	}
}
