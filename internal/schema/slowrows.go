package schema

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
)

// ErrSlowRows is the cause of a RejectedRowError for rows that all other tables have waited too long for.
var ErrSlowRows = errors.New("writing the table's rows exceeded the limit of CPU time inside a commit")

// FormatSlowTableReason returns the Reason of a table that lacks only the commits after position because of ErrSlowRows.
// It differs from that of any other table, whose catch-up from the same position can be running or have failed.
func FormatSlowTableReason(position change.Position, id change.TableID) string {
	return fmt.Sprintf("%s, after slow writes to table %d", FormatCatchUpReason(position), id)
}

// suspendSlowTable lets a table catch up from the store's position, and reports whether it can. It is copied
// instead if the commit at that position has pending changes, which it would miss.
func (s session) suspendSlowTable(ctx context.Context, id change.TableID, position change.Position) (canCatchUp bool, err error) {
	canCatchUp, err = pgclient.QueryValue[bool](ctx, s.conn,
		"SELECT EXISTS (SELECT FROM slipstream.table_state WHERE id = $1 AND state = 'ready') AND NOT EXISTS (SELECT FROM slipstream.pending)", uint32(id))
	if err != nil {
		return false, err
	}
	if err := tablestate.RequestCopy(ctx, s.conn, id, choose(canCatchUp, FormatSlowTableReason(position, id), ErrSlowRows.Error())); err != nil {
		return false, err
	}
	// The row index of a large keyless table can lack newer columns. The catch-up builds a complete one.
	rowIndexes, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], `SELECT indexrelid FROM slipstream.table_state JOIN pg_index ON indrelid = store_oid
		WHERE id = $1 AND NOT indisunique AND slipstream.is_lookup_index(indexrelid)`, uint32(id))
	if len(rowIndexes) > 0 {
		err = s.retireIndex(ctx, rowIndexes[0])
	}
	return canCatchUp, err
}
