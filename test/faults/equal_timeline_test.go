package faults_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelayDoesNotReturnToAFormerPrimaryOfTheSameTimeline(t *testing.T) {
	t.Parallel()
	c := startFailoverCluster(t, "")
	relay := c.Relays[0]
	c.CompareTables(t)
	testsupport.RequireNoError(t, relay.Stop())
	c.stopStandby(t)
	c.primary.Stop()
	testsupport.RequireNoError(t, os.Remove(filepath.Join(c.standby.DataDirectory(), "standby.signal")))
	testsupport.RequireNoError(t, errors.Join(c.standby.Start(t.Context()), c.primary.Start(t.Context()), relay.Start()))
	c.waitForRelayRefusal(t, "are both primaries") // It was down during the move.
	c.primary.Stop()
	c.PrimaryDSN = c.standby.TCPDSN()
	c.insertRows(t, "new", 10)
	c.requireRestoredRows(t)
	c.requireNoReturnToPrimary(t, "which replaced it")

	replica := c.Replicas[0]
	testsupport.RequireNoError(t, errors.Join(replica.Stop(), os.RemoveAll(replica.DataDirectory), replica.Start()))
	pgtest.WaitUntil(t, "an empty replica refuses to choose a primary", func() bool {
		status := c.GetReplicaStatus(t, 0)
		if status.State == admin.ReplicaServing {
			t.Fatal("the replica has seeded")
		}
		return strings.Contains(status.Reason, "are both primaries")
	})
}

// requireNoReturnToPrimary runs c.primary while its successor c.standby is stopped.
func (c *failoverCluster) requireNoReturnToPrimary(t *testing.T, reason string) {
	relay := c.Relays[0]
	visible := c.GetReplicaStatus(t, 0).VisibleLSN
	pgtest.WaitUntil(t, "the relay's log is durable", func() bool { return c.GetRelayStatus(t, 0).DurableLSN >= visible })

	seedCount := c.GetReplicaStatus(t, 0).SeedCount
	testsupport.RequireNoError(t, relay.Stop())
	c.standby.Stop()
	testsupport.RequireNoError(t, c.primary.Start(t.Context()))
	testsupport.RequireNoError(t, relay.Start())
	c.waitForRelayRefusal(t, reason)
	testsupport.RequireNoError(t, c.standby.Start(t.Context()))
	c.insertRows(t, "new", 10)
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != seedCount {
		t.Fatalf("the replica seeded again: %s", status.SeedReason)
	}
}
