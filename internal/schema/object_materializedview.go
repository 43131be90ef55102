package schema

import (
	"context"
	"fmt"

	"slipstream/internal/schema/description"
)

// The store has a materialized view as a keyless table, because PostgreSQL lets only REFRESH write a real one.
// sql/store_migrations/031_materialized_views.sql makes the system views show it as what it is on the primary.

// markMaterializedView sets the column of pg_class from which the system views derive the kind and the state of a materialized view.
func (r *reconciler) markMaterializedView(ctx context.Context, o *object) error {
	if o.Kind != description.KindMaterializedView || o.previous != nil && o.IsUnpopulated == o.previous.IsUnpopulated {
		return nil
	}
	return r.exec(ctx, "UPDATE pg_class SET relreplident = '%s' WHERE oid = %d", choose(o.IsUnpopulated, "i", "f"), o.storeOID)
}

// checkRowWriter has a materialized view copied if an audit has found a RowWriter that no event trigger has reported. The GRANT of an earlier release describes none.
func (r *reconciler) checkRowWriter(view *object, observed []byte) {
	if observed != nil && string(observed) != fmt.Sprint(view.RowWriter) && string(observed) != fmt.Sprint(uint32(view.writer)) {
		r.touchTable(view.OID).isRepublished = true
	}
}
