package operations

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestSeedBehindFollowingRelaysWaitsForNoOpenWriter(t *testing.T) {
	t.Parallel()
	var relayAddresses []string
	c := clustertest.Start(t, clustertest.Options{RelayCount: 3, ReplicaCount: 2, Fixture: accountFixture, ConfigureNode: func(node *cluster.NodeConfig) {
		if node.Role == cluster.RoleReplica { // One at each end of the chain of relays.
			node.RelayAddresses = []string{relayAddresses[2*node.Index]}
			return
		}
		if node.Index > 0 {
			node.RelayAddresses = []string{relayAddresses[node.Index-1]}
		}
		relayAddresses = append(relayAddresses, node.ListenAddress)
	}})
	writer := c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO account VALUES (-1, 0)")
	writes := startWrites(t, c, transferSQL)
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	seedFrom := func(expectedSource string) {
		replica := c.Replicas[1]
		requireNoError(replica.Stop())
		requireNoError(os.RemoveAll(replica.DataDirectory))
		requireNoError(os.Remove(replica.LogPath()))
		requireNoError(replica.Start())
		pgtest.WaitUntil(t, "the replica has seeded from "+expectedSource, func() bool {
			return strings.Contains(cluster.ReadLogTail(replica.LogPath(), 1<<20), "msg=seeded source="+expectedSource)
		})
	}
	seedFrom(`"peer`)
	requireNoError(c.Replicas[0].Stop())
	seedFrom("primary")
	requireNoError(c.Replicas[0].Start())
	pgtest.Exec(t, writer, "COMMIT")
	writes.stop()
	c.AwaitReady(t)
	c.CompareTables(t)
}
