package router

import (
	"fmt"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRoleWritesAndFallback(t *testing.T) {
	t.Parallel()
	const read = onReplica + ", value FROM counter"
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture + `CREATE ROLE other LOGIN PASSWORD 'secret';
		CREATE VIEW adding AS SELECT add_event('catalog'); GRANT ALL ON adding TO app`}, "--read-your-writes", "role", "--primary-fallback", "1")
	f.useOnly(t, 0)
	const unbounded = "options=-c slipstream.max_staleness=off"
	writer, reader, other := f.connect(t), f.connect(t, unbounded), f.connect(t, unbounded, "user=other")
	for value := range 20 {
		writer.expect(fmt.Sprintf("UPDATE counter SET value = %d", value), "I")
		reader.expect(read, fmt.Sprintf("t %d I", value))
	}
	// The second commit is acknowledged inside a transaction, in which the router cannot read the primary's position.
	for index, test := range []struct{ sql, status string }{{"", "I"}, {"; COMMIT; BEGIN", "T"}} {
		f.relayLinks[0].cut()
		writer.expect(fmt.Sprintf("UPDATE counter SET value = %d%s", 20+index, test.sql), test.status)
		reader.sendQuery(read)
		other.expect(read, fmt.Sprintf("t %d I", 19+index))
		f.relayLinks[0].heal()
		reader.expectResponse("a read after another connection's write", fmt.Sprintf("t %d I", 20+index))
	}
	writer.expect("COMMIT", "I")
	reader.expect(read, "t 21 I")

	eventCount := 0
	expectEvent := func(description string, addEvent func()) {
		reader.expect(read, "t 21 I")
		f.relayLinks[0].cut()
		addEvent()
		reader.sendQuery("SELECT count(*) FROM event")
		other.query(read) // The reader's query has time to arrive.
		f.relayLinks[0].heal()
		eventCount++
		reader.expectResponse("a read after "+description, fmt.Sprint(eventCount, " I"))
	}
	expectEvent("a write in a query of a catalog", func() { writer.expect("SELECT add_event FROM adding, pg_am LIMIT 1", "1 I") })
	writer.expect("LISTEN news", "I")
	expectEvent("a notification", func() {
		f.ExecPrimary(t, "INSERT INTO event DEFAULT VALUES; NOTIFY news")
		testsupport.RequireNoError(t, writer.conn.WaitForNotification(t.Context()))
	})
	writer.prepare("add", "INSERT INTO event DEFAULT VALUES")
	expectEvent("a write whose text only the primary has", func() { writer.expectExecution("add", "I") })

	f.relayLinks[0].cut()
	f.waitForRoute(t, 0, admin.RouteStale)
	first, second := f.connect(t, "user=other"), f.connect(t, "user=other")
	first.expect("BEGIN READ ONLY; "+read, "f 21 T")
	f.ExecPrimary(t, "UPDATE counter SET value = 22")
	first.expect(read, "f 21 T") // It has one snapshot, as on a replica.
	f.ExecPrimary(t, "UPDATE counter SET value = 21")
	second.expect(read, "!72000 I")
	first.expect("COMMIT", "I")
	second.expect(read, "f 21 I")
	if count := f.GetRouterStatus(t, 0).Primary.FallbackReads; count != 2 {
		t.Errorf("the router counts %d reads that have fallen back", count)
	}
	f.relayLinks[0].heal()
	pgtest.WaitUntil(t, "the reads return to the replica", func() bool { return second.query(read) == "t 21 I" })
}

func TestWritesFollowARestartAndAFailover(t *testing.T) {
	t.Parallel()
	settings := map[string]string{"wal_keep_size": "1GB"}
	primary := pgtest.StartPrimary(t, settings)
	standby := primary.StartStandby(t, settings)
	f := startFleet(t, clustertest.Options{RoutesWrites: true, Fixture: writeFixture,
		PrimaryDSN: pgtest.FormatDSN(standby.Port(), primary.Port()) + "&target_session_attrs=read-write"})
	const increment, read = "UPDATE counter SET value = value + 1 RETURNING value", onReplica + ", value, current_setting('app.a') FROM counter"
	kept, lost, open := f.connect(t), f.connect(t), f.connect(t)
	kept.expect("SET app.a = 'a'; "+increment, "1 I")
	kept.expect(read, "t 1 a I")

	primary.Stop()
	testsupport.RequireNoError(t, primary.Start(t.Context()))
	kept.expect(increment, "2 I")
	kept.expect(read, "t 2 a I")
	position := pgtest.QueryValue[string](t, primary.Open(t), "SELECT pg_current_wal_flush_lsn()::text")
	replaying := standby.Open(t)
	pgtest.WaitUntil(t, "the standby has what the first client has written", func() bool {
		return pgtest.QueryValue[bool](t, replaying, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position)
	})
	standby.Stop()
	lost.expect(increment, "3 I")
	lost.expect(onReplica, "t I")
	open.expect("BEGIN; "+increment, "4 T")

	primary.Kill()
	open.expect("COMMIT", "!08007 E")
	open.expectResponse("the end of the session", "!57P01 closed")
	testsupport.RequireNoError(t, standby.Start(t.Context()))
	kept.sendQuery(increment)
	standby.Promote(t)
	kept.expectResponse("the write during the failover", "3 I")
	kept.expect(read, "t 3 a I")
	lost.expect(increment, "!08007 closed")
	if value := pgtest.QueryValue[int](t, f.ConnectPrimary(t), "SELECT value FROM counter"); value != 3 {
		t.Errorf("the new primary has the value %d", value)
	}
}
