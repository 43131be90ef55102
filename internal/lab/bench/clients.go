package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

const (
	// One read in markerReadInterval checks that its session's reads do not go backwards.
	markerReadInterval = 16
	// connectParallelism bounds the logins that run at once before the first read.
	connectParallelism = 64
)

// ClientOptions describes clients that read the freight tables at a fixed rate.
type ClientOptions struct {
	// DSNs are shared equally by the clients.
	DSNs        []string
	ClientCount int
	// Sources, unless it is zero, has the local addresses that the clients use in turn.
	Sources netip.Prefix
	// Rate is the number of reads a second of all clients together.
	Rate float64
	// Timeout ends a read, and its connection.
	Timeout time.Duration
}

// clientGroup runs the clients of ClientOptions. A read's latency counts from its scheduled time.
type clientGroup struct {
	ClientOptions
	workload *workload.Workload
	sessions []*session
}

// connectClients opens the clients' connections. One that fails is opened again by its first read, which reports the error.
func connectClients(ctx context.Context, options ClientOptions, w *workload.Workload) *clientGroup {
	g := &clientGroup{ClientOptions: options, workload: w}
	var logins errgroup.Group
	logins.SetLimit(connectParallelism)
	var source netip.Addr
	for index := range options.ClientCount {
		if index%len(options.DSNs) == 0 { // Each address uses every DSN.
			source = getNextSource(options.Sources, source)
		}
		client := &session{dsn: options.DSNs[index%len(options.DSNs)], source: source}
		g.sessions = append(g.sessions, client)
		logins.Go(func() error { return client.connect(ctx) })
	}
	_ = logins.Wait()
	return g
}

// getNextSource returns the address of sources that follows previous, and after the last one sources.Addr().
func getNextSource(sources netip.Prefix, previous netip.Addr) netip.Addr {
	if next := previous.Next(); sources.Contains(next) {
		return next
	}
	return sources.Addr()
}

// run reads until ctx ends, calls record for each read, and closes the connections.
func (g *clientGroup) run(ctx context.Context, record func(scheduledTime time.Time, err error)) {
	interval := max(time.Microsecond, time.Duration(float64(g.ClientCount)/g.Rate*float64(time.Second)))
	var clients sync.WaitGroup
	for index, client := range g.sessions {
		clients.Go(func() {
			defer client.close()
			random, query := g.workload.NewRandom(uint64(index)), g.newQuery()
			next := time.Now().Add(time.Duration(random.Int64N(int64(interval) + 1)))
			for notify.Sleep(ctx, time.Until(next)) {
				readCtx, cancel := context.WithTimeout(ctx, g.Timeout)
				_, err := client.read(readCtx, func(ctx context.Context, conn *pgx.Conn) error { return query(ctx, conn, random) })
				if cancel(); ctx.Err() == nil {
					record(next, err)
					next = next.Add(interval)
				}
			}
			for endTime := time.Now(); next.Before(endTime); next = next.Add(interval) {
				record(next, errUnfinishedRead)
			}
		})
	}
	clients.Wait()
}

// newQuery returns the query of one client.
func (g *clientGroup) newQuery() workload.Query {
	var previousConn *pgx.Conn
	var previousMarker int64
	return func(ctx context.Context, conn *pgx.Conn, random *rand.Rand) error {
		if random.IntN(markerReadInterval) > 0 {
			return g.workload.ReadCustomer(ctx, conn, random)
		}
		var marker int64
		if err := conn.QueryRow(ctx, latestMarkerSQL).Scan(&marker); err != nil {
			return err
		}
		if conn == previousConn && marker < previousMarker {
			return fmt.Errorf("%w: marker %d follows marker %d", errBackwardRead, marker, previousMarker)
		}
		previousConn, previousMarker = conn, marker
		return nil
	}
}

var (
	errBackwardRead   = errors.New("a session's read went backwards")
	errUnfinishedRead = errors.New("the client was behind its schedule at the end of the run")
)

func isWrongAnswer(err error) bool {
	return errors.Is(err, workload.ErrWrongAnswer) || errors.Is(err, errBackwardRead)
}

// ClientResult is what the clients of RunClients saw.
type ClientResult struct {
	ClientCount    int     `json:"clients"`
	ConnectSeconds float64 `json:"connect_s"`
	// StartTime is the beginning of the measured time.
	StartTime time.Time `json:"start_time"`
	ReadRate  float64   `json:"reads_per_s"`
	ReadResult
	// WrongAnswerCount counts the errors that are inconsistent rows, or older ones than the session has read.
	WrongAnswerCount int64 `json:"wrong_answers"`
	// Seconds has the reads by the second of their scheduled time.
	Seconds []ReadResult `json:"seconds"`
}

// RunClients reads from an existing deployment for warmUp and duration. Another process supplies the tables and the writes.
func RunClients(ctx context.Context, options ClientOptions, warmUp, duration time.Duration) (*ClientResult, error) {
	if len(options.DSNs) == 0 || options.ClientCount <= 0 || options.Rate <= 0 || min(options.Timeout, duration) <= 0 || warmUp < 0 {
		return nil, errors.New("--dsn is required, --clients, --rate, --timeout and --duration must be positive, and --warm-up must not be negative")
	}
	dataset, exists, err := workload.ReadDataset(ctx, options.DSNs[0])
	if err != nil {
		return nil, fmt.Errorf("read the dataset through the first --dsn: %w", err)
	} else if !exists {
		return nil, errors.New("the database has no schema freight: bench --cluster creates it")
	}
	connectTime := time.Now()
	group := connectClients(ctx, options, workload.New(dataset, moderateSkew, rand.Uint64()))
	result := &ClientResult{ClientCount: options.ClientCount, ConnectSeconds: time.Since(connectTime).Seconds(), StartTime: time.Now().Add(warmUp)}

	var isMeasuring atomic.Bool
	var wrongAnswerCount atomic.Int64
	isMeasuring.Store(true)
	total, seconds := newReadRecorder(&isMeasuring), make([]*readRecorder, (duration+time.Second-1)/time.Second)
	for index := range seconds {
		seconds[index] = newReadRecorder(&isMeasuring)
	}
	// The clients continue for one timeout, so that the last measured reads end.
	runCtx, cancel := context.WithDeadline(ctx, result.StartTime.Add(duration+options.Timeout))
	defer cancel()
	group.run(runCtx, func(scheduledTime time.Time, err error) {
		if isWrongAnswer(err) {
			wrongAnswerCount.Add(1)
		}
		if offset, latency := scheduledTime.Sub(result.StartTime), time.Since(scheduledTime); offset >= 0 && offset < duration {
			total.record(readPoint, latency, err)
			seconds[offset/time.Second].record(readPoint, latency, err)
		}
	})
	result.ReadResult, result.WrongAnswerCount = total.summarize()[readPoint], wrongAnswerCount.Load()
	result.ReadRate = float64(result.Latency.Count) / duration.Seconds()
	for _, recorder := range seconds {
		result.Seconds = append(result.Seconds, recorder.summarize()[readPoint])
	}
	return result, ctx.Err()
}
