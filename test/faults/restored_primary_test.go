package faults_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

const (
	copyDiskScript    = `cp -a "$0" "$0_old"`
	restoreDiskScript = `rm -r "$0" && mv "$0_old" "$0"`
)

// restartPrimary stops the relay, and runs script on the primary's directory while it is down.
func (c *failoverCluster) restartPrimary(t *testing.T, script string) {
	t.Helper()
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	c.Primary.Kill()
	testsupport.RunProgram(t, exec.Command("sh", "-c", script, c.Primary.DataDirectory()))
	testsupport.RequireNoError(t, c.Primary.Start(t.Context()))
}

func (c *failoverCluster) requireRestoredRows(t *testing.T) {
	t.Helper()
	var origins string
	pgtest.WaitUntil(t, "the replica serves fresh reads", func() bool {
		var err error
		origins, err = c.readOrigins(t.Context(), "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '5s'")
		return err == nil
	})
	if origins != "new,shared" {
		t.Fatalf("the replica has rows of %q", origins)
	}
	c.CompareTables(t)
}

// The watermark and the saved heartbeat can be a second old, and so precede the disk copy. The test removes them.
func TestRestoredPrimaryIsNoticedByTheLastCommit(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Source: source, Fixture: failoverFixture})}
		relay, replica := c.Relays[0], c.Replicas[0]
		c.restartPrimary(t, copyDiskScript)
		testsupport.RequireNoError(t, relay.Start())
		c.insertRows(t, "lost", 30_000)
		c.CompareTables(t)
		visible := c.GetReplicaStatus(t, 0).VisibleLSN
		pgtest.WaitUntil(t, "the rows are durable", func() bool { return c.GetReplicaStatus(t, 0).DurableLSN >= visible })

		t.Log("the relay's new log covers the position of a replica that was down")
		testsupport.RequireNoError(t, replica.Stop())
		testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "heartbeat.json")))
		c.restartPrimary(t, restoreDiskScript)
		testsupport.RequireNoError(t, relay.Start())
		pgtest.WaitUntil(t, "the relay has a new log", func() bool {
			status := c.GetRelayStatus(t, 0)
			return status.LogRestarts > 0 && status.State == admin.RelayStreaming
		})
		c.insertRows(t, "new", 60_000)
		testsupport.RequireNoError(t, replica.Start())
		c.requireRestoredRows(t)

		t.Log("the primary passes the end of the log of a relay that is down")
		c.restartPrimary(t, copyDiskScript)
		testsupport.RequireNoError(t, relay.Start())
		c.insertRows(t, "lost", 10)
		c.CompareTables(t)
		c.restartPrimary(t, restoreDiskScript)
		testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(relay.DataDirectory, "watermark.json")))
		c.insertRows(t, "new", 30_000)
		testsupport.RequireNoError(t, relay.Start())
		c.requireRestoredRows(t)
	})
}

func TestRestoreBeforeTheFirstHeartbeatAfterASeedIsNoticed(t *testing.T) {
	t.Parallel()
	c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Fixture: failoverFixture})}
	relay, replica := c.Relays[0], c.Replicas[0]
	waitForSeedPhase := func(text string) {
		pgtest.WaitUntil(t, "the seed's phase has "+text, func() bool {
			status, err := admin.GetStatus[admin.ReplicaStatus](t.Context(), replica.AdminURL())
			return err == nil && status.Seed != nil && strings.Contains(status.Seed.Phase, text)
		})
	}
	testsupport.RequireNoError(t, replica.Stop())
	testsupport.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	c.restartPrimary(t, copyDiskScript)
	testsupport.RunProgram(t, exec.Command("sh", "-c", copyDiskScript, relay.DataDirectory))
	testsupport.RequireNoError(t, relay.Start())

	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "SELECT pg_advisory_lock($1, n) FROM generate_series(0, $2::integer) n", scan.AdvisoryLockClass, scan.MaxPrimaryScans)
	testsupport.RequireNoError(t, replica.Start())
	waitForSeedPhase("copies that are reading the primary")
	testsupport.RequireNoError(t, relay.Stop())
	c.insertRows(t, "lost", 10_000)
	pgtest.Exec(t, blocker, "SELECT pg_advisory_unlock_all()")
	pgtest.WaitUntil(t, "the seed has copied the rows", func() bool {
		log, _ := os.ReadFile(replica.LogPath())
		return strings.Count(string(log), "msg=seeded") == 2
	})

	c.restartPrimary(t, restoreDiskScript)
	testsupport.RunProgram(t, exec.Command("sh", "-c", restoreDiskScript, relay.DataDirectory))
	c.insertRows(t, "new", 60_000)
	testsupport.RequireNoError(t, relay.Start())
	c.requireRestoredRows(t)
}
