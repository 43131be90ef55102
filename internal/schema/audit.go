package schema

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// auditedRow is the definition of an entry in which capture/sql/primary_audit.sql describes a recently written catalog row.
type auditedRow struct {
	// Compared must be contained in the stored description. A difference needs a seed and no repair, because
	// the rows since the write may have been converted by the outdated definition.
	Compared description.Fields
	// Copied replace the stored fields: the owner, the privileges, a comment, a column's storage and the version of its default.
	Copied description.Fields
	// Deparsed replace them too, but only if Copied differ, because SQL text also changes with the names of other objects.
	Deparsed description.Fields
	// IsRequired is set if the store must have the object, provided that it has its parent.
	IsRequired bool
	// Creation, unless it is empty, has the entries that create the object.
	Creation []description.Entry
	// IsManaged is set if an extension can alter the relation without an event trigger. It is refused, so Creation also updates it.
	IsManaged bool
	// IsVersionRequired is set if the description of a row of this age has the field "version".
	IsVersionRequired bool
}

func newUncapturedError(key description.ObjectKey, name, verb string) error {
	return fmt.Errorf("%w: %s %q was %s on the primary without an event trigger, as by a direct write to a catalog or under event_triggers = off",
		description.ErrUncaptured, key, name, verb)
}

// removeMatchingEntriesSQL returns the audit $1 without the entries whose fields all equal the stored ones. That is true
// of nearly all, and the store finds it out faster than checkRow. It also removes the columns, indexes and publications of the tables $2.
const removeMatchingEntriesSQL = `
SELECT jsonb_build_object('isDeparsed', audit -> 'isDeparsed', 'entries', ARRAY(
	SELECT e FROM jsonb_array_elements(audit -> 'entries') e
	WHERE (e ->> 'class' NOT IN ('column', 'index', 'replication') OR (e -> 'parent')::bigint NOT IN (SELECT unnest($2::oid[])::bigint)) AND NOT coalesce((
		SELECT bool_and(CASE jsonb_typeof(value) WHEN 'object' THEN stored @> (value - '{isRebuilt,precedesRewrite}'::text[]
			- CASE e #> '{definition,copied,privileges}' WHEN 'null' THEN 'file' ELSE '' END) ELSE stored = value END)
		FROM slipstream.object, jsonb_each(e #> '{definition,compared}' || coalesce(nullif(e #> '{definition,copied}', 'null'), '{}')),
			LATERAL (SELECT coalesce(definition -> key, 'null')) s(stored)
		WHERE class = e ->> 'class' AND oid = (e -> 'oid')::bigint::oid AND sub = (e -> 'sub')::bigint), false)))::text
FROM CAST($1::text AS jsonb) audit`

// auditDifferences is the result of removeMatchingEntriesSQL.
type auditDifferences struct {
	// With IsDeparsed, Entries have the names that the text of an altered function or policy uses.
	Entries    []description.Entry
	IsDeparsed bool
}

// listAuditDifferences takes an entry of ClassAudit.
func listAuditDifferences(ctx context.Context, store *pgx.Conn, e *description.Entry, ignoredTables []uint32) (audit auditDifferences, _ error) {
	encoded, err := pgclient.QueryValue[[]byte](ctx, store, removeMatchingEntriesSQL, string(e.Definition.Encode()), ignoredTables)
	err = cmp.Or(err, description.DecodeJSON(encoded, &audit))
	return audit, err
}

// checkAudit takes an entry of ClassAudit.
func (r *reconciler) checkAudit(ctx context.Context, e *description.Entry) error {
	state, err := readAuditState(ctx, r.conn)
	if err != nil || state.isSeededAfter(r.payload) {
		return err
	}
	audit, err := listAuditDifferences(ctx, r.conn, e, nil)
	if err != nil {
		return err
	}
	if err := r.loadDescribed(ctx, audit.Entries); err != nil {
		return err
	}
	var createdOIDs []uint32
	for index := range audit.Entries {
		e := &audit.Entries[index]
		// A managed relation is refused, whatever uses it.
		canCreate := r.objects[e.Key()] == nil && e.Definition["creation"] != nil && string(e.Definition["isManaged"]) != "true"
		if err := r.checkRow(ctx, state, e, audit.IsDeparsed); err != nil {
			return err
		}
		if canCreate && r.objects[e.Key()] != nil {
			createdOIDs = append(createdOIDs, e.OID)
		}
	}
	return r.checkEarlierUses(ctx, createdOIDs)
}

func (r *reconciler) checkRow(ctx context.Context, state *auditState, e *description.Entry, isDeparsed bool) error {
	var row auditedRow
	if err := description.DecodeJSON(e.Definition.Encode(), &row); err != nil {
		return err
	}
	if row.Compared == nil { // The entries of an event trigger have only fields to compare.
		row.Compared = e.Definition
	}
	o := r.objects[e.Key()]
	isRepairable := e.Class == description.ClassIndex || e.Class == description.ClassComment
	if o == nil && (row.IsRequired || isRepairable) && !state.mayBeDroppedSince(r.payload, e.OID) {
		return r.checkUnknownRow(ctx, e, &row)
	} else if o == nil || o.isDropped || !r.isAuditable(o) {
		return nil
	} else if row.IsManaged {
		return r.merge(ctx, row.Creation)
	}
	switch isSame, err := r.matchesAudit(ctx, o, &row); {
	case err != nil:
		return err
	case !isSame && isDeparsed:
		return fmt.Errorf("%w: %s %q was altered while another transaction altered a function or policy that reads it", description.ErrDiverged, o.ObjectKey, o.Name)
	case !isSame && o.Class == description.ClassIndex:
		return r.markIndexesOutdated(ctx, o.parent)
	case !isSame:
		return newUncapturedError(o.ObjectKey, o.Name, "changed")
	}
	if e.Earlier != nil { // The event trigger of a DETACH PARTITION has sent e.
		if err := r.checkEarlierVersion(o, e.Earlier, row.Copied["storage"]); err != nil {
			return err
		}
		o.dirty, o.writer = true, r.payload.XID
	}
	if storage := row.Copied["storage"]; storage != nil {
		if err := cmp.Or(r.checkClearedMissingValue(ctx, o, storage), r.checkStorage(o, storage)); err != nil {
			return err
		}
	}
	r.checkRowWriter(o, row.Copied["rowWriter"])
	if row.Copied == nil {
		return nil
	}
	if !containsFields(o.fields, row.Copied) {
		maps.Copy(row.Copied, row.Deparsed)
	}
	return r.mergeEntry(ctx, &description.Entry{Mode: description.ModeRefresh, Class: e.Class, OID: e.OID, Sub: e.Sub, Definition: row.Copied})
}

// isAuditable reports whether the audit has seen what o describes. A table that replicas refuse may or may not be published.
func (r *reconciler) isAuditable(o *object) bool {
	return r.payload.Includes(o.writer) && o.Reason == ""
}

// checkUnknownRow returns ErrReseed unless the row has its Creation, is an index, a comment or a dropped column,
// or belongs to an object that the store lacks or an extension has created.
func (r *reconciler) checkUnknownRow(ctx context.Context, e *description.Entry, row *auditedRow) error {
	switch {
	case len(row.Creation) > 0:
		return r.merge(ctx, row.Creation)
	case e.Class == description.ClassIndex:
		return r.markIndexesOutdated(ctx, e.Parent)
	case e.Class == description.ClassComment:
		if relation, err := r.find(ctx, description.ObjectKey{Class: description.ClassRelation, OID: e.OID}); relation == nil {
			return err
		}
		e.Definition = row.Copied
		return r.mergeEntry(ctx, e)
	}
	observed, err := row.Compared.Decode()
	if err != nil || e.Class == description.ClassColumn && observed.Type.ID == 0 {
		return err
	}
	parents := []uint32{e.Parent, choose(e.Class == description.ClassInheritance, e.OID, 0)}
	parentClass := choose(e.Class == description.ClassLabel || e.Class == description.ClassCheck, description.ClassType, description.ClassRelation)
	for _, oid := range slices.DeleteFunc(parents, func(oid uint32) bool { return oid == 0 }) {
		if parent, err := r.find(ctx, description.ObjectKey{Class: parentClass, OID: oid}); parent == nil || parent.Member {
			return err
		}
	}
	return newUncapturedError(e.Key(), observed.Name, "created")
}

func (r *reconciler) matchesAudit(ctx context.Context, o *object, row *auditedRow) (bool, error) {
	// These are not stored. Source, a function's body, serves the descriptions that have no version.
	var derived struct {
		Source        string
		ColumnNumbers []int64
	}
	encoded := row.Compared.Encode()
	if err := description.DecodeJSON(encoded, &derived); err != nil {
		return false, err
	}
	// A seed takes the version from its snapshot, but Create can have a later body (ReadDescriptionEnd).
	hasOtherSource := !o.Member && !strings.Contains(o.Create, derived.Source)
	if o.fields["version"] == nil && (row.IsVersionRequired || hasOtherSource) || !containsFields(o.fields, row.Compared) {
		return false, nil
	}
	if derived.ColumnNumbers == nil {
		return true, nil
	}
	columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
	return slices.EqualFunc(columns, derived.ColumnNumbers, func(column *object, number int64) bool { return column.Sub == number }), err
}

// containsFields compares the fields that both have, at any depth.
func containsFields(stored, observed description.Fields) bool {
	for name := range observed {
		if stored[name] == nil || bytes.Equal(stored[name], observed[name]) {
			continue
		}
		// PostgreSQL has formatted both, so only objects can match with another text.
		var storedObject, observedObject description.Fields
		if description.DecodeJSON(stored[name], &storedObject) != nil || description.DecodeJSON(observed[name], &observedObject) != nil || !containsFields(storedObject, observedObject) {
			return false
		}
	}
	return true
}

// partClasses maps the names of inventories to their classes. A replica of release bbbd2b3 would drop the unlisted objects of a class's own name.
var partClasses = map[description.Class]description.Class{"indexes": description.ClassIndex, "comments": description.ClassComment}

// inventory is the definition of an entry of ClassInventory.
type inventory struct {
	ListedClass description.Class
	Keys        []int64
}

func (c *catalog) loadUnlisted(ctx context.Context, listed inventory) ([]*object, error) {
	// A removed comment keeps its description, and constraintListSub is no comment.
	return c.load(ctx, `class = $1 AND (oid, sub) IN (
		SELECT oid, sub FROM slipstream.object WHERE class = $1 AND oid >= 16384 AND sub >= 0 AND (class <> 'comment' OR definition ->> 'text' <> '')
		EXCEPT SELECT (key & 4294967295)::oid, key >> 32 & 4294967295 FROM unnest($2::bigint[]) key)`,
		cmp.Or(partClasses[listed.ListedClass], listed.ListedClass), listed.Keys)
}

// checkInventory takes an entry of ClassInventory, and drops the objects that it does not list.
func (r *reconciler) checkInventory(ctx context.Context, e *description.Entry) error {
	var listed inventory
	if err := description.DecodeJSON(e.Definition.Encode(), &listed); err != nil {
		return err
	}
	if state, err := readAuditState(ctx, r.conn); err != nil || state.isSeededAfter(r.payload) {
		return err
	}
	if listed.ListedClass == constraintListsClass {
		return r.checkConstraintLists(ctx, listed.Keys)
	}
	unlisted, err := r.loadUnlisted(ctx, listed)
	if err != nil {
		return err
	}
	for _, o := range unlisted {
		switch {
		case !r.isAuditable(o):
		case o.Class == description.ClassIndex: // REINDEX CONCURRENTLY changes the OID.
			err = r.markIndexesOutdated(ctx, o.parent)
		case o.Class == description.ClassComment:
			err = r.mergeEntry(ctx, &description.Entry{Mode: description.ModeRefresh, Class: o.Class, OID: o.OID, Sub: o.Sub,
				Definition: description.Fields{"text": []byte("null")}})
		case o.Class == description.ClassLabel || o.Class == description.ClassReplication:
			parent, err := r.find(ctx, description.ObjectKey{Class: choose(o.Class == description.ClassLabel, description.ClassType, description.ClassRelation), OID: o.parent})
			if err != nil {
				return err
			} else if parent != nil {
				return newUncapturedError(parent.ObjectKey, parent.Name, choose(o.Class == description.ClassLabel, "changed", "unpublished"))
			}
		default:
			r.markDropped(o)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
