package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply/commit"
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
	prepared_ids text[] NOT NULL,
	commit_time bigint NOT NULL DEFAULT 0
);
CREATE FUNCTION slipstream.position() RETURNS pg_lsn
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog SET enable_seqscan = off
AS 'BEGIN RETURN (SELECT position FROM slipstream.progress ORDER BY position DESC LIMIT 1); END';
GRANT USAGE ON SCHEMA slipstream TO PUBLIC;
GRANT SELECT ON slipstream.progress TO PUBLIC;
GRANT EXECUTE ON FUNCTION slipstream.position() TO PUBLIC`

const insertProgressSQL = `INSERT INTO slipstream.progress (position, system_id, database_oid, timeline, prepared_ids, commit_time)
VALUES ($1::text::pg_lsn, $2::text::numeric, $3::text::oid, $4::text::bigint, string_to_array($5::text, ' '), $6::text::bigint)`

func formatProgress(decision commit.Decision) []string {
	history, ids := decision.History, make([]string, len(decision.PreparedIDs))
	for index, id := range decision.PreparedIDs {
		ids[index] = string(id)
	}
	return []string{
		decision.Position.String(), fmt.Sprint(history.SystemID), fmt.Sprint(history.DatabaseOID), fmt.Sprint(history.Timeline),
		strings.Join(ids, " "), fmt.Sprint(decision.CommitTime),
	}
}

// Install records the position of a freshly seeded database.
func Install(ctx context.Context, conn *pgx.Conn, seeded commit.Decision) error {
	if _, err := conn.Exec(ctx, installSQL+";"+installPendingSQL+";"+installUndoSQL); err != nil {
		return fmt.Errorf("create slipstream.progress: %w", err)
	}
	values := formatProgress(seeded)
	_, err := conn.Exec(ctx, insertProgressSQL, values[0], values[1], values[2], values[3], values[4], values[5])
	return err
}

// ReadProgress returns the latest decision without Pending.
func ReadProgress(ctx context.Context, conn *pgx.Conn) (decision commit.Decision, err error) {
	var position string
	history := &decision.History
	if err := conn.QueryRow(ctx, `SELECT position::text, system_id, database_oid, timeline, prepared_ids, commit_time FROM slipstream.progress p ORDER BY p.position DESC LIMIT 1`).
		Scan(&position, &history.SystemID, &history.DatabaseOID, &history.Timeline, &decision.PreparedIDs, &decision.CommitTime); errors.Is(err, pgx.ErrNoRows) {
		return decision, fmt.Errorf("%w: slipstream.progress is empty", ErrDamaged)
	} else if err != nil {
		return decision, fmt.Errorf("read slipstream.progress: %w", err)
	}
	decision.Position, err = change.ParsePosition(position)
	return decision, err
}

// ReadPosition returns the latest decision without Pending. Call it before an Engine uses the store.
func (s *Store) ReadPosition(ctx context.Context) (commit.Decision, error) {
	return ReadProgress(ctx, s.control)
}

// terminateEarlierSessions precedes recovery, because a backend that outlived its client may still be running a PREPARE
// or the decision's COMMIT. The main store also ends the sessions of the auxiliary one, whose name extends its own.
func (s *Store) terminateEarlierSessions(ctx context.Context) error {
	for {
		var remaining int
		if err := s.control.QueryRow(ctx, `
			SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
			WHERE starts_with(application_name, $1) AND NOT application_name ^@ ANY ($2) AND usename = current_user AND pid <> pg_backend_pid()`,
			s.name, s.listSparedPrefixes()).Scan(&remaining); err != nil {
			return err
		}
		if remaining == 0 {
			return nil
		}
		s.ResumeStopped()
		time.Sleep(5 * time.Millisecond)
	}
}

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
