package store

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"slipstream/internal/apply"
)

// process is the kernel's view of a process. Its State is empty if it has exited.
type process struct{ procfs.ProcStat }

func readProcess(id apply.SessionID) (observed process) {
	if found, err := procfs.NewProc(int(id)); err == nil {
		observed.ProcStat, _ = found.Stat()
	}
	return observed
}

// isBusy reports whether the process is runnable or waits for the disk.
func (p process) isBusy() bool { return p.State == "R" || p.State == "D" }

// readWaitChannel returns the kernel function in which a process sleeps, or "0" or "" if the kernel does not disclose it.
func readWaitChannel(id apply.SessionID) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", id))
	return string(content)
}

// ListProcesses implements apply.Inspector.
func (s *Store) ListProcesses() (ids []apply.SessionID) {
	for _, pid := range s.config.Server.ListRunningProcesses() {
		ids = append(ids, apply.SessionID(pid))
	}
	return ids
}

// MeasureActivity implements apply.Inspector. Progress is the sessions' CPU time, or the clock while
// one of them is runnable or in a disk wait.
func (s *Store) MeasureActivity(ids []apply.SessionID) (activity apply.Activity) {
	for _, id := range ids {
		observed := readProcess(id)
		if observed.isBusy() {
			return apply.Activity{Progress: uint64(time.Now().UnixNano())}
		}
		activity.Progress += uint64(observed.UTime + observed.STime)
	}
	activity.IsDiskBusy = slices.ContainsFunc(s.ListProcesses(), func(id apply.SessionID) bool { return readProcess(id).State == "D" })
	return activity
}

// MeasureCheckpoint implements apply.Inspector.
func (s *Store) MeasureCheckpoint() apply.Activity {
	return s.MeasureActivity([]apply.SessionID{apply.SessionID(s.config.Server.FindBackgroundProcess("checkpointer"))})
}

// HasLightweightLockWait implements apply.Inspector. No other wait of PostgreSQL uses a semaphore, and so a futex, for long.
func (s *Store) HasLightweightLockWait() bool {
	return slices.ContainsFunc(s.ListProcesses(), func(id apply.SessionID) bool { return strings.Contains(readWaitChannel(id), "futex") })
}

var suspensionPattern = regexp.MustCompile(`(?s)\nTracerPid:\s+(\d+).*\nvoluntary_ctxt_switches:\s+(\d+)`)

// ReadSuspension implements apply.Inspector.
func (s *Store) ReadSuspension(id apply.SessionID) (suspension apply.Suspension, isTracerBusy bool) {
	switch state := readProcess(id).State; {
	case state == "T":
		suspension.Cause = "stopped by a signal"
	case state == "t":
		suspension.Cause = "stopped by a tracer"
	// The freezer of control groups version 2 puts a process to sleep in one of these, depending on inlining.
	case state == "S" && slices.Contains([]string{"do_freezer_trap", "get_signal"}, readWaitChannel(id)):
		suspension.Cause = "frozen"
	default:
		return suspension, false
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", id))
	match := suspensionPattern.FindStringSubmatch(string(status))
	if match == nil {
		return apply.Suspension{}, false
	}
	tracer, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
	suspension.Process = id
	suspension.SleepCount, _ = strconv.ParseUint(match[2], 10, 64)
	return suspension, readProcess(apply.SessionID(tracer)).isBusy()
}

// ResumeStopped implements apply.Store.
func (s *Store) ResumeStopped() (count int) {
	for _, id := range s.ListProcesses() {
		if readProcess(id).State == "T" && syscall.Kill(int(id), syscall.SIGCONT) == nil {
			count++
		}
	}
	return count
}

// RunCheckpoint implements apply.Store. Its connection is not an apply session, so recovery does not wait for it.
func (s *Store) RunCheckpoint(ctx context.Context) error {
	return UseDatabase(ctx, s.config.Server, s.config.Database, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "CHECKPOINT")
		return err
	})
}
