package faults_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelayWithAnEmptyDiskWaitsForThePrimary(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: failoverFixture})
	source := c.GetRelayStatus(t, 0).Source
	c.Primary.Kill()
	relay := c.Relays[0]
	relay.Kill()
	testsupport.RequireNoError(t, os.RemoveAll(relay.DataDirectory))
	testsupport.RequireNoError(t, relay.Start())
	pgtest.WaitUntil(t, "the relay reports that the primary is unavailable", func() bool {
		status := c.GetRelayStatus(t, 0)
		return status.State == admin.RelayStarting && strings.Contains(status.Reason, "connect to the primary")
	})
	testsupport.RequireNoError(t, c.Primary.Start(t.Context()))
	c.ExecPrimary(t, "INSERT INTO entry VALUES (1, 'new')")
	c.CompareTables(t)
	if actual := c.GetRelayStatus(t, 0).Source; actual != source {
		t.Errorf("source = %s, expected %s as without the outage", actual, source)
	}
}

// TestRestoredPrimaryMakesReplicasSeed returns the primary to a copy of its disk, which starts no new timeline.
func TestRestoredPrimaryMakesReplicasSeed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Source: source, Fixture: failoverFixture})}
		relay, replica := c.Relays[0], c.Replicas[0]
		restartPrimary := func(script string, directories []string) {
			relay.Kill()
			c.Primary.Kill()
			for _, directory := range directories {
				testsupport.RunProgram(t, exec.Command("sh", "-c", script, directory))
			}
			testsupport.RequireNoError(t, c.Primary.Start(t.Context()))
		}
		for _, isRelayRestored := range []bool{false, true} {
			directories := []string{c.Primary.DataDirectory()}
			if isRelayRestored {
				directories = append(directories, relay.DataDirectory)
			}
			restartPrimary(`cp -a "$0" "$0_old"`, directories)
			testsupport.RequireNoError(t, relay.Start())
			c.insertRows(t, "lost", 10)
			c.CompareTables(t)
			if isRelayRestored { // Only a file of the replica then knows of the lost commits.
				testsupport.RequireNoError(t, replica.Stop())
			}
			restartPrimary(`rm -r "$0" && mv "$0_old" "$0"`, directories)
			c.insertRows(t, "new", 30_000) // The primary passes the replica's position before the relay is back.
			testsupport.RequireNoError(t, relay.Start())
			if isRelayRestored {
				testsupport.RequireNoError(t, replica.Start())
			}
			var origins string
			pgtest.WaitUntil(t, "the replica serves fresh reads", func() bool {
				var err error
				origins, err = c.readOrigins(t.Context(), "SET slipstream.max_staleness = 0")
				return err == nil
			})
			if reason := c.GetReplicaStatus(t, 0).SeedReason; origins != "new,shared" || !strings.Contains(reason, "restored to an earlier state") {
				t.Fatalf("with isRelayRestored = %t the replica has rows of %q and last seeded because %s", isRelayRestored, origins, reason)
			}
			c.CompareTables(t)
		}
	})
}
