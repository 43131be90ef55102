package scan

import "context"

// emptyDimensionConditionSQL is shapeConditionSQL for an array that has a dimension of length 0.
const emptyDimensionConditionSQL = columnPartsSQL + `
SELECT string_agg(format('EXISTS (SELECT FROM (SELECT %s OFFSET 0) nested(value) WHERE array_ndims(value) > 0 AND cardinality(value) = 0)', expression), ' OR ')
FROM part JOIN pg_type t ON t.oid = type_oid WHERE typtype = 'b' AND typsend = 'array_send'::regproc`

// HasEmptyDimension reports whether a row in blocks has an array with a dimension of length 0, which a store would take for '{}'.
func (r *Reader) HasEmptyDimension(ctx context.Context, table *Table, blocks BlockRange) (bool, error) {
	return r.hasMatchingRow(ctx, table, blocks, emptyDimensionConditionSQL)
}

// HasUnknownSRID reports whether a row in blocks has a geography with SRID 0, to which a store would give SRID 4326.
func (r *Reader) HasUnknownSRID(ctx context.Context, table *Table, blocks BlockRange) (bool, error) {
	return r.hasMatchingRow(ctx, table, blocks, shapeConditionSQL, "", `%1$s.st_srid(shape) = 0`, []string{"geography"})
}
