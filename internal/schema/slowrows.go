package schema

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
)

// ErrSlowRows is the cause of a RejectedRowError for rows that all other tables have waited too long for.
var ErrSlowRows = errors.New("writing the table's rows exceeded the limit of CPU time inside a commit")

// suspendSlowTable lets a table catch up from the store's position, and reports whether it can. It is copied
// instead if the commit at that position has pending changes, or any commit deferred ones, which it would miss.
func (s session) suspendSlowTable(ctx context.Context, id change.TableID, position change.Position) (canCatchUp bool, err error) {
	hasPendingChanges, err := pgclient.QueryValue[bool](ctx, s.conn, "SELECT EXISTS (SELECT FROM slipstream.pending) OR EXISTS (SELECT FROM slipstream.deferred_change)")
	if err != nil {
		return false, err
	}
	requested, err := tablestate.RequestCopies(ctx, s.conn, tablestate.CatchUpRequest{From: choose(hasPendingChanges, 0, position), IsSlow: true}, id)
	if err != nil {
		return false, err
	}
	// The row index of a large keyless table can lack newer columns. The catch-up builds a complete one.
	rowIndexes, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], `SELECT indexrelid FROM slipstream.table_state JOIN pg_index ON indrelid = store_oid
		WHERE id = $1 AND NOT (indisunique AND indimmediate) AND slipstream.is_lookup_index(indexrelid)`, uint32(id))
	if len(rowIndexes) > 0 {
		err = s.retireIndex(ctx, rowIndexes[0])
	}
	return len(requested) > 0 && requested[0].IsCatchingUp(), err
}
