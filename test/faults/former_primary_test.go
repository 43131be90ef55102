package faults_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestNodesLeaveARunningFormerPrimaryAndNeverReturn(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startFailoverCluster(t, source)
		relay, replica := c.Relays[0], c.Replicas[0]
		c.stopStandby(t)
		c.promoteStandby(t)
		c.PrimaryDSN = c.standby.TCPDSN()
		c.insertRows(t, "new", 10)
		pgtest.WaitUntil(t, "the replica serves the promoted server's rows", func() bool {
			origins, _ := c.readOrigins(t.Context(), "SET slipstream.max_staleness = 0")
			return origins == "new,shared"
		})
		pgtest.WaitUntil(t, "the relay lists only the former primary as a standby", func() bool {
			standbys := c.GetRelayStatus(t, 0).Standbys
			return len(standbys) == 1 && strings.Contains(standbys[0].Reason, "former primary")
		})

		t.Log("the relay restarts while only the former primary answers")
		seedCount := c.GetReplicaStatus(t, 0).SeedCount
		testsupport.RequireNoError(t, relay.Stop())
		c.standby.Stop()
		testsupport.RequireNoError(t, relay.Start())
		pgtest.WaitUntil(t, "the relay refuses the former primary", func() bool {
			status := c.GetRelayStatus(t, 0)
			if status.LogRestarts > 0 {
				t.Fatalf("the relay has discarded its log: %s", status.LogRestartReason)
			}
			return strings.Contains(status.Reason, "former primary")
		})
		testsupport.RequireNoError(t, c.standby.Start(t.Context()))
		c.insertRows(t, "new", 10)
		c.CompareTables(t)
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != seedCount {
			t.Fatalf("the replica seeded again: %s", status.SeedReason)
		}

		t.Log("nodes with empty directories choose the later timeline")
		for _, node := range c.Nodes() {
			testsupport.RequireNoError(t, node.Stop())
			testsupport.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		}
		testsupport.RequireNoError(t, relay.Start())
		testsupport.RequireNoError(t, replica.Start())
		c.CompareTables(t)
	})
}

func TestPromotedHostIsNoReadyStandby(t *testing.T) {
	t.Parallel()
	source := "pgoutput" // Its slot on the standby is advanced rarely.
	installation, err := postgres.Find("")
	testsupport.RequireNoError(t, err)
	if installation.MajorVersion < 16 {
		source = "auto"
	}
	c := startFailoverCluster(t, source)
	hasReadyStandby := func() bool {
		return slices.ContainsFunc(c.GetRelayStatus(t, 0).Standbys, func(standby admin.StandbyStatus) bool { return standby.Ready })
	}
	if installation.MajorVersion > 14 {
		pgtest.WaitUntil(t, "the standby is ready", hasReadyStandby)
	}
	c.primary.Stop()
	c.standby.Promote(t)
	c.insertRows(t, "new", 10)
	c.CompareTables(t)
	// Each probe of a host is one statement of one session, so the result of the first is known once a second has started.
	conn, probeTimes := c.standby.Open(t), map[string]bool{}
	pgtest.WaitUntil(t, "the relay has probed the promoted host", func() bool {
		probeTimes[pgtest.QueryValue[string](t, conn, `SELECT coalesce((SELECT query_start::text FROM pg_stat_activity
			WHERE query LIKE 'SELECT system_identifier, CASE%' ORDER BY backend_start LIMIT 1), clock_timestamp()::text)`)] = true
		return len(probeTimes) > 3 || !hasReadyStandby()
	})
	if hasReadyStandby() {
		t.Errorf("the relay lists a ready standby: %+v", c.GetRelayStatus(t, 0).Standbys)
	}
}
