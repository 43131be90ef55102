package change

import "strings"

// A deferral that changes rows of pg_type has, among its names, a key for each value by which a lookup could find one of them.
// A statement that only looks up other values can run meanwhile. Each key is one word.

// The columns of pg_type that have keys. TypeKeyOID stands for oid and typelem.
const (
	TypeKeyName = "n"
	TypeKeyKind = "k"
	TypeKeyOID  = "o"
)

// AnyTypeKey is a key of every lookup.
const AnyTypeKey = "slipstream_any_type"

// FormatTypeKey returns the key of a value of column. Different values can have the same key, as the names of a type and of its array do.
func FormatTypeKey(column, value string) string {
	return "sl_" + column + "_" + strings.Map(func(character rune) rune {
		if character >= 'a' && character <= 'z' || character >= '0' && character <= '9' {
			return character
		}
		return -1
	}, value)
}
