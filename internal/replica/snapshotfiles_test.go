package replica_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSnapshotFilesInMemoryAreRemovedAndReplaceable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY)"})
	replica := c.Replicas[0]
	link := filepath.Join(replica.DataDirectory, "store/data/pg_snapshots")
	var data, memory unix.Statfs_t
	if unix.Statfs(filepath.Dir(link), &data) != nil || unix.Statfs("/dev/shm", &memory) != nil || data.Type == unix.TMPFS_MAGIC || memory.Type != unix.TMPFS_MAGIC {
		t.Skip("the test needs a store on a disk, and a tmpfs at /dev/shm")
	}
	findDirectory := func() string {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", replica.PID()))
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, "/dev/shm/slipstream-snapshots-") {
				return target
			}
		}
		t.Fatal("the replica has no directory of snapshots in memory")
		return ""
	}
	requireDirectoryOnDisk := func(removed string) {
		t.Helper()
		if info, err := os.Lstat(link); err != nil || !info.IsDir() {
			t.Fatalf("%s is no directory (error %v)", link, err)
		} else if _, err := os.Lstat(removed); !os.IsNotExist(err) {
			t.Fatalf("%s remains (error %v)", removed, err)
		}
	}

	directory := findDirectory()
	testsupport.RequireNoError(t, replica.Stop())
	requireDirectoryOnDisk(directory)

	testsupport.RequireNoError(t, replica.Start())
	c.AwaitReady(t)
	// A new file of the server can make an attempt fail.
	directory = findDirectory()
	pgtest.WaitUntil(t, "the directory is removed", func() bool { return os.RemoveAll(directory) == nil })
	c.ExecPrimary(t, "INSERT INTO item VALUES (1)")
	c.CompareTables(t)
	requireDirectoryOnDisk(directory)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
		t.Errorf("the replica has seeded %d times since its restart; expected 0", status.SeedCount)
	}
}
