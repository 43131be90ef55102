package schema

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
)

// additionRun joins consecutive payloads of one transaction that only add columns, indexes or labels. A reconciliation
// reads all parts of its table or enum, so one for each of those payloads would take quadratic time.
type additionRun struct {
	// joined has the snapshot of the first payload.
	joined *payload
	// entryIndexes are those of joined.Entries.
	entryIndexes map[objectKey]int
	// typeWriters are the recent transactions that have changed the format of a type's values.
	typeWriters []uint64
	// columnTables is the result of listColumnTables for each payload that has columns.
	columnTables []uint32
}

// joinAdditions returns one payload with the effect of the first joinedCount of payloads, at least one, on the store's present state.
func joinAdditions(ctx context.Context, store *pgx.Conn, payloads []*payload) (_ *payload, joinedCount int, err error) {
	first := payloads[0]
	if len(payloads) == 1 || !first.mayOnlyAdd() || !payloads[1].mayOnlyAdd() {
		return first, 1, nil
	}
	run := additionRun{joined: new(*first), entryIndexes: map[objectKey]int{}}
	run.joined.Entries = nil
	if run.typeWriters, err = queryRows(ctx, store, pgx.RowTo[uint64], `
		SELECT writer::text::bigint FROM slipstream.object WHERE class = 'label' AND writer <> creator AND writer >= $1::text::xid8
		UNION SELECT (definition -> 'typeWriter')::bigint FROM slipstream.object WHERE `+typeWriterSQL+" >= $1::text::bigint",
		strconv.FormatUint(first.getOldestXID(), 10)); err != nil {
		return nil, 0, err
	}
	stored := newCatalog(store)
	for _, next := range payloads {
		var keys []objectKey
		for index := range next.Entries {
			keys = append(keys, next.Entries[index].key())
		}
		if err := stored.loadKeys(ctx, keys...); err != nil {
			return nil, 0, err
		} else if !run.canJoin(next, stored) {
			break
		}
		if run.addEntries(next.Entries); run.columnTables == nil {
			run.columnTables = next.listColumnTables()
		}
		joinedCount++
	}
	return choose(joinedCount > 1, run.joined, first), max(joinedCount, 1), nil
}

// addedClasses are those of the objects that an additionRun creates.
var addedClasses = []class{classColumn, classIndex, classLabel}

// mayOnlyAdd reports whether p has only the kinds of entry that ADD COLUMN, CREATE INDEX and ADD VALUE emit.
func (p *payload) mayOnlyAdd() bool {
	return !slices.ContainsFunc(p.Entries, func(e entry) bool {
		isAllowed := e.Mode == modeObserve || e.Class == classRelabel || e.Mode == modeSet && (e.Class == classRelation || e.Class == classType || slices.Contains(addedClasses, e.Class))
		return !isAllowed
	})
}

// listColumnTables returns the sorted OIDs of the relations whose columns p describes.
func (p *payload) listColumnTables() (oids []uint32) {
	for index := range p.Entries {
		if e := &p.Entries[index]; e.Class == classColumn {
			oids = append(oids, e.OID)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

func (a *additionRun) canJoin(next *payload, stored *catalog) bool {
	// A reconciliation adds all columns of one table, also to its children, before those of the next. That would reorder a child's columns.
	if tables := next.listColumnTables(); tables != nil && a.columnTables != nil && !slices.Equal(tables, a.columnTables) {
		return false
	}
	// ADD VALUE emits classRelabel once it has renumbered the labels. That entry lists the enum's users, which must not change within the run.
	isRelabel := func(e entry) bool { return e.Class == classRelabel }
	mayAddUser := func(e entry) bool { return !isRelabel(e) && e.Class != classLabel && e.Class != classType }
	hasEntry := func(matches func(entry) bool) bool {
		return slices.ContainsFunc(next.Entries, matches) || slices.ContainsFunc(a.joined.Entries, matches)
	}
	if hasEntry(isRelabel) && hasEntry(mayAddUser) {
		return false
	}
	return next.XID == a.joined.XID && next.mayOnlyAdd() &&
		!slices.ContainsFunc(a.typeWriters, func(xid uint64) bool { return next.includes(xid) != a.joined.includes(xid) }) &&
		!slices.ContainsFunc(next.Entries, func(e entry) bool { return !a.isNewOrUnchanged(&e, stored.objects[e.key()]) })
}

// isNewOrUnchanged takes the object of e as it is stored before the run, or nil.
func (a *additionRun) isNewOrUnchanged(e *entry, stored *object) bool {
	index, isJoined := a.entryIndexes[e.key()]
	switch {
	case isJoined && e.Class == classMembers:
		earlier := a.joined.Entries[index].Definition
		return bytes.Equal(earlier["parents"], e.Definition["parents"]) && bytes.Equal(earlier["children"], e.Definition["children"])
	case isJoined:
		return a.joined.Entries[index].Mode == e.Mode && a.joined.Entries[index].Definition.includes(e.Definition)
	case stored == nil:
		return e.Class == classMembers || e.Class == classRelabel || e.Mode == modeSet && slices.Contains(addedClasses, e.Class)
	}
	// The equal text of a view can name other objects.
	return stored.fields.includes(e.Definition) && stored.Kind != kindView && stored.Kind != kindMaterializedView
}

func (a *additionRun) addEntries(entries []entry) {
	for _, e := range entries {
		if index, isJoined := a.entryIndexes[e.key()]; isJoined {
			a.joined.Entries[index].Definition = mergeFields(a.joined.Entries[index].Definition, e.Definition)
		} else {
			a.entryIndexes[e.key()] = len(a.joined.Entries)
			a.joined.Entries = append(a.joined.Entries, e)
		}
	}
}
