package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// An audit reports a drop that fired no event trigger, but captured DDL can reuse the name before that. The primary's
// unique indexes then prove that the earlier holder of the name has lost it, so the store drops that holder first.
// If it was only renamed, the audit finds an unknown object.

// nameSpaces maps a class to the set of names within which its names are unique.
var nameSpaces = map[description.Class]description.Class{
	description.ClassRelation: description.ClassRelation, description.ClassIndex: description.ClassRelation, description.ClassType: description.ClassType, description.ClassSchema: description.ClassSchema, description.ClassExtension: description.ClassExtension,
	description.ClassFunction: description.ClassFunction, description.ClassOperator: description.ClassOperator, description.ClassCast: description.ClassCast, description.ClassPolicy: description.ClassPolicy, description.ClassStatistics: description.ClassStatistics,
	description.ClassCollation: description.ClassCollation, description.ClassDictionary: description.ClassDictionary, description.ClassConfiguration: description.ClassConfiguration,
}

func (o *object) hasTypeName() bool {
	return o.Class == description.ClassType || o.Class == description.ClassRelation && o.Kind != description.KindSequence
}

// dropDisplacedObjects precedes dropObjects. It finds the objects whose names the payload gives to others.
func (r *reconciler) dropDisplacedObjects(ctx context.Context) error {
	if r.payload.XID == 0 {
		return nil
	}
	var names []string
	var scopes []uint32
	var relationNames []objectName
	successors := map[objectName][]*object{}
	for _, o := range r.changed {
		if nameSpaces[o.Class] == "" || o.previous != nil && !o.isRenamed() {
			continue
		}
		name, err := r.getScopedName(ctx, o)
		if err != nil {
			return err
		}
		names, scopes, successors[name] = append(names, name.name), append(scopes, name.schema), append(successors[name], o)
		if nameSpaces[o.Class] == description.ClassRelation {
			relationNames = append(relationNames, name)
		}
	}
	if err := r.renameReplicaIndexes(ctx, relationNames); err != nil || len(names) == 0 {
		return err
	}
	holders, err := r.loadEach(ctx, "(SELECT DISTINCT * FROM unnest($1::text[], $2::oid[]) n(name, scope)) n", isNameHolderSQL, names, scopes)
	for _, holder := range holders {
		name, err := r.getScopedName(ctx, holder)
		for _, successor := range successors[name] {
			err = cmp.Or(err, r.displaceHolder(ctx, holder, successor))
		}
		if err != nil {
			return err
		}
	}
	return err
}

// getScopedName returns o's name with the schema in which that is unique, or with the table for a policy.
func (r *reconciler) getScopedName(ctx context.Context, o *object) (objectName, error) {
	switch o.Class {
	case description.ClassExtension:
		return objectName{name: o.Name}, nil
	case description.ClassPolicy:
		return objectName{o.Name, o.parent}, nil
	case description.ClassIndex:
		if table, err := r.find(ctx, description.ObjectKey{Class: description.ClassRelation, OID: o.parent}); table != nil || err != nil {
			return objectName{o.Name, cmp.Or(table, o).Schema}, err
		}
	}
	return objectName{o.Name, o.Schema}, nil
}

// isNameHolderSQL selects the descriptions for which getScopedName returns the outer query's name and scope.
const isNameHolderSQL = `sub = 0 AND definition ->> 'name' = name AND scope::text = CASE class
		WHEN 'extension' THEN '0' WHEN 'policy' THEN parent::text
		WHEN 'index' THEN (SELECT definition ->> 'schema' FROM slipstream.object t WHERE class = 'relation' AND oid = object.parent AND sub = 0)
		ELSE coalesce(definition ->> 'schema', '0') END`

// displaceHolder takes two objects with the same scoped name.
func (r *reconciler) displaceHolder(ctx context.Context, holder, successor *object) error {
	if holder.isDropped || holder.received != nil || !r.payload.Includes(holder.writer) {
		return nil
	}
	if isConflict, err := r.hasNameConflict(ctx, holder, successor); !isConflict {
		return err
	}
	if holder.Class == description.ClassIndex {
		return r.releaseIndexName(ctx, holder)
	}
	return r.markDroppedWithDependents(ctx, holder)
}

func (r *reconciler) hasNameConflict(ctx context.Context, holder, successor *object) (bool, error) {
	switch {
	case nameSpaces[holder.Class] != nameSpaces[successor.Class]:
		return holder.hasTypeName() && successor.hasTypeName(), nil
	case holder.Class == description.ClassCast:
		return holder.Type.ID == successor.Type.ID && holder.Target.ID == successor.Target.ID, nil
	case holder.Class == description.ClassFunction, holder.Class == description.ClassOperator:
		oid, err := r.resolveSignature(ctx, successor)
		return oid != 0 && oid == holder.storeOID, err
	}
	return true, nil
}

// resolveSignature returns the store's function or operator with o's signature, or 0. It also returns 0
// if a name in the signature can mean another object on the store.
func (r *reconciler) resolveSignature(ctx context.Context, o *object) (oid uint32, err error) {
	hasOtherName := func(key description.ObjectKey, name objectName) bool {
		bound := r.objects[key]
		return bound != nil && (bound.previous == nil || name != objectName{bound.previous.Name, bound.previous.Schema})
	}
	if slices.ContainsFunc(o.Bindings, func(b description.Binding) bool {
		return hasOtherName(description.ObjectKey{Class: description.ClassSchema, OID: b.Schema}, objectName{name: b.SchemaName}) ||
			b.IsType && hasOtherName(b.ObjectKey, objectName{b.Name, b.Schema})
	}) {
		return 0, nil
	}
	_, err = r.attempt(ctx, func() (err error) {
		oid, err = pgclient.QueryValue[uint32](ctx, r.conn, "SELECT coalesce("+choose(o.Class == description.ClassFunction, "to_regprocedure", "to_regoperator")+"($1)::oid, 0)", o.Signature)
		return err
	})
	return oid, err
}

// releaseIndexName renames the index, which can be the key of a table that still exists.
func (r *reconciler) releaseIndexName(ctx context.Context, index *object) error {
	table, err := r.findCreated(ctx, description.ClassRelation, index.parent)
	if table == nil {
		return err
	}
	existing, err := r.loadIndexes(ctx, table.storeOID)
	actual, exists := existing[index.Name]
	name := fmt.Sprint("slipstream_displaced_", index.OID)
	index.Name, index.previous.Name, index.fields["name"], index.dirty = name, name, strconv.AppendQuote(nil, name), true
	if !exists {
		return err
	}
	r.touchTable(table.OID)
	return r.renameIndex(ctx, actual.OID, name)
}

// listDependentsSQL lists the objects that DROP CASCADE of the object $2 of the catalog $1 removes. A view goes with its rule.
const listDependentsSQL = `
WITH RECURSIVE dependent(catalog, oid) AS (
	SELECT $1::text::regclass::oid, $2::oid
	UNION SELECT d.* FROM dependent, LATERAL (
		SELECT classid, objid FROM pg_depend WHERE refclassid = catalog AND refobjid = oid AND objsubid = 0
		UNION ALL SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = oid AND deptype = 'i' AND catalog = 'pg_rewrite'::regclass) d)
SELECT catalog::regclass::text, array_agg(oid) FROM dependent GROUP BY catalog`

func (r *reconciler) markDroppedWithDependents(ctx context.Context, holder *object) error {
	r.markDropped(holder)
	if holder.storeOID == 0 || systemCatalogs[holder.Class].table == "" {
		return nil
	}
	type catalogObjects struct {
		Catalog string
		OIDs    []uint32
	}
	groups, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[catalogObjects], listDependentsSQL, systemCatalogs[holder.Class].table, holder.storeOID)
	for _, group := range groups {
		dependents, err := r.load(ctx, "store_oid = ANY ($1)", group.OIDs)
		if err != nil {
			return err
		}
		for _, o := range dependents {
			if systemCatalogs[o.Class].table != group.Catalog {
				continue
			} else if o.received != nil {
				return newUncapturedError(holder.ObjectKey, holder.Name, "changed")
			}
			r.markDropped(o)
		}
	}
	return err
}

// retryFailedLinks follows the drops of an audit. A partition that it reports as gone can have had the bounds of a newer one.
func (r *reconciler) retryFailedLinks(ctx context.Context) error {
	if len(r.dropped) == 0 || !slices.ContainsFunc(r.payload.Entries, func(e description.Entry) bool { return e.Class == description.ClassInventory }) {
		return nil
	}
	links, err := r.load(ctx, "class = 'link' AND error <> ''")
	r.changed = append(r.changed, links...)
	return err
}
