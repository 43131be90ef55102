package router

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const writeFixture = `
	GRANT ALL ON counter, item TO app;
	GRANT ALL ON SCHEMA public TO app;
	CREATE TABLE event (id serial PRIMARY KEY, name text);
	CREATE UNLOGGED TABLE unreplicated AS SELECT 7 AS value;
	GRANT ALL ON event, event_id_seq, unreplicated TO app;
	CREATE FUNCTION add_event(name text) RETURNS int LANGUAGE sql AS 'INSERT INTO event (name) VALUES (name) RETURNING 1';
	CREATE FUNCTION add_dynamically(name text) RETURNS int LANGUAGE plpgsql AS
		'BEGIN EXECUTE ''INSERT INTO event (name) VALUES ($1)'' USING name; RETURN 1; END';
	CREATE FUNCTION add_quietly() RETURNS int LANGUAGE plpgsql AS
		'BEGIN RETURN add_dynamically(''quiet''); EXCEPTION WHEN OTHERS THEN RETURN 0; END';
	CREATE FUNCTION notify_quietly() RETURNS int LANGUAGE plpgsql AS
		$$BEGIN PERFORM pg_notify('news', 'a'); RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END$$;
	CREATE FUNCTION store_quietly() RETURNS int LANGUAGE plpgsql AS
		$$BEGIN PERFORM lo_from_bytea(0, 'a'); RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END$$;
	CREATE FUNCTION empty_table(name text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE ''TRUNCATE '' || name; RETURN 1; END';
	CREATE FUNCTION parse_number(digits text) RETURNS int LANGUAGE plpgsql AS
		'BEGIN RETURN digits::int; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
	CREATE FUNCTION log_in(tenant text) RETURNS text LANGUAGE sql AS
		'SELECT add_event(tenant); SELECT set_config(''app.tenant'', tenant, false)';
	CREATE TABLE setting (name text PRIMARY KEY, value text);
	GRANT ALL ON setting TO app;
	CREATE FUNCTION apply_setting() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF NEW.name = 'tenant' THEN PERFORM set_config('app.from_trigger', NEW.value, false);
		ELSIF NEW.name = 'path' THEN SET search_path = 'from_trigger';
		ELSE PERFORM pg_advisory_lock(2); END IF;
		RETURN NEW; END$$;
	CREATE TRIGGER apply_setting AFTER INSERT ON setting FOR EACH ROW EXECUTE FUNCTION apply_setting();
	CREATE FUNCTION assign(name text) RETURNS text LANGUAGE sql AS 'SELECT set_config(''computed.'' || name, name, false)';`

// onReplica is a read whose result tells where it has run.
const onReplica = "SELECT current_setting('slipstream_gateway.is_routed', true) IS NOT NULL"

func TestWrites(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, Fixture: writeFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleRouter {
			config.PrimaryDSN = strings.Replace(config.PrimaryDSN, "sslmode=disable", "sslmode=prefer", 1)
		}
	}}, "--primary-pool-size", "3")
	f.runInOrder(t,
		namedTest{"destinations", testDestinations},
		namedTest{"own writes", testOwnWrites},
		namedTest{"settings", testSettingsFollowWrites},
		namedTest{"statements", testStatementsFollowWrites},
		namedTest{"statements with the position", testPositionStatementSurvivesWrites},
		namedTest{"statements of a locked table", testWriteBesideLockedTableOfAStatement},
		namedTest{"pins", testPinsToPrimary},
		namedTest{"notifications", testNotifications},
		namedTest{"copy", testCopyFrom},
		namedTest{"pipelines", testWritePipelines},
		namedTest{"shared connections", testSharedPrimaryConnections},
		namedTest{"statements of a transaction", testStatementOutlivesItsTransaction},
		namedTest{"interpreters", testInterpreterKeepsItsConnection},
		namedTest{"generated sessions", testRouterAnswersLikeThePrimary},
		namedTest{"cancel and loss", testCancelAndLossOnPrimary},
		namedTest{"OIDs of types", testWriterAvoidsLocalTypes},
		namedTest{"logins", testPrimaryLogins},
		namedTest{"TLS and MD5", testTLSAndMD5OnPrimary},
	)
}

func testDestinations(t *testing.T, f *fleet) {
	c := f.connect(t)
	if value := c.conn.ParameterStatus("in_hot_standby") + c.conn.ParameterStatus("default_transaction_read_only"); value != "offoff" {
		t.Errorf("a driver would take the router for a standby: %q", value)
	}
	c.expect(onReplica, "t I")
	c.expect("BEGIN", "T")
	c.expect(onReplica+", session_user, current_user", "f app app T")
	c.expect("COMMIT", "I")
	c.expect("BEGIN READ ONLY", "T")
	c.expect(onReplica, "t T")
	c.expect("DELETE FROM event", "!25006 E")
	c.expect("ROLLBACK", "I")
	c.expect("SHOW transaction_isolation", "read committed I")
	c.expect(onReplica+", add_dynamically('function')", "f 1 I")
	for _, name := range []string{"add_quietly", "notify_quietly", "store_quietly"} {
		c.expect("SELECT "+name+"()", "1 I")
	}
	c.expect(onReplica+", parse_number('x')", "t 0 I")
	c.expect(onReplica+", value FROM unreplicated", "f 7 I")
	c.expect(onReplica+", pg_try_advisory_xact_lock(1), xmin IS NOT NULL FROM counter", "f t t I")
	c.expect(onReplica+" FROM counter FOR SHARE", "f I")
	c.expect(onReplica+", string_agg(name, ',' ORDER BY id) FROM event", "t function,quiet I")
	c.expect(onReplica+", last_value FROM event_id_seq", "f 2 I")
	c.expect("INSERT INTO event VALUES (1)", "!23505 I")
	c.expect("SELECT FROM missing", "!42P01 I")
	c.expect("CREATE TABLE created AS SELECT 5 AS value", "I")
	c.expect("DROP TABLE created; "+onReplica, "f I")
	c.expect(onReplica, "t I")

	// The router has not read this function's source yet.
	f.ExecPrimary(t, `CREATE FUNCTION try_update() RETURNS int LANGUAGE plpgsql AS
		'BEGIN UPDATE counter SET value = 0; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END'`)
	f.WaitUntilCaughtUp(t)
	f.connect(t).expect("SELECT try_update()", "1 I")

	// Neither a function whose source shows a write needs a replica, nor a request that reads no data.
	f.routerLinks[0].refuse()
	f.waitForRoute(t, 0, admin.RouteUnreachable)
	c.expect("SELECT add_event('direct')", "1 I")
	c.expect("SELECT empty_table('setting')", "1 I")
	c.expect("-- ping", "I")
	c.expect("SELECT 1", "1 I")
	c.expect("SET app.a = 'kept'", "I")
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := pgconn.Connect(ctx, f.getDSN())
	testsupport.ExpectKnownIssue(t, "A login at a router needs a replica", "timeout", err)
	f.addRoute(t, 0)
	c.expect(onReplica+", current_setting('app.a')", "t kept I")
}

func testOwnWrites(t *testing.T, f *fleet) {
	f.addRoute(t, 1)
	c := f.connect(t)
	for value := range 50 {
		c.expect(fmt.Sprintf("UPDATE counter SET value = %d", value), "I")
		c.expect(onReplica+", value FROM counter", fmt.Sprintf("t %d I", value))
	}
	// The read waits for the write, although the replica is fresh enough for the session.
	f.useOnly(t, 0)
	c.expect("SET slipstream.max_staleness = off", "I")
	f.relayLinks[0].cut()
	c.expect("BEGIN; UPDATE counter SET value = -1; COMMIT", "I")
	c.expect("SET work_mem = '5MB'", "I") // It does not wait.
	c.sendQuery("SELECT value FROM counter")
	f.connect(t, "options=-c slipstream.max_staleness=off").expect("SELECT value FROM counter", "49 I")
	f.relayLinks[0].heal()
	c.expectResponse("the read after the write", "-1 I")

	// So does a read on a connection that follows the write.
	f.relayLinks[0].cut()
	c.expect("UPDATE counter SET value = -2", "I")
	later := f.connect(t)
	later.sendQuery("SELECT value FROM counter")
	f.connect(t, "options=-c slipstream.max_staleness=off").expect("SELECT value FROM counter", "-1 I")
	f.relayLinks[0].heal()
	later.expectResponse("the read on a later connection", "-2 I")
}

func testSettingsFollowWrites(t *testing.T, f *fleet) {
	const read = onReplica + ", current_setting('app.a', true), current_setting('app.tenant', true), current_setting('work_mem'), current_user"
	c := f.connect(t)
	c.expect("SET app.a = 'é''1'; SET work_mem = '5MB'; SET TIME ZONE 'Asia/Tokyo'", "TimeZone=Asia/Tokyo I")
	c.expect("BEGIN; "+read+"; SET app.a = 2; RESET work_mem; SET slipstream.max_staleness = '3min'; COMMIT", "f é'1 NULL 5MB app I")
	c.expect(read, "t 2 NULL 4MB app I")
	c.expect("SHOW slipstream.max_staleness", "3min I")
	c.expect("BEGIN; SET app.a = 3; ROLLBACK", "I")
	c.expect("SELECT log_in('north')", "north I")
	c.expect("BEGIN; SET ROLE auditor; COMMIT", "I")
	c.expect(read, "t 2 north 4MB auditor I")
	c.expect("DELETE FROM event", "!42501 I")
	// Without the query, the primary would run the SET while the replica lags, and report the value one request earlier.
	c.expect("RESET ROLE; SET default_transaction_read_only = on; "+onReplica, "t I")
	c.expect("DELETE FROM event", "!25006 default_transaction_read_only=on I")
	c.expect(onReplica, "t default_transaction_read_only=off I")

	// A trigger changes the session after plain writes.
	plain := f.connect(t)
	for _, test := range []struct{ row, expected string }{
		{"'tenant', 'south'", `t south "$user", public I`}, {"'path', ''", "t south from_trigger I"}, {"'lock', ''", "f south from_trigger I"},
	} {
		for range 3 {
			plain.expect("UPDATE public.counter SET value = 0", "I")
			plain.expect(onReplica, "t I")
		}
		plain.query("INSERT INTO public.setting VALUES (" + test.row + ")")
		plain.expect(onReplica+", current_setting('app.from_trigger'), current_setting('search_path')", test.expected)
	}

	f.ExecPrimary(t, "CREATE VIEW assigning AS SELECT set_config('app.from_view', 'west', false); GRANT SELECT ON assigning TO app")
	viewer := f.connect(t)
	viewer.expect("BEGIN; TABLE assigning; COMMIT", "west I")
	viewer.expect(onReplica+", current_setting('app.from_view', true)", "t west I")

	// The name of this setting is in no text.
	computed := f.connect(t)
	computed.expect("BEGIN; SELECT assign('x'); COMMIT", "x I")
	computed.expect(onReplica+", current_setting('computed.x')", "f x I")
}

func testStatementsFollowWrites(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.prepare("read", onReplica)
	c.prepare("write", "UPDATE counter SET value = 5 RETURNING value")
	c.prepare("hidden", "SELECT add_dynamically('prepared')")
	c.expectExecution("write", "5 I")
	c.expectExecution("hidden", "1 I")
	c.expect("BEGIN", "T")
	c.expectExecution("read", "f T")
	c.send(&pgproto3.Parse{Name: "later", Query: onReplica + ", value FROM counter"}, &pgproto3.Sync{})
	c.expectResponse("Parse", "parsed T")
	c.expect("UPDATE counter SET value = value + 1; PREPARE by_sql AS "+onReplica+"; DEALLOCATE read; COMMIT", "I")
	c.expectExecution("later", "t 6 I")
	c.expect("EXECUTE by_sql", "t I")
	c.expectExecution("read", "!26000 I")
	c.prepare("", "UPDATE counter SET value = value + 1 RETURNING value")
	c.expectExecution("later", "t 6 I")
	c.expectExecution("", "7 I")

	// A READ ONLY transaction knows the statements that write.
	c.prepare("closed", "DELETE FROM event")
	c.prepare("deallocated", "DELETE FROM event")
	c.expect("BEGIN READ ONLY; "+onReplica, "t T")
	c.send(&pgproto3.Close{ObjectType: 'S', Name: "closed"}, &pgproto3.Query{String: "DEALLOCATE deallocated"})
	c.expectResponse("the removal of two statements", "T")
	c.expectExecution("write", "!25006 E")
	c.expect("ROLLBACK", "I")
	c.prepare("closed", "DELETE FROM event")
	c.prepare("deallocated", "DELETE FROM event")

	// Another connection to the primary gets them, except the one whose result has changed.
	f.ExecPrimary(t, "CREATE TABLE changing (value int PRIMARY KEY); GRANT ALL ON changing TO app")
	c.prepare("changed", "INSERT INTO changing VALUES (1) RETURNING value")
	c.expect(onReplica, "t I")
	f.terminateOnPrimary(t, c)
	f.ExecPrimary(t, "ALTER TABLE changing ALTER value TYPE real")
	c.expectExecution("write", "5 I")
	c.expectExecution("changed", "!0A000 I")
	c.expect("BEGIN; EXECUTE by_sql; SELECT value FROM counter; COMMIT", "f 5 I")
	c.expect("DEALLOCATE ALL", "I")
	c.expectExecution("write", "!26000 I")
	c.expectExecution("later", "!26000 I")
}

func (f *fleet) terminateOnPrimary(t *testing.T, c *client) {
	t.Helper()
	if count := pgtest.QueryValue[int](t, f.ConnectPrimary(t),
		"SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE application_name = $1", c.name); count == 0 {
		t.Fatal("the client has no backend on the primary")
	}
}

func testPinsToPrimary(t *testing.T, f *fleet) {
	c := f.connect(t)
	for _, test := range []struct{ create, read, expected, remove string }{
		{"CREATE TEMP TABLE counter AS SELECT 'temporary' AS value", "SELECT value FROM counter", "temporary I", "DROP TABLE counter"},
		{"DECLARE c CURSOR WITH HOLD FOR SELECT 3", "UPDATE counter SET value = 0; FETCH c", "3 I", "CLOSE c"},
		{"DO 'BEGIN PERFORM pg_advisory_lock(1); END'", onReplica, "f I", "DO 'BEGIN PERFORM pg_advisory_unlock(1); END'"},
	} {
		c.expect(test.create, "I")
		c.expect(onReplica, "f I")
		c.expect(test.read, test.expected)
		c.expect(test.remove, "I")
		pgtest.WaitUntil(t, "the session reads from a replica again", func() bool { return c.query(onReplica) == "t I" })
	}
	id := strings.Fields(c.query("INSERT INTO event DEFAULT VALUES RETURNING id"))[0]
	c.expect(onReplica, "t I")
	c.expect("SELECT lastval(), currval('event_id_seq')", id+" "+id+" I")
	c.expect(onReplica, "t I")

	c.expect("CREATE TEMP TABLE lost ()", "I")
	pgtest.WaitUntil(t, "the session is pinned", func() bool { return f.GetRouterStatus(t, 0).PinnedClients == 1 })
	f.terminateOnPrimary(t, c)
	c.expectResponse("the end of a pinned session's backend", "!57P01 closed")
}

func testNotifications(t *testing.T, f *fleet) {
	listener, sender := clustertest.Connect(t, f.getDSN()), f.connect(t)
	_, err := listener.Exec(t.Context(), "LISTEN news")
	testsupport.RequireNoError(t, err)
	for _, payload := range []string{"first", "second"} {
		sender.expect("NOTIFY news, '"+payload+"'", "I")
		notification, err := listener.WaitForNotification(t.Context())
		if testsupport.RequireNoError(t, err); notification.Payload != payload {
			t.Errorf("got the notification %q, expected %q", notification.Payload, payload)
		}
	}
}

func testCopyFrom(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect(`CREATE TABLE copied (value int PRIMARY KEY);
		CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''%'', repeat(''x'', 500); RETURN NEW; END';
		CREATE TRIGGER announce BEFORE INSERT ON copied FOR EACH ROW EXECUTE FUNCTION announce()`, "I")
	var rows strings.Builder
	for value := range 20_000 {
		fmt.Fprintf(&rows, "%200d\n", value)
	}
	// The notices and the rows both exceed the sockets' buffers.
	_, err := c.conn.CopyFrom(t.Context(), strings.NewReader(rows.String()), "COPY copied FROM STDIN")
	testsupport.RequireNoError(t, err)
	if _, err = c.conn.CopyFrom(t.Context(), strings.NewReader("x\n"+rows.String()), "COPY copied FROM STDIN"); pgtest.GetSQLState(err) != "22P02" {
		t.Errorf("a COPY with a bad row returned %v", err)
	}
	start := []pgproto3.FrontendMessage{&pgproto3.Parse{Query: "COPY copied FROM STDIN"}, &pgproto3.Bind{}, &pgproto3.Execute{}}
	for _, test := range []struct {
		rest     []pgproto3.FrontendMessage
		expected string
	}{
		{[]pgproto3.FrontendMessage{&pgproto3.Sync{}, &pgproto3.CopyData{Data: []byte("-1\n")}, &pgproto3.CopyDone{}, &pgproto3.Sync{}}, "parsed I"},
		{[]pgproto3.FrontendMessage{&pgproto3.CopyData{Data: []byte("-2\n")}, &pgproto3.CopyDone{}, &pgproto3.Sync{}}, "parsed I"},
		{[]pgproto3.FrontendMessage{&pgproto3.Sync{}, &pgproto3.CopyData{Data: []byte("-3\n")}, &pgproto3.CopyFail{}, &pgproto3.Sync{}}, "parsed !57014 I"},
	} {
		c.send(append(start, test.rest...)...)
		c.expectResponse("COPY in the extended protocol", test.expected)
	}
	c.expect(onReplica+", count(*), min(value) FROM copied", "t 20002 -2 I")
}

func testWritePipelines(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("TRUNCATE event", "I")
	execute := func(sql string) []pgproto3.FrontendMessage {
		return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Execute{}}
	}
	// The write follows a request that a replica has answered.
	c.send(append(execute("SELECT 'first'"), &pgproto3.Flush{})...)
	if response := strings.Join(c.receive(2), " "); response != "parsed first" {
		t.Fatalf("got %q", response)
	}
	c.send(append(execute("SELECT add_dynamically('flushed')"), &pgproto3.Sync{})...)
	c.expectResponse("the rest of the group", "parsed 1 I")

	for _, test := range []struct{ first, expected string }{{onReplica, "!40001 I"}, {"SELECT 1 / count(*) FROM counter WHERE false", "I"}} {
		c.send(append(execute(test.first), &pgproto3.Flush{})...)
		c.receive(2)
		c.send(append(execute("INSERT INTO event (name) VALUES ('never')"), &pgproto3.Sync{})...)
		c.expectResponse("a write after "+test.first, test.expected)
	}

	// The group is one transaction, and exceeds one request.
	for _, test := range []struct{ last, expected string }{{"SELECT 1 / (random() * 0)::int", "!22012 I"}, {"SELECT 'last'", "last I"}} {
		for range 1000 {
			c.send(execute("INSERT INTO event (name) VALUES ('pipelined')")...)
		}
		c.send(append(execute(test.last), &pgproto3.Sync{})...)
		c.expectResponse("a long pipeline", strings.Repeat("parsed ", 1001)+test.expected)
	}
	c.expect(onReplica+", count(*) FROM event", "t 1001 I")
}

// testSharedPrimaryConnections has more clients than the router has connections to the primary.
func testSharedPrimaryConnections(t *testing.T, f *fleet) {
	const clientCount, roundCount = 8, 25
	f.ExecPrimary(t, "UPDATE counter SET value = 0")
	holders, late := []*client{f.connect(t), f.connect(t), f.connect(t)}, f.connect(t)
	for _, holder := range holders {
		holder.expect("BEGIN", "T")
	}
	late.prepare("write", "UPDATE counter SET value = 0 RETURNING value")
	for _, holder := range holders {
		holder.expect("COMMIT", "I")
	}
	late.expectExecution("write", "0 I")

	var clients sync.WaitGroup
	for index := range clientCount {
		c := f.connect(t)
		setting, role := "NULL", "app"
		if index%2 == 1 {
			setting = fmt.Sprint("tenant", index)
			c.expect("SELECT log_in('"+setting+"')", setting+" I")
		}
		c.prepare("own", fmt.Sprintf("SELECT %d, current_setting('app.tenant', true), current_user, %s", index, "count(*) FROM pg_prepared_statements"))
		if index%4 == 3 {
			role = "auditor"
			c.expect("SET ROLE auditor", "I")
		}
		clients.Go(func() {
			for range roundCount {
				responses := []string{c.query("BEGIN"), c.query("EXECUTE own"), c.query("SET LOCAL ROLE app; UPDATE counter SET value = value + 1; COMMIT"),
					c.query(onReplica)}
				if actual, expected := strings.Join(responses, " "), fmt.Sprintf("T %d %s %s 1 T I t I", index, setting, role); actual != expected {
					t.Errorf("got %q, expected %q (last error: %s)", actual, expected, c.lastError)
					return
				}
			}
		})
	}
	clients.Wait()
	if value := pgtest.QueryValue[int](t, f.ConnectPrimary(t), "SELECT value FROM counter"); value != clientCount*roundCount {
		t.Errorf("%d transactions have added %d", clientCount*roundCount, value)
	}
	if status := f.GetRouterStatus(t, 0).Primary; status.Connections > 3 {
		t.Errorf("the router has %d connections to the primary", status.Connections)
	}
}

// testStatementOutlivesItsTransaction prepares a statement, as drivers do, that is valid only inside its transaction.
func testStatementOutlivesItsTransaction(t *testing.T, f *fleet) {
	const begin = "BEGIN; CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 4 AS value"
	c, others := f.connect(t), []*client{f.connect(t), f.connect(t), f.connect(t)}
	c.expect(begin+"; PREPARE staged AS TABLE staged; COMMIT", "I")
	c.expect(onReplica, "t I")
	for _, other := range others[:2] {
		other.expect("BEGIN", "T")
	}
	others[2].sendQuery("BEGIN; SELECT 1")
	pgtest.WaitUntil(t, "the last client has a connection or waits for one", func() bool {
		status := f.GetRouterStatus(t, 0).Primary
		return status.WaitingClients == 1 || status.Connections == 3 && pgtest.QueryValue[int](t, f.ConnectPrimary(t),
			"SELECT count(*) FROM pg_stat_activity WHERE application_name = $1 AND state = 'idle in transaction'", c.name) == 3
	})
	others[0].expect("COMMIT", "I")
	others[2].expectResponse("BEGIN", "1 T")
	c.expect(begin+"; EXECUTE staged; COMMIT", "4 I")
}

func (f *fleet) waitUntilSleepingOnPrimary(t *testing.T, c *client) {
	t.Helper()
	primary := f.ConnectPrimary(t)
	pgtest.WaitUntil(t, "the statement is running", func() bool {
		return pgtest.QueryValue[bool](t, primary, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND application_name = $1", c.name)
	})
}

func testCancelAndLossOnPrimary(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.sendQuery("UPDATE counter SET value = 0 WHERE pg_sleep(600) IS NOT NULL")
	f.waitUntilSleepingOnPrimary(t, c)
	c.cancel()
	c.expectResponse("the canceled write", "!57014 I")

	c.sendQuery("BEGIN; INSERT INTO event (name) VALUES ('once'); COMMIT; SELECT pg_sleep(600)")
	f.waitUntilSleepingOnPrimary(t, c)
	f.terminateOnPrimary(t, c)
	c.expectResponse("the terminated write", "!57P01 closed")
	if count := pgtest.QueryValue[int](t, f.ConnectPrimary(t), "SELECT count(*) FROM event WHERE name = 'once'"); count != 1 {
		t.Errorf("the write has run %d times", count)
	}
}

func testPrimaryLogins(t *testing.T, f *fleet) {
	c, superuser := f.connect(t), clustertest.Connect(t, f.Routers[0].DSN())
	// No replica accepts this setting.
	_, err := superuser.Exec(t.Context(), "SET session_replication_role = replica")
	testsupport.RequireNoError(t, err)
	for range 2 {
		if role := pgtest.QueryValue[string](t, superuser, "SELECT current_setting('session_replication_role') FROM counter"); role != "replica" {
			t.Errorf("the superuser's setting is %q", role)
		}
	}
	_, err = superuser.Exec(t.Context(), "RESET session_replication_role; SET SESSION AUTHORIZATION auditor")
	testsupport.RequireNoError(t, err)
	if role := pgtest.QueryValue[string](t, superuser, "SELECT session_user FROM counter"); role != "auditor" {
		t.Errorf("the superuser's session authorization is %q", role)
	}
	f.ExecPrimary(t, "ALTER ROLE app PASSWORD 'changed'")
	c.expect("DELETE FROM event", "!28P01 closed")
}

// enableTLSOnPrimary also admits passwords in MD5.
func (f *fleet) enableTLSOnPrimary(t *testing.T) {
	directory, err := os.Stat(f.Primary.DataDirectory())
	testsupport.RequireNoError(t, err)
	certificate, key := testsupport.NewCertificate(t)
	for name, content := range map[string]string{"server.crt": certificate, "server.key": key,
		"pg_hba.conf": "local all,replication all trust\nhost all,replication all all md5\n"} {
		path := filepath.Join(f.Primary.DataDirectory(), name)
		testsupport.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		testsupport.RequireNoError(t, os.Chown(path, int(directory.Sys().(*syscall.Stat_t).Uid), -1))
	}
	f.ExecPrimary(t, "ALTER SYSTEM SET ssl = on")
	f.ExecPrimary(t, "SELECT pg_reload_conf()")
}

func testTLSAndMD5OnPrimary(t *testing.T, f *fleet) {
	f.ExecPrimary(t, "SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'secret'")
	f.enableTLSOnPrimary(t)
	pgtest.WaitUntil(t, "the replica has the new host rules", func() bool {
		conn, err := pgconn.Connect(t.Context(), f.getDSN("user=legacy"))
		return err == nil && conn.Close(t.Context()) == nil
	})
	f.connect(t, "user=legacy").expect(onReplica+", session_user, ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()", "f legacy t I")
}

// testInterpreterKeepsItsConnection uses PL/pgSQL's handler under another name, which is all that the router sees of a language.
func testInterpreterKeepsItsConnection(t *testing.T, f *fleet) {
	f.ExecPrimary(t, `CREATE TRUSTED LANGUAGE other HANDLER plpgsql_call_handler;
		CREATE FUNCTION get_backend() RETURNS int LANGUAGE other AS 'BEGIN RETURN pg_backend_pid(); END'`)
	first, others := f.connect(t), []*client{f.connect(t), f.connect(t), f.connect(t)}
	backend := first.query("BEGIN; SELECT get_backend(); COMMIT")
	for _, other := range others {
		if response := other.query("BEGIN; SELECT pg_backend_pid()"); strings.Fields(response)[0] == strings.Fields(backend)[0] {
			t.Errorf("another client has got the backend: %q after %q", response, backend)
		}
	}
	for _, other := range others {
		other.expect("COMMIT", "I")
	}
	f.ExecPrimary(t, "DROP LANGUAGE other CASCADE")
}
