package operations

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const hasTemporarySlotSQL = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE temporary)"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func restartWithEmptyDisk(t *testing.T, node *cluster.Node) {
	t.Helper()
	node.Kill()
	requireNoError(t, os.RemoveAll(node.DataDirectory))
	requireNoError(t, node.Start())
}

func expectInLog(t *testing.T, node *cluster.Node, text string) {
	t.Helper()
	if log, _ := os.ReadFile(node.LogPath()); !strings.Contains(string(log), text) {
		t.Errorf("the log of %s lacks %q:\n%s", node.Name, text, log)
	}
}

func TestSeedUsesPeerThatReturnsDuringTheWaitForThePrimary(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture, ReplicaCount: 2})
	observer, migration := c.ConnectPrimary(t), c.ConnectPrimary(t)
	// Every snapshot of the primary waits for open DDL.
	pgtest.Exec(t, migration, "BEGIN; CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1)")
	requireNoError(t, c.Replicas[1].Stop())
	restartWithEmptyDisk(t, c.Replicas[0])
	pgtest.WaitUntil(t, "the seed creates a slot", func() bool { return pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })

	requireNoError(t, c.Replicas[1].Start())
	c.AwaitReady(t)
	expectInLog(t, c.Replicas[0], `msg=seeded source="peer `+c.Replicas[1].ListenAddress)
	pgtest.WaitUntil(t, "the slot and the admission lock are released", func() bool {
		return !pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL+" OR EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid <> $1)", migration.PgConn().PID())
	})
	pgtest.Exec(t, migration, "COMMIT")
	c.CompareTables(t)
}

func TestTableCopyUsesPeerThatReturnsDuringTheWaitForThePrimary(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture, ReplicaCount: 2})
	requireNoError(t, c.Replicas[0].Stop())
	c.ExecPrimary(t, rewriteAccountSQL)
	c.CompareTables(t)
	requireNoError(t, c.Replicas[1].Stop())
	observer, writer := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; UPDATE account SET note = 'rebilled'")
	requireNoError(t, c.Replicas[0].Start())
	pgtest.WaitUntil(t, "the copy creates a slot", func() bool { return pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })

	requireNoError(t, c.Replicas[1].Start())
	c.CompareTables(t)
	pgtest.WaitUntil(t, "the slot is dropped", func() bool { return !pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })
	pgtest.Exec(t, writer, "COMMIT")
	c.CompareTables(t)
	expectOneSeed(t, c)
}
