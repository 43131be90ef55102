package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/sqltext"
)

// The primary compresses a value before it logs any of it, and pglz takes a second for 25 MB. A store that did the same
// would delay all later commits by that time. So large rows use lz4, unless a column names its method (journal/decisions/apply/large-values.md).
const (
	minFastCompressionBytes = 512 << 10
	// An index entry with a value of over maxShortValueBytes may fit only with the primary's method.
	maxShortValueBytes = 256
	// The server compresses no value of a row that is much smaller than minCompressedRowBytes.
	minCompressedRowBytes = 1500
)

var (
	fastCompressionStatement = &statement{
		description: "select lz4 for large values", parameterTypes: []uint32{pgtype.OIDOID, pgtype.TextOID}, sql: `
		SELECT set_config('default_toast_compression', 'lz4', true) FROM pg_settings
		WHERE name = 'default_toast_compression' AND 'lz4' = ANY (enumvals) AND NOT EXISTS (
			SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
			WHERE indrelid = $1 AND $2::jsonb ? attname
				AND (SELECT amname FROM pg_am WHERE oid = (SELECT relam FROM pg_class WHERE oid = indexrelid)) NOT IN ('gin', 'hash'))`,
	}
	defaultCompressionStatement = &statement{description: "restore the compression method", sql: "SET LOCAL default_toast_compression TO DEFAULT"}
)

// addWithCompression calls add, which queues the statements of operation, with the compression method that suits its rows.
func (s *session) addWithCompression(operation *rowset.Operation, add func()) {
	if operation.Kind == rowset.Delete || !slices.ContainsFunc(operation.Rows, func(row rowset.Row) bool { return len(row.Values) >= minFastCompressionBytes }) {
		add()
		return
	}
	definition, longColumns := operation.Table.Definition.(*tableDefinition), map[string]bool{}
	var values []change.Value
	for _, row := range operation.Rows {
		values, _ = row.Values.Split(values[:0]) // The builder has validated the tuples.
		for index, value := range values {
			if len(value) > maxShortValueBytes {
				longColumns[definition.columns[index].Name] = true
			}
		}
	}
	names, _ := json.Marshal(longColumns) // This type cannot fail.
	parameters := [][]byte{binary.BigEndian.AppendUint32(nil, definition.storeOID), names}
	s.pipeline.addStatement(fastCompressionStatement, anyRowCount, func(index int) { s.pipeline.buffer = append(s.pipeline.buffer, parameters[index]...) })
	add()
	s.pipeline.addStatement(defaultCompressionStatement, anyRowCount, nil)
}

// formatKeptValue returns what an update assigns to a column in place of value. The log repeats an unchanged value that is compressed inside its row,
// and decompressing the old one for a comparison is much cheaper than compressing the new one. A value of another method than the present one is replaced.
func (d *tableDefinition) formatKeptValue(assigned column, value string) string {
	var comparison string
	switch assigned.Type {
	case pgtype.TextOID:
		comparison = `target.%[1]s COLLATE "C" = %[2]s`
	case pgtype.ByteaOID:
		comparison = "target.%[1]s = %[2]s"
	case pgtype.JSONOID, pgtype.JSONBOID:
		comparison = "slipstream.has_equal_bytes(target.%[1]s, %[2]s)"
	default: // A cast to a domain or a modifier would decompress the old value.
		return value
	}
	return fmt.Sprintf(`CASE WHEN pg_column_compression(target.%[1]s) IS NOT NULL AND pg_column_compression(target.%[1]s) = (
			SELECT CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' ELSE current_setting('default_toast_compression') END
			FROM pg_attribute WHERE attrelid = %[3]d::oid AND attname = %[4]s AND attstorage IN ('x', 'm'))
		AND `+comparison+" THEN target.%[1]s ELSE %[2]s END", assigned.QuotedName, value, d.storeOID, sqltext.QuoteLiteral(assigned.Name))
}
