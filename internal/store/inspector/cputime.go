package inspector

import (
	"time"

	"slipstream/internal/watchdog"
)

// MeasureCPUTime returns the user and system time of a process, or 0 if it has exited.
func MeasureCPUTime(id watchdog.ProcessID) time.Duration {
	return time.Duration(readProcess(id).cpuTicks) * clockTick
}
