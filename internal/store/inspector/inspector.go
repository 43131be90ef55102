// Package inspector observes the processes of a PostgreSQL server through /proc.
package inspector

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"slipstream/internal/postgres"
	"slipstream/internal/watchdog"
)

// Inspector implements watchdog.Inspector.
type Inspector struct{ server *postgres.Server }

// New returns an Inspector that follows server across its restarts.
func New(server *postgres.Server) Inspector { return Inspector{server} }

// ListProcesses implements watchdog.Inspector.
func (i Inspector) ListProcesses() []watchdog.ProcessID {
	return convertProcessIDs(i.server.ListRunningProcesses())
}

// ListStartProcesses returns the processes that the server's start waits for.
func (i Inspector) ListStartProcesses() []watchdog.ProcessID {
	return convertProcessIDs(i.server.ListStartProcesses())
}

func convertProcessIDs(pids []int) (ids []watchdog.ProcessID) {
	for _, pid := range pids {
		ids = append(ids, watchdog.ProcessID(pid))
	}
	return ids
}

// MeasureActivity implements watchdog.Inspector. Progress is the sessions' CPU time, or the clock while
// one of them is runnable or in a disk wait.
func (i Inspector) MeasureActivity(ids []watchdog.ProcessID) (activity watchdog.Activity) {
	for _, id := range ids {
		observed := readProcess(id)
		if observed.isBusy() {
			return watchdog.Activity{Progress: uint64(time.Now().UnixNano())}
		}
		activity.Progress += observed.cpuTicks
	}
	activity.IsDiskBusy = slices.ContainsFunc(i.ListProcesses(), func(id watchdog.ProcessID) bool { return readProcess(id).State == "D" })
	return activity
}

// MeasureCheckpoint implements watchdog.Inspector.
func (i Inspector) MeasureCheckpoint() watchdog.Activity {
	return i.MeasureActivity([]watchdog.ProcessID{watchdog.ProcessID(i.server.FindBackgroundProcess("checkpointer"))})
}

// HasLightweightLockWait implements watchdog.Inspector. No other wait of PostgreSQL uses a semaphore, and so a futex, for long.
func (i Inspector) HasLightweightLockWait() bool {
	return slices.ContainsFunc(i.ListProcesses(), func(id watchdog.ProcessID) bool { return strings.Contains(readWaitChannel(id), "futex") })
}

var suspensionPattern = regexp.MustCompile(`(?s)\nTracerPid:\s+(\d+).*\nvoluntary_ctxt_switches:\s+(\d+)`)

// ReadSuspension implements watchdog.Inspector.
func (i Inspector) ReadSuspension(id watchdog.ProcessID) (suspension watchdog.Suspension, isTracerBusy bool) {
	switch state := readProcess(id).State; {
	case state == "T" && !i.server.IsStoppedByKill(int(id)):
		suspension.Cause = "stopped by a signal"
	case state == "t":
		suspension.Cause = "stopped by a tracer"
	// The freezer of control groups version 2 puts a process to sleep in one of these, depending on inlining.
	case state == "S" && slices.Contains([]string{"do_freezer_trap", "get_signal"}, readWaitChannel(id)):
		suspension.Cause = "frozen"
	default:
		return suspension, false
	}
	tracer, sleepCount, isRunning := readStatus(id)
	if !isRunning {
		return watchdog.Suspension{}, false
	}
	suspension.Process, suspension.SleepCount = id, sleepCount
	return suspension, readProcess(tracer).isBusy()
}

// readStatus returns the tracer of a process, or 0, and its count of voluntary context switches.
func readStatus(id watchdog.ProcessID) (_ watchdog.ProcessID, sleepCount uint64, isRunning bool) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", id))
	match := suspensionPattern.FindStringSubmatch(string(status))
	if match == nil {
		return 0, 0, false
	}
	tracer, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
	sleepCount, _ = strconv.ParseUint(match[2], 10, 64)
	return watchdog.ProcessID(tracer), sleepCount, true
}

// ResumeStopped implements watchdog.Inspector.
func (i Inspector) ResumeStopped() (count int) {
	for _, id := range i.ListProcesses() {
		if readProcess(id).State == "T" && !i.server.IsStoppedByKill(int(id)) && syscall.Kill(int(id), syscall.SIGCONT) == nil {
			count++
		}
	}
	return count
}
