package seed

import (
	"bytes"
	"encoding/binary"

	"slipstream/internal/change"
)

// selectBinaryParts returns the elements of an array if step is allElements, and otherwise that attribute of a composite value.
// It returns nothing for a malformed value, which the store rejects.
func selectBinaryParts(value []byte, step int) (parts []change.Value) {
	if len(value) < 12 {
		return nil
	}
	if step == allElements { // The header has 12 bytes, and 8 for each dimension.
		parts, _ = change.Tuple(value[min(12+8*int(binary.BigEndian.Uint32(value)), len(value)):]).Split(nil)
		return parts
	}
	offset := 4 // The number of attributes precedes them, and a type's OID precedes each.
	for range step + 1 {
		offset += 4
		if parts, _ = change.Tuple(value[min(offset, len(value)):]).SplitPrefix(parts[:0], 1); len(parts) == 0 {
			return nil
		}
		offset += len(parts[0])
	}
	return parts
}

// selectTextParts is selectBinaryParts for the result of array_out or record_out. It omits NULL.
func selectTextParts(value []byte, step int) (parts [][]byte) {
	opening, delimiters, nullText := byte('('), []byte(",)"), ""
	if step == allElements {
		opening, delimiters, nullText = '{', []byte("{,}"), "NULL"
	}
	var part []byte
	var partIndex int
	var isInQuotes, isQuoted bool
	for index := bytes.IndexByte(value, opening) + 1; index < len(value); index++ { // An array's bounds can precede opening.
		switch character := value[index]; {
		case isInQuotes && index+1 < len(value) && (character == '\\' || character == '"' && value[index+1] == '"'):
			index++
			part = append(part, value[index])
		case character == '"':
			isInQuotes, isQuoted = !isInQuotes, true
		case isInQuotes || bytes.IndexByte(delimiters, character) < 0:
			part = append(part, character)
		default:
			if (step == allElements || step == partIndex) && (isQuoted || len(part) > 0 && string(part) != nullText) {
				parts = append(parts, part)
			}
			part, partIndex, isQuoted = nil, partIndex+1, false
		}
	}
	return parts
}

// removeCopyEscapes takes a field of COPY's text format. The letter of a control character's escape stands for that character.
func removeCopyEscapes(field []byte) []byte {
	if bytes.IndexByte(field, '\\') < 0 {
		return field
	}
	text := make([]byte, 0, len(field))
	for index := 0; index < len(field); index++ {
		if field[index] == '\\' && index+1 < len(field) {
			index++
		}
		text = append(text, field[index])
	}
	return text
}
