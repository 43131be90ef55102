package datum

import (
	"bytes"
	"maps"
	"slices"

	"slipstream/internal/change"
)

var (
	fixed32  = &Type{Storage: Storage{Length: 4}, convert: swapWords(4), shortcut: shortcutSwap32}
	fixed64  = &Type{Storage: Storage{Length: 8}, convert: swapWords(8), shortcut: shortcutSwap64}
	verbatim = newCopied(variableLength)
	varbit   = newVariable(convertBits)
	snapshot = newVariable(convertSnapshot)
)

// builtinTypes maps the OID of a built-in base type to its conversion.
var builtinTypes = map[uint32]*Type{
	16:   newCopied(1),  // bool
	18:   newCopied(1),  // "char"
	829:  newCopied(6),  // macaddr
	774:  newCopied(8),  // macaddr8
	2950: newCopied(16), // uuid

	17: verbatim, 25: verbatim, 114: verbatim, // bytea, text, json
	142:  verbatim,                                 // xml, whose send function would change its declaration
	1042: verbatim, 1043: verbatim, 1790: verbatim, // bpchar, varchar, refcursor

	23: fixed32, 26: fixed32, 28: fixed32, 29: fixed32, // int4, oid, xid, cid
	700: fixed32, 1082: fixed32, // float4, date
	24: fixed32, 2202: fixed32, 2203: fixed32, 2204: fixed32, // regproc, regprocedure, regoper, regoperator
	2205: fixed32, 2206: fixed32, 3734: fixed32, 3769: fixed32, // regclass, regtype, regconfig, regdictionary
	4089: fixed32, 4096: fixed32, 4191: fixed32, // regnamespace, regrole, regcollation

	20: fixed64, 701: fixed64, 790: fixed64, 3220: fixed64, 5069: fixed64, // int8, float8, money, pg_lsn, xid8
	1083: fixed64, 1114: fixed64, 1184: fixed64, // time, timestamp, timestamptz

	21:   newStruct(2),          // int2
	27:   newStruct(2, 2, 2),    // tid
	600:  newStruct(8, 8),       // point
	601:  newStruct(8, 8, 8, 8), // lseg
	603:  newStruct(8, 8, 8, 8), // box
	628:  newStruct(8, 8, 8),    // line
	718:  newStruct(8, 8, 8),    // circle
	1186: newStruct(8, 4, 4),    // interval
	1266: newStruct(8, 4),       // timetz

	19:   {Storage: Storage{Length: 64}, convert: convertName},
	602:  newVariable(convertPath),
	604:  newVariable(convertPolygon),
	650:  newVariable(convertAddress(1)), // cidr
	869:  newVariable(convertAddress(0)), // inet
	1560: varbit, 1562: varbit,
	1700: newVariable(convertNumeric),
	2970: snapshot, 5038: snapshot, // txid_snapshot, pg_snapshot
	3614: newVariable(convertTSVector),
	3615: newVariable(convertTSQuery),
	3802: newVariable(convertJSONB),
	4072: newVariable(convertJSONPath),
}

// NewBase returns the conversion of a base type that has a send function and is not an array.
func NewBase(storage Storage, name string, oid uint32) *Type {
	known := builtinTypes[oid]
	if oid >= change.FirstUserOID {
		known = extensionTypes[name].sent
	}
	if known == nil || known.Length != storage.Length {
		return NewUnsupported(storage, name, oid)
	}
	return &Type{Storage: storage, convert: known.convert, shortcut: known.shortcut}
}

// ListBuiltinTypes returns the OIDs of the built-in base types that have a conversion, other than arrays.
func ListBuiltinTypes() []uint32 { return slices.Sorted(maps.Keys(builtinTypes)) }

type conversion = func(output, payload []byte) ([]byte, error)

func newVariable(convert conversion) *Type {
	return &Type{Storage: Storage{Length: variableLength}, convert: convert}
}

func newCopied(length int) *Type {
	return &Type{Storage: Storage{Length: length}, shortcut: shortcutCopy, convert: func(output, payload []byte) ([]byte, error) {
		return append(output, payload...), nil
	}}
}

// newStruct returns a type that consists of numbers with these sizes and sends them in order.
func newStruct(sizes ...int) *Type {
	length := 0
	for _, size := range sizes {
		length += size
	}
	return &Type{Storage: Storage{Length: length}, convert: swapWords(sizes...)}
}

func swapWords(sizes ...int) conversion {
	return func(output, payload []byte) ([]byte, error) {
		for _, size := range sizes {
			output, payload = appendSwapped(output, payload[:size], size), payload[size:]
		}
		return output, nil
	}
}

// appendSwapped appends the numbers in words, which have size 2, 4 or 8, in network byte order.
func appendSwapped(output, words []byte, size int) []byte {
	for ; len(words) >= size; words = words[size:] {
		switch size {
		case 2:
			output = append(output, words[1], words[0])
		case 4:
			output = network.AppendUint32(output, native.Uint32(words))
		default:
			output = network.AppendUint64(output, native.Uint64(words))
		}
	}
	return output
}

// TrimName returns the bytes of a value of type name that precede its terminator.
func TrimName(payload []byte) []byte {
	name, _, _ := bytes.Cut(payload, []byte{0})
	return name
}

func convertName(output, payload []byte) ([]byte, error) {
	return append(output, TrimName(payload)...), nil
}

// convertBits converts a bit count and the bits.
func convertBits(output, payload []byte) ([]byte, error) {
	if len(payload) < 4 {
		return nil, newFormatError("bit string", payload)
	}
	return append(appendSwapped(output, payload[:4], 4), payload[4:]...), nil
}

// convertAddress converts a family, a mask length and an address.
func convertAddress(isCIDR byte) conversion {
	const familyIPv4 = 2
	return func(output, payload []byte) ([]byte, error) {
		size := 16
		if len(payload) > 0 && payload[0] == familyIPv4 {
			size = 4
		}
		if len(payload) < 2+size {
			return nil, newFormatError("network address", payload)
		}
		return append(append(output, payload[0], payload[1], isCIDR, byte(size)), payload[2:2+size]...), nil
	}
}

// appendCounted converts a 4-byte header and the wordCount 8-byte numbers at offset.
func appendCounted(output, payload []byte, offset, wordCount int, typeName string) ([]byte, error) {
	if len(payload) < offset+8*wordCount {
		return nil, newFormatError(typeName, payload)
	}
	return appendSwapped(appendSwapped(output, payload[:4], 4), payload[offset:offset+8*wordCount], 8), nil
}

// peekCount returns the first 4 bytes of payload as a number, or 0 if there are fewer.
func peekCount(payload []byte) int {
	if len(payload) < 4 {
		return 0
	}
	return int(native.Uint32(payload))
}

// convertPath converts a point count, a closed flag, padding and the points.
func convertPath(output, payload []byte) ([]byte, error) {
	var isClosed byte
	if len(payload) >= 8 && native.Uint32(payload[4:]) != 0 {
		isClosed = 1
	}
	return appendCounted(append(output, isClosed), payload, 12, 2*peekCount(payload), "path")
}

// convertPolygon converts a point count, a bounding box that is not sent, and the points.
func convertPolygon(output, payload []byte) ([]byte, error) {
	return appendCounted(output, payload, 36, 2*peekCount(payload), "polygon")
}

// convertSnapshot converts a count, xmin, xmax and that many transaction ids.
func convertSnapshot(output, payload []byte) ([]byte, error) {
	return appendCounted(output, payload, 4, 2+peekCount(payload), "snapshot")
}
