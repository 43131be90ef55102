package gateway

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
)

func TestLockHolderStartsAgainUnlessItHasSentARow(t *testing.T) {
	t.Parallel()
	r := startReplica(t, func(config *Config) { config.interruptTimeout = testTimeout / 4 })
	const waitsLong = "options='-c slipstream.wait_timeout=1min'"
	earlier, later, answered := r.connect(waitsLong), r.connect(waitsLong), r.connect()
	answered.expect("BEGIN; TABLE counter", "1 T")
	answered.send(&pgproto3.Query{String: "SELECT pg_sleep(600)"})
	r.waitUntilRunning(answered)
	const sleepUnlessChanged = "SELECT value FROM counter, pg_sleep(600 * (2 - value))"
	earlier.send(&pgproto3.Query{String: sleepUnlessChanged})
	r.waitUntilRunning(earlier)
	if err := r.publisher.BeginBarrier(t.Context(), change.BarrierScope{}); err != nil {
		t.Fatal(err)
	}
	later.expect("BEGIN; SET LOCAL work_mem = '3MB'", "T")
	later.send(&pgproto3.Parse{Name: "named", Query: sleepUnlessChanged}, &pgproto3.Bind{PreparedStatement: "named"}, &pgproto3.Execute{}, &pgproto3.Sync{})
	r.waitUntilRunning(later)

	pgtest.WaitUntil(t, "the first query is old enough to be repeated at once", func() bool { return r.server.RepeatReader(earlier.conn.PID()) })
	if r.server.RepeatReader(answered.conn.PID()) {
		t.Error("RepeatReader has interrupted a query that cannot run again")
	}
	if !r.server.InterruptReader(answered.conn.PID()) || !r.server.InterruptReader(later.conn.PID()) || r.server.InterruptReader(r.admin.PgConn().PID()) {
		t.Error("InterruptReader must report true for exactly the clients' backends")
	}
	r.exec("TRUNCATE counter; INSERT INTO counter VALUES (2)")
	r.publish()
	answered.expectResponse("query of a transaction that has sent a row", "!40001 E")
	earlier.expectResponse("query from before the barrier", "2 I")
	if actual, expected := later.receive(true), "ParseComplete BindComplete 2 [SELECT 1] T"; actual != expected {
		t.Errorf("query from after the barrier: got %q, expected %q", actual, expected)
	}
	later.expect("SHOW work_mem; COMMIT", "3MB I")
}

func TestStatementTimeoutEndsEndlessRepetitions(t *testing.T) {
	t.Parallel()
	r := startReplica(t, func(config *Config) { config.interruptTimeout = testTimeout / 4 })
	client := r.connect("options='-c slipstream.wait_timeout=1min'")
	client.expect("BEGIN; SET LOCAL statement_timeout = '1s'", "T")
	client.send(&pgproto3.Query{String: "SELECT pg_sleep(600)"})
	ctx, cancel := context.WithCancel(t.Context())
	var interrupter sync.WaitGroup
	interrupter.Go(func() {
		// Each attempt is interrupted once, while it sleeps.
		for interruptedCount := -1.0; notify.Sleep(ctx, 20*time.Millisecond); r.publish() {
			if importCount := readCounterMetric(t, r.server.metrics.importedSnapshots); importCount > interruptedCount &&
				pgtest.QueryValue[bool](t, r.admin, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'PgSleep')", client.conn.PID()) {
				interruptedCount = readCounterMetric(t, r.server.metrics.importedSnapshots)
				r.server.InterruptReader(client.conn.PID())
			}
		}
	})
	defer interrupter.Wait()
	defer cancel()
	client.expectResponse("repeated query", "!57014 E")
}

func TestReadOfATableThatIsBeingCopiedWaits(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`CREATE FUNCTION read_copied() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		IF (TABLE counter) = 1 THEN RAISE object_not_in_prerequisite_state USING CONSTRAINT = '` + guardConstraint + `'; END IF;
		RETURN (TABLE counter); END $$`)
	r.publish()
	client := r.connect()
	client.expect("SET slipstream.wait_timeout = '50ms'", "I")
	client.expect("SELECT read_copied()", "!55000 I")
	client.expect("SET slipstream.wait_timeout = '1min'", "I")
	client.expect("SELECT; SELECT read_copied()", "!55000 I")

	for _, expected := range []string{"!57014 I", "2 I"} {
		importCount := readCounterMetric(t, r.server.metrics.importedSnapshots)
		client.send(&pgproto3.Query{String: "SELECT read_copied()"})
		pgtest.WaitUntil(t, "the read has started again", func() bool {
			r.publish()
			return readCounterMetric(t, r.server.metrics.importedSnapshots) > importCount+1
		})
		if expected == "2 I" {
			r.exec("UPDATE counter SET value = 2")
			r.publish()
		} else if err := client.conn.CancelRequest(t.Context()); err != nil {
			t.Fatal(err)
		}
		client.expectResponse("waiting read", expected)
	}
}

// The repetition is interrupted before it is sent, so the cancel request often hits the import of its snapshot.
func TestRepeatedQueryWaitsForEachDeferral(t *testing.T) {
	t.Parallel()
	r := startReplica(t, func(config *Config) { config.interruptTimeout = testTimeout / 4 })
	client := r.connect("options='-c slipstream.wait_timeout=1min'")
	for value := 2; value < 40 && !t.Failed(); value++ {
		client.send(&pgproto3.Query{String: fmt.Sprintf("SELECT value FROM counter, pg_sleep(600 * (%d - value))", value)})
		r.waitUntilRunning(client)
		importCount := readCounterMetric(t, r.server.metrics.importedSnapshots)
		r.publisher.DeferNames([]change.NameGroup{{Names: []string{"counter"}}})
		r.publish()
		r.server.InterruptReader(client.conn.PID())
		pgtest.WaitUntil(t, "the query has started again", func() bool { return readCounterMetric(t, r.server.metrics.importedSnapshots) > importCount })
		r.exec("UPDATE counter SET value = value + 1")
		r.publisher.EndDeferral()
		r.publish()
		client.expectResponse("repeated query", fmt.Sprint(value, " I"))
	}
}
