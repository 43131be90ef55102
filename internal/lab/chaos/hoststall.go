package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	hostProbeInterval = 100 * time.Millisecond
	// hostProbeCPUTime exceeds a time slice, because the scheduler runs a waking thread promptly under any load.
	hostProbeCPUTime = 10 * time.Millisecond
	// minHostStall keeps the ordinary waits of a busy machine from counting.
	minHostStall = 100 * time.Millisecond
)

// recordHostStalls sleeps, computes and flushes a file in turn until ctx ends, and records by how much each such probe is late.
func (r *recording) recordHostStalls(ctx context.Context) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	file, err := os.Create(filepath.Join(r.options.OutputDirectory, "host-probe"))
	if err != nil {
		return err
	}
	for startTime := r.now(); err == nil && notify.Sleep(ctx, hostProbeInterval); startTime = r.now() {
		_, err = file.WriteAt([]byte{0}, 0)
		err = errors.Join(err, file.Sync(), consumeCPUTime(hostProbeCPUTime))
		if stall := (checker.HostStall{Start: startTime + hostProbeInterval + hostProbeCPUTime, End: r.now()}); stall.End-stall.Start >= minHostStall {
			r.record(checker.Event{HostStall: &stall})
		}
	}
	return errors.Join(err, file.Close())
}

// consumeCPUTime requires that the goroutine is locked to its thread.
func consumeCPUTime(duration time.Duration) error {
	var start, now unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
	for err == nil && now.Nano()-start.Nano() < int64(duration) {
		err = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	}
	return err
}
