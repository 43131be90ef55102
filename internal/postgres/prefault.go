package postgres

import (
	"context"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"slipstream/internal/notify"
)

const (
	maxPrefaultThreads = 6
	// prefaultPagesPerCall is at most IOV_MAX.
	prefaultPagesPerCall = 1024
	prefaultPollInterval = 5 * time.Millisecond
)

// prefaultSharedMemory maps the server's shared memory ahead of crash recovery, until ctx ends.
//
// Redo runs in one process and fills the new buffers in order. On a virtual machine that returns free
// memory to its host, their first page faults take as long as all its other work (journal/hung-backend.md).
// Errors, such as a missing permission to read the server's memory, only forgo the gain.
func (s *Server) prefaultSharedMemory(ctx context.Context) {
	postmaster := s.PID()
	var mapping *procfs.ProcMap
	for mapping == nil && notify.Sleep(ctx, prefaultPollInterval) {
		mapping = findSharedMapping(postmaster)
	}
	if mapping == nil {
		return
	}
	var startup int
	hasStartup := func() bool {
		startup = s.FindBackgroundProcess("startup")
		return startup != 0 || ctx.Err() != nil
	}
	touchMapping(postmaster, mapping, hasStartup)
	for !hasStartup() {
		time.Sleep(prefaultPollInterval)
	}
	// The startup process inherits the pages, but not the page table entries.
	touchMapping(startup, mapping, func() bool { return ctx.Err() != nil })
}

// touchMapping faults in a mapping of another process in ascending order, until isDone or an error.
func touchMapping(pid int, mapping *procfs.ProcMap, isDone func() bool) {
	threads, ctx := errgroup.WithContext(context.Background())
	threads.SetLimit(min(max(runtime.GOMAXPROCS(0)-1, 1), maxPrefaultThreads))
	callBytes := uintptr(prefaultPagesPerCall * os.Getpagesize())
	for start := mapping.StartAddr; start < mapping.EndAddr && ctx.Err() == nil && !isDone(); start += callBytes {
		threads.Go(func() error { return touchPages(pid, start, min(start+callBytes, mapping.EndAddr)) })
	}
	_ = threads.Wait()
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
