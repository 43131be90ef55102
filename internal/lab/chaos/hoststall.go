package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
	"slipstream/internal/scheduling"
)

const (
	hostProbeInterval = 100 * time.Millisecond
	// hostProbeCPUTime exceeds a time slice, because the scheduler runs a waking thread promptly under any load.
	hostProbeCPUTime = 10 * time.Millisecond
	// minHostPause exceeds the delay of a waking thread on a machine that is merely busy, for example with the nodes' own work.
	minHostPause = 500 * time.Millisecond
	// minHostContention keeps the ordinary waits of a busy machine from counting.
	minHostContention = 100 * time.Millisecond
	cpuShareInterval  = time.Second
)

// hostProbe slept from startTime to wakeTime, and then computed and flushed a file until endTime.
type hostProbe struct{ startTime, wakeTime, endTime checker.Time }

// recordHostStalls records by how much each probe is late, until ctx ends.
func (r *recording) recordHostStalls(ctx context.Context) (err error) {
	probes := make(chan hostProbe, cpuShareInterval/hostProbeInterval)
	go func() {
		defer close(probes)
		err = r.runHostProbes(ctx, probes)
	}()
	previous := sampleCPUTimes(r.listNodeProcesses())
	var pending []hostProbe
	for probe := range probes {
		if pending = append(pending, probe); time.Since(previous.time) < cpuShareInterval {
			continue
		}
		current := sampleCPUTimes(r.listNodeProcesses())
		nodeCPUShare := current.computeShareSince(previous, scheduling.GetCount())
		for _, finished := range pending {
			for _, stall := range finished.listStalls(nodeCPUShare) {
				r.record(checker.Event{HostStall: &stall})
			}
		}
		previous, pending = current, nil
	}
	return err
}

func (r *recording) runHostProbes(ctx context.Context, probes chan<- hostProbe) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	file, err := os.Create(filepath.Join(r.options.OutputDirectory, "host-probe"))
	if err != nil {
		return err
	}
	for startTime := r.now(); err == nil && notify.Sleep(ctx, hostProbeInterval); startTime = r.now() {
		wakeTime := r.now()
		_, err = file.WriteAt([]byte{0}, 0)
		err = errors.Join(err, file.Sync(), consumeCPUTime(hostProbeCPUTime))
		probes <- hostProbe{startTime, wakeTime, r.now()}
	}
	return errors.Join(err, file.Close())
}

// listStalls shortens contention by nodeCPUShare, the fraction of the machine's CPU time that the nodes themselves have used.
func (p hostProbe) listStalls(nodeCPUShare float64) (stalls []checker.HostStall) {
	dueTime := p.startTime + hostProbeInterval
	if p.wakeTime-dueTime >= minHostPause {
		stalls, dueTime = append(stalls, checker.HostStall{Start: dueTime, End: p.wakeTime, IsPause: true}), p.wakeTime
	}
	if delay := p.endTime - dueTime - hostProbeCPUTime; delay >= minHostContention && nodeCPUShare < 1 {
		stalls = append(stalls, checker.HostStall{Start: p.endTime - time.Duration(float64(delay)*(1-nodeCPUShare)), End: p.endTime})
	}
	return stalls
}

// listNodeProcesses returns the processes of the relays, the replicas and their stores.
func (r *recording) listNodeProcesses() (pids []int) {
	for _, node := range r.nodes {
		if node.IsRunning() {
			pids = append(pids, node.PID())
		}
		pids = append(pids, listStoreProcesses(node)...)
	}
	return pids
}

// cpuSample holds the CPU time that each process had used at one time.
type cpuSample struct {
	time         time.Time
	cpuTimeByPID map[int]time.Duration
}

func sampleCPUTimes(pids []int) cpuSample {
	sample := cpuSample{time.Now(), map[int]time.Duration{}}
	for _, pid := range pids {
		sample.cpuTimeByPID[pid] = scheduling.ReadCPUTime(pid)
	}
	return sample
}

// computeShareSince returns the fraction of cpuCount CPUs that the processes of s have used since previous.
func (s cpuSample) computeShareSince(previous cpuSample, cpuCount int) float64 {
	var usedTime time.Duration
	for pid, cpuTime := range s.cpuTimeByPID {
		usedTime += max(0, cpuTime-previous.cpuTimeByPID[pid])
	}
	return usedTime.Seconds() / s.time.Sub(previous.time).Seconds() / float64(cpuCount)
}

// consumeCPUTime requires that the goroutine is locked to its thread.
func consumeCPUTime(duration time.Duration) error {
	var start, now unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
	for err == nil && now.Nano()-start.Nano() < int64(duration) {
		err = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	}
	return err
}
