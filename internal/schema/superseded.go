package schema

import (
	"context"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"
)

// maxTransientPayloads bounds the search for the drop of a relation.
const maxTransientPayloads = 32

// countSupersededPayloads returns the number of leading payloads without which the others lead from the store's present state to the same one.
func countSupersededPayloads(ctx context.Context, store *pgx.Conn, payloads []*payload) (int, error) {
	// A refresh has one payload, or three with those of its load.
	for _, count := range []int{1, 3} {
		if len(payloads) >= 2*count && isRepeatedRefresh(payloads[:count], payloads[count:2*count]) {
			return count, nil
		}
	}
	if len(payloads) > 1 && isRepeatedIndexRename(payloads[0], payloads[1]) {
		return 1, nil
	}
	return countTransientPayloads(ctx, store, payloads[:min(len(payloads), maxTransientPayloads)])
}

// isRepeatedRefresh reports whether first only requests a copy of one relation, and second has the same entries.
func isRepeatedRefresh(first, second []*payload) bool {
	entries := first[len(first)/2].Entries
	index := slices.IndexFunc(entries, func(e entry) bool { return e.Class == classReplication && e.Mode == modePatch })
	return index >= 0 && slices.EqualFunc(first, second, func(a, b *payload) bool {
		return a.XID == b.XID && a.describesOnly([]uint32{entries[index].OID}) && reflect.DeepEqual(a.Entries, b.Entries)
	})
}

// isRepeatedIndexRename reports whether first writes only the name of an index, and second has entries of the same kinds for the same objects.
func isRepeatedIndexRename(first, second *payload) bool {
	return first.XID == second.XID && !first.onlyObserves() && slices.EqualFunc(first.Entries, second.Entries, func(a, b entry) bool {
		isRename := a.Mode == modePatch && a.Class == classIndex && len(a.Definition) == 1 && a.Definition["name"] != nil && b.Definition["name"] != nil
		return a.key() == b.key() && a.Mode == b.Mode && (isRename || a.Mode == modeObserve)
	})
}

// countTransientPayloads returns the number of leading payloads that only create, alter and finally drop the same relations, or zero.
func countTransientPayloads(ctx context.Context, store *pgx.Conn, payloads []*payload) (int, error) {
	var created []uint32
	for index, next := range payloads {
		var droppedKeys []objectKey
		for _, e := range next.Entries {
			if e.Mode == modeDrop {
				droppedKeys = append(droppedKeys, e.key())
			} else if e.Mode == modeSet && e.Class == classRelation && string(e.Definition["isPreexisting"]) == "false" {
				created = append(created, e.OID)
			} else if e.Class == classLoad && index == 0 && len(next.Entries) == 1 { // The load of CREATE TABLE AS precedes its description.
				created = append(created, e.OID)
			}
		}
		if len(droppedKeys) == 0 && next.describesOnly(created) {
			continue
		}
		survives := func(oid uint32) bool { return !slices.Contains(droppedKeys, objectKey{Class: classRelation, OID: oid}) }
		if len(created) == 0 || len(droppedKeys) < len(next.Entries) || slices.ContainsFunc(created, survives) || slices.ContainsFunc(droppedKeys, func(key objectKey) bool {
			return key.Class != classRelation && key.Class != classType && key.Class != classIndex
		}) {
			return 0, nil
		}
		stored := newCatalog(store)
		if err := stored.loadKeys(ctx, droppedKeys...); err != nil || len(stored.objects) > 0 {
			return 0, err
		}
		return index + 1, nil
	}
	return 0, nil
}

// describesOnly reports whether p drops nothing and concerns no object but the relations, their columns and their indexes.
func (p *payload) describesOnly(relations []uint32) bool {
	return !slices.ContainsFunc(p.Entries, func(e entry) bool { return e.Mode == modeDrop || !slices.Contains(relations, e.getRelation()) })
}

// getRelation returns the OID of the relation that e describes, or whose rows, column, index or foreign keys it does. Otherwise it returns 0.
func (e *entry) getRelation() uint32 {
	switch e.Class {
	case classRelation, classColumn, classMembers, classReplication, classLoad, classLoaded, classEmpty, classRewrite:
		return e.OID
	case classIndex:
		return e.Parent
	case classComment:
		return choose(e.Sub == foreignKeysSub, e.OID, 0)
	default:
		return 0
	}
}
