package postgres

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"slipstream/internal/notify"
	"slipstream/internal/scheduling"
)

const (
	maxPrefaultThreads = 6
	prefaultPeriod     = 10 * time.Millisecond
	// prefaultLeadBytes covers the structures that precede the buffers, and the lead over redo.
	prefaultLeadBytes = 512 << 20
	// prefaultPagesPerCall is at most IOV_MAX.
	prefaultPagesPerCall = 1024
)

// prefaultSharedMemory maps the server's shared memory ahead of crash recovery, until ctx ends.
//
// Redo runs in one process and fills the new buffers in order. On a virtual machine that returns free
// memory to its host, their first page faults take as long as all its other work (journal/decisions/store/hung-backend.md).
// Errors, such as a missing permission to read the server's memory, only forgo the gain.
func (s *Server) prefaultSharedMemory(ctx context.Context) {
	chunkBytes := uintptr(prefaultPagesPerCall * os.Getpagesize())
	var threads errgroup.Group
	threads.SetLimit(min(scheduling.GetCount(), maxPrefaultThreads))
	defer func() { _ = threads.Wait() }()
	var mapping *procfs.ProcMap
	var offset uintptr
	var startup int
	_ = notify.RepeatPeriodically(ctx, prefaultPeriod, func() error {
		if mapping == nil {
			if mapping = findSharedMapping(s.PID()); mapping == nil {
				return nil
			}
		}
		if startup == 0 {
			startup = s.FindBackgroundProcess("startup")
		}
		// A fault in the startup process's address space also saves it the page table entry.
		pid, limit := s.PID(), uintptr(prefaultLeadBytes)
		if startup != 0 {
			// Redo fills up to about 2.5 bytes of buffers from a byte of WAL. Mapping all buffers would delay its exit.
			pid, limit = startup, limit+getReadBytes(startup)*5/2
		}
		for ; offset < min(limit, mapping.EndAddr-mapping.StartAddr) && ctx.Err() == nil; offset += chunkBytes {
			start := mapping.StartAddr + offset
			threads.Go(func() error { return touchPages(pid, start, min(start+chunkBytes, mapping.EndAddr)) })
		}
		return nil
	})
}

// MemoryRange is a part of a server's shared memory. It has the same addresses in each of the server's processes.
type MemoryRange struct{ start, end uintptr }

// FindWALBuffers returns the WAL buffers of the server that conn is connected to. The range is empty if they have huge pages.
func (s *Server) FindWALBuffers(ctx context.Context, conn *pgx.Conn) (MemoryRange, error) {
	mapping := findSharedMapping(s.PID())
	if mapping == nil {
		return MemoryRange{}, nil
	}
	var offset, size int64
	err := conn.QueryRow(ctx, "SELECT off, size FROM pg_shmem_allocations WHERE name = 'XLOG Ctl'").Scan(&offset, &size)
	return MemoryRange{mapping.StartAddr + uintptr(offset), mapping.StartAddr + uintptr(offset+size)}, err
}

// Prefault maps the range's pages in a process of the server. An error only forgoes the gain.
func (r MemoryRange) Prefault(pid int) {
	chunkBytes := uintptr(prefaultPagesPerCall * os.Getpagesize())
	for start := r.start; start < r.end; start += chunkBytes {
		if touchPages(pid, start, min(start+chunkBytes, r.end)) != nil {
			return
		}
	}
}

// findSharedMapping returns the postmaster's main shared memory, or nil before it exists or if it has huge pages.
func findSharedMapping(postmaster int) *procfs.ProcMap {
	process, err := procfs.NewProc(postmaster)
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	if index := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Pathname == "/dev/zero (deleted)" }); index >= 0 {
		return mappings[index]
	}
	return nil
}

// getReadBytes returns the bytes that a process has read from files, or zero if they are unknown.
func getReadBytes(pid int) uintptr {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	counters, _ := process.IO()
	return uintptr(counters.RChar)
}

// touchPages reads one byte of each page from start to end in another process.
func touchPages(pid int, start, end uintptr) error {
	var pages []unix.RemoteIovec
	for address := start; address < end; address += uintptr(os.Getpagesize()) {
		pages = append(pages, unix.RemoteIovec{Base: address, Len: 1})
	}
	buffer := unix.Iovec{Base: &make([]byte, len(pages))[0]}
	buffer.SetLen(len(pages))
	_, err := unix.ProcessVMReadv(pid, []unix.Iovec{buffer}, pages, 0)
	return err
}
