package inspector

import (
	"regexp"
	"slices"
	"strings"
	"syscall"

	"slipstream/internal/watchdog"
)

// diskWaitPattern matches the wait channels of interruptible waits for a disk or a child process, and one that the kernel does not disclose.
var diskWaitPattern = regexp.MustCompile(`^0?$|io_cqring|io_uring|fuse|request_wait_answer|rpc_|nfs|do_wait$|kernel_wait`)

// normalWaitPattern also matches those of PostgreSQL's waits for a latch or a socket.
var normalWaitPattern = regexp.MustCompile(`epoll|ep_poll|` + diskWaitPattern.String())

// Sleep is a period in which a process has not run. Two observations are equal only if it has not run between them.
type Sleep struct {
	Process watchdog.ProcessID
	// IsInFutex is set for a wait that can be for a lightweight lock, which is normal while the holder works.
	IsInFutex  bool
	sleepCount uint64
}

// ProbeSleepingProcesses returns the background processes and sessions of ownRole that sleep outside a normal wait. It sends each
// the signal that sets a latch, so one that waits for a latch in an unknown kernel function has a different Sleep at the next call.
// A client's session is exempt, because its query can sleep in any way.
func (i Inspector) ProbeSleepingProcesses(ownRole string) (sleeps []Sleep) {
	for _, pid := range i.server.ListChildProcesses() {
		id := watchdog.ProcessID(pid)
		channel := readWaitChannel(id)
		if normalWaitPattern.MatchString(channel) || readProcess(id).State != "S" || i.server.IsClientProcess(pid, ownRole) {
			continue
		}
		if _, sleepCount, isRunning := readStatus(id); isRunning {
			sleep := Sleep{id, strings.Contains(channel, "futex"), sleepCount}
			if sleeps = append(sleeps, sleep); !sleep.IsInFutex { // A signal handler would end the Sleep, though not the wait.
				_ = syscall.Kill(pid, syscall.SIGURG) // Fails if it has exited.
			}
		}
	}
	return sleeps
}

// IsIdle reports whether no process runs, waits for a disk or is suspended. No holder of a lightweight lock is then about to release it.
func (i Inspector) IsIdle() bool {
	return !slices.ContainsFunc(i.ListProcesses(), func(id watchdog.ProcessID) bool {
		suspension, _ := i.ReadSuspension(id)
		observed := readProcess(id) // Its State is only that of the main thread.
		return suspension.Cause != "" || observed.State != "S" || observed.threadCount > 1 || diskWaitPattern.MatchString(readWaitChannel(id))
	})
}
