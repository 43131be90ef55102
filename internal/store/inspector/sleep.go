package inspector

import (
	"regexp"
	"syscall"

	"slipstream/internal/watchdog"
)

// normalWaitPattern matches the wait channels of PostgreSQL's waits for a latch, a socket or a lightweight lock,
// those of interruptible waits for a disk or a child process, and one that the kernel does not disclose.
var normalWaitPattern = regexp.MustCompile(`^0?$|epoll|ep_poll|futex|io_cqring|io_uring|fuse|request_wait_answer|rpc_|nfs|do_wait$|kernel_wait`)

// Sleep is a period in which a process has not run. Two observations are equal only if it has not run between them.
type Sleep struct {
	Process    watchdog.ProcessID
	sleepCount uint64
}

// ProbeSleepingProcesses returns the background processes and sessions of ownRole that sleep outside a normal wait. It sends each
// the signal that sets a latch, so one that waits for a latch in an unknown kernel function has a different Sleep at the next call.
// A client's session is exempt, because its query can sleep in any way.
func (i Inspector) ProbeSleepingProcesses(ownRole string) (sleeps []Sleep) {
	for _, pid := range i.server.ListChildProcesses() {
		id := watchdog.ProcessID(pid)
		if normalWaitPattern.MatchString(readWaitChannel(id)) || readProcess(id).State != "S" || i.server.IsClientProcess(pid, ownRole) {
			continue
		}
		if _, sleepCount, isRunning := readStatus(id); isRunning {
			sleeps = append(sleeps, Sleep{id, sleepCount})
			_ = syscall.Kill(pid, syscall.SIGURG) // Fails if it has exited.
		}
	}
	return sleeps
}
