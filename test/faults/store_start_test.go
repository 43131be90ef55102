package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

// findStartupProcess returns zeros unless the server of dataDirectory has a startup process.
func findStartupProcess(dataDirectory string) (postmasterPID, startupPID int) {
	lockFile, _ := os.ReadFile(filepath.Join(dataDirectory, "postmaster.pid"))
	_, _ = fmt.Sscan(string(lockFile), &postmasterPID)
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", postmasterPID))
	for child := range strings.FieldsSeq(string(children)) {
		if title, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.Contains(string(title), ": startup") {
			startupPID, _ = strconv.Atoi(child)
			return postmasterPID, startupPID
		}
	}
	return 0, 0
}

func TestKillsDuringTheStartOfAStoreCauseNoSeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture, StoreMedium: storefiles.Disk})
	replica := c.Replicas[0]
	dataDirectory := filepath.Join(replica.StoreDirectory(), "data")
	testsupport.RequireNoError(t, replica.Stop())
	restore := replaceWithFIFO(t, filepath.Join(dataDirectory, "pg_logical/replorigin_checkpoint"))
	testsupport.RequireNoError(t, replica.Start())
	var previousPID int
	for _, killsPostmaster := range []bool{true, true, false, false} {
		var postmasterPID, victimPID int
		pgtest.WaitUntil(t, "a further start or a seed", func() bool {
			if status := c.GetReplicaStatus(t, 0); status.SeedCount > 0 {
				t.Fatalf("the kills caused a seed: %s", status.SeedReason)
			}
			postmasterPID, victimPID = findStartupProcess(dataDirectory)
			return postmasterPID != 0 && postmasterPID != previousPID
		})
		if previousPID = postmasterPID; killsPostmaster {
			victimPID = postmasterPID
		}
		_ = syscall.Kill(victimPID, syscall.SIGKILL) // The watchdog can have ended the start first.
	}
	restore()
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount > 0 {
		t.Fatalf("the kills caused a seed: %s", status.SeedReason)
	}
}

func TestReplicaRecoversFromTheLossOfItsStoreDirectory(t *testing.T) {
	t.Parallel()
	for kind, expectedSeedCount := range map[storefiles.Kind]uint64{storefiles.Disk: 2, storefiles.Memory: 1} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{
				Fixture: itemFixture, StoreMedium: kind, ReplicaArguments: []string{"--store-memory-dir", testsupport.NewTmpfsDirectory(t)},
			})
			c.CompareTables(t)
			directory := c.Replicas[0].StoreDirectory()
			testsupport.RequireNoError(t, os.Rename(directory, directory+".removed")) // Unlike a removal, it is atomic.
			pgtest.WaitUntil(t, "a seed or a restore", func() bool {
				status := c.GetReplicaStatus(t, 0)
				return status.SeedCount > 1 || status.StoreMedium.RestoreCount > 0
			})
			c.ExecPrimary(t, "INSERT INTO item DEFAULT VALUES")
			c.CompareTables(t)
			if status := c.GetReplicaStatus(t, 0); status.SeedCount != expectedSeedCount {
				t.Errorf("expected %d seeds, but the status is %+v", expectedSeedCount, status)
			}
		})
	}
}
