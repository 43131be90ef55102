package store

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"slipstream/internal/apply"
)

// listProcesses returns the kernel's view of the server's processes.
func (s *Store) listProcesses() []procfs.ProcStat {
	var statuses []procfs.ProcStat
	for _, pid := range s.config.Server.ListRunningProcesses() {
		if status, err := readProcess(pid); err == nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func readProcess(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// MeasureActivity implements apply.Store. Progress is the sessions' CPU time, or the clock while
// one of them is runnable or in a disk wait.
func (s *Store) MeasureActivity(ids []apply.SessionID) (activity apply.Activity) {
	for _, status := range s.listProcesses() {
		switch {
		case !slices.Contains(ids, apply.SessionID(status.PID)):
			activity.IsDiskBusy = activity.IsDiskBusy || status.State == "D"
		case status.State == "R" || status.State == "D":
			return apply.Activity{Progress: uint64(time.Now().UnixNano())}
		default:
			activity.Progress += uint64(status.UTime + status.STime)
		}
	}
	return activity
}

// ResumeStopped implements apply.Store.
func (s *Store) ResumeStopped() (count int) {
	for _, status := range s.listProcesses() {
		if status.State == "T" && syscall.Kill(status.PID, syscall.SIGCONT) == nil {
			count++
		}
	}
	return count
}

// RunCheckpoint implements apply.Store. Its connection is not an apply session, so recovery does not wait for it.
func (s *Store) RunCheckpoint(ctx context.Context) error {
	conn, err := ConnectSuperuser(ctx, s.config.Server, s.config.Database, nil)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "CHECKPOINT")
	return err
}
