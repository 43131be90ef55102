package medium

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/lab/checksum"
	"slipstream/internal/notify"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

const fixture = `CREATE CAST (integer AS text) WITH INOUT AS IMPLICIT; -- It makes text || integer ambiguous.
	CREATE TABLE item (id integer PRIMARY KEY, amount integer NOT NULL, label text);
	INSERT INTO item SELECT id, id, md5(id::text) FROM generate_series(1, 30000) id`

// testCluster has one relay and one replica, whose store is configured for memory.
type testCluster struct {
	*clustertest.Cluster
	t              *testing.T
	relay, replica *cluster.Node
}

func startCluster(t *testing.T, source string, arguments ...string) *testCluster {
	t.Helper()
	if !slices.Contains(arguments, "--store-memory-dir") {
		arguments = append(arguments, "--store-memory-dir", testsupport.NewTmpfsDirectory(t))
	}
	c := clustertest.Start(t, clustertest.Options{
		Source: source, Fixture: fixture, StoreMedium: storefiles.Memory, ReplicaArguments: append(arguments, "--drain-delay", "0s"),
		StoreSettings: map[string]string{"max_wal_size": "64MB", "min_wal_size": "32MB", "wal_keep_size": "0"},
	})
	return &testCluster{c, t, c.Relays[0], c.Replicas[0]}
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	testsupport.RequireNoError(c.t, err)
}

func (c *testCluster) waitForStatus(description string, condition func(admin.ReplicaStatus) bool) (status admin.ReplicaStatus) {
	c.t.Helper()
	c.requireNoError(notify.RetryUntilSuccess(testsupport.NewContext(c.t), 20*time.Millisecond, func() error {
		if status = c.GetReplicaStatus(c.t, 0); !condition(status) {
			return fmt.Errorf("expected %s, but the status is %+v", description, status)
		}
		return nil
	}))
	return status
}

// waitUntilDurable waits until the replica reports all that the primary has committed as durable.
func (c *testCluster) waitUntilDurable() admin.ReplicaStatus {
	c.t.Helper()
	c.CompareTables(c.t)
	visible := c.GetReplicaStatus(c.t, 0).VisibleLSN
	return c.waitForStatus("a durable position", func(status admin.ReplicaStatus) bool { return status.DurableLSN >= visible })
}

// requireState checks the replica's rows, its medium and the seeds of its present process.
func (c *testCluster) requireState(kind storefiles.Kind, seedCount uint64) admin.ReplicaStatus {
	c.t.Helper()
	status := c.waitUntilDurable()
	if status.StoreMedium.Kind != string(kind) || (c.getMemoryPath() != "") != (kind == storefiles.Memory) || status.SeedCount != seedCount {
		c.t.Fatalf("expected the medium %s after %d seeds, but the files are in %q and the status is %+v", kind, seedCount, c.getMemoryPath(), status)
	}
	return status
}

// getMemoryPath returns the store's directory in memory, or "".
func (c *testCluster) getMemoryPath() string {
	path, _ := os.Readlink(filepath.Join(c.replica.StoreDirectory(), "data"))
	return path
}

// listFiles returns the matches of pattern in the replica's data directory.
func (c *testCluster) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.replica.DataDirectory, pattern))
	c.requireNoError(err)
	return paths
}

// loseMemory kills the replica and its store, and deletes their files in memory.
func (c *testCluster) loseMemory() {
	c.t.Helper()
	path := c.getMemoryPath()
	c.replica.Kill()
	c.requireNoError(c.replica.RemoveMemoryFiles())
	c.requireAbsent(path)
}

func (c *testCluster) requireAbsent(path string) {
	c.t.Helper()
	if _, err := os.Lstat(path); !os.IsNotExist(err) {
		c.t.Fatalf("expected that %s does not exist, but Lstat returned %v", path, err)
	}
}

// crashAt starts the stopped replica once for each of points, and waits until it has killed itself there.
func (c *testCluster) crashAt(points ...crashpoint.Point) {
	c.t.Helper()
	environment := c.replica.Environment
	for _, point := range points {
		c.replica.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+string(point))
		c.requireNoError(c.replica.Start())
		c.replica.Environment = environment
		select {
		case <-c.replica.Exited():
		case <-testsupport.NewContext(c.t).Done():
			c.t.Fatalf("the replica did not reach the crash point %s", point)
		}
	}
}

// startWithUnreportedMark starts the stopped replica so that durable_lsn is 0/0 until its first flush, and then the result of that flush.
// The durable mark is absent until the first status. It returns for the check of the store's recovered position, unless a flush has written a new one.
func (c *testCluster) startWithUnreportedMark() {
	c.t.Helper()
	path := filepath.Join(c.replica.DataDirectory, "durable")
	c.requireNoError(os.Rename(path, path+".saved"))
	c.requireNoError(c.replica.Start())
	c.GetReplicaStatus(c.t, 0)
	if err := os.Link(path+".saved", path); !os.IsExist(err) {
		c.requireNoError(err)
	}
	c.requireNoError(os.Remove(path + ".saved"))
}

// requireLocalRecovery calls stopReplica, and checks that the replica's first snapshot after its next start has
// the primary's rows. Meanwhile it can reach neither the relay nor the primary.
func (c *testCluster) requireLocalRecovery(stopReplica func()) {
	c.t.Helper()
	durable, expected := c.waitUntilDurable().DurableLSN, c.computeChecksum(c.PrimaryDSN)
	c.relay.Kill()
	c.replica.PrimaryDSN = "host=" + c.t.TempDir()
	stopReplica()
	c.startWithUnreportedMark()
	status := c.waitForStatus("a snapshot or a seed", func(status admin.ReplicaStatus) bool { return status.VisibleLSN != 0 || status.SeedCount > 0 })
	if status.VisibleLSN < durable {
		c.t.Fatalf("%s was durable, but the status after the restart is %+v", durable, status)
	}
	if actual := c.computeChecksum(c.replica.DSN()); actual != expected {
		c.t.Fatalf("the table has the checksum %+v after the restart, expected %+v", actual, expected)
	}
	if status = c.waitForStatus("a durable position", func(status admin.ReplicaStatus) bool { return status.DurableLSN != 0 }); status.DurableLSN < durable {
		c.t.Fatalf("the durable position went back from %s to %s", durable, status.DurableLSN)
	}
	c.replica.PrimaryDSN = c.PrimaryDSN // It applies from the next start.
	c.requireNoError(c.relay.Start())
}

func (c *testCluster) computeChecksum(dsn string) checksum.Checksum {
	c.t.Helper()
	conn, err := checksum.Connect(c.t.Context(), dsn)
	c.requireNoError(err)
	defer conn.Close(context.Background())
	_, err = conn.Exec(c.t.Context(), "SET slipstream.max_staleness = 'off'")
	c.requireNoError(err)
	result, err := checksum.Compute(c.t.Context(), conn, "public.item")
	c.requireNoError(err)
	return result
}

// writeRows commits small transactions that cannot be applied twice or skipped without a trace.
func (c *testCluster) writeRows() {
	c.t.Helper()
	c.ExecPrimary(c.t, `DO $$ BEGIN FOR index IN 1..200 LOOP
		SET LOCAL synchronous_commit = off; INSERT INTO item SELECT max(id) + 1, index FROM item; COMMIT; END LOOP; END $$`)
}
