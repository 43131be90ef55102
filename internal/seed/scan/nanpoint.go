package scan

import (
	"context"
	"fmt"
	"strings"

	"slipstream/internal/postgis"
)

// columnPartsSQL lists the types in the columns $2 of table $1, at any depth, with an expression for their values.
const columnPartsSQL = `
WITH RECURSIVE part(type_oid, expression) AS (
    SELECT atttypid, quote_ident(attname) FROM pg_attribute WHERE attrelid = $1 AND attname = ANY ($2::text[])
    UNION ALL
    SELECT inner_part.* FROM part JOIN pg_type t ON t.oid = type_oid, LATERAL (
        VALUES (typbasetype, expression), (typelem, format('unnest(%s)', expression))
        UNION ALL SELECT atttypid, format('(%s).%I', expression, attname) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
        UNION ALL SELECT rngtypid, format('unnest(%s)', expression) FROM pg_range WHERE rngmultitypid = t.oid
        UNION ALL SELECT rngsubtype, format('unnest(ARRAY[lower(%1$s), upper(%1$s)])', expression) FROM pg_range WHERE rngtypid = t.oid) inner_part)`

// nanPointConditionSQL returns the condition that a row of table $1 has a PostGIS point with NaN coordinates in its columns $2,
// at any depth of their types, or NULL if they hold no geometry. $3 is postgis.AmbiguousPointPattern.
const nanPointConditionSQL = columnPartsSQL + `
SELECT string_agg(format('EXISTS (SELECT FROM (SELECT CAST(%s AS %s.%I) OFFSET 0) nested(shape)
        WHERE CASE WHEN concat(shape) COLLATE "C" ~ %L THEN %2$s.st_astext(shape) COLLATE "C" ~* ''nan -?nan'' END)',
    expression, typnamespace::regnamespace, typname, $3::text), ' OR ')
FROM part JOIN pg_type t ON t.oid = type_oid
WHERE typname IN ('geometry', 'geography') AND EXISTS (SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
    WHERE classid = t.tableoid AND objid = t.oid AND deptype = 'e' AND extname = 'postgis')`

// HasNaNPoint reports whether a row in blocks has a PostGIS point with NaN coordinates, which a store would take for POINT EMPTY.
func (r *Reader) HasNaNPoint(ctx context.Context, table *Table, blocks BlockRange) (bool, error) {
	return r.hasMatchingRow(ctx, table, blocks, nanPointConditionSQL, postgis.AmbiguousPointPattern)
}

// hasMatchingRow reports whether a row in blocks has the condition that a query on columnPartsSQL returns. Its arguments begin at $3.
func (r *Reader) hasMatchingRow(ctx context.Context, table *Table, blocks BlockRange, conditionSQL string, arguments ...any) (bool, error) {
	var condition *string
	if err := r.queryRow(ctx, []any{&condition}, conditionSQL, append([]any{table.SourceOID, table.Columns}, arguments...)...); err != nil {
		return false, fmt.Errorf("list the nested types of table %s: %w", table.QualifiedName(), err)
	} else if condition == nil {
		return false, nil
	}
	var output strings.Builder
	err := r.CopyRange(ctx, table, blocks, "bool_or("+*condition+")", false, &output)
	return output.String() == "t\n", err
}
