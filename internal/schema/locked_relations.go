package schema

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// ListLockedRelations returns the store's OIDs of relations that ApplyAll is certain to lock exclusively for the schema changes in
// encoded: those that they drop or give another name or owner, and those of which they add, drop or alter a column. It reads only committed descriptions.
func ListLockedRelations(ctx context.Context, store *pgx.Conn, encoded [][]byte) (storeOIDs []uint32, _ error) {
	var entries []entry
	var keys []objectKey
	for _, next := range encoded {
		parsed, err := parsePayload(next)
		if err != nil {
			continue // ApplyAll reports it.
		}
		for _, e := range parsed.Entries {
			if (e.Class == classRelation || e.Class == classColumn) && (e.Mode == modeSet || e.Mode == modeDrop) {
				entries, keys = append(entries, e), append(keys, e.key(), objectKey{Class: classRelation, OID: e.OID})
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
		relation, o := stored.objects[objectKey{Class: classRelation, OID: e.OID}], stored.objects[e.key()]
		if relation != nil && (o == nil || e.Mode == modeDrop || !containsFields(o.fields, e.Definition)) {
			storeOIDs = append(storeOIDs, relation.storeOID)
		}
	}
	return storeOIDs, nil
}
