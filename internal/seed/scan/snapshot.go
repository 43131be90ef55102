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
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

// exportTimeout bounds the time for which apply waits for a snapshot of the store.
const exportTimeout = 3 * time.Second

const beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// Snapshot is the state of a database after every commit through Position, and no later one.
type Snapshot struct {
	History  change.History
	Position change.Position
	// CommitTime is that of a peer's last commit.
	CommitTime change.CommitTime
	// PrimaryStartTime is zero unless the snapshot is the primary's.
	PrimaryStartTime time.Time

	connect ConnectFunc
	// isPrimary is false for a store, whose indexes and statistics objects have only checked expressions.
	isPrimary bool
	// exporter is in the transaction that exported name. It stays open until Close.
	exporter *session
	name     string
	// observer is outside the snapshot, so it sees the present catalog.
	observer *session
	// health ends, with the cause, when a session's ping fails.
	health context.Context
	fail   context.CancelCauseFunc
}

// newSnapshot returns a snapshot that has no exporter yet.
func newSnapshot(ctx context.Context, connect ConnectFunc) (snapshot *Snapshot, err error) {
	snapshot = &Snapshot{connect: connect}
	snapshot.health, snapshot.fail = context.WithCancelCause(context.Background())
	snapshot.observer, err = snapshot.openSession(ctx, "")
	return snapshot, err
}

// export publishes the exporter's snapshot to the readers.
func (s *Snapshot) export(ctx context.Context) error {
	if err := s.exporter.queryRow(ctx, []any{&s.name}, "SELECT pg_export_snapshot()"); err != nil {
		return fmt.Errorf("export the snapshot: %w", err)
	}
	return nil
}

func formatImportSQL(name string) string { return beginSQL + "; " + formatSetSnapshotSQL(name) }

func formatSetSnapshotSQL(name string) string {
	return "SET TRANSACTION SNAPSHOT E'" + strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(name) + "'"
}

// OpenStore takes a snapshot of a replica's store. betweenCommits must call its argument with the
// applied position while no commit is in progress.
func OpenStore(ctx context.Context, connect ConnectFunc, betweenCommits func(export func(change.Position)) error) (_ *Snapshot, err error) {
	snapshot, err := newSnapshot(ctx, connect)
	if err != nil {
		return nil, err
	}
	defer snapshot.closeOnError(&err)
	// The transaction must not begin earlier: a ping would take its snapshot.
	if snapshot.exporter, err = snapshot.openSession(ctx, ""); err != nil {
		return nil, err
	}
	var exportErr error
	err = betweenCommits(func(position change.Position) {
		exportCtx, cancel := context.WithTimeout(ctx, exportTimeout)
		defer cancel()
		if snapshot.Position, exportErr = position, snapshot.exporter.exec(exportCtx, beginSQL); exportErr == nil {
			exportErr = snapshot.export(exportCtx)
		}
	})
	if err != nil {
		return nil, err
	}
	return snapshot, exportErr
}

// QueryCatalog calls query with a new connection inside the snapshot. The server ends that
// connection once it has been idle for 20 s, which does not affect the snapshot.
func (s *Snapshot) QueryCatalog(ctx context.Context, query func(*pgx.Conn) error) error {
	conn, err := s.openConnection(ctx)
	if err != nil {
		return err
	}
	defer primary.Close(conn)
	if _, err := conn.Exec(ctx, formatImportSQL(s.name)); err != nil {
		return fmt.Errorf("import snapshot %s: %w", s.name, err)
	}
	return query(conn)
}

// RunMonitored runs work, and cancels it when the server stops answering.
func (s *Snapshot) RunMonitored(ctx context.Context, work func(context.Context) error) error {
	workCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.health, func() { cancel(context.Cause(s.health)) })()
	err := work(workCtx)
	if err != nil && workCtx.Err() != nil {
		return context.Cause(workCtx)
	}
	return err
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
// not be those of the snapshot.
func (s *Snapshot) CheckTypes(ctx context.Context) error {
	var key, typeName, version string
	scanVersions := func(ctx context.Context, conn *pgx.Conn, visit func() error) error {
		rows, _ := conn.Query(ctx, typeVersionsSQL)
		_, err := pgx.ForEachRow(rows, []any{&key, &typeName, &version}, visit)
		return err
	}
	versions := map[string]string{}
	if err := s.exporter.query(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return scanVersions(ctx, conn, func() error { versions[key] = version; return nil })
	}); err != nil {
		return fmt.Errorf("read the snapshot's types: %w", err)
	}
	return s.observer.query(ctx, func(ctx context.Context, conn *pgx.Conn) error {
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
	s.exporter.close()
	s.observer.close()
}

func (s *Snapshot) closeOnError(err *error) {
	if *err != nil {
		s.Close()
	}
}
