package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/change"
)

// installSQL creates the progress table. Each commit inserts a row: updating a single row would
// get slower with every version that a long reader keeps alive.
const installSQL = `
CREATE SCHEMA IF NOT EXISTS slipstream;
CREATE TABLE slipstream.progress (
	position pg_lsn PRIMARY KEY,
	system_id numeric NOT NULL,
	database_oid oid NOT NULL,
	timeline bigint NOT NULL,
	incarnation text NOT NULL
);
CREATE FUNCTION slipstream.position() RETURNS pg_lsn
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog SET enable_seqscan = off
AS 'BEGIN RETURN (SELECT position FROM slipstream.progress ORDER BY position DESC LIMIT 1); END';
GRANT USAGE ON SCHEMA slipstream TO PUBLIC;
GRANT SELECT ON slipstream.progress TO PUBLIC;
GRANT EXECUTE ON FUNCTION slipstream.position() TO PUBLIC`

const insertProgressSQL = `INSERT INTO slipstream.progress VALUES ($1::text::pg_lsn, $2::text::numeric, $3::text::oid, $4::text::bigint, $5::text)`

func formatProgress(decision apply.Decision, incarnation string) []string {
	history := decision.History
	return []string{decision.Position.String(), fmt.Sprint(history.SystemID), fmt.Sprint(history.DatabaseOID), fmt.Sprint(history.Timeline), incarnation}
}

// Install records the position of a freshly seeded database.
func Install(ctx context.Context, conn *pgx.Conn, seeded apply.Decision) error {
	if _, err := conn.Exec(ctx, installSQL); err != nil {
		return fmt.Errorf("create slipstream.progress: %w", err)
	}
	values := formatProgress(seeded, "")
	_, err := conn.Exec(ctx, insertProgressSQL, values[0], values[1], values[2], values[3], values[4])
	return err
}

func readProgress(ctx context.Context, conn *pgx.Conn) (decision apply.Decision, incarnation string, err error) {
	var position string
	history := &decision.History
	if err := conn.QueryRow(ctx, `SELECT position::text, system_id, database_oid, timeline, incarnation FROM slipstream.progress p ORDER BY p.position DESC LIMIT 1`).
		Scan(&position, &history.SystemID, &history.DatabaseOID, &history.Timeline, &incarnation); errors.Is(err, pgx.ErrNoRows) {
		return decision, "", fmt.Errorf("%w: slipstream.progress is empty", ErrDamaged)
	} else if err != nil {
		return decision, "", fmt.Errorf("read slipstream.progress: %w", err)
	}
	decision.Position, err = change.ParsePosition(position)
	return decision, incarnation, err
}

// ReadDecision returns the latest commit. Call it before an Engine uses the store.
func (s *Store) ReadDecision(ctx context.Context) (apply.Decision, error) {
	decision, _, err := readProgress(ctx, s.control)
	return decision, err
}

// formatPartPrefix returns what the identifiers of a decision's prepared parts begin with.
func formatPartPrefix(name, incarnation string, position change.Position) string {
	return fmt.Sprintf("%s:%s:%s:", name, incarnation, position)
}

// recover first ends every earlier apply backend, because one that outlived its client may still
// be running a PREPARE or the decision's COMMIT. Only then is the set of prepared parts final.
// The main store also ends the auxiliary store's work, whose name extends its own.
func (s *Store) recover(ctx context.Context) error {
	for {
		var remaining int
		if err := s.control.QueryRow(ctx, `
			SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
			WHERE starts_with(application_name, $1) AND usename = current_user AND pid <> pg_backend_pid()`, s.name).Scan(&remaining); err != nil {
			return err
		}
		if remaining == 0 {
			break
		}
		s.ResumeStopped()
		time.Sleep(5 * time.Millisecond)
	}
	decision, incarnation, err := readProgress(ctx, s.control)
	if err != nil {
		return err
	}
	rows, _ := s.control.Query(ctx, "SELECT gid FROM pg_prepared_xacts WHERE starts_with(gid, $1)", s.name) // CollectRows returns the error.
	parts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	fields := strings.Split(incarnation, segmentSeparator)
	decidedPrefix, decidedSegments := formatPartPrefix(applicationName, fields[0], decision.Position), fields[1:]
	s.keptSegments = nil
	for _, part := range parts {
		// The parts of a decision commit before the next unit begins, so only the latest can have any left.
		outcome := "ROLLBACK"
		if strings.HasPrefix(part, decidedPrefix) || slices.Contains(decidedSegments, part) {
			outcome = "COMMIT"
		} else if id := apply.SegmentID(part); slices.Contains(s.config.SegmentsToKeep, id) {
			s.keptSegments = append(s.keptSegments, id)
			continue
		}
		if _, err := s.control.Exec(ctx, outcome+" PREPARED "+quoteLiteral(part)); err != nil {
			return err
		}
	}
	if s.isAuxiliary() {
		return nil
	}
	if err := s.installMissingTables(ctx); err != nil {
		return err
	}
	if err = s.undoEarlyInserts(ctx, decision.Position); err != nil && ctx.Err() == nil && len(s.keptSegments) > 0 {
		// A segment may hold the lock of an early insert, through a change that the primary rolled back.
		s.config.SegmentsToKeep = nil
		return s.recover(ctx)
	}
	return err
}

// installMissingTables creates the tables that a new store, or one of an earlier release, lacks.
func (s *Store) installMissingTables(ctx context.Context) error {
	for name, sql := range map[string]string{"slipstream.undo": installUndoSQL, "slipstream.deferred": installDeferredSQL} {
		var isMissing bool
		err := s.control.QueryRow(ctx, "SELECT to_regclass($1) IS NULL", name).Scan(&isMissing)
		if err == nil && isMissing {
			_, err = s.control.Exec(ctx, sql)
		}
		if err != nil {
			return fmt.Errorf("create %s: %w", name, err)
		}
	}
	return nil
}

func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// Flusher makes commits durable.
type Flusher struct {
	conn    *pgx.Conn
	flushed change.Position
}

// NewFlusher returns a Flusher that uses a connection of ConnectSuperuser.
func NewFlusher(ctx context.Context, conn *pgx.Conn) (*Flusher, error) {
	_, err := conn.Exec(ctx, "SET synchronous_commit = on; SET enable_seqscan = off")
	return &Flusher{conn: conn}, err
}

// Flush returns when a position that is committed in the store is on disk. A synchronous commit
// that has written WAL flushes all earlier WAL. It also removes the older progress rows and the decided undo rows.
func (f *Flusher) Flush(ctx context.Context, committed change.Position) error {
	if committed <= f.flushed {
		return nil
	}
	if _, err := f.conn.Exec(ctx, `
		WITH removed AS (DELETE FROM slipstream.progress WHERE position >= $1::text::pg_lsn AND position < $2::text::pg_lsn),
			decided AS (DELETE FROM slipstream.undo WHERE position > $1::text::pg_lsn AND position <= $2::text::pg_lsn)
		SELECT pg_logical_emit_message(true, 'slipstream', ''::text)`, f.flushed.String(), committed.String()); err != nil {
		return fmt.Errorf("flush the store: %w", err)
	}
	f.flushed = committed
	return nil
}
