package router

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const routineFixture = `
	CREATE EXTENSION pg_trgm;
	CREATE FUNCTION assign(name text, value text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN set_config(name, value, false); END';
	CREATE FUNCTION assign_region() RETURNS void LANGUAGE plpgsql AS $$BEGIN SET app.region = 'north'; END$$;
	CREATE FUNCTION evaluate(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
	CREATE TABLE script AS SELECT 1 AS id, 'SET app.hidden = 1' AS sql;
	INSERT INTO script VALUES (2, E'SELECT 1; set\nsession "App".Other to 2'), (3, 'SET /* = */ app . spaced = 3'), (4, 'SET work_mem = 77');
	CREATE SCHEMA tenant;
	CREATE TABLE tenant.secret AS SELECT 7 AS id;
	CREATE ROLE entry LOGIN NOINHERIT PASSWORD 'secret' IN ROLE auditor;
	GRANT USAGE ON SCHEMA tenant TO auditor;
	GRANT SELECT ON tenant.secret TO auditor;
	ALTER TABLE script ADD PRIMARY KEY (id);
	GRANT SELECT ON script TO PUBLIC;`

// TestSessionStateFollowsTheClient has one connection for each replica, so all clients of a test take turns on it.
func TestSessionStateFollowsTheClient(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{Fixture: routineFixture}, "--pool-size", "1").runInOrder(t,
		namedTest{"settings", testSettingsFollow}, namedTest{"transactions", testOnlyCommittedSettingsFollow},
		namedTest{"statements", testStatementsFollow}, namedTest{"unnamed statement", testUnnamedStatementFollows},
		namedTest{"statement types", testStatementKeepsItsTypes}, namedTest{"statement settings", testStatementKeepsItsSettings},
		namedTest{"pinning", testPinning}, namedTest{"computed SQL", testComputedSQLLeaksNothing},
		namedTest{"new role", testNewRoleFollowsToLaggingReplica},
		namedTest{"role defaults", testNewSessionGetsNewDefaults}, namedTest{"large messages", testLargeMessages},
		namedTest{"cached types", testCachedTypes}, namedTest{"replaced type", testStatementNoticesReplacedType},
		namedTest{"local types", testLocalTypesEndSession}, namedTest{"full pool", testFullPool})
}

func testSettingsFollow(t *testing.T, f *fleet) {
	for _, test := range []struct{ command, query, expected string }{
		{"SET work_mem = '7MB'", "SHOW work_mem", "7MB"},
		{"SET TIME ZONE 'Asia/Tokyo'", "SELECT '2020-01-01 00:00+00'::timestamptz", "2020-01-01 09:00:00+09"},
		{`SET search_path = "a, b", public`, "SHOW search_path", `"a, b", public`},
		{"SET ROLE auditor", "SELECT current_user", "auditor"},
		{"SET slipstream.max_staleness = '90s'", "SHOW slipstream.max_staleness", "90s"},
		{`SET app.tenant = 'ü''\'`, "SELECT current_setting('app.tenant', true)", `ü'\`},
		{"SELECT set_config('app.' || 'computed', name, false) FROM item WHERE id = 3", "SELECT current_setting('app.computed', true)",
			"item 3"},
		{"SELECT assign('app.argument', 'x')", "SELECT current_setting('app.argument', true)", "x"},
		{"SELECT assign_region()", "SELECT current_setting('app.region', true)", "north"},
		{"SELECT FROM script, evaluate(sql) WHERE id = 1", "SELECT current_setting('app.hidden', true)", "1"},
		{"SELECT FROM script, evaluate(sql) WHERE id = 2", "SELECT current_setting('app.other', true)", "2"},
		{"SELECT FROM script, evaluate(sql) WHERE id = 4", "SHOW work_mem", "77kB"},
		{"SELECT set_limit(0.75)", "SELECT show_limit()", "0.75"},
		{"BEGIN; SET LOCAL app.local = 1; COMMIT", "SELECT current_setting('app.local', true) IS NOT NULL", "t"},
		{"SET app.text = 'é'; SET client_encoding = LATIN1", "SELECT current_setting('app.text', true)", "\xe9"},
	} {
		f.useOnly(t, 0)
		owner, other := f.connect(t), f.connect(t)
		original := other.query(test.query)
		if response := owner.query(test.command); strings.Contains(response, "!") {
			t.Fatalf("%s: %s", test.command, owner.lastError)
		}
		for replica := range 2 {
			f.useOnly(t, replica)
			other.expect(test.query, original)
			owner.expect(test.query, test.expected+" I")
		}
		other.expect(test.query, original)
	}
}

func testOnlyCommittedSettingsFollow(t *testing.T, f *fleet) {
	owner, other := f.connect(t), f.connect(t)
	owner.expect("SET work_mem = '5MB'; SET ROLE auditor", "I")
	owner.expect("BEGIN; SET work_mem = '6MB'; RESET ROLE; ROLLBACK", "I")
	owner.expect("SET work_mem = '7MB'; SELECT 1 / 0", "!22012 I")
	other.expect("SELECT current_user", "app I")
	owner.expect("SELECT current_setting('work_mem'), current_user", "5MB auditor I")
	owner.expect("DISCARD ALL", "I")
	other.expect("SET work_mem = '8MB'", "I")
	owner.expect("SELECT current_setting('work_mem'), current_user", "4MB app I")
}

func testStatementsFollow(t *testing.T, f *fleet) {
	f.ExecPrimary(t, "CREATE TABLE dropped (id int PRIMARY KEY); GRANT SELECT ON dropped TO app")
	f.WaitUntilCaughtUp(t)
	first, second := f.connect(t), f.connect(t)
	first.prepare("shared", "SELECT 'first'")
	first.prepare("own", "SELECT name FROM item WHERE id = 1")
	first.prepare("invalid", "TABLE dropped")
	first.expect("PREPARE by_id (int) AS SELECT name FROM item WHERE id = $1", "I")
	second.prepare("shared", "SELECT 'second'")
	f.ExecPrimary(t, "DROP TABLE dropped")
	f.WaitUntilCaughtUp(t)
	for replica := range 2 {
		f.useOnly(t, replica)
		first.expectExecution("shared", "first I")
		second.expectExecution("shared", "second I")
		first.expect("EXECUTE by_id (2); EXECUTE own", "item 2 item 1 I")
		second.expectExecution("own", "!26000 I")
		second.expect("SELECT name FROM pg_prepared_statements WHERE name !~ '^slipstream'", "shared I")
		first.send(&pgproto3.Parse{Name: "own", Query: "SELECT 1"}, &pgproto3.Sync{})
		first.expectResponse("a duplicate name", "!42P05 I")
	}
	first.expect("DEALLOCATE own", "I")
	second.expect("DEALLOCATE ALL", "I")
	first.expectExecution("own", "!26000 I")
	second.expectExecution("shared", "!26000 I")
	first.expectExecution("shared", "first I")
}

// testStatementKeepsItsTypes guards the drivers that decode results by the types that they were told at first.
func testStatementKeepsItsTypes(t *testing.T, f *fleet) {
	f.ExecPrimary(t, "CREATE TABLE altered (id int PRIMARY KEY, value int); INSERT INTO altered VALUES (1, 2);"+
		"GRANT SELECT ON altered TO app")
	f.WaitUntilCaughtUp(t)
	earlier, later := f.connect(t), f.connect(t)
	earlier.prepare("read", "SELECT value FROM altered")
	earlier.prepare("unaffected", "SELECT id FROM altered")
	f.ExecPrimary(t, "ALTER TABLE altered ALTER value TYPE real")
	f.WaitUntilCaughtUp(t)
	later.prepare("read", "SELECT value FROM altered")
	earlier.expectExecution("read", "!0A000 I")
	earlier.expectExecution("unaffected", "1 I")
	later.expectExecution("read", "2 I")
	earlier.expect("DEALLOCATE read", "I")
	earlier.prepare("read", "SELECT value FROM altered")
	earlier.expectExecution("read", "2 I")
}

// testStatementKeepsItsSettings covers the constants and names that PostgreSQL resolves when it prepares a statement.
func testStatementKeepsItsSettings(t *testing.T, f *fleet) {
	const sql = "SELECT extract(epoch FROM '1970-01-02'::timestamptz)::int"
	east, west, local, tenant := f.connect(t), f.connect(t), f.connect(t), f.connect(t, "user=entry")
	east.query("SET TIME ZONE 9")
	west.query("SET TIME ZONE -1")
	local.query("SET TIME ZONE -1")
	east.prepare("midnight", sql)
	west.prepare("midnight", sql)
	local.query("BEGIN; SET LOCAL TIME ZONE 0")
	local.send(&pgproto3.Parse{Name: "midnight", Query: sql}, &pgproto3.Sync{})
	local.expectResponse("Parse", "parsed T")
	local.query("COMMIT")
	east.query("SET standard_conforming_strings = off")
	east.expect(`PREPARE escaped AS SELECT length('\t')`, "I")
	east.query("RESET standard_conforming_strings")
	const begin = "BEGIN; SET LOCAL ROLE auditor; SET LOCAL search_path = tenant; "
	tenant.expect(begin+"PREPARE read AS TABLE secret; COMMIT", "I")
	for replica := range 2 {
		f.useOnly(t, replica)
		east.expectExecution("midnight", "54000 I")
		west.expectExecution("midnight", "90000 I")
		local.expectExecution("midnight", "86400 I")
		local.expect("SELECT extract(timezone_hour FROM now())", "-1 I")
		east.expect("EXECUTE escaped", "1 I")
		tenant.expect("SELECT current_user, current_schema", "entry public I")
		tenant.expect(begin+"EXECUTE read; COMMIT", "7 I")
	}

	// PostgreSQL resolves the constants again after an invalidation.
	first, second := f.connect(t), f.connect(t)
	first.prepare("midnight", sql)
	second.prepare("midnight", sql)
	expected := first.query("EXECUTE midnight")
	for _, scope := range []string{"LOCAL", "SESSION"} {
		second.query("BEGIN; SET " + scope + " TIME ZONE 9; DISCARD PLANS; EXECUTE midnight; COMMIT")
		first.expect("EXECUTE midnight", expected)
	}
}

func testUnnamedStatementFollows(t *testing.T, f *fleet) {
	first, second, third := f.connect(t), f.connect(t), f.connect(t)
	first.prepare("", "SELECT 'first'")
	second.prepare("", "SELECT 'second'")
	for replica := range 2 {
		f.useOnly(t, replica)
		first.expectExecution("", "first I")
		first.expectExecution("", "first I")
		third.expectExecution("", "!26000 I")
		second.expectExecution("", "second I")
	}
	first.expect("SELECT 1", "1 I")
	second.expectExecution("", "second I")
	first.expectExecution("", "!26000 I")
}

func testPinning(t *testing.T, f *fleet) {
	released := f.connect(t)
	released.expect("DECLARE held CURSOR WITH HOLD FOR SELECT id FROM item ORDER BY id", "I")
	released.expect("FETCH 2 FROM held", "1 2 I")
	released.expect("FETCH 1 FROM held; CLOSE held; SELECT pg_backend_pid() > 0", "3 t I")
	f.useOnly(t, 1)
	released.expect("SELECT 1", "1 I")

	for _, command := range []string{
		"DECLARE held CURSOR WITH HOLD FOR TABLE item", "SELECT FROM setseed(0.5)", "DO $$BEGIN SET app.größe = 1; END$$",
		"SELECT FROM evaluate('SET app.größe = 1')", "DO $$BEGIN EXECUTE 'PREPARE inner_statement AS SELECT 1'; END$$",
		"SELECT FROM script, evaluate(sql) WHERE id = 3", "SELECT FROM evaluate('PREP' || 'ARE inner_statement AS SELECT 1')",
	} {
		f.useOnly(t, 0)
		pinned := f.connect(t)
		pinned.expect(command, "I")
		pinned.expect("SELECT 1", "1 I")
		pgtest.WaitUntil(t, "the status counts the pinned client", func() bool { return f.GetRouterStatus(t, 0).PinnedClients == 1 })
		f.useOnly(t, 1)
		pinned.expect("SELECT 1", "!57P01 closed")
	}
}

func testComputedSQLLeaksNothing(t *testing.T, f *fleet) {
	owner, other := f.connect(t), f.connect(t)
	owner.expect("SELECT FROM script, evaluate(sql) WHERE id = 1", "I")
	owner.expect("SHOW app.hidden", "1 I")
	other.expect("SELECT current_setting('app.hidden', true)", "NULL I")
}

func testNewSessionGetsNewDefaults(t *testing.T, f *fleet) {
	earlier := f.connect(t)
	f.ExecPrimary(t, "ALTER ROLE app SET lock_timeout = '77s'")
	f.WaitUntilCaughtUp(t)
	later := f.connect(t)
	earlier.expect("SELECT 1", "1 I")
	later.expect("SHOW lock_timeout", "77s I")
}

func testFullPool(t *testing.T, f *fleet) {
	holder, waiter := f.connect(t), f.connect(t)
	holder.expect("DECLARE held CURSOR WITH HOLD FOR TABLE item", "I")
	waitUntilQueued := func() {
		waiter.sendQuery("SELECT inet_server_port()")
		pgtest.WaitUntil(t, "the client waits", func() bool { return f.GetRouterStatus(t, 0).Replicas[0].WaitingClients == 1 })
	}
	waitUntilQueued()
	waiter.cancel()
	waiter.expectResponse("a canceled wait for a connection", "!57014 I")
	waitUntilQueued()
	f.addRoute(t, 1)
	waiter.expectResponse("a wait while another replica is free", f.getPort(1)+" I")
	holder.expect("FETCH 1 FROM held", "1 item 1 I")
}

// testLargeMessages exceeds each buffer of the router in both directions.
func testLargeMessages(t *testing.T, f *fleet) {
	c, value := f.connect(t), strings.Repeat("x", 3<<20)
	c.expect("SELECT '"+value+"'", value+" I")
	c.expect("DO $$BEGIN RAISE EXCEPTION '%', repeat('x', 300000); END$$", "!P0001 I")

	const count = 3000
	var messages []pgproto3.FrontendMessage
	for range count {
		messages = append(messages, &pgproto3.Bind{Parameters: [][]byte{[]byte(value[:1000])}}, &pgproto3.Execute{})
	}
	c.prepare("", "SELECT $1::text")
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		c.send(append(messages, &pgproto3.Sync{})...)
	}()
	c.expectResponse("a long pipeline", strings.Repeat(value[:1000]+" ", count)+"I")
	<-sent

	c.send(&pgproto3.Parse{Query: "SELECT 1 / 0"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Query{String: "SELECT 1"},
		&pgproto3.Sync{})
	c.expectResponse("a query that follows an error without Sync", "parsed !22012 I")
	c.send(&pgproto3.Query{String: "SELECT '" + strings.Repeat("x", 17<<20) + "'"})
	if response := strings.Join(c.receive(unlimited), " "); !strings.HasSuffix(response, "closed") {
		t.Errorf("a message above the limit got %.100q", response)
	}
}
