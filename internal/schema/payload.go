package schema

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"slipstream/internal/sqltext"
)

const (
	payloadVersion = 1
	// maxPayloadBytes is the size limit of the jsonb value that the primary builds.
	maxPayloadBytes = 256 << 20
)

// payload is one schema change: JSON in the database's encoding.
type payload struct {
	Version int
	// XID is the writing transaction's 64-bit ID, and Snapshot one that it took before it read Entries.
	XID      uint64 `json:",string"`
	Snapshot string
	Entries  []entry
	// Failure is set if the primary could not describe the change.
	Failure string

	snapshot snapshot
}

// class is the kind of a described object.
type class string

const (
	classRole          class = "role"
	classDatabase      class = "database"
	classSchema        class = "schema"
	classExtension     class = "extension"
	classCollation     class = "collation"
	classDictionary    class = "dictionary"
	classConfiguration class = "configuration"
	classType          class = "type"
	classLabel         class = "label" // of an enum
	classCheck         class = "check" // of a domain
	classFunction      class = "function"
	classBuiltin       class = "builtin" // a built-in or extension function that the primary may have redefined
	classOperator      class = "operator"
	classCast          class = "cast"
	classRelation      class = "relation"
	classColumn        class = "column" // OID is the relation and Sub the attribute number
	classLink          class = "link"   // inheritance: OID is the child and Sub the parent
	classIndex         class = "index"
	classReplication   class = "replication" // whether a table is published, and its key
	classPolicy        class = "policy"
	classStatistics    class = "statistics" // extended statistics
	classComment       class = "comment"

	// These entries are about a relation and are not stored.
	classMembers class = "members" // all its indexes, statistics objects and links
	classRewrite class = "rewrite" // its rows were rewritten without being logged
	classEmpty   class = "empty"   // it had no rows when it was published
	classBusy    class = "busy"    // open transactions may have written values in an outdated format, or the log lacks an oversized row
	classAbsent  class = "absent"  // the seeding peer lacks its rows

	// classLoad and classLoaded are explained in load.go.
	classLoad   class = "load"
	classLoaded class = "loaded"
	// classRelabel is about an enum whose labels changed. It lists the tables whose writers the primary waited for.
	classRelabel class = "relabel"
	// classAudit holds entries that are only compared with the stored descriptions.
	classAudit class = "audit"
	// classInventory lists the keys of all objects of one class.
	classInventory class = "inventory"
	// classSeed has the snapshot of a seed.
	classSeed class = "seed"
	// classUndescribed and classCaptured are explained in undescribed.go.
	classUndescribed class = "undescribed"
	classCaptured    class = "captured"
)

// mode says how an entry changes the stored description.
type mode string

const (
	modeSet     mode = "set"     // the transaction wrote the row
	modePatch   mode = "patch"   // likewise, but only some fields are given, so the object must be known
	modeObserve mode = "observe" // the transaction only read the row, which may have changed since
	modeRefresh mode = "refresh" // both of the above
	modeDrop    mode = "drop"
	modeEvent   mode = "event"
)

// objectKey identifies an object of the primary.
type objectKey struct {
	Class class
	OID   uint32
	Sub   int64
}

func (k objectKey) String() string {
	if k.Sub != 0 {
		return fmt.Sprintf("%s %d.%d", k.Class, k.OID, k.Sub)
	}
	return fmt.Sprintf("%s %d", k.Class, k.OID)
}

// compareKeys orders the objects of one class.
func compareKeys(a, b objectKey) int {
	return cmp.Or(cmp.Compare(a.OID, b.OID), cmp.Compare(a.Sub, b.Sub))
}

// entry describes one object. Its fields replace the stored fields of the same names.
type entry struct {
	Mode       mode
	Class      class
	OID        uint32
	Sub        int64
	Parent     uint32
	Definition fields
	// IsUnlocked is set if the transaction observed an index without locking its table, so the index may have been dropped since.
	IsUnlocked bool
	// IsRepeated is set if the entry has an unchanged definition, which a replica has requested.
	IsRepeated bool
	// Earlier can be set by an event trigger for a column or a materialized view.
	Earlier *earlierVersion
	// Writer is set by a seeding peer.
	Writer uint64 `json:",string"`

	// merged, unless it is nil, is the result of decodeMerged.
	merged *definition
	// origin is set in an additionRun. It is the last payload with this entry, whose snapshot can be later than the run's.
	origin *payload
}

func (e *entry) key() objectKey { return objectKey{e.Class, e.OID, e.Sub} }

// fields is a definition in encoded form.
type fields map[string]json.RawMessage

func (f fields) encode() []byte {
	encoded := []byte{'{'}
	for index, name := range slices.Sorted(maps.Keys(f)) {
		if index > 0 {
			encoded = append(encoded, ',')
		}
		encoded = append(append(strconv.AppendQuote(encoded, name), ':'), f[name]...)
	}
	return append(encoded, '}')
}

func (f fields) decode() (definition, error) {
	var d definition
	return d, decodeJSON(f.encode(), &d)
}

func encodeEvent(class class, oid uint32, definition fields) string {
	return fmt.Sprintf(`{"mode":%q,"class":%q,"oid":%d,"definition":%s}`, modeEvent, class, oid, definition.encode())
}

// encodeEvents returns a payload that a source adds to a transaction. events are results of encodeEvent.
func encodeEvents(events ...string) []byte {
	return fmt.Appendf(nil, `{"version":%d,"xid":"1","snapshot":"1:1:","entries":[%s]}`, payloadVersion, strings.Join(events, ","))
}

func parsePayload(encoded []byte) (*payload, error) {
	if len(encoded) > maxPayloadBytes {
		return nil, fmt.Errorf("schema change has %d bytes; the limit is %d", len(encoded), maxPayloadBytes)
	}
	var p payload
	if err := decodeJSON(encoded, &p); err != nil {
		return nil, fmt.Errorf("decode a schema change of %d bytes: %w", len(encoded), err)
	}
	if p.Version != payloadVersion {
		return nil, fmt.Errorf("schema change has format version %d; this build reads version %d", p.Version, payloadVersion)
	}
	if p.Failure != "" {
		return nil, fmt.Errorf("%w: the primary could not capture %s", ErrReseed, p.Failure)
	}
	var err error
	p.snapshot, err = parseSnapshot(p.Snapshot)
	return &p, err
}

// decodeJSON is json.Unmarshal for any server encoding: strings keep their bytes, where
// json.Unmarshal would replace invalid UTF-8. No server encoding has ASCII bytes inside a
// character, and PostgreSQL escapes only ASCII, so each byte can stand for one code point.
func decodeJSON(encoded []byte, target any) error {
	if utf8.Valid(encoded) {
		return json.Unmarshal(encoded, target)
	}
	if err := json.Unmarshal([]byte(sqltext.WidenBytes(string(encoded))), target); err != nil {
		return err
	}
	narrowStrings(reflect.ValueOf(target))
	return nil
}

// DecodeStoreJSON decodes a JSON value in the database's encoding into target, which has no map. Strings keep their bytes.
func DecodeStoreJSON(encoded []byte, target any) error { return decodeJSON(encoded, target) }

func narrowText(widened string) []byte {
	narrowed := make([]byte, 0, len(widened))
	for _, codePoint := range widened {
		narrowed = append(narrowed, byte(codePoint))
	}
	return narrowed
}

func narrowStrings(value reflect.Value) {
	switch value.Kind() {
	case reflect.String:
		value.SetString(string(narrowText(value.String())))
	case reflect.Pointer:
		narrowStrings(value.Elem())
	case reflect.Slice:
		for index := range value.Len() {
			narrowStrings(value.Index(index))
		}
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Type().Field(index); field.IsExported() || field.Anonymous {
				narrowStrings(value.Field(index))
			}
		}
	case reflect.Map:
		encoded, _ := value.Interface().(fields) // The keys of libraryDigests are ASCII.
		for name, raw := range encoded {
			encoded[name] = narrowText(string(raw))
		}
	}
}

// snapshot is a pg_snapshot.
type snapshot struct {
	xmax    uint64
	running []uint64
}

func parseSnapshot(text string) (snapshot, error) {
	var xids []uint64
	for _, field := range strings.FieldsFunc(text, func(r rune) bool { return r == ':' || r == ',' }) {
		xid, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return snapshot{}, fmt.Errorf("snapshot %q of a schema change: %w", text, err)
		}
		xids = append(xids, xid)
	}
	if len(xids) < 2 {
		return snapshot{}, fmt.Errorf("snapshot %q of a schema change lacks xmin or xmax", text)
	}
	return snapshot{xmax: xids[1], running: xids[2:]}, nil
}

// includes reports whether the payload's transaction could see the committed transaction xid.
func (p *payload) includes(xid uint64) bool {
	return xid == p.XID || p.snapshot.includes(xid)
}

func (s snapshot) includes(xid uint64) bool { return xid < s.xmax && !slices.Contains(s.running, xid) }
