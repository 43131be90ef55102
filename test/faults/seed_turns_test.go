package faults_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/changelog"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

func TestReplicasTakeTurnsToSeedOnlyWithARightSnapshot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: 2, Fixture: "CREATE TYPE mood AS ENUM ('sad');" + itemFixture})
	primary := c.ConnectPrimary(t)
	for rowCount, step := range []struct {
		name         string
		causeSeed    func()
		servingCount int
	}{
		{"a direct catalog write", func() {
			c.ExecPrimary(t, "UPDATE pg_enum SET enumlabel = 'blue'; INSERT INTO item DEFAULT VALUES")
		}, 1},
		{"a lost log and slot", func() {
			testsupport.RequireNoError(t, c.Relays[0].Stop())
			testsupport.RequireNoError(t, changelog.Remove(filepath.Join(c.Relays[0].DataDirectory, "log")))
			pgtest.WaitUntil(t, "the slots are dropped", func() bool {
				_, err := primary.Exec(t.Context(), "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
				return err == nil
			})
			c.ExecPrimary(t, "INSERT INTO item DEFAULT VALUES")
			testsupport.RequireNoError(t, c.Relays[0].Start())
		}, 1},
		{"an interruption of capture", func() {
			c.ExecPrimary(t, "ALTER PUBLICATION slipstream SET (publish = 'update'); INSERT INTO item DEFAULT VALUES")
		}, 0},
	} {
		// No seed can read the primary while this session has the locks that admit one.
		pgtest.Exec(t, primary, "SELECT pg_advisory_lock($1, n) FROM generate_series(0, $2 - 1) n", scan.AdvisoryLockClass, scan.MaxPrimaryScans)
		step.causeSeed()
		var waitingIndexes []int
		pgtest.WaitUntil(t, "the replicas seed or wait after "+step.name, func() bool {
			statuses := []admin.ReplicaStatus{c.GetReplicaStatus(t, 0), c.GetReplicaStatus(t, 1)}
			waitingIndexes = slices.DeleteFunc([]int{0, 1}, func(index int) bool { return statuses[index].State == admin.ReplicaSeeding })
			return !slices.ContainsFunc(waitingIndexes, func(index int) bool { return !strings.Contains(statuses[index].Reason, "its turn to seed") })
		})
		if len(waitingIndexes) != step.servingCount {
			t.Fatalf("after %s, %d replicas keep serving, expected %d", step.name, len(waitingIndexes), step.servingCount)
		}
		for _, index := range waitingIndexes {
			reader := c.ConnectReplica(t, index)
			pgtest.Exec(t, reader, "SET slipstream.max_staleness = off")
			if actual := pgtest.QueryValue[int](t, reader, "SELECT count(*) FROM item"); actual != rowCount {
				t.Fatalf("after %s, the waiting replica has %d rows, expected %d", step.name, actual, rowCount)
			}
			pgtest.Exec(t, reader, "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = 0")
			if _, err := reader.Exec(t.Context(), "SELECT count(*) FROM item"); err == nil || !strings.Contains(err.Error(), "72000") {
				t.Fatalf("after %s, a fresh read of the waiting replica gives %v, expected a refusal", step.name, err)
			}
		}
		pgtest.Exec(t, primary, "SELECT pg_advisory_unlock_all()")
		c.CompareTables(t)
	}
}

func TestFailingSeedGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: 2, Fixture: "CREATE TYPE mood AS ENUM ('sad');" + itemFixture})
	broken, healthy := c.Replicas[0], c.Replicas[1]
	testsupport.RequireNoError(t, broken.Stop())
	testsupport.RequireNoError(t, os.RemoveAll(broken.DataDirectory))
	broken.PrimaryDSN = strings.Replace(broken.PrimaryDSN, "?", "_missing?", 1)
	testsupport.RequireNoError(t, healthy.Stop())
	c.ExecPrimary(t, "UPDATE pg_enum SET enumlabel = 'blue'; INSERT INTO item DEFAULT VALUES")
	testsupport.RequireNoError(t, broken.Start())
	pgtest.WaitUntil(t, "the seed has failed twice", func() bool { return c.GetReplicaStatus(t, 0).SeedCount > 2 })
	testsupport.RequireNoError(t, healthy.Start())
	pgtest.WaitUntil(t, "the other replica seeds", func() bool { return c.GetReplicaStatus(t, 1).SeedCount > 0 })
}
