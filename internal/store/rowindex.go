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

// maxHashedColumns keeps the row hash of a wide table within the size limit of a pg_index row.
const maxHashedColumns = 64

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
	// ColumnNames is empty if the table has no row index.
	ColumnNames []string
	Format      rowIndexFormat
	// IsLarge says whether the table can be large in any transaction, as slipstream.is_large defines it. A new index of
	// such a table can stay empty, which makes the table unreadable. It is NULL if the table does not exist.
	IsLarge pgtype.Bool
}

// describeRowIndexSQL describes the row index of the table $1. It reads the table's size only with $2.
var describeRowIndexSQL = `
SELECT array_agg(attname::text), coalesce(max(CASE WHEN strpos(indexprs::text, ' :coalescetype ') > 0 THEN NULL
		WHEN typoutput = 'int8out'::regproc AND strpos(indexprs::text, format(' :funcid %s ', 'pg_catalog.int8send(int8)'::regprocedure::oid)) = 0
			THEN ` + fmt.Sprint(foldedHashRowIndex) + `
		WHEN typoutput = ANY ('{int2out,int4out,int8out,date_out,timestamp_out,timestamptz_out}'::regproc[])
			THEN ` + fmt.Sprint(hashOnlyRowIndex) + ` END), ` + fmt.Sprint(orderedRowIndex) + `),
	CASE WHEN $2 THEN pg_table_size($1::oid) > 1 << 20 ELSE false END
FROM pg_index, LATERAL (SELECT * FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid OFFSET 0) d,
	LATERAL (SELECT * FROM pg_attribute WHERE attrelid = refobjid AND attnum = refobjsubid OFFSET 0) a,
	LATERAL (SELECT typoutput FROM pg_type WHERE oid = atttypid OFFSET 0) t
WHERE indrelid = $1 AND (SELECT relname::text FROM pg_class WHERE oid = indexrelid) = '` + schema.RowIndexPrefix + `' || $1::text`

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
	indexedCount := 0
	for index, candidate := range definition.columns {
		isIndexed := slices.Contains(existing.ColumnNames, candidate.Name)
		if !isKeyless || !candidate.isHashable() || len(definition.hashedColumns) == maxHashedColumns || existing.IsLarge.Bool && len(existing.ColumnNames) > 0 && !isIndexed {
			continue
		}
		if definition.hashedColumns = append(definition.hashedColumns, index); isIndexed {
			indexedCount++
		}
	}
	if indexedCount == len(existing.ColumnNames) && indexedCount == len(definition.hashedColumns) {
		definition.rowIndexFormat = existing.Format
		return nil
	}
	qualifiedName := pgx.Identifier{table.Schema, definition.formatRowIndexName()}.Sanitize()
	if err := s.runCommand(ctx, "DROP INDEX IF EXISTS "+qualifiedName); err != nil || len(definition.hashedColumns) == 0 {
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
	for index, candidate := range indexed.columns {
		if candidate.isHashable() && slices.Contains(template.ColumnNames, candidate.Name) {
			indexed.hashedColumns = append(indexed.hashedColumns, index)
		}
	}
	if len(indexed.hashedColumns) == 0 {
		return nil
	}
	return s.runCommand(ctx, indexed.formatRowIndexCreation())
}

func (d *tableDefinition) formatRowIndexName() string {
	return fmt.Sprint(schema.RowIndexPrefix, d.storeOID)
}

func (d *tableDefinition) formatRowIndexCreation() string {
	return fmt.Sprintf("CREATE INDEX %s ON %s (%s)", d.formatRowIndexName(), d.name, strings.Join(d.listRowIndexTerms(d.listColumnNames("")), ", "))
}
