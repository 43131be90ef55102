package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const handOverFixture = `
	CREATE EXTENSION pg_trgm;
	CREATE SCHEMA north CREATE TABLE invoice (id int PRIMARY KEY, total int, discount int);
	CREATE SCHEMA south CREATE TABLE invoice (id int PRIMARY KEY, discount int, total int);
	INSERT INTO north.invoice VALUES (1, 100, 1);
	INSERT INTO south.invoice VALUES (1, 5, 500);
	CREATE TABLE price (amount int PRIMARY KEY);
	INSERT INTO price VALUES (1);
	GRANT USAGE ON SCHEMA north, south TO PUBLIC;
	GRANT SELECT ON north.invoice, south.invoice, price TO PUBLIC;
	SET check_function_bodies = off;
	CREATE FUNCTION get_total() RETURNS int STABLE LANGUAGE plpgsql AS
		'DECLARE found_row invoice%ROWTYPE; BEGIN SELECT * INTO found_row FROM invoice; RETURN found_row.total; END';
	CREATE FUNCTION get_south_total() RETURNS int STABLE SET search_path = south, public RETURN get_total();
	CREATE FUNCTION sum_totals() RETURNS int STABLE LANGUAGE plpgsql AS
		'DECLARE first_item item%ROWTYPE; result int; BEGIN SELECT sum(total) INTO result FROM invoice; RETURN result; END';
	CREATE FUNCTION round_price() RETURNS text STABLE LANGUAGE plpgsql AS 'DECLARE rounded price.amount%TYPE := 1.5; BEGIN RETURN rounded; END';
	CREATE FUNCTION count_prices() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM price); END';
	CREATE FUNCTION measure_tab() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN RETURN length('\t'); END$$;
	CREATE FUNCTION make_query() RETURNS tsquery IMMUTABLE RETURN plainto_tsquery('running');
	CREATE FUNCTION get_limit() RETURNS real IMMUTABLE LANGUAGE c AS '$libdir/pg_trgm', 'show_limit';
	CREATE FUNCTION get_constants() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN concat_ws(',',
		extract(epoch FROM '1970-01-02'::timestamptz)::int, 'a'::bytea::text, make_query(), get_limit()); END$$;
	CREATE FUNCTION call_with(name text, value text) RETURNS text BEGIN ATOMIC SELECT set_config(name, value, true); SELECT get_constants(); END;
	CREATE FUNCTION call_in_tokyo() RETURNS text STABLE SET timezone = 9 RETURN get_constants();
	CREATE FUNCTION call_as_tenant() RETURNS int STABLE SET app.clause = 'demo' RETURN 1;
	CREATE VIEW tenant_view AS SELECT call_as_tenant();
	CREATE FUNCTION shuffle() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); END';
	CREATE FUNCTION "перемешать"() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); END';
	CREATE VIEW seeding AS SELECT setseed(0.5)::text;
	CREATE VIEW strict_search AS SELECT set_limit(0.9);
	GRANT SELECT ON tenant_view, seeding, strict_search TO PUBLIC;
	CREATE FUNCTION evaluate(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
	CREATE FUNCTION select_tenant(tenant text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', tenant, true)$$;
	CREATE FUNCTION clear_column(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'UPDATE item' || ' SET ' || name || ' = NULL'; END$$;
	CREATE FUNCTION assign_any(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SET ' || name || ' = 1'; END$$;`

// TestBackendHandOver has one connection to one replica, on which the clients take turns.
func TestBackendHandOver(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{ReplicaCount: 1, Fixture: handOverFixture}, "--pool-size", "1").runInOrder(t,
		namedTest{"plans", testPlansHaveOwnSettings},
		namedTest{"hidden table", testPlanFindsHidingTable},
		namedTest{"compiled functions", testFunctionsAreCompiledForOwnSession},
		namedTest{"tenants", testTenantsShareConnection},
		namedTest{"native code", testNativeCodeKeepsBackend},
		namedTest{"settings", testUnusualSettingsFollow},
		namedTest{"seed", testSeedPins},
		namedTest{"closed cursors", testClosedCursorEndsPin},
		namedTest{"revoked set_config", testListFollowsWithoutSetConfig},
	)
}

// queryValue returns the last value of a successful query. It omits the changes of reported parameters.
func (c *client) queryValue(sql string) string {
	c.t.Helper()
	response, value := c.query(sql), ""
	if strings.Contains(response, "!") || !strings.HasSuffix(response, "I") {
		c.t.Fatalf("%s: got %q (last error: %s)", sql, response, c.lastError)
	}
	for _, word := range strings.Fields(strings.TrimSuffix(response, "I")) {
		if !strings.Contains(word, "=") {
			value = word
		}
	}
	return value
}

// testPlansHaveOwnSettings compares each client with a session of the primary. The other client has made the function's plan.
func testPlansHaveOwnSettings(t *testing.T, f *fleet) {
	const read = "SELECT get_constants()"
	for _, sql := range []string{
		"SET default_text_search_config = german; " + read,
		"SET bytea_output = escape; " + read,
		"SET pg_trgm.similarity_threshold = 0.5; " + read,
		"BEGIN; SET LOCAL TIME ZONE 9; " + read + "; COMMIT",
		`BEGIN; SELECT set_config(key, value, true) FROM json_each_text('{"TimeZone": "9"}'); ` + read + "; COMMIT",
		"SELECT call_with('Time' || 'Zone', '9')",
		"SELECT set_config('Time' || 'Zone', '9', true), get_constants()",
		"SELECT call_in_tokyo()",
	} {
		plain, assigning := f.connect(t), f.connect(t)
		expectedPlain, expectedAssigned := f.connectDirectly(t).queryValue(read), f.connectDirectly(t).queryValue(sql)
		for range 2 {
			if actual := plain.queryValue(read); actual != expectedPlain {
				t.Errorf("beside %s: got %s, expected %s", sql, actual, expectedPlain)
			}
			if actual := assigning.queryValue(sql); actual != expectedAssigned {
				t.Errorf("%s: got %s, expected %s", sql, actual, expectedAssigned)
			}
		}
		plain.disconnect()
		assigning.disconnect()
	}
}

func testPlanFindsHidingTable(t *testing.T, f *fleet) {
	earlier, later := f.connect(t, "search_path=north,public"), f.connect(t, "search_path=north,public")
	for _, lastUser := range []*client{earlier, later} {
		earlier.expect("SELECT count_prices()", "1 I")
		lastUser.expect("SELECT count(*) FROM item", "1000 I")
		f.ExecPrimary(t, "CREATE TABLE north.price (amount int PRIMARY KEY); GRANT SELECT ON north.price TO PUBLIC")
		f.WaitUntilCaughtUp(t)
		later.expect("SELECT count_prices()", "0 I")
		f.ExecPrimary(t, "DROP TABLE north.price")
		f.WaitUntilCaughtUp(t)
	}
}

func testFunctionsAreCompiledForOwnSession(t *testing.T, f *fleet) {
	first, second := f.connect(t), f.connect(t)
	first.queryValue("SET search_path = north, public")
	second.queryValue("SET search_path = north, public")
	second.expect("SELECT get_total()", "100 I")
	backend := first.queryValue("SELECT get_total(), pg_backend_pid()")
	second.expect("SELECT get_total(), pg_backend_pid()", "100 "+backend+" I")
	for _, sql := range []string{"SELECT get_south_total()", "SET LOCAL search_path = south, public; SELECT get_total()",
		"SET search_path = south, public; SELECT get_total()", "SELECT set_config('search' || '_path', 'south, public', true), get_total()"} {
		first.expect("SELECT get_total()", "100 I")
		moving := f.connect(t)
		moving.queryValue("SET search_path = north, public")
		first.expect("SELECT get_total()", "100 I")
		if actual := moving.query(sql); !slices.Contains(strings.Fields(actual), "500") {
			t.Errorf("%s: got %s", sql, actual)
		}
	}
	second.queryValue("SET search_path = south, public")
	for range 2 {
		first.expect("SELECT get_total()", "100 I")
		second.expect("SELECT get_total()", "500 I")
	}
	first.queryValue("RESET search_path")
	second.queryValue("RESET search_path")
	for range 2 {
		first.expect("BEGIN; SET LOCAL search_path = north, public; SELECT get_total(); COMMIT", "100 I")
		second.expect("BEGIN; SET LOCAL search_path = south, public; SELECT get_total(); COMMIT", "500 I")
	}

	first.expect("SELECT round_price()", "2 I")
	f.ExecPrimary(t, "ALTER TABLE price ALTER amount TYPE numeric")
	f.WaitUntilCaughtUp(t)
	second.expect("SELECT round_price()", "1.5 I")
	first.expect("SELECT count(*) FROM item", "1000 I") // This time the hand-over precedes the change.
	f.ExecPrimary(t, "ALTER TABLE price ALTER amount TYPE int")
	f.WaitUntilCaughtUp(t)
	first.expect("SELECT round_price()", "2 I")

	first.expect("SELECT measure_tab()", "2 I")
	second.query("SET standard_conforming_strings = off")
	second.expect("SELECT measure_tab()", "1 I")
	first.expect("SELECT measure_tab()", "2 I")
}

func testTenantsShareConnection(t *testing.T, f *fleet) {
	tenants := []*client{f.connect(t), f.connect(t)}
	tenants[0].queryValue("SET search_path = north, public; SET ROLE auditor")
	tenants[1].queryValue("SET search_path = south, public")
	runTransactions := func() {
		for index, tenant := range tenants {
			expected := []string{"0 100 auditor 0 I", "1 500 app 1 I"}[index]
			tenant.expect(fmt.Sprintf(`BEGIN; SET LOCAL app.region = %d; SET LOCAL statement_timeout = '1h'; SELECT select_tenant('%[1]d');
				SELECT sum_totals(), current_user, current_setting('app.region'); COMMIT`, index), expected)
		}
	}
	runTransactions()
	openedCount := f.getMetric(t, "opened_connections_total")
	for range 3 {
		runTransactions()
	}
	if actual := f.getMetric(t, "opened_connections_total"); actual != openedCount {
		t.Errorf("the tenants have opened %d further connections", actual-openedCount)
	}

	// The constant 'now' shows when the function was analyzed.
	const read = "BEGIN; SET LOCAL app.region = 1; SET LOCAL ROLE auditor; SET LOCAL search_path = public; SELECT get_planning_time(); COMMIT"
	f.ExecPrimary(t, `CREATE FUNCTION get_planning_time() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'now'::timestamp::time; END$$`)
	f.WaitUntilCaughtUp(t)
	plannedAt := tenants[0].queryValue(read)
	if actual := tenants[1].queryValue(read); actual != plannedAt {
		t.Errorf("the tenants have plans of %s and of %s", plannedAt, actual)
	}
}

func testNativeCodeKeepsBackend(t *testing.T, f *fleet) {
	first, second := f.connect(t), f.connect(t)
	backend := first.queryValue("SELECT set_limit(0.3), pg_backend_pid()")
	if other := second.queryValue("SELECT pg_backend_pid()"); other == backend {
		t.Error("another client has got a backend that has run a volatile function in C")
	}
}

func testUnusualSettingsFollow(t *testing.T, f *fleet) {
	longName := strings.Repeat("a", 40) + "." + strings.Repeat("b", 70)
	for _, test := range []struct{ command, query, expected string }{
		{"SET session.user_id = 1", "SELECT current_setting('session.user_id', true)", "1"},
		{"SET local.user_id = 1", "SELECT current_setting('local.user_id', true)", "1"},
		{"SET " + longName + " = 1", "SELECT current_setting('" + longName[:104] + "', true)", "1"},
		{"TABLE tenant_view", "SELECT current_setting('app.clause', true) IS NOT NULL", "t"},
		{"TABLE strict_search", "SELECT show_limit()", "0.9"},
		{"DO $$BEGIN SET app.inline = 1; END$$", "SELECT current_setting('app.inline', true)", "1"},
		{"SELECT assign_any('app.computed')", "SELECT current_setting('app.computed', true)", "1"},
		{"SELECT evaluate('SELECT call_' || 'as_tenant()')", "SELECT current_setting('app.clause', true) IS NOT NULL", "t"},
		{"BEGIN; SET LOCAL pg_trgm.similarity_threshold = 0.9; COMMIT", "SELECT show_limit()", "0.3"},
		{"SELECT show_limit(); SET pg_trgm.similarity_threshold = 0.57142856", "SELECT 'abcd' % 'abcde'", "t"},
		{"SELECT set_config('search_path', 'North,\"public\"', false)", "SHOW search_path", `North,"public"`},
	} {
		owner, other := f.connect(t), f.connect(t)
		original := f.connectDirectly(t).query(test.query)
		owner.queryValue(test.command)
		for range 2 {
			other.expect(test.query, original)
			owner.expect(test.query, test.expected+" I")
		}
		owner.disconnect()
		other.disconnect()
	}
}

func testSeedPins(t *testing.T, f *fleet) {
	expected := f.connectDirectly(t).queryValue("SELECT FROM setseed(0.5); SELECT random()")
	for _, command := range []string{"SELECT shuffle()", "SELECT перемешать()", "TABLE seeding", "SELECT set_config('SEED', '0.5', false)",
		"SELECT evaluate('SELECT set' || 'seed(0.5)')", "SELECT evaluate('SELECT shuf' || 'fle()')"} {
		owner := f.connect(t)
		owner.queryValue(command)
		if count := f.GetRouterStatus(t, 0).PinnedClients; count != 1 {
			t.Errorf("%s: %d clients are pinned", command, count)
		}
		owner.expect("SELECT random()", expected+" I")
		owner.disconnect()
	}
}

func testClosedCursorEndsPin(t *testing.T, f *fleet) {
	const declare = "DECLARE held CURSOR WITH HOLD FOR TABLE item"
	c := f.connect(t)
	for _, commands := range [][]string{{declare, "CLOSE held"}, {declare, "CLOSE ALL"}, {declare, "DISCARD ALL"}, {"BEGIN; " + declare, "ROLLBACK"}} {
		c.query(commands[0])
		c.expect(commands[1], "I")
		if count := f.GetRouterStatus(t, 0).PinnedClients; count != 0 {
			t.Errorf("%q: %d clients are pinned", commands, count)
		}
	}
}

func testListFollowsWithoutSetConfig(t *testing.T, f *fleet) {
	f.ExecPrimary(t, "REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC")
	f.WaitUntilCaughtUp(t)
	owner, other := f.connect(t), f.connect(t)
	owner.queryValue(`SET search_path = "$user", "a ""b"", ü", public`)
	other.expect("SHOW search_path", `"$user", public I`)
	owner.expect("SHOW search_path", `"$user", "a ""b"", ü", public I`)
}

// connectDirectly logs in to the primary as the router's clients do.
func (f *fleet) connectDirectly(t *testing.T) *client {
	t.Helper()
	config := f.ConnectPrimary(t).Config().Config.Copy()
	config.User, config.Password = "app", "secret"
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Conn().Close() })
	return &client{t: t, conn: conn}
}

func testNewRoleFollowsToLaggingReplica(t *testing.T, f *fleet) {
	c := f.connect(t, "options=-c slipstream.max_staleness=off")
	f.relayLinks[1].cut()
	defer f.relayLinks[1].heal()
	f.ExecPrimary(t, "CREATE ROLE newcomer ROLE app")
	other := f.connect(t)
	pgtest.WaitUntil(t, "the first replica has the role", func() bool { return other.query("SELECT 1 FROM pg_roles WHERE rolname = 'newcomer'") == "1 I" })
	c.expect("SET ROLE newcomer", "I")
	f.routerLinks[1].heal()
	f.waitForRoute(t, 1, admin.RouteServing, admin.RouteStale)
	f.routerLinks[0].refuse()
	f.waitForRoute(t, 0, admin.RouteUnreachable)
	c.sendQuery("SELECT current_user")
	pgtest.WaitUntil(t, "the client waits for the second replica", func() bool { return f.GetRouterStatus(t, 0).Replicas[1].ActiveConnections == 1 })
	f.relayLinks[1].heal()
	c.expectResponse("the read on the lagging replica", "newcomer I")
}
