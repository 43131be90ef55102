package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/schema"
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

// describeRowIndexSQL returns the columns of the index $1, and whether its table $2 can be large in any transaction, as slipstream.is_large defines it.
// A new index of such a table can stay empty, which makes the table unreadable.
const describeRowIndexSQL = `
SELECT ARRAY(SELECT attname::text FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
	WHERE classid = 'pg_class'::regclass AND objid = to_regclass($1)), CASE WHEN $2::oid <> 0 THEN pg_table_size($2) > 1 << 20 ELSE false END`

// updateRowIndex keeps an index on the hash of a keyless table's rows. Without it, each deleted or updated row would cost
// a scan of the table. A large table keeps an index that lacks its newer columns.
func (s *session) updateRowIndex(ctx context.Context, table schema.Table, definition *tableDefinition, mode rowIndexMode) error {
	var keylessOID uint32
	if len(definition.key) == 0 {
		keylessOID = table.StoreOID
	}
	name := fmt.Sprint(schema.RowIndexPrefix, table.StoreOID)
	qualifiedName := pgx.Identifier{table.Schema, name}.Sanitize()
	var indexedNames []string
	var isLarge pgtype.Bool
	if err := s.conn.QueryRow(ctx, describeRowIndexSQL, qualifiedName, keylessOID).Scan(&indexedNames, &isLarge); err != nil {
		return err
	} else if !isLarge.Valid { // The main engine can drop a table of an auxiliary store.
		return fmt.Errorf("%w: table %s has been dropped", schema.ErrOutdatedCopy, table.FormatName())
	}
	indexedCount := 0
	for index, candidate := range definition.columns {
		isIndexed := slices.Contains(indexedNames, candidate.Name)
		if keylessOID == 0 || !candidate.isHashable() || len(definition.hashedColumns) == maxHashedColumns || isLarge.Bool && len(indexedNames) > 0 && !isIndexed {
			continue
		}
		if definition.hashedColumns = append(definition.hashedColumns, index); isIndexed {
			indexedCount++
		}
	}
	if indexedCount == len(indexedNames) && indexedCount == len(definition.hashedColumns) {
		return nil
	}
	if err := s.runCommand(ctx, "DROP INDEX IF EXISTS "+qualifiedName); err != nil || len(definition.hashedColumns) == 0 {
		return err
	}
	statement := fmt.Sprintf("CREATE INDEX %s ON %s (%s)", name, definition.name, definition.formatRowHash(definition.listColumnNames("")))
	if mode == possiblyEmptyRowIndex {
		statement = schema.FormatLookupIndexCreation(statement, table.StoreOID)
	}
	return s.runCommand(ctx, statement)
}
