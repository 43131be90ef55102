package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/sqltext"
)

// tableDefinition is the store's part of a rowset.Table.
type tableDefinition struct {
	id       change.TableID
	storeOID uint32
	name     string
	layout   change.Layout
	// revision is the sum of two counters of schema.Table.
	revision int64
	columns  []column
	key      []int // indexes into columns
	// hashedColumns are the indexes of those that the row index of a keyless table has.
	hashedColumns []int
	isShadow      bool
	// copyStatement is nil if a column travels as text.
	copyStatement *statement

	mutex      sync.Mutex
	statements map[statementKey]*rowStatement
}

// column is a row of listColumnsSQL.
type column struct {
	TableOID         uint32
	Name, QuotedName string
	Type             uint32
	TypeName         string
	// ElementType and ArrayType are those of the column's parameter. ElementType differs from Type
	// for a type that travels as text, and for an array, which travels as a domain over it
	// because an array cannot hold arrays. Both are zero until that domain exists.
	ElementType, ArrayType uint32
	IsBinary               bool
	// BaseType is Type without one level of domain, and zero under a nondeterministic collation.
	BaseType uint32
	// KeyOperator and KeyCollation are those of the unique index, for a column that is in one.
	KeyOperator, KeyCollation string
}

const listColumnsSQL = `
SELECT a.attrelid, a.attname::text, quote_ident(a.attname), a.atttypid, format_type(a.atttypid, -1),
	coalesce(element.oid, 0), coalesce(element.typarray, 0), t.typsend <> 0,
	CASE WHEN NOT coalesce(c.collisdeterministic, true) THEN 0::oid WHEN t.typtype = 'd' THEN t.typbasetype ELSE t.oid END,
	coalesce(key.operator, '='), coalesce(key.collate_clause, '')
FROM pg_attribute a
JOIN pg_type t ON t.oid = a.atttypid
LEFT JOIN pg_collation c ON c.oid = a.attcollation
LEFT JOIN pg_type element ON element.oid =
	CASE WHEN t.typsend = 0 THEN 'text'::regtype WHEN t.typarray <> 0 THEN t.oid::regtype
	ELSE (SELECT oid::regtype FROM pg_type WHERE typname = ('array_' || t.oid)::name AND typnamespace = 'slipstream'::regnamespace) END
LEFT JOIN LATERAL (
	SELECT format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname) AS operator,
		(SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation WHERE oid = i.indcollation[n] AND oid <> a.attcollation) AS collate_clause
	FROM pg_index i CROSS JOIN generate_series(0, i.indnkeyatts - 1) n
	CROSS JOIN LATERAL (SELECT opcfamily, opcintype FROM pg_opclass WHERE oid = i.indclass[n] OFFSET 0) class
	JOIN pg_amop m ON m.amopfamily = class.opcfamily AND m.amoplefttype = class.opcintype AND m.amoprighttype = class.opcintype AND m.amopstrategy = 3
	JOIN pg_operator o ON o.oid = m.amopopr
	WHERE i.indrelid = a.attrelid AND i.indisunique AND i.indkey[n] = a.attnum
	ORDER BY i.indisreplident DESC, i.indisprimary DESC LIMIT 1) key ON true
WHERE a.attrelid = ANY ($1) AND a.attnum > 0 AND NOT a.attisdropped`

// createArrayDomainSQL tolerates that the session of a table copy, or of apply, creates the same domain first.
const createArrayDomainSQL = "BEGIN CREATE DOMAIN slipstream.array_%d AS %s; EXCEPTION WHEN unique_violation OR duplicate_object THEN END"

func (c column) getHashing() rowset.Hashing {
	switch c.BaseType {
	case pgtype.Int4OID, pgtype.Int8OID:
		return rowset.HashInteger
	case pgtype.Int2OID, pgtype.TextOID, pgtype.VarcharOID, pgtype.UUIDOID, pgtype.ByteaOID, pgtype.BoolOID, pgtype.OIDOID,
		pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		return rowset.HashBytes
	case pgtype.NumericOID:
		return rowset.HashNumeric
	}
	return rowset.HashNone
}

// isHashable reports whether the server can hash the column without running a user's code.
func (c column) isHashable() bool {
	return c.getHashing() != rowset.HashNone ||
		slices.Contains([]uint32{pgtype.Float4OID, pgtype.Float8OID, pgtype.BPCharOID, pgtype.JSONBOID, pgtype.InetOID, pgtype.IntervalOID}, c.BaseType)
}

// LoadCatalog also creates what applying to the tables requires: domains for array columns, and
// an index on each keyless table.
func (s *session) LoadCatalog(ctx context.Context, previous rowset.Catalog) (rowset.Catalog, error) {
	wasInTransaction := s.isInTransaction()
	s.beginRowWork() // Its settings have each query planned once. Planning takes longer than loading one table.
	if err := s.pipeline.runStatements(); err != nil {
		return nil, err
	}
	catalog, tables, err := s.listCandidateTables(ctx, previous, wasInTransaction)
	if err != nil {
		return nil, err
	}
	hasChangedTables := len(s.changedTables) > 0
	s.changedTables = nil
	tables = slices.DeleteFunc(tables, func(table schema.Table) bool {
		if table.State != schema.TableReady && !s.store.isAuxiliary() {
			return true
		}
		if kept := previous[table.ID]; kept != nil && kept.Definition.(*tableDefinition).isCurrent(table) {
			catalog[table.ID] = kept
		}
		return catalog[table.ID] != nil
	})
	if wasInTransaction && hasChangedTables {
		return catalog, s.defineChangedTables(ctx, tables, catalog)
	}
	if err = s.defineTables(ctx, tables, filledRowIndex, catalog); err == nil && !wasInTransaction {
		err = s.runCommand(ctx, "COMMIT")
	}
	return catalog, err
}

// defineChangedTables is defineTables for a transaction that all other tables wait for.
func (s *session) defineChangedTables(ctx context.Context, tables []schema.Table, catalog rowset.Catalog) error {
	if err := s.defineTables(ctx, tables, possiblyEmptyRowIndex, catalog); err != nil || len(tables) == 0 {
		return err
	}
	var ids []change.TableID
	for _, table := range tables {
		ids = append(ids, table.ID)
	}
	ids, err := schema.ListUnindexedTables(ctx, s.conn, ids)
	for _, id := range ids {
		catalog[id].LacksIndex = true
	}
	return err
}

// listCandidateTables returns the part of previous that is known to be current, and the other tables. Inside a transaction,
// only the session's own changes can have outdated previous: the engine reloads the catalog after any other one.
func (s *session) listCandidateTables(ctx context.Context, previous rowset.Catalog, isInTransaction bool) (current rowset.Catalog, tables []schema.Table, err error) {
	switch current = (rowset.Catalog{}); {
	case s.store.isAuxiliary():
		tables, err = schema.LoadTablesByID(ctx, s.conn, s.store.config.AuxiliaryTables)
	case !isInTransaction || len(previous) == 0:
		tables, err = schema.LoadTables(ctx, s.conn)
	case len(s.changedTables) == 0:
		current = previous
	default:
		current = maps.Clone(previous)
		for _, id := range s.changedTables {
			delete(current, id)
		}
		tables, err = schema.LoadTablesByID(ctx, s.conn, s.changedTables)
	}
	return current, tables, err
}

// defineTables adds tables to catalog.
func (s *session) defineTables(ctx context.Context, tables []schema.Table, rowIndex rowIndexMode, catalog rowset.Catalog) error {
	if len(tables) == 0 {
		return nil
	}
	columns, err := s.loadColumns(ctx, tables)
	if err != nil {
		return fmt.Errorf("list the store's columns: %w", err)
	}
	for _, table := range tables {
		definition, err := newTableDefinition(table, columns[table.StoreOID])
		if err == nil && rowIndex != noRowIndex {
			err = s.updateRowIndex(ctx, table, definition, rowIndex)
		}
		if err != nil {
			return err
		}
		catalog[table.ID] = definition.newTable(table.ID)
	}
	return nil
}

func (s *session) loadColumns(ctx context.Context, tables []schema.Table) (map[uint32][]column, error) {
	storeOIDs := make([]uint32, len(tables))
	for index, table := range tables {
		storeOIDs[index] = table.StoreOID
	}
	rows, _ := s.conn.Query(ctx, listColumnsSQL, storeOIDs) // CollectRows returns the error.
	columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[column])
	if err != nil {
		return nil, err
	}
	byTable, missingDomains := map[uint32][]column{}, map[uint32]string{}
	for _, listed := range columns {
		byTable[listed.TableOID] = append(byTable[listed.TableOID], listed)
		if listed.ElementType == 0 {
			missingDomains[listed.Type] = listed.TypeName
		}
	}
	if len(missingDomains) == 0 {
		return byTable, nil
	}
	for typeOID, typeName := range missingDomains {
		if err := s.runCommand(ctx, "DO "+sqltext.QuoteLiteral(fmt.Sprintf(createArrayDomainSQL, typeOID, typeName))); err != nil {
			return nil, err
		}
	}
	return s.loadColumns(ctx, tables)
}

func newTableDefinition(table schema.Table, available []column) (*tableDefinition, error) {
	definition := &tableDefinition{id: table.ID,
		storeOID: table.StoreOID, name: table.QualifiedName(), layout: table.Layout, revision: table.Revision + table.Generation,
		statements: map[statementKey]*rowStatement{},
	}
	for _, name := range table.Columns {
		index := slices.IndexFunc(available, func(candidate column) bool { return candidate.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("%w: table %s has no column %q", rowset.ErrMismatch, definition.name, name)
		}
		definition.columns = append(definition.columns, available[index])
	}
	for _, name := range table.KeyColumns {
		index := slices.Index(table.Columns, name)
		if index < 0 {
			return nil, fmt.Errorf("%w: the key column %q of table %s is not replicated", rowset.ErrMismatch, name, definition.name)
		}
		definition.key = append(definition.key, index)
	}
	if !slices.ContainsFunc(definition.columns, func(candidate column) bool { return !candidate.IsBinary }) {
		var columnList string
		if len(definition.columns) > 0 {
			columnList = "(" + strings.Join(definition.listColumnNames(""), ", ") + ")"
		}
		definition.copyStatement = &statement{
			sql: fmt.Sprintf("COPY %s %s FROM STDIN (FORMAT binary)", definition.name, columnList), description: "COPY into " + definition.name, table: table.ID,
		}
	}
	return definition, nil
}

func (d *tableDefinition) isCurrent(table schema.Table) bool {
	return d.storeOID == table.StoreOID && d.layout == table.Layout && d.revision == table.Revision+table.Generation
}

func (d *tableDefinition) newTable(id change.TableID) *rowset.Table {
	table := &rowset.Table{ID: id, Name: d.name, Layout: d.layout, ColumnCount: len(d.columns), Definition: d}
	for _, index := range d.key {
		table.Key = append(table.Key, rowset.KeyColumn{Index: index, Hashing: d.columns[index].getHashing()})
	}
	return table
}
