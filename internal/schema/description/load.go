package description

import (
	"bytes"
	"encoding/json"

	"slipstream/internal/change"
	"slipstream/internal/sqltext"
)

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
	return EncodeEvents(EncodeEvent(ClassLoad, uint32(table), Fields{"loadColumns": NarrowText(string(encoded))}))
}

// EncodeLoadEnd returns the Payload that follows the description of a table which has exactly the rows of its load.
func EncodeLoadEnd(table change.TableID) []byte {
	return EncodeEvents(EncodeEvent(ClassLoaded, uint32(table), nil))
}

var loadEndPrefix, _, _ = bytes.Cut(EncodeLoadEnd(0), []byte(`"oid"`))

// IsLoadEnd reports whether encoded is a result of EncodeLoadEnd.
func IsLoadEnd(encoded []byte) bool { return bytes.HasPrefix(encoded, loadEndPrefix) }

// ListDescribedTables returns the tables whose replication a Payload describes, as it does at the end of each command on them.
func ListDescribedTables(encoded []byte) (tables []change.TableID) {
	if parsed, err := ParsePayload(encoded); err == nil {
		for _, e := range parsed.Entries {
			if e.Class == ClassReplication {
				tables = append(tables, change.TableID(e.OID))
			}
		}
	}
	return tables
}

// EncodeCopyRequest returns the Payload of a change.OpSchema that makes replicas copy a table, because the log lacks one of its changes.
func EncodeCopyRequest(table change.TableID) []byte {
	// Transaction 1 has created no described object, so the change excludes the table's readers.
	return EncodeEvents(EncodeEvent(ClassCopyRequired, uint32(table), nil))
}
