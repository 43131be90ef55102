package replica

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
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

// cpuTimes holds seconds since boot. Both are zero if they are unknown.
type cpuTimes struct{ idle, total float64 }

func readCPUTimes() (times cpuTimes) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	statistics, _ := files.Stat() // After an error it lists no processor.
	for number, cpu := range statistics.CPU {
		if allowed.IsSet(int(number)) {
			times.idle += cpu.Idle + cpu.Iowait
			times.total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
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
