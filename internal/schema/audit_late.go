package schema

import (
	"context"
	"fmt"
	"slices"

	"slipstream/internal/schema/description"
)

// referrersCondition selects the objects that were described since the seed, and refer to one of the relations or schemas in $1.
const referrersCondition = `writer <> '0' AND class NOT IN ('replication', 'index') AND (parent = ANY ($1::oid[]) OR oid = ANY ($1) OR EXISTS (
	SELECT FROM (SELECT jsonb_path_query(definition, 'lax $.**.oid') UNION ALL SELECT jsonb_path_query(definition, 'lax $.**.schema')) r(used)
	WHERE used = ANY (ARRAY(SELECT to_jsonb(unnest($1)::bigint)))))`

// checkEarlierUses takes the OIDs of the objects that an audit creates. A command can have used one before, and the store has then
// applied it without that object: a partition has no parent, or a view is refused. That needs a seed, unless it is a column's default.
func (r *reconciler) checkEarlierUses(ctx context.Context, createdOIDs []uint32) error {
	if len(createdOIDs) == 0 {
		return nil
	}
	referrers, err := r.load(ctx, referrersCondition, createdOIDs)
	for _, o := range referrers {
		if o.isDropped {
			continue
		} else if o.Class != description.ClassColumn || o.failure != "" || o.Generated != "" || slices.Contains(createdOIDs, o.parent) {
			return fmt.Errorf("%w: %s %q uses an object that was created on the primary without an event trigger",
				description.ErrDiverged, o.ObjectKey, o.Name)
		}
		if o.received == nil {
			r.changed = append(r.changed, o)
		}
		o.received, o.previous.DefaultOID = o.fields, 0 // reconcileDefaults sets the default again.
	}
	return err
}
