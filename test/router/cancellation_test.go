package router

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func testCancelWhileWaitingForConnection(t *testing.T, f *fleet) {
	holder, waiter := f.connect(t), f.connect(t)
	// The waiter looks at its cancel request only every 100 ms, and most rounds give it the connection before that.
	for range 5 {
		holder.expect("BEGIN; SELECT 1", "1 T")
		waiter.sendQuery("SELECT 'ran'")
		pgtest.WaitUntil(t, "the client waits", func() bool { return f.GetRouterStatus(t, 0).Replicas[0].WaitingClients == 1 })
		waiter.cancel()
		holder.expect("COMMIT", "I")
		waiter.expectResponse("the canceled query", "!57014 I")
	}
	waiter.expect("SELECT 'ran'", "ran I")
}

func testCanceledStatementIsNotReplayed(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.sendQuery("BEGIN; SELECT pg_sleep(600)")
	f.waitUntilSleeping(t, 0, c)
	c.cancel()
	c.expectResponse("the canceled query", "!57014 E")
	f.useOnly(t, 1)
	c.expect("ROLLBACK", "I")
}

func testSignalReachesRead(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.sendQuery("SELECT pg_sleep(600)")
	f.waitUntilSleeping(t, 0, c)
	f.addRoute(t, 1)
	signaler := f.connect(t)
	signaler.expect(fmt.Sprintf("SELECT pg_cancel_backend(%d)", c.conn.PID()), "t I")
	c.expectResponse("the canceled query", "!57014 I")
	signaler.expect(fmt.Sprintf("SELECT pg_terminate_backend(%d)", c.conn.PID()), "t I")
	c.expectResponse("the idle session", "!57P01 closed")

	f.useOnly(t, 0)
	c = f.connect(t)
	c.sendQuery("SELECT 1; SELECT pg_sleep(600)")
	f.waitUntilSleeping(t, 0, c)
	f.addRoute(t, 1)
	signaler.expect(fmt.Sprintf("SELECT pg_terminate_backend(%d)", c.conn.PID()), "t I")
	c.expectResponse("the running query", "1 !57P01 closed")
}

func testSignalReachesWrite(t *testing.T, f *fleet) {
	f.migrate(t, "CREATE ROLE stranger LOGIN PASSWORD 'secret'")
	c, signaler, stranger := f.connect(t), f.connect(t), f.connect(t, "user=stranger")
	c.sendQuery("INSERT INTO event (name) SELECT 'signaled' FROM pg_sleep(600)")
	f.waitUntilSleepingOnPrimary(t, c)
	stranger.expect(fmt.Sprintf("SELECT pg_terminate_backend(%d)", c.conn.PID()), "f I")
	signaler.send(&pgproto3.Parse{Query: "SELECT pg_cancel_backend($1)"},
		&pgproto3.Bind{Parameters: [][]byte{fmt.Append(nil, c.conn.PID())}}, &pgproto3.Execute{}, &pgproto3.Sync{})
	signaler.expectResponse("the signal", "parsed t I")
	c.expectResponse("the canceled write", "!57014 I")

	conn := clustertest.Connect(t, f.getDSN())
	pgtest.Exec(t, conn, "LISTEN own; NOTIFY own")
	notification, err := conn.WaitForNotification(t.Context())
	testsupport.RequireNoError(t, err)
	if notification.PID != conn.PgConn().PID() {
		t.Errorf("the session's own notification has the process ID %d, expected %d", notification.PID, conn.PgConn().PID())
	}
}

func testEndedTransactionFreesItsSlot(t *testing.T, f *fleet) {
	idle, other := f.connect(t), f.connect(t)
	idle.expect("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 100; SELECT 1", "1 T")
	other.expect("SELECT 2", "2 I")
	idle.expect("COMMIT", "!25P03 closed")
}

func testEndedTransactionsFreeThePrimary(t *testing.T, f *fleet) {
	idle, writer := []*client{f.connect(t), f.connect(t)}, f.connect(t)
	for _, c := range idle {
		c.expect("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 100", "T")
	}
	writer.expect("SELECT add_event('after the timeout')", "1 I")
	pgtest.WaitUntil(t, "both transactions have ended", func() bool {
		return pgtest.QueryValue[int](t, f.ConnectPrimary(t), "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND state <> 'idle'") == 0
	})
	for _, c := range idle {
		c.expect("COMMIT", "!25P03 closed")
	}
}

func testWriteOfDeadClient(t *testing.T, f *fleet) {
	primary := f.ConnectPrimary(t)
	running, holder, waiting := f.connect(t), f.connect(t), f.connect(t)
	running.expect("SET client_connection_check_interval = 10", "I")
	running.sendQuery("INSERT INTO event (name) SELECT 'abandoned' FROM pg_sleep(600)")
	f.waitUntilSleepingOnPrimary(t, running)
	holder.expect("BEGIN", "T")
	waiting.sendQuery("INSERT INTO event (name) VALUES ('abandoned')")
	for _, expectedCount := range []int{1, 0} {
		pgtest.WaitUntil(t, fmt.Sprint(expectedCount, " clients wait"), func() bool { return f.GetRouterStatus(t, 0).Primary.WaitingClients == expectedCount })
		waiting.disconnect()
	}
	running.disconnect()
	pgtest.WaitUntil(t, "the running write has ended", func() bool {
		return pgtest.QueryValue[int](t, primary, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == 0
	})
	holder.expect("SELECT count(*) FROM event WHERE name = 'abandoned'", "0 T")
}

func testCompletedCommandsPrecedeFatalError(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.sendQuery("BEGIN; SELECT add_event('completed'); COMMIT; SELECT pg_sleep(600)")
	f.waitUntilSleepingOnPrimary(t, c)
	f.terminateOnPrimary(t, c)
	if text := c.receiveTranscript().text; !strings.Contains(text, "<COMMIT> columns pg_sleep:2278:-1:0 !57P01") {
		t.Errorf("got %s, expected the completion of COMMIT before the error", text)
	}
}

func testNotificationsKeepRowsIntact(t *testing.T, f *fleet) {
	const size = 1_000_000
	listener, notifier := clustertest.Connect(t, f.getDSN()), f.ConnectPrimary(t)
	pgtest.Exec(t, listener, "LISTEN busy")
	notifying := notifier.PgConn().Exec(t.Context(), "DO 'BEGIN SET synchronous_commit = off; LOOP NOTIFY busy; COMMIT; PERFORM pg_sleep(0.001); END LOOP; END'")
	for range 50 {
		value := pgtest.QueryValue[string](t, listener, fmt.Sprintf("SELECT repeat('x', %d)", size), pgx.QueryExecModeSimpleProtocol)
		if count := strings.Count(value, "x"); count != size {
			t.Errorf("the value has %d of its %d characters", count, size)
		}
	}
	testsupport.RequireNoError(t, notifier.PgConn().CancelRequest(t.Context()))
	_ = notifying.Close() // It has been canceled.
}

func testWarningDoesNotFailReplay(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.send(&pgproto3.Parse{Query: "SET LOCAL work_mem = 99"}, &pgproto3.Bind{}, &pgproto3.Execute{},
		&pgproto3.Parse{Query: "SELECT id FROM counter"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Flush{})
	if transcript := strings.Join(c.receive(3), " "); transcript != "parsed parsed 1" {
		t.Fatalf("got %q before the write", transcript)
	}
	c.send(&pgproto3.Parse{Query: "INSERT INTO event DEFAULT VALUES RETURNING 2"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
	c.expectResponse("the write after a warning", "parsed 2 I")
}

func testComputedLinkRunsOnce(t *testing.T, f *fleet) {
	primary := f.ConnectPrimary(t)
	f.migrate(t, fmt.Sprintf(`CREATE TABLE charge (id serial PRIMARY KEY);
		GRANT ALL ON charge, charge_id_seq TO app;
		CREATE FUNCTION add_charge() RETURNS text
			RETURN dblink_exec('host=127.0.0.1 port=%d dbname=%s user=app password=secret', 'INSERT INTO charge DEFAULT VALUES');
		CREATE TABLE job AS SELECT 'SELECT add_charge()' AS sql;
		GRANT SELECT ON job TO app`, f.Primary.Port(), primary.Config().Database))
	c, movable := f.connect(t), f.connect(t)
	movable.expect("SELECT fetch_value('SELECT 1')", "1 I")
	c.expect("BEGIN; SELECT fetch_value(sql) FROM job", "INSERT 0 1 T")
	f.useOnly(t, 1)
	c.expect("COMMIT", "!57P01 closed")
	movable.expect("SELECT count(*) < 2 FROM charge", "t I")
	if count := pgtest.QueryValue[int](t, primary, "SELECT count(*) FROM charge"); count != 1 {
		t.Errorf("the write has run %d times", count)
	}
}

// testSnapshotNamesItsStore gives a replica an identifier whose counters are those of its own exporter, and whose rest is another replica's.
func testSnapshotNamesItsStore(t *testing.T, f *fleet) {
	var parts [2][]string
	for index := range parts {
		exporter := f.ConnectReplicaWithLongWait(t, index)
		pgtest.Exec(t, exporter, "BEGIN")
		parts[index] = strings.Split(pgtest.QueryValue[string](t, exporter, "SELECT pg_export_snapshot()"), "-")
	}
	const counterCount = 3
	c := f.connect(t)
	c.expect("BEGIN; SET TRANSACTION SNAPSHOT '"+strings.Join(parts[0], "-")+"'; ROLLBACK", "I")
	c.expect("BEGIN; SET TRANSACTION SNAPSHOT '"+strings.Join(append(parts[0][:counterCount], parts[1][counterCount:]...), "-")+"'", "!22023 E")
}

func testErrorNeedsNoFlush(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.send(&pgproto3.Parse{Query: "TABLE missing"}, &pgproto3.Bind{}, &pgproto3.Execute{})
	if transcript := c.receive(1); transcript[0] != "!42P01" {
		t.Errorf("got %q before the Sync", transcript)
	}
	c.send(&pgproto3.Sync{})
	c.expectResponse("Sync", "I")
}

// testRefusalAfterFlushIsRetried prepares as asyncpg does. The statement raises the SQLSTATE of a missing table on replica 0.
func testRefusalAfterFlushIsRetried(t *testing.T, f *fleet) {
	f.migrate(t, `CREATE FUNCTION refuse_on(port int) RETURNS int LANGUAGE plpgsql STABLE AS
		'BEGIN IF inet_server_port() = port THEN RAISE object_not_in_prerequisite_state; END IF; RETURN 1; END'`)
	c := f.connect(t)
	c.send(&pgproto3.Parse{Name: "read", Query: "SELECT refuse_on(" + f.getPort(0) + ")"}, &pgproto3.Flush{})
	c.receive(1)
	f.addRoute(t, 1)
	c.expectExecution("read", "1 I")
}

func testTransactionSurvivesShutdownOfStore(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("BEGIN; SELECT count(*) FROM item", "1000 T")
	f.addRoute(t, 1)
	processID := f.GetReplicaStatus(t, 0).StorePID
	testsupport.RequireNoError(t, syscall.Kill(processID, syscall.SIGINT))
	pgtest.WaitUntil(t, "the store has restarted", func() bool {
		status := f.GetReplicaStatus(t, 0)
		return status.StorePID != processID && status.State == admin.ReplicaServing
	})
	f.waitForRoute(t, 0, admin.RouteServing)
	c.expect("SELECT count(*) FROM item", "1000 T")
}

func testRaisedDeadlockReachesTheClient(t *testing.T, f *fleet) {
	f.connect(t).expect("DO 'BEGIN RAISE deadlock_detected; END'", "!40P01 I")
}

func testReadIsNotBlamedForStoppedStore(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.sendQuery("SELECT " + f.sleepOn(0))
	f.waitUntilSleeping(t, 0, c)
	f.addRoute(t, 1)
	testsupport.RequireNoError(t, syscall.Kill(f.GetReplicaStatus(t, 0).StorePID, syscall.SIGQUIT))
	c.expectResponse("the read", "t I")
	if count := f.countFaults(t, "store_lost", "replay"); count != 0 {
		t.Errorf("the router has counted %d crashes against the read", count)
	}
	f.AwaitReady(t)
}
