package postgres

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const detachTimeout = 2 * time.Second

// The layout of PGShmemHeader and dsm_control_header in PostgreSQL 14 to 18, on 64-bit machines.
const (
	controlHandleOffset = 24
	controlMagic        = 0x9a503d32
	controlHeaderSize   = 16
	controlItemSize     = 40
)

// removeSharedMemory removes the shared memory that a killed postmaster leaves behind: a System V
// segment, of which the kernel allows 4096 by default, and the dynamic segments in /dev/shm.
// PostgreSQL does so only at a restart on the same data directory, which a new seed replaces.
// Errors are ignored, because a segment that remains does no harm to this server.
func (s *Server) removeSharedMemory(killedPostmaster int) {
	const segmentLineIndex = 6
	content, _ := os.ReadFile(filepath.Join(s.DataDirectory(), "postmaster.pid"))
	lines := strings.Split(string(content), "\n")
	if len(lines) <= segmentLineIndex {
		return
	}
	var postmaster int32
	var key uint64
	var id int
	if _, err := fmt.Sscan(lines[0]+" "+lines[segmentLineIndex], &postmaster, &key, &id); err != nil {
		return
	}
	if !waitUntilUnused(id, postmaster, int(postmaster) == killedPostmaster) {
		return
	}
	if header, err := unix.SysvShmAttach(id, 0, unix.SHM_RDONLY); err == nil {
		if len(header) >= controlHandleOffset+4 {
			removeDynamicSegments(binary.NativeEndian.Uint32(header[controlHandleOffset:]))
		}
		_ = unix.SysvShmDetach(header)
	}
	_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
}

// waitUntilUnused reports whether segment id was created by postmaster and is no longer in use.
// A killed process loses its command line, and so counts as exited, before it detaches. Unless
// isKilled, the lock file may be a copy, and the attached processes those of another server.
func waitUntilUnused(id int, postmaster int32, isKilled bool) bool {
	for deadline := time.Now().Add(detachTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		var segment unix.SysvShmDesc
		if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &segment); err != nil || segment.Cpid != postmaster {
			return false
		}
		if isKilled || segment.Nattch == 0 {
			return true
		}
	}
	return false
}

// removeDynamicSegments removes a control segment and the segments that it lists as in use.
func removeDynamicSegments(controlHandle uint32) {
	control, _ := os.ReadFile(getDynamicSegmentPath(controlHandle))
	if len(control) < controlHeaderSize || binary.NativeEndian.Uint32(control) != controlMagic {
		return
	}
	items := control[controlHeaderSize:]
	for itemCount := binary.NativeEndian.Uint32(control[4:]); itemCount > 0 && len(items) >= controlItemSize; itemCount-- {
		handle, referenceCount := binary.NativeEndian.Uint32(items), binary.NativeEndian.Uint32(items[4:])
		// An odd handle names a part of the main segment, which has no file.
		if referenceCount != 0 && handle%2 == 0 {
			_ = os.Remove(getDynamicSegmentPath(handle))
		}
		items = items[controlItemSize:]
	}
	_ = os.Remove(getDynamicSegmentPath(controlHandle))
}

func getDynamicSegmentPath(handle uint32) string {
	return fmt.Sprintf("/dev/shm/PostgreSQL.%d", handle)
}
