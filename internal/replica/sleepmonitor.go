package replica

import (
	"fmt"
	"sync"

	"slipstream/internal/store"
	"slipstream/internal/store/inspector"
	"slipstream/internal/watchdog"
)

// maxSleepPeriods lets apply's watchdog, which saves the work of large transactions, act first if apply waits for the process.
const maxSleepPeriods = int(flushIdleTimeout / probePeriod)

// sleepMonitor finds a process of the store that hangs asleep, whatever waits for it: a seed, a copy, an index build or nothing yet.
type sleepMonitor struct {
	*node
	// periodCounts has the periods since each sleep was first observed. For one in a futex, only those count in which the store is idle.
	periodCounts map[inspector.Sleep]int
}

// checkProcesses is called once per probePeriod. Its error wraps watchdog.ErrHung.
func (m *sleepMonitor) checkProcesses() error {
	hung := m.findHungProcess(inspector.New(m.server))
	if hung == 0 {
		return nil
	}
	description := fmt.Sprintf("process %d has slept for %s outside a wait of PostgreSQL, or for a lock whose holder is idle", hung, flushIdleTimeout)
	m.newWatchdogConfig().RecordResolution("restarting the store", []string{"supervisor -> store: " + description})
	return fmt.Errorf("%w: %s", watchdog.ErrHung, description)
}

// findHungProcess counts one period, and returns a process that has exceeded maxSleepPeriods, or 0.
func (m *sleepMonitor) findHungProcess(processes inspector.Inspector) watchdog.ProcessID {
	previous, isStoreIdle := m.periodCounts, sync.OnceValue(processes.IsIdle)
	m.periodCounts = map[inspector.Sleep]int{}
	for _, sleep := range processes.ProbeSleepingProcesses(store.Superuser) {
		if count := previous[sleep]; sleep.IsInFutex && count > 0 && !isStoreIdle() {
			m.periodCounts[sleep] = count
		} else if m.periodCounts[sleep] = count + 1; count >= maxSleepPeriods {
			return sleep.Process
		}
	}
	return 0
}
