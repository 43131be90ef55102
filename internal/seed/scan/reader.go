package scan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// inactivityTimeout ends a copy that has moved no data for this long.
const inactivityTimeout = 2 * time.Minute

// ErrTableChanged means that a table was truncated, rewritten, altered or dropped after the
// snapshot was taken, so that its rows can no longer be read from that snapshot.
var ErrTableChanged = errors.New("the table was truncated, altered or dropped during the scan")

// Reader is one connection inside a snapshot. It is not safe for concurrent use.
type Reader struct {
	snapshot *Snapshot
	*session
}

// OpenReader opens another connection inside the snapshot.
func (s *Snapshot) OpenReader(ctx context.Context) (*Reader, error) {
	opened, err := s.openSession(ctx, formatImportSQL(s.name)+"; SAVEPOINT unlocked")
	if err != nil {
		return nil, err
	}
	return &Reader{snapshot: s, session: opened}, nil
}

// Close closes the reader's connection.
func (r *Reader) Close() { r.close() }

// CopyRange writes the rows of a range to output in COPY's binary or text format. selectList is
// usually from table.FormatSelectList. It returns an error that wraps ErrTableChanged if the output is
// not the snapshot's.
func (r *Reader) CopyRange(ctx context.Context, table *Table, blocks BlockRange, selectList string, isBinary bool, output io.Writer) error {
	condition := fmt.Sprintf("ctid >= '(%d,0)'", blocks.First)
	if blocks.End > 0 {
		condition += fmt.Sprintf(" AND ctid < '(%d,0)'", blocks.End)
	}
	statement := fmt.Sprintf("COPY (SELECT %s FROM ONLY %s WHERE %s) TO STDOUT %s",
		selectList, table.QualifiedName(), condition, FormatCopyOptions(isBinary))

	err := r.runAndUnlock(ctx, table, func() error {
		copyCtx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		monitored := &activityWriter{output: output}
		go monitored.cancelWhenInactive(copyCtx, cancel)
		if _, err := r.conn.Exec(copyCtx, "SET LOCAL enable_seqscan = off; SET LOCAL enable_tidscan = on"); err != nil {
			return err
		}
		_, err := r.conn.PgConn().CopyTo(copyCtx, monitored, statement)
		if err != nil && copyCtx.Err() != nil {
			return context.Cause(copyCtx)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read table %s from block %d: %w", table.QualifiedName(), blocks.First, err)
	}
	return nil
}

// FormatCopyOptions returns the option list of a COPY statement.
func FormatCopyOptions(isBinary bool, otherOptions ...string) string {
	format := "FORMAT text"
	if isBinary {
		format = "FORMAT binary"
	}
	return "(" + strings.Join(append([]string{format}, otherOptions...), ", ") + ")"
}

// runAndUnlock runs read, checks that the table's present definition is still the snapshot's, and
// then releases the locks that read took. Whatever read could observe of a schema change was
// committed before the check, so a check that passes proves the read valid.
func (r *Reader) runAndUnlock(ctx context.Context, table *Table, read func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	readErr := read()
	pgErr, isServerError := errors.AsType[*pgconn.PgError](readErr)
	if readErr != nil && (!isServerError || r.conn.IsClosed()) {
		return readErr
	}
	var version string
	if err := r.snapshot.observer.queryRow(ctx, []any{&version},
		"SELECT coalesce((SELECT "+versionExpression+" FROM pg_class c WHERE c.oid = $1), '')", table.SourceOID); err != nil {
		return errors.Join(readErr, fmt.Errorf("check the table's definition: %w", err))
	}
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	if _, err := r.conn.Exec(ctx, "ROLLBACK TO unlocked"); err != nil {
		return errors.Join(readErr, err)
	}
	const lockNotAvailable = "55P03"
	if version != table.version || isServerError && pgErr.Code == lockNotAvailable {
		return ErrTableChanged
	}
	return readErr
}

// activityWriter notes that data has moved.
type activityWriter struct {
	output   io.Writer
	isActive atomic.Bool
}

func (w *activityWriter) Write(data []byte) (int, error) {
	if !w.isActive.Load() {
		w.isActive.Store(true)
	}
	return w.output.Write(data)
}

func (w *activityWriter) cancelWhenInactive(ctx context.Context, cancel context.CancelCauseFunc) {
	for sleep(ctx, inactivityTimeout) == nil {
		if !w.isActive.Swap(false) {
			cancel(fmt.Errorf("no row was transferred for %s", inactivityTimeout))
		}
	}
}
