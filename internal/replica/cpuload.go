package replica

import (
	"context"
	"math"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/notify"
)

const (
	cpuSamplePeriod = 500 * time.Millisecond
	// The pressure rises from 0 to 1 as the idle share of the CPU time falls from relaxedIdleShare to saturatedIdleShare.
	relaxedIdleShare, saturatedIdleShare = 0.35, 0.15
)

// cpuMonitor measures how scarce CPU time is on the processors that this process may use.
type cpuMonitor struct {
	pressureBits atomic.Uint64
}

// getPressure returns a value from 0, with idle processors or without a measurement, to 1, with none.
func (m *cpuMonitor) getPressure() float64 { return math.Float64frombits(m.pressureBits.Load()) }

// run samples until ctx ends.
func (m *cpuMonitor) run(ctx context.Context) error {
	var previous cpuTimes
	return notify.RepeatPeriodically(ctx, cpuSamplePeriod, func() error {
		current := readCPUTimes()
		m.pressureBits.Store(math.Float64bits((m.getPressure() + computeCPUPressure(previous, current)) / 2))
		previous = current
		return nil
	})
}

// cpuTimes holds clock ticks since boot. Both are zero if they are unknown.
type cpuTimes struct{ idle, total float64 }

// readCPUTimes parses /proc/stat itself, because package procfs takes 1 ms for 32 processors.
func readCPUTimes() (times cpuTimes) {
	const idleField, ioWaitField, stealField = 4, 5, 8
	var allowed unix.CPUSet
	content, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	for line := range strings.Lines(string(content)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if number, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu")); err != nil || !allowed.IsSet(number) {
			continue
		}
		for index := 1; index <= stealField && index < len(fields); index++ {
			ticks, _ := strconv.ParseUint(fields[index], 10, 64)
			if times.total += float64(ticks); index == idleField || index == ioWaitField {
				times.idle += float64(ticks)
			}
		}
	}
	return times
}

func computeCPUPressure(earlier, later cpuTimes) float64 {
	if earlier.total == 0 || later.total <= earlier.total {
		return 0
	}
	idleShare := (later.idle - earlier.idle) / (later.total - earlier.total)
	return min(max((relaxedIdleShare-idleShare)/(relaxedIdleShare-saturatedIdleShare), 0), 1)
}
