package pgoutput

import (
	"bytes"
	"encoding/binary"
	"regexp"

	"slipstream/internal/source/wal/datum"
)

// PostgreSQL omits the parentheses of a jsonpath operator that has a later step, unless that operator is the root or binds less tightly
// than its parent. ($.a * $.b).abs() + 1 is sent as $.a * $.b.abs() + 1, in which the step belongs to the last operand.
// Only an arithmetic operator gives valid text that way. For any other the store rejects the row.
const (
	pathOperatorPattern = `(?:[-+]| [-+*/%] )`
	pathOperandPattern  = `(?:\$(?:"")?|@|""|[a-z]+|[0-9.]*[0-9]|\(.*\))`
	pathStepPattern     = `(?:\.["*a-z]|\[|\?)`
)

var (
	pathString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
	// The next two match text whose strings have been emptied.
	operandWithStep  = regexp.MustCompile(pathOperatorPattern + pathOperandPattern + pathStepPattern)
	onlyRootOperator = regexp.MustCompile(`^(?:strict )?\((?:[^-+ ()]+ [-+*/%] |[-+])[^-+ ()]+\)$`)
)

// isAmbiguousPath reports whether PostgreSQL can print two different paths as text.
func isAmbiguousPath(text []byte) bool {
	if len(text) == 0 || text[0] == '{' || text[0] == '[' || !bytes.ContainsAny(text, "+-*/%") { // A jsonb has the same version byte.
		return false
	}
	text = pathString.ReplaceAllLiteral(text, []byte(`""`))
	return operandWithStep.Match(text) && !onlyRootOperator.Match(text)
}

// appendAmbiguousPaths appends the text of each ambiguous jsonpath in sent, which is a value of any type with its length.
// At any depth, a jsonpath is sent as a length, a version byte, and text that has no such byte.
func appendAmbiguousPaths(paths []string, sent []byte) []string {
	const version, lengthSize = 1, 4
	for start := lengthSize; start < len(sent); {
		text := sent[start+1:]
		if index := bytes.IndexByte(text, version); index >= 0 {
			text = text[:index]
		}
		if size := int(binary.BigEndian.Uint32(sent[start-lengthSize:])) - 1; sent[start] == version && size > 0 && size <= len(text) &&
			isAmbiguousPath(text[:size]) {
			paths = append(paths, string(text[:size]))
		}
		start += 1 + len(text)
	}
	return paths
}

// hasStoredPaths reports whether the heap tuples in stored have an uncompressed jsonpath for each of paths, which that text gives exactly.
func hasStoredPaths(stored []byte, paths []string) bool {
	storedCounts := map[string]int{}
	for text := range datum.FindJSONPaths(stored) {
		storedCounts[text]++
	}
	for _, text := range paths {
		if storedCounts[text]--; storedCounts[text] < 0 {
			return false
		}
	}
	return true
}
