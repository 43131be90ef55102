package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// probeBlockBytes are written between two flushes.
const probeBlockBytes = 32 << 20

// ProbeWrites writes a file without a name in directory, and returns how many of maxBytes were durable after about timeLimit.
func ProbeWrites(directory string, maxBytes int64, timeLimit time.Duration) (writtenBytes int64, err error) {
	file, err := os.CreateTemp(directory, "probe")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// The page cache's allocations can be slower than the disk. Not every file system can bypass it.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	block := make([]byte, 4<<20)
	_, _ = rand.Read(block) // It never fails. A file system could compress zeros.
	err = os.Remove(file.Name())
	for deadline := time.Now().Add(timeLimit); err == nil && writtenBytes < maxBytes && time.Now().Before(deadline); writtenBytes += probeBlockBytes {
		for count := 0; count < probeBlockBytes/len(block) && err == nil; count++ {
			_, err = file.Write(block)
		}
		err = errors.Join(err, file.Sync())
	}
	return writtenBytes, err
}

// GetDeviceName returns a name that is the same for all directories of a file system.
func GetDeviceName(directory string) string {
	var status unix.Stat_t
	_ = unix.Stat(directory, &status) // The directories that it cannot read share device 0.
	return fmt.Sprint("device-", status.Dev)
}

// LockName fails while a process of the same network namespace holds name. The lock is an abstract socket, so it needs no shared directory and ends with its process.
func LockName(name string) (io.Closer, error) {
	return net.ListenPacket("unixgram", "@slipstream-"+name)
}
