package clone

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func (c *testCluster) restartEmpty(node *cluster.Node) {
	c.t.Helper()
	node.Kill()
	testsupport.RequireNoError(c.t, errors.Join(node.KillStore(), os.RemoveAll(node.DataDirectory), os.Remove(node.LogPath()), node.Start()))
}

// waitForLog returns the node's log once it has any of texts.
func (c *testCluster) waitForLog(node *cluster.Node, texts ...string) (log string) {
	c.t.Helper()
	pgtest.WaitUntil(c.t, "the log has one of "+strings.Join(texts, ", "), func() bool {
		log = readLog(node)
		for _, text := range texts {
			if strings.Contains(log, text) {
				return true
			}
		}
		return false
	})
	return log
}

func TestSeedAfterWrongRowsReadsThePrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{AllowsRepairs: true}, nil)
	c.stopWrites()
	pgtest.Exec(t, c.ConnectStore(t, 0), "UPDATE public.secret SET content = 'a wrong value'")
	node := c.addReplica(nil)
	c.AwaitReady(t)
	c.requireClone(node)
	expectPrimaryRows := func() {
		t.Helper()
		c.AwaitReady(t)
		if actual := pgtest.QueryValue[string](t, c.ConnectReplicaWithLongWait(t, 1), "SELECT content FROM secret"); actual != "the excluded value" {
			t.Fatalf("the new store has %q, expected the primary's value:\n%s", actual, readLog(node))
		}
	}

	// Open DDL delays each snapshot of the primary, so the restart precedes the seed's first record.
	migration := c.ConnectPrimary(t)
	pgtest.Exec(t, c.ConnectStore(t, 1), "DELETE FROM public.item WHERE id = 1; INSERT INTO public.bulk VALUES (1)")
	c.ExecPrimary(t, "DELETE FROM item WHERE id = 1")
	c.CompareTables(t, "public.secret", "public.bulk")
	pgtest.Exec(t, migration, "BEGIN; CREATE TABLE added (id integer PRIMARY KEY)")
	c.ExecPrimary(t, "INSERT INTO bulk VALUES (1)")
	pgtest.WaitUntil(t, "the replica seeds", func() bool { return c.GetReplicaStatus(t, 1).SeedCount == 2 })
	node.Kill()
	testsupport.RequireNoError(t, errors.Join(node.KillStore(), node.Start()))
	pgtest.Exec(t, migration, "COMMIT")
	expectPrimaryRows()

	testsupport.RequireNoError(t, errors.Join(node.Stop(), os.Remove(filepath.Join(node.DataDirectory, "seeded.json")), os.Remove(node.LogPath()), node.Start()))
	c.AwaitReady(t)
	c.requireClone(node)

	c.checkCloneOfZeroedPage(node)

	withArguments("--seed-method", "primary")(&node.NodeConfig)
	c.restartEmpty(node)
	expectPrimaryRows()
}

// Relay 1 follows relay 0, as in another region.
func TestOneReplicaOfAFollowingRelayClonesAnUpstreamPeer(t *testing.T) {
	t.Parallel()
	var relayAddresses []string
	c := startCluster(t, clustertest.Options{RelayCount: 2, ConfigureNode: func(node *cluster.NodeConfig) {
		if node.Role == cluster.RoleRelay {
			node.RelayAddresses, relayAddresses = relayAddresses, append(relayAddresses, node.ListenAddress)
		} else {
			node.RelayAddresses = []string{relayAddresses[min(node.Index, 1)]}
		}
	}}, nil)
	nodes := []*cluster.Node{c.addReplica(nil), c.addReplica(nil)}
	c.AwaitReady(t)
	lines := c.requireClone(nodes[0]) + "\n" + c.requireClone(nodes[1])
	if strings.Count(lines, `"peer `+c.Replicas[0].ListenAddress+`"`) != 1 {
		t.Errorf("expected one clone of %s:\n%s", c.Replicas[0].ListenAddress, lines)
	}
}

// A sparse file makes the peer too large for any disk, so both refusals precede the transfer.
func TestLargeCloneFirstComparesLibrariesAndFreeSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{}, nil)
	c.stopWrites()
	c.ExecPrimary(t, "CREATE EXTENSION hstore VERSION '1.7'") // It is not the default version.
	c.WaitUntilCaughtUp(t)
	sparsePath := filepath.Join(c.Replicas[0].StoreDirectory(), "data", "sparse")
	testsupport.RequireNoError(t, errors.Join(os.WriteFile(sparsePath, nil, 0o644), os.Truncate(sparsePath, 15<<40)))
	node := c.addReplica(nil)
	expectRefusal := func(expected string) {
		t.Helper()
		if log := c.waitForLog(node, "the seed copies rows instead of files"); !strings.Contains(log, expected) {
			t.Errorf("the log lacks the reason %q:\n%s", expected, log)
		}
	}
	expectRefusal("its files have 15 TiB, but the disk has room for")

	pgtest.Exec(t, c.ConnectStore(t, 0), `CREATE OR REPLACE FUNCTION slipstream.describe_libraries() RETURNS jsonb LANGUAGE sql
		AS $$ SELECT jsonb_build_object('libc', 'another version'::text, 'extension plpgsql', '1.0'::text, 'extension hstore', default_version)
			FROM pg_available_extensions WHERE name = 'hstore' $$`)
	c.restartEmpty(node)
	expectRefusal("its version of libc is")
}
