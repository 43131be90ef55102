package scan

import "context"

// regroupedPathConditionSQL is shapeConditionSQL for a jsonpath whose text means another path.
const regroupedPathConditionSQL = columnPartsSQL + `
SELECT string_agg(format('EXISTS (SELECT FROM (SELECT CAST(%s AS jsonpath) OFFSET 0) nested(path)
        WHERE NOT record_image_eq(ROW(path), ROW(jsonpath_in(jsonpath_out(path)))))', expression), ' OR ')
FROM part WHERE type_oid = 'jsonpath'::regtype`

// HasRegroupedPath reports whether a row in blocks has a jsonpath such as ($.a * $.b).abs() + 1,
// whose parentheses PostgreSQL does not send.
func (r *Reader) HasRegroupedPath(ctx context.Context, table *Table, blocks BlockRange) (bool, error) {
	if !table.hasJSONPath {
		return false, nil
	}
	return r.hasMatchingRow(ctx, table, blocks, regroupedPathConditionSQL)
}
