// Package storedvalue defines how the values travel that PostgreSQL can neither send nor print exactly: those of a fixed-length
// type without a send function, whose text omits digits or a flag. Such a value is the text of its stored bytes as a bytea.
// So is an array of a type without a send function, with zero in place of its element type's OID.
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

// These stand for the length of a type that has no fixed one.
const (
	// ArrayLength is that of an array type, as in pg_type.
	ArrayLength int16 = -1
	// VariableLength is that of any other type. Its value travels as an array with one element, and only in a copy.
	VariableLength int16 = -2
)

// elementNames has the types whose arrays travel as stored bytes. None embeds an OID, or gets a send function in a later version.
var elementNames = slices.Concat(slices.Sorted(maps.Keys(Extensions)),
	[]string{"ean13", "isbn", "isbn13", "ismn", "ismn13", "issn13", "query_int", "raster"})

// IsElement reports whether the arrays of a base type with that name and without a send function travel as stored bytes.
func IsElement(name string) bool { return slices.Contains(elementNames, name) }

// formatNameCondition holds if the row alias of pg_type is one of the named types, or a domain over one, which has the same output function.
func formatNameCondition(alias string, names []string) string {
	return fmt.Sprintf("%s.typoutput::oid IN (SELECT typoutput::oid FROM pg_catalog.pg_type WHERE typname = ANY ('{%s}') AND typtype = 'b')",
		alias, strings.Join(names, ","))
}

var (
	// ArrayCondition holds if the row t of pg_type is an array that travels as stored bytes, or a domain over one.
	ArrayCondition = `CASE WHEN t.oid >= 16384 AND t.typsend::oid = 'pg_catalog.array_send'::regproc::oid THEN EXISTS (
    WITH RECURSIVE base(element_oid, base_oid) AS (SELECT t.typelem, t.typbasetype UNION ALL
        SELECT b.* FROM base, LATERAL (SELECT typelem, typbasetype FROM pg_catalog.pg_type WHERE oid = base_oid OFFSET 0) b)
    SELECT FROM base, LATERAL (SELECT typsend, typoutput FROM pg_catalog.pg_type WHERE oid = element_oid OFFSET 0) element
    WHERE CASE WHEN element.typsend::oid = 0 THEN ` + formatNameCondition("element", elementNames) + ` END) ELSE false END`
	// TypeCondition holds if the values of the row t of pg_type travel as stored bytes.
	TypeCondition = "CASE WHEN t.typsend::oid = 0 AND t.typlen > 0 THEN " + formatNameCondition("t", slices.Sorted(maps.Keys(Extensions))) +
		"\n    ELSE " + ArrayCondition + " END"
)

// CreateReaderSQL creates the function %[1]s, which returns the stored bytes of an array. That needs a superuser.
const CreateReaderSQL = "CREATE FUNCTION %[1]s(anyarray) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';"

// StoreReader is that function in a store.
const StoreReader = "slipstream.read_array_bytes"

// FormatRead returns the expression that encodes column, whose type has that length. reader is a function like that of CreateReaderSQL.
func FormatRead(reader, column string, length int16) string {
	const elementPosition = 21 // It follows the header of a one-dimensional array.
	stored := fmt.Sprintf("substr(%s(ARRAY[%s]), %d, %d)", reader, column, elementPosition, length)
	switch length {
	case ArrayLength:
		stored = fmt.Sprintf("overlay(%s(%s) PLACING int4send(0) FROM 9)", reader, column)
	case VariableLength:
		stored = fmt.Sprintf("overlay(%s(ARRAY[%s]) PLACING int4send(0) FROM 9)", reader, column)
	}
	return fmt.Sprintf(`CASE WHEN %s IS NOT NULL THEN E'\%s' || encode(%s, 'hex') END`, column, Prefix, stored)
}

// FormatParse returns the expression with which a store decodes the text value. sampleQuery has no row, and one column of the value's type.
// Of length, only ArrayLength and VariableLength matter. For an array, the result lacks the domains of that type.
func FormatParse(value, sampleQuery string, length int16) string {
	switch length {
	case ArrayLength:
		return fmt.Sprintf("slipstream.parse_stored_array(%s, coalesce((%s), '{}'))", value, sampleQuery)
	case VariableLength:
		return fmt.Sprintf("(slipstream.parse_stored_array(%s, ARRAY(%s)))[1]", value, sampleQuery)
	}
	return fmt.Sprintf("slipstream.parse_stored_value(%s, ARRAY(%s))", value, sampleQuery)
}
