package schema

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// ListLockedRelations returns the store's OIDs of relations that ApplyAll is certain to lock exclusively for the schema changes in
// encoded: those that they drop or give another name or owner, those of which they change a column or a policy, and those of listRestructuredSQL.
// It reads only committed descriptions.
func ListLockedRelations(ctx context.Context, store *pgx.Conn, encoded [][]byte) (storeOIDs []uint32, _ error) {
	var entries []description.Entry
	var keys []description.ObjectKey
	var restructured restructuredTables
	for _, next := range encoded {
		parsed, err := description.ParsePayload(next)
		if err != nil {
			continue // ApplyAll reports it.
		}
		for _, e := range parsed.Entries {
			restructured.addEntry(&e)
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
	others, err := pgclient.QueryRows(ctx, store, pgx.RowTo[uint32], listRestructuredSQL,
		restructured.rewritten, restructured.droppedPolicies, restructured.dropped, restructured.extended, restructured.listed, restructured.children)
	return append(storeOIDs, others...), err
}

// restructuredTables has the parameters of listRestructuredSQL, as OIDs of the primary.
type restructuredTables struct {
	// rewritten tables get new files or a changed policy.
	rewritten, droppedPolicies, dropped []uint32
	// extended tables get a child. listed tables have no children but children.
	extended, listed, children []uint32
}

// listRestructuredSQL selects the rewritten tables, those of the dropped policies, the parents of dropped tables,
// the default partitions of the extended ones, and both tables of each link that has been removed.
const listRestructuredSQL = `
WITH link AS NOT MATERIALIZED (SELECT oid, parent, definition FROM slipstream.object WHERE class = 'link')
SELECT store_oid FROM slipstream.table_state WHERE id = ANY ($1::oid[] || ARRAY(
	SELECT parent FROM slipstream.object WHERE class = 'policy' AND oid = ANY ($2)
	UNION ALL SELECT parent FROM link WHERE oid = ANY ($3) AND definition ->> 'bound' <> ''
	UNION ALL SELECT oid FROM link WHERE parent = ANY ($4) AND definition ->> 'bound' = 'DEFAULT'
	UNION ALL SELECT unnest(ARRAY[oid, parent]) FROM link WHERE parent = ANY ($5) AND oid NOT IN (SELECT unnest($6::oid[]))))`

func (t *restructuredTables) addEntry(e *description.Entry) {
	switch isDrop := e.Mode == description.ModeDrop; {
	case e.Class == description.ClassRewrite, e.Class == description.ClassLoad, e.Class == description.ClassEmpty:
		t.rewritten = append(t.rewritten, e.OID)
	case e.Class == description.ClassPolicy && isDrop:
		t.droppedPolicies = append(t.droppedPolicies, e.OID)
	case e.Class == description.ClassPolicy && e.Mode == description.ModeSet:
		t.rewritten = append(t.rewritten, e.Parent)
	case e.Class == description.ClassRelation && isDrop:
		t.dropped = append(t.dropped, e.OID)
	case e.Class == description.ClassInheritance && e.Mode == description.ModeSet:
		t.extended = append(t.extended, e.Parent)
	case e.Class == description.ClassMembers:
		if members, err := e.Definition.Decode(); err == nil { // ApplyAll reports the error.
			t.listed, t.children = append(t.listed, e.OID), append(t.children, members.Children...)
		}
	}
}
