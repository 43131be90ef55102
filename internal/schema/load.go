package schema

import (
	"bytes"
	"encoding/json"

	"slipstream/internal/change"
	"slipstream/internal/sqltext"
)

// A load is a run of inserts that fills new storage of a table before the primary describes the result: CREATE TABLE AS, a table
// that gets its key afterwards, or a rewrite. The WAL source logs those rows between entries of classLoad and classLoaded. Apply ignores
// them and schedules a copy of the table, which a shadow table then makes unnecessary (shadow_install.go).

// LoadColumn is a column of a load's rows. Generated columns count.
type LoadColumn struct {
	Number int64
	Name   string
	// TypeID is an OID of the primary, and TypeSchema and TypeName name that type.
	TypeID               uint32
	TypeSchema, TypeName string
	// RowTypeDigest changes with the attributes of the row types that the type contains, and the source then does not confirm the load.
	// It is zero if there are none, and from a relay of release 76adb19.
	RowTypeDigest uint32 `json:",omitempty"`
}

// EncodeLoadBegin returns the Payload of the change.OpSchema that precedes the first row of a load.
func EncodeLoadBegin(table change.TableID, columns []LoadColumn) []byte {
	widened := make([]LoadColumn, len(columns))
	for index, column := range columns {
		column.Name, column.TypeSchema, column.TypeName = sqltext.WidenBytes(column.Name), sqltext.WidenBytes(column.TypeSchema), sqltext.WidenBytes(column.TypeName)
		widened[index] = column
	}
	encoded, _ := json.Marshal(widened) // It has no field that can fail.
	return encodeEvents(encodeEvent(classLoad, uint32(table), fields{"loadColumns": narrowText(string(encoded))}))
}

// EncodeLoadEnd returns the Payload that follows the description of a table which has exactly the rows of its load.
func EncodeLoadEnd(table change.TableID) []byte {
	return encodeEvents(encodeEvent(classLoaded, uint32(table), nil))
}

var loadEndPrefix, _, _ = bytes.Cut(EncodeLoadEnd(0), []byte(`"oid"`))

// IsLoadEnd reports whether encoded is a result of EncodeLoadEnd.
func IsLoadEnd(encoded []byte) bool { return bytes.HasPrefix(encoded, loadEndPrefix) }

// ListDescribedTables returns the tables whose replication a Payload describes, as it does at the end of each command on them.
func ListDescribedTables(encoded []byte) (tables []change.TableID) {
	if parsed, err := parsePayload(encoded); err == nil {
		for _, e := range parsed.Entries {
			if e.Class == classReplication {
				tables = append(tables, change.TableID(e.OID))
			}
		}
	}
	return tables
}
