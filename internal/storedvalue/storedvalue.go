// Package storedvalue defines how the values travel that PostgreSQL can neither send nor print exactly: those of a fixed-length
// type without a send function, whose text omits digits or a flag. Such a value is the text of its stored bytes as a bytea.
//
// The WAL decoder has those bytes, and a scan reads them through FormatRead. pgoutput has only the rounded text,
// which a store recognizes by the missing Prefix, and rejects with RoundedTextCode.
package storedvalue

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// Prefix precedes the hexadecimal bytes. No text of these types begins with it.
	Prefix = `\x`
	// RoundedTextCode is the SQLSTATE with which slipstream.parse_stored_value rejects any other text.
	RoundedTextCode = "22SV0"
	// PublishedReason is the reason that the primary gives for a published table with such a type, or whose generated columns it sends.
	// This release ignores it. It makes a replica of an earlier one, which would copy the rounded text, refuse the table.
	PublishedReason = "this release cannot apply one of its columns; upgrade this replica"
)

// Extensions maps the name of each such type to its extension.
var Extensions = map[string]string{
	"box2d": "postgis", "box3d": "postgis", "spheroid": "postgis", "seg": "seg", "issn": "isn", "upc": "isn",
}

// TypeCondition holds if the row t of pg_type is such a type, or a domain over one, which has the same output function.
var TypeCondition = `CASE WHEN t.typsend::oid = 0 AND t.typlen > 0 THEN t.typoutput::oid IN (SELECT typoutput::oid FROM pg_catalog.pg_type
    WHERE typname = ANY ('{` + strings.Join(slices.Sorted(maps.Keys(Extensions)), ",") + `}') AND typtype = 'b') ELSE false END`

// CreateReaderSQL creates the function %[1]s, which returns the stored bytes of an array. That needs a superuser.
const CreateReaderSQL = "CREATE FUNCTION %[1]s(anyarray) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';"

// StoreReader is that function in a store.
const StoreReader = "slipstream.read_array_bytes"

// FormatRead returns the expression that encodes column, whose type has length bytes. reader is a function like that of CreateReaderSQL.
func FormatRead(reader, column string, length int16) string {
	const elementPosition = 21 // It follows the header of a one-dimensional array.
	return fmt.Sprintf(`CASE WHEN %[2]s IS NOT NULL THEN E'\%[3]s' || encode(substr(%[1]s(ARRAY[%[2]s]), %[4]d, %[5]d), 'hex') END`,
		reader, column, Prefix, elementPosition, length)
}

// FormatParse returns the expression with which a store decodes the text value. sample is an empty array of the value's type.
func FormatParse(value, sample string) string {
	return fmt.Sprintf("slipstream.parse_stored_value(%s, %s)", value, sample)
}
