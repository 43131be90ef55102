package schema

import (
	"context"

	"slipstream/internal/schema/description"
)

// This file completes the extensions of a store that release d656498 has seeded.

// retryFailedAdoptions schedules the tables and composite types that a script has created and that follow no description.
func (r *reconciler) retryFailedAdoptions(ctx context.Context) error {
	objects, err := r.load(ctx, `class = 'extension' AND store_oid <> 0 AND NOT definition ? 'memberDigests'
		OR class = 'relation' AND error <> '' AND store_oid = 0 AND (definition @> '{"member": true, "kind": "r"}' OR definition @> '{"kind": "c"}')`)
	if err != nil {
		return err
	}
	for _, o := range objects {
		policies, err := r.listChildren(ctx, o.OID, description.ClassPolicy)
		if err != nil {
			return err
		}
		r.changed, r.scripts.hasRun = append(append(r.changed, o), policies...), true
	}
	return nil
}

// repairMembers sets the members' owners and undoes the script's other effects on its tables, when the first list of
// members arrives. The same change describes the tables' policies.
func (r *reconciler) repairMembers(ctx context.Context, extension *object) error {
	if extension.previous.MemberOIDs != nil {
		return nil
	}
	// A table's owner is also that of its sequences.
	members, err := r.load(ctx, `class IN ('schema', 'relation', 'function') AND oid = ANY ($1) AND store_oid <> 0 AND definition @> '{"member": true}'
		ORDER BY definition ->> 'kind' = 'S'`, extension.MemberOIDs)
	for _, o := range members {
		if err == nil {
			err = r.excludeReaders(ctx, o)
		}
		if err == nil {
			err = r.setOwner(ctx, o)
		}
		if err == nil && o.Class == description.ClassRelation && o.Kind == description.KindTable {
			err = r.removeEnforcement(ctx, o, nil)
		}
	}
	return err
}
