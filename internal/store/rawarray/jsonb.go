package rawarray

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
)

// A jsonb container is a header, an entry for each child, and the children's data. An object's keys precede its values,
// and are ordered by length and then by bytes. An entry has the child's length, and each offsetStride-th one its end instead.
const (
	jsonbVersion = 1

	containerIsScalar, containerIsObject, containerIsArray = 1 << 28, 1 << 29, 1 << 30

	entryKindShift, entryHasOffset, offsetStride = 28, 1 << 31, 32

	// maxDocumentBytes keeps every offset below 1 << entryKindShift: a character of text needs at most 8 bytes.
	maxDocumentBytes = 16 << 20
	maxDepth         = 100
)

type tokenKind uint32

// The kinds up to tokenContainer are those of an entry.
const (
	tokenString tokenKind = iota
	tokenNumeric
	tokenFalse
	tokenTrue
	tokenNull
	tokenContainer

	isEscaped          tokenKind = 8
	tokenEscapedString           = tokenString | isEscaped
)

// token is a value or a key. A container's children follow it.
type token struct {
	kind tokenKind
	// start and end are the bounds of a scalar in the text, without quotes. A container has its header in start.
	start, end uint32
	// next is the index of the token after all descendants.
	next uint32
}

// jsonbEncoder converts the text that jsonb_out writes. It rejects other white space, exponents, unordered keys and needless escapes.
type jsonbEncoder struct {
	text   []byte
	tokens []token
}

// appendDocument needs an output whose length is a multiple of lengthWordSize.
func (e *jsonbEncoder) appendDocument(output, text []byte) (_ []byte, isValid bool) {
	e.text, e.tokens = text, append(e.tokens[:0], token{start: containerIsScalar | containerIsArray | 1})
	switch {
	case len(text) > maxDocumentBytes || e.scanValue(0, 0) != len(text):
	case e.tokens[1].kind == tokenContainer:
		output, isValid = e.appendContainer(output, 1)
	default:
		output, isValid = e.appendContainer(output, 0)
	}
	e.text = nil
	return output, isValid
}

// scanValue adds the tokens of the value at offset, and returns its end or -1.
func (e *jsonbEncoder) scanValue(offset, depth int) int {
	text, kind, end := e.text, tokenNumeric, 0
	if offset >= len(text) {
		return -1
	}
	switch first := text[offset]; {
	case first == '"':
		return e.scanString(offset + 1)
	case first == '{' || first == '[':
		return e.scanContainer(offset, depth)
	case first <= '9':
		end = scanNumber(text, offset)
	case bytes.HasPrefix(text[offset:], []byte("true")):
		kind, end = tokenTrue, offset+len("true")
	case bytes.HasPrefix(text[offset:], []byte("false")):
		kind, end = tokenFalse, offset+len("false")
	case bytes.HasPrefix(text[offset:], []byte("null")):
		kind, end = tokenNull, offset+len("null")
	default:
		return -1
	}
	e.addScalar(kind, offset, end)
	return end
}

func (e *jsonbEncoder) addScalar(kind tokenKind, start, end int) {
	e.tokens = append(e.tokens, token{kind: kind, start: uint32(start), end: uint32(end), next: uint32(len(e.tokens) + 1)})
}

func scanNumber(text []byte, offset int) int {
	if text[offset] == '-' {
		offset++
	}
	end := scanDigits(text, offset)
	if end < 0 || text[offset] == '0' && end > offset+1 {
		return -1
	} else if end < len(text) && text[end] == '.' {
		return scanDigits(text, end+1)
	}
	return end
}

func scanDigits(text []byte, start int) int {
	end := start
	for end < len(text) && text[end]-'0' <= 9 {
		end++
	}
	if end == start {
		return -1
	}
	return end
}

func (e *jsonbEncoder) scanString(start int) int {
	text, kind := e.text, tokenString
	for end := skipPlainWords(text, start); end < len(text); end++ {
		switch character := text[end]; {
		case character == '"':
			e.addScalar(kind, start, end)
			return end + 1
		case character == '\\':
			kind, end = tokenEscapedString, skipPlainWords(text, end+2)-1
		case character < ' ':
			return -1
		}
	}
	return -1
}

// skipPlainWords returns the offset of the next quote, backslash or control character, or one within the last 8 bytes. It tests 8 bytes at once.
func skipPlainWords(text []byte, offset int) int {
	const ones = 0x0101010101010101
	for ; offset+8 <= len(text); offset += 8 {
		word := binary.LittleEndian.Uint64(text[offset:])
		// A difference has the high bit of each byte that was smaller than the subtrahend. A borrow affects only later bytes.
		if found := ((word ^ '"'*ones - ones) | (word ^ '\\'*ones - ones) | (word - ' '*ones)) &^ word & (0x80 * ones); found != 0 {
			return offset + bits.TrailingZeros64(found)/8
		}
	}
	return offset
}

// skipSeparator returns the offset after separator and a space, or -1. It accepts an offset of -1.
func (e *jsonbEncoder) skipSeparator(offset int, separator byte) int {
	if offset < 0 || offset+2 >= len(e.text) || e.text[offset] != separator || e.text[offset+1] != ' ' {
		return -1
	}
	return offset + 2
}

func (e *jsonbEncoder) scanContainer(offset, depth int) int {
	index, header, closing := len(e.tokens), uint32(containerIsArray), byte(']')
	if e.text[offset] == '{' {
		header, closing = containerIsObject, '}'
	}
	e.tokens = append(e.tokens, token{kind: tokenContainer})
	offset++
	for count := uint32(0); 0 <= offset && offset < len(e.text) && depth < maxDepth; count++ {
		if e.text[offset] == closing {
			e.tokens[index].start, e.tokens[index].next = header|count, uint32(len(e.tokens))
			return offset + 1
		}
		if count > 0 {
			offset = e.skipSeparator(offset, ',')
		}
		if header == containerIsObject && offset >= 0 {
			if e.text[offset] != '"' {
				return -1
			}
			offset = e.skipSeparator(e.scanString(offset+1), ':')
		}
		if offset >= 0 {
			offset = e.scanValue(offset, depth+1)
		}
	}
	return -1
}

func (e *jsonbEncoder) appendContainer(output []byte, index uint32) (_ []byte, isValid bool) {
	tokens, header := e.tokens, e.tokens[index].start
	entryCount, keyCount := int(header&(containerIsScalar-1)), 0
	if header&containerIsObject != 0 {
		entryCount, keyCount = 2*entryCount, entryCount
	}
	output = binary.LittleEndian.AppendUint32(appendPadding(output), header)
	entriesStart, dataStart := len(output), len(output)+4*entryCount
	output = slices.Grow(output, 4*entryCount)[:dataStart]
	childIndex, previousStart := index+1, dataStart
	for entryIndex := range entryCount {
		start, child := len(output), tokens[childIndex]
		if child.kind == tokenString {
			output = append(output, e.text[child.start:child.end]...)
		} else if output, isValid = e.appendChild(output, childIndex); !isValid {
			return output, false
		}
		if 0 < entryIndex && entryIndex < keyCount && !precedesKey(output[previousStart:start], output[start:]) {
			return output, false
		}
		entry := uint32(len(output) - start)
		if entryIndex%offsetStride == 0 {
			entry = uint32(len(output)-dataStart) | entryHasOffset
		}
		binary.LittleEndian.PutUint32(output[entriesStart+4*entryIndex:], entry|uint32(child.kind&^isEscaped)<<entryKindShift)
		switch childIndex, previousStart = child.next, start; {
		case entryIndex+1 == keyCount:
			childIndex = index + 2
		case entryIndex < keyCount:
			childIndex = tokens[childIndex].next
		case keyCount > 0:
			childIndex++
		}
	}
	return output, true
}

func precedesKey(earlier, later []byte) bool {
	return len(earlier) < len(later) || len(earlier) == len(later) && string(earlier) < string(later)
}

// appendChild appends the data of any token but a tokenString.
func (e *jsonbEncoder) appendChild(output []byte, index uint32) (_ []byte, isValid bool) {
	switch child := e.tokens[index]; child.kind {
	case tokenEscapedString:
		return appendUnescaped(output, e.text[child.start:child.end])
	case tokenContainer:
		return e.appendContainer(output, index)
	case tokenNumeric:
		text, isNegative := bytes.CutPrefix(e.text[child.start:child.end], []byte("-"))
		point := scanDigits(text, 0)
		output = appendPadding(output)
		start := len(output)
		output, isValid = appendDecimalNumeric(append(output, 0, 0, 0, 0), isNegative, text[:point], text[min(point+1, len(text)):])
		putLengthWord(output[start:])
		return output, isValid
	}
	return output, true
}

// shortEscapes maps the letter of an escape sequence to its character.
var shortEscapes = [256]byte{'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', '"': '"', '\\': '\\'}

// appendUnescaped takes the text of a token, in which a character follows each backslash.
func appendUnescaped(output, text []byte) (_ []byte, isValid bool) {
	for {
		plain, escaped, hasEscape := bytes.Cut(text, []byte(`\`))
		if output = append(output, plain...); !hasEscape {
			return output, true
		}
		character, length := shortEscapes[escaped[0]], 1
		if escaped[0] == 'u' && len(escaped) >= len("u0000") {
			if code, err := strconv.ParseUint(string(escaped[1:len("u0000")]), 16, 16); err == nil && code < ' ' {
				character, length = byte(code), len("u0000")
			}
		}
		if character == 0 {
			return output, false
		}
		output, text = append(output, character), escaped[length:]
	}
}
