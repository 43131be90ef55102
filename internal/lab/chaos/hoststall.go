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
	// minHostPause and minHostContention exceed the delays of a machine that is merely busy, for example with the nodes' own work.
	minHostPause      = 500 * time.Millisecond
	minHostContention = time.Second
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
		wakeTime := r.now()
		_, err = file.WriteAt([]byte{0}, 0)
		err = errors.Join(err, file.Sync(), consumeCPUTime(hostProbeCPUTime))
		for _, stall := range listHostStalls(startTime, wakeTime, r.now()) {
			r.record(checker.Event{HostStall: &stall})
		}
	}
	return errors.Join(err, file.Close())
}

// listHostStalls judges a probe that slept from startTime to wakeTime, and then worked until endTime.
func listHostStalls(startTime, wakeTime, endTime checker.Time) (stalls []checker.HostStall) {
	if dueTime := startTime + hostProbeInterval; wakeTime-dueTime >= minHostPause {
		stalls = append(stalls, checker.HostStall{Start: dueTime, End: wakeTime, IsPause: true})
	}
	if dueTime := wakeTime + hostProbeCPUTime; endTime-dueTime >= minHostContention {
		stalls = append(stalls, checker.HostStall{Start: dueTime, End: endTime})
	}
	return stalls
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
