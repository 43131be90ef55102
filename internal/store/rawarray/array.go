// Package rawarray builds the arrays that carry a statement's rows to the store.
//
// An array of a common type is built as PostgreSQL holds it in memory, so the server neither parses its elements nor copies them one by one.
// The server does not validate such an array. So Add accepts only a value for which it writes the bytes that the type's receive function would,
// and the caller sends any other one in the binary format of the protocol.
package rawarray

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
)

const (
	// arrayHeaderSize is that of one dimension, with the length word that the server adds.
	arrayHeaderSize = 24
	// lengthWordSize is the header of a value of variable length, and the alignment of those in this package.
	lengthWordSize = 4
	maxAlignment   = 8
)

// isNativeLayout is set on the machines whose layout this package writes. The store runs on the same machine.
var isNativeLayout = bits.UintSize == 64 && binary.NativeEndian.Uint16([]byte{1, 0}) == 1

type elementFormat uint8

const (
	// formatProtocol is that of the elements of an array in the binary format of the protocol.
	formatProtocol elementFormat = iota
	formatBool
	formatScalar16
	formatScalar32
	formatScalar64
	formatUUID
	formatBytes
	formatText
	formatNumeric
	formatJSONB
)

// rawTypes has the name and the format of each type with raw arrays, by its OID.
var rawTypes = map[uint32]struct {
	name   string
	format elementFormat
}{
	pgtype.BoolOID: {"bool", formatBool}, pgtype.Int2OID: {"int2", formatScalar16}, pgtype.UUIDOID: {"uuid", formatUUID},
	pgtype.Int4OID: {"int4", formatScalar32}, pgtype.Float4OID: {"float4", formatScalar32}, pgtype.DateOID: {"date", formatScalar32},
	pgtype.Int8OID: {"int8", formatScalar64}, pgtype.Float8OID: {"float8", formatScalar64},
	pgtype.TimestampOID: {"timestamp", formatScalar64}, pgtype.TimestamptzOID: {"timestamptz", formatScalar64},
	pgtype.TextOID: {"text", formatText}, pgtype.VarcharOID: {"varchar", formatText}, pgtype.BPCharOID: {"bpchar", formatText},
	pgtype.ByteaOID: {"bytea", formatBytes}, pgtype.NumericOID: {"numeric", formatNumeric}, pgtype.JSONBOID: {"jsonb", formatJSONB},
}

// GetTypeName returns the qualified name of a type that IsRaw.
func GetTypeName(elementType uint32) string { return "pg_catalog." + rawTypes[elementType].name }

// IsRaw reports whether an Array of that type can be raw: a bytea for slipstream.view_array. Any other is in the binary format of the protocol.
func IsRaw(elementType uint32) bool {
	return isNativeLayout && rawTypes[elementType].format != formatProtocol
}

// Array is a one-dimensional array under construction. It has to be Reset before its first use.
type Array struct {
	elementType uint32
	format      elementFormat
	isUTF8      bool
	count       int
	data        []byte
	nullIndexes []int
	jsonb       jsonbEncoder
}

// Reset empties the array. isRaw needs a type that IsRaw. isUTF8 says that the database and the connection have that encoding. Otherwise Add accepts only ASCII text.
func (a *Array) Reset(elementType uint32, isRaw, isUTF8 bool) {
	if a.elementType, a.format, a.isUTF8 = elementType, formatProtocol, isUTF8; isRaw {
		a.format = rawTypes[elementType].format
	}
	a.count, a.data, a.nullIndexes = 0, a.data[:0], a.nullIndexes[:0]
}

// Add appends a value that is not the marker of an unchanged one. If it returns false, the array has to be Reset.
func (a *Array) Add(value change.Value) bool {
	a.count++
	data := value.Data()
	switch {
	case a.format == formatProtocol:
		a.data = append(a.data, value...)
	case len(data) == 8 && a.format == formatScalar64:
		a.data = binary.LittleEndian.AppendUint64(a.data, binary.BigEndian.Uint64(data))
	case len(data) == 4 && a.format == formatScalar32:
		a.data = binary.LittleEndian.AppendUint32(a.data, binary.BigEndian.Uint32(data))
	case value.IsNull():
		a.nullIndexes = append(a.nullIndexes, a.count-1)
	case a.format >= formatBytes && !value.IsUnchanged():
		return a.addVariable(data)
	case len(data) == 2 && a.format == formatScalar16:
		a.data = append(a.data, data[1], data[0])
	case len(data) == 16 && a.format == formatUUID, len(data) == 1 && a.format == formatBool && data[0] <= 1:
		a.data = append(a.data, data...)
	default:
		return false
	}
	return true
}

func (a *Array) addVariable(data []byte) (isValid bool) {
	start := len(a.data)
	output := append(a.data, 0, 0, 0, 0)
	switch a.format {
	case formatNumeric:
		output, isValid = appendSentNumeric(output, data)
	case formatJSONB:
		if isValid = len(data) > 0 && data[0] == jsonbVersion && a.isValidText(data[1:]); isValid {
			output, isValid = a.jsonb.appendDocument(output, data[1:])
		}
	default:
		output, isValid = append(output, data...), a.format == formatBytes || a.isValidText(data)
	}
	putLengthWord(output[start:])
	a.data = appendPadding(output)
	return isValid
}

func (a *Array) isValidText(text []byte) bool {
	if a.isUTF8 {
		return utf8.Valid(text) && bytes.IndexByte(text, 0) < 0
	}
	for _, character := range text {
		if character == 0 || character >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// putLengthWord completes a value of variable length.
func putLengthWord(value []byte) { binary.LittleEndian.PutUint32(value, uint32(len(value))<<2) }

func appendPadding(output []byte) []byte {
	return append(output, 0, 0, 0)[:(len(output)+lengthWordSize-1)&-lengthWordSize]
}

// AppendTo appends the array, which must have an element, as the value of a parameter.
func (a *Array) AppendTo(buffer []byte) []byte {
	if a.format == formatProtocol {
		return append(AppendProtocolHeader(buffer, a.elementType, a.count), a.data...)
	}
	dataOffset := 0
	if len(a.nullIndexes) > 0 {
		dataOffset = (arrayHeaderSize + (a.count+7)/8 + maxAlignment - 1) & -maxAlignment
	}
	// The fields are the count of dimensions, the offset of the data after a bitmap, the element type, the length and the lower bound.
	for _, field := range [...]uint32{1, uint32(dataOffset), a.elementType, uint32(a.count), 1} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	if dataOffset > 0 {
		start := len(buffer)
		buffer = append(buffer, make([]byte, dataOffset-arrayHeaderSize)...)
		bitmap := buffer[start:]
		for index := range (a.count + 7) / 8 {
			bitmap[index] = byte(1<<min(a.count-8*index, 8) - 1)
		}
		for _, index := range a.nullIndexes {
			bitmap[index/8] &^= 1 << (index % 8)
		}
	}
	return append(buffer, a.data...)
}

// AppendProtocolHeader appends what precedes the elements of a one-dimensional array in the binary format of the protocol.
func AppendProtocolHeader(buffer []byte, elementType uint32, count int) []byte {
	// The fields are the count of dimensions, the flags, the element type, the length and the lower bound.
	for _, field := range [...]uint32{1, 0, elementType, uint32(count), 1} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}
