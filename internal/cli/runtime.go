package cli

import (
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

// nodeMemoryLimit makes the garbage collector keep a node's resident size under 512 MiB. The rest
// is for what the Go runtime does not count, such as the program's code.
const nodeMemoryLimit = 416 << 20

// minHeapHeadroom is what the limit leaves above the live heap. Very large values exceed nodeMemoryLimit, and the collector would then never pause.
const minHeapHeadroom = 128 << 20

// stackHeadroomFactor adds to that for each byte of goroutine stacks, which count against the limit, and whose number sets the cost of a collection.
// It matters only for a router with thousands of clients.
const stackHeadroomFactor = 4

// nodeGCPercent trades memory below the limit for fewer collections.
const nodeGCPercent = 400

// configureRuntime sets the collector's targets, unless the operator has set them, and calls ignoreHangups.
func configureRuntime() {
	ignoreHangups()
	if os.Getenv("GOMEMLIMIT") == "" {
		adjustMemoryLimit(struct{}{})
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(nodeGCPercent)
	}
}

// ignoreHangups discards SIGHUP, which tools send after they replace a certificate: a node reads such files for each connection.
func ignoreHangups() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // Child processes would inherit signal.Ignore.
}

// adjustMemoryLimit sets the collector's limit, now and after each collection.
func adjustMemoryLimit(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	liveBytes, stackBytes := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
	debug.SetMemoryLimit(max(nodeMemoryLimit, liveBytes+minHeapHeadroom+stackHeadroomFactor*stackBytes))
	runtime.AddCleanup(new(*byte), adjustMemoryLimit, struct{}{})
}

// timerSlack is how late the kernel may end a replica's sleeps. The Go runtime's monitor thread
// sleeps for 20 µs at a time while goroutines make system calls, which took a seventh of the
// process's CPU time. No timer of a replica is that precise.
const timerSlack = 500 * time.Microsecond

func relaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // Unsupported only with cgo.
}
