package scan

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/primary"
)

const (
	// pingInterval is well below the server's timeouts in abandonmentSettingsSQL.
	pingInterval = 4 * time.Second
	// responseTimeout bounds the attempts to open one connection, and each short query.
	responseTimeout = 15 * time.Second
)

// ErrUnresponsive is wrapped by the error of a scan whose server has stopped answering.
var ErrUnresponsive = errors.New("the server that is being read does not answer")

// FormatSettingsSQL makes a session read and write values in a form that is exact and the same
// on every server.
const FormatSettingsSQL = `SET search_path = pg_catalog, pg_temp;
SELECT set_config('client_encoding', current_setting('server_encoding'), false);
SET datestyle = 'ISO, MDY'; SET intervalstyle = postgres; SET timezone = 'UTC'; SET extra_float_digits = 3;
SET bytea_output = hex; SET lc_monetary = 'C'; SET xmloption = content; SET array_nulls = on;
SET statement_timeout = 0; SET row_security = off;`

// abandonmentSettingsSQL makes the server release the snapshot, the slot and the locks of a client
// that is paused or unreachable. Until then they hold back vacuum, migrations and other scans.
const abandonmentSettingsSQL = `
SET idle_in_transaction_session_timeout = '20s'; SET idle_session_timeout = '20s'; SET client_connection_check_interval = '1s';
SET tcp_user_timeout = '30s'; SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout';`

// scanSettingsSQL keeps rows in physical order, and the planner from evaluating CHECK constraints.
const scanSettingsSQL = FormatSettingsSQL + abandonmentSettingsSQL + `
SET constraint_exclusion = off; SET jit = off; SET plan_cache_mode = force_generic_plan; SET max_parallel_workers_per_gather = 0; SET synchronize_seqscans = off; SET lock_timeout = '10s'`

// ConnectFunc opens a connection to the database to scan.
type ConnectFunc func(context.Context) (*pgx.Conn, error)

// connectWithRetries repeats connect after a timeout until responseTimeout has passed. A failed connection discards all that a scan has read.
func connectWithRetries[Conn any](ctx context.Context, connect func(context.Context) (Conn, error)) (Conn, error) {
	for deadline := time.Now().Add(responseTimeout); ; {
		conn, err := connect(ctx)
		if isTimeout := pgconn.Timeout(err) || errors.Is(err, context.DeadlineExceeded); !isTimeout || ctx.Err() != nil || time.Now().After(deadline) {
			return conn, err
		}
	}
}

// openConnection returns a configured connection, which the server ends when it has been idle for 20 s.
func (s *Snapshot) openConnection(ctx context.Context) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	conn, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, scanSettingsSQL); err != nil {
		primary.Close(conn)
		return nil, fmt.Errorf("configure a scan session: %w", err)
	}
	return conn, nil
}

// session is a connection that pings the server whenever it is not in use. A failed ping fails the snapshot.
type session struct {
	mutex     sync.Mutex
	conn      *pgx.Conn
	stopPings context.CancelFunc
}

// openSession opens a session and runs sql, which may be empty, in it.
func (s *Snapshot) openSession(ctx context.Context, sql string) (*session, error) {
	conn, err := s.openConnection(ctx)
	if err != nil {
		return nil, err
	}
	pingCtx, stopPings := context.WithCancel(context.Background())
	opened := &session{conn: conn, stopPings: stopPings}
	go func() {
		for sleep(pingCtx, pingInterval) == nil {
			if err := opened.exec(pingCtx, "SELECT"); err != nil && pingCtx.Err() == nil {
				s.fail(err)
				return
			}
		}
	}()
	if sql != "" {
		if err := opened.exec(ctx, sql); err != nil {
			opened.close()
			return nil, fmt.Errorf("%s: %w", sql, err)
		}
	}
	return opened, nil
}

// query gives run the connection, for at most responseTimeout.
func (s *session) query(ctx context.Context, run func(context.Context, *pgx.Conn) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queryCtx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	err := run(queryCtx, s.conn)
	if err != nil && ctx.Err() == nil && (queryCtx.Err() != nil || s.conn.IsClosed()) {
		return fmt.Errorf("%w: %w", ErrUnresponsive, err)
	}
	return err
}

func (s *session) exec(ctx context.Context, sql string) error {
	return s.query(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	})
}

// queryRow scans the one row of a query into results.
func (s *session) queryRow(ctx context.Context, results []any, sql string, arguments ...any) error {
	return s.query(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, sql, arguments...).Scan(results...)
	})
}

// close may be called on nil, and more than once.
func (s *session) close() {
	if s == nil {
		return
	}
	s.stopPings()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	primary.Close(s.conn)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
