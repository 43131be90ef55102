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
        UNION ALL SELECT rngsubtype, format('%s(%s)', bound, expression) FROM pg_range, unnest('{lower,upper}'::text[]) bound WHERE rngtypid = t.oid) inner_part)`

// shapeConditionSQL returns the condition that a row of table $1 has a value of the PostGIS types $5 in its columns $2, at any depth of their types,
// whose text matches $3 and for which $4 holds. It is NULL if they hold no geometry. In $4, the value is shape and its schema is %1$s.
const shapeConditionSQL = columnPartsSQL + `
SELECT string_agg(format('EXISTS (SELECT FROM (SELECT CAST(%s AS %s.%I) OFFSET 0) nested(shape)
        WHERE CASE WHEN concat(shape) COLLATE "C" ~ %L THEN %s END)',
    expression, typnamespace::regnamespace, typname, $3::text, format($4, typnamespace::regnamespace)), ' OR ')
FROM part JOIN pg_type t ON t.oid = type_oid
WHERE typname = ANY ($5::text[]) AND EXISTS (SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
    WHERE classid = t.tableoid AND objid = t.oid AND deptype = 'e' AND extname = 'postgis')`

var shapeTypeNames = []string{"geometry", "geography"}

// HasNaNPoint reports whether a row in blocks has a PostGIS point with NaN coordinates, which a store would take for POINT EMPTY.
func (r *Reader) HasNaNPoint(ctx context.Context, table *Table, blocks BlockRange) (bool, error) {
	const condition = `%1$s.st_astext(shape) COLLATE "C" ~* 'nan -?nan'`
	return r.hasMatchingRow(ctx, table, blocks, shapeConditionSQL, postgis.AmbiguousPointPattern, condition, shapeTypeNames)
}

// HasSolid reports whether a row in blocks has a PostGIS solid, which a store would take for its surface.
func (r *Reader) HasSolid(ctx context.Context, table *Table, blocks BlockRange) (bool, error) {
	// Only SFCGAL has a function for the flag. It takes 8 bytes in the present stored format, which postgis_noop writes.
	const condition = `%1$s.st_memsize(%1$s.postgis_dropbbox(%1$s.postgis_noop(shape::%1$s.geometry)))
		> %1$s.st_memsize(%1$s.postgis_dropbbox(shape::%1$s.geometry::bytea::%1$s.geometry))`
	return r.hasMatchingRow(ctx, table, blocks, shapeConditionSQL, postgis.PossibleSolidPattern, condition, shapeTypeNames)
}

// hasMatchingRow reports whether a row in blocks has the condition that a query on columnPartsSQL returns. Its arguments begin at $3.
func (r *Reader) hasMatchingRow(ctx context.Context, table *Table, blocks BlockRange, conditionSQL string, arguments ...any) (bool, error) {
	var condition *string
	var sentColumns []string
	for index, name := range table.Columns {
		if !table.IsStored(index) {
			sentColumns = append(sentColumns, name)
		}
	}
	if err := r.queryRow(ctx, []any{&condition}, conditionSQL, append([]any{table.SourceOID, sentColumns}, arguments...)...); err != nil {
		return false, fmt.Errorf("list the nested types of table %s: %w", table.QualifiedName(), err)
	} else if condition == nil {
		return false, nil
	}
	var output strings.Builder
	err := r.CopyRange(ctx, table, blocks, "bool_or("+*condition+")", false, &output)
	return output.String() == "t\n", err
}
