package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestClosedSocketEndsTheSession(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	terminated, idle, departed := r.connect(), r.connect(noWaitKeywords), r.connect(noWaitKeywords)
	r.exec(fmt.Sprintf("SELECT pg_terminate_backend(%d)", terminated.conn.PID()))
	idle.query("SET idle_session_timeout = '1s'")
	departed.send(&pgproto3.Query{String: "SET client_connection_check_interval = '1s'; SELECT pg_sleep(600)"})
	r.waitUntilRunning(departed)
	testsupport.RequireNoError(t, departed.conn.Conn().Close())
	pgtest.WaitUntil(t, "all sessions have ended", func() bool { return len(r.server.listSessions()) == 0 })
	terminated.expectResponse("pg_terminate_backend", "!57P01 closed")
}

func TestIdleTimeoutsSpareABusyClient(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	// The backend's timer always runs from its ReadyForQuery to the gateway's next message, so it must outlast a pause of the machine.
	const setTimeouts = "SET idle_session_timeout = '15s'; SET idle_in_transaction_session_timeout = '15s'; COMMIT; "
	fetching, idle := r.connect(noWaitKeywords), r.connect()
	waiting := map[string]*testClient{"I": r.connect(longWaitKeywords, "slipstream.min_lsn=0/2"), "T": r.connect(longWaitKeywords, "slipstream.min_lsn=0/2")}
	waiting["I"].send(&pgproto3.Query{String: setTimeouts + readCounter})
	waiting["T"].send(&pgproto3.Query{String: setTimeouts + "BEGIN"}, &pgproto3.Query{String: readCounter})
	waiting["T"].expectResponse("BEGIN", "T")
	fetching.send(&pgproto3.Query{String: setTimeouts}, &pgproto3.Parse{Query: "VALUES (1), (2)"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Flush{})
	fetching.expectResponse("SET", "I")

	idle.query("SET idle_session_timeout = '16s'")
	pgtest.WaitUntil(t, "a longer timeout has ended an idle backend", func() bool {
		return pgtest.QueryValue[bool](t, r.admin, "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = $1", idle.conn.PID())
	})
	r.publish()
	fetching.expectGroup("1 2 I", &pgproto3.Execute{})
	for status, client := range waiting {
		client.expectResponse("read after a long wait", "1 "+status)
	}
}

func TestRunningLargeQueryHoldsNoMessageMemory(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(noWaitKeywords)
	client.send(&pgproto3.Query{String: "SELECT pg_sleep(600) -- " + strings.Repeat("x", 2*largeMessageSize)})
	r.waitUntilRunning(client)
	defer r.server.cancelStatement(client.conn.PID(), client.conn.SecretKey())
	pgtest.WaitUntil(t, "largeMessageBudget is free", func() bool { return r.server.largeMessages.TryAcquire(largeMessageBudget) })

	other := r.connect(noWaitKeywords)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		other.send(&pgproto3.Query{String: readCounter + " -- " + strings.Repeat("x", largeMessageSize)})
	}()
	pgtest.WaitUntil(t, "the other session waits for memory", r.server.findSession(other.conn.PID()).isWaiting)
	r.server.largeMessages.Release(largeMessageBudget)
	<-sent
	other.expectResponse("query that waited for memory", "1 I")
}

func TestCancelRequestBetweenStatementsEndsTheQueryString(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(noWaitKeywords)
	// The session loads the definitions between its two statements, and the test delays that.
	waiting := r.server.findSession(client.conn.PID())
	testsupport.RequireNoError(t, r.server.catalog.run(func(context.Context, *pgx.Conn) error {
		client.send(&pgproto3.Query{String: "SELECT; " + readCounter})
		pgtest.WaitUntil(t, "the session waits for the definitions", waiting.isWaiting)
		waiting.cancelStatement()
		return nil
	}))
	client.expectResponse("canceled query string", "!57014 I")
	client.expect(readCounter, "1 I")
}

// receiveReports returns the ParameterStatus messages before ReadyForQuery.
func (c *testClient) receiveReports() (reports []string) {
	for {
		message, err := c.conn.Frontend().Receive()
		testsupport.RequireNoError(c.t, err)
		switch message := message.(type) {
		case *pgproto3.ParameterStatus:
			reports = append(reports, message.Name+"="+message.Value)
		case *pgproto3.ReadyForQuery:
			return reports
		}
	}
}

func TestTransientSettingsAreNotReported(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	direct, gateway := connectClient(t, r.store.DSN(pgtest.Database)), r.connect(noWaitKeywords)
	for _, sql := range []string{
		"SET LOCAL DateStyle = German; SELECT", "SELECT set_config('DateStyle', 'German', true), 1", "BEGIN; SAVEPOINT a; SET DateStyle = German",
		"SELECT", "ROLLBACK TO a", "SET DateStyle = SQL; COMMIT", "SET DateStyle = German; SELECT 1 / 0",
	} {
		direct.send(&pgproto3.Query{String: sql})
		gateway.send(&pgproto3.Query{String: sql})
		if expected, actual := fmt.Sprint(direct.receiveReports()), fmt.Sprint(gateway.receiveReports()); actual != expected {
			t.Errorf("%s: got the reports %s, expected %s", sql, actual, expected)
		}
	}
}

func TestPortalOfASettingSurvivesTheFirstQuery(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	direct, gateway := connectClient(t, r.store.DSN(pgtest.Database)), r.connect(noWaitKeywords)
	direct.expect("SET ROLE reader", "I")
	for _, sql := range []string{"SHOW ALL", "SELECT current_setting('work_mem')", "SELECT set_config('work_mem', '3MB', true)"} {
		for _, group := range [][]pgproto3.FrontendMessage{
			{&pgproto3.Query{String: "BEGIN"}},
			{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "started"}, &pgproto3.Bind{DestinationPortal: "bound"}, &pgproto3.Execute{Portal: "started", MaxRows: 1}, &pgproto3.Sync{}},
			{&pgproto3.Parse{Query: readCounter}, &pgproto3.Sync{}},
			{&pgproto3.Query{String: "SET LOCAL work_mem = '5MB'; " + readCounter}},
			append([]pgproto3.FrontendMessage{&pgproto3.Execute{Portal: "started", MaxRows: 1}}, append(makeExtendedQuery("SHOW work_mem"), &pgproto3.Sync{})...),
			{&pgproto3.Describe{ObjectType: 'P', Name: "bound"}, &pgproto3.Execute{Portal: "bound", MaxRows: 1}, &pgproto3.Sync{}},
			{&pgproto3.Query{String: "ROLLBACK"}},
		} {
			direct.send(group...)
			gateway.send(group...)
			if expected, actual := direct.receive(true), gateway.receive(true); actual != expected {
				t.Errorf("%s: %s: got %q, expected %q", sql, describeGroup(group), actual, expected)
			}
		}
	}
}

func TestQueryAfterAFailedExecuteIsSkipped(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect(noWaitKeywords)
	client.expectGroup("!22012 I", append(makeExtendedQuery("SELECT 1 / 0"), &pgproto3.Query{String: "SELECT 2"}, &pgproto3.FunctionCall{Function: 89})...)
	client.expect(readCounter, "1 I")
}

func TestQueryHoldsNoLockOfAnEarlierTransaction(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE TABLE other AS SELECT 2 AS counter")
	client := r.connect(noWaitKeywords)
	for range 100 {
		client.send(&pgproto3.Query{String: "TABLE counter"}, &pgproto3.Query{String: "SELECT counter FROM other"})
		client.expectResponse("first table", "1 I")
		client.expectResponse("second table", "2 I")
	}
	if reuseCount := readCounterMetric(t, r.server.metrics.reusedSnapshots); reuseCount != 0 {
		t.Errorf("%v queries reused the block of a query on another table, expected 0", reuseCount)
	}
}
