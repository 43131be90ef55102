package operations

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/slot"
	"slipstream/internal/testsupport"
)

const hasTemporarySlotSQL = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE temporary)"

func restartWithEmptyDisk(t *testing.T, node *cluster.Node) {
	t.Helper()
	node.Kill()
	testsupport.RequireNoError(t, node.KillStore()) // Its processes can still be creating files.
	testsupport.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	testsupport.RequireNoError(t, node.Start())
}

func expectInLog(t *testing.T, node *cluster.Node, text string) {
	t.Helper()
	if log, _ := os.ReadFile(node.LogPath()); !strings.Contains(string(log), text) {
		t.Errorf("the log of %s lacks %q:\n%s", node.Name, text, log)
	}
}

func TestSeedUsesPeerThatReturnsDuringTheWaitForThePrimary(t *testing.T) {
	t.Parallel()
	for method, expectedFields := range map[string]string{"auto": "method=clone", "logical": "tables="} {
		t.Run(method, func(t *testing.T) { checkSeedFromReturningPeer(t, method, expectedFields) })
	}
}

func checkSeedFromReturningPeer(t *testing.T, method, expectedFields string) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture, ReplicaCount: 2, ReplicaArguments: []string{"--seed-method", method}})
	observer, migration := c.ConnectPrimary(t), c.ConnectPrimary(t)
	// Every snapshot of the primary waits for open DDL.
	pgtest.Exec(t, migration, "BEGIN; CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1)")
	testsupport.RequireNoError(t, c.Replicas[1].Stop())
	restartWithEmptyDisk(t, c.Replicas[0])
	pgtest.WaitUntil(t, "the seed creates a slot", func() bool { return pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })

	testsupport.RequireNoError(t, c.Replicas[1].Start())
	c.AwaitReady(t)
	expectInLog(t, c.Replicas[0], `msg=seeded source="peer `+c.Replicas[1].ListenAddress+`" `+expectedFields)
	pgtest.WaitUntil(t, "the slot and the admission lock are released", func() bool {
		return !pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL+" OR EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid <> $1)", migration.PgConn().PID())
	})
	pgtest.Exec(t, migration, "COMMIT")
	c.CompareTables(t)
}

func TestRelayRecoversBesideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: accountFixture, RelayCount: 2})
		observer, rebill := c.ConnectPrimary(t), c.ConnectPrimary(t)
		pgtest.Exec(t, observer, "CHECKPOINT") // It logs the running transactions, as the server does every 15 s.
		pgtest.Exec(t, rebill, "BEGIN; UPDATE account SET note = 'rebilled' WHERE id > 100")
		transfers := startWrites(t, c, transferSQL)
		pgtest.Exec(t, observer, "CHECKPOINT")

		restartWithEmptyDisk(t, c.Relays[0])
		c.AwaitReady(t)
		c.WaitUntilCaughtUp(t)
		replicationSlot := c.GetRelayStatus(t, 1).Slot
		c.Relays[1].Kill()
		testsupport.RequireNoError(t, slot.Drop(t.Context(), observer, replicationSlot))
		restartWithEmptyDisk(t, c.Relays[1])
		c.AwaitReady(t)
		c.WaitUntilCaughtUp(t)
		if pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_replication_slots s WHERE plugin IS NOT NULL AND to_jsonb(s) ->> 'failover' = 'false')") {
			t.Error("a logical slot lacks the failover option")
		}

		c.Relays[0].Kill()
		pgtest.Exec(t, rebill, "COMMIT")
		transfers.stop()
		c.CompareTables(t)
		expectOneSeed(t, c)
	})
}

func TestTableCopyUsesPeerThatReturnsDuringTheWaitForThePrimary(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture, ReplicaCount: 2})
	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	c.ExecPrimary(t, rewriteAccountSQL)
	c.CompareTables(t)
	testsupport.RequireNoError(t, c.Replicas[1].Stop())
	observer, writer := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; UPDATE account SET note = 'rebilled'")
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	pgtest.WaitUntil(t, "the copy creates a slot", func() bool { return pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })

	testsupport.RequireNoError(t, c.Replicas[1].Start())
	c.CompareTables(t)
	pgtest.WaitUntil(t, "the slot is dropped", func() bool { return !pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })
	pgtest.Exec(t, writer, "COMMIT")
	c.CompareTables(t)
	expectOneSeed(t, c)
}

// The rebill is one statement that neither ends nor waits for its client.
func TestNodesStartWithoutDataBesideARunningRebill(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: accountFixture + "CREATE SEQUENCE stop_signal"})
		observer, rebill := c.ConnectPrimary(t), c.ConnectPrimary(t)
		pgtest.Exec(t, observer, "CHECKPOINT")
		rebillResult := make(chan error, 1)
		go func() {
			_, err := rebill.Exec(t.Context(), `DO $$ BEGIN
				UPDATE account SET note = repeat('rebilled', 20) WHERE id > 100;
				WHILE NOT (SELECT is_called FROM stop_signal) LOOP END LOOP;
			END $$`)
			rebillResult <- err
		}()
		transfers := startWrites(t, c, transferSQL)
		pgtest.WaitUntil(t, "the rebill is streamed", func() bool { return c.GetRelayStatus(t, 0).OpenStreams > 0 })

		if source == "wal" { // A walsender streams an open transaction again only after its next change.
			restartWithEmptyDisk(t, c.Relays[0])
		}
		restartWithEmptyDisk(t, c.Replicas[0])
		c.AwaitReady(t)
		testsupport.RequireNoError(t, checkInvariant(c.ConnectReplicaWithLongWait(t, 0)))
		expectOutput(t, []string{"verify", "--admin-url", c.Replicas[0].AdminURL()}, 0)
		pgtest.Exec(t, observer, "SELECT nextval('stop_signal')")
		testsupport.RequireNoError(t, <-rebillResult)
		transfers.stop()
		c.CompareTables(t)
		expectOneSeed(t, c)
	})
}
