package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

// measureRouterCost compares point queries through a router and through PgBouncer with HAProxy on an idle cluster.
// It then measures reads after writes, and the router's memory for idle clients.
func (r *run) measureRouterCost() error {
	pooler, stopPooler, err := r.startPooler()
	if err != nil {
		return err
	}
	defer stopPooler()
	clientCount, duration := r.options.ClientCount*r.options.ReplicaCount, r.options.Duration/15
	means := map[string]float64{}
	measure := func(name string, endpoint endpoint, clientCount int) error {
		startSeconds, _, startErr := measureProcess(endpoint.processID)
		var queryCount atomic.Int64
		rate, err := r.measureThroughput(endpoint.dsn, clientCount, func(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
			queryCount.Add(1)
			return r.workload.ReadShipment(ctx, conn, random)
		}, duration)
		endSeconds, _, endErr := measureProcess(endpoint.processID)
		means[name+"_per_s"] += rate / readRoundCount
		means[name+"_cpu_us"] += (endSeconds - startSeconds) / float64(queryCount.Load()) * 1e6 / readRoundCount
		return errors.Join(startErr, err, endErr)
	}
	direct := endpoint{"gateway", r.targets[0].dsn + unpreparedQueries, r.cluster.Replicas[0].PID()}
	for range readRoundCount {
		r.logger.Info("measuring point queries")
		for _, threadCount := range []int{1, 4} {
			if err := errors.Join(r.restartRouter(threadCount), measure(fmt.Sprintf("router_%d_threads", threadCount), r.getRouterEndpoint(), clientCount)); err != nil {
				return err
			}
		}
		if err := errors.Join(measure(pooler.name, pooler, clientCount), r.restartRouter(runtime.NumCPU()), measure("router", r.getRouterEndpoint(), clientCount)); err != nil {
			return err
		}
		gatewayRate, err := r.measureGateways(duration)
		if err != nil {
			return err
		}
		means["gateways_per_s"] += gatewayRate / readRoundCount
		for _, endpoint := range []endpoint{direct, r.getRouterEndpoint(), pooler} {
			if err := measure(endpoint.name+"_alone", endpoint, 1); err != nil {
				return err
			}
		}
	}
	for _, name := range []string{"router_1_threads", "router_4_threads", endpointRouter, endpointPgBouncer} {
		r.addFigure(name+"_per_s", means[name+"_per_s"])
		r.addFigure(name+"_cpu_us", means[name+"_cpu_us"])
	}
	r.addFigure("gateways_per_s", means["gateways_per_s"])
	for _, name := range []string{endpointRouter, endpointPgBouncer} {
		r.addFigure(name+"_added_us", 1e6/means[name+"_alone_per_s"]-1e6/means["gateway_alone_per_s"])
	}
	if err := r.measureReadsAfterWrites(duration); err != nil {
		return err
	}
	return r.measureIdleClients()
}

// measureGateways returns the rate of the same clients without a proxy, which is the limit of the replicas and the load generator.
func (r *run) measureGateways(duration time.Duration) (totalRate float64, err error) {
	rates := make([]float64, len(r.cluster.Replicas))
	var group errgroup.Group
	for index, replica := range r.cluster.Replicas {
		group.Go(func() (err error) {
			rates[index], err = r.measureThroughput(replica.DSN()+unpreparedQueries, r.options.ClientCount, r.workload.ReadShipment, duration)
			return err
		})
	}
	err = group.Wait()
	for _, rate := range rates {
		totalRate += rate
	}
	return totalRate, err
}

// measureReadsAfterWrites times a session's read of the marker that it has just written, alone and beside bookings.
func (r *run) measureReadsAfterWrites(duration time.Duration) error {
	const bookingRate, maxPauseMilliseconds = 1000, 20
	r.logger.Info("measuring reads after writes")
	conn, err := workload.Connect(r.ctx, r.cluster.Routers[0].DSN())
	if err != nil {
		return err
	}
	defer conn.Close(r.ctx)
	measure := func(name string) error {
		var latencies []time.Duration
		for deadline := time.Now().Add(duration); len(latencies) == 0 || time.Now().Before(deadline); {
			time.Sleep(time.Duration(len(latencies)%maxPauseMilliseconds) * time.Millisecond) // The write meets each phase of a replica's batches.
			var written, read int64
			if err := conn.QueryRow(r.ctx, nextMarkerSQL).Scan(&written); err != nil {
				return err
			}
			startedAt := time.Now()
			if err := conn.QueryRow(r.ctx, latestMarkerSQL+" WHERE (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL)").Scan(&read); err != nil {
				return err
			}
			if latencies = append(latencies, time.Since(startedAt)); read != written {
				return fmt.Errorf("%w: a session read marker %d after it wrote %d", workload.ErrWrongAnswer, read, written)
			}
		}
		r.addLatencyFigures(name, summarizeDurations(latencies))
		return nil
	}
	if err := measure("own_write_idle"); err != nil {
		return err
	}
	stopBookings := startBackground(r.ctx, func(ctx context.Context) error {
		return r.workload.RunBookings(ctx, r.writerDSN, workload.Bookings{Rate: bookingRate, Committed: new(atomic.Int64)})
	})
	return errors.Join(measure("own_write"), stopBookings())
}

func (r *run) restartRouter(threadCount int) error {
	router := r.cluster.Routers[0]
	router.Environment, router.Arguments = []string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, []string{"--drain-delay=0s"}
	if err := router.Restart(); err != nil {
		return err
	}
	return router.WaitUntilReady(r.ctx)
}

// measureIdleClients opens Options.IdleClientCount connections to a new router, each of which has run one query.
func (r *run) measureIdleClients() error {
	r.logger.Info("connecting idle clients", "count", r.options.IdleClientCount)
	if err := r.restartRouter(runtime.NumCPU()); err != nil {
		return err
	}
	router := r.getRouterEndpoint()
	startBytes, startErr := measureResidentBytes(router.processID)
	conns := make([]*pgx.Conn, r.options.IdleClientCount)
	defer func() {
		for _, conn := range conns {
			if conn != nil {
				_ = conn.Close(r.ctx)
			}
		}
	}()
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(runtime.NumCPU())
	for index := range conns {
		group.Go(func() (err error) {
			if conns[index], err = workload.Connect(ctx, router.dsn); err != nil {
				return fmt.Errorf("idle client %d: %w", index, err)
			}
			return r.workload.ReadShipment(ctx, conns[index], r.workload.NewRandom(uint64(index)))
		})
	}
	err := group.Wait()
	notify.Sleep(r.ctx, r.options.Margin)
	endBytes, endErr := measureResidentBytes(router.processID)
	r.addFigure("idle_client_kb", float64(endBytes-startBytes)/1000/float64(len(conns)))
	return errors.Join(startErr, err, endErr)
}

func measureResidentBytes(processID int) (int, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.ResidentMemory(), err
}
