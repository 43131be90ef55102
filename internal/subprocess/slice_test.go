package subprocess

import (
	"errors"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"slipstream/internal/scheduling"
)

func TestChildDoesNotInheritShortSlices(t *testing.T) {
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Runtime == 0 || original.Policy != unix.SCHED_NORMAL {
		t.Skipf("the kernel reports no time slice (error %v)", err)
	}
	scheduling.UseShortSlicesInProcess()
	command, exited := exec.Command("sleep", "600"), make(chan struct{})
	if err := Start(command, func(error) { close(exited) }); err != nil {
		t.Fatal(err)
	}
	own, ownErr := unix.SchedGetAttr(0, 0)
	child, childErr := unix.SchedGetAttr(command.Process.Pid, 0)
	if err := errors.Join(ownErr, childErr, command.Process.Kill()); err != nil {
		t.Fatal(err)
	}
	if <-exited; own.Runtime >= child.Runtime {
		t.Errorf("the slice is %d ns here and %d ns in the child; expected it to be shorter here", own.Runtime, child.Runtime)
	}
}
