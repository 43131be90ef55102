package subprocess

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/notify"
)

// HoldInPtraceStop hangs a process until it is killed or ctx ends, and calls onAttach once it is the tracer.
// It fails if the process has exited or the system forbids ptrace. It is for fault tests.
func HoldInPtraceStop(ctx context.Context, pid int, onAttach func()) error {
	runtime.LockOSThread() // A tracer is a thread.
	defer runtime.UnlockOSThread()
	if err := unix.PtraceSeize(pid); err != nil {
		return err
	}
	_ = unix.PtraceInterrupt(pid)
	for onAttach(); notify.Sleep(ctx, 5*time.Millisecond); {
		// The parent learns of an exit only after the tracer has.
		var status unix.WaitStatus
		if reported, err := unix.Wait4(pid, &status, unix.WNOHANG|unix.WALL, nil); err != nil || reported == pid && !status.Stopped() {
			return nil
		}
	}
	if unix.PtraceDetach(pid) != nil { // It was killed just now.
		_, _ = unix.Wait4(pid, nil, unix.WALL, nil)
	}
	return nil
}
