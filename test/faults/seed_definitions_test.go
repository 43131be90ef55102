package faults_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/datadir"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// extendSeedDefinitions gives the stopped replica the state of a seed that has read definitions up to the primary's present position.
func (c *failoverCluster) extendSeedDefinitions(t *testing.T) (descriptionEnd string) {
	c.ExecPrimary(t, "CREATE FUNCTION get_revision() RETURNS int RETURN 1")
	path := filepath.Join(c.Replicas[0].DataDirectory, "seeded.json")
	content, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	var state map[string]any
	testsupport.RequireNoError(t, json.Unmarshal(content, &state))
	descriptionEnd = pgtest.QueryValue[string](t, c.primary.Open(t), "SELECT pg_current_wal_insert_lsn()::text")
	state["description_end"] = descriptionEnd
	testsupport.RequireNoError(t, datadir.WriteJSON(path, state))
	return descriptionEnd
}

func TestSwitchoverBeforeASeedHasAppliedItsDefinitionsNeedsNoSeed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startFailoverCluster(t, source)
		c.WaitUntilCaughtUp(t)
		testsupport.RequireNoError(t, c.Replicas[0].Stop())
		c.extendSeedDefinitions(t)
		c.primary.Stop() // A clean shutdown sends the standby all WAL.
		c.standby.Stop()
		c.copySlots(t)
		c.promoteStandby(t)
		pgtest.WaitUntil(t, "the relay is on timeline 2", func() bool { return c.GetRelayStatus(t, 0).Timeline == 2 })
		for range 2 { // After the second start, a store in memory replays its own log from the older timeline.
			c.insertRows(t, "new", 10)
			testsupport.RequireNoError(t, c.Replicas[0].Start())
			c.CompareTables(t)
			if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
				t.Fatalf("the replica seeded again: %s", status.SeedReason)
			}
			testsupport.RequireNoError(t, c.Replicas[0].Stop())
		}
	})
}

func TestFailoverThatLosesTheDefinitionsOfASeedNeedsASeed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startFailoverCluster(t, source)
		c.WaitUntilCaughtUp(t)
		testsupport.RequireNoError(t, c.Replicas[0].Stop())
		c.Relays[0].Kill()
		c.stopStandby(t)
		c.copySlots(t)
		descriptionEnd := c.extendSeedDefinitions(t)
		c.primary.Kill()
		c.promoteStandby(t)
		c.insertRows(t, "new", 10_000) // The new timeline passes descriptionEnd.
		testsupport.RequireNoError(t, c.Relays[0].Start())
		testsupport.RequireNoError(t, c.Replicas[0].Start())
		c.CompareTables(t)
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 || !strings.Contains(status.SeedReason, descriptionEnd) {
			t.Fatalf("%d seeds with the reason %q, expected 1 because of position %s", status.SeedCount, status.SeedReason, descriptionEnd)
		}
	})
}
