package change

import (
	"encoding/binary"
	"fmt"
)

// Tuple is a sequence of encoded values, one per replicated column.
type Tuple []byte

// MaxTupleBytes bounds a Tuple in the log. Together with the other rows of its statement it fits into a message of PostgreSQL, which has at most 1 GiB.
const MaxTupleBytes = 1000 << 20

// Value is one encoded column value: a big-endian int32 length and that many bytes. Length -1
// is NULL and length -2 is an unchanged TOAST value. Except for the latter, this is how COPY
// BINARY and binary arrays encode a field, so the store copies values without converting them.
type Value []byte

const (
	valueHeaderSize = 4
	nullLength      = -1
	unchangedLength = -2
)

func (v Value) length() int32 { return int32(binary.BigEndian.Uint32(v)) }

// IsNull reports whether the value is SQL NULL.
func (v Value) IsNull() bool { return v.length() == nullLength }

// IsUnchanged reports whether the value stands for an out-of-line value that an update kept.
func (v Value) IsUnchanged() bool { return v.length() == unchangedLength }

// Data returns the value in its type's binary format, or as text if the type has no send function (see also package storedvalue).
func (v Value) Data() []byte { return v[valueHeaderSize:] }

// AppendData appends a non-null value.
func (t Tuple) AppendData(data []byte) Tuple {
	return append(binary.BigEndian.AppendUint32(t, uint32(len(data))), data...)
}

// AppendNull appends SQL NULL.
func (t Tuple) AppendNull() Tuple { return append(t, 0xff, 0xff, 0xff, 0xff) }

// AppendUnchanged appends the marker of an unchanged TOAST value.
func (t Tuple) AppendUnchanged() Tuple { return append(t, 0xff, 0xff, 0xff, 0xfe) }

// Split appends the tuple's values to values.
func (t Tuple) Split(values []Value) ([]Value, error) { return t.SplitPrefix(values, len(t)) }

// SplitPrefix appends the tuple's first count values, or all if it has fewer, to values.
func (t Tuple) SplitPrefix(values []Value, count int) ([]Value, error) {
	for ; count > 0 && len(t) > 0; count-- {
		if len(t) < valueHeaderSize {
			return nil, fmt.Errorf("%w: tuple ends inside a value length", ErrMalformed)
		}
		length := int(Value(t).length())
		if length < unchangedLength || length > len(t)-valueHeaderSize {
			return nil, fmt.Errorf("%w: value length %d with %d bytes left in the tuple", ErrMalformed, length, len(t)-valueHeaderSize)
		}
		size := valueHeaderSize + max(length, 0)
		values = append(values, Value(t[:size:size]))
		t = t[size:]
	}
	return values, nil
}
