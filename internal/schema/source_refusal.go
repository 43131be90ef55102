package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/source/wal/typecheck"
)

func (o Options) isSourceWAL() bool { return o.IsSourceWAL != nil && o.IsSourceWAL() }

// findSourceRefusal returns why the source of the replica's relay cannot deliver the rows of table, or "". A materialized view is copied instead.
func (r *reconciler) findSourceRefusal(ctx context.Context, table *object, columns []*object) (string, error) {
	needsCheck := func(column *object) bool { return typecheck.MayBeUndecodable(column.Type.ID) }
	if table.Kind != description.KindTable || !r.options.isSourceWAL() || !slices.ContainsFunc(columns, needsCheck) {
		return "", nil
	}
	return r.findUndecodableColumn(ctx, table.storeOID)
}

func (s session) findUndecodableColumn(ctx context.Context, storeOID uint32) (refusal string, err error) {
	columns, err := typecheck.ListUndecodableColumns(ctx, s.conn, []uint32{storeOID})
	if len(columns) == 0 {
		return "", err
	}
	return columns[0].FormatReason() + "; " + typecheck.Remedy, nil
}

// refuseInexactTable follows a row with change.InexactLayout. It names the column if its type is the cause.
func (s session) refuseInexactTable(ctx context.Context, rejected *RejectedRowError, options Options) error {
	var refusal string
	storeOID, err := pgclient.QueryValue[uint32](ctx, s.conn, "SELECT coalesce(max(store_oid), 0) FROM slipstream.table_state WHERE id = $1", uint32(rejected.Table))
	if err == nil && options.isSourceWAL() {
		refusal, err = s.findUndecodableColumn(ctx, storeOID)
	}
	if err != nil {
		return err
	}
	cause := choose(refusal != "", tablestate.CauseUndecodableType, tablestate.CauseValue)
	return s.refuseTable(ctx, rejected.Table, cause, cmp.Or(refusal, rejected.Error()))
}

// ListSourceDependentTables returns the refused tables that only the source pgoutput can deliver.
func ListSourceDependentTables(ctx context.Context, store *pgx.Conn) ([]change.TableID, error) {
	storeOIDs, err := pgclient.QueryRows(ctx, store, pgx.RowTo[uint32], "SELECT store_oid FROM slipstream.table_state WHERE is_leaf AND state = 'unreplicated'")
	if err != nil || len(storeOIDs) == 0 {
		return nil, err
	}
	columns, err := typecheck.ListUndecodableColumns(ctx, store, storeOIDs)
	if err != nil {
		return nil, err
	}
	storeOIDs = nil
	for _, column := range columns {
		storeOIDs = append(storeOIDs, column.TableOID)
	}
	return pgclient.QueryRows(ctx, store, pgx.RowTo[change.TableID], "SELECT id FROM slipstream.table_state WHERE store_oid = ANY ($1) ORDER BY id", storeOIDs)
}
