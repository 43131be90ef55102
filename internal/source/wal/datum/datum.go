// Package datum converts PostgreSQL's on-disk values to the binary format of their types' send functions, or to text for a type
// without one, without encoding conversion.
// Its output is byte for byte what pgoutput sends, except where a conversion's comment says otherwise.
package datum

import (
	"encoding/binary"
	"errors"
	"fmt"

	"slipstream/internal/source/wal/compression"
)

var (
	// ErrMalformed is wrapped by the error for a value that does not have its type's format.
	ErrMalformed = errors.New("malformed value")
	// ErrUnsupportedType is wrapped by the error for a value whose type has no conversion.
	ErrUnsupportedType = errors.New("unsupported type")
	// ErrInexact is wrapped by the error for a value that its type's receive function would change.
	ErrInexact = errors.New("inexact value")
)

var (
	native  = binary.LittleEndian
	network = binary.BigEndian
)

const (
	// variableLength is the typlen of a type whose values begin with a varlena header.
	variableLength    = -1
	varlenaHeaderSize = 4
	// externalHeader begins a TOAST pointer, and onDiskTag follows it.
	externalHeader      = 0x01
	onDiskTag           = 18
	externalPointerSize = 16
	sizeMask            = 1<<30 - 1
)

// Storage describes how the values of a type are laid out on disk.
type Storage struct {
	// Length is the size in bytes, or -1 for a varlena.
	Length int
	// Alignment is 1, 2, 4 or 8.
	Alignment int
}

// NewStorage returns the Storage for a typlen and a typalign.
func NewStorage(length int16, alignment byte) Storage {
	storage := Storage{Length: int(length), Alignment: 1}
	switch alignment {
	case 's':
		storage.Alignment = 2
	case 'i':
		storage.Alignment = 4
	case 'd':
		storage.Alignment = 8
	}
	return storage
}

// Align rounds offset up to the alignment.
func (s Storage) Align(offset int) int { return alignUp(offset, s.Alignment) }

func alignUp(offset, alignment int) int { return (offset + alignment - 1) &^ (alignment - 1) }

// form is how a value is stored.
type form uint8

const (
	formInvalid form = iota
	formPlain
	formCompressed
	formExternal
)

// read returns the value at offset in data, without its padding and its varlena header, and the
// offset that follows it. data[0] must be 8-byte aligned on disk.
func (s Storage) read(data []byte, offset int) (payload []byte, stored form, end int) {
	if s.Length > 0 {
		offset = s.Align(offset)
		if end = offset + s.Length; end > len(data) {
			return nil, formInvalid, 0
		}
		return data[offset:end], formPlain, end
	}
	if s.Length != variableLength || offset >= len(data) {
		return nil, formInvalid, 0
	}
	// Padding is zero. A one-byte header has its low bit set and is not aligned.
	switch header := data[offset]; {
	case header == externalHeader:
		offset, end, stored = offset+2, offset+2+externalPointerSize, formExternal
		if end <= len(data) && data[offset-1] != onDiskTag {
			return nil, formInvalid, 0
		}
	case header&1 != 0:
		offset, end, stored = offset+1, offset+int(header>>1), formPlain
	default:
		if offset = s.Align(offset); offset+varlenaHeaderSize > len(data) {
			return nil, formInvalid, 0
		}
		word := native.Uint32(data[offset:])
		offset, end, stored = offset+varlenaHeaderSize, offset+int(word>>2), formPlain
		if word&2 != 0 {
			stored = formCompressed
		}
	}
	if end < offset || end > len(data) {
		return nil, formInvalid, 0
	}
	return data[offset:end], stored, end
}

// ReadInline returns the decompressed value at offset in data, without its varlena header, and
// the offset that follows it. The value must not be a TOAST pointer.
func (s Storage) ReadInline(data []byte, offset int) (payload []byte, end int, err error) {
	payload, stored, end := s.read(data, offset)
	switch stored {
	case formPlain:
		return payload, end, nil
	case formCompressed:
		payload, err = decompress(nil, payload)
		return payload, end, err
	}
	return nil, 0, fmt.Errorf("%w: no inline value of length %d at offset %d of %d bytes", ErrMalformed, s.Length, offset, len(data))
}

// decompress expands a compressed payload into buffer. The payload begins with 30 bits of
// decompressed size and 2 bits of method.
func decompress(buffer, payload []byte) ([]byte, error) {
	if len(payload) < 4 {
		return nil, newFormatError("compressed value", payload)
	}
	word := native.Uint32(payload)
	size, method := int(word&sizeMask), compression.Method(word>>30)
	if method > compression.LZ4 || size > compression.MaxRatio*len(payload) {
		return nil, fmt.Errorf("%w: %d bytes are declared as %d bytes compressed with method %d", ErrMalformed, len(payload), size, method)
	}
	if cap(buffer) < size {
		buffer = make([]byte, size)
	}
	if err := compression.Decompress(method, buffer[:size], payload[4:]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return buffer[:size], nil
}

// newFormatError does not quote the payload, because errors are logged and rows are confidential.
func newFormatError(typeName string, payload []byte) error {
	return fmt.Errorf("%w: invalid %s of %d bytes", ErrMalformed, typeName, len(payload))
}

// Type converts the values of one type.
type Type struct {
	Storage
	// convert appends the send format of a plain payload to output.
	convert func(output, payload []byte) ([]byte, error)
	// shortcut is set if the conversion is simple enough to be done in the tuple loop.
	shortcut shortcut
	// unsupported is the reason why this type, or a type that it contains, cannot be converted.
	unsupported error
	// nestingErr is set for a type that is converted to text, which no container's send format can hold.
	nestingErr error
	// hasStoredArrays is set if the arrays of such a type travel as package storedvalue defines.
	hasStoredArrays bool
}

type shortcut uint8

const (
	shortcutNone shortcut = iota
	shortcutCopy
	shortcutSwap32
	shortcutSwap64
)

// NewUnsupported returns a type whose values cannot be converted. NULL is still valid.
func NewUnsupported(storage Storage, name string, oid uint32) *Type {
	return newFailing(storage, fmt.Errorf("%w %s (OID %d)", ErrUnsupportedType, name, oid))
}

func newFailing(storage Storage, err error) *Type {
	return &Type{Storage: storage, unsupported: err, convert: func(_, _ []byte) ([]byte, error) { return nil, err }}
}

// getNested returns the type that converts t's values inside a container.
func (t *Type) getNested() *Type {
	if t.nestingErr == nil {
		return t
	}
	return newFailing(t.Storage, t.nestingErr)
}

// CheckSupport returns an error that wraps ErrUnsupportedType if some value cannot be converted.
func (t *Type) CheckSupport() error { return t.unsupported }

// AppendValue appends the length and the send format of a plain payload to output.
func (t *Type) AppendValue(output, payload []byte) ([]byte, error) {
	if t.Length > 0 && len(payload) != t.Length {
		return nil, newFormatError("fixed-length value", payload)
	}
	start := len(output)
	output, err := t.convert(append(output, 0, 0, 0, 0), payload)
	if err != nil {
		return nil, err
	}
	size := len(output) - start - 4
	if size > sizeMask {
		return nil, fmt.Errorf("%w: the binary format has %d bytes, more than PostgreSQL accepts", ErrMalformed, size)
	}
	network.PutUint32(output[start:], uint32(size))
	return output, nil
}

// appendInline appends the value at offset in data and returns the offset that follows it.
func (t *Type) appendInline(output, data []byte, offset int) ([]byte, int, error) {
	payload, end, err := t.ReadInline(data, offset)
	if err != nil {
		return nil, 0, err
	}
	output, err = t.AppendValue(output, payload)
	return output, end, err
}

func appendNull(output []byte) []byte { return append(output, 0xff, 0xff, 0xff, 0xff) }
