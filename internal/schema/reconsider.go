package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
)

// ReconsiderTable moves a table that was refused for its values to Copying. It returns the reason if the table
// stays unreplicated. store is inside a transaction, and transaction-local settings are left behind.
func ReconsiderTable(ctx context.Context, store *pgx.Conn, id change.TableID, options Options) (refusal string, err error) {
	if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")); err != nil {
		return "", err
	}
	r := newReconciler(store, options)
	r.touchTable(uint32(id))
	if err := r.reconcile(ctx); err != nil {
		return "", err
	}
	return pgclient.QueryValue[string](ctx, store, "SELECT coalesce(max(reason), '') FROM slipstream.table_state WHERE id = $1 AND state = 'unreplicated'", uint32(id))
}
