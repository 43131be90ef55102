package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

const (
	readRoundCount = 3
	// readWarmUpTime covers preparing the query, and the time until the gateway pins a busy session.
	readWarmUpTime = 150 * time.Millisecond
	// fetchedRowCount is the size of the scan that returns its rows to the client.
	fetchedRowCount = 100_000
)

// measureReads compares the gateway with two direct connections on an idle cluster, and then
// measures read-your-writes latency under bookings.
//
// The store's Unix socket has the same tables but a cheaper transport. The primary's TCP port has the same transport.
func (r *run) measureReads() error {
	storeDSN, socketDirectory, err := r.cluster.Replicas[0].OpenStoreSocket()
	if err != nil {
		return err
	}
	defer socketDirectory.Close()
	paths := []struct{ name, dsn string }{
		{"gateway", r.targets[0].dsn},
		{"store_socket", storeDSN},
		{"primary_tcp", r.cluster.PrimaryDSN},
	}
	w := r.workload
	tests := []struct {
		name        string
		clientCount int
		query       workload.Query
	}{
		{"point", r.options.ClientCount, w.ReadShipment},
		{"aggregate", 1, w.ReadDashboard},
		{"fetch", 1, func(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
			return w.ReadShipments(ctx, conn, random, fetchedRowCount)
		}},
	}
	for _, test := range tests {
		r.logger.Info("measuring reads", "query", test.name)
		meanRates := make([]float64, len(paths))
		// The paths alternate, and round 0 only warms the caches.
		for round := range readRoundCount + 1 {
			for index, path := range paths {
				rate, err := r.measureThroughput(path.dsn, test.clientCount, test.query, r.options.Duration/15)
				if err != nil {
					return fmt.Errorf("%s queries through %s: %w", test.name, path.name, err)
				}
				if round > 0 {
					meanRates[index] += rate / readRoundCount
				}
			}
		}
		r.addFigure(test.name+"_gateway_per_s", meanRates[0])
		for index := 1; index < len(paths); index++ {
			r.addFigure(fmt.Sprintf("%s_percent_of_%s", test.name, paths[index].name), 100*meanRates[0]/meanRates[index])
		}
	}

	r.logger.Info("measuring min_lsn reads")
	stopBookings := r.startBookings()
	notify.Sleep(r.ctx, r.options.WarmUp)
	return errors.Join(r.measureReadYourWrites(r.options.Duration/3), stopBookings())
}

func (r *run) startBookings() (stop func() error) {
	return startBackground(r.ctx, func(ctx context.Context) error {
		return r.workload.RunBookings(ctx, r.writerDSN, workload.Bookings{Rate: r.options.BookingRate, Committed: new(atomic.Int64)})
	})
}

// measureThroughput returns the queries per second of closed-loop clients. They start together, after
// connecting, and their first readWarmUpTime is not timed.
func (r *run) measureThroughput(dsn string, clientCount int, query workload.Query, duration time.Duration) (float64, error) {
	rates := make([]float64, clientCount)
	group, ctx := errgroup.WithContext(r.ctx)
	var connecting sync.WaitGroup
	connecting.Add(clientCount)
	for index := range clientCount {
		group.Go(func() error {
			conn, err := workload.Connect(ctx, dsn)
			if connecting.Done(); err != nil {
				return err
			}
			defer conn.Close(ctx)
			connecting.Wait()
			random := r.workload.NewRandom(rand.Uint64())
			repeatQuery := func(duration time.Duration) (float64, error) {
				startTime, queryCount := time.Now(), 0
				for ; queryCount == 0 || time.Since(startTime) < duration; queryCount++ {
					if err := query(ctx, conn, random); err != nil {
						return 0, err
					}
				}
				return float64(queryCount) / time.Since(startTime).Seconds(), nil
			}
			if _, err = repeatQuery(readWarmUpTime); err == nil {
				rates[index], err = repeatQuery(duration)
			}
			return err
		})
	}
	err := group.Wait()
	var totalRate float64
	for _, rate := range rates {
		totalRate += rate
	}
	return totalRate, err
}

// measureReadYourWrites times from the moment that a client knows its write's position to the replica's answer.
// A refused read is repeated, and its time counts.
func (r *run) measureReadYourWrites(duration time.Duration) error {
	primary, err := workload.Connect(r.ctx, r.writerDSN)
	if err != nil {
		return err
	}
	defer primary.Close(r.ctx)
	replica := &session{dsn: r.targets[0].dsn}
	defer replica.close()
	if err := replica.connect(r.ctx); err != nil {
		return err
	}
	var latencies []time.Duration
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && notify.Sleep(r.ctx, rand.N(markerInterval)); {
		var marker int64
		var position string
		if err := errors.Join(primary.QueryRow(r.ctx, nextMarkerSQL).Scan(&marker), primary.QueryRow(r.ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&position)); err != nil {
			return err
		}
		startTime := time.Now()
		if err := retryUntilSuccess(r.ctx, 0, r.options.CatchUpTimeout, func(ctx context.Context) error {
			if _, err := replica.read(ctx, func(ctx context.Context, conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, "SET slipstream.min_lsn = '"+position+"'")
				return err
			}); err != nil {
				return err
			}
			number, err := readMarker(ctx, replica)
			if err == nil && number < marker {
				r.addFailure("a read with min_lsn %s showed marker %d, but marker %d had committed before that position", position, number, marker)
			}
			return err
		}); err != nil {
			return fmt.Errorf("read with min_lsn %s: %w", position, err)
		}
		latencies = append(latencies, time.Since(startTime))
	}
	r.addLatencyFigures("min_lsn", summarizeDurations(latencies))
	return r.ctx.Err()
}
