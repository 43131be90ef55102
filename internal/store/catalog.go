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
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
	"slipstream/internal/storedvalue"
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
	// storeColumns include the generated ones.
	storeColumns []column
	// hashedColumns and digestedColumns are the indexes of those that the row index of a keyless table has. See formatIndexedDigest.
	hashedColumns, digestedColumns []int
	rowIndexFormat                 rowIndexFormat
	isShadow                       bool
	// rowCheck is nil if no row needs one.
	rowCheck *tablestate.RowCheck
	// modifiers are those of the columns and their parts.
	modifiers []columnModifier
	// copyStatement is nil if a column travels as text.
	copyStatement *statement

	mutex      sync.Mutex
	statements map[statementKey]*rowStatement
	probes     indexProbes
}

// column is a row of listColumnsSQL, which has one for each occurrence of a column in the unique index.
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
	// IsStored is set if that text is the one of package storedvalue.
	IsStored bool
	// Length is the type's typlen.
	Length int16
	// IsAlwaysIdentity is set if an UPDATE cannot assign the column.
	IsAlwaysIdentity bool
	// BaseType is Type without its domains, and zero under a nondeterministic collation.
	BaseType uint32
	// InnerType is Type without its domains, arrays and ranges. InnerKind is its typtype.
	InnerType uint32
	InnerKind string
	// Collation is the COLLATE clause of the unique index, or else of the column. It is empty if the type has no collation.
	Collation string
	keyComparison
	// repetitions are the column's later occurrences in the unique index, each with its own Collation and keyComparison.
	repetitions []column
}

var listColumnsSQL = `
SELECT a.attrelid, a.attname::text, quote_ident(a.attname), a.atttypid, format_type(a.atttypid, -1),
	coalesce(element.oid, 0), coalesce(element.typarray, 0), t.typsend <> 0 AND NOT is_stored, is_stored, t.typlen, a.attidentity = 'a',
	CASE WHEN NOT coalesce(c.collisdeterministic, true) THEN 0::oid ELSE nested.types[1] END,
	nested.types[cardinality(nested.types)], nested.kinds[cardinality(nested.types)],
	coalesce((SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation WHERE oid = coalesce(key.collation_oid, a.attcollation)), ''),
	coalesce(key.operators, '{<,<=,=,>=,>}'), coalesce(key.n, 0), coalesce(key.options, 0),
	coalesce('::' || format_type(coalesce(key.input_type, CASE nested.kinds[1] WHEN 'e' THEN nested.types[1] END), -1), ''),
	coalesce(key.has_other_equality, false)
FROM pg_attribute a
JOIN pg_type t ON t.oid = a.atttypid
CROSS JOIN LATERAL (SELECT ` + storedvalue.TypeCondition + ` OFFSET 0) s(is_stored)
CROSS JOIN LATERAL (
	WITH RECURSIVE level(oid, depth) AS (
		SELECT a.atttypid, 0 UNION ALL
		SELECT (SELECT CASE typtype WHEN 'd' THEN typbasetype WHEN 'r' THEN (SELECT rngsubtype FROM pg_range WHERE rngtypid = level.oid)
				WHEN 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = level.oid) ELSE CASE typlen WHEN -1 THEN typelem END END
			FROM pg_type WHERE oid = level.oid), depth + 1
		FROM level WHERE oid <> 0)
	SELECT array_agg(oid ORDER BY depth) AS types, array_agg(kind ORDER BY depth) AS kinds
	FROM (SELECT *, (SELECT typtype::text FROM pg_type WHERE oid = level.oid) AS kind FROM level OFFSET 0) l WHERE kind <> 'd') nested
LEFT JOIN pg_collation c ON c.oid = a.attcollation
LEFT JOIN pg_type element ON element.oid =
	CASE WHEN t.typsend = 0 OR is_stored THEN 'text'::regtype WHEN t.typarray <> 0 THEN t.oid::regtype
	ELSE (SELECT oid::regtype FROM pg_type WHERE typname = ('array_' || t.oid)::name AND typnamespace = 'slipstream'::regnamespace) END
LEFT JOIN LATERAL (
	SELECT n, i.indcollation[n] AS collation_oid, i.indoption[n] AS options, (SELECT oid FROM pg_type WHERE oid = class.opcintype AND typtype <> 'p') AS input_type,
		ARRAY(SELECT (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_operator WHERE oid = amopopr) FROM pg_amop
			WHERE amopfamily = class.opcfamily AND amoplefttype = class.opcintype AND amoprighttype = class.opcintype ORDER BY amopstrategy) AS operators,
		i.indclass[n] >= 16384 OR class.opcintype <> CASE nested.types[1] WHEN 'varchar'::regtype THEN 'text'::regtype ELSE nested.types[1] END AS has_other_equality
	FROM (SELECT * FROM pg_index WHERE indrelid = a.attrelid AND indisunique AND indimmediate AND a.attnum = ANY (indkey[0:indnkeyatts - 1])
		ORDER BY indisreplident DESC, indisprimary DESC LIMIT 1) i
	CROSS JOIN generate_series(0, i.indnkeyatts - 1) n
	CROSS JOIN LATERAL (SELECT opcfamily, opcintype FROM pg_opclass WHERE oid = i.indclass[n] OFFSET 0) class
	WHERE i.indkey[n] = a.attnum) key ON true
WHERE a.attrelid = ANY ($1) AND a.attnum > 0 AND NOT a.attisdropped
ORDER BY a.attrelid, a.attnum, key.n`

// createArrayDomainSQL tolerates that the session of a table copy, or of apply, creates the same domain first.
const createArrayDomainSQL = "BEGIN CREATE DOMAIN slipstream.array_%d AS %s; EXCEPTION WHEN unique_violation OR duplicate_object THEN END"

func (c column) isStoredArray() bool { return c.IsStored && c.Length == storedvalue.ArrayLength }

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

// LoadCatalog also creates what applying to the tables requires: domains for array columns, and
// an index on each keyless table.
func (s *session) LoadCatalog(ctx context.Context, previous rowset.Catalog) (rowset.Catalog, error) {
	return s.loadCatalog(ctx, previous, filledRowIndex)
}

func (s *session) loadCatalog(ctx context.Context, previous rowset.Catalog, rowIndex rowIndexMode) (rowset.Catalog, error) {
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
	tables = slices.DeleteFunc(tables, func(table tablestate.Table) bool {
		if table.State != tablestate.Ready && !s.store.isAuxiliary() {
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
	if err = s.defineTables(ctx, tables, rowIndex, catalog); err == nil && !wasInTransaction {
		err = s.runCommand(ctx, "COMMIT")
	}
	return catalog, err
}

// defineChangedTables is defineTables for a transaction that all other tables wait for.
func (s *session) defineChangedTables(ctx context.Context, tables []tablestate.Table, catalog rowset.Catalog) error {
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
func (s *session) listCandidateTables(ctx context.Context, previous rowset.Catalog, isInTransaction bool) (current rowset.Catalog, tables []tablestate.Table, err error) {
	switch current = (rowset.Catalog{}); {
	case s.store.isAuxiliary():
		tables, err = tablestate.LoadTablesByID(ctx, s.conn, s.store.config.AuxiliaryTables)
	case !isInTransaction || len(previous) == 0:
		tables, err = tablestate.LoadTables(ctx, s.conn)
	case len(s.changedTables) == 0:
		current = previous
	default:
		current = maps.Clone(previous)
		for _, id := range s.changedTables {
			delete(current, id)
		}
		tables, err = tablestate.LoadTablesByID(ctx, s.conn, s.changedTables)
	}
	return current, tables, err
}

// defineTables adds tables to catalog.
func (s *session) defineTables(ctx context.Context, tables []tablestate.Table, rowIndex rowIndexMode, catalog rowset.Catalog) error {
	if len(tables) == 0 {
		return nil
	}
	columns, err := s.loadColumns(ctx, tables)
	if err != nil {
		return fmt.Errorf("list the store's columns: %w", err)
	}
	modifiers, err := s.loadModifiers(ctx, columns)
	if err != nil {
		return fmt.Errorf("list the type modifiers of the store's columns: %w", err)
	}
	for _, table := range tables {
		definition, err := newTableDefinition(table, columns[table.StoreOID])
		if err == nil && rowIndex != noRowIndex {
			err = schema.ClassifyWriteError(table.ID, s.updateRowIndex(ctx, table, definition, rowIndex))
		}
		if err != nil {
			return err
		}
		definition.modifiers = definition.selectModifiers(modifiers[table.StoreOID])
		defined := definition.newTable(table.ID)
		if len(columns[table.StoreOID]) > len(table.Columns) {
			if defined.Projection, err = tablestate.LoadProjection(ctx, s.conn, table); err != nil {
				return err
			}
		}
		catalog[table.ID] = defined
	}
	return nil
}

func (s *session) loadColumns(ctx context.Context, tables []tablestate.Table) (map[uint32][]column, error) {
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
		if earlier := byTable[listed.TableOID]; len(earlier) > 0 && earlier[len(earlier)-1].Name == listed.Name {
			first := &earlier[len(earlier)-1]
			first.repetitions = append(first.repetitions, listed)
			continue
		}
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

func newTableDefinition(table tablestate.Table, available []column) (*tableDefinition, error) {
	definition := &tableDefinition{id: table.ID,
		storeOID: table.StoreOID, name: table.QualifiedName(), layout: table.Layout, revision: table.Revision + table.Generation,
		storeColumns: available, statements: map[statementKey]*rowStatement{},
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
	definition.rowCheck = table.RowCheck
	return definition, nil
}

func (d *tableDefinition) isCurrent(table tablestate.Table) bool {
	return d.storeOID == table.StoreOID && d.layout == table.Layout && d.revision == table.Revision+table.Generation
}

func (d *tableDefinition) newTable(id change.TableID) *rowset.Table {
	table := &rowset.Table{ID: id, Name: d.name, Layout: d.layout, Revision: d.revision, ColumnCount: len(d.columns), Definition: d}
	for _, index := range d.key {
		table.Key = append(table.Key, rowset.KeyColumn{Index: index, Hashing: d.columns[index].getKeyHashing()})
	}
	return table
}
