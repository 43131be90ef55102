package schema

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// Preview has what the schema changes of an open transaction have said about its tables so far. It is immutable, and nil before the first one.
type Preview struct {
	earlier *Preview
	// tables are those that the latest schema change describes, and rowTypes the relations whose row types it uses.
	tables   map[uint32]*tableDraft
	rowTypes []uint32
	// described has the Name of each label, and the Parameters of each text search object, that the latest schema change describes.
	described map[description.ObjectKey]string
	// hasRedefinedTypes is set from the first change.TypesRedefined on.
	hasRedefinedTypes bool
}

// tableDraft is the difference between a table's stored descriptions and those that a transaction sees.
type tableDraft struct {
	// entries are those of columns, indexes and replication. Each is the sum of the transaction's entries for its object.
	entries map[description.ObjectKey]description.Entry
	// loadColumns belong to the latest entry of ClassLoad.
	loadColumns []description.LoadColumn
	// hasReplacedCollation is set once a column has lost a user's collation, under which other values can be equal.
	hasReplacedCollation bool
}

func (p *Preview) findDraft(oid uint32) *tableDraft {
	for ; p != nil; p = p.earlier {
		if draft := p.tables[oid]; draft != nil {
			return draft
		}
	}
	return &tableDraft{entries: map[description.ObjectKey]description.Entry{}}
}

// hasEntry reports whether e describes a column or an index as the transaction's earlier schema changes have.
func (p *Preview) hasEntry(e description.Entry) bool {
	if e.Class != description.ClassColumn && e.Class != description.ClassIndex {
		return false
	}
	earlier, isFound := p.findDraft(e.Parent).entries[e.Key()]
	return isFound && earlier.Mode == e.Mode && earlier.Definition.Includes(e.Definition)
}

func (p *Preview) editDraft(oid uint32) *tableDraft {
	if p.tables[oid] == nil {
		earlier := p.findDraft(oid)
		p.tables[oid] = &tableDraft{maps.Clone(earlier.entries), earlier.loadColumns, earlier.hasReplacedCollation}
	}
	return p.tables[oid]
}

func (p *Preview) usesRowType(relation uint32) bool {
	for ; p != nil; p = p.earlier {
		if slices.Contains(p.rowTypes, relation) {
			return true
		}
	}
	return false
}

// changesEarlierValue records an entry's element of described, and reports whether the transaction's previous one differs.
func (p *Preview) changesEarlierValue(key description.ObjectKey, value string) bool {
	p.described[key] = value
	for earlier := p.earlier; earlier != nil; earlier = earlier.earlier {
		if earlierValue, isFound := earlier.described[key]; isFound {
			return earlierValue != value
		}
	}
	return false
}

// mergeFields returns earlier with the fields of later.
func mergeFields(earlier, later description.Fields) description.Fields {
	merged := description.Fields{}
	maps.Copy(merged, earlier)
	maps.Copy(merged, later)
	return merged
}

// Extend returns the preview after the schema change in encoded, and that change's effects in their order.
// It reads only committed descriptions, and locks none.
func (p *Preview) Extend(ctx context.Context, store *pgx.Conn, encoded []byte) (*Preview, []change.TableEffect, error) {
	parsed, parseErr := description.ParsePayload(encoded)
	if parseErr != nil {
		parsed = &description.Payload{} // Apply reports the error, if the transaction commits.
	}
	b := previewBuilder{stored: newCatalog(store), Preview: &Preview{earlier: p, tables: map[uint32]*tableDraft{}, described: map[description.ObjectKey]string{}}}
	b.stored.isReadOnly = true
	if err := b.addEntries(ctx, parsed.Entries); err != nil {
		return nil, nil, fmt.Errorf("find the tables that a schema change redefines: %w", err)
	}
	if b.hasRedefinedTypes {
		b.effects = append(b.effects, change.TableEffect{Kind: change.TypesRedefined})
	}
	b.hasRedefinedTypes = b.hasRedefinedTypes || p != nil && p.hasRedefinedTypes
	return b.Preview, b.effects, nil
}

// previewBuilder adds one schema change to a Preview.
type previewBuilder struct {
	*Preview
	stored  *catalog
	effects []change.TableEffect
	// alteredRelations have other columns, and alteredEnums other labels.
	alteredRelations, alteredEnums []uint32
	altersTextSearch               bool
}

func (b *previewBuilder) addEffect(kind change.EffectKind, oid uint32) {
	b.effects = append(b.effects, change.TableEffect{Kind: kind, Table: change.TableID(oid)})
}

func (b *previewBuilder) addEntries(ctx context.Context, entries []description.Entry) error {
	comparedClasses := []description.Class{description.ClassColumn, description.ClassReplication, description.ClassLabel, description.ClassDictionary, description.ClassConfiguration, description.ClassExtension}
	entries = slices.DeleteFunc(entries, b.earlier.hasEntry)
	var oids []uint32
	for index := range entries {
		if slices.Contains(comparedClasses, entries[index].Class) {
			oids = append(oids, entries[index].OID)
		}
	}
	if len(oids) > 0 {
		if _, err := b.stored.load(ctx, "class = ANY ($1) AND oid = ANY ($2)", comparedClasses, slices.Compact(oids)); err != nil {
			return err
		}
	}
	for index := range entries {
		if err := b.addEntry(ctx, &entries[index]); err != nil {
			return err
		}
	}
	if err := b.addTextSearchUsers(ctx); err != nil {
		return err
	}
	return b.addTypeUsers(ctx)
}

// addTextSearchUsers redefines the tables whose generated columns name a dictionary or a configuration, so that no row passes its change.
func (b *previewBuilder) addTextSearchUsers(ctx context.Context) error {
	if !b.altersTextSearch {
		return nil
	}
	// pg_get_expr would lock the tables.
	users, err := pgclient.QueryRows(ctx, b.stored.conn, pgx.RowTo[uint32], "SELECT DISTINCT id FROM "+storedExpressionsSQL+` JOIN slipstream.table_state ON store_oid = adrelid
		WHERE adbin::text ~ format(':consttype (%s|%s) ', 'regconfig'::regtype::oid, 'regdictionary'::regtype::oid)`)
	for _, oid := range users {
		b.addEffect(change.TableRedefined, oid)
	}
	return err
}

func (b *previewBuilder) addEntry(ctx context.Context, e *description.Entry) error {
	described, err := e.Definition.Decode()
	if described.Type.Class == description.ClassRelation {
		b.rowTypes = append(b.rowTypes, described.Type.OID)
	}
	switch stored := b.stored.objects[e.Key()]; e.Class {
	case description.ClassRewrite, description.ClassCopyRequired:
		b.addEffect(change.TableRedefined, e.OID)
	case description.ClassRelation:
		if e.Mode == description.ModeDrop {
			b.addEffect(change.TableDropped, e.OID)
		}
	case description.ClassEmpty:
		b.addEffect(change.TableEmptied, e.OID)
	case description.ClassLoad:
		b.editDraft(e.OID).loadColumns = described.LoadColumns
		b.effects = append(b.effects, change.TableEffect{Kind: change.LoadBegun, Table: change.TableID(e.OID),
			HasCheckedRowTypes: slices.ContainsFunc(described.LoadColumns, func(column description.LoadColumn) bool { return column.RowTypeDigest != 0 })})
	case description.ClassLoaded:
		return b.endLoad(ctx, e.OID)
	case description.ClassIndex:
		if e.Parent != 0 { // A dropped index stays in the draft, because a job often creates it again after its load.
			b.editDraft(e.Parent).entries[e.Key()] = *e
		}
	case description.ClassColumn, description.ClassReplication:
		return b.addTablePart(e, stored)
	case description.ClassLabel: // A transaction cannot use a label that it adds to an existing enum.
		if b.changesEarlierValue(e.Key(), described.Name) || stored != nil && stored.Name != described.Name {
			b.alteredEnums = append(b.alteredEnums, e.Parent)
		}
	case description.ClassDictionary, description.ClassConfiguration, description.ClassExtension, description.ClassBuiltin: // Indexes and generated columns can evaluate them.
		isTextSearch := e.Class == description.ClassDictionary || e.Class == description.ClassConfiguration
		isAltered := b.changesEarlierValue(e.Key(), described.Parameters) || stored != nil || isTextSearch && e.OID < change.FirstUserOID
		b.hasRedefinedTypes = b.hasRedefinedTypes || isAltered || e.Class == description.ClassBuiltin
		b.altersTextSearch = b.altersTextSearch || isTextSearch && (stored != nil || described.Member)
	default:
	}
	return err
}

func (b *previewBuilder) addTablePart(e *description.Entry, stored *object) error {
	draft, sum := b.editDraft(e.OID), *e
	earlierFields := draft.entries[e.Key()].Definition
	if e.Mode == description.ModeDrop && earlierFields == nil && stored == nil {
		return nil
	}
	sum.Definition = mergeFields(earlierFields, e.Definition)
	if draft.entries[e.Key()] = sum; stored != nil {
		earlierFields = mergeFields(stored.fields, earlierFields)
	}
	before, err := earlierFields.Decode()
	if err != nil {
		return err
	}
	after, err := mergeFields(earlierFields, e.Definition).Decode()
	draft.hasReplacedCollation = draft.hasReplacedCollation || before.Collation.ID >= change.FirstUserOID && after.Collation.ID != before.Collation.ID
	if earlierFields == nil || e.Mode == description.ModeDrop || e.Class == description.ClassReplication && e.Mode != description.ModeObserve || changesRows(&before, &after) {
		if b.addEffect(change.TableRedefined, e.OID); e.Class == description.ClassColumn {
			b.alteredRelations = append(b.alteredRelations, e.OID)
		}
	}
	return err
}

// changesRows compares two definitions of a column, or of a table's replication.
func changesRows(before, after *description.Definition) bool {
	return after.Name != before.Name || !after.HasSameType(&before.ColumnDefinition) || before.NotNull && !after.NotNull ||
		after.Generated != before.Generated || after.Generated != "" && after.DefaultOID != before.DefaultOID ||
		!slices.Equal(after.Key, before.Key) || after.Reason != before.Reason
}

// listTypeUsersSQL has a row for each relation, domain or range that contains one of the types $1 or a row of $2, at any depth. It is zero unless that is a table.
const listTypeUsersSQL = `
WITH RECURSIVE containing(oid, is_user) AS (
	SELECT store_oid, false FROM slipstream.object WHERE class = 'type' AND oid = ANY ($1)
	UNION SELECT reltype, false FROM slipstream.object o JOIN pg_class c ON c.oid = store_oid WHERE class = 'relation' AND o.oid = ANY ($2)
	UNION SELECT CASE classid WHEN 'pg_type'::regclass THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END, objsubid > 0
	FROM containing c JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = c.oid
	WHERE classid = 'pg_type'::regclass OR classid = 'pg_class'::regclass AND objsubid > 0)
SELECT coalesce((SELECT id FROM slipstream.table_state WHERE store_oid = typrelid), 0) FROM containing JOIN pg_type USING (oid)
WHERE is_user OR typtype IN ('d', 'r')`

// addTypeUsers redefines the tables whose values have another format or meaning.
func (b *previewBuilder) addTypeUsers(ctx context.Context) error {
	relations := slices.Compact(b.alteredRelations)
	if len(relations)+len(b.alteredEnums) == 0 {
		return nil
	}
	users, err := pgclient.QueryRows(ctx, b.stored.conn, pgx.RowTo[uint32], listTypeUsersSQL, b.alteredEnums, relations)
	b.hasRedefinedTypes = b.hasRedefinedTypes || len(users)+len(b.alteredEnums) > 0 || slices.ContainsFunc(relations, b.usesRowType)
	for _, oid := range users {
		if oid != 0 {
			b.addEffect(change.TableRedefined, oid)
		}
	}
	return err
}

func (b *previewBuilder) endLoad(ctx context.Context, oid uint32) error {
	table, err := b.predictTable(ctx, b.stored, oid)
	if err != nil {
		return err
	}
	effect := change.TableEffect{Kind: change.LoadEnded, Table: change.TableID(oid)}
	if b.findDraft(oid).hasReplacedCollation { // The shadow table can have the earlier one, so it must not find rows by their key.
		table.key = nil
	}
	sent := slices.DeleteFunc(table.columns, func(column *object) bool { return column.isDropped || column.Generated != "" })
	for _, number := range table.key {
		effect.Key = append(effect.Key, slices.IndexFunc(sent, func(column *object) bool { return column.Sub == number }))
	}
	b.effects = append(b.effects, effect)
	return nil
}

// predictedTable is a table as an open transaction has it.
type predictedTable struct {
	// columns are in the order of their numbers, and include those that the transaction has dropped.
	columns []*object
	// indexes are those that the transaction has described.
	indexes []*object
	key     []int64
}

func (p *Preview) predictTable(ctx context.Context, stored *catalog, oid uint32) (table predictedTable, _ error) {
	storedParts, err := stored.load(ctx, "class IN ('column', 'replication') AND oid = $1", oid)
	if err != nil {
		return table, err
	}
	parts := map[description.ObjectKey]object{}
	for _, o := range storedParts {
		parts[o.ObjectKey] = *o
	}
	for key, e := range p.findDraft(oid).entries {
		o := parts[key]
		o.ObjectKey, o.fields, o.isDropped = key, mergeFields(o.fields, e.Definition), e.Mode == description.ModeDrop
		if o.Definition, err = o.fields.Decode(); err != nil {
			return table, err
		}
		parts[key] = o
	}
	for _, key := range slices.SortedFunc(maps.Keys(parts), description.CompareKeys) {
		switch o := parts[key]; key.Class {
		case description.ClassColumn:
			table.columns = append(table.columns, &o)
		case description.ClassIndex:
			table.indexes = append(table.indexes, &o)
		default:
			table.key = o.Key
		}
	}
	return table, nil
}
