package schema

import (
	"bytes"
	"context"
	"fmt"

	"slipstream/internal/change"
)

// The store has a materialized view as a keyless table, because PostgreSQL lets only REFRESH write a real one.
// sql/store_migrations/031_materialized_views.sql makes the system views show it as what it is on the primary.

// IsConcurrentRefresh reports whether a Payload says only that REFRESH MATERIALIZED VIEW CONCURRENTLY has changed rows.
// Replicas then copy the view, so a source that has logged those changes omits it.
func IsConcurrentRefresh(encoded []byte) bool {
	_, isComplete := ListConcurrentRefreshes(encoded)
	return isComplete
}

// ListConcurrentRefreshes returns the views whose concurrent refresh a Payload reports. isComplete is set if it has such entries and no other.
func ListConcurrentRefreshes(encoded []byte) (views []change.TableID, isComplete bool) {
	// This is how PostgreSQL formats jsonb.
	if !bytes.Contains(encoded, []byte(`"isConcurrentRefresh": true`)) {
		return nil, false
	}
	var parsed struct {
		Entries []struct {
			OID                 change.TableID
			IsConcurrentRefresh bool
		}
	}
	if decodeJSON(encoded, &parsed) != nil {
		return nil, false // Apply reports the error.
	}
	for _, e := range parsed.Entries {
		if e.IsConcurrentRefresh {
			views = append(views, e.OID)
		}
	}
	return views, len(views) == len(parsed.Entries)
}

// EncodeRefresh returns the Payload that makes replicas copy a materialized view.
func EncodeRefresh(view change.TableID) []byte {
	return encodeEvents(fmt.Sprintf(`{"mode":%q,"class":%q,"oid":%d,"isRepeated":true,"definition":{}}`, modePatch, classReplication, view))
}

// markMaterializedView sets the column of pg_class from which the system views derive the kind and the state of a materialized view.
func (r *reconciler) markMaterializedView(ctx context.Context, o *object) error {
	if o.Kind != kindMaterializedView || o.previous != nil && o.IsUnpopulated == o.previous.IsUnpopulated {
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
