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

	"slipstream/internal/lab/workload"
)

// The kinds of query.
const (
	readPoint      = "point"
	readRange      = "range"
	readDashboard  = "dashboard"
	readInvariant  = "invariant"
	readLongReader = "long-reader"
)

var readKinds = []string{readPoint, readRange, readDashboard, readInvariant, readLongReader}

const invariantInterval = time.Second

// readRecorder collects the reads of one system's clients.
type readRecorder struct {
	// isMeasuring is false during the warm-up. Answers are checked then too.
	isMeasuring *atomic.Bool

	mutex     sync.Mutex
	latencies map[string][]time.Duration
	results   map[string]ReadResult
}

func newReadRecorder(isMeasuring *atomic.Bool) *readRecorder {
	return &readRecorder{isMeasuring: isMeasuring, latencies: map[string][]time.Duration{}, results: map[string]ReadResult{}}
}

func (r *readRecorder) record(kind string, latency time.Duration, err error) {
	if !r.isMeasuring.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.results[kind]
	if err == nil {
		r.latencies[kind] = append(r.latencies[kind], latency)
	} else if result.ErrorCount++; result.ErrorCount == 1 {
		result.FirstError = err.Error()
	}
	r.results[kind] = result
}

func (r *readRecorder) summarize() map[string]ReadResult {
	for kind, result := range r.results {
		result.Latency = summarizeDurations(r.latencies[kind])
		r.results[kind] = result
	}
	return r.results
}

// namedQuery is a query and the kind that it is reported as.
type namedQuery struct {
	kind  string
	query workload.Query
}

// runClients runs the clients of one replica, and its invariant check, until ctx ends.
func (r *run) runClients(ctx context.Context, targetIndex int, recorder *readRecorder, hasLongReader bool) {
	var group sync.WaitGroup
	clientID := uint64(1)<<63 | uint64(targetIndex)<<32
	start := func(interval time.Duration, queries ...namedQuery) {
		clientID++
		random := r.workload.NewRandom(clientID)
		group.Go(func() { r.runClient(ctx, r.targets[targetIndex], recorder, random, interval, queries) })
	}
	w := r.workload
	start(invariantInterval, namedQuery{readInvariant, w.CheckInvariant})
	if hasLongReader {
		start(invariantInterval, namedQuery{readLongReader, newLongReader(w)})
	}
	for index := range r.options.ClientCount {
		if index < r.options.DashboardCount {
			start(r.options.DashboardInterval, namedQuery{readDashboard, w.ReadDashboard})
		} else {
			start(r.options.QueryInterval, namedQuery{readPoint, w.ReadShipment}, namedQuery{readPoint, w.ReadCustomer}, namedQuery{readRange, w.ReadShipmentRange})
		}
	}
	group.Wait()
}

// runClient starts a random one of queries every interval.
func (r *run) runClient(ctx context.Context, target target, recorder *readRecorder, random *rand.Rand, interval time.Duration, queries []namedQuery) {
	client := &session{dsn: target.dsn}
	defer client.close()
	workload.RunPaced(ctx, random, interval, func() {
		next := queries[random.IntN(len(queries))]
		latency, err := client.read(ctx, func(ctx context.Context, conn *pgx.Conn) error { return next.query(ctx, conn, random) })
		if errors.Is(err, workload.ErrWrongAnswer) {
			r.addFailure("%s: %v", target.name, err)
		}
		if ctx.Err() == nil {
			recorder.record(next.kind, latency, err)
		}
	})
}

// newLongReader returns a query that keeps one transaction open and checks that its snapshot does
// not change. It opens another if the server ends it.
func newLongReader(w *workload.Workload) workload.Query {
	var expectedCount int64
	return func(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
		isNew := conn.PgConn().TxStatus() != 'T'
		if isNew {
			if _, err := conn.Exec(ctx, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
				return err
			}
		}
		bookingCount, err := w.CountBookings(ctx, conn, random)
		if isNew {
			expectedCount = bookingCount
		}
		if err == nil && bookingCount != expectedCount {
			return fmt.Errorf("%w: one transaction saw %d bookings and then %d", workload.ErrWrongAnswer, expectedCount, bookingCount)
		}
		return err
	}
}
