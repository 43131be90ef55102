package router

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestTransactionBoundaries(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture + `
		CREATE ROLE accountant LOGIN PASSWORD 'secret';
		ALTER ROLE accountant SET default_transaction_isolation = serializable`}, "--primary-pool-size", "1").runInOrder(t,
		namedTest{"refused BEGIN", testRefusedBegin},
		namedTest{"statements after COMMIT", testStatementsAfterCommit},
		namedTest{"changed modes", testChangedTransactionModes},
		namedTest{"pinned to a replica", testWriteOfSessionPinnedToReplica},
		namedTest{"default level", testSerializableByDefault},
	)
}

// buildExecution returns the extended messages that execute each of statements.
func buildExecution(statements ...string) (messages []pgproto3.FrontendMessage) {
	for _, sql := range statements {
		messages = append(messages, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Execute{})
	}
	return messages
}

// expectPipeline sends statements as one group, and compares the transcript without its ParseComplete messages.
func (c *client) expectPipeline(expected string, statements ...string) {
	c.t.Helper()
	c.send(append(buildExecution(statements...), &pgproto3.Sync{})...)
	transcript := slices.DeleteFunc(c.receive(unlimited), func(entry string) bool { return entry == "parsed" })
	if actual := strings.Join(transcript, " "); actual != expected {
		c.t.Fatalf("%q: got %q, expected %q (last error: %s)", statements, actual, expected, c.lastError)
	}
}

func testRefusedBegin(t *testing.T, f *fleet) {
	const insert = "INSERT INTO event (name) VALUES ('refused')"
	holder, c := f.connect(t), f.connect(t)
	refuse := func(expected string, messages ...pgproto3.FrontendMessage) {
		t.Helper()
		holder.expect("BEGIN", "T")
		c.send(messages...)
		pgtest.WaitUntil(t, "the client waits for a connection", func() bool { return f.GetRouterStatus(t, 0).Primary.WaitingClients == 1 })
		c.cancel()
		c.expectResponse("the refused group", expected)
		holder.expect("COMMIT", "I")
	}
	for _, begin := range [][]pgproto3.FrontendMessage{{&pgproto3.Query{String: "BEGIN"}}, append(buildExecution("START TRANSACTION"), &pgproto3.Sync{})} {
		refuse("!57014 E", begin...)
		c.expect(insert, "!25P02 E")
		c.expect("BEGIN", "!25P02 E")
		c.expect("COMMIT", "I")
	}
	refuse("!57014 I", &pgproto3.Query{String: onPrimary(insert)})
	refuse("!57014 E", &pgproto3.Query{String: "BEGIN"})
	c.expect("BEGIN", "T")
	c.expect("SELECT count(*) FROM event WHERE name = 'refused'; COMMIT", "0 I")
}

func testStatementsAfterCommit(t *testing.T, f *fleet) {
	const insert = "INSERT INTO event (name) VALUES ('split') RETURNING name"
	c := f.connect(t)
	begin := func() { c.expect("BEGIN READ ONLY; "+onReplica, "t T") }
	begin()
	c.expect("COMMIT; BEGIN", "T")
	c.expect(onReplica+", add_quietly(); COMMIT", "f 1 I")
	begin()
	c.expect(onReplica+"; ROLLBACK; "+insert, "t split I")
	begin()
	c.expectPipeline("t split I", onReplica, "COMMIT", insert)
	begin()
	c.expect("COMMIT AND CHAIN; "+insert, "!25006 E")
	c.expectPipeline("f T", "ROLLBACK", "BEGIN", onReplica)
	c.expect("COMMIT", "I")

	c.send(append(buildExecution("BEGIN READ ONLY", onReplica, "COMMIT"), &pgproto3.Flush{})...)
	c.receive(4)
	c.expectPipeline("split I", insert)

	// An error before the COMMIT skips the whole remainder.
	begin()
	c.expect("SELECT 1 / (value - value) FROM counter; COMMIT; "+insert, "!22012 E")
	c.expect("ROLLBACK", "I")
	begin()
	c.expectPipeline("!22012 E", "SELECT 1 / (value - value) FROM counter", "COMMIT", insert)
	c.expect("ROLLBACK; SELECT count(*) FROM event WHERE name = 'split'", "3 I")
}

func testChangedTransactionModes(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; "+onReplica+"; COMMIT", "f I")
	for _, change := range []string{"SET TRANSACTION READ WRITE", "SET transaction_read_only = off", "BEGIN READ WRITE"} {
		c.expect("BEGIN READ ONLY", "T")
		c.expect("SET LOCAL app.a = 'kept'", "T")
		c.expect(change, "T")
		c.expect(onReplica+", add_quietly(), current_setting('app.a'); COMMIT", "f 1 kept I")
	}
	c.expect("BEGIN READ ONLY", "T")
	c.expectPipeline("serializable T", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SHOW transaction_isolation")
	c.expect("COMMIT", "I")
	c.expect("BEGIN READ ONLY; SELECT count(*) FROM item", "1000 T")
	c.expect("SET TRANSACTION READ WRITE", "!25001 E")
	c.expect("ROLLBACK", "I")
}

func testWriteOfSessionPinnedToReplica(t *testing.T, f *fleet) {
	for _, write := range []string{"DELETE FROM event", "BEGIN", "SELECT add_quietly()"} {
		c := f.connect(t)
		c.expect("BEGIN READ ONLY", "T")
		c.expect("DECLARE held CURSOR WITH HOLD FOR SELECT 3", "T")
		c.expect("COMMIT", "I")
		c.expect("FETCH held", "3 I")
		c.expect(write, "!57P01 closed")
	}
}

func testSerializableByDefault(t *testing.T, f *fleet) {
	assigning := f.connect(t)
	assigning.expect("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE", "I")
	for _, c := range []*client{assigning, f.connect(t, "user=accountant"), f.connect(t, "options=-c default_transaction_isolation=serializable")} {
		c.expect(onReplica+" FROM counter", "f I")
		c.expect("BEGIN READ ONLY; "+onReplica+"; COMMIT", "f I")
		c.expect("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; "+onReplica+"; COMMIT", "t I")
		c.expect("SET default_transaction_isolation = 'read committed'", "I")
		c.expect(onReplica+" FROM counter", "t I")
	}
	f.ExecPrimary(t, "ALTER SYSTEM SET default_transaction_isolation = serializable")
	f.ExecPrimary(t, "SELECT pg_reload_conf()")
	pgtest.WaitUntil(t, "a new session has the server's default level", func() bool {
		c := f.connect(t)
		defer c.conn.Close(t.Context())
		return c.query(onReplica+" FROM counter") == "f I"
	})
}
