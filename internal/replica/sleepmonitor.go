package replica

import (
	"fmt"

	"slipstream/internal/store"
	"slipstream/internal/store/inspector"
	"slipstream/internal/watchdog"
)

// maxSleepPeriods lets apply's watchdog, which saves the work of large transactions, act first if apply waits for the process.
const maxSleepPeriods = int(flushIdleTimeout / probePeriod)

// sleepMonitor finds a process of the store that hangs asleep, whatever waits for it: a seed, a copy, an index build or nothing yet.
type sleepMonitor struct {
	*node
	// periodCounts has the periods since each sleep was first observed.
	periodCounts map[inspector.Sleep]int
}

// checkProcesses is called once per probePeriod. Its error wraps watchdog.ErrHung.
func (m *sleepMonitor) checkProcesses() error {
	previous := m.periodCounts
	m.periodCounts = map[inspector.Sleep]int{}
	for _, sleep := range inspector.New(m.server).ProbeSleepingProcesses(store.Superuser) {
		if m.periodCounts[sleep] = previous[sleep] + 1; previous[sleep] >= maxSleepPeriods {
			description := fmt.Sprintf("process %d has slept for %s outside a wait of PostgreSQL", sleep.Process, flushIdleTimeout)
			m.newWatchdogConfig().RecordResolution("restarting the store", []string{"supervisor -> store: " + description})
			return fmt.Errorf("%w: %s", watchdog.ErrHung, description)
		}
	}
	return nil
}
