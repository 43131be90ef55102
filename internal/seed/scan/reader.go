package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// inactivityTimeout ends a copy that has moved no data for this long.
const inactivityTimeout = 2 * time.Minute

// ErrTableChanged means that a table was truncated, rewritten, altered or dropped after the
// snapshot was taken, so that its rows can no longer be read from that snapshot.
var ErrTableChanged = errors.New("the table was truncated, altered or dropped during the scan")

// ErrTableUnreadable means that the primary fails the read of one table, until its privileges or its indexes change.
var ErrTableUnreadable = errors.New("the primary fails the query on this table")

// Reader is one connection inside a snapshot. It is not safe for concurrent use.
type Reader struct {
	snapshot *Snapshot
	*session
	// hasWritten is set if the transaction can have created the objects of ownerFunctionSQL.
	hasWritten bool
}

// formatReaderSQL begins a reader's transaction. On the primary, CopyRange makes it read-only after ownerFunctionSQL.
func (s *Snapshot) formatReaderSQL() string {
	begin := beginSQL
	if s.isPrimary {
		begin += "; SET TRANSACTION READ WRITE"
	}
	return begin + "; " + formatSetSnapshotSQL(s.name) + "; SAVEPOINT unlocked"
}

// OpenReader opens another connection inside the snapshot.
func (s *Snapshot) OpenReader(ctx context.Context) (*Reader, error) {
	opened, err := s.openSession(ctx, s.formatReaderSQL())
	if err != nil {
		return nil, err
	}
	return &Reader{snapshot: s, session: opened}, nil
}

// Close closes the reader's connection.
func (r *Reader) Close() { r.close() }

// CopyRange writes the rows of a range to output in COPY's binary or text format. selectList is
// usually from table.FormatSelectList, and its columns have distinct names. It returns an error that wraps ErrTableChanged if the output is
// not the snapshot's.
func (r *Reader) CopyRange(ctx context.Context, table *Table, blocks BlockRange, selectList string, isBinary bool, output io.Writer) error {
	const maxAttempts = 10
	// Under these conditions, prepareRestrictedQuery detects a change before the first row.
	canFollow := table.FollowsRevisions && r.snapshot.isPrimary && len(table.Ranges) > 1
	for attempt, present := 1, table; ; attempt++ {
		monitored := &activityWriter{output: output}
		readErr := r.readRange(ctx, present, blocks, selectList, isBinary, monitored)
		if !canFollow || !errors.Is(readErr, ErrTableChanged) || monitored.hasWritten || attempt == maxAttempts {
			return readErr
		}
		revised, err := r.findRevision(ctx, table)
		if revised == nil || revised.version == present.version {
			return cmp.Or(err, readErr)
		}
		present = revised
	}
}

func (r *Reader) readRange(ctx context.Context, table *Table, blocks BlockRange, selectList string, isBinary bool, monitored *activityWriter) error {
	condition := fmt.Sprintf("ctid >= '(%d,0)'::tid", blocks.First)
	if blocks.End > 0 {
		condition += fmt.Sprintf(" AND ctid < '(%d,0)'::tid", blocks.End)
	}
	query := fmt.Sprintf("SELECT %s FROM ONLY %s WHERE %s", selectList, table.QualifiedName()+table.alias, cmp.Or(blocks.Condition, condition))

	err := r.runAndUnlock(ctx, table, true, func() error {
		copyCtx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go monitored.cancelWhenInactive(copyCtx, cancel)
		source, err := r.prepareCopySource(copyCtx, table, blocks, selectList, query)
		if err != nil {
			return err
		}
		settings := "SET LOCAL enable_seqscan = off; SET LOCAL enable_tidscan = on"
		if r.snapshot.isPrimary {
			settings += "; SET LOCAL transaction_read_only = on"
		}
		if _, err := r.conn.Exec(copyCtx, settings); err != nil {
			return err
		}
		_, err = r.conn.PgConn().CopyTo(copyCtx, monitored, "COPY "+source+" TO STDOUT "+FormatCopyOptions(isBinary))
		if err != nil && copyCtx.Err() != nil {
			return context.Cause(copyCtx)
		}
		return err
	})
	if r.snapshot.isPrimary {
		err = classifyReadError(table, err)
	}
	if err != nil {
		return fmt.Errorf("read table %s from block %d: %w", table.QualifiedName(), blocks.First, err)
	}
	return nil
}

// prepareCopySource returns the table or the parenthesized query that COPY reads to get the result of query.
func (r *Reader) prepareCopySource(ctx context.Context, table *Table, blocks BlockRange, selectList, query string) (source string, err error) {
	if r.snapshot.isPrimary {
		if len(table.Ranges) == 1 && blocks == table.Ranges[0] && !table.isMaterializedView && selectList != "" && selectList == table.ColumnList() {
			return table.QualifiedName() + " (" + selectList + ")", nil // This form does not use the planner.
		}
		if table.HasStoredColumn() {
			if err := r.createArrayReader(ctx); err != nil {
				return "", err
			}
		}
		query, err = r.prepareRestrictedQuery(ctx, table, query)
	}
	return "(" + query + ")", err
}

// FormatCopyOptions returns the option list of a COPY statement.
func FormatCopyOptions(isBinary bool) string {
	if isBinary {
		return "(FORMAT binary)"
	}
	return "(FORMAT text)"
}

// runAndUnlock runs read, checks that the table's present definition is still the snapshot's, and
// then releases the locks that read took. Whatever read could observe of a schema change was
// committed before the check, so a check that passes proves the read valid.
// Unless readsRows is set, it checks only to explain an error.
func (r *Reader) runAndUnlock(ctx context.Context, table *Table, readsRows bool, read func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	readErr := read()
	pgErr, isServerError := errors.AsType[*pgconn.PgError](readErr)
	isChanged := errors.Is(readErr, ErrTableChanged)
	if readErr != nil && (!isServerError && !isChanged || r.conn.IsClosed()) {
		return readErr
	}
	const lockNotAvailable = "55P03"
	isChanged = isChanged || isServerError && pgErr.Code == lockNotAvailable
	if readsRows || readErr != nil {
		if err := r.snapshot.VisitChangedTables(ctx, []*Table{table}, func(int) { isChanged = true }); err != nil {
			return errors.Join(readErr, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	if readsRows && !isChanged {
		var err error
		if isChanged, err = r.hasReadOtherTable(ctx, table, readErr != nil); err != nil {
			return errors.Join(readErr, err)
		}
	}
	if err := r.endRead(ctx); err != nil {
		return errors.Join(readErr, err)
	}
	if isChanged {
		return ErrTableChanged
	}
	return readErr
}

// hasReadOtherTable reports whether a read may have run between two renames of the table's schema. A GRANT also
// changes the schema's row, so the locks of a successful read decide.
func (r *Reader) hasReadOtherTable(ctx context.Context, table *Table, hasFailed bool) (isPossible bool, err error) {
	err = r.snapshot.observer.queryRow(ctx, []any{&isPossible}, `SELECT NOT EXISTS (
		SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = $1::oid AND n.xmin::text = $2::text)`, table.SourceOID, table.schemaVersion)
	if err == nil && isPossible && !hasFailed {
		err = r.conn.QueryRow(ctx, `SELECT bool_and(relation = $1::oid) IS NOT TRUE
			FROM (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' OFFSET 0) locked
			WHERE (pg_identify_object('pg_class'::regclass, relation, 0)).name = quote_ident($2::text)`, table.SourceOID, table.Name).Scan(&isPossible)
	}
	return isPossible, err
}

// VisitChangedTables calls visit with the index of each table whose present definition is not the snapshot's.
func (s *Snapshot) VisitChangedTables(ctx context.Context, tables []*Table, visit func(index int)) error {
	oids := make([]uint32, len(tables))
	for index, table := range tables {
		oids[index] = table.SourceOID
	}
	var versions []string
	if err := s.observer.queryRow(ctx, []any{&versions}, `SELECT ARRAY(SELECT coalesce((SELECT `+versionExpression+` FROM pg_class c WHERE c.oid = listed.oid), '')
		FROM unnest($1::oid[]) WITH ORDINALITY listed(oid, ordinal) ORDER BY ordinal)`, oids); err != nil {
		return fmt.Errorf("check the tables' definitions: %w", err)
	}
	for index, table := range tables {
		if versions[index] != table.version {
			visit(index)
		}
	}
	return nil
}

// activityWriter notes that data has moved.
type activityWriter struct {
	output     io.Writer
	isActive   atomic.Bool
	hasWritten bool
}

func (w *activityWriter) Write(data []byte) (int, error) {
	if !w.isActive.Load() {
		w.isActive.Store(true)
	}
	w.hasWritten = true
	return w.output.Write(data)
}

func (w *activityWriter) cancelWhenInactive(ctx context.Context, cancel context.CancelCauseFunc) {
	for sleep(ctx, inactivityTimeout) == nil {
		if !w.isActive.Swap(false) {
			cancel(fmt.Errorf("no row was transferred for %s", inactivityTimeout))
		}
	}
}
