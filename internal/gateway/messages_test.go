package gateway

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// Connection keywords that make a test independent of the machine's speed.
const (
	longWaitKeywords = "slipstream.max_staleness=off slipstream.wait_timeout=1h"
	noWaitKeywords   = "slipstream.max_staleness=off slipstream.wait_timeout=0"
)

// expectGroup sends messages and a Sync, and compares the transcript.
func (c *testClient) expectGroup(expected string, messages ...pgproto3.FrontendMessage) {
	c.t.Helper()
	c.send(append(slices.Clone(messages), &pgproto3.Sync{})...)
	c.expectResponse(describeGroup(messages), expected)
}

// expectInBothProtocols runs sql as a simple query and through the extended protocol.
func (c *testClient) expectInBothProtocols(sql string, expected ...string) {
	c.t.Helper()
	c.expect(sql, expected...)
	c.expectPipeline(strings.Split(sql, " ; "), expected...)
}

// define commits and publishes definitions of role reader.
func (r *testReplica) define(sql string) {
	r.t.Helper()
	r.exec(sql + "; GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader")
	r.publish()
}

// beginNamedBarrier announces a change of the views or functions with names.
func (r *testReplica) beginNamedBarrier(names ...string) {
	r.t.Helper()
	testsupport.RequireNoError(r.t, r.publisher.BeginBarrier(r.t.Context(), change.BarrierScope{Names: names}))
}

// expectAfterCommit plays a primary that has committed sql before the client sends messages. The replica
// receives that commit once the client waits for it.
func (r *testReplica) expectAfterCommit(client *testClient, sql, expected string, messages ...pgproto3.FrontendMessage) {
	r.t.Helper()
	_, err := r.server.definitions.loadIndex(r.t.Context(), r.publisher.CatalogRevision())
	testsupport.RequireNoError(r.t, err)
	r.isPartitioned.Store(true)
	waiting, responses := r.server.findSession(client.conn.PID()), make(chan string, 1)
	client.send(messages...)
	go func() { responses <- client.receive(false) }()
	pgtest.WaitUntil(r.t, "the client waits or has its response", func() bool { return waiting.isWaiting() || len(responses) > 0 })
	r.define(sql)
	r.isPartitioned.Store(false)
	if actual := <-responses; actual != expected {
		r.t.Errorf("%.200s: got %.200q, expected %.200q (last error: %s)", describeGroup(messages), actual, expected, client.lastError.Message)
	}
}

func (s *session) isWaiting() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cancelWait != nil
}

// listProtocolForms returns the group that runs sql in each protocol.
func listProtocolForms(sql string) [][]pgproto3.FrontendMessage {
	return [][]pgproto3.FrontendMessage{{&pgproto3.Query{String: sql}}, append(makeExtendedQuery(sql), &pgproto3.Sync{})}
}

// expectNextCounter expects that messages return the value of an increment that precedes them, followed by suffix.
func (r *testReplica) expectNextCounter(client *testClient, suffix string, messages ...pgproto3.FrontendMessage) {
	r.t.Helper()
	next := pgtest.QueryValue[int](r.t, r.admin, readCounter) + 1
	client.expect(fmt.Sprintf("SET app.value = %d; SET app.lsn = '0/%X'", next, r.position.Load()+1), "I")
	r.expectAfterCommit(client, "UPDATE counter SET value = value + 1", fmt.Sprint(next, suffix), messages...)
}
