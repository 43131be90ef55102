package schema

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/pgclient"
)

// auditedRow is the definition of an entry in which capture/sql/primary_audit.sql describes a recently written catalog row.
type auditedRow struct {
	// Compared must be contained in the stored description. A difference needs a seed and no repair, because
	// the rows since the write may have been converted by the outdated definition.
	Compared fields
	// Copied replace the stored fields: the owner, the privileges and a column's storage.
	Copied fields
	// IsRequired is set if the store must have the object, provided that it has its parent.
	IsRequired bool
	// Creation, unless it is empty, has the entries that create the object.
	Creation []entry
	// IsVersionRequired is set if the description of a row of this age has the field "version".
	IsVersionRequired bool
}

// columnStorage reveals an ALTER COLUMN TYPE that has converted the values and kept the type. That command writes an equal
// pg_attribute row, gives the table a new file and rebuilds its indexes. VACUUM FULL, CLUSTER and TRUNCATE write that row only to change it.
type columnStorage struct {
	Xmin, File  uint32
	OtherFields string
	// Cmin tells apart the versions that one transaction has written. It is nil if the row has an xmax, because an update overwrites it.
	Cmin *uint32
	// TOAST and Default are the OIDs of the TOAST table and of the column's default, or 0. Of those commands, only a conversion replaces them.
	TOAST, Default uint32
	// Options is a hash of the fields that only DDL changes, or 0 if it is unknown.
	Options int32
	// IsRebuilt is set by an audit if the writer of the row, a later one, or one since the previous audit has also written those of the table's indexes.
	IsRebuilt bool
	// PrecedesRewrite is set if that writer has written the pg_class rows of the table and its indexes later.
	// A conversion clears atthasmissing before it rewrites the table, and the other commands afterwards.
	// It is nil if other transactions have replaced all those rows, and the primary has a pgoutput slot.
	PrecedesRewrite *bool
}

// minClusterCommandID is a lower bound of the command ID with which VACUUM FULL and CLUSTER clear a missing value.
// They have created, filled, swapped and dropped a transient table by then.
const minClusterCommandID = 4

func newUndescribedError(key objectKey, name, verb string) error {
	return fmt.Errorf("%w: %s %q was %s on the primary without an event trigger, as by a direct write to a catalog or under event_triggers = off",
		ErrReseed, key, name, verb)
}

// removeMatchingEntriesSQL returns the audit $1 without the entries whose fields all equal the stored ones. That is true
// of nearly all, and the store finds it out faster than checkRow.
const removeMatchingEntriesSQL = `
SELECT jsonb_build_object('isDeparsed', audit -> 'isDeparsed', 'entries', ARRAY(
	SELECT e FROM jsonb_array_elements(audit -> 'entries') e WHERE NOT coalesce((
		SELECT bool_and(CASE jsonb_typeof(value) WHEN 'object' THEN stored @> (value - '{isRebuilt,precedesRewrite}'::text[]
			- CASE e #> '{definition,copied,privileges}' WHEN 'null' THEN 'file' ELSE '' END) ELSE stored = value END)
		FROM slipstream.object, jsonb_each(e #> '{definition,compared}' || coalesce(nullif(e #> '{definition,copied}', 'null'), '{}')),
			LATERAL (SELECT coalesce(definition -> key, 'null')) s(stored)
		WHERE class = e ->> 'class' AND oid = (e -> 'oid')::bigint::oid AND sub = (e -> 'sub')::bigint), false)))::text
FROM CAST($1::text AS jsonb) audit`

// checkAudit takes an entry of classAudit.
func (r *reconciler) checkAudit(ctx context.Context, e *entry) error {
	state, err := readAuditState(ctx, r.conn)
	if err != nil || state.isSeededAfter(r.payload) {
		return err
	}
	var audit struct {
		// With IsDeparsed, Entries have the names that the text of an altered function or policy uses.
		Entries    []entry
		IsDeparsed bool
	}
	encoded, err := pgclient.QueryValue[[]byte](ctx, r.conn, removeMatchingEntriesSQL, string(e.Definition.encode()))
	if err = cmp.Or(err, decodeJSON(encoded, &audit)); err != nil {
		return err
	}
	if err := r.loadDescribed(ctx, audit.Entries); err != nil {
		return err
	}
	for index := range audit.Entries {
		if err := r.checkRow(ctx, state, &audit.Entries[index], audit.IsDeparsed); err != nil {
			return err
		}
	}
	return nil
}

func (r *reconciler) checkRow(ctx context.Context, state *auditState, e *entry, isDeparsed bool) error {
	var row auditedRow
	if err := decodeJSON(e.Definition.encode(), &row); err != nil {
		return err
	}
	if row.Compared == nil { // The entries of an event trigger have only fields to compare.
		row.Compared = e.Definition
	}
	o := r.objects[e.key()]
	if o == nil && row.IsRequired && !state.mayBeDroppedSince(r.payload, e.OID) {
		return r.checkUnknownRow(ctx, e, &row)
	} else if o == nil || !r.isAuditable(o) {
		return nil
	}
	switch isSame, err := r.matchesAudit(ctx, o, &row); {
	case err != nil:
		return err
	case !isSame && isDeparsed:
		return fmt.Errorf("%w: %s %q was altered while another transaction altered a function or policy that reads it", ErrReseed, o.objectKey, o.Name)
	case !isSame:
		return newUndescribedError(o.objectKey, o.Name, "changed")
	}
	if e.Earlier != nil { // The event trigger of a DETACH PARTITION has sent e.
		if err := r.checkEarlierVersion(o, e.Earlier); err != nil {
			return err
		}
		o.dirty, o.writer = true, r.payload.XID
	}
	if storage := row.Copied["storage"]; storage != nil {
		if err := r.checkStorage(o, storage); err != nil {
			return err
		}
	}
	r.checkRowWriter(o, row.Copied["rowWriter"])
	if row.Copied == nil {
		return nil
	}
	return r.mergeEntry(ctx, &entry{Mode: modeRefresh, Class: e.Class, OID: e.OID, Sub: e.Sub, Definition: row.Copied})
}

// isAuditable reports whether the audit has seen what o describes. A table that replicas refuse may or may not be published.
func (r *reconciler) isAuditable(o *object) bool {
	return r.payload.includes(o.writer) && o.Reason == ""
}

// checkUnknownRow returns ErrReseed unless the row has its Creation, is a dropped column,
// or belongs to an object that the store lacks or an extension has created.
func (r *reconciler) checkUnknownRow(ctx context.Context, e *entry, row *auditedRow) error {
	if len(row.Creation) > 0 {
		return r.merge(ctx, row.Creation)
	}
	observed, err := row.Compared.decode()
	if err != nil || e.Class == classColumn && observed.Type.ID == 0 {
		return err
	}
	parents := []uint32{e.Parent, choose(e.Class == classLink, e.OID, 0)}
	for _, oid := range slices.DeleteFunc(parents, func(oid uint32) bool { return oid == 0 }) {
		if parent, err := r.find(ctx, objectKey{Class: choose(e.Class == classLabel, classType, classRelation), OID: oid}); parent == nil || parent.Member {
			return err
		}
	}
	return newUndescribedError(e.key(), observed.Name, "created")
}

func (r *reconciler) matchesAudit(ctx context.Context, o *object, row *auditedRow) (bool, error) {
	// These are not stored. Source, a function's body, serves the descriptions that have no version.
	var derived struct {
		Source        string
		ColumnNumbers []int64
	}
	encoded := row.Compared.encode()
	if err := decodeJSON(encoded, &derived); err != nil {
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
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	return slices.EqualFunc(columns, derived.ColumnNumbers, func(column *object, number int64) bool { return column.Sub == number }), err
}

// containsFields compares the fields that both have, at any depth.
func containsFields(stored, observed fields) bool {
	for name := range observed {
		if stored[name] == nil || bytes.Equal(stored[name], observed[name]) {
			continue
		}
		// PostgreSQL has formatted both, so only objects can match with another text.
		var storedObject, observedObject fields
		if decodeJSON(stored[name], &storedObject) != nil || decodeJSON(observed[name], &observedObject) != nil || !containsFields(storedObject, observedObject) {
			return false
		}
	}
	return true
}

// checkStorage has the column's table copied if its values were converted.
func (r *reconciler) checkStorage(column *object, encoded json.RawMessage) error {
	var observed columnStorage
	stored, err := column.decodeStorage()
	if err = cmp.Or(err, json.Unmarshal(encoded, &observed)); err != nil {
		return err
	}
	column.dirty = column.dirty || observed.Xmin != stored.Xmin || observed.isFromLaterCommand(stored) || observed.File != stored.File
	if observed.isConvertedSince(stored, column.writer) {
		r.touchTable(column.OID).isRewritten = true
	}
	return nil
}

func (o *object) decodeStorage() (storage columnStorage, err error) {
	if encoded := o.fields["storage"]; encoded != nil {
		err = json.Unmarshal(encoded, &storage)
	}
	return storage, err
}

// isConvertedSince compares s with the description that the transaction writer has last changed. An earlier release's GRANT describes no storage.
func (s columnStorage) isConvertedSince(stored columnStorage, writer uint64) bool {
	if s.TOAST != 0 && s.TOAST == stored.TOAST || s.Default != 0 && s.Default == stored.Default {
		return false
	}
	hasNewParts := s.TOAST != 0 && stored.TOAST != 0 && s.TOAST != stored.TOAST || stored.Default != 0 && s.Default != stored.Default
	hasNewOptions := stored.Options != 0 && s.Options != 0 && s.Options != stored.Options
	hasMissingValue, parentCount, privilegesHash := s.splitOtherFields()
	hadMissingValue, storedParentCount, storedPrivilegesHash := stored.splitOtherFields()
	// A description without Options is from release 76adb19, whose File can precede any number of audited rewrites.
	mayBeFromReassign := stored.Options == 0 && stored.File != 0 && privilegesHash != storedPrivilegesHash
	isFromEarlierRelease := stored.Options == 0 || s.Options == 0
	mayBeFromDetach := isFromEarlierRelease && parentCount != storedParentCount // Its DETACH PARTITION describes no column.
	mayFollowRewrite := isFromEarlierRelease
	if s.PrecedesRewrite != nil {
		mayFollowRewrite = !*s.PrecedesRewrite
	}
	mayBeFromCluster := hadMissingValue && !hasMissingValue && mayFollowRewrite && !hasNewParts && !hasNewOptions && (s.Cmin == nil || *s.Cmin >= minClusterCommandID)
	isUnexplained := !mayBeFromDetach && !mayBeFromCluster && !mayBeFromReassign
	return s.IsRebuilt && s.File != stored.File && isUnexplained && (s.Xmin != stored.Xmin && s.Xmin != uint32(writer) || s.isFromLaterCommand(stored))
}

// splitOtherFields returns atthasmissing, attinhcount and the hash of attacl.
func (s columnStorage) splitOtherFields() (hasMissingValue bool, parentCount, privilegesHash string) {
	flag, rest, _ := strings.Cut(s.OtherFields, " ")
	parentCount, privilegesHash, _ = strings.Cut(rest, " ")
	return flag == "t", parentCount, privilegesHash
}

// isFromLaterCommand reports whether the transaction that wrote the stored version has replaced it with s.
func (s columnStorage) isFromLaterCommand(stored columnStorage) bool {
	return s.Xmin == stored.Xmin && s.Cmin != nil && stored.Cmin != nil && *s.Cmin > *stored.Cmin
}

// checkInventory takes an entry of classInventory, and drops the objects that it does not list.
func (r *reconciler) checkInventory(ctx context.Context, e *entry) error {
	var inventory struct {
		ListedClass class
		Keys        []int64
	}
	if err := decodeJSON(e.Definition.encode(), &inventory); err != nil {
		return err
	}
	if state, err := readAuditState(ctx, r.conn); err != nil || state.isSeededAfter(r.payload) {
		return err
	}
	unlisted, err := r.load(ctx, `class = $1 AND (oid, sub) IN (
		SELECT oid, sub FROM slipstream.object WHERE class = $1 AND oid >= 16384
		EXCEPT SELECT (key & 4294967295)::oid, key >> 32 & 4294967295 FROM unnest($2::bigint[]) key)`, inventory.ListedClass, inventory.Keys)
	if err != nil {
		return err
	}
	for _, o := range unlisted {
		switch {
		case !r.isAuditable(o):
		case o.Class == classLabel || o.Class == classReplication:
			parent, err := r.find(ctx, objectKey{Class: choose(o.Class == classLabel, classType, classRelation), OID: o.parent})
			if err != nil {
				return err
			} else if parent != nil {
				return newUndescribedError(parent.objectKey, parent.Name, choose(o.Class == classLabel, "changed", "unpublished"))
			}
		default:
			r.markDropped(o)
		}
	}
	return nil
}
