package faults_test

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestRelayWithAnEmptyDiskWaitsForThePrimary(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: failoverFixture})
	source := c.GetRelayStatus(t, 0).Source
	c.Primary.Kill()
	relay := c.Relays[0]
	relay.Kill()
	if err := os.RemoveAll(relay.DataDirectory); err != nil {
		t.Fatal(err)
	}
	if err := relay.Start(); err != nil {
		t.Fatal(err)
	}
	pgtest.WaitUntil(t, "the relay reports that the primary is unavailable", func() bool {
		status := c.GetRelayStatus(t, 0)
		return status.State == admin.RelayStarting && strings.Contains(status.Reason, "connect to the primary")
	})
	if err := c.Primary.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.ExecPrimary(t, "INSERT INTO entry VALUES (1, 'new')")
	c.CompareTables(t)
	if actual := c.GetRelayStatus(t, 0).Source; actual != source {
		t.Errorf("source = %s, expected %s as without the outage", actual, source)
	}
}
