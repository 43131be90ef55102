package store

import (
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

// MeasureActivity implements apply.Store. It returns the sessions' CPU time, or the clock while
// one of them is runnable or any process of the server is in a disk wait. A backend that waits
// for another's write is not stalled, and a restart does not make a slow disk faster.
func (s *Store) MeasureActivity(ids []apply.SessionID) uint64 {
	var ticks uint64
	for _, status := range s.listProcesses() {
		isSession := slices.Contains(ids, apply.SessionID(status.PID))
		if status.State == "D" || isSession && status.State == "R" {
			return uint64(time.Now().UnixNano())
		}
		if isSession {
			ticks += uint64(status.UTime + status.STime)
		}
	}
	return ticks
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
