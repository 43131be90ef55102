package clone

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

const fixture = `CREATE CAST (integer AS text) WITH INOUT AS IMPLICIT; -- It makes text || integer ambiguous.
	CREATE TABLE item (id integer PRIMARY KEY, amount integer NOT NULL, label text);
	INSERT INTO item SELECT id, id, md5(id::text) FROM generate_series(1, 60000) id;
	CREATE TABLE bulk (id integer PRIMARY KEY);
	CREATE TABLE secret AS SELECT 1 AS id, 'the excluded value' AS content;
	ALTER TABLE secret ADD PRIMARY KEY (id)`

// testCluster starts with one replica, the peer, whose tables are updated until the first comparison.
type testCluster struct {
	*clustertest.Cluster
	t          *testing.T
	stopWrites func()
	// configure changes the replica that addReplica is adding.
	configure func(*cluster.NodeConfig)
}

func startCluster(t *testing.T, options clustertest.Options, configurePeer func(*cluster.NodeConfig)) *testCluster {
	c := &testCluster{t: t, configure: configurePeer}
	options.Fixture, options.ReplicaArguments = fixture, append(options.ReplicaArguments, "--drain-delay", "0s")
	configureAll := options.ConfigureNode
	options.ConfigureNode = func(node *cluster.NodeConfig) {
		if configureAll != nil {
			configureAll(node)
		}
		if node.Role == cluster.RoleReplica && c.configure != nil {
			c.configure(node)
		}
	}
	c.Cluster = clustertest.Start(t, options)
	c.waitUntilPeerIsListed()
	writer := c.ConnectPrimary(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		var err error
		for id := 1; err == nil && ctx.Err() == nil; id++ {
			_, err = writer.Exec(context.Background(), "UPDATE item SET amount = amount + 1 WHERE id = $1::int * 997 % 60000", id)
			time.Sleep(5 * time.Millisecond)
		}
		result <- err
		close(result)
	}()
	c.stopWrites = func() { cancel(); testsupport.RequireNoError(t, <-result) }
	t.Cleanup(c.stopWrites)
	return c
}

func (c *testCluster) waitUntilPeerIsListed() {
	pgtest.WaitUntil(c.t, "the relay names the peer", func() bool {
		return slices.ContainsFunc(c.GetRelayStatus(c.t, 0).Subscribers, func(subscriber admin.SubscriberStatus) bool {
			return subscriber.GatewayAddress != "" && subscriber.DurableLSN != 0
		})
	})
}

func withArguments(arguments ...string) func(*cluster.NodeConfig) {
	return func(node *cluster.NodeConfig) { node.Arguments = append(slices.Clone(node.Arguments), arguments...) }
}

func (c *testCluster) addReplica(configure func(*cluster.NodeConfig)) *cluster.Node {
	c.configure = configure
	node, err := c.AddReplica()
	testsupport.RequireNoError(c.t, err)
	return node
}

func readLog(node *cluster.Node) string { return cluster.ReadLogTail(node.LogPath(), 1<<20) }

// requireClone returns the log's line about the node's only seed.
func (c *testCluster) requireClone(node *cluster.Node) string {
	c.t.Helper()
	_, line, _ := strings.Cut(readLog(node), "msg=seeded ")
	if line, _, _ = strings.Cut(line, "\n"); !strings.Contains(line, "method=clone") || strings.Count(readLog(node), "msg=seeded ") != 1 {
		c.t.Fatalf("%s has not seeded once, by a clone:\n%s", node.Name, readLog(node))
	}
	return line
}

func (c *testCluster) waitForCrash(node *cluster.Node, point crashpoint.Point) {
	c.t.Helper()
	pgtest.WaitUntil(c.t, "the seed has ended", func() bool { return !node.IsRunning() || strings.Contains(readLog(node), "msg=seeded") })
	if node.IsRunning() {
		c.t.Fatalf("%s has not reached %s:\n%s", node.Name, point, readLog(node))
	}
}

func formatCrashPoint(point crashpoint.Point) []string {
	return []string{"SLIPSTREAM_CRASH_POINT=" + string(point)}
}

// The peer may have withheld the clone's last commits, until the capture that precedes a heartbeat.
func TestCloneIsPublishedOnlyAfterAHeartbeat(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Source: "pgoutput"}, nil)
	c.stopWrites()
	node := c.addReplica(func(node *cluster.NodeConfig) { node.Environment = formatCrashPoint(crashpoint.AfterCloneRecovery) })
	c.waitForCrash(node, crashpoint.AfterCloneRecovery)
	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; SELECT FROM slipstream.capture_state FOR UPDATE") // It delays the audit, and so heartbeats.
	c.ExecPrimary(t, "UPDATE pg_class SET relacl = '{}' WHERE relname = 'secret'")
	node.Environment = nil
	testsupport.RequireNoError(t, errors.Join(node.KillStore(), node.Start()))
	pgtest.WaitUntil(t, "the clone applies", func() bool { return strings.Contains(readLog(node), "msg=applying") })
	c.requireClone(node)
	c.ExecPrimary(t, "INSERT INTO bulk VALUES (1)")
	store := c.ConnectStore(t, 1)
	pgtest.WaitUntil(t, "the store has the row", func() bool { return pgtest.QueryValue[bool](t, store, "SELECT EXISTS (TABLE bulk)") })
	reader, err := pgx.Connect(t.Context(), node.DSN())
	if err == nil {
		defer reader.Close(context.Background())
		_, err = reader.Exec(t.Context(), "SET slipstream.max_staleness = 'off'; TABLE secret")
	}
	if pgtest.GetSQLState(err) != "57P03" {
		t.Errorf("a read before the first heartbeat returned error %v, expected 57P03", err)
	}
	pgtest.Exec(t, blocker, "ROLLBACK")
	c.CompareTables(t)
}

// The peer has an index of its own, and prepared work of a transaction that commits after the clone.
func TestCloneContinuesAfterACrashAtEachStep(t *testing.T) {
	t.Parallel()
	tokenPath := testsupport.WriteFile(t, "token", "the relay's token")
	c := startCluster(t, clustertest.Options{ConfigureNode: func(node *cluster.NodeConfig) {
		withArguments(map[cluster.Role]string{cluster.RoleRelay: "--token-file", cluster.RoleReplica: "--relay-token-file"}[node.Role], tokenPath)(node)
	}, PrimarySettings: map[string]string{"logical_decoding_work_mem": "64kB"}},
		func(node *cluster.NodeConfig) {
			withArguments("--replica-index", "CREATE INDEX by_amount ON item (amount)", "--segment-rows", "5000", "--parallel-rows", "5000")(node)
			node.Environment = formatCrashPoint(crashpoint.MidCloneSource + ":10")
		})
	peer, node := c.Replicas[0], c.addReplica(withArguments("--replica-index", "CREATE INDEX by_label ON item (label)"))
	pgtest.WaitUntil(t, "the peer has crashed", func() bool { return !peer.IsRunning() })
	node.Kill() // It would wait only 10 s for the peer of so small a clone.
	peer.Environment = nil
	testsupport.RequireNoError(t, errors.Join(peer.KillStore(), peer.Start(), peer.WaitUntilReady(testsupport.NewContext(t))))

	peerStore, bulkWriter := c.ConnectStore(t, 0), c.ConnectPrimary(t)
	const indexesSQL = "SELECT coalesce(string_agg(indexname, ' '), '') FROM pg_indexes WHERE indexname LIKE 'by%'"
	pgtest.WaitUntil(t, "the peer has built its index", func() bool { return pgtest.QueryValue[string](t, peerStore, indexesSQL) == "by_amount" })
	pgtest.Exec(t, bulkWriter, "BEGIN; INSERT INTO bulk SELECT generate_series(1, 100000)")
	pgtest.WaitUntil(t, "the peer has prepared work", func() bool {
		return pgtest.QueryValue[bool](t, peerStore, "SELECT EXISTS (SELECT FROM pg_prepared_xacts)")
	})

	for _, point := range []crashpoint.Point{
		crashpoint.MidClone, crashpoint.AfterCloneProgress, crashpoint.BeforeCloneWAL,
		crashpoint.BeforeCloneMove, crashpoint.AfterCloneMove, crashpoint.AfterCloneRecovery,
	} {
		node.Environment = formatCrashPoint(point)
		testsupport.RequireNoError(t, errors.Join(node.KillStore(), node.Start()))
		c.waitForCrash(node, point)
	}
	node.Environment = nil
	testsupport.RequireNoError(t, errors.Join(node.KillStore(), node.Start()))
	c.AwaitReady(t)
	if line := c.requireClone(node); !strings.Contains(line, "received_bytes=0 ") || strings.Count(readLog(node), "resumed=true") < 2 {
		t.Errorf("the clone has repeated its work:\n%s", readLog(node))
	}
	if rowCount := pgtest.QueryValue[int](t, c.ConnectReplicaWithLongWait(t, 1), "SELECT count(*) FROM bulk"); rowCount != 0 {
		t.Errorf("the clone shows %d rows of an open transaction", rowCount)
	}
	pgtest.Exec(t, bulkWriter, "COMMIT")
	c.stopWrites()
	c.CompareTables(t)
	cloneStore := c.ConnectStore(t, 1)
	pgtest.WaitUntil(t, "the clone has only its own index", func() bool { return pgtest.QueryValue[string](t, cloneStore, indexesSQL) == "by_label" })
	if slotCount := pgtest.QueryValue[int](t, peerStore, "SELECT count(*) FROM pg_replication_slots"); slotCount != 0 {
		t.Errorf("the peer still has %d slots", slotCount)
	}
}

func TestReplicasCloneAcrossMedia(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{
		StoreMedium: storefiles.Memory, ReplicaArguments: []string{"--store-memory-dir", testsupport.NewTmpfsDirectory(t)},
		StoreSettings: map[string]string{"max_wal_size": "64MB", "min_wal_size": "32MB", "wal_keep_size": "0"},
	}, nil)
	inMemory := c.addReplica(nil)
	onDisk := c.addReplica(func(node *cluster.NodeConfig) { node.StoreMedium = storefiles.Disk })
	c.AwaitReady(t)
	c.requireClone(inMemory)
	c.requireClone(onDisk)
	if actual := pgtest.QueryValue[string](t, c.ConnectStore(t, 2), "SHOW full_page_writes"); actual != "on" {
		t.Errorf("full_page_writes is %s on disk, after a clone of a store in memory", actual)
	}

	inMemory.Kill()
	testsupport.RequireNoError(t, errors.Join(inMemory.KillStore(), inMemory.RemoveMemoryFiles(), inMemory.Start()))
	c.AwaitReady(t)
	c.stopWrites()
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 1); status.SeedCount != 0 || status.StoreMedium.Kind != string(storefiles.Memory) {
		t.Errorf("the clone in memory has not restored its own base image: %+v", status)
	}
}

func TestOtherTablesAndLibrariesNeedALogicalSeedAndDamageOnlyTheChangedBlocks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{}, nil)
	damaged := c.addReplica(nil)
	subset := c.addReplica(withArguments("--exclude-table", "secret"))
	c.AwaitReady(t)
	c.requireClone(damaged)
	if refusal := c.GetReplicaStatus(t, 2).CloneRefusal; !strings.Contains(refusal, "it selects other tables") || !strings.Contains(readLog(subset), "it selects other tables") {
		t.Errorf("the status gives the reason %q for the logical seed, and the log is:\n%s", refusal, readLog(subset))
	}
	testsupport.RequireNoError(t, subset.Stop())
	c.Replicas = c.Replicas[:2]
	testsupport.RequireNoError(t, filepath.WalkDir(subset.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || strings.Contains(path, "pg_wal") {
			return err
		}
		content, err := os.ReadFile(path)
		if strings.Contains(string(content), "the excluded value") {
			t.Errorf("%s has a row of the excluded table", path)
		}
		return err
	}))

	c.stopWrites()
	path := pgtest.QueryValue[string](t, c.ConnectStore(t, 1), "SELECT pg_relation_filepath('public.secret')")
	testsupport.RequireNoError(t, damaged.Stop())
	testsupport.RequireNoError(t, errors.Join(os.Remove(filepath.Join(damaged.StoreDirectory(), "data", path)), os.Remove(damaged.LogPath()), damaged.Start()))
	c.AwaitReady(t)
	c.CompareTables(t)
	var totalBytes, receivedBytes int64
	_, sizes, _ := strings.Cut(c.requireClone(damaged), " bytes=")
	if _, err := fmt.Sscanf(sizes, "%d received_bytes=%d", &totalBytes, &receivedBytes); err != nil || receivedBytes >= totalBytes {
		t.Errorf("the second clone has used none of the replica's files: bytes=%s", sizes)
	}

	// Each store has its own cluster_name.
	pgtest.Exec(t, c.ConnectStore(t, 0), `CREATE OR REPLACE FUNCTION slipstream.describe_libraries() RETURNS jsonb LANGUAGE sql
		AS $$ SELECT jsonb_build_object('libc', current_setting('cluster_name')) $$`)
	testsupport.RequireNoError(t, errors.Join(damaged.Stop(), os.RemoveAll(damaged.DataDirectory), damaged.Start()))
	c.AwaitReady(t)
	c.CompareTables(t)
	if refusal := c.GetReplicaStatus(t, 1).CloneRefusal; !strings.Contains(refusal, "its version of libc is") {
		t.Errorf("the status gives the reason %q for the logical seed, expected the version of libc", refusal)
	}
}
