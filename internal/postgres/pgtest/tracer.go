package pgtest

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// HangProcess holds a process of a test's server in a ptrace stop until it is killed or the test ends.
// It skips the test if the system forbids ptrace.
func HangProcess(t testing.TB, pid int) {
	t.Helper()
	attached, done := make(chan error), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // A tracer is a thread.
		defer runtime.UnlockOSThread()
		err := unix.PtraceSeize(pid)
		if err == nil {
			err = unix.PtraceInterrupt(pid)
		}
		for attached <- err; err == nil && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			// The parent learns of an exit only after the tracer has.
			var status unix.WaitStatus
			if reported, err := unix.Wait4(pid, &status, unix.WNOHANG|unix.WALL, nil); err != nil || reported == pid && !status.Stopped() {
				return
			}
		}
		_ = unix.PtraceDetach(pid)
	}()
	t.Cleanup(func() { <-done })
	if err := <-attached; err != nil {
		t.Skipf("ptrace of process %d: %v", pid, err)
	}
}
