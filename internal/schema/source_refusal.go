package schema

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/source/wal/typecheck"
	"slipstream/internal/storedvalue"
)

// Source is the kind of source that feeds a replica's relay. Each lacks some types that the other delivers.
type Source int32

// The sources. A relay of an earlier release counts as SourcePgoutput, because it delivers no more types than that.
const (
	SourceUnknown Source = iota
	SourceWAL
	SourcePgoutput
)

func (o Options) getSource() Source {
	if o.GetSource == nil {
		return SourceUnknown
	}
	return o.GetSource()
}

// findSourceRefusal returns why the source cannot deliver the rows of table, or "". A materialized view is copied instead.
func (r *reconciler) findSourceRefusal(ctx context.Context, table *object, columns []*object) (string, error) {
	needsCheck := func(column *object) bool { return typecheck.MayBeUndecodable(column.Type.ID) }
	if table.Kind != description.KindTable || !slices.ContainsFunc(columns, needsCheck) {
		return "", nil
	}
	return r.findUndeliverableColumn(ctx, table.storeOID, r.options.getSource())
}

func (s session) findUndeliverableColumn(ctx context.Context, storeOID uint32, source Source) (refusal string, _ error) {
	listColumns, remedy := typecheck.ListUndecodableColumns, typecheck.Remedy
	switch source {
	case SourceUnknown:
		return "", nil
	case SourcePgoutput:
		listColumns, remedy = typecheck.ListRoundedColumns, typecheck.RoundedRemedy
	}
	columns, err := listColumns(ctx, s.conn, []uint32{storeOID})
	if len(columns) == 0 {
		return "", err
	}
	return columns[0].FormatReason() + "; " + remedy, nil
}

// isUndelivered reports whether the rejected row has change.InexactLayout, or rounded text.
func (e *RejectedRowError) isUndelivered() bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](e)
	return isServerError && serverError.Code == storedvalue.RoundedTextCode || errors.As(e, &change.InexactRowError{})
}

// canCopyInexactRowSQL tests whether an inexact row of table $1 must have a value that a copy transfers or refuses: one of PostGIS or, if $2
// says that the source is the WAL decoder, the default of an xml column. On pgoutput every written xml value is inexact.
const canCopyInexactRowSQL = `SELECT CASE WHEN bool_or(oid = 'xml'::regtype) THEN $2 ELSE bool_or(typname IN ('geometry', 'geography')) IS TRUE END
	FROM slipstream.list_contained_types($1) JOIN pg_type USING (oid)`

const inexactShapeDetail = "no relay can deliver a PostGIS solid, a point with NaN coordinates, or the declaration in an xml default that precedes it"

// resolveUndeliveredRow refuses or copies the table, and names the column if its type is the cause.
func (s session) resolveUndeliveredRow(ctx context.Context, rejected *RejectedRowError, source Source) error {
	const query = "SELECT coalesce(max(store_oid), 0) FROM slipstream.table_state WHERE id = $1"
	storeOID, err := pgclient.QueryValue[uint32](ctx, s.conn, query, uint32(rejected.Table))
	if err != nil {
		return err
	}
	switch refusal, err := s.findUndeliverableColumn(ctx, storeOID, source); {
	case err != nil:
		return err
	case refusal != "":
		return s.refuseTable(ctx, rejected.Table, tablestate.CauseUndecodableType, refusal)
	case errors.As(rejected, &change.InexactRowError{}):
		if needsCopy, err := pgclient.QueryValue[bool](ctx, s.conn, canCopyInexactRowSQL, storeOID, source == SourceWAL); err != nil {
			return err
		} else if !needsCopy {
			return s.refuseTable(ctx, rejected.Table, tablestate.CauseValue, rejected.Error())
		}
		return tablestate.RequestCopy(ctx, s.conn, rejected.Table, tablestate.CauseRejectedRow, inexactShapeDetail)
	}
	// The rounded text is an earlier relay's, or an added column's default that the WAL decoder has read by a query.
	return tablestate.RequestCopy(ctx, s.conn, rejected.Table, tablestate.CauseRejectedRow, rejected.Error())
}

// ListDeliverableTables returns the tables that were refused for another source or by an earlier release, and that source can deliver.
func ListDeliverableTables(ctx context.Context, store *pgx.Conn, source Source) (ids []change.TableID, _ error) {
	type refusedTable struct{ ID, StoreOID uint32 }
	tables, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[refusedTable], `
		SELECT id, store_oid FROM slipstream.table_state WHERE state = 'unreplicated' AND (cause = $1 OR reason = $2) ORDER BY id`,
		tablestate.CauseUndecodableType, storedvalue.PublishedReason)
	for _, table := range tables {
		if refusal, err := (session{store}).findUndeliverableColumn(ctx, table.StoreOID, source); err != nil {
			return nil, err
		} else if refusal == "" {
			ids = append(ids, change.TableID(table.ID))
		}
	}
	return ids, err
}
