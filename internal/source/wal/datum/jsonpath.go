package datum

import (
	"fmt"
	"iter"
	"math"
	"strconv"
)

// A stored jsonpath is a header and a tree of items. An item has a kind, the offset of the next step of its path, and
// fields that depend on the kind. Offsets are relative to the item, and 0 means none. The send format is a version byte and text.
const (
	jsonpathVersion = 1
	jsonpathIsLax   = 1 << 31
)

// pathSyntax says which fields an item has and how they are printed.
type pathSyntax uint8

const (
	syntaxUnknown pathSyntax = iota
	syntaxToken
	syntaxString
	syntaxNumber
	syntaxBoolean
	syntaxInfix
	syntaxSign
	// syntaxPredicate, syntaxCall and syntaxCallOfTwo enclose their optional operands in prefix and suffix.
	syntaxPredicate
	syntaxCall
	syntaxCallOfTwo
	syntaxSubscripts
	syntaxLevels
	syntaxRegex
)

type pathItemKind struct {
	syntax         pathSyntax
	prefix, suffix string
	// looseness orders the operators: one with a higher value binds less tightly. It is 0 for other items.
	looseness uint8
}

// pathItemKinds is indexed by the stored kind. PostgreSQL only appends kinds, and this list ends with those of version 18.
var pathItemKinds = [256]pathItemKind{
	0: {syntax: syntaxToken, prefix: "null"}, 1: {syntax: syntaxString}, 2: {syntax: syntaxNumber}, 3: {syntax: syntaxBoolean},

	4: {syntaxInfix, " && ", "", 5}, 5: {syntaxInfix, " || ", "", 6},
	6: {syntaxPredicate, "!(", ")", 0}, 7: {syntaxPredicate, "(", ") is unknown", 0}, 30: {syntaxPredicate, "exists (", ")", 0},
	8: {syntaxInfix, " == ", "", 4}, 9: {syntaxInfix, " != ", "", 4}, 10: {syntaxInfix, " < ", "", 4}, 11: {syntaxInfix, " > ", "", 4},
	12: {syntaxInfix, " <= ", "", 4}, 13: {syntaxInfix, " >= ", "", 4}, 41: {syntaxInfix, " starts with ", "", 4},
	42: {syntaxRegex, " like_regex ", "", 0},

	14: {syntaxInfix, " + ", "", 3}, 15: {syntaxInfix, " - ", "", 3},
	16: {syntaxInfix, " * ", "", 2}, 17: {syntaxInfix, " / ", "", 2}, 18: {syntaxInfix, " % ", "", 2},
	19: {syntaxSign, "+", "", 1}, 20: {syntaxSign, "-", "", 1},

	21: {syntax: syntaxToken, prefix: "[*]"}, 22: {syntax: syntaxToken, prefix: ".*"}, 23: {syntax: syntaxSubscripts},
	24: {syntax: syntaxLevels, prefix: ".**"}, 25: {syntax: syntaxString, prefix: "."}, 29: {syntaxCall, "?(", ")", 0},
	26: {syntax: syntaxToken, prefix: "@"}, 27: {syntax: syntaxToken, prefix: "$"}, 28: {syntax: syntaxString, prefix: "$"},
	40: {syntax: syntaxToken, prefix: "last"},

	31: newMethod("type"), 32: newMethod("size"), 33: newMethod("abs"), 34: newMethod("floor"), 35: newMethod("ceiling"),
	36: newMethod("double"), 38: newMethod("keyvalue"), 43: newMethod("bigint"), 44: newMethod("boolean"), 45: newMethod("date"),
	47: newMethod("integer"), 48: newMethod("number"), 49: newMethod("string"),
	37: {syntaxCall, ".datetime(", ")", 0}, 46: {syntaxCallOfTwo, ".decimal(", ")", 0},
	50: {syntaxCall, ".time(", ")", 0}, 51: {syntaxCall, ".time_tz(", ")", 0},
	52: {syntaxCall, ".timestamp(", ")", 0}, 53: {syntaxCall, ".timestamp_tz(", ")", 0},
}

func newMethod(name string) pathItemKind {
	return pathItemKind{syntax: syntaxToken, prefix: "." + name + "()"}
}

// The values of a parent's looseness with which an operator is always parenthesized, and with which only a later step requires it.
const (
	tightestParent = 0
	loosestParent  = math.MaxUint8
)

// pathWriter prints the items of one value.
type pathWriter struct {
	output, items []byte
	// minOffset follows the last printed item. Items are stored in the order of their text, so none is printed twice.
	minOffset, depth int
	isMalformed      bool
}

// convertJSONPath writes what jsonpath_send does, with one exception. It keeps the parentheses of an operator that
// has a later step, as in ($.a * $.b).abs() + 1. PostgreSQL drops them, and its text then means another path.
func convertJSONPath(output, payload []byte) ([]byte, error) {
	header := peekCount(payload)
	if header&^jsonpathIsLax != jsonpathVersion {
		return nil, newFormatError("jsonpath", payload)
	}
	writer := pathWriter{output: append(output, jsonpathVersion), items: payload[4:]}
	if header&jsonpathIsLax == 0 {
		writer.writeText("strict ")
	}
	if writer.writePath(0, tightestParent); writer.isMalformed {
		return nil, newFormatError("jsonpath", payload)
	}
	return writer.output, nil
}

// FindJSONPaths yields the exact text of each uncompressed jsonpath in the heap tuples in stored, at any depth.
// Other bytes can resemble a short path.
func FindJSONPaths(stored []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		for offset := range stored {
			if peekCount(stored[offset:])&^jsonpathIsLax != jsonpathVersion {
				continue
			}
			if sent, err := convertJSONPath(nil, stored[offset:]); err == nil && !yield(string(sent[1:])) {
				return
			}
		}
	}
}

func (w *pathWriter) writeText(text string) { w.output = append(w.output, text...) }

// writePath prints the item at offset and the steps that follow it.
func (w *pathWriter) writePath(offset int, parentLooseness uint8) {
	w.depth++
	for hasItem := true; hasItem && !w.isMalformed; {
		if offset < w.minOffset || offset >= len(w.items) || w.depth > maxNestingDepth || len(w.output) > sizeMask {
			w.isMalformed = true
			break
		}
		fields := cursor{rest: w.items[offset:]}
		kind := pathItemKinds[fields.readByte()]
		fields.read(alignUp(offset+1, 4) - offset - 1)
		next := int(fields.readUint32())
		w.minOffset, hasItem = offset+1, next != 0

		isOperator := kind.syntax == syntaxInfix || kind.syntax == syntaxSign || kind.syntax == syntaxRegex
		needsParentheses := isOperator && kind.looseness >= parentLooseness ||
			hasItem && (isOperator || kind.syntax == syntaxNumber || kind.syntax == syntaxPredicate)
		if needsParentheses {
			w.writeText("(")
		}
		if w.writeItem(kind, offset, &fields); needsParentheses {
			w.writeText(")")
		}
		w.isMalformed = w.isMalformed || fields.isTruncated
		offset += next
	}
	w.depth--
}

func (w *pathWriter) writeItem(kind pathItemKind, offset int, fields *cursor) {
	switch kind.syntax {
	case syntaxToken:
		w.writeText(kind.prefix)
	case syntaxString:
		w.writeText(kind.prefix)
		w.writeString(fields)
	case syntaxNumber:
		w.writeNumber(fields.rest)
	case syntaxBoolean:
		w.output = strconv.AppendBool(w.output, fields.readByte() != 0)
	case syntaxInfix:
		w.writePath(offset+int(fields.readUint32()), kind.looseness)
		w.writeText(kind.prefix)
		w.writePath(offset+int(fields.readUint32()), kind.looseness)
	case syntaxSign:
		w.writeText(kind.prefix)
		w.writePath(offset+int(fields.readUint32()), kind.looseness)
	case syntaxPredicate, syntaxCall, syntaxCallOfTwo:
		w.writeText(kind.prefix)
		if w.writeOptionalPath("", offset, fields); kind.syntax == syntaxCallOfTwo {
			w.writeOptionalPath(",", offset, fields)
		}
		w.writeText(kind.suffix)
	case syntaxSubscripts:
		w.writeSubscripts(offset, fields)
	case syntaxLevels:
		w.writeText(kind.prefix)
		w.writeLevels(fields.readUint32(), fields.readUint32())
	case syntaxRegex:
		flags := fields.readUint32()
		w.writePath(offset+int(fields.readUint32()), kind.looseness)
		w.writeText(kind.prefix)
		w.writeString(fields)
		w.writeRegexFlags(flags)
	case syntaxUnknown:
		w.isMalformed = true
	}
}

// writeOptionalPath prints separator and the operand whose offset from the item at offset is the next field, if there is one.
func (w *pathWriter) writeOptionalPath(separator string, offset int, fields *cursor) {
	if distance := int(fields.readUint32()); distance != 0 {
		w.writeText(separator)
		w.writePath(offset+distance, loosestParent)
	}
}

func (w *pathWriter) writeString(fields *cursor) {
	w.output = appendJSONString(w.output, fields.read(int(fields.readUint32())))
}

func (w *pathWriter) writeNumber(stored []byte) {
	var isValid bool
	w.output, isValid = appendStoredNumeric(w.output, stored)
	w.isMalformed = w.isMalformed || !isValid
}

func (w *pathWriter) writeSubscripts(offset int, fields *cursor) {
	w.writeText("[")
	bounds := cursor{rest: fields.read(8 * int(fields.readUint32()))}
	for separator := ""; len(bounds.rest) > 0; separator = "," {
		w.writeOptionalPath(separator, offset, &bounds)
		w.writeOptionalPath(" to ", offset, &bounds)
	}
	w.writeText("]")
}

func (w *pathWriter) writeLevels(first, last uint32) {
	formatLevel := func(level uint32) string {
		if level == math.MaxUint32 {
			return "last"
		}
		return fmt.Sprint(level)
	}
	if first == last {
		w.output = fmt.Appendf(w.output, "{%s}", formatLevel(first))
	} else if first != 0 || last != math.MaxUint32 {
		w.output = fmt.Appendf(w.output, "{%s to %s}", formatLevel(first), formatLevel(last))
	}
}

func (w *pathWriter) writeRegexFlags(flags uint32) {
	if flags == 0 {
		return
	}
	w.writeText(` flag "`)
	for bit, letter := range []byte("ismxq") {
		if flags&(1<<bit) != 0 {
			w.output = append(w.output, letter)
		}
	}
	w.writeText(`"`)
}
