package router

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// TestPoolReadsItsWrites cuts the replica off before each write, and reconnects it after it has answered a read that accepts staleness.
func TestPoolReadsItsWrites(t *testing.T) {
	t.Parallel()
	const read = onReplica + ", value FROM counter"
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture})
	f.useOnly(t, 0)
	writer, reader, tolerant, value := f.connect(t), f.connect(t), f.connect(t), 0
	expectWrite := func(description, expected string, messages ...pgproto3.FrontendMessage) {
		t.Helper()
		f.relayLinks[0].cut()
		value++
		writer.expect(fmt.Sprintf("UPDATE counter SET value = %d", value), "I")
		reader.send(messages...)
		tolerant.expect("BEGIN READ ONLY; SET LOCAL slipstream.max_staleness = off; "+read+"; COMMIT", fmt.Sprintf("t %d I", value-1))
		f.relayLinks[0].heal()
		reader.expectResponse(description, fmt.Sprintf(expected, value))
	}
	reader.expect(read, "t 0 I")
	expectWrite("a read on an open connection", "t %d I", &pgproto3.Query{String: read})

	reader.expect("BEGIN READ ONLY", "T")
	expectWrite("the first read of an open transaction", "t %d I", &pgproto3.Query{String: read + "; COMMIT"})

	reader.send(&pgproto3.Parse{Name: "read", Query: read}, &pgproto3.Flush{})
	reader.receive(1)
	expectWrite("a read that was prepared without a Sync", "t %d I", &pgproto3.Bind{PreparedStatement: "read"}, &pgproto3.Execute{}, &pgproto3.Sync{})

	// The snapshot of a transaction does not change.
	reader.expect("BEGIN READ ONLY; "+read, "t 3 T")
	writer.expect("UPDATE counter SET value = 4", "I")
	reader.expect(read+"; COMMIT", "t 3 I")
	pgtest.WaitUntil(t, "the replica has the write", func() bool { return reader.query(read) == "t 4 I" })
}

func TestSessionScopeIgnoresLaterWritesOfTheRole(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1,
		Fixture: writeFixture + "ALTER ROLE app SET slipstream.wait_timeout = 0"}, "--read-your-writes", "session")
	f.useOnly(t, 0)
	writer, reader := f.connect(t), f.connect(t)
	// The replica stays fresh enough for 2 s, so a slow attempt can be refused.
	pgtest.WaitUntil(t, "a read has not waited for another connection's write", func() bool {
		f.WaitUntilCaughtUp(t)
		previous := writer.query("SELECT value FROM counter")
		f.relayLinks[0].cut()
		defer f.relayLinks[0].heal()
		writer.expect("UPDATE counter SET value = value + 1", "I")
		return reader.query("SELECT value FROM counter") == previous && !strings.HasPrefix(previous, "!")
	})
}
