package gateway

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"slipstream/internal/notify"
)

const (
	// maxSleepTime bounds a wait in ppoll, and the previous waits of a session that tries one.
	maxSleepTime = time.Millisecond
	// maxSpinTime bounds a busy wait, and the previous waits of a session that tries one.
	maxSpinTime = 500 * time.Microsecond
	// minIdleFraction is the part of the machine's CPU time that must be idle for sessions to spin.
	minIdleFraction    = 0.25
	idleSampleInterval = time.Second
)

// waitPolicy limits the sessions that wait on their own thread. Each occupies one of the Go runtime's
// processors, which apply needs too, and one that spins also occupies a CPU.
type waitPolicy struct {
	maxWaiterCount, maxSpinnerCount int32
	waiterCount                     atomic.Int32
	hasIdleCPUs                     atomic.Bool
	// executingCount counts the sessions that wait for their backend. Above maxExecutingCount the
	// runtime's poller receives events in batches, which is cheaper than a wakeup for each.
	executingCount    atomic.Int32
	maxExecutingCount int32
}

func newWaitPolicy(processorCount int) *waitPolicy {
	return &waitPolicy{maxWaiterCount: int32(processorCount / 2), maxSpinnerCount: int32(processorCount * 3 / 8), maxExecutingCount: int32(processorCount)}
}

// beginWait must be followed by endWait if maySleep is set.
func (p *waitPolicy) beginWait() (maySleep, maySpin bool) {
	if p.executingCount.Load() > p.maxExecutingCount {
		return false, false
	}
	waiterCount := p.waiterCount.Add(1)
	if waiterCount > p.maxWaiterCount {
		p.endWait()
		return false, false
	}
	return true, waiterCount <= p.maxSpinnerCount && p.hasIdleCPUs.Load()
}

func (p *waitPolicy) endWait() { p.waiterCount.Add(-1) }

// sampleIdleCPUs updates hasIdleCPUs until ctx ends.
func (p *waitPolicy) sampleIdleCPUs(ctx context.Context) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	var previous procfs.Stat
	_ = notify.RepeatPeriodically(ctx, idleSampleInterval, func() error {
		current, err := filesystem.Stat()
		p.hasIdleCPUs.Store(err == nil && hasIdleCPUs(previous, current, runtime.GOMAXPROCS(0)))
		previous = current
		return nil
	})
}

// hasIdleCPUs evaluates two samples that are idleSampleInterval apart. If processorCount is below the machine's
// CPU count, the process has a quota or an affinity mask, and the idle CPUs may not be available to it.
func hasIdleCPUs(previous, current procfs.Stat, processorCount int) bool {
	cpuCount := len(current.CPU)
	idleSeconds := current.CPUTotal.Idle - previous.CPUTotal.Idle
	return len(previous.CPU) == cpuCount && processorCount >= cpuCount && idleSeconds >= minIdleFraction*float64(cpuCount)*idleSampleInterval.Seconds()
}
