package schema

import (
	"context"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema/description"
)

// maxTransientPayloads bounds the search for the drop of a relation.
const maxTransientPayloads = 32

// countSupersededPayloads returns the number of leading payloads without which the others lead from the store's present state to the same one.
func countSupersededPayloads(ctx context.Context, store *pgx.Conn, payloads []*description.Payload) (int, error) {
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
func isRepeatedRefresh(first, second []*description.Payload) bool {
	entries := first[len(first)/2].Entries
	index := slices.IndexFunc(entries, func(e description.Entry) bool {
		return e.Class == description.ClassReplication && e.Mode == description.ModePatch
	})
	return index >= 0 && slices.EqualFunc(first, second, func(a, b *description.Payload) bool {
		return a.XID == b.XID && describesOnly(a, []uint32{entries[index].OID}) && reflect.DeepEqual(a.Entries, b.Entries)
	})
}

// isRepeatedIndexRename reports whether first writes only the name of an index, and second has entries of the same kinds for the same objects.
func isRepeatedIndexRename(first, second *description.Payload) bool {
	return first.XID == second.XID && !onlyObserves(first) && slices.EqualFunc(first.Entries, second.Entries, func(a, b description.Entry) bool {
		isRename := a.Mode == description.ModePatch && a.Class == description.ClassIndex && len(a.Definition) == 1 && a.Definition["name"] != nil && b.Definition["name"] != nil
		return a.Key() == b.Key() && a.Mode == b.Mode && (isRename || a.Mode == description.ModeObserve)
	})
}

// countTransientPayloads returns the number of leading payloads that only create, alter and finally drop the same relations, or zero.
func countTransientPayloads(ctx context.Context, store *pgx.Conn, payloads []*description.Payload) (int, error) {
	var created []uint32
	for index, next := range payloads {
		var droppedKeys []description.ObjectKey
		for _, e := range next.Entries {
			if e.Mode == description.ModeDrop {
				droppedKeys = append(droppedKeys, e.Key())
			} else if e.Mode == description.ModeSet && e.Class == description.ClassRelation && string(e.Definition["isPreexisting"]) == "false" {
				created = append(created, e.OID)
			} else if e.Class == description.ClassLoad && index == 0 && len(next.Entries) == 1 { // The load of CREATE TABLE AS precedes its description.
				created = append(created, e.OID)
			}
		}
		if len(droppedKeys) == 0 && describesOnly(next, created) {
			continue
		}
		survives := func(oid uint32) bool {
			return !slices.Contains(droppedKeys, description.ObjectKey{Class: description.ClassRelation, OID: oid})
		}
		if len(created) == 0 || len(droppedKeys) < len(next.Entries) || slices.ContainsFunc(created, survives) || slices.ContainsFunc(droppedKeys, func(key description.ObjectKey) bool {
			return key.Class != description.ClassRelation && key.Class != description.ClassType && key.Class != description.ClassIndex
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
func describesOnly(p *description.Payload, relations []uint32) bool {
	return !slices.ContainsFunc(p.Entries, func(e description.Entry) bool {
		return e.Mode == description.ModeDrop || !slices.Contains(relations, getRelation(&e))
	})
}

// getRelation returns the OID of the relation that e describes, or whose rows, column, index or constraints it does. Otherwise it returns 0.
func getRelation(e *description.Entry) uint32 {
	switch e.Class {
	case description.ClassRelation, description.ClassColumn, description.ClassMembers, description.ClassReplication, description.ClassLoad, description.ClassLoaded, description.ClassEmpty, description.ClassRewrite:
		return e.OID
	case description.ClassIndex:
		return e.Parent
	case description.ClassComment:
		return choose(e.Sub == constraintListSub, e.OID, 0)
	default:
		return 0
	}
}
