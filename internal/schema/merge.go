package schema

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/schema/description"
)

// merge folds the entries into the catalog, and notes what has to be reconciled.
func (r *reconciler) merge(ctx context.Context, entries []description.Entry) error {
	if err := r.loadDescribed(ctx, entries); err != nil {
		return err
	}
	if err := r.keepLoadedHostRules(entries); err != nil {
		return err
	}
	if err := r.decodeEntries(entries); err != nil {
		return err
	}
	if err := r.findCompleteMemberLists(ctx, entries); err != nil {
		return err
	}
	for _, isDrop := range []bool{true, false} {
		for index := range entries {
			e := &entries[index]
			if (e.Mode == description.ModeDrop) != isDrop {
				continue
			}
			if err := r.mergeEntry(ctx, e); err != nil {
				return fmt.Errorf("%s %s: %w", e.Mode, e.Key(), err)
			}
			if e.Mode != description.ModeEvent {
				e.Definition, e.Merged = nil, nil // A seed's entries are hundreds of megabytes.
			}
		}
	}
	r.adoptReplacedIndexes()
	if err := r.dropReplacedChecks(ctx); err != nil {
		return err
	}
	if err := r.recordDrops(ctx); err != nil {
		return err
	}
	return r.retireMissingRoles(ctx, entries)
}

// loadDescribed loads the entries' objects, and the relations that they belong to, with one query.
func (r *reconciler) loadDescribed(ctx context.Context, entries []description.Entry) error {
	keys := make([]description.ObjectKey, 0, len(entries))
	for index := range entries {
		switch e := &entries[index]; {
		case e.Class == description.ClassMembers:
			keys = append(keys, description.ObjectKey{Class: description.ClassRelation, OID: e.OID})
		case e.Mode != description.ModeEvent:
			keys = append(keys, e.Key())
		}
	}
	return r.loadKeys(ctx, keys...)
}

// decodeEntries does the most expensive part of mergeEntry in parallel, for the first entry of each stored object.
func (r *reconciler) decodeEntries(entries []description.Entry) error {
	var firstEntries []*description.Entry
	isListed := map[*object]bool{}
	for index := range entries {
		if entries[index].Class == description.ClassAudit { // It can change any object.
			break
		}
		if o := r.objects[entries[index].Key()]; o != nil && !isListed[o] && entries[index].Mode != description.ModeDrop {
			firstEntries, isListed[o] = append(firstEntries, &entries[index]), true
		}
	}
	return runInParallel(len(firstEntries), func(index int) (err error) {
		e := firstEntries[index]
		e.Merged, err = r.objects[e.Key()].decodeMerged(e.Definition)
		return err
	})
}

// decodeMerged returns o's definition with the added fields. The result is &o.definition if it has them already.
func (o *object) decodeMerged(added description.Fields) (*description.Definition, error) {
	if o.fields.Includes(added) {
		return &o.Definition, nil
	}
	merged, err := mergeFields(o.fields, added).Decode()
	return &merged, err
}

func (r *reconciler) mergeEntry(ctx context.Context, e *description.Entry) error {
	switch {
	case e.Class == description.ClassRelabel:
		r.relabels = append(r.relabels, e)
		return nil
	case e.Class == description.ClassAudit:
		return r.checkAudit(ctx, e)
	case e.Class == description.ClassInventory:
		return r.checkInventory(ctx, e)
	case e.Class == description.ClassSeed:
		return r.recordSeedSnapshot(ctx, e)
	case e.Class == description.ClassUncaptured, e.Class == description.ClassCaptured:
		return r.recordUncapturedCommit(ctx, e)
	case e.Class == description.ClassLoaded:
		return nil
	case e.Mode == description.ModeEvent:
		table := r.touchTable(e.OID)
		table.isRewritten = table.isRewritten || e.Class == description.ClassRewrite || e.Class == description.ClassLoad
		table.isEmpty = table.isEmpty || e.Class == description.ClassEmpty
		table.isBusy = table.isBusy || e.Class == description.ClassCopyRequired
		table.isAbsent = table.isAbsent || e.Class == description.ClassAbsent
		return nil
	case e.Class == description.ClassMembers:
		return r.pruneMembers(ctx, e)
	}
	o, err := r.find(ctx, e.Key())
	if err != nil {
		return err
	}
	if e.Mode == description.ModeDrop {
		if e.Class == description.ClassIndex {
			o, err = r.findDroppedIndex(ctx, e, o)
		}
		if o != nil {
			r.markDropped(o)
		}
		if e.Class == description.ClassInheritance && e.Definition["isConcurrent"] != nil {
			r.concurrentDetaches = append(r.concurrentDetaches, o)
		}
		if err == nil && e.Class == description.ClassFunction {
			if o, err = r.find(ctx, description.ObjectKey{Class: description.ClassBuiltin, OID: e.OID}); o != nil {
				o.isDropped = true
			}
		}
		return err
	}
	if o == nil {
		if e.Mode == description.ModePatch || e.Mode == description.ModeRefresh || r.objects[e.Key()] != nil {
			return nil
		}
		if e.IsUnlocked && e.Class == description.ClassIndex {
			if isReplacement, err := r.replacesPrunedIndex(e); !isReplacement {
				return err
			}
		}
		o = &object{ObjectKey: e.Key(), parent: e.Parent, fields: description.Fields{}, creator: r.payload.XID}
		r.add(o)
	}
	isWritten := e.Mode == description.ModeSet || e.Mode == description.ModePatch
	if version := e.Definition["defaultVersion"]; e.IsRepeated && o.IsChecked && version != nil && o.fields["defaultVersion"] == nil {
		e.Definition, e.Merged = description.Fields{"defaultVersion": version}, nil // An earlier release has described the rest.
	} else if e.IsRepeated && o.IsChecked && !o.isIncompleteAggregate() && o.Class != description.ClassIndex {
		return nil
	}
	if !isWritten && !r.payload.Includes(o.writer) {
		return nil
	}
	if e.Earlier != nil && o.previous != nil {
		if err := r.checkEarlierVersion(o, e.Earlier, e.Definition["storage"]); err != nil {
			return err
		}
	}
	if err := cmp.Or(r.checkClearedMissingValue(ctx, o, e.Definition["storage"]), r.omitUncomparedConstants(ctx, o, e)); err != nil {
		return err
	}
	merged := e.Merged
	if merged == nil {
		if merged, err = o.decodeMerged(e.Definition); err != nil {
			return err
		}
	}
	if merged == &o.Definition && r.isReconciled(o, e) {
		return nil
	}
	isChanged := o.previous == nil || !reflect.DeepEqual(&o.Definition, merged)
	if version := e.Definition["version"]; o.Class == description.ClassReplication && bytes.HasPrefix(version, []byte(`"`)) && !bytes.Equal(version, o.fields["version"]) {
		o.dirty, o.writer = true, max(r.payload.XID, e.Writer) // The table has moved from a staging publication, which only audits notice.
	}
	o.Definition = *merged
	maps.Copy(o.fields, e.Definition)
	if !isChanged && (!isWritten || o.Class == description.ClassRole) {
		return nil
	}
	if o.dirty = true; !e.IsRepeated {
		o.writer = max(r.payload.XID, e.Writer)
	}
	if o.received == nil {
		o.received = choose(o.previous == nil, o.fields, description.Fields{}) // A seed would otherwise hold each field twice.
		r.changed = append(r.changed, o)
	}
	maps.Copy(o.received, e.Definition)
	if o.Class == description.ClassColumn && o.previous != nil && o.previous.Type.ID == pgtype.XMLOID && o.Type.ID != pgtype.XMLOID {
		r.touchTable(o.OID).isRewritten = true // The new type shows the declarations that pgoutput has not sent.
	}
	if !r.isSeeding && o.previous == nil && o.MissingValue != "" && (o.Type.ID == pgtype.XMLOID || o.Type.ID == pgtype.XMLArrayOID) {
		r.touchTable(o.OID).isRewritten = true // The text of MissingValue lacks a declaration.
	}
	if o.Class == description.ClassReplication && isWritten {
		table := r.touchTable(o.OID)
		table.isRepublished, table.isRefreshedConcurrently = true, e.IsConcurrentRefresh
	}
	return nil
}

// isReconciled reports whether an earlier payload of this transaction has done all that an unchanged description of o in e asks for. A command
// can describe again what the transaction's earlier ones have written, which would take quadratic time.
func (r *reconciler) isReconciled(o *object, e *description.Entry) bool {
	if o.previous == nil || o.failure != "" || o.Member || o.writer == 0 || o.writer != r.payload.XID {
		return false
	}
	if e.Mode == description.ModePatch && e.Definition["privileges"] != nil {
		return true
	}
	switch o.Class {
	case description.ClassRelation:
		return o.Kind != description.KindView && o.Kind != description.KindMaterializedView
	case description.ClassColumn, description.ClassInheritance, description.ClassIndex, description.ClassLabel:
		return true
	default:
		return false
	}
}

func (r *reconciler) markDropped(o *object) {
	o.isDropped = true
	r.dropped = append(r.dropped, o)
}

// unlistedMembersSQL selects the stored members of the table $1 that are not among its indexes and children $2, or its parents $3.
const unlistedMembersSQL = `parent = $1 AND class IN ('index', 'link', 'statistics') AND oid NOT IN (SELECT unnest($2::oid[]))
	OR class = 'link' AND oid = $1 AND parent <> ALL (coalesce($3::oid[], '{}'))`

// pruneMembers drops a table's indexes and links that the primary no longer lists, unless they
// were created by a transaction that the list's snapshot does not include.
func (r *reconciler) pruneMembers(ctx context.Context, e *description.Entry) error {
	if table := r.objects[description.ObjectKey{Class: description.ClassRelation, OID: e.OID}]; r.isSeeding || table != nil && table.previous == nil {
		return nil // No member has been stored.
	} else if table != nil {
		r.clearOutdatedIndexes(table)
	}
	members, err := e.Definition.Decode()
	if err != nil || r.batch.isCompleteList[e] {
		return err
	}
	unlisted, err := r.load(ctx, unlistedMembersSQL, e.OID, append(members.Indexes, members.Children...), members.Parents)
	if err != nil {
		return err
	}
	for _, o := range unlisted {
		if cmp.Or(e.Origin, r.payload).Includes(o.writer) {
			r.markDropped(o)
		}
	}
	return nil
}

// replacesPrunedIndex reports whether e describes an index that this change has pruned under the OID that it had before REINDEX CONCURRENTLY.
func (r *reconciler) replacesPrunedIndex(e *description.Entry) (bool, error) {
	observed, err := e.Definition.Decode()
	return err == nil && slices.ContainsFunc(r.dropped, func(old *object) bool {
		return old.Class == description.ClassIndex && old.parent == e.Parent && (old.Name == observed.Name || old.Body == observed.Body)
	}), err
}

// replacedIndexPattern matches the name that REINDEX CONCURRENTLY gives the old index. Its group is a prefix of the earlier name.
var replacedIndexPattern = regexp.MustCompile(`(?s)^(.+)_ccold\d*$`)

// findDroppedIndex takes the description with e's OID, or nil. REINDEX CONCURRENTLY changes an index's OID without
// a new description, and if it is interrupted, the old OID remains for an invalid index that the store does not have.
func (r *reconciler) findDroppedIndex(ctx context.Context, e *description.Entry, described *object) (*object, error) {
	dropped, err := e.Definition.Decode()
	if err != nil {
		return nil, err
	}
	if described != nil {
		match := replacedIndexPattern.FindStringSubmatch(dropped.Name)
		return choose(match != nil && described.Name != dropped.Name && strings.HasPrefix(described.Name, match[1]), nil, described), nil
	}
	indexes, err := r.load(ctx, `class = 'index' AND definition ->> 'name' = $1 AND EXISTS (
		SELECT FROM slipstream.object t WHERE t.class = 'relation' AND t.oid = object.parent AND t.definition ->> 'schema' = $2::oid::text)`,
		dropped.Name, dropped.Schema)
	if len(indexes) == 0 {
		return nil, err
	}
	return indexes[0], nil
}

// adoptReplacedIndexes keeps the store's index when the primary replaced it by an equal one with
// another OID, as REINDEX CONCURRENTLY and ALTER COLUMN TYPE do.
func (r *reconciler) adoptReplacedIndexes() {
	for _, needsSameName := range []bool{true, false} {
		r.dropped = slices.DeleteFunc(r.dropped, func(old *object) bool {
			if old.Class != description.ClassIndex {
				return false
			}
			for _, o := range r.children[childrenKey{old.parent, description.ClassIndex}] {
				if o.previous == nil && o.Body == old.Body && (o.Name == old.Name || !needsSameName) {
					o.previous = old.previous
					return true
				}
			}
			return false
		})
	}
}
