package seeding

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
)

func TestSeedResumesAfterEachStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	replica := c.Replicas[0]
	c.emptyReplica(replica)
	c.ExecPrimary(t, accountsSQL+otherTablesSQL+"CREATE VIEW totals AS SELECT id, balance FROM accounts GROUP BY id")
	stopWriter := c.startWriter(writeAccountsSQL + writeOtherTablesSQL)

	c.runUntilCrash(replica, crashpoint.AfterCopyRecord, crashpoint.AfterRange+":2")
	c.overwriteUnrecordedPages(replica)
	c.require(c.Relays[0].Restart())
	c.runUntilCrash(replica, crashpoint.BeforeCopyRecord+":2", crashpoint.MidRepair, crashpoint.MidMerge, crashpoint.AfterIndexBuild,
		crashpoint.BeforeSeedInstall, crashpoint.AfterSeedInstall, crashpoint.BeforeJoin+":2")
	c.require(replica.Start())
	c.AwaitReady(t)
	// A ready replica has all its tables.
	conn := c.ConnectReplicaWithLongWait(t, 0)
	if count := pgtest.QueryValue[int](t, c.ConnectStore(t, 0), "SELECT count(*) FROM slipstream.table_state WHERE is_leaf AND state <> 'ready'"); count != 0 {
		t.Errorf("%d tables of the ready replica are unavailable", count)
	}
	stopWriter()
	c.CompareTables(t)
	pgtest.Exec(t, conn, "TABLE totals")
	c.expectLogLines(replica, 1, seedStartMessage)
	c.expectLogLines(replica, 0, tableRestartMessage)
	c.expectLogLines(replica, 0, tableCopyMessage)
	c.expectAnyLogLine(replica, repairMessage, "public.accounts")
	c.expectAnyLogLine(replica, repairMessage, "public.offices")
	c.expectIntactAccounts(0)
}

func TestSchemaChangesBetweenSnapshotsCostOnlyTheirTables(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	replica := c.Replicas[0]
	c.emptyReplica(replica)
	c.ExecPrimary(t, accountsSQL+`
		CREATE TYPE side AS ENUM ('left', 'right'); CREATE TYPE size AS ENUM ('small');
		CREATE TABLE swapped_labels (id int PRIMARY KEY, side side); INSERT INTO swapped_labels VALUES (1, 'left');
		CREATE TABLE new_label (id int PRIMARY KEY, size size);
		CREATE TABLE retyped (id int PRIMARY KEY, value int); INSERT INTO retyped VALUES (1, 7);
		CREATE TABLE widened (id int PRIMARY KEY); INSERT INTO widened VALUES (1);
		CREATE TABLE untouched (LIKE retyped INCLUDING ALL); INSERT INTO untouched TABLE retyped;
		CREATE TABLE dropped (LIKE retyped INCLUDING ALL); INSERT INTO dropped TABLE retyped;
		CREATE TABLE truncated (LIKE retyped INCLUDING ALL); INSERT INTO truncated TABLE retyped;
		CREATE TABLE wider_key (LIKE retyped INCLUDING ALL); INSERT INTO wider_key TABLE retyped;
		CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE default_partition PARTITION OF parent DEFAULT;
		CREATE TABLE first_name (LIKE retyped INCLUDING ALL); INSERT INTO first_name VALUES (1, 1);
		CREATE TABLE second_name (LIKE retyped INCLUDING ALL); INSERT INTO second_name VALUES (2, 2)`)
	c.runUntilCrash(replica, crashpoint.AfterCopyRecord+":2")
	c.ExecPrimary(t, "ALTER TYPE size ADD VALUE 'large'")
	c.ExecPrimary(t, `
		ALTER TYPE side RENAME VALUE 'left' TO 'other'; ALTER TYPE side RENAME VALUE 'right' TO 'left'; ALTER TYPE side RENAME VALUE 'other' TO 'right';
		INSERT INTO new_label VALUES (1, 'large');
		ALTER TABLE retyped ALTER value TYPE float4; ALTER TABLE widened ADD added int; UPDATE widened SET added = 5;
		DROP TABLE dropped; TRUNCATE truncated; INSERT INTO truncated VALUES (2, 2);
		ALTER TABLE first_name RENAME TO other; ALTER TABLE second_name RENAME TO first_name; ALTER TABLE other RENAME TO second_name;
		ALTER TABLE wider_key DROP CONSTRAINT wider_key_pkey, ADD PRIMARY KEY (id, value); INSERT INTO wider_key VALUES (1, 8);
		CREATE TABLE temporary_partition PARTITION OF parent FOR VALUES IN (1);
		CREATE TABLE created (id int PRIMARY KEY); INSERT INTO created VALUES (1);
		DELETE FROM accounts WHERE id = 2`)
	// Apply creates this partition while the default one has the later row.
	c.ExecPrimary(t, "DROP TABLE temporary_partition; INSERT INTO parent VALUES (1)")
	c.ExecPrimary(t, "CLUSTER accounts USING accounts_balance")
	// The primary crashes while the seed waits for its next snapshot.
	pgtest.Exec(t, c.ConnectPrimary(t), "BEGIN; CREATE TABLE uncommitted (id int PRIMARY KEY)")
	c.require(replica.Start())
	pgtest.WaitUntil(t, "the seed waits for the primary", func() bool { return c.countLogLines(replica, "waiting for a snapshot of the primary") > 0 })
	c.Primary.Kill()
	c.require(c.Primary.Start(t.Context()))
	c.CompareTables(t)
	c.expectLogLines(replica, 1, seedStartMessage)
	c.expectLogLines(replica, 1, tableRestartMessage, "public.accounts")
	c.expectLogLines(replica, 0, tableCopyMessage, "public.untouched")
}

func TestSeedStartsAgainWithOtherTablesOrWithoutItsLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	replica, relay := c.Replicas[0], c.Relays[0]
	c.emptyReplica(replica)
	c.ExecPrimary(t, otherTablesSQL)
	c.runUntilCrash(replica, crashpoint.AfterCopyRecord)
	replica.Arguments = append(replica.Arguments, "--exclude-table=visits")
	c.runUntilCrash(replica, crashpoint.AfterCopyRecord)
	c.expectLogLines(replica, 2, seedStartMessage)

	c.ExecPrimary(t, "DELETE FROM offices WHERE name LIKE '%7'")
	c.require(relay.Stop())
	conn := c.ConnectPrimary(t)
	pgtest.WaitUntil(t, "the relay's slots are dropped", func() bool {
		_, err := conn.Exec(t.Context(), "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
		return err == nil
	})
	c.require(os.RemoveAll(relay.DataDirectory))
	c.require(relay.Start())
	c.require(replica.Start())
	c.CompareTables(t, "public.visits")
	c.expectLogLines(replica, 3, seedStartMessage)
	if _, err := os.Stat(filepath.Join(replica.DataDirectory, "seeding.json")); err == nil {
		t.Error("the seeded replica still has seeding.json")
	}
}

// overwriteUnrecordedPages does what a power loss can: it tears the last page of the stopped store's largest heap.
func (c testCluster) overwriteUnrecordedPages(node *cluster.Node) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.StoreDirectory(), "data", "base", "*", "*"))
	c.require(err)
	var largest os.FileInfo
	var largestPath string
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && (largest == nil || info.Size() > largest.Size()) {
			largest, largestPath = info, path
		}
	}
	file, err := os.OpenFile(largestPath, os.O_WRONLY, 0)
	c.require(err)
	_, err = file.WriteAt(bytes.Repeat([]byte{0x5a}, 4096), largest.Size()-8192)
	c.require(errors.Join(err, file.Close()))
}

func TestSeedSurvivesItsSources(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{ReplicaCount: 2, ReplicaArguments: []string{"--seed-method=logical"}})
	replica, peer := c.Replicas[0], c.Replicas[1]
	c.emptyReplica(replica)
	c.ExecPrimary(t, accountsSQL+"CREATE TABLE small (id int PRIMARY KEY); INSERT INTO small VALUES (1)")
	c.WaitUntilCaughtUp(t)
	stopWriter := c.startWriter(writeAccountsSQL)
	c.runUntilCrash(replica, crashpoint.MidRepair, crashpoint.BeforeSeedInstall)
	stopWriter()
	c.expectAnyLogLine(replica, repairMessage, "public.accounts")
	c.expectLogLines(replica, 0, "source=primary")

	c.require(peer.Stop())
	c.require(replica.Start())
	c.CompareTables(t)
	c.expectLogLines(replica, 1, seedStartMessage)
	c.expectLogLines(replica, 0, tableRestartMessage)
	c.expectLogLines(replica, 0, tableCopyMessage)
	c.expectAnyLogLine(replica, "msg=seeded", "source=primary")
}
