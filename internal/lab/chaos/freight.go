package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/checker"
	"slipstream/internal/lab/checksum"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

const (
	bookingSampleInterval = time.Second
	bookingCountInterval  = time.Second
	// rebillsPerAbort is the length of a cycle of rebills whose last one rolls back.
	rebillsPerAbort = 4
	rebillsPerMixed = 3
	// checksumTimeout bounds the time in which a node catches up after the load and computes its checksums.
	checksumTimeout = 10 * time.Minute
)

// FreightOptions describes the benchmark's workload, which runs beside the recorded transactions.
type FreightOptions struct {
	Dataset                   workload.Dataset
	BookingRate, ZipfExponent float64
	// RebillPause precedes each rebill.
	RebillPause time.Duration
	// ClientCount clients read from each replica. DashboardCount of them run the aggregate query.
	ClientCount, DashboardCount      int
	QueryInterval, DashboardInterval time.Duration
}

func (o FreightOptions) validate() error {
	if o.BookingRate <= 0 || o.QueryInterval <= 0 || o.DashboardInterval <= 0 {
		return fmt.Errorf("the booking rate (%g), query interval (%s) and dashboard interval (%s) must be positive", o.BookingRate, o.QueryInterval, o.DashboardInterval)
	}
	return o.Dataset.Validate()
}

// freight runs and records the freight workload.
type freight struct {
	options  FreightOptions
	workload *workload.Workload
	recorder *recorder
	// acceptsStale makes every client accept any prefix, so that a replica that lags still gives answers to check.
	acceptsStale bool
	clientCount  atomic.Uint64
	// rebill is the latest one.
	rebill atomic.Pointer[workload.Rebill]
}

// runBookings writes bookings until ctx ends, and starts again after a failure.
func (f *freight) runBookings(ctx context.Context, dsn string) {
	var committed atomic.Int64
	failures := make(chan error)
	go func() {
		defer close(failures)
		for notify.Sleep(ctx, retryInterval) {
			if err := f.workload.RunBookings(ctx, dsn, workload.Bookings{Rate: f.options.BookingRate, Committed: &committed}); ctx.Err() == nil {
				failures <- err
			}
		}
	}()
	ticker := time.NewTicker(bookingSampleInterval)
	defer ticker.Stop()
	periodStart := f.recorder.now()
	progressStart := periodStart // of the latest period with an acknowledgment
	for {
		select {
		case err, isRunning := <-failures:
			if !isRunning {
				return
			}
			f.recorder.record(checker.Event{FreightWrite: &checker.FreightWrite{Kind: checker.Bookings, Start: progressStart, End: f.recorder.now(), Failure: describeFailure(err)}})
		case <-ticker.C:
			period := checker.FreightWrite{Kind: checker.Bookings, Start: periodStart, End: f.recorder.now(), Count: committed.Swap(0)}
			if periodStart = period.End; period.Count > 0 {
				progressStart = period.Start
			}
			if ctx.Err() == nil {
				f.recorder.record(checker.Event{FreightWrite: &period})
			}
		}
	}
}

// runRebills runs one rebill after another until ctx ends, which rolls back the open one.
func (f *freight) runRebills(ctx context.Context, dsn string) {
	for number := 1; notify.Sleep(ctx, f.options.RebillPause); number++ {
		write := checker.FreightWrite{Kind: checker.Rebill, Start: f.recorder.now()}
		rebill := workload.Rebill{Count: 1, Savepoint: true, Contention: true, Mixed: number%rebillsPerMixed == 0, Abort: number%rebillsPerAbort == 0, UpdatedRows: new(atomic.Int64)}
		if rebill.Abort {
			write.Kind = checker.AbortedRebill
		}
		f.rebill.Store(&rebill)
		err := f.workload.RunRebill(ctx, dsn, rebill)
		write.End, write.Count, write.Failure = f.recorder.now(), rebill.UpdatedRows.Load(), describeFailure(err)
		if ctx.Err() != nil {
			write.Kind, write.Failure = checker.CancelledRebill, nil
		}
		f.recorder.record(checker.Event{FreightWrite: &write})
	}
}

// waitUntilNearCommit waits until a rebill will commit in about distance, if its last region takes as long as the one before.
func (f *freight) waitUntilNearCommit(ctx context.Context, distance time.Duration) error {
	var times []time.Time
	for _, remainingRegionCount := range []int64{3, 2, 1} {
		err := notify.RetryUntilSuccess(ctx, time.Millisecond, func() error {
			rowCount, rebill := f.options.Dataset.ShipmentCount, f.rebill.Load()
			if rebill == nil || rebill.Abort || ((rowCount-rebill.UpdatedRows.Load())*workload.RegionCount+rowCount/2)/rowCount != remainingRegionCount {
				return errors.New("no rebill has neared its commit")
			}
			return nil
		})
		if err != nil {
			return err
		}
		times = append(times, time.Now())
	}
	notify.Sleep(ctx, times[2].Sub(times[1])-distance)
	return nil
}

// freightQuery runs one read, and adds what the checker needs of its answer to read.
type freightQuery func(ctx context.Context, conn *pgx.Conn, random *rand.Rand, read *checker.FreightRead) error

// runClients runs a node's clients until ctx ends. The primary gets only the one that counts the bookings.
func (f *freight) runClients(ctx context.Context, node, dsn string) {
	var group sync.WaitGroup
	defer group.Wait()
	if node == checker.PrimaryNode {
		f.runClient(ctx, node, session{dsn: dsn}, "count", bookingCountInterval, f.newCountQuery(primaryPositionSQL))
		return
	}
	staleClient := session{dsn: dsn, parameters: map[string]string{"options": "-c slipstream.max_staleness=off"}}
	group.Go(func() {
		f.runClient(ctx, node, staleClient, "count", bookingCountInterval, f.newCountQuery(replicaPositionSQL))
	})
	client := session{dsn: dsn}
	if f.acceptsStale {
		client = staleClient
	}
	for index := range f.options.ClientCount {
		kind, interval, queries := "lookup", f.options.QueryInterval, []workload.Query{f.workload.ReadShipment, f.workload.ReadCustomer, f.workload.ReadShipmentRange}
		if index < f.options.DashboardCount {
			kind, interval, queries = "dashboard", f.options.DashboardInterval, []workload.Query{f.workload.ReadDashboard}
		}
		group.Go(func() {
			f.runClient(ctx, node, client, kind, interval, func(ctx context.Context, conn *pgx.Conn, random *rand.Rand, _ *checker.FreightRead) error {
				return queries[random.IntN(len(queries))](ctx, conn, random)
			})
		})
	}
}

// newCountQuery returns a query that checks the workload's invariant, and then evaluates positionSQL in the same transaction.
func (f *freight) newCountQuery(positionSQL string) freightQuery {
	return func(ctx context.Context, conn *pgx.Conn, random *rand.Rand, read *checker.FreightRead) error {
		return pgx.BeginFunc(ctx, conn, func(pgx.Tx) (err error) {
			if read.BookingCount, err = f.workload.CountBookings(ctx, conn, random); err == nil {
				read.Position, err = queryLSN(ctx, conn, positionSQL)
			}
			return err
		})
	}
}

// probe counts the bookings once, and returns an error if the replica does not answer.
func (f *freight) probe(ctx context.Context, node, dsn string) error {
	client := session{dsn: dsn}
	defer client.close()
	if read := f.read(ctx, node, &client, "count", f.newRandom(), f.newCountQuery(replicaPositionSQL)); read.Failure != nil {
		return fmt.Errorf("%s: %s", node, read.Failure.Message)
	}
	return nil
}

func (f *freight) newRandom() *rand.Rand { return f.workload.NewRandom(1<<63 | f.clientCount.Add(1)) }

func (f *freight) runClient(ctx context.Context, node string, client session, kind string, interval time.Duration, query freightQuery) {
	defer client.close()
	random := f.newRandom()
	workload.RunPaced(ctx, random, interval, func() { f.read(ctx, node, &client, kind, random, query) })
}

// read runs and records one query.
func (f *freight) read(parent context.Context, node string, client *session, kind string, random *rand.Rand, query freightQuery) checker.FreightRead {
	ctx, cancel := context.WithTimeout(parent, readTimeout)
	defer cancel()
	read := checker.FreightRead{Node: node, Kind: kind, Start: f.recorder.now()}
	conn, err := client.connect(ctx)
	if err == nil {
		err = query(ctx, conn, random, &read)
	}
	if read.End = f.recorder.now(); errors.Is(err, workload.ErrWrongAnswer) {
		read.WrongAnswer = err.Error()
	} else {
		read.Failure = describeFailure(err)
	}
	if parent.Err() == nil || read.Failure == nil {
		f.recorder.record(checker.Event{FreightRead: &read})
	}
	return read
}

// recordChecksums records the freight tables' checksums on each node. The writers must have returned.
func (f *freight) recordChecksums(ctx context.Context, dsnByNode map[string]string) error {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	var tables []string
	err := retryUntilSuccess(ctx, func() (err error) {
		tables, err = listIdleFreightTables(ctx, dsnByNode[checker.PrimaryNode])
		return err
	})
	if err != nil {
		return fmt.Errorf("list the freight tables: %w", err)
	}
	var group sync.WaitGroup
	for node, dsn := range dsnByNode {
		group.Go(func() {
			checksums := checker.FreightChecksums{Node: node}
			err := retryUntilSuccess(ctx, func() (err error) {
				checksums.Tables, err = computeChecksums(ctx, dsn, tables)
				return err
			})
			checksums.Time, checksums.Failure = f.recorder.now(), describeFailure(err)
			f.recorder.record(checker.Event{FreightChecksums: &checksums})
		})
	}
	group.Wait()
	return nil
}

// listIdleFreightTables fails while a backend of a cancelled writer can still commit.
func listIdleFreightTables(ctx context.Context, primaryDSN string) ([]string, error) {
	primary := session{dsn: primaryDSN}
	defer primary.close()
	conn, err := primary.connect(ctx)
	if err != nil {
		return nil, err
	}
	var writerCount int
	if err := conn.QueryRow(ctx, "SELECT count(*) FROM pg_stat_activity WHERE application_name = $1 AND datname = current_database()",
		workload.ApplicationName).Scan(&writerCount); err != nil {
		return nil, err
	}
	if writerCount > 0 {
		return nil, fmt.Errorf("%d writers are still connected", writerCount)
	}
	tables, err := checksum.ListTables(ctx, conn)
	return slices.DeleteFunc(tables, func(table string) bool { return !strings.HasPrefix(table, "freight.") }), err
}

func computeChecksums(ctx context.Context, dsn string, tables []string) (map[string]string, error) {
	conn, err := checksum.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	// The primary accepts the second setting as a placeholder.
	if _, err := conn.Exec(ctx, "SET application_name = '"+applicationName+"'; SET slipstream.max_staleness = 0"); err != nil {
		return nil, err
	}
	checksums := map[string]string{}
	for _, table := range tables {
		sum, err := checksum.Compute(ctx, conn, table)
		if err != nil {
			return nil, err
		}
		checksums[table] = fmt.Sprintf("%d rows, sum %s", sum.RowCount, sum.Sum)
	}
	return checksums, nil
}
