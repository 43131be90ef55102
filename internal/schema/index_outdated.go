package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// PostgreSQL lets DDL change what an index has computed, and leaves the REINDEX to its user. Replicas do not follow that command, which is
// routine and has no event before version 17. The store discards such an index with the change itself, and builds it again.

// indexedFunction is a user's function that an index calls, with the digest of what the names in its body resolve to.
type indexedFunction struct {
	OID    uint32
	Digest []byte
}

func (s session) listIndexedFunctions(ctx context.Context) ([]indexedFunction, error) {
	return pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[indexedFunction],
		"SELECT function_oid, sha256(textsend(slipstream.parse_function_calls(function_oid))) FROM slipstream.list_indexed_functions()")
}

// recordIndexedFunctions precedes the payload's changes, for listReboundFunctions.
func (r *reconciler) recordIndexedFunctions(ctx context.Context) (err error) {
	if !r.isSeeding && r.canChangeResolution() {
		r.indexedFunctions, err = r.listIndexedFunctions(ctx)
	}
	return err
}

// canChangeResolution reports whether the payload can change what a name in a pure function resolves to.
func (r *reconciler) canChangeResolution() bool {
	return slices.ContainsFunc(slices.Concat(r.changed, r.dropped), func(o *object) bool {
		return slices.Contains(resolvedClasses, o.Class) && !o.hasOnlyNewPrivileges() || o.Class == description.ClassLabel && o.previous != nil
	})
}

// listReboundFunctions returns the indexed functions in which a name resolves to another object than before the payload.
func (r *reconciler) listReboundFunctions(ctx context.Context) (oids []uint32, _ error) {
	if !r.canChangeResolution() {
		return nil, nil
	}
	functions, err := r.listIndexedFunctions(ctx)
	for _, function := range functions {
		if !slices.ContainsFunc(r.indexedFunctions, func(earlier indexedFunction) bool {
			return earlier.OID == function.OID && slices.Equal(earlier.Digest, function.Digest)
		}) {
			oids = append(oids, function.OID)
		}
	}
	return oids, err
}

// discardTextSearchIndexes follows a change of the store's dictionaries or configurations storeOIDs.
func (r *reconciler) discardTextSearchIndexes(ctx context.Context, storeOIDs ...uint32) error {
	if err := r.endIndexBuilds(ctx, indexBuilder); err != nil {
		return err
	}
	return r.discardIndexes(ctx, `
		SELECT unnest(indexes) FROM slipstream.add_text_search_users($1) objects, (
			SELECT concat(indexprs, indpred), ARRAY[indexrelid] FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
			UNION ALL SELECT slipstream.parse_function_calls(function_oid), indexes FROM slipstream.list_indexed_functions() OFFSET 0) e(tree, indexes)
		WHERE slipstream.uses_text_search(tree, objects)`, storeOIDs)
}

// followRowTypeChanges invalidates what depends on the attributes of the row types that the payload changes.
func (r *reconciler) followRowTypeChanges(ctx context.Context) error {
	changes, err := r.listRowTypeChanges(ctx)
	var storeOIDs []uint32
	for relation := range changes {
		storeOIDs = append(storeOIDs, relation.storeOID)
	}
	var isUnused map[uint32]bool
	if len(changes) > 0 && err == nil {
		isUnused, err = r.findUnusedRowTypes(ctx, storeOIDs)
	}
	for relation, kind := range changes {
		if isUnused[relation.storeOID] && relation.Kind != description.KindComposite {
			if kind >= attributeAdded {
				r.recordTypeChange(relation)
			}
			continue
		}
		users, err := r.findTypeUsers(ctx, description.ClassRelation, relation.OID)
		if err == nil && kind >= attributeAdded {
			err = r.checkUnawaitedUsers(ctx, relation, users)
		}
		if err == nil && (len(users.relations) > 1 || relation.Kind == description.KindComposite) { // A table's own lock has ended the builds on it.
			err = cmp.Or(r.endIndexBuilds(ctx, indexBuilder), r.copyRowTypeUsers(ctx, users), r.reviseRowTypeUsers(ctx, relation, users))
		}
		if err = cmp.Or(err, r.discardRowTypeIndexes(ctx, users, kind)); err != nil {
			return err
		}
	}
	return err
}

// reviseRowTypeUsers has apply load the type modifiers again that it checks inside the values of relation's row type.
func (r *reconciler) reviseRowTypeUsers(ctx context.Context, relation *object, users typeUsers) error {
	ids, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[change.TableID],
		"UPDATE slipstream.table_state SET revision = revision + 1 WHERE id = ANY ($1) AND id <> $2 RETURNING id", users.relations, relation.OID)
	r.revisedTables = append(r.revisedTables, ids...)
	return err
}

func (r *reconciler) discardRowTypeIndexes(ctx context.Context, users typeUsers, kind rowTypeChange) error {
	return r.discardIndexes(ctx, "SELECT slipstream.list_row_type_indexes($1, $2)", users.typeOIDs, kind == attributeRemoved)
}

// discardIndexes takes a query for the OIDs of outdated indexes, which reconcileTables or RunMaintenance then build again.
// A table is copied if apply finds its rows through one of them. The row index of a keyless table tolerates all such changes.
func (r *reconciler) discardIndexes(ctx context.Context, query string, arguments ...any) error {
	type outdatedIndex struct {
		OID, TableID       uint32
		IsLookup, IsShadow bool
	}
	indexes, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[outdatedIndex], `
		SELECT oid, coalesce((SELECT id FROM slipstream.table_state WHERE store_oid = (SELECT indrelid FROM pg_index WHERE indexrelid = oid)), 0),
			slipstream.is_lookup_index(oid), relnamespace = '`+shadowSchema+`'::regnamespace
		FROM pg_class WHERE oid = ANY (ARRAY(`+query+`))
			AND relname <> '`+RowIndexPrefix+"' || (SELECT indrelid FROM pg_index WHERE indexrelid = oid)", arguments...)
	for _, index := range indexes {
		table, err := r.findCreated(ctx, description.ClassRelation, index.TableID)
		switch {
		case err == nil && index.IsShadow: // Its stream still writes it, but does not install it.
			err = r.exec(ctx, "UPDATE pg_index SET indisvalid = false WHERE indexrelid = %d", index.OID)
		case table == nil:
		case index.IsLookup:
			r.touchTable(table.OID).hasOutdatedValues = true
		default:
			r.touchTable(table.OID)
			err = cmp.Or(r.excludeReaders(ctx, table), r.discardIndex(ctx, change.TableID(table.OID), index.OID))
		}
		if err != nil {
			return err
		}
	}
	return err
}
