package scan

import (
	"context"
	"fmt"
	"strings"

	"slipstream/internal/postgis"
)

// nanPointConditionSQL returns the condition that a row of table $1 has a PostGIS point with NaN coordinates in its columns $2,
// at any depth of their types, or NULL if they hold no geometry. $3 is postgis.AmbiguousPointPattern.
const nanPointConditionSQL = `
WITH RECURSIVE part(type_oid, expression) AS (
    SELECT atttypid, quote_ident(attname) FROM pg_attribute WHERE attrelid = $1 AND attname = ANY ($2::text[])
    UNION ALL
    SELECT inner_part.* FROM part JOIN pg_type t ON t.oid = type_oid, LATERAL (
        VALUES (typbasetype, expression), (typelem, format('unnest(%s)', expression))
        UNION ALL SELECT atttypid, format('(%s).%I', expression, attname) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
        UNION ALL SELECT rngtypid, format('unnest(%s)', expression) FROM pg_range WHERE rngmultitypid = t.oid
        UNION ALL SELECT rngsubtype, format('unnest(ARRAY[lower(%1$s), upper(%1$s)])', expression) FROM pg_range WHERE rngtypid = t.oid) inner_part)
SELECT string_agg(format('EXISTS (SELECT FROM (SELECT CAST(%s AS %s.%I) OFFSET 0) nested(shape)
        WHERE CASE WHEN concat(shape) COLLATE "C" ~ %L THEN %2$s.st_astext(shape) COLLATE "C" ~* ''nan -?nan'' END)',
    expression, typnamespace::regnamespace, typname, $3::text), ' OR ')
FROM part JOIN pg_type t ON t.oid = type_oid
WHERE typname IN ('geometry', 'geography') AND EXISTS (SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
    WHERE classid = t.tableoid AND objid = t.oid AND deptype = 'e' AND extname = 'postgis')`

// HasNaNPoint reports whether a row in blocks has a PostGIS point with NaN coordinates, which a store would take for POINT EMPTY.
func (r *Reader) HasNaNPoint(ctx context.Context, table *Table, blocks BlockRange) (bool, error) {
	var condition *string
	if err := r.queryRow(ctx, []any{&condition}, nanPointConditionSQL, table.SourceOID, table.Columns, postgis.AmbiguousPointPattern); err != nil {
		return false, fmt.Errorf("find the geometry columns of table %s: %w", table.QualifiedName(), err)
	} else if condition == nil {
		return false, nil
	}
	var output strings.Builder
	err := r.CopyRange(ctx, table, blocks, "bool_or("+*condition+")", false, &output)
	return output.String() == "t\n", err
}
