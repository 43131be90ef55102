package datum

import (
	"fmt"
	"slices"

	"slipstream/internal/source/wal/xlog"
)

// NewEnum returns the conversion of an enum type. labels maps a pg_enum OID to its label.
func NewEnum(labels map[uint32]string) *Type {
	return &Type{Storage: Storage{Length: 4, Alignment: 4}, convert: func(output, payload []byte) ([]byte, error) {
		label, found := labels[native.Uint32(payload)]
		if !found {
			return nil, fmt.Errorf("%w: no enum label has OID %d", ErrMalformed, native.Uint32(payload))
		}
		return append(output, label...), nil
	}}
}

// array is a parsed array value.
type array struct {
	elementOID uint32
	// dimensions holds the length of each dimension, then each lower bound.
	dimensions   []byte
	elementCount int
	bitmap, data []byte
}

// parseArray parses a dimension count, a data offset that is 0 without a null bitmap, the element
// type, the dimensions, the bitmap and the elements.
func parseArray(payload []byte) (array, error) {
	const headerSize, maxDimensionCount = 12, 6
	dimensionCount := peekCount(payload)
	bitmapStart := headerSize + 8*dimensionCount
	if dimensionCount > maxDimensionCount || len(payload) < bitmapStart {
		return array{}, newFormatError("array", payload)
	}
	parsed := array{elementOID: native.Uint32(payload[8:]), dimensions: payload[headerSize:bitmapStart], elementCount: min(dimensionCount, 1)}
	for index := range dimensionCount {
		// Each element takes at least a bit, which also keeps the product from overflowing.
		if parsed.elementCount *= int(native.Uint32(parsed.dimensions[4*index:])); parsed.elementCount/8 > len(payload) {
			return array{}, newFormatError("array", payload)
		}
	}
	bitmapEnd, dataStart := bitmapStart, bitmapStart
	if dataOffset := int(native.Uint32(payload[4:])); dataOffset != 0 {
		bitmapEnd, dataStart = bitmapStart+(parsed.elementCount+7)/8, dataOffset-varlenaHeaderSize
	}
	if dataStart < bitmapEnd || dataStart > len(payload) {
		return array{}, newFormatError("array", payload)
	}
	parsed.bitmap, parsed.data = payload[bitmapStart:bitmapEnd], payload[dataStart:]
	return parsed, nil
}

// ReadOnlyElement returns the payload of the element of a one-element array.
func ReadOnlyElement(payload []byte, element Storage) ([]byte, error) {
	parsed, err := parseArray(payload)
	if err != nil || parsed.elementCount != 1 || xlog.IsNull(parsed.bitmap, 0) {
		return nil, newFormatError("one-element array", payload)
	}
	value, _, err := element.ReadInline(parsed.data, 0)
	return value, err
}

// NewArray returns the conversion of an array type.
func NewArray(storage Storage, element *Type) *Type {
	if element.hasStoredArrays {
		return &Type{Storage: storage, convert: formatStoredArray, nestingErr: element.nestingErr}
	}
	element = element.getNested()
	return &Type{Storage: storage, unsupported: element.unsupported, convert: func(output, payload []byte) ([]byte, error) {
		parsed, err := parseArray(payload)
		if err != nil {
			return nil, err
		}
		lengths, lowerBounds := parsed.dimensions[:len(parsed.dimensions)/2], parsed.dimensions[len(parsed.dimensions)/2:]
		output = network.AppendUint32(output, uint32(len(lengths)/4))
		output = network.AppendUint32(output, uint32(min(len(parsed.bitmap), 1)))
		output = network.AppendUint32(output, parsed.elementOID)
		for offset := 0; offset < len(lengths); offset += 4 {
			output = appendSwapped(appendSwapped(output, lengths[offset:offset+4], 4), lowerBounds[offset:offset+4], 4)
		}
		offset := 0
		for index := range parsed.elementCount {
			if xlog.IsNull(parsed.bitmap, index) {
				output = appendNull(output)
			} else if output, offset, err = element.appendInline(output, parsed.data, element.Align(offset)); err != nil {
				return nil, err
			}
		}
		return output, nil
	}}
}

// NewComposite returns the conversion of a composite type. Its omitted columns are the dropped ones.
func NewComposite(storage Storage, columns []Column) *Type {
	// tupleStart is the size of the type modifier, the type OID and the unused tuple address.
	const tupleStart = 14
	var fieldCount uint32
	columns = slices.Clone(columns)
	for index, column := range columns {
		if !column.IsOmitted {
			columns[index].Type = column.Type.getNested()
			fieldCount++
		}
	}
	return &Type{Storage: storage, unsupported: CheckColumns(columns), convert: func(output, payload []byte) ([]byte, error) {
		var nested Converter
		return nested.appendColumns(network.AppendUint32(output, fieldCount), columns, payload[min(tupleStart, len(payload)):], nil, asComposite)
	}}
}

// NewRange returns the conversion of a range type: its OID, the finite bounds and a flag byte.
func NewRange(storage Storage, subtype *Type) *Type {
	subtype = subtype.getNested()
	return &Type{Storage: storage, unsupported: subtype.unsupported, convert: func(output, payload []byte) ([]byte, error) {
		if len(payload) < 5 {
			return nil, newFormatError("range", payload)
		}
		return appendRange(output, subtype, payload[len(payload)-1], payload[4:len(payload)-1])
	}}
}

func appendRange(output []byte, subtype *Type, flags byte, bounds []byte) ([]byte, error) {
	const isEmpty, lowerInfinite, upperInfinite = 0x01, 0x08, 0x10
	output = append(output, flags)
	offset := 0
	for _, isInfinite := range [...]byte{lowerInfinite, upperInfinite} {
		if flags&(isEmpty|isInfinite) != 0 {
			continue
		}
		var err error
		if output, offset, err = subtype.appendInline(output, bounds, offset); err != nil {
			return nil, err
		}
	}
	return output, nil
}

// NewMultirange returns the conversion of a multirange type: its OID, a range count, the length or
// the offset of each range's bounds from the second on, each range's flag byte, and the bounds.
func NewMultirange(storage Storage, subtype *Type) *Type {
	const headerSize, itemIsOffset = 8, 1 << 31
	subtype = subtype.getNested()
	return &Type{Storage: storage, unsupported: subtype.unsupported, convert: func(output, payload []byte) ([]byte, error) {
		if len(payload) < headerSize {
			return nil, newFormatError("multirange", payload)
		}
		count := peekCount(payload[4:])
		output = network.AppendUint32(output, uint32(count))
		flagsStart := headerSize + 4*(count-1)
		boundsStart := subtype.Align(varlenaHeaderSize+flagsStart+count) - varlenaHeaderSize
		if count > 0 && boundsStart > len(payload) {
			return nil, newFormatError("multirange", payload)
		}
		offset := 0
		for index := range count {
			if index > 0 {
				item := peekCount(payload[headerSize+4*(index-1):])
				if offset += item; item&itemIsOffset != 0 {
					offset = item &^ itemIsOffset
				}
			}
			start := len(output)
			var err error
			output, err = appendRange(append(output, 0, 0, 0, 0), subtype, payload[flagsStart+index], payload[min(boundsStart+offset, len(payload)):])
			if err != nil {
				return nil, err
			}
			network.PutUint32(output[start:], uint32(len(output)-start-4))
		}
		return output, nil
	}}
}
