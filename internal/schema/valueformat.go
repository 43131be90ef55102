package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

// followFormatChanges calls runScript, which can give types a send function. Their values then travel
// in the binary format instead of as text, so apply and running copies need new definitions of their tables.
func (r *reconciler) followFormatChanges(ctx context.Context, runScript func() error) error {
	textTypes, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "SELECT oid FROM pg_type WHERE typsend = 0")
	if err != nil {
		return err
	}
	if err := runScript(); err != nil {
		return err
	}
	ids, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], `SELECT DISTINCT id FROM slipstream.table_state JOIN pg_attribute ON attrelid = store_oid
		WHERE is_leaf AND atttypid = ANY (ARRAY(SELECT oid FROM pg_type WHERE oid = ANY ($1) AND typsend <> 0))`, textTypes)
	for _, id := range ids {
		r.touchTable(id).isAltered = true
	}
	return err
}
