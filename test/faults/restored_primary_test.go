package faults_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// The watermark and the saved heartbeat can be a second old, and so precede the disk copy. The test removes them.
func TestRestoredPrimaryIsNoticedByTheLastCommit(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Source: source, Fixture: failoverFixture})}
		relay, replica := c.Relays[0], c.Replicas[0]
		restartPrimary := func(script string) {
			testsupport.RequireNoError(t, relay.Stop())
			c.Primary.Kill()
			testsupport.RunProgram(t, exec.Command("sh", "-c", script, c.Primary.DataDirectory()))
			testsupport.RequireNoError(t, c.Primary.Start(t.Context()))
		}
		restartPrimary(`cp -a "$0" "$0_old"`)
		testsupport.RequireNoError(t, relay.Start())
		c.insertRows(t, "lost", 30_000)
		c.CompareTables(t)
		visible := c.GetReplicaStatus(t, 0).VisibleLSN
		pgtest.WaitUntil(t, "the rows are durable", func() bool { return c.GetReplicaStatus(t, 0).DurableLSN >= visible })
		requireRestoredRows := func() {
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

		t.Log("the relay's new log covers the position of a replica that was down")
		testsupport.RequireNoError(t, replica.Stop())
		testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "heartbeat.json")))
		restartPrimary(`rm -r "$0" && mv "$0_old" "$0"`)
		testsupport.RequireNoError(t, relay.Start())
		pgtest.WaitUntil(t, "the relay has a new log", func() bool {
			status := c.GetRelayStatus(t, 0)
			return status.LogRestarts > 0 && status.State == admin.RelayStreaming
		})
		c.insertRows(t, "new", 60_000)
		testsupport.RequireNoError(t, replica.Start())
		requireRestoredRows()

		t.Log("the primary passes the end of the log of a relay that is down")
		restartPrimary(`cp -a "$0" "$0_old"`)
		testsupport.RequireNoError(t, relay.Start())
		c.insertRows(t, "lost", 10)
		c.CompareTables(t)
		restartPrimary(`rm -r "$0" && mv "$0_old" "$0"`)
		testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(relay.DataDirectory, "watermark.json")))
		c.insertRows(t, "new", 30_000)
		testsupport.RequireNoError(t, relay.Start())
		requireRestoredRows()
	})
}
