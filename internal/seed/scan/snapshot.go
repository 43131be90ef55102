// Package scan reads tables in parallel from a snapshot whose position in the commit order is known.
//
// A scan holds no table lock for longer than one block range, and never waits for a lock while
// it holds one on another table. So it delays a migration on the primary by one range at most,
// and cannot be part of a deadlock there. The price is that TRUNCATE and DDL, which ignore
// snapshots, can invalidate a table in mid-scan. Reader.CopyRange detects that.
package scan

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

const (
	pingInterval = 5 * time.Second
	pingTimeout  = 30 * time.Second
	// exportTimeout bounds the time for which apply waits for a snapshot of the store.
	exportTimeout = 3 * time.Second
)

// FormatSettingsSQL makes a session read and write values in a form that is exact and the same
// on every server.
const FormatSettingsSQL = `SET search_path = pg_catalog, pg_temp;
SELECT set_config('client_encoding', current_setting('server_encoding'), false);
SET datestyle = 'ISO, MDY'; SET intervalstyle = postgres; SET timezone = 'UTC'; SET extra_float_digits = 3;
SET bytea_output = hex; SET lc_monetary = 'C'; SET xmloption = content; SET array_nulls = on;
SET statement_timeout = 0; SET row_security = off;`

// scanSettingsSQL keeps rows in physical order, and lets the server release the snapshot and the
// locks of a client that is paused or unreachable.
const scanSettingsSQL = FormatSettingsSQL + `
SET jit = off; SET max_parallel_workers_per_gather = 0; SET synchronize_seqscans = off; SET lock_timeout = '10s';
SET idle_in_transaction_session_timeout = '5min'; SET idle_session_timeout = '5min'; SET tcp_user_timeout = '2min';
SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout';`

const beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// ConnectFunc opens a connection to the database to scan.
type ConnectFunc func(context.Context) (*pgx.Conn, error)

// Snapshot is the state of a database after every commit through Position, and no later one.
type Snapshot struct {
	History  change.History
	Position change.Position

	connect ConnectFunc
	// exporter is in the transaction that exported name. It stays open until Close.
	exporter *pgx.Conn
	name     string
	// observer is outside the snapshot, so it sees the present catalog.
	observer      *pgx.Conn
	observerMutex sync.Mutex
}

// newSnapshot opens the connections of a snapshot whose transaction has not begun yet.
func newSnapshot(ctx context.Context, connect ConnectFunc) (*Snapshot, error) {
	snapshot := &Snapshot{connect: connect}
	var err error
	if snapshot.observer, err = snapshot.openSession(ctx); err != nil {
		return nil, err
	}
	return snapshot, nil
}

func (s *Snapshot) openSession(ctx context.Context) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	conn, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, scanSettingsSQL); err != nil {
		CloseConnection(conn)
		return nil, fmt.Errorf("configure a scan session: %w", err)
	}
	return conn, nil
}

// export publishes the exporter's snapshot to the readers.
func (s *Snapshot) export(ctx context.Context) error {
	if err := s.exporter.QueryRow(ctx, "SELECT pg_export_snapshot()").Scan(&s.name); err != nil {
		return fmt.Errorf("export the snapshot: %w", err)
	}
	return nil
}

func importSnapshot(ctx context.Context, conn *pgx.Conn, name string) error {
	if _, err := conn.Exec(ctx, beginSQL+"; SET TRANSACTION SNAPSHOT "+quoteLiteral(name)); err != nil {
		return fmt.Errorf("import snapshot %s: %w", name, err)
	}
	return nil
}

// OpenStore takes a snapshot of a replica's store. betweenCommits must call its argument with the
// applied position while no commit is in progress.
func OpenStore(ctx context.Context, connect ConnectFunc, betweenCommits func(export func(change.Position)) error) (_ *Snapshot, err error) {
	snapshot, err := newSnapshot(ctx, connect)
	if err != nil {
		return nil, err
	}
	defer snapshot.closeOnError(&err)
	if snapshot.exporter, err = snapshot.openSession(ctx); err != nil {
		return nil, err
	}
	if _, err := snapshot.exporter.Exec(ctx, beginSQL); err != nil {
		return nil, err
	}
	var exportErr error
	err = betweenCommits(func(position change.Position) {
		exportCtx, cancel := context.WithTimeout(ctx, exportTimeout)
		defer cancel()
		snapshot.Position, exportErr = position, snapshot.export(exportCtx)
	})
	if err != nil {
		return nil, err
	}
	return snapshot, exportErr
}

// Conn returns a connection inside the snapshot, for catalog queries.
func (s *Snapshot) Conn() *pgx.Conn { return s.exporter }

// RunMonitored runs work, and cancels it when the server stops answering.
func (s *Snapshot) RunMonitored(ctx context.Context, work func(context.Context) error) error {
	workCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	finished := make(chan struct{})
	var monitor sync.WaitGroup
	monitor.Go(func() {
		for {
			select {
			case <-finished:
				return
			case <-time.After(pingInterval):
			}
			if err := s.observe(ctx, func(ctx context.Context, conn *pgx.Conn) error { return conn.Ping(ctx) }); err != nil {
				cancel(fmt.Errorf("the server that is being read does not answer: %w", err))
				return
			}
		}
	})
	err := work(workCtx)
	close(finished)
	monitor.Wait()
	if err != nil && workCtx.Err() != nil {
		return context.Cause(workCtx)
	}
	return err
}

// observe runs a short query outside the snapshot.
func (s *Snapshot) observe(ctx context.Context, query func(context.Context, *pgx.Conn) error) error {
	s.observerMutex.Lock()
	defer s.observerMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	return query(ctx, s.observer)
}

// typeVersionsSQL identifies the version of each enum label and of each composite type that a
// column can hold. Altering one changes how stored values are sent, and locks no table.
const typeVersionsSQL = `
SELECT 'label ' || e.oid, format_type(e.enumtypid, NULL), e.xmin::text FROM pg_enum e
UNION ALL
SELECT 'type ' || t.oid, format_type(t.oid, NULL), string_agg(a.xmin::text, ',' ORDER BY a.attnum)
FROM pg_type t JOIN pg_attribute a ON a.attrelid = t.typrelid AND a.attnum > 0
WHERE t.oid >= 16384 AND EXISTS (
    SELECT FROM pg_depend d WHERE d.refclassid = 'pg_type'::regclass AND d.refobjid IN (t.oid, t.typarray) AND d.deptype = 'n')
GROUP BY t.oid`

// ErrTypeChanged means that an enum or composite type was altered after the snapshot was taken.
var ErrTypeChanged = errors.New("a type was altered during the scan")

// CheckTypes returns an error that wraps ErrTypeChanged if the values that were read so far may
// not be those of the snapshot. It uses Conn.
func (s *Snapshot) CheckTypes(ctx context.Context) error {
	var key, typeName, version string
	scanVersions := func(ctx context.Context, conn *pgx.Conn, visit func() error) error {
		rows, _ := conn.Query(ctx, typeVersionsSQL)
		_, err := pgx.ForEachRow(rows, []any{&key, &typeName, &version}, visit)
		return err
	}
	versions := map[string]string{}
	if err := scanVersions(ctx, s.exporter, func() error { versions[key] = version; return nil }); err != nil {
		return fmt.Errorf("read the snapshot's types: %w", err)
	}
	return s.observe(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return scanVersions(ctx, conn, func() error {
			if earlier, existed := versions[key]; existed && earlier != version {
				return fmt.Errorf("%w: %s", ErrTypeChanged, typeName)
			}
			return nil
		})
	})
}

// Close releases the snapshot. It may be called more than once.
func (s *Snapshot) Close() {
	CloseConnection(s.exporter)
	CloseConnection(s.observer)
}

func (s *Snapshot) closeOnError(err *error) {
	if *err != nil {
		s.Close()
	}
}

// CloseConnection closes conn, which may be nil, within a bounded time.
func CloseConnection(conn *pgx.Conn) {
	if conn != nil {
		primary.Close(conn)
	}
}

func quoteLiteral(value string) string {
	return "E'" + strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(value) + "'"
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
