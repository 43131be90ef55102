package datum

// A jsonb container is a header, one entry per child and the children's data. An object's keys
// precede its values. An entry holds the child's length or, if it has entryHasOffset, its end.
const (
	jsonbCountMask = 1<<28 - 1
	jsonbIsScalar  = 1 << 28
	jsonbIsObject  = 1 << 29
	entryHasOffset = 1 << 31

	jsonbVersion = 1
)

const (
	entryString = iota
	entryNumeric
	entryFalse
	entryTrue
	entryNull
	entryContainer
)

func convertJSONB(output, payload []byte) ([]byte, error) {
	if output = appendContainer(append(output, jsonbVersion), payload, 0); output == nil {
		return nil, newFormatError("jsonb", payload)
	}
	return output, nil
}

// jsonbCursor iterates over the children of a container.
type jsonbCursor struct {
	entries, data []byte
	offset        int
}

// advance returns the next child's kind and its bounds in data, which include leading padding.
func (c *jsonbCursor) advance() (kind, start, end int) {
	entry := int(native.Uint32(c.entries))
	start, end = c.offset, entry&jsonbCountMask
	if entry&entryHasOffset == 0 {
		end += start
	}
	c.entries, c.offset = c.entries[4:], end
	return entry >> 28 & 7, start, end
}

// appendContainer appends the text of a container. It returns nil if the container is invalid.
func appendContainer(output, container []byte, depth int) []byte {
	header := peekCount(container)
	count, isObject := header&jsonbCountMask, header&jsonbIsObject != 0
	dataStart, brackets := 4+4*count, "[]"
	if isObject {
		dataStart, brackets = 4+8*count, "{}"
	}
	if dataStart > len(container) || depth > maxNestingDepth {
		return nil
	}
	keys := jsonbCursor{entries: container[4:dataStart], data: container[dataStart:]}
	values := keys
	if header&jsonbIsScalar != 0 && count == 1 {
		return values.appendChild(output, depth)
	}
	for index := 0; isObject && index < count; index++ {
		values.advance()
	}
	if values.offset > len(values.data) {
		return nil
	}
	if isObject {
		keys.data = keys.data[:values.offset]
	}
	output = append(output, brackets[0])
	for index := range count {
		if index > 0 {
			output = append(output, ", "...)
		}
		if isObject {
			if output = keys.appendChild(output, depth); output == nil {
				return nil
			}
			output = append(output, ": "...)
		}
		if output = values.appendChild(output, depth); output == nil {
			return nil
		}
	}
	return append(output, brackets[1])
}

// appendChild appends the text of the next child. It returns nil if the child is invalid.
func (c *jsonbCursor) appendChild(output []byte, depth int) []byte {
	kind, start, end := c.advance()
	if kind == entryNumeric || kind == entryContainer {
		start = alignUp(start, 4)
	}
	if start > end || end > len(c.data) {
		return nil
	}
	switch child := c.data[start:end]; kind {
	case entryString:
		return appendJSONString(output, child)
	case entryNumeric:
		if output, isValid := appendStoredNumeric(output, child); isValid {
			return output
		}
	case entryFalse:
		return append(output, "false"...)
	case entryTrue:
		return append(output, "true"...)
	case entryNull:
		return append(output, "null"...)
	case entryContainer:
		return appendContainer(output, child, depth+1)
	}
	return nil
}

// shortEscapes maps a byte to the letter of its two-character escape sequence.
var shortEscapes = [256]byte{'\b': 'b', '\f': 'f', '\n': 'n', '\r': 'r', '\t': 't', '"': '"', '\\': '\\'}

// appendJSONString escapes as PostgreSQL does. It treats text as bytes, which suits every server encoding.
func appendJSONString(output, text []byte) []byte {
	const hexDigits = "0123456789abcdef"
	output = append(output, '"')
	start := 0
	for index, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		output, start = append(output, text[start:index]...), index+1
		if letter := shortEscapes[character]; letter != 0 {
			output = append(output, '\\', letter)
		} else {
			output = append(output, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		}
	}
	return append(append(output, text[start:]...), '"')
}
