package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"go.uber.org/goleak"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const exporterCondition = " FROM pg_stat_activity WHERE application_name = 'exporter'"

var anyPrefix = FreshnessRequirement{MaxStaleness: AnyStaleness}

type fixture struct {
	*Publisher
	t         *testing.T
	store     *pgtest.Server
	admin     *pgx.Conn
	lastToken atomic.Uint64
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t, store: pgtest.Start(t, nil)}
	f.admin = f.store.Open(t)
	pgtest.Exec(t, f.admin, "CREATE TABLE counter AS SELECT 0 AS value")
	f.Publisher = NewPublisher(Config{
		Connect: func(ctx context.Context) (*pgconn.PgConn, error) {
			config, err := pgconn.ParseConfig(f.store.DSN(pgtest.Database))
			if err != nil {
				return nil, err
			}
			config.RuntimeParams = map[string]string{"application_name": "exporter", "idle_in_transaction_session_timeout": "300ms"}
			return pgconn.ConnectConfig(ctx, config)
		},
		RequestHeartbeat: func(token uint64, _ bool) {
			if previous := f.lastToken.Swap(token); token <= previous {
				t.Errorf("token %d follows %d", token, previous)
			}
		},
		Logger: slog.New(slog.DiscardHandler),
	})
	var running sync.WaitGroup
	running.Go(func() { _ = f.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return f
}

// commit sets the counter to position and publishes it.
func (f *fixture) commit(position change.Position) {
	f.t.Helper()
	pgtest.Exec(f.t, f.admin, "UPDATE counter SET value = $1", int(position))
	if err := f.Publish(f.t.Context(), position); err != nil {
		f.t.Fatal(err)
	}
}

// waitForToken returns the token of a heartbeat request made after the call.
func (f *fixture) waitForToken() uint64 {
	now := uint64(Now())
	pgtest.WaitUntil(f.t, "a heartbeat request", func() bool { return f.lastToken.Load() > now })
	return f.lastToken.Load()
}

func (f *fixture) expectRefusal(requirement FreshnessRequirement, expected RefusalCause) {
	f.t.Helper()
	_, err := f.Acquire(f.t.Context(), requirement, nil)
	if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Cause != expected {
		f.t.Fatalf("got %v, expected a refusal for %s", err, expected)
	}
}

// checkImport reads the counter through the lease, which must show its position.
func checkImport(t *testing.T, conn *pgx.Conn, lease *Lease) {
	t.Helper()
	defer lease.Release()
	sql := fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'; SELECT value FROM counter; COMMIT", lease.SnapshotID())
	results, err := conn.PgConn().Exec(context.Background(), sql).ReadAll()
	if err != nil {
		t.Error(err)
	} else if rows := results[2].Rows; len(rows) != 1 || string(rows[0][0]) != fmt.Sprint(uint64(lease.position)) {
		t.Errorf("the snapshot at position %d shows %q", lease.position, rows)
	}
}

type testReader chan error

func (r testReader) Interrupt(cause error) { r <- cause }

func newReader() testReader { return make(testReader, 1) }

func TestImportsSucceedWhileExportersRotateAndVacuumRuns(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.commit(1)
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		conn := f.store.Open(t)
		readers.Go(func() {
			for !isFinished.Load() && !t.Failed() {
				checkImport(t, conn, f.TryAcquire(anyPrefix, newReader()))
			}
		})
	}
	position := change.Position(1)
	for startedAt := time.Now(); time.Since(startedAt) < 2*time.Second; {
		position++
		f.commit(position)
		pgtest.Exec(t, f.admin, "VACUUM (TRUNCATE false) counter")
	}
	isFinished.Store(true)
	readers.Wait()

	// Rotation releases xmin, and leaves one transaction open when publishing stops.
	oldID := pgtest.QueryValue[int64](t, f.admin, "SELECT pg_current_xact_id()::text::bigint")
	pgtest.WaitUntil(t, "no exporter pins an old xmin", func() bool {
		position++
		f.commit(position)
		return pgtest.QueryValue[int64](t, f.admin, "SELECT min(backend_xmin::text::bigint)"+exporterCondition) > oldID
	})
	pgtest.WaitUntil(t, "one exporter remains", func() bool {
		return pgtest.QueryValue[int](t, f.admin, "SELECT count(xact_start)"+exporterCondition) == 1
	})
	if count := pgtest.QueryValue[int](t, f.admin, "SELECT count(*)"+exporterCondition); count > maxExporters {
		t.Errorf("%d exporter connections, expected at most %d", count, maxExporters)
	}
	time.Sleep(time.Second) // longer than the connections' idle_in_transaction_session_timeout
	checkImport(t, f.admin, f.TryAcquire(anyPrefix, newReader()))
}

func TestUnfinishedImportKeepsItsExporter(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.commit(1)
	lease := f.TryAcquire(anyPrefix, newReader())
	for position := change.Position(2); position < 8; position++ {
		time.Sleep(rotationInterval)
		f.commit(position)
	}
	if lease.Renew(anyPrefix) {
		t.Error("renewed a lease on an older snapshot")
	}
	checkImport(t, f.admin, lease)
}

func TestPublishSurvivesTheLossOfItsConnections(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for position := change.Position(1); position < 4; position++ {
		f.commit(position)
		checkImport(t, f.admin, f.TryAcquire(anyPrefix, newReader()))
		time.Sleep(2 * rotationInterval)
		pgtest.Exec(t, f.admin, "SELECT pg_terminate_backend(pid, 60000)"+exporterCondition)
	}
}

func TestFreshnessNeedsAPublishedConfirmation(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.expectRefusal(anyPrefix, CauseWithdrawn)
	earlyToken := f.waitForToken()
	f.commit(1)
	withinAnHour := FreshnessRequirement{MaxStaleness: time.Hour}
	f.ConfirmFresh(earlyToken, 1)
	f.ConfirmFresh(uint64(Now())+uint64(time.Hour), 1)
	token := f.waitForToken()
	f.ConfirmFresh(token, 3)
	f.commit(2)
	f.expectRefusal(withinAnHour, CauseStaleness)

	f.commit(3)
	minStaleness := Now().Sub(Instant(token))
	if status := f.GetStatus(); !status.StalenessKnown || status.Position != 3 || status.Staleness < minStaleness {
		t.Errorf("got %+v, expected position 3 and a staleness of at least %s", status, minStaleness)
	}
	checkImport(t, f.admin, f.TryAcquire(withinAnHour, newReader()))
	f.expectRefusal(FreshnessRequirement{MaxStaleness: minStaleness}, CauseStaleness)
	f.expectRefusal(FreshnessRequirement{MaxStaleness: time.Hour, MinPosition: 4}, CauseMinPosition)

	f.Withdraw("seeding")
	if status := f.GetStatus(); status != (Status{Reason: "seeding"}) {
		t.Errorf("got %+v after Withdraw", status)
	}
	pgtest.WaitUntil(t, "the exporters are closed", func() bool { return pgtest.QueryValue[int](t, f.admin, "SELECT count(*)"+exporterCondition) == 0 })
	f.commit(4)
	f.ConfirmFresh(token, 3)
	f.expectRefusal(withinAnHour, CauseStaleness)
}

func TestWaitingReaderGetsTheFirstSnapshotThatMeetsItsRequirement(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.commit(1)
	acquired := make(chan *Lease, 1)
	go func() {
		lease, _ := f.Acquire(t.Context(), FreshnessRequirement{MinPosition: 3, WaitTimeout: time.Hour}, newReader())
		acquired <- lease
	}()
	f.ConfirmFresh(f.waitForToken(), 1)
	f.commit(2)
	f.commit(3)
	pgtest.WaitUntil(t, "a heartbeat after the read's arrival satisfies a staleness of zero", func() bool {
		f.ConfirmFresh(f.waitForToken(), 3)
		return len(acquired) > 0
	})
	if lease := <-acquired; lease.position != 3 {
		t.Errorf("got position %d, expected 3", lease.position)
	}
}

func TestBarrierWaitsForEveryLease(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.commit(1)
	reader, sharingReader := newReader(), newReader()
	lease := f.TryAcquire(anyPrefix, reader)
	shared, err := lease.Share(anyPrefix, sharingReader)
	if err != nil {
		t.Fatal(err)
	}
	finished := make(chan error)
	go func() { finished <- f.BeginBarrier(t.Context(), globalScope) }()
	for _, cause := range []error{<-reader, <-sharingReader} {
		if _, isRevoked := errors.AsType[*RevokedError](cause); !isRevoked {
			t.Errorf("got the cause %v, expected a revocation", cause)
		}
	}
	if _, err := shared.Share(anyPrefix, newReader()); err == nil || lease.Renew(anyPrefix) || f.TryAcquire(anyPrefix, newReader()) != nil {
		t.Error("a lease was granted during the barrier")
	}
	lease.Release()
	select {
	case err := <-finished:
		t.Fatalf("the barrier returned %v while a lease was held", err)
	case <-time.After(100 * time.Millisecond):
	}
	shared.Release()
	if err := errors.Join(<-finished, f.BeginBarrier(t.Context(), globalScope)); err != nil {
		t.Fatal(err)
	}
	f.commit(2)
	checkImport(t, f.admin, f.TryAcquire(anyPrefix, newReader()))
}

func TestConfirmationQueueIsBounded(t *testing.T) {
	t.Parallel()
	var queue confirmationQueue
	const count = 10 * maxConfirmations
	for index := 1; index <= count; index++ {
		queue.add(confirmation{requestedAt: Instant(index), position: change.Position(index)})
	}
	if len(queue.pending) > maxConfirmations {
		t.Errorf("%d confirmations are pending", len(queue.pending))
	}
	if freshAsOf := queue.takeThrough(count - 5000); freshAsOf == 0 || freshAsOf > count-5000 {
		t.Errorf("got %d for position %d", freshAsOf, count-5000)
	}
	if freshAsOf := queue.takeThrough(count); freshAsOf != count {
		t.Errorf("got %d, expected %d", freshAsOf, count)
	}
}

var globalScope = change.BarrierScope{IsGlobal: true}
