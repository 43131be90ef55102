package replica

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
	"slipstream/internal/snapshot"
)

const (
	// primaryReadTimeout bounds one read of a primaryReader, with the wait for earlier ones.
	primaryReadTimeout = 30 * time.Second
	// primaryIdleTimeout is how long a primaryReader keeps an unused connection.
	primaryIdleTimeout = 5 * time.Second
)

// primaryReader is the gateway.PrimaryReader. Clients cause its reads, so it runs one at a time, on one connection to the primary.
type primaryReader struct {
	connectPrimary   func(context.Context) (*pgx.Conn, error)
	history          *historyTracker
	connectStore     func(context.Context) (*pgx.Conn, error)
	publisher        *snapshot.Publisher
	logger           *slog.Logger
	startedCopyCount atomic.Uint64

	// mutex guards the remaining fields.
	mutex *semaphore.Weighted
	// conn is nil while there is no connection. idleTimer closes it.
	conn      *pgx.Conn
	idleTimer *time.Timer
	// run is the one that apply followed when conn was opened.
	run        change.Run
	latestCopy sequenceCopy
	// sequenceValues are those of the latest copy, by the primary's OID.
	sequenceValues map[uint32]sequenceValue
	loggedError    string
}

func (n *node) newPrimaryReader() *primaryReader {
	return &primaryReader{connectPrimary: n.connectFollowedPrimary, history: &n.historyTracker, connectStore: n.connectDatabase,
		publisher: n.publisher, logger: n.logger, mutex: semaphore.NewWeighted(1), sequenceValues: map[uint32]sequenceValue{}}
}

func (r *primaryReader) ListDumpOmissions(ctx context.Context) (omissions string, err error) {
	err = r.runExclusively(ctx, func(ctx context.Context) error {
		return r.usePrimary(ctx, func(conn *pgx.Conn) (err error) {
			omissions, err = capture.ListDumpOmissions(ctx, conn)
			return err
		})
	})
	return omissions, err
}

// runExclusively logs the error of read, which can name the primary's hosts and so does not reach a client.
func (r *primaryReader) runExclusively(ctx context.Context, read func(context.Context) error) error {
	timedCtx, cancel := context.WithTimeout(ctx, primaryReadTimeout)
	defer cancel()
	if err := r.mutex.Acquire(timedCtx, 1); err != nil {
		return err
	}
	defer r.mutex.Release(1)
	err := read(timedCtx)
	if err == nil {
		r.loggedError = ""
	} else if ctx.Err() == nil && err.Error() != r.loggedError {
		r.loggedError = err.Error()
		r.logger.Warn("a client's read of sequence values or schema dump is refused, because the primary could not be read", "error", err)
	}
	return err
}

// usePrimary needs the mutex. It repeats use on a new connection if the kept one has broken, or apply has left its server.
func (r *primaryReader) usePrimary(ctx context.Context, use func(*pgx.Conn) error) (err error) {
	isKept := r.conn != nil
	if isKept {
		r.idleTimer.Stop()
	} else {
		r.run = r.history.getHistory().GetRun()
		if r.conn, err = r.connectPrimary(ctx); err != nil {
			return err
		}
	}
	if err = cmp.Or(use(r.conn), r.history.checkRun(r.run)); err == nil {
		r.idleTimer = time.AfterFunc(primaryIdleTimeout, r.closeIdleConnection)
		return nil
	}
	primary.Close(r.conn)
	if r.conn = nil; isKept && ctx.Err() == nil {
		return r.usePrimary(ctx, use)
	}
	return err
}

func (r *primaryReader) closeIdleConnection() {
	_ = r.mutex.Acquire(context.Background(), 1) // Only the end of the context fails it.
	defer r.mutex.Release(1)
	if r.conn != nil {
		primary.Close(r.conn)
		r.conn = nil
	}
}
