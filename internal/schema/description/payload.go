package description

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"slipstream/internal/sqltext"
	"slipstream/internal/storedvalue"
)

const (
	payloadVersion = 1
	// maxPayloadBytes is the size limit of the jsonb value that the primary builds.
	maxPayloadBytes = 256 << 20
)

// Payload is one schema change: JSON in the database's encoding.
type Payload struct {
	Version int
	// XID is the writing transaction's 64-bit ID, and Snapshot one that it took before it read Entries.
	XID      uint64 `json:",string"`
	Snapshot string
	Entries  []Entry
	// Failure is set if the primary could not describe the change.
	Failure string

	ParsedSnapshot Snapshot `json:"-"`
}

// Class is the kind of a described object.
type Class string

const (
	ClassRole          Class = "role"
	ClassDatabase      Class = "database"
	ClassSchema        Class = "schema"
	ClassExtension     Class = "extension"
	ClassCollation     Class = "collation"
	ClassDictionary    Class = "dictionary"
	ClassConfiguration Class = "configuration"
	ClassType          Class = "type"
	ClassLabel         Class = "label" // of an enum
	ClassCheck         Class = "check" // of a domain
	ClassFunction      Class = "function"
	ClassBuiltin       Class = "builtin" // a built-in or extension function that the primary may have redefined
	ClassOperator      Class = "operator"
	ClassCast          Class = "cast"
	ClassRelation      Class = "relation"
	ClassColumn        Class = "column" // OID is the relation and Sub the attribute number
	ClassInheritance   Class = "link"   // inheritance: OID is the child and Sub the parent
	ClassIndex         Class = "index"
	ClassReplication   Class = "replication" // whether a table is published, and its key
	ClassPolicy        Class = "policy"
	ClassStatistics    Class = "statistics" // extended statistics
	ClassComment       Class = "comment"
	// ClassBuiltinPrivileges has one object, which lists the built-in objects whose privileges the primary has changed.
	ClassBuiltinPrivileges Class = "builtinPrivileges"

	// These entries are about a relation and are not stored.
	ClassMembers      Class = "members" // all its indexes, statistics objects and links
	ClassRewrite      Class = "rewrite" // its rows were rewritten without being logged
	ClassEmpty        Class = "empty"   // it had no rows when it was published
	ClassCopyRequired Class = "busy"    // open transactions may have written values in an outdated format, or the log lacks an oversized row
	ClassAbsent       Class = "absent"  // the seeding peer lacks its rows

	// ClassLoad and ClassLoaded are explained in load.go.
	ClassLoad   Class = "load"
	ClassLoaded Class = "loaded"
	// ClassRelabel is about an enum whose labels changed. It lists the tables whose writers the primary waited for.
	ClassRelabel Class = "relabel"
	// ClassAudit holds entries that are only compared with the stored descriptions.
	ClassAudit Class = "audit"
	// ClassInventory lists the keys of all objects of one class.
	ClassInventory Class = "inventory"
	// ClassSeed has the snapshot of a seed.
	ClassSeed Class = "seed"
	// ClassUncaptured and ClassCaptured are explained in uncaptured.go.
	ClassUncaptured Class = "undescribed"
	ClassCaptured   Class = "captured"
)

// Mode says how an entry changes the stored description.
type Mode string

const (
	ModeSet     Mode = "set"     // the transaction wrote the row
	ModePatch   Mode = "patch"   // likewise, but only some fields are given, so the object must be known
	ModeObserve Mode = "observe" // the transaction only read the row, which may have changed since
	ModeRefresh Mode = "refresh" // both of the above
	ModeDrop    Mode = "drop"
	ModeEvent   Mode = "event"
)

// ObjectKey identifies an object of the primary.
type ObjectKey struct {
	Class Class
	OID   uint32
	Sub   int64
}

func (k ObjectKey) String() string {
	if k.Sub != 0 {
		return fmt.Sprintf("%s %d.%d", k.Class, k.OID, k.Sub)
	}
	return fmt.Sprintf("%s %d", k.Class, k.OID)
}

// CompareKeys orders the objects of one class.
func CompareKeys(a, b ObjectKey) int {
	return cmp.Or(cmp.Compare(a.OID, b.OID), cmp.Compare(a.Sub, b.Sub))
}

// Entry describes one object. Its fields replace the stored fields of the same names.
type Entry struct {
	Mode       Mode
	Class      Class
	OID        uint32
	Sub        int64
	Parent     uint32
	Definition Fields
	// IsUnlocked is set if the transaction observed an index without locking its table, so the index may have been dropped since.
	IsUnlocked bool
	// IsRepeated is set if the entry has an unchanged definition, which a replica has requested.
	IsRepeated bool
	// IsConcurrentRefresh is set if the entry reports a REFRESH MATERIALIZED VIEW CONCURRENTLY.
	IsConcurrentRefresh bool
	// Earlier can be set by an event trigger for a column or a materialized view.
	Earlier *EarlierVersion
	// Writer is set by a seeding peer.
	Writer uint64 `json:",string"`

	// Merged, unless it is nil, is the result of decodeMerged.
	Merged *Definition `json:"-"`
	// Origin is set in an additionRun. It is the last payload with this entry, whose snapshot can be later than the run's.
	Origin *Payload `json:"-"`
}

func (e *Entry) Key() ObjectKey { return ObjectKey{e.Class, e.OID, e.Sub} }

// Fields is a definition in encoded form.
type Fields map[string]json.RawMessage

func (f Fields) Encode() []byte {
	encoded := []byte{'{'}
	for index, name := range slices.Sorted(maps.Keys(f)) {
		if index > 0 {
			encoded = append(encoded, ',')
		}
		encoded = append(append(strconv.AppendQuote(encoded, name), ':'), f[name]...)
	}
	return append(encoded, '}')
}

func (f Fields) Decode() (Definition, error) {
	var d Definition
	return d, DecodeDefinition(f.Encode(), &d)
}

// DecodeDefinition is DecodeJSON for a Definition. It drops the Reason that is meant only for an earlier release.
func DecodeDefinition(encoded []byte, d *Definition) error {
	err := DecodeJSON(encoded, d)
	if d.Reason == storedvalue.PublishedReason {
		d.Reason = ""
	}
	return err
}

func EncodeEvent(class Class, oid uint32, definition Fields) string {
	return fmt.Sprintf(`{"mode":%q,"class":%q,"oid":%d,"definition":%s}`, ModeEvent, class, oid, definition.Encode())
}

// EncodeEvents returns a payload that a source adds to a transaction. events are results of EncodeEvent.
func EncodeEvents(events ...string) []byte {
	return fmt.Appendf(nil, `{"version":%d,"xid":"1","snapshot":"1:1:","entries":[%s]}`, payloadVersion, strings.Join(events, ","))
}

func ParsePayload(encoded []byte) (*Payload, error) {
	if len(encoded) > maxPayloadBytes {
		return nil, fmt.Errorf("schema change has %d bytes; the limit is %d", len(encoded), maxPayloadBytes)
	}
	var p Payload
	if err := DecodeJSON(encoded, &p); err != nil {
		return nil, fmt.Errorf("decode a schema change of %d bytes: %w", len(encoded), err)
	}
	if p.Version != payloadVersion {
		return nil, fmt.Errorf("schema change has format version %d; this build reads version %d", p.Version, payloadVersion)
	}
	if p.Failure != "" {
		cause := ErrReseed
		if strings.HasPrefix(p.Failure, gapPrefix) {
			cause = ErrDiverged
		}
		return nil, fmt.Errorf("%w: the primary could not capture %s", cause, p.Failure)
	}
	var err error
	p.ParsedSnapshot, err = ParseSnapshot(p.Snapshot)
	return &p, err
}

// DecodeJSON is json.Unmarshal for any server encoding: strings keep their bytes, where
// json.Unmarshal would replace invalid UTF-8. No server encoding has ASCII bytes inside a
// character, and PostgreSQL escapes only ASCII, so each byte can stand for one code point.
func DecodeJSON(encoded []byte, target any) error {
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
func DecodeStoreJSON(encoded []byte, target any) error { return DecodeJSON(encoded, target) }

func NarrowText(widened string) []byte {
	narrowed := make([]byte, 0, len(widened))
	for _, codePoint := range widened {
		narrowed = append(narrowed, byte(codePoint))
	}
	return narrowed
}

func narrowStrings(value reflect.Value) {
	switch value.Kind() {
	case reflect.String:
		value.SetString(string(NarrowText(value.String())))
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
		encoded, _ := value.Interface().(Fields) // The map Libraries is only compared and printed.
		for name, raw := range encoded {
			encoded[name] = NarrowText(string(raw))
		}
	}
}

// Snapshot is a pg_snapshot.
type Snapshot struct {
	Xmax    uint64
	Running []uint64
}

func ParseSnapshot(text string) (Snapshot, error) {
	var xids []uint64
	for _, field := range strings.FieldsFunc(text, func(r rune) bool { return r == ':' || r == ',' }) {
		xid, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return Snapshot{}, fmt.Errorf("snapshot %q of a schema change: %w", text, err)
		}
		xids = append(xids, xid)
	}
	if len(xids) < 2 {
		return Snapshot{}, fmt.Errorf("snapshot %q of a schema change lacks xmin or xmax", text)
	}
	return Snapshot{Xmax: xids[1], Running: xids[2:]}, nil
}

// Includes reports whether the payload's transaction could see the committed transaction xid.
func (p *Payload) Includes(xid uint64) bool {
	return xid == p.XID || p.ParsedSnapshot.Includes(xid)
}

func (s Snapshot) Includes(xid uint64) bool { return xid < s.Xmax && !slices.Contains(s.Running, xid) }

// GetOldestXID returns a transaction ID before which the payload's snapshot includes all.
func (p *Payload) GetOldestXID() uint64 {
	return slices.Min(append([]uint64{p.ParsedSnapshot.Xmax}, p.ParsedSnapshot.Running...))
}

// ErrReseed is wrapped by an error of Apply when the primary could not capture a schema change,
// or the store cannot follow it.
// The replica has to seed again.
var ErrReseed = errors.New("the replica has to seed again")

// gapPrefix is part of the payload's format: slipstream.emit_gap starts the Failure with it, during or after an interruption of capture.
const gapPrefix = "all changes: "

// These wrap ErrReseed. With any other such error, the store was right before the commit that failed.
var (
	// ErrUncaptured means that an audit has found a change that fired no event trigger, in that or an earlier commit.
	ErrUncaptured = fmt.Errorf("%w", ErrReseed)
	// ErrDiverged means that the store has differed from the primary since an earlier commit.
	ErrDiverged = fmt.Errorf("%w", ErrReseed)
)

// EarlierVersion is the catalog row of a column or materialized view at the start of the command that describes it. The description
// replaces the evidence of an earlier rewrite without event triggers, which no audit may have seen yet.
type EarlierVersion struct {
	ColumnStorage
	// IsRewrittenSince is set if another transaction has replaced that row since the command's snapshot, and can have rewritten the relation.
	IsRewrittenSince bool
}

func (f Fields) Includes(other Fields) bool {
	for name, value := range other {
		if !bytes.Equal(f[name], value) {
			return false
		}
	}
	return true
}
