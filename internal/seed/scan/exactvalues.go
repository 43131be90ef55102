package scan

import (
	"context"
	"fmt"
	"slices"

	"slipstream/internal/storedvalue"
)

// exactLengthsSQL returns Table.StoredLengths for those of the columns $2 of table $1 that have a geometry, a geography or a jsonpath, also in
// domains and one array, or an array of the integers of an oidvector or an int2vector. None of these embeds an OID.
const exactLengthsSQL = `
SELECT array_agg((
    WITH RECURSIVE level(type_oid, array_depth) AS (
        SELECT atttypid, 0 FROM pg_attribute WHERE attrelid = $1 AND attname = name::name
        UNION ALL SELECT greatest(typbasetype, typelem), array_depth + (typelem <> 0)::int FROM level JOIN pg_type t ON t.oid = type_oid
            WHERE typelem = 0 OR typsend = 'array_send'::regproc)
    SELECT coalesce(min(CASE array_depth WHEN 0 THEN $3::int2 WHEN 1 THEN $4::int2 END), 0::int2) FROM level JOIN pg_type t ON t.oid = type_oid
    WHERE t.oid = 'jsonpath'::regtype OR array_depth = 1 AND t.oid = ANY ('{int2,int4,oid}'::regtype[]) OR typname IN ('geometry', 'geography') AND typtype = 'b' AND EXISTS (
        SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = t.tableoid AND objid = t.oid AND deptype = 'e' AND extname = 'postgis')) ORDER BY ordinal),
    current_setting('is_superuser')::boolean
FROM unnest($2::text[]) WITH ORDINALITY listed(name, ordinal)`

// DescribeExactly returns a copy of table whose FormatValue reads such columns as stored bytes, or nil if that changes no column.
//
// Unless includesKeys is set, it leaves out key columns and keyless tables: that is for values that pgoutput cannot tell apart.
// On the primary it needs a superuser.
func (r *Reader) DescribeExactly(ctx context.Context, table *Table, includesKeys bool) (*Table, error) {
	var lengths []int16
	var isSuperuser bool
	if err := r.queryRow(ctx, []any{&lengths, &isSuperuser}, exactLengthsSQL,
		table.SourceOID, table.Columns, storedvalue.VariableLength, storedvalue.ArrayLength); err != nil {
		return nil, fmt.Errorf("list the columns of table %s that can be read as stored bytes: %w", table.QualifiedName(), err)
	}
	exact := *table
	exact.StoredLengths, exact.HasBinaryFormat = slices.Clone(table.StoredLengths), slices.Clone(table.HasBinaryFormat)
	for index, length := range lengths {
		if isKey := len(table.KeyColumns) == 0 || slices.Contains(table.KeyColumns, table.Columns[index]); length != 0 && (includesKeys || !isKey) {
			exact.StoredLengths[index], exact.HasBinaryFormat[index] = length, false
		}
	}
	if r.snapshot.isPrimary && !isSuperuser || slices.Equal(exact.StoredLengths, table.StoredLengths) {
		return nil, nil
	}
	return &exact, nil
}
