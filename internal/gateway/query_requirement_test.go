package gateway

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/snapshot"
)

// The name 顧客_latest ends its second character with the byte of "q" in SJIS.
const requiringFunctionsSQL = `
	CREATE FUNCTION read_latest() RETURNS int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '0', true); TABLE counter $$;
	CREATE FUNCTION read_latest(text) RETURNS int LANGUAGE sql AS 'TABLE counter';
	CREATE FUNCTION value(int) RETURNS int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '0', true); TABLE counter $$;
	CREATE FUNCTION 顧客_latest() RETURNS int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '0', true); TABLE counter $$;
	CREATE FUNCTION list_latest() RETURNS SETOF int LANGUAGE sql STABLE AS $$ SELECT set_config('slipstream.max_staleness', '0', true); TABLE counter UNION ALL TABLE counter $$;
	CREATE FUNCTION dispatch(name text, OUT result int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I()', name) INTO result; END $$;
	CREATE FUNCTION look_up(OUT result int) LANGUAGE plpgsql AS $$
		BEGIN RAISE NOTICE 'lookup'; SELECT * INTO STRICT result FROM counter c (n) WHERE n = current_setting('app.value')::int; END $$;
	CREATE FUNCTION look_up_latest() RETURNS int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '0', true); SELECT look_up() $$;
	CREATE FUNCTION look_up_after(lsn text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.min_lsn', lsn, true); RETURN look_up(); END $$;
	CREATE FUNCTION look_up_any() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', 'off', true); RETURN look_up(); END $$;
	CREATE FUNCTION look_up_or_zero() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN look_up_latest(); EXCEPTION WHEN no_data_found THEN RETURN 0; END';
	CREATE FUNCTION look_up_after_or_zero(lsn text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN look_up_after(lsn); EXCEPTION WHEN no_data_found THEN RETURN 0; END';
	CREATE VIEW looked_up AS SELECT look_up() FROM set_config('slipstream.max_staleness', '0', true)`

func TestRequirementOfAFunctionIsMetHoweverItIsCalled(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(requiringFunctionsSQL)
	client := r.connect(longWaitKeywords, "client_encoding=SJIS")
	client.expectGroup("I", &pgproto3.Parse{Name: "parsed", Query: "SELECT read_latest()"})
	client.expect("PREPARE prepared AS SELECT read_latest()", "I")
	client.expect("DO 'BEGIN PREPARE hidden AS SELECT read_latest(); END'", "I")
	for _, sql := range []string{
		"SELECT read_latest()", "SELECT (1).value", "SELECT list_latest() LIMIT 1", "EXECUTE parsed", "EXECUTE prepared", "EXECUTE hidden",
		"SELECT dispatch('read_' || 'latest')", `SELECT U&"\0072ead_latest"()`, "SELECT \x8c\xda\x8b\x71_latest()",
		"SELECT look_up_latest()", "SELECT look_up_after(current_setting('app.lsn'))", "TABLE looked_up", "SELECT look_up_or_zero()",
		"SELECT look_up_after_or_zero(current_setting('app.lsn'))",
		"SELECT dispatch('look_up_' || 'latest')", "SELECT look_up() FROM set_config('slipstream.max_staleness', '0', true)",
	} {
		for _, messages := range listProtocolForms(sql) {
			r.expectNextCounter(client, " I", messages...)
		}
	}
	largeSuffix := " " + strings.Repeat("x", 2_000_000) + " I"
	r.expectNextCounter(client, largeSuffix, &pgproto3.Query{String: "SELECT read_latest(), repeat('x', 2000000)"})
	client.expectGroup("I", &pgproto3.Parse{Query: "SELECT dispatch($1), repeat('x', 2000000)", Name: "large"})
	r.expectNextCounter(client, largeSuffix, &pgproto3.Bind{PreparedStatement: "large", Parameters: [][]byte{[]byte("read_latest")}}, &pgproto3.Execute{}, &pgproto3.Sync{})
	r.expectNextCounter(client, " I", &pgproto3.Query{String: "DECLARE c CURSOR WITH HOLD FOR SELECT read_latest(); FETCH c"})
}

func TestOnlyARequirementThatIsRaisedCausesARefusal(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(requiringFunctionsSQL)
	r.isPartitioned.Store(true)
	client := r.connect(noWaitKeywords, "app.value=2")
	client.expect("PREPARE requiring AS SELECT read_latest()", "I")
	client.expect("PREPARE plain AS TABLE counter", "I")
	for sql, expected := range map[string]string{
		readCounter:                                          "1",
		"SELECT read_latest('overload')":                     "1",
		"SELECT 1 /* read_latest() */":                       "1",
		"EXECUTE plain":                                      "1",
		"SELECT 1 / (value - 1) FROM counter":                "!22012",
		"SELECT look_up_any()":                               "!P0002",
		"SELECT dispatch('look_up_' || 'latest')":            "!72000",
		"SELECT WHERE dispatch('look_up_or' || '_zero') < 0": "!72000",
		"SELECT look_up_latest/**/()":                        "!72000",
		"SELECT look_up_latest()":                            "!72000",
		"SELECT look_up_after('F/0')":                        "!72000",
		"SELECT WHERE look_up_or_zero() < 0":                 "!72000",
		"SELECT WHERE dispatch('read_latest') < 0":           "!72000",
	} {
		client.expectInBothProtocols(sql, expected+" I")
		client.expectInBothProtocols("SELECT ; "+sql, expected+" I")
	}
}

func TestLaterRequirementCountsFromItsStatement(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE FUNCTION read_recent() RETURNS int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '1s', true); TABLE counter $$")
	bySetting, byFunction, exporter := r.connect(longWaitKeywords), r.connect(longWaitKeywords), r.connect(longWaitKeywords, "slipstream.max_staleness=0")
	snapshotID := strings.TrimSuffix(exporter.query("BEGIN; SELECT pg_export_snapshot()"), " T")
	bySetting.expect("BEGIN; SELECT", "T")
	byFunction.expect("BEGIN; SELECT", "T")
	r.becomeStale()
	bySetting.expect("SET LOCAL slipstream.max_staleness = '1s'; "+readCounter, "!72000 E")
	byFunction.expect("SELECT WHERE read_recent() < 0", "!72000 E")

	// A requirement that the snapshot has met stays met, also for a transaction that imports it.
	exporter.expect("SET LOCAL slipstream.max_staleness = '1s'; SELECT read_recent()", "1 T")
	r.connect("slipstream.max_staleness=0").expect("BEGIN; SET TRANSACTION SNAPSHOT '"+snapshotID+"'; "+readCounter, "1 T")
}

func TestDefaultStalenessAppliesExactlyWhileNoneIsStated(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION state_staleness(is_local boolean) RETURNS void LANGUAGE plpgsql
		AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '2s', is_local); END $$;
		CREATE FUNCTION initialize_session() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '2s', false); END $$`)
	r.server.SetDefaultMaxStaleness(snapshot.AnyStaleness)
	stating, client := r.connect("slipstream.wait_timeout=1h"), r.connect("slipstream.wait_timeout=0")
	stating.expect("SELECT FROM state_staleness(false); SET slipstream.wait_timeout = 0", "I")
	r.becomeStale()
	stating.expect(readCounter, "!72000 I")
	for _, sql := range []string{"SELECT public.initialize_session()", "DO $$ BEGIN PERFORM set_config('slipstream.max_staleness', '2s', false); END $$"} {
		initialized := r.connect("slipstream.wait_timeout=0")
		initialized.expect(sql, " I", "I")
		initialized.expect(readCounter, "!72000 I")
	}
	client.expect("SELECT value FROM counter, state_staleness(true)", "!72000 I")
	client.expectWithArguments("SELECT set_config($1, $2, $3)", []string{maxStalenessSetting, "500ms", "true"}, "500ms I")
	client.expect(readCounter, "1 I")
	client.expect("BEGIN; SAVEPOINT a; SET slipstream.max_staleness = '2s'; ROLLBACK TO a; COMMIT; "+readCounter, "1 I")
	client.expect("SHOW slipstream.max_staleness; SELECT current_setting('slipstream.max_staleness') || '.'", "off off. I")
}

func TestSeparateParseMeetsTheRequirement(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE TABLE shipment AS SELECT date '2030-01-01' AS due, date '2030-01-01' AS sent, 1 AS id")
	prepare := func(name, sql string) []pgproto3.FrontendMessage {
		return []pgproto3.FrontendMessage{&pgproto3.Parse{Name: name, Query: sql}, &pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Sync{}}
	}
	bind := func(name, argument string) *pgproto3.Bind {
		return &pgproto3.Bind{PreparedStatement: name, Parameters: [][]byte{[]byte(argument)}}
	}
	client := r.connect(longWaitKeywords, "slipstream.max_staleness=0")
	r.expectAfterCommit(client, "ALTER TABLE shipment ADD weight int", "I", prepare("", "SELECT weight FROM shipment")...)
	r.expectAfterCommit(client, "ALTER TABLE shipment ALTER due TYPE timestamp USING due + time '12:00'", "I", prepare("", "SELECT id FROM shipment WHERE due = $1")...)
	client.expectGroup("1 I", bind("", "2030-01-01 12:00"), &pgproto3.Execute{})

	// Preparing works on a stale replica, but neither its errors nor its parameter types pass as fresh.
	r.isPartitioned.Store(true)
	client.expect("SET slipstream.wait_timeout = 0", "I")
	client.expectGroup("!72000 I", &pgproto3.Parse{Query: "TABLE missing"})
	client.expectGroup("!42601 I", &pgproto3.Parse{Query: "SELECT FROM FROM"})
	r.connect(noWaitKeywords).expectGroup("!42P01 I", &pgproto3.Parse{Query: "TABLE missing"})
	client.expectGroup("I", &pgproto3.Parse{Name: "changed", Query: "SELECT id FROM shipment WHERE sent = $1"},
		&pgproto3.Parse{Name: "unchanged", Query: "SELECT id FROM shipment WHERE id = $1"})
	r.define("ALTER TABLE shipment ALTER sent TYPE timestamp USING sent + time '12:00'")
	r.isPartitioned.Store(false)
	client.expect("RESET slipstream.wait_timeout", "I")
	client.expectGroup("1 I", bind("unchanged", "1"), &pgproto3.Execute{})
	client.expectGroup("!72000 I", bind("changed", "2030-01-01 12:00"), &pgproto3.Execute{})
}

// A pgx batch prepares its queries before it states their requirement.
func TestFailedParseIsRepeatedOnTheNewestDefinitions(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	// The analysis of a constant of this type fails once in each session.
	r.define(`CREATE FUNCTION is_repeated() RETURNS boolean LANGUAGE plpgsql AS $$
			BEGIN PREPARE marker AS SELECT; RETURN false; EXCEPTION WHEN duplicate_prepared_statement THEN RETURN true; END $$;
		CREATE DOMAIN late AS int CHECK (is_repeated())`)
	client := r.connect(longWaitKeywords)
	client.expectGroup("I", &pgproto3.Parse{Name: "first", Query: readCounter}, &pgproto3.Parse{Name: "second", Query: "SELECT '{1}'::late[]"})
	client.expect("EXECUTE first; EXECUTE second", "1 {1} I")
}

func TestSetRoleMeetsTheRequirement(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(longWaitKeywords, "slipstream.max_staleness=0")
	r.expectAfterCommit(client, "CREATE ROLE tenant ROLE reader", "I", &pgproto3.Query{String: "SET ROLE tenant; RESET ROLE"})
	r.expectAfterCommit(client, "CREATE ROLE auditor ROLE reader", "auditor I",
		append(makeExtendedQuery("SELECT set_config($1, $2, true)", "role", "auditor"), &pgproto3.Sync{})...)
	r.expectAfterCommit(client, "REVOKE tenant FROM reader", "!42501 I", &pgproto3.Query{String: "SET ROLE tenant"})

	r.isPartitioned.Store(true)
	client.expect("SET slipstream.wait_timeout = 0; SET ROLE auditor", "I")
	client.expect("SET ROLE missing", "!72000 I")
	r.define("REVOKE auditor FROM reader")
	r.isPartitioned.Store(false)
	client.expect("RESET slipstream.wait_timeout; COMMIT; SELECT", "!42501 I")
	client.expect("RESET ROLE; "+readCounter, "1 I")
}

func TestSessionRequirementUnderALocalValueAppliesAfterTheCommit(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(longWaitKeywords)
	client.expect(`DO $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', false),
		set_config('slipstream.max_staleness', 'off', true); END $$`, "I")
	r.isPartitioned.Store(true)
	client.expect("SET slipstream.wait_timeout = 0; "+readCounter, "!72000 I")
}
