package faults_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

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

// TestRestoredPrimaryIsRefused returns the primary to a copy of its disk, which starts no new timeline.
func TestRestoredPrimaryIsRefused(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Source: source, Fixture: failoverFixture})}
		restartPrimary := func(command string, arguments ...string) {
			c.Primary.Kill()
			if output, err := exec.Command(command, arguments...).CombinedOutput(); err != nil {
				t.Fatalf("%s: %v: %s", command, err, output)
			}
			testsupport.RequireNoError(t, c.Primary.Start(t.Context()))
		}
		dataDirectory := c.Primary.DataDirectory()
		restartPrimary("cp", "-a", dataDirectory, dataDirectory+"_old")
		c.insertRows(t, "lost", 10)
		c.CompareTables(t)
		c.Relays[0].Kill()
		restartPrimary("sh", "-c", `rm -r "$0" && mv "$0_old" "$0"`, dataDirectory)
		c.insertRows(t, "new", 30_000) // The primary passes the relay's position before the relay is back.
		testsupport.RequireNoError(t, c.Relays[0].Start())
		pgtest.WaitUntil(t, "the relay reports the restore or streams", func() bool {
			status := c.GetRelayStatus(t, 0)
			return strings.Contains(status.Reason, "restored") || status.State == admin.RelayStreaming
		})
		time.Sleep(3 * time.Second) // The default freshness demand expires, and the relay retries several times.
		if origins, err := c.readOrigins(t.Context(), "RESET slipstream.max_staleness"); err == nil {
			t.Fatalf("the replica serves rows of %q as fresh", origins)
		}
		if origins, err := c.readOrigins(t.Context(), "SET slipstream.max_staleness = 'off'"); origins != "lost,shared" {
			t.Fatalf("the replica has rows of %q (error: %v), expected its state before the restore", origins, err)
		}

		// The remedy that the relay names.
		for _, node := range c.Nodes() {
			testsupport.RequireNoError(t, errors.Join(node.Stop(), os.RemoveAll(node.DataDirectory)))
		}
		for _, node := range c.Nodes() {
			testsupport.RequireNoError(t, node.Start())
		}
		c.CompareTables(t)
	})
}
