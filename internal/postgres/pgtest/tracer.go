package pgtest

import (
	"errors"
	"io/fs"
	"testing"

	"slipstream/internal/subprocess"
)

// HangProcess holds a process of a test's server in a ptrace stop until it is killed or the test ends.
// It skips the test if the system forbids ptrace.
func HangProcess(t testing.TB, pid int) {
	t.Helper()
	attached, done := make(chan error), make(chan struct{})
	go func() {
		defer close(done)
		if err := subprocess.HoldInPtraceStop(t.Context(), pid, func() { attached <- nil }); err != nil {
			attached <- err
		}
	}()
	t.Cleanup(func() { <-done })
	if err := <-attached; errors.Is(err, fs.ErrPermission) {
		t.Skipf("ptrace of process %d: %v", pid, err)
	} else if err != nil {
		t.Fatalf("ptrace of process %d: %v", pid, err)
	}
}
