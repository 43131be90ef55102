package faults_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// beginResumableSeed empties the replica, whose seed then copies one of about 8 ranges of table entry from each snapshot.
func (c *failoverCluster) beginResumableSeed(t *testing.T) {
	replica := c.Replicas[0]
	testsupport.RequireNoError(t, replica.Stop())
	testsupport.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	testsupport.RequireNoError(t, os.Truncate(replica.LogPath(), 0))
	replica.Arguments = append(replica.Arguments, "--copy-snapshot-age=1ms", "--copy-range-bytes=64KiB")
	c.insertRows(t, "shared", 10_000)
	c.seedUntilRecord(t)
}

// seedUntilRecord runs the replica until it has recorded rows of a new snapshot.
func (c *failoverCluster) seedUntilRecord(t *testing.T) {
	replica := c.Replicas[0]
	environment := replica.Environment
	replica.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+string(crashpoint.AfterRange)+":2")
	testsupport.RequireNoError(t, replica.Start())
	replica.Environment = environment
	pgtest.WaitUntil(t, "the replica has reached its crash point", func() bool { return !replica.IsRunning() })
}

func (c *failoverCluster) finishSeed(t *testing.T, expectedSeedCount int) {
	t.Helper()
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	c.CompareTables(t)
	log, err := os.ReadFile(c.Replicas[0].LogPath())
	testsupport.RequireNoError(t, err)
	if count := strings.Count(string(log), "msg=seeding "); count != expectedSeedCount {
		t.Errorf("%d seeds have begun, expected %d", count, expectedSeedCount)
	}
}

func TestSeedResumesAfterASwitchover(t *testing.T) {
	t.Parallel()
	c := startFailoverCluster(t, "wal")
	c.beginResumableSeed(t)
	c.ExecPrimary(t, "UPDATE entry SET origin = 'old' WHERE id % 100 = 1")
	c.primary.Stop() // A clean shutdown sends the standby all WAL.
	c.standby.Stop()
	c.copySlots(t)
	c.promoteStandby(t)
	c.ExecPrimary(t, "UPDATE entry SET origin = 'new' WHERE id % 100 = 2")
	c.finishSeed(t, 1)
}

func TestSeedStartsAgainAfterAFailoverThatLosesALaterSnapshot(t *testing.T) {
	t.Parallel()
	c := startFailoverCluster(t, "wal")
	c.beginResumableSeed(t)
	c.stopStandby(t)
	c.copySlots(t)
	c.ExecPrimary(t, "UPDATE entry SET origin = 'lost' WHERE id % 100 = 1")
	c.seedUntilRecord(t)
	c.primary.Kill()
	c.promoteStandby(t)
	c.insertRows(t, "new", 10_000) // The new timeline passes the lost snapshot.
	c.finishSeed(t, 2)
}

func TestSeedStartsAgainAfterARestoreThatLosesALaterSnapshot(t *testing.T) {
	t.Parallel()
	c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Fixture: failoverFixture})}
	relay := c.Relays[0]
	c.beginResumableSeed(t)
	c.restartPrimary(t, copyDiskScript)
	testsupport.RunProgram(t, exec.Command("sh", "-c", copyDiskScript, relay.DataDirectory))
	testsupport.RequireNoError(t, relay.Start())
	c.ExecPrimary(t, "UPDATE entry SET origin = 'lost' WHERE id % 100 = 1")
	c.seedUntilRecord(t)
	c.restartPrimary(t, restoreDiskScript)
	testsupport.RunProgram(t, exec.Command("sh", "-c", restoreDiskScript, relay.DataDirectory))
	c.insertRows(t, "new", 10_000)
	testsupport.RequireNoError(t, relay.Start())
	c.finishSeed(t, 2)
}
