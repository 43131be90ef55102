package schema

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema/description"
)

// ListLockedRelations returns the store's OIDs of relations that ApplyAll is certain to lock exclusively for the schema changes in
// encoded: those that they drop or give another name or owner, and those of which they add, drop or alter a column. It reads only committed descriptions.
func ListLockedRelations(ctx context.Context, store *pgx.Conn, encoded [][]byte) (storeOIDs []uint32, _ error) {
	var entries []description.Entry
	var keys []description.ObjectKey
	for _, next := range encoded {
		parsed, err := description.ParsePayload(next)
		if err != nil {
			continue // ApplyAll reports it.
		}
		for _, e := range parsed.Entries {
			if (e.Class == description.ClassRelation || e.Class == description.ClassColumn) && (e.Mode == description.ModeSet || e.Mode == description.ModeDrop) {
				entries, keys = append(entries, e), append(keys, e.Key(), description.ObjectKey{Class: description.ClassRelation, OID: e.OID})
			}
		}
	}
	stored := newCatalog(store)
	stored.isReadOnly = true
	if err := stored.loadKeys(ctx, keys...); err != nil {
		return nil, err
	}
	lockingFields := []string{"name", "schema", "owner", "rowSecurity", "type"}
	for _, e := range entries {
		maps.DeleteFunc(e.Definition, func(name string, _ json.RawMessage) bool { return !slices.Contains(lockingFields, name) })
		relation, o := stored.objects[description.ObjectKey{Class: description.ClassRelation, OID: e.OID}], stored.objects[e.Key()]
		if relation != nil && (o == nil || e.Mode == description.ModeDrop || !containsFields(o.fields, e.Definition)) {
			storeOIDs = append(storeOIDs, relation.storeOID)
		}
	}
	return storeOIDs, nil
}
