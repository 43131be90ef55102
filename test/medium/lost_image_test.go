package medium

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"slipstream/internal/admin"
	"slipstream/internal/storefiles"
)

func TestLostImageAndLogFilesAreWrittenAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	for _, pattern := range []string{"memory/image/[0-9a-f]*", "memory/image/manifest", "memory/log-*/*.segment", "memory"} {
		c.writeRows()
		imageCount := c.waitUntilDurable().StoreMedium.ImageCount
		c.relay.Kill()
		removedPath := c.replica.DataDirectory + "/removed"
		c.requireNoError(os.Rename(c.listFiles(pattern)[0], removedPath)) // Unlike the removal of a directory, it is atomic.
		c.requireNoError(os.RemoveAll(removedPath))
		c.waitForStatus("an image after the loss of "+pattern, func(status admin.ReplicaStatus) bool { return status.StoreMedium.ImageCount > imageCount })
		c.requireNoError(c.relay.Start())
	}
	c.requireLocalRecovery(c.loseMemory)
}

func TestStopKeepsFilesThatTheImageCannotRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	for _, pattern := range []string{"memory/image/[0-9a-f]*", "memory/log-*/*.segment"} {
		c.writeRows()
		c.waitUntilDurable()
		file, err := os.OpenFile(c.listFiles(pattern)[0], os.O_WRONLY, 0)
		c.requireNoError(err)
		_, err = file.WriteString("damage")
		c.requireNoError(err)
		c.requireNoError(file.Close())
		c.requireNoError(c.replica.Restart())
		c.requireState(storefiles.Memory, 0)
	}
}

func TestStopKeepsFilesThatCannotMoveToDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "auto")
	c.writeRows()
	c.waitUntilDurable()
	file, err := os.OpenFile(c.listFiles("memory/image/[0-9a-f]*")[0], os.O_WRONLY, 0)
	c.requireNoError(err)
	_, err = file.WriteString("damage")
	c.requireNoError(errors.Join(err, file.Close(), unix.Prlimit(c.replica.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 4096, Max: 4096}, nil)))
	_ = c.replica.Stop() // It can report the failed move.
	c.requireNoError(c.replica.Start())
	c.requireState(storefiles.Memory, 0)
}
