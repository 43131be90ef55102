package faults_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// TestLostCommitsAreNotServedWhileNoSeedIsPossible keeps the new primary from the replica, but not from its relay.
func TestLostCommitsAreNotServedWhileNoSeedIsPossible(t *testing.T) {
	t.Parallel()
	c := startFailoverCluster(t, "")
	relay, replica := c.Relays[0], c.Replicas[0]
	replica.PrimaryDSN = c.primary.TCPDSN()
	testsupport.RequireNoError(t, replica.Restart())
	c.stopStandby(t)
	c.insertRows(t, "lost", 10)
	c.WaitUntilCaughtUp(t)
	c.primary.Kill()
	c.promoteStandby(t)
	requireRefusal := func(reason string) {
		t.Helper()
		// While apply stops, the state "stale" already has the relay's error as its reason.
		pgtest.WaitUntil(t, "the replica has failed with "+reason, func() bool {
			status := c.GetReplicaStatus(t, 0)
			return status.State == admin.ReplicaFailed && strings.Contains(status.Reason, reason)
		})
		if origins, err := c.readOrigins(t.Context(), "SET slipstream.max_staleness = off"); err == nil {
			t.Fatalf("the replica serves rows of %q", origins)
		}
	}
	requireRefusal("not in the primary's history")
	testsupport.RequireNoError(t, relay.Stop())
	testsupport.RequireNoError(t, replica.Restart())
	requireRefusal("no relay has confirmed")

	replica.PrimaryDSN = c.PrimaryDSN
	testsupport.RequireNoError(t, relay.Start())
	testsupport.RequireNoError(t, replica.Restart())
	c.CompareTables(t)
}

func TestDiskCopyOfThePrimarySuppliesNoSequenceValues(t *testing.T) {
	t.Parallel()
	production := pgtest.StartPrimary(t, nil)
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: production.TCPDSN(), Fixture: "CREATE SEQUENCE number; SELECT setval('number', 7)"})
	clone := production.StartStandby(t, nil)
	clone.Stop()
	testsupport.RequireNoError(t, os.Remove(clone.DataDirectory()+"/standby.signal"))
	testsupport.RequireNoError(t, clone.Start(t.Context()))
	pgtest.Exec(t, clone.Open(t), "SELECT setval('number', 1000)")
	c.Replicas[0].PrimaryDSN = pgtest.FormatDSN(clone.Port(), production.Port())
	// Without that file the replica does not begin with the host that it used last.
	testsupport.RequireNoError(t, errors.Join(c.Replicas[0].Stop(), os.Remove(filepath.Join(c.Replicas[0].DataDirectory, "timeline.json")), c.Replicas[0].Start()))
	c.WaitUntilCaughtUp(t)
	if value := pgtest.QueryValue[int](t, c.ConnectReplicaWithLongWait(t, 0), "SELECT last_value FROM number"); value != 7 {
		t.Errorf("the sequence has the value %d, expected 7", value)
	}
}
