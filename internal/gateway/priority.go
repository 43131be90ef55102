package gateway

import (
	"context"
	"errors"
	"syscall"
	"time"

	"slipstream/internal/notify"
	"slipstream/internal/scheduling"
)

const (
	priorityInterval = notify.Tick
	// maxFullPriorityCPUTime is what a backend may use at full priority once its block is older than retentionTime.
	maxFullPriorityCPUTime = 10 * time.Millisecond
)

// ParallelWorkerFinder lists the store's parallel workers.
type ParallelWorkerFinder interface {
	// FindParallelWorkers returns the process ID of each worker's leader, by the worker's process ID.
	FindParallelWorkers() map[int]int
}

// priorityMonitor lowers the CPU priority of long queries, which would otherwise take CPU time from apply
// (journal/decisions/gateway/reader-priority.md). Raising it again needs a privilege, so a backend keeps its low priority.
type priorityMonitor struct {
	server *Server
	// startCPUTimes holds the backend's CPU time when each long block was first seen.
	startCPUTimes map[*block]time.Duration
	// loweredProcesses holds those processes of the long blocks that need no further attempt.
	loweredProcesses map[int]bool
}

func (s *Server) monitorPriorities(ctx context.Context) {
	monitor := priorityMonitor{server: s}
	_ = notify.RepeatPeriodically(ctx, priorityInterval, func() error {
		monitor.lowerPriorities(monitor.listBusyProcesses())
		return nil
	})
}

// listBusyProcesses returns the parallel workers of long blocks, and their backends that have exceeded maxFullPriorityCPUTime.
func (m *priorityMonitor) listBusyProcesses() (processIDs []int) {
	startCPUTimes, leaders := map[*block]time.Duration{}, map[int]bool{}
	for _, open := range m.server.listSessions() {
		current := open.block.Load()
		if current == nil || time.Since(current.startedAt) <= retentionTime {
			continue
		}
		processID := int(open.backend.processID)
		cpuTime := scheduling.ReadCPUTime(processID)
		startCPUTime, isKnown := m.startCPUTimes[current]
		if !isKnown {
			startCPUTime = cpuTime
		}
		startCPUTimes[current], leaders[processID] = startCPUTime, true
		if cpuTime-startCPUTime > maxFullPriorityCPUTime {
			processIDs = append(processIDs, processID)
		}
	}
	m.startCPUTimes = startCPUTimes
	if len(leaders) > 0 {
		for worker, leader := range m.server.config.ParallelWorkers.FindParallelWorkers() {
			if leaders[leader] {
				processIDs = append(processIDs, worker)
			}
		}
	}
	return processIDs
}

func (m *priorityMonitor) lowerPriorities(processIDs []int) {
	lowered := map[int]bool{}
	for _, processID := range processIDs {
		var err error
		if !m.loweredProcesses[processID] {
			err = scheduling.LowerPriority(processID)
		}
		if errors.Is(err, syscall.EAGAIN) {
			continue // The next period tries again.
		}
		lowered[processID] = true
		if err != nil && !errors.Is(err, syscall.ESRCH) {
			m.server.failures.Warn(m.server.config.Logger, "the gateway could not lower the CPU priority of a long query", err)
		}
	}
	m.loweredProcesses = lowered
}
