package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
)

// These limits keep the row index of a wide table within the size limit of a pg_index row. PostgreSQL 18 stores a larger one out of line.
const (
	maxHashedColumns         = 64
	maxInlineDigestedColumns = 200
)

// rowIndexMode says which index a keyless table gets if it lacks one.
type rowIndexMode uint8

const (
	noRowIndex rowIndexMode = iota
	possiblyEmptyRowIndex
	filledRowIndex
)

// rowIndexFormat tells the row indexes of earlier releases apart, which stay in use.
type rowIndexFormat int16

const (
	orderedRowIndex rowIndexFormat = iota
	// hashOnlyRowIndex has no time or integer before its hash, although it has such a column.
	hashOnlyRowIndex
	// foldedHashRowIndex is hashOnlyRowIndex with a bigint column that lacks int8send.
	foldedHashRowIndex
)

// rowIndexDescription is a row of describeRowIndexSQL.
type rowIndexDescription struct {
	// ColumnNames is empty if the table has no row index. DigestedNames are those of them that formatIndexedDigest has.
	ColumnNames, DigestedNames []string
	Format                     rowIndexFormat
	// MaxDigestedCount is the limit for a new index.
	MaxDigestedCount int
	// IsLarge says whether the table can be large in any transaction, as slipstream.is_large defines it. A new index of
	// such a table can stay empty, which makes the table unreadable. It is NULL if the table does not exist.
	IsLarge pgtype.Bool
}

// describeRowIndexSQL describes the row index of the table $1. It reads the table's size only with $2.
var describeRowIndexSQL = `
SELECT array_agg(attname::text), array_agg(attname::text) FILTER (WHERE attnum = ANY (digested_numbers)),
	coalesce(max(CASE WHEN is_ordered THEN NULL
		WHEN typoutput = 'int8out'::regproc AND NOT sends_bigint THEN ` + fmt.Sprint(foldedHashRowIndex) + `
		WHEN typoutput = ANY ('{int2out,int4out,int8out,date_out,timestamp_out,timestamptz_out}'::regproc[])
			THEN ` + fmt.Sprint(hashOnlyRowIndex) + ` END), ` + fmt.Sprint(orderedRowIndex) + `),
	(SELECT CASE reltoastrelid WHEN 0 THEN ` + fmt.Sprint(maxInlineDigestedColumns) + ` ELSE 32767 END FROM pg_class WHERE oid = 'pg_index'::regclass),
	CASE WHEN $2 THEN pg_table_size($1::oid) > 1 << 20 ELSE false END
FROM (SELECT indexrelid, strpos(indexprs::text, ' :coalescetype ') > 0 AS is_ordered,
		strpos(indexprs::text, format(' :funcid %s ', 'pg_catalog.int8send(int8)'::regprocedure::oid)) > 0 AS sends_bigint,
		ARRAY(SELECT parts[1]::int2 FROM regexp_matches(split_part(indexprs::text,
			format(' :funcid %s ', to_regproc('slipstream.digest_record')::oid), 2), ' :varattno ([0-9]+)', 'g') parts) AS digested_numbers
		FROM pg_index WHERE indrelid = $1
			AND (SELECT relname::text FROM pg_class WHERE oid = indexrelid) = '` + schema.RowIndexPrefix + `' || $1::text OFFSET 0) i,
	LATERAL (SELECT * FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid OFFSET 0) d,
	LATERAL (SELECT * FROM pg_attribute WHERE attrelid = refobjid AND attnum = refobjsubid OFFSET 0) a,
	LATERAL (SELECT typoutput FROM pg_type WHERE oid = atttypid OFFSET 0) t`

// matches reports whether the index has the hashed and digested columns of definition, and no other.
func (r rowIndexDescription) matches(definition *tableDefinition) bool {
	lacksColumn := func(names []string, indexes []int) bool {
		return slices.ContainsFunc(indexes, func(index int) bool { return !slices.Contains(names, definition.columns[index].Name) })
	}
	return len(r.ColumnNames) == definition.countIndexedColumns() && len(r.DigestedNames) == len(definition.digestedColumns) &&
		!lacksColumn(r.ColumnNames, definition.hashedColumns) && !lacksColumn(r.DigestedNames, definition.digestedColumns)
}

// chooseIndexedColumns sets hashedColumns and digestedColumns. With keepsColumns they are those of existing, as far as possible.
func (d *tableDefinition) chooseIndexedColumns(existing rowIndexDescription, keepsColumns bool) {
	for index, candidate := range d.columns {
		switch {
		case keepsColumns && !slices.Contains(existing.ColumnNames, candidate.Name):
		case candidate.isHashable() && len(d.hashedColumns) < maxHashedColumns &&
			(!keepsColumns || !slices.Contains(existing.DigestedNames, candidate.Name)):
			d.hashedColumns = append(d.hashedColumns, index)
		case len(d.digestedColumns) < existing.MaxDigestedCount:
			d.digestedColumns = append(d.digestedColumns, index)
		}
	}
}

func (d *tableDefinition) countIndexedColumns() int {
	return len(d.hashedColumns) + len(d.digestedColumns)
}

func (s *session) describeRowIndex(ctx context.Context, storeOID uint32, needsSize bool) (rowIndexDescription, error) {
	rows, _ := s.conn.Query(ctx, describeRowIndexSQL, storeOID, needsSize) // CollectOneRow returns the error.
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[rowIndexDescription])
}

// updateRowIndex keeps an index on the hash of a keyless table's rows. Without it, each deleted or updated row would cost
// a scan of the table. A large table keeps an index that lacks its newer columns.
func (s *session) updateRowIndex(ctx context.Context, table tablestate.Table, definition *tableDefinition, mode rowIndexMode) error {
	isKeyless := len(definition.key) == 0
	existing, err := s.describeRowIndex(ctx, table.StoreOID, isKeyless)
	if err != nil {
		return err
	} else if !existing.IsLarge.Valid { // The main engine can drop a table of an auxiliary store.
		return fmt.Errorf("%w: table %s has been dropped", tablestate.ErrOutdatedCopy, table.FormatName())
	}
	if isKeyless {
		definition.chooseIndexedColumns(existing, existing.IsLarge.Bool && len(existing.ColumnNames) > 0)
	}
	if existing.matches(definition) {
		definition.rowIndexFormat = existing.Format
		return nil
	}
	qualifiedName := pgx.Identifier{table.Schema, definition.formatRowIndexName()}.Sanitize()
	if err := s.runCommand(ctx, "DROP INDEX IF EXISTS "+qualifiedName); err != nil || definition.countIndexedColumns() == 0 {
		return err
	}
	statement := definition.formatRowIndexCreation()
	if mode == possiblyEmptyRowIndex {
		statement = schema.FormatLookupIndexCreation(statement, table.StoreOID)
	}
	return s.runCommand(ctx, statement)
}

// createShadowRowIndex gives a shadow table the row index that its table will probably have at the commit, so that their files can be exchanged.
// A load has no key yet and lacks its generation expressions, so its index has the columns of its template's.
func (s *session) createShadowRowIndex(ctx context.Context, shadow schema.Shadow, definition *tableDefinition, isLoad bool) error {
	template, err := s.describeRowIndex(ctx, shadow.TemplateOID, false)
	if err != nil {
		return err
	}
	if shadow.IsOwnTemplate {
		definition.rowIndexFormat = template.Format
	}
	if !isLoad {
		return schema.ClassifyWriteError(shadow.ID, s.updateRowIndex(ctx, shadow.Table, definition, filledRowIndex))
	}
	indexed := &tableDefinition{storeOID: definition.storeOID, name: definition.name, columns: definition.columns, rowIndexFormat: definition.rowIndexFormat}
	if indexed.chooseIndexedColumns(template, true); indexed.countIndexedColumns() == 0 {
		return nil
	}
	return s.runCommand(ctx, indexed.formatRowIndexCreation())
}

func (d *tableDefinition) formatRowIndexName() string {
	return fmt.Sprint(schema.RowIndexPrefix, d.storeOID)
}

func (d *tableDefinition) formatRowIndexCreation() string {
	columns := d.listColumnNames("")
	terms := d.listRowIndexTerms(columns)
	if len(d.digestedColumns) > 0 {
		terms = append(terms, d.formatIndexedDigest(columns))
	}
	return fmt.Sprintf("CREATE INDEX %s ON %s (%s)", d.formatRowIndexName(), d.name, strings.Join(terms, ", "))
}
