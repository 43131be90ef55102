package datum

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
)

// formatLquery writes the text of ltree's lquery. After a header it has 8-byte aligned levels, each with a header and its alternatives.
func formatLquery(output, payload []byte) ([]byte, error) {
	const headerSize, levelHeaderSize = 12, 16
	input := cursor{rest: payload}
	header := cursor{rest: input.read(headerSize)}
	for index := range header.readUint16() {
		if len(input.rest) < levelHeaderSize {
			return nil, newFormatError("lquery", payload)
		}
		if index > 0 {
			output = append(output, '.')
		}
		level := cursor{rest: input.read(min(alignUp(int(native.Uint16(input.rest)), 8), len(input.rest)))}
		if output = appendLqueryLevel(output, &level); level.isTruncated {
			return nil, newFormatError("lquery", payload)
		}
	}
	if header.isTruncated {
		return nil, newFormatError("lquery", payload)
	}
	return output, nil
}

// appendLqueryLevel takes a size, flags, a count of alternatives, the bounds of the repetitions, padding and the alternatives.
func appendLqueryLevel(output []byte, level *cursor) []byte {
	const isNegated, hasRepetitions = 0x10, 0x20
	_, flags, alternativeCount, low, high := level.readUint16(), level.readUint16(), level.readUint16(), level.readUint16(), level.readUint16()
	level.read(6)
	if alternativeCount == 0 {
		output = append(output, '*')
	} else if flags&isNegated != 0 {
		output = append(output, '!')
	}
	for index := 0; index < int(alternativeCount) && !level.isTruncated; index++ {
		if index > 0 {
			output = append(output, '|')
		}
		_, length, modifiers := level.readUint32(), int(level.readUint16()), level.readByte()
		output = appendLabel(output, level.read(length), modifiers)
		level.read(alignUp(length, 8) - length + 1)
	}
	switch isUnbounded := low == 0 && high == math.MaxUint16; {
	case alternativeCount == 0 && isUnbounded, alternativeCount > 0 && flags&hasRepetitions == 0:
		return output
	case low == high:
		return fmt.Appendf(output, "{%d}", low)
	}
	if output = append(output, '{'); low > 0 {
		output = strconv.AppendUint(output, uint64(low), 10)
	}
	if output = append(output, ','); high < math.MaxUint16 {
		output = strconv.AppendUint(output, uint64(high), 10)
	}
	return append(output, '}')
}

// appendLabel appends a label of an lquery or an ltxtquery, and the symbols of its modifiers.
func appendLabel(output, label []byte, modifiers byte) []byte {
	output = append(output, label...)
	for index, symbol := range []byte("%@*") {
		if modifiers&(4>>index) != 0 {
			output = append(output, symbol)
		}
	}
	return output
}

// booleanQuery is an ltxtquery or intarray's query_int. An item begins with its kind in 2 bytes, and has its value at byte 4.
// An operator's value is its symbol. Its right operand follows it, and then its left one.
type booleanQuery struct {
	itemCount     int
	getItem       func(index int) []byte
	appendOperand func(output, item []byte) []byte
	// ends has the index that follows each item's operands.
	ends []int32
}

const queryOperandKind = 2

// getSymbol returns 0 for an operand.
func (q *booleanQuery) getSymbol(index int) byte {
	if item := q.getItem(index); native.Uint16(item) != queryOperandKind {
		return max(item[4], 1)
	}
	return 0
}

// format returns nil if the items are no single expression.
func (q *booleanQuery) format(output []byte) []byte {
	q.ends = make([]int32, q.itemCount)
	for index := q.itemCount - 1; index >= 0; index-- {
		end, operandCount := int32(index+1), 0
		if symbol := q.getSymbol(index); symbol == '!' {
			operandCount = 1
		} else if symbol != 0 {
			operandCount = 2
		}
		for range operandCount {
			if int(end) >= q.itemCount {
				return nil
			}
			end = q.ends[end]
		}
		q.ends[index] = end
	}
	if q.itemCount == 0 || int(q.ends[0]) != q.itemCount {
		return nil
	}
	return q.appendExpression(output, 0, 0, 0)
}

// appendExpression takes the symbol of the parent operator, or 0. It returns nil if the depth exceeds maxNestingDepth.
func (q *booleanQuery) appendExpression(output []byte, index int, parent byte, depth int) []byte {
	symbol := q.getSymbol(index)
	if output == nil || depth > maxNestingDepth {
		return nil
	} else if symbol == 0 {
		return q.appendOperand(output, q.getItem(index))
	}
	needsParentheses := parent == '!' || parent != 0 && symbol == '|'
	if needsParentheses {
		output = append(output, "( "...)
	}
	if symbol == '!' {
		output = append(output, '!')
	} else if output = q.appendExpression(output, int(q.ends[index+1]), symbol, depth+1); output != nil {
		output = append(output, ' ', symbol, ' ')
	}
	if output = q.appendExpression(output, index+1, symbol, depth+1); output != nil && needsParentheses {
		output = append(output, " )"...)
	}
	return output
}

// formatLtxtquery takes an item count, the items and their terminated labels.
// An operand ends with its modifiers, and its label's length and offset.
func formatLtxtquery(output, payload []byte) ([]byte, error) {
	const itemSize = 12
	input := cursor{rest: payload}
	items := input.read(itemSize * int(input.readUint32()))
	query := booleanQuery{
		itemCount: len(items) / itemSize,
		getItem:   func(index int) []byte { return items[index*itemSize:] },
		appendOperand: func(output, item []byte) []byte {
			label, _, isTerminated := bytes.Cut(input.rest[min(int(native.Uint16(item[10:])), len(input.rest)):], []byte{0})
			if !isTerminated || len(output) > sizeMask {
				return nil
			}
			return appendLabel(output, label, item[8])
		},
	}
	if output = query.format(output); output == nil {
		return nil, newFormatError("ltxtquery", payload)
	}
	return output, nil
}

// formatQueryInt takes an item count and the items, in reverse order.
func formatQueryInt(output, payload []byte) ([]byte, error) {
	const itemSize = 8
	input := cursor{rest: payload}
	items := input.read(itemSize * int(input.readUint32()))
	query := booleanQuery{
		itemCount: len(items) / itemSize,
		getItem:   func(index int) []byte { return items[len(items)-(index+1)*itemSize:] },
		appendOperand: func(output, item []byte) []byte {
			return strconv.AppendInt(output, int64(int32(native.Uint32(item[4:]))), 10)
		},
	}
	if output = query.format(output); output == nil {
		return nil, newFormatError("query_int", payload)
	}
	return output, nil
}
