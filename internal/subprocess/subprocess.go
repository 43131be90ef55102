// Package subprocess starts child processes that get a signal when this process exits.
package subprocess

import (
	"os/exec"
	"runtime"

	"slipstream/internal/scheduling"
)

// Start starts a command whose SysProcAttr sets Pdeathsig, and calls onExit with the result of its Wait.
func Start(command *exec.Cmd, onExit func(error)) error {
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the parent thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		scheduling.UseDefaultSlices()
		err := command.Start()
		started <- err
		if err == nil {
			onExit(command.Wait())
		}
	}()
	return <-started
}
