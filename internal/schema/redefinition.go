package schema

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// listTypeUsersSQL returns the relations $2, and those whose columns contain one of the types $1 or a row of $2, at any depth.
const listTypeUsersSQL = `
WITH RECURSIVE containing(oid) AS (
	SELECT store_oid FROM slipstream.object WHERE class = 'type' AND oid = ANY ($1)
	UNION SELECT reltype FROM slipstream.object o JOIN pg_class c ON c.oid = store_oid WHERE class = 'relation' AND o.oid = ANY ($2)
	UNION SELECT CASE classid WHEN 'pg_type'::regclass THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END
	FROM containing c JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = c.oid
	WHERE classid = 'pg_type'::regclass OR classid = 'pg_class'::regclass AND objsubid > 0)
SELECT id FROM slipstream.table_state WHERE store_oid = ANY (ARRAY(SELECT typrelid FROM containing JOIN pg_type USING (oid)))
UNION SELECT unnest($2::oid[])`

// ListRedefinedTables returns the tables whose row changes cannot be moved from after the schema change in encoded to
// before it: it creates or empties them, or changes their columns, their key or the meaning of their values. A row that fails
// a constraint which the change lifts, such as a partition's bounds, does not count. It reads only committed descriptions, and locks none.
func ListRedefinedTables(ctx context.Context, store *pgx.Conn, encoded []byte) ([]change.TableID, error) {
	var tables []change.TableID
	var compared []*entry
	// Apply reports a payload that is invalid, if its transaction commits.
	if parsed, err := parsePayload(encoded); err == nil {
		for index := range parsed.Entries {
			switch e := &parsed.Entries[index]; e.Class {
			case classRewrite, classEmpty, classBusy:
				tables = append(tables, change.TableID(e.OID))
			case classColumn, classReplication, classLabel:
				compared = append(compared, e)
			default:
			}
		}
	}
	relations, enums, err := findRedefinedParents(ctx, store, compared)
	if err == nil && len(relations)+len(enums) > 0 {
		var users []change.TableID
		users, err = queryRows(ctx, store, pgx.RowTo[change.TableID], listTypeUsersSQL, enums, relations)
		tables = append(tables, users...)
	}
	if err != nil {
		return nil, fmt.Errorf("list the tables that a schema change redefines: %w", err)
	}
	return tables, nil
}

// findRedefinedParents compares entries of columns, of replication and of enum labels with the stored descriptions.
func findRedefinedParents(ctx context.Context, store *pgx.Conn, entries []*entry) (relations, enums []uint32, _ error) {
	if len(entries) == 0 {
		return nil, nil, nil
	}
	oids := make([]uint32, len(entries))
	for index, e := range entries {
		oids[index] = e.OID
	}
	objects, err := queryRows(ctx, store, scanObject, selectObjectsSQL+"class IN ('column', 'replication', 'label') AND oid = ANY ($1)", slices.Compact(oids))
	if err != nil {
		return nil, nil, err
	}
	stored := make(map[objectKey]*object, len(objects))
	for _, o := range objects {
		stored[o.objectKey] = o
	}
	for _, e := range entries {
		switch o := stored[e.key()]; {
		case !isRedefinition(e, o):
		case e.Class != classLabel:
			relations = append(relations, e.OID)
		case o != nil: // A transaction cannot use a label that it adds to an existing enum.
			enums = append(enums, o.parent)
		}
	}
	return relations, enums, nil
}

// isRedefinition reports whether e changes how rows are written. stored is nil if the store has no description of its object.
func isRedefinition(e *entry, stored *object) bool {
	if stored == nil || e.Mode == modeDrop || e.Class == classReplication && e.Mode != modeObserve {
		return true
	}
	merged := maps.Clone(stored.fields)
	maps.Copy(merged, e.Definition)
	d, err := merged.decode()
	return err != nil || d.Name != stored.Name || !d.hasSameType(&stored.columnDefinition) || stored.NotNull && !d.NotNull ||
		d.Generated != stored.Generated || d.Generated != "" && d.DefaultOID != stored.DefaultOID ||
		!slices.Equal(d.Key, stored.Key) || d.Reason != stored.Reason
}
