// Package trace samples where a machine and its replicas spend their time, beside a benchmark.
package trace

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"slipstream/internal/admin"
	"slipstream/internal/notify"
)

// Record describes the second that ends at Time.
type Record struct {
	Time     time.Time      `json:"time"`
	Machine  MachineUsage   `json:"machine"`
	Replicas []ReplicaUsage `json:"replicas"`
}

// Run calls emit once a second until ctx ends. It samples each replica in adminURLs, which must run on this machine, every sampleInterval.
// A replica that does not answer contributes no samples.
func Run(ctx context.Context, adminURLs []string, sampleInterval time.Duration, emit func(Record) error) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	getProcessState := func(pid int) string {
		process, err := filesystem.Proc(pid)
		if err != nil {
			return ""
		}
		stat, _ := process.Stat() // The state is empty if it has exited.
		return stat.State
	}
	earlier, err := readMachineCounters(filesystem)
	if err != nil {
		return err
	}

	var mutex sync.Mutex
	var samplers sync.WaitGroup
	defer samplers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var tracers []*replicaTracer
	for _, adminURL := range adminURLs {
		tracer := &replicaTracer{getProcessState: getProcessState, usage: ReplicaUsage{AdminURL: adminURL}}
		tracers = append(tracers, tracer)
		samplers.Go(func() {
			for notify.Sleep(ctx, sampleInterval) {
				var status admin.ReplicaStatus
				if admin.Call(ctx, http.MethodGet, adminURL, "/status", nil, &status) == nil {
					mutex.Lock()
					tracer.record(&status, time.Now())
					mutex.Unlock()
				}
			}
		})
	}
	for notify.Sleep(ctx, time.Until(earlier.time.Add(time.Second))) {
		counters, err := readMachineCounters(filesystem)
		if err != nil {
			return err
		}
		record := Record{Time: counters.time, Machine: counters.getUsageSince(earlier)}
		mutex.Lock()
		for _, tracer := range tracers {
			record.Replicas = append(record.Replicas, tracer.takeUsage())
		}
		mutex.Unlock()
		if err := emit(record); err != nil {
			return err
		}
		earlier = counters
	}
	return nil
}
