package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

// measureRouterFaults reads at a fixed rate through a router, and then through PgBouncer with HAProxy. Each runs
// under the bookings and one round of rebills, while the replicas fail in turn.
func (r *run) measureRouterFaults() error {
	pooler, stopPooler, err := r.startPooler()
	if err != nil {
		return err
	}
	defer stopPooler()
	router := r.getRouterEndpoint()
	router.dsn = r.cluster.Routers[0].DSN() // As by default, the driver prepares its statements.
	for _, endpoint := range []endpoint{router, pooler} {
		r.logger.Info("reading while replicas fail", "endpoint", endpoint.name, "rate", r.options.ReadRate)
		if err := r.readDuringFaults(endpoint); err != nil {
			return fmt.Errorf("reads through %s: %w", endpoint.name, err)
		}
	}
	return nil
}

func (r *run) readDuringFaults(endpoint endpoint) error {
	var isMeasuring atomic.Bool
	var committed atomic.Int64
	recorder := newReadRecorder(&isMeasuring)
	clients := connectClients(r.ctx, ClientOptions{
		DSNs: []string{endpoint.dsn}, ClientCount: r.options.ClientCount * r.options.ReplicaCount, Rate: r.options.ReadRate, Timeout: readTimeout,
	}, r.workload)
	stopBookings := startBackground(r.ctx, func(ctx context.Context) error {
		return r.workload.RunBookings(ctx, r.writerDSN, workload.Bookings{Rate: r.options.BookingRate, Committed: &committed})
	})
	stopReads := startBackground(r.ctx, func(ctx context.Context) error {
		clients.run(ctx, func(scheduledTime time.Time, err error) {
			if errors.Is(err, errBackwardRead) && endpoint.name != endpointRouter {
				err = nil // PgBouncer does not promise that.
			} else if isWrongAnswer(err) {
				r.addFailure("%s: %v", endpoint.name, err)
			}
			recorder.record(readPoint, time.Since(scheduledTime), err)
		})
		return nil
	})
	notify.Sleep(r.ctx, r.options.WarmUp)
	startTime, startCount := time.Now(), committed.Load()
	isMeasuring.Store(true)
	var resources Resources
	stopMonitor := startBackground(r.ctx, func(ctx context.Context) error {
		resources = r.monitorResources(ctx)
		return nil
	})
	group, ctx := errgroup.WithContext(r.ctx)
	group.Go(func() error { return r.runRebills(ctx, new(atomic.Int64)) })
	group.Go(func() error { return r.injectReplicaFaults(ctx) })
	err := group.Wait()
	isMeasuring.Store(false)
	seconds, bookingCount := time.Since(startTime).Seconds(), committed.Load()-startCount
	if err := errors.Join(err, stopReads(), stopBookings(), stopMonitor()); err != nil {
		return err
	}
	reads := recorder.summarize()[readPoint]
	if reads.ErrorCount > 0 {
		r.logger.Warn("reads failed", "endpoint", endpoint.name, "first_error", reads.FirstError)
	}
	r.addFigure(endpoint.name+"_bookings_per_s", float64(bookingCount)/seconds)
	r.addFigure(endpoint.name+"_reads_per_s", float64(reads.Latency.Count)/seconds)
	r.addFigure(endpoint.name+"_errors", float64(reads.ErrorCount))
	r.addLatencyFigures(endpoint.name, reads.Latency)
	r.addFigure(endpoint.name+"_machine_cores", resources.MachineCores)
	for _, process := range resources.Processes {
		r.logger.Info("CPU use", "endpoint", endpoint.name, "process", process.Name, "kind", process.Kind, "cores", fmt.Sprintf("%.1f", process.Cores))
	}
	return nil
}

// injectReplicaFaults kills, pauses, cuts off and restarts one replica after another. Each is fresh again before the next fault.
func (r *run) injectReplicaFaults(ctx context.Context) error {
	replicas, duration := r.cluster.Replicas, r.options.Duration/6
	for index, fault := range []struct{ begin, end func(*cluster.Node) error }{
		{func(*cluster.Node) error { r.relayLink.Cut(); return nil }, func(*cluster.Node) error { r.relayLink.Heal(false); return nil }},
		{func(node *cluster.Node) error { node.Kill(); return nil }, (*cluster.Node).Start},
		{func(node *cluster.Node) error { return node.Signal(syscall.SIGSTOP) }, func(node *cluster.Node) error { return node.Signal(syscall.SIGCONT) }},
		{(*cluster.Node).Stop, (*cluster.Node).Start},
	} {
		node := replicas[index%len(replicas)]
		if err := fault.begin(node); err != nil {
			return err
		}
		notify.Sleep(ctx, duration)
		if err := fault.end(node); err != nil {
			return err
		}
		target := r.targets[slices.Index(replicas, node)]
		if err := r.waitUntilCaughtUp(ctx, r.options.CatchUpTimeout, target); err != nil {
			return err
		}
		notify.Sleep(ctx, duration/2)
	}
	return ctx.Err()
}

func (r *run) addLatencyFigures(prefix string, latency Distribution) {
	r.addFigure(prefix+"_p50_ms", latency.P50)
	r.addFigure(prefix+"_p99_ms", latency.P99)
	r.addFigure(prefix+"_max_ms", latency.Max)
}
