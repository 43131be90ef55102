package medium

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"slipstream/internal/admin"
	"slipstream/internal/crashpoint"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func TestChangeOfMediumNeedsNoSeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	for _, step := range []struct {
		kind        storefiles.Kind
		stopReplica func()
	}{
		{storefiles.Disk, c.loseMemory},
		{storefiles.Memory, func() {
			c.replica.Kill()
			c.crashAt(crashpoint.MidMove)
			c.crashAt(crashpoint.BeforeImageCommit)
			c.loseMemory()
		}},
		{storefiles.Disk, c.replica.Kill},
		{storefiles.Memory, func() { c.requireNoError(c.replica.Stop()) }},
		{storefiles.Disk, func() {
			c.replica.Kill()
			c.crashAt(crashpoint.MidMove)
		}},
	} {
		c.writeRows()
		c.replica.StoreMedium = step.kind
		path := c.getMemoryPath()
		c.requireLocalRecovery(step.stopReplica)
		c.requireState(step.kind, 0)
		c.requireAbsent(path)
		if files := c.listFiles("memory/*"); (len(files) > 0) != (step.kind == storefiles.Memory) {
			t.Fatalf("a store with the medium %s has the files %v", step.kind, files)
		}
		c.waitForStatus("no second data directory", func(admin.ReplicaStatus) bool { return len(c.listFiles("store/*/PG_VERSION")) == 1 })
	}
}

// requireMoveToDisk waits until the running replica has left path for reason, and checks that it did so without another seed.
func (c *testCluster) requireMoveToDisk(path, reason string) {
	c.t.Helper()
	c.waitForStatus("a store on disk", func(status admin.ReplicaStatus) bool { return status.StoreMedium.Kind == string(storefiles.Disk) })
	c.writeRows()
	if status := c.requireState(storefiles.Disk, 1); !strings.Contains(status.StoreMedium.Reason, reason) {
		c.t.Fatalf("the reason for the medium is %q, expected %q", status.StoreMedium.Reason, reason)
	}
	c.requireAbsent(path)
	c.requireLocalRecovery(c.loseMemory)
}

func TestGrowingStoreMovesToDisk(t *testing.T) {
	t.Parallel()
	const limitBytes = 256 << 20
	c := startCluster(t, "auto", "--store-memory-limit", fmt.Sprint(limitBytes))
	c.requireState(storefiles.Memory, 1)
	path := c.getMemoryPath()
	c.ExecPrimary(t, "CREATE TABLE filler (content text, id serial PRIMARY KEY)")
	c.waitForStatus("a store near its limit", func(status admin.ReplicaStatus) bool {
		c.ExecPrimary(t, "INSERT INTO filler SELECT repeat('x', 1900) FROM generate_series(1, 2000)")
		c.WaitUntilCaughtUp(t)
		return status.StoreMedium.Reason != "" || status.StoreMedium.FileBytes > limitBytes
	})
	c.requireMoveToDisk(path, "--store-memory-limit")

	t.Log("a seed that outgrows the limit starts again on disk")
	c.ExecPrimary(t, "INSERT INTO filler SELECT repeat('x', 1900) FROM generate_series(1, 50000)")
	c.loseMemory()
	c.requireNoError(os.RemoveAll(c.replica.DataDirectory))
	c.requireNoError(c.replica.Start())
	c.waitForStatus("a store on disk", func(status admin.ReplicaStatus) bool { return status.StoreMedium.Kind == string(storefiles.Disk) })
	c.waitUntilDurable()
}

func TestFullTmpfsMovesStoreToDisk(t *testing.T) {
	t.Parallel()
	directory, err := testsupport.MountTmpfs(t, 768<<20)
	if err != nil {
		t.Skipf("this user cannot mount a tmpfs: %v", err)
	}
	c := startCluster(t, "auto", "--store-memory-dir", directory)
	c.requireState(storefiles.Memory, 1)
	path := c.getMemoryPath()
	filler, err := os.Create(filepath.Join(directory, "filler"))
	c.requireNoError(err)
	defer filler.Close()
	// While the replica is paused it cannot act first, so the store itself runs out of space.
	store := c.ConnectStore(t, 0)
	c.requireNoError(c.replica.Signal(unix.SIGSTOP))
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	if _, err := store.Exec(t.Context(), "SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000)) FROM generate_series(1, 300)"); err == nil {
		t.Fatal("the store wrote 300 MB of WAL to a full tmpfs")
	}
	c.writeRows()
	c.requireNoError(c.replica.Signal(unix.SIGCONT))
	c.requireMoveToDisk(path, directory)
	if status := c.requireState(storefiles.Disk, 0); !strings.Contains(status.StoreMedium.Reason, "are needed") {
		t.Fatalf("after a start with a small tmpfs, the reason for the medium is %q", status.StoreMedium.Reason)
	}
}
