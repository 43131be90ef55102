package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
	"slipstream/internal/pgclient"
)

const (
	renamedLabelsSQL = `(SELECT md5(coalesce(string_agg(concat_ws(' ', oid, writer, definition), ' ' ORDER BY oid), ''))
		FROM slipstream.object WHERE class = 'label' AND writer <> creator)`
	// validTablesSQL lists the tables for which the row c of slipstream.catch_up is valid.
	validTablesSQL = `ARRAY(SELECT id FROM unnest(c.table_ids, c.generations) recorded(id, generation)
		WHERE (SELECT t.state = 'copying' AND t.generation = recorded.generation FROM slipstream.table_state t WHERE t.id = recorded.id))`
)

var (
	catchUpProgressStatement = &statement{
		sql: `UPDATE slipstream.catch_up SET (position, system_id, database_oid, timeline, prepared_ids, backlog_offset, has_pending_changes) =
			($3::pg_lsn, $4::numeric, $5::oid, $6::bigint, string_to_array($7, ' '), nullif($8, '')::bigint, $9::boolean) WHERE id = $1::bigint AND attempt = $2::bigint`,
		parameterTypes: slices.Repeat([]uint32{pgtype.TextOID}, 9), description: "record the position of a catch-up",
	}
	finishCatchUpPendingStatement = &statement{
		sql:            "UPDATE slipstream.catch_up SET has_pending_changes = false WHERE id = $1::bigint AND attempt = $2::bigint",
		parameterTypes: []uint32{pgtype.TextOID, pgtype.TextOID}, description: "record the pending changes of a catch-up as applied",
	}
)

// ErrLostCatchUp means that a catch-up cannot continue from its record.
var ErrLostCatchUp = errors.New("the catch-up cannot be resumed")

// CatchUp is one attempt to continue from a record. The commits of earlier attempts fail.
type CatchUp struct {
	backlog.Record
	attempt int64
	// GetOffset returns the Offset that a decision at a position before that of the record reaches.
	GetOffset func() uint64
}

// RecordBacklog implements apply.Session.
func (s *session) RecordBacklog(ctx context.Context, record backlog.Record) (backlog.ID, error) {
	if err := s.beginCatalogWork(); err != nil {
		return 0, err
	}
	return insertCatchUp(ctx, s.conn, record, "catch_up_from = $5::text::pg_lsn - '0/0'")
}

// CreateCatchUp stores record for the present generations of those of its tables that are in tablestate.Copying. It returns zero if none is.
// The caller's transaction must go on to check that neither a generation nor an enum label has changed since the tables' rows were right.
func CreateCatchUp(ctx context.Context, conn *pgx.Conn, record backlog.Record) (backlog.ID, error) {
	return insertCatchUp(ctx, conn, record, "state = 'copying'")
}

func insertCatchUp(ctx context.Context, conn *pgx.Conn, record backlog.Record, tableCondition string) (id backlog.ID, err error) {
	var selection []byte
	if record.Selection != nil {
		selection = appendBlock(nil, record.Selection.Encode())
	}
	err = conn.QueryRow(ctx, `INSERT INTO slipstream.catch_up (table_ids, generations, renamed_labels, system_id, database_oid, timeline, position, selection)
		SELECT array_agg(id), array_agg(generation), `+renamedLabelsSQL+`, $2, $3, $4, $5::text::pg_lsn, $6
		FROM slipstream.table_state WHERE id = ANY ($1) AND `+tableCondition+` HAVING count(*) > 0 RETURNING id`,
		record.Tables, record.History.SystemID, record.History.DatabaseOID, record.History.Timeline, record.Position.String(), selection).Scan(&id)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, nil
	}
	for sequence := 0; sequence < len(record.Rows) && err == nil; sequence++ {
		_, err = conn.Exec(ctx, "INSERT INTO slipstream.catch_up_block VALUES ($1, $2, $3)", id, sequence, appendBlock(nil, record.Rows[sequence]))
	}
	if err != nil {
		return 0, fmt.Errorf("record the catch-up from %s: %w", record.Position, err)
	}
	return id, nil
}

// ListCatchUps returns the ID, the Position and the valid Tables of each record, oldest first.
func ListCatchUps(ctx context.Context, conn *pgx.Conn) ([]backlog.Record, error) {
	return pgclient.QueryRows(ctx, conn, func(row pgx.CollectableRow) (record backlog.Record, err error) {
		err = row.Scan(&record.ID, &record.Position, &record.Tables)
		return record, err
	}, "SELECT id, (position - '0/0')::bigint, "+validTablesSQL+"::bigint[] FROM slipstream.catch_up c ORDER BY id")
}

// BeginCatchUp completes the latest decision of a record, and returns that with its valid Tables. It has none if it no longer exists.
func BeginCatchUp(ctx context.Context, conn *pgx.Conn, id backlog.ID) (*CatchUp, error) {
	begun := &CatchUp{Record: backlog.Record{ID: id}}
	var offset *uint64
	var selection []byte
	var hasPendingChanges, hasSameLabels bool
	var preparedIDs []commit.PreparedID
	if err := conn.QueryRow(ctx, `UPDATE slipstream.catch_up c SET attempt = attempt + 1 WHERE id = $1
		RETURNING attempt, system_id, database_oid, timeline, (position - '0/0')::bigint, backlog_offset, `+validTablesSQL+`::bigint[],
			CASE WHEN backlog_offset IS NOT NULL THEN selection END, has_pending_changes, renamed_labels = `+renamedLabelsSQL+`,
			ARRAY(SELECT gid FROM pg_prepared_xacts WHERE gid = ANY (prepared_ids))`, id).Scan(
		&begun.attempt, &begun.History.SystemID, &begun.History.DatabaseOID, &begun.History.Timeline, &begun.Position, &offset, &begun.Tables,
		&selection, &hasPendingChanges, &hasSameLabels, &preparedIDs); errors.Is(err, pgx.ErrNoRows) {
		return begun, nil
	} else if err != nil {
		return nil, fmt.Errorf("read catch-up %d: %w", id, err)
	}
	for _, preparedID := range preparedIDs {
		if _, err := conn.Exec(ctx, formatCommitPrepared(preparedID)); err != nil {
			return nil, err
		}
	}
	switch {
	case len(begun.Tables) == 0:
	case hasPendingChanges:
		return nil, fmt.Errorf("%w: its commit at %s was interrupted before its pending changes", ErrLostCatchUp, begun.Position)
	case !hasSameLabels:
		return nil, fmt.Errorf("%w: an enum label has been renamed", ErrLostCatchUp)
	case offset != nil:
		begun.Offset = *offset
		return begun, begun.loadBacklog(ctx, conn, selection)
	}
	return begun, nil
}

func (c *CatchUp) loadBacklog(ctx context.Context, conn *pgx.Conn, selection []byte) (err error) {
	if c.Rows, err = pgclient.QueryRows(ctx, conn, pgx.RowTo[[]byte], "SELECT changes FROM slipstream.catch_up_block WHERE catch_up_id = $1 ORDER BY sequence", c.ID); err != nil {
		return err
	}
	for index := 0; index < len(c.Rows) && err == nil; index++ {
		c.Rows[index], err = decodeBlock(c.Rows[index])
	}
	if err == nil && selection != nil {
		if selection, err = decodeBlock(selection); err == nil {
			c.Selection, err = backlog.ParseSelection(selection)
		}
		if err == nil && c.Selection == nil {
			err = change.ErrMalformed
		}
	}
	if err != nil {
		return fmt.Errorf("%w: decode its backlog: %w", ErrLostCatchUp, err)
	}
	return nil
}

// DeleteCatchUp precedes any copy of the record's tables.
func DeleteCatchUp(ctx context.Context, conn *pgx.Conn, id backlog.ID) error {
	_, err := conn.Exec(ctx, "WITH blocks AS (DELETE FROM slipstream.catch_up_block WHERE catch_up_id = $1) DELETE FROM slipstream.catch_up WHERE id = $1", id)
	return err
}

// listCatchUpTransactions also accepts a store before its migration.
func listCatchUpTransactions(ctx context.Context, conn *pgx.Conn) ([]commit.PreparedID, error) {
	if exists, err := pgclient.QueryValue[bool](ctx, conn, "SELECT to_regclass('slipstream.catch_up') IS NOT NULL"); !exists {
		return nil, err
	}
	return pgclient.QueryRows(ctx, conn, pgx.RowTo[commit.PreparedID], "SELECT unnest(prepared_ids) FROM slipstream.catch_up")
}

func (s *session) addCatchUpProgress(decision commit.Decision) {
	running, offset := s.store.config.CatchUp, ""
	if decision.Position < running.Position {
		decision.Position, offset = running.Position, fmt.Sprint(running.GetOffset())
	}
	const commitTimeIndex = 5
	s.addCatchUpStatement(catchUpProgressStatement, append(formatProgress(decision)[:commitTimeIndex], offset, fmt.Sprint(decision.Pending != nil))...)
}

func (s *session) addCatchUpStatement(added *statement, values ...string) {
	running := s.store.config.CatchUp
	values = append([]string{fmt.Sprint(running.ID), fmt.Sprint(running.attempt)}, values...)
	s.pipeline.addStatement(added, 1, func(index int) { s.pipeline.buffer = append(s.pipeline.buffer, values[index]...) })
}
