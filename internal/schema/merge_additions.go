package schema

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// additionRun joins consecutive payloads of one transaction that only create relations, only attach or only detach partitions, or only add columns, indexes or labels
// and change columnPropertyFields. A reconciliation reads all parts of its table, parent or enum, so one for each of those payloads would take quadratic time.
type additionRun struct {
	// joined has the snapshot of the first payload.
	joined *description.Payload
	// entryIndexes are those of joined.Entries.
	entryIndexes map[description.ObjectKey]int
	// typeWriters are the recent transactions that have changed the format of a type's values.
	typeWriters []uint64
	// columnTables is the result of listColumnTables for each payload that has columns.
	columnTables []uint32
	// isCreation is set if the first payload creates a relation. The run then concerns only new ones.
	isCreation bool
	// attachmentParent is the table to which the first payload attaches an existing partition, or 0. All others then do so too.
	attachmentParent uint32
}

// joinAdditions returns one payload with the effect of the first joinedCount of payloads, at least one, on the store's present state.
func joinAdditions(ctx context.Context, store *pgx.Conn, payloads []*description.Payload) (_ *description.Payload, joinedCount int, err error) {
	first := payloads[0]
	if joined, count := joinDrops(payloads); count > 1 {
		return joined, count, nil
	} else if joined, count = joinRewrites(payloads); count > 1 {
		return joined, count, nil
	}
	run := additionRun{joined: new(*first), entryIndexes: map[description.ObjectKey]int{}}
	if len(payloads) == 1 || !mayOnlyAdd(first) && !mayOnlyCreate(first) ||
		!mayOnlyAdd(payloads[1]) && !mayOnlyCreate(payloads[1]) && !onlyDrops(payloads[1], description.ClassIndex) {
		return first, 1, nil
	}
	run.joined.Entries = nil
	if run.typeWriters, err = pgclient.QueryRows(ctx, store, pgx.RowTo[uint64], `
		SELECT writer::text::bigint FROM slipstream.object WHERE class = 'label' AND writer <> creator AND writer >= $1::text::xid8
		UNION SELECT (definition -> 'typeWriter')::bigint FROM slipstream.object WHERE `+typeWriterSQL+" >= $1::text::bigint",
		strconv.FormatUint(first.GetOldestXID(), 10)); err != nil {
		return nil, 0, err
	}
	stored := newCatalog(store)
	for _, next := range payloads {
		var keys []description.ObjectKey
		for index := range next.Entries {
			keys = append(keys, next.Entries[index].Key())
		}
		if err := stored.loadKeys(ctx, keys...); err != nil {
			return nil, 0, err
		}
		if joinedCount == 0 {
			run.isCreation = run.createsRelations(next, stored)
			if link := run.findAttachment(next, stored); link != nil {
				run.attachmentParent = link.Parent
			}
		}
		if run.dropsOwnIndexes(next, stored) {
			for _, key := range keys {
				delete(run.entryIndexes, key)
			}
		} else if !run.canJoin(next, stored) {
			break
		} else if run.addEntries(next); run.columnTables == nil && !run.isCreation {
			run.columnTables = listColumnTables(next)
		}
		joinedCount++
	}
	run.joined.Entries = slices.DeleteFunc(run.joined.Entries, func(e description.Entry) bool { return !run.hasEntry(e.Key()) })
	return choose(joinedCount > 1, run.joined, first), max(joinedCount, 1), nil
}

// addedClasses are those of the objects that an additionRun creates.
var addedClasses = []description.Class{description.ClassColumn, description.ClassIndex, description.ClassLabel}

// mayOnlyAdd reports whether p has only the kinds of entry that ADD COLUMN, CREATE INDEX and ADD VALUE emit.
func mayOnlyAdd(p *description.Payload) bool {
	return !slices.ContainsFunc(p.Entries, func(e description.Entry) bool {
		isAllowed := e.Mode == description.ModeObserve || e.Class == description.ClassRelabel || e.Mode == description.ModeSet && (e.Class == description.ClassRelation || e.Class == description.ClassType || e.Class == description.ClassInheritance || slices.Contains(addedClasses, e.Class))
		return !isAllowed
	})
}

// mayOnlyCreate reports whether p has only the kinds of entry that CREATE TABLE, CREATE VIEW and CREATE SEQUENCE emit.
func mayOnlyCreate(p *description.Payload) bool {
	relations := map[uint32]bool{}
	for index := range p.Entries {
		if e := &p.Entries[index]; e.Class == description.ClassRelation && e.Mode == description.ModeSet {
			relations[e.OID] = slices.Contains([]string{`"r"`, `"p"`, `"v"`, `"S"`}, string(e.Definition["kind"])) && string(e.Definition["member"]) == "false"
		}
	}
	return len(relations) > 0 && !slices.ContainsFunc(p.Entries, func(e description.Entry) bool {
		isAllowed := e.Mode == description.ModeSet || e.Mode == description.ModeObserve || e.Class == description.ClassEmpty
		return !isAllowed || !relations[choose(e.Class == description.ClassInheritance, e.OID, getRelation(&e))]
	})
}

func (a *additionRun) hasEntry(key description.ObjectKey) bool {
	_, isJoined := a.entryIndexes[key]
	return isJoined
}

// createsRelations reports whether next describes only relations that neither the store nor the run has, and their parts.
func (a *additionRun) createsRelations(next *description.Payload, stored *catalog) bool {
	return mayOnlyCreate(next) && !slices.ContainsFunc(next.Entries, func(e description.Entry) bool { return a.hasEntry(e.Key()) || stored.objects[e.Key()] != nil })
}

// indexesOwnRelations reports whether next concerns only relations that the run describes, and has no other new entries than indexes.
func (a *additionRun) indexesOwnRelations(next *description.Payload) bool {
	return !slices.ContainsFunc(next.Entries, func(e description.Entry) bool {
		return !a.hasEntry(choose(e.Class == description.ClassIndex, description.ObjectKey{Class: description.ClassRelation, OID: e.Parent}, e.Key()))
	})
}

// findAttachment returns the entry of next that makes a stored table a partition, or nil.
func (a *additionRun) findAttachment(next *description.Payload, stored *catalog) *description.Entry {
	for index := range next.Entries {
		if e := &next.Entries[index]; e.Class == description.ClassInheritance && e.Mode == description.ModeSet && bytes.HasPrefix(e.Definition["bound"], []byte(`"`)) &&
			!a.hasEntry(e.Key()) && stored.objects[e.Key()] == nil && stored.objects[description.ObjectKey{Class: description.ClassRelation, OID: e.OID}] != nil {
			return e
		}
	}
	return nil
}

// onlyAttaches reports whether next attaches a partition to attachmentParent, and changes no other table.
func (a *additionRun) onlyAttaches(next *description.Payload, stored *catalog) bool {
	link := a.findAttachment(next, stored)
	return link != nil && link.Parent == a.attachmentParent && mayOnlyAdd(next) && !slices.ContainsFunc(next.Entries, func(e description.Entry) bool {
		isJoined, o := a.hasEntry(e.Key()), stored.objects[e.Key()]
		isAllowed := e.Class == description.ClassMembers || e.Key() == link.Key() || getRelation(&e) == link.OID && !isJoined || (isJoined || o != nil) && a.isNewOrUnchanged(&e, o)
		return !isAllowed
	})
}

func onlyObserves(p *description.Payload) bool {
	return !slices.ContainsFunc(p.Entries, func(e description.Entry) bool { return e.Mode != description.ModeObserve })
}

// dropsOwnIndexes reports whether next only drops indexes that the run would create.
func (a *additionRun) dropsOwnIndexes(next *description.Payload, stored *catalog) bool {
	return next.XID == a.joined.XID && onlyDrops(next, description.ClassIndex) && !slices.ContainsFunc(next.Entries, func(e description.Entry) bool {
		index, isJoined := a.entryIndexes[e.Key()]
		return !isJoined || a.joined.Entries[index].Mode != description.ModeSet || stored.objects[e.Key()] != nil
	})
}

// listColumnTables returns the sorted OIDs of the relations whose columns p describes.
func listColumnTables(p *description.Payload) (oids []uint32) {
	for index := range p.Entries {
		if e := &p.Entries[index]; e.Class == description.ClassColumn {
			oids = append(oids, e.OID)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

func (a *additionRun) canJoin(next *description.Payload, stored *catalog) bool {
	switch {
	case next.XID != a.joined.XID, slices.ContainsFunc(a.typeWriters, func(xid uint64) bool { return next.Includes(xid) != a.joined.Includes(xid) }):
		return false
	case a.attachmentParent != 0:
		return a.onlyAttaches(next, stored)
	case onlyObserves(next) && onlyObserves(a.joined): // DETACH PARTITION only lists the remaining children, so the last list suffices.
		return !slices.ContainsFunc(next.Entries, func(e description.Entry) bool {
			return e.Class != description.ClassMembers && !a.isNewOrUnchanged(&e, stored.objects[e.Key()])
		})
	case a.isCreation && a.createsRelations(next, stored):
		return true
	case a.isCreation && !a.indexesOwnRelations(next):
		return false
	}
	// A reconciliation adds all columns of one table, also to its children, before those of the next. That would reorder a child's columns.
	if tables := listColumnTables(next); tables != nil && a.columnTables != nil && !slices.Equal(tables, a.columnTables) {
		return false
	}
	// ADD VALUE emits ClassRelabel once it has renumbered the labels. That entry lists the enum's users, which must not change within the run.
	isRelabel := func(e description.Entry) bool { return e.Class == description.ClassRelabel }
	mayAddUser := func(e description.Entry) bool {
		return !isRelabel(e) && e.Class != description.ClassLabel && e.Class != description.ClassType
	}
	hasEntry := func(matches func(description.Entry) bool) bool {
		return slices.ContainsFunc(next.Entries, matches) || slices.ContainsFunc(a.joined.Entries, matches)
	}
	if hasEntry(isRelabel) && hasEntry(mayAddUser) {
		return false
	}
	return mayOnlyAdd(next) && !slices.ContainsFunc(next.Entries, func(e description.Entry) bool {
		o := stored.objects[e.Key()]
		return !a.isNewOrUnchanged(&e, o) && !a.changesOnlyColumnProperties(&e, o)
	})
}

// columnPropertyFields are the fields of an ordinary column that affect neither its rows nor other objects, so only their last values matter.
var columnPropertyFields = []string{"default", "defaultOID", "defaultVersion", "bindings", "notNull", "statisticsTarget", "options", "storage"}

// changesOnlyColumnProperties reports whether e changes only the columnPropertyFields of a column. stored is as for isNewOrUnchanged.
func (a *additionRun) changesOnlyColumnProperties(e *description.Entry, stored *object) bool {
	if a.isCreation || e.Class != description.ClassColumn || e.Mode != description.ModeSet || string(e.Definition["generated"]) != `""` {
		return false
	}
	column := stored
	if index, isJoined := a.entryIndexes[e.Key()]; isJoined {
		column = &object{fields: a.joined.Entries[index].Definition}
		storage, err := decodeStorage(column.fields["storage"])
		// The run keeps only the first entry's Earlier, so a later one must have no evidence for checkEarlierVersion.
		mayBeConverted := e.Earlier != nil && (e.Earlier.IsRewrittenSince || e.Earlier.IsConvertedSince(storage))
		if err != nil || mayBeConverted || a.joined.Entries[index].Mode != description.ModeSet {
			return false
		}
	}
	otherFields := maps.Clone(e.Definition)
	for _, name := range columnPropertyFields {
		delete(otherFields, name)
	}
	return column != nil && column.fields.Includes(otherFields)
}

// isNewOrUnchanged takes the object of e as it is stored before the run, or nil.
func (a *additionRun) isNewOrUnchanged(e *description.Entry, stored *object) bool {
	index, isJoined := a.entryIndexes[e.Key()]
	switch {
	case isConstraintList(e.Key()): // Only the last one matters.
		return true
	case isJoined && e.Class == description.ClassMembers:
		earlier := a.joined.Entries[index].Definition
		return bytes.Equal(earlier["parents"], e.Definition["parents"]) && bytes.Equal(earlier["children"], e.Definition["children"])
	case isJoined:
		return (e.Mode == description.ModeObserve || a.joined.Entries[index].Mode == e.Mode) && a.joined.Entries[index].Definition.Includes(e.Definition)
	case stored == nil:
		return e.Class == description.ClassMembers || e.Class == description.ClassRelabel || e.Mode == description.ModeSet && slices.Contains(addedClasses, e.Class)
	}
	// The equal text of a view can name other objects.
	return stored.fields.Includes(e.Definition) && stored.Kind != description.KindView && stored.Kind != description.KindMaterializedView
}

func (a *additionRun) addEntries(next *description.Payload) {
	for _, e := range next.Entries {
		e.Origin = next
		if index, isJoined := a.entryIndexes[e.Key()]; isJoined {
			a.joined.Entries[index].Definition = mergeFields(a.joined.Entries[index].Definition, e.Definition)
			a.joined.Entries[index].Origin = next
		} else {
			a.entryIndexes[e.Key()] = len(a.joined.Entries)
			a.joined.Entries = append(a.joined.Entries, e)
		}
	}
}
