package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/cluster"
	"slipstream/internal/lab/workload"
)

// measureDrain accumulates two backlogs, one of bookings and one of a rebill, and times the relay and the replica on each.
func (r *run) measureDrain() error {
	if err := r.drainBacklog("bookings", func(count *atomic.Int64) error {
		return r.workload.RunBookings(r.ctx, r.writerDSN, workload.Bookings{Rate: r.options.BookingRate, Count: r.options.BacklogCount, Committed: count})
	}); err != nil || r.options.RebillCount == 0 {
		return err
	}
	return r.drainBacklog("rebill_rows", func(count *atomic.Int64) error { return r.runRebills(r.ctx, count) })
}

// drainBacklog stops both nodes and calls write. Then it starts one node at a time, so that neither limits the other.
func (r *run) drainBacklog(unit string, write func(count *atomic.Int64) error) error {
	relay, replica := r.cluster.Relays[0], r.cluster.Replicas[0]
	if err := errors.Join(replica.Stop(), relay.Stop()); err != nil {
		return err
	}
	r.logger.Info("writing a backlog", "of", unit)
	var count atomic.Int64
	if err := write(&count); err != nil {
		return err
	}
	// Every commit of the backlog precedes this position, and the marker's commit follows it.
	positionText, err := workload.QueryValue[string](r.ctx, r.writerDSN, "SELECT pg_current_wal_insert_lsn()::text")
	if err != nil {
		return err
	}
	position, err := change.ParsePosition(positionText)
	if err != nil {
		return err
	}
	marker, err := r.writeMarker(r.ctx)
	if err != nil {
		return err
	}

	r.logger.Info("draining", "node", relay.Name)
	startTime := time.Now()
	if err := relay.Start(); err != nil {
		return err
	}
	if err := waitForStatus(r, relay, func(status admin.RelayStatus) bool { return status.DurableLSN > position }); err != nil {
		return err
	}
	if err := r.addDrainFigures(relay, unit, count.Load(), time.Since(startTime)); err != nil {
		return err
	}

	r.logger.Info("draining", "node", replica.Name)
	if err := replica.Start(); err != nil {
		return err
	}
	// The time starts at the last poll that found the store still recovering.
	startTime = time.Now()
	if err := waitForStatus(r, replica, func(status admin.ReplicaStatus) bool {
		if status.ReceivedLSN == 0 {
			startTime = time.Now()
		}
		return status.ReceivedLSN != 0
	}); err != nil {
		return err
	}
	if err := waitForMarker(r.ctx, r.targets[0], marker, r.options.CatchUpTimeout); err != nil {
		return err
	}
	if err := r.addDrainFigures(replica, unit, count.Load(), time.Since(startTime)); err != nil {
		return err
	}
	status, err := admin.GetStatus[admin.ReplicaStatus](r.ctx, replica.AdminURL())
	if err == nil && status.SeedCount > 0 {
		err = fmt.Errorf("%s seeded again instead of draining the backlog: %s", replica.Name, status.SeedReason)
	} else if err == nil && status.RepairCount > 0 {
		err = fmt.Errorf("%s needed a repair: %s", replica.Name, status.RepairReason)
	}
	return err
}

func waitForStatus[T any](r *run, node *cluster.Node, isReached func(T) bool) error {
	return retryUntilSuccess(r.ctx, markerInterval, r.options.CatchUpTimeout, func(ctx context.Context) error {
		status, err := admin.GetStatus[T](ctx, node.AdminURL())
		if err == nil && !isReached(status) {
			return fmt.Errorf("%s has the status %+v", node.Name, status)
		}
		return err
	})
}

// addDrainFigures reports the rate, and the CPU time per item since the node's process started.
func (r *run) addDrainFigures(node *cluster.Node, unit string, count int64, duration time.Duration) error {
	cpuSeconds, peakBytes, err := measureProcess(node.PID())
	if err != nil {
		return err
	}
	prefix := fmt.Sprintf("%s_%s_", node.Role, unit)
	r.addFigure(prefix+"per_s", float64(count)/duration.Seconds())
	r.addFigure(prefix+"go_cpu_us", cpuSeconds*1e6/float64(count))
	table := readProcessTable()
	for _, child := range table.children[node.PID()] {
		if child.Comm == "postgres" {
			storeSeconds, _ := table.measureServer(child, false)
			r.addFigure(prefix+"store_cpu_us", storeSeconds*1e6/float64(count))
		}
	}
	r.addFigure(prefix+"go_peak_mib", float64(peakBytes)/(1<<20))
	return nil
}
