package schema

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
)

// JSONInput is a json or jsonb column of a RowCheck of which the generated columns read only parts.
type JSONInput struct {
	Column string
	// Keys select members of the top-level object.
	Keys []string
	// HasAllStrings is set if to_tsvector reads the whole value, but for its keys.
	HasAllStrings bool
}

// findJSONInput returns the parts of the column name that readers use, unless one of them may use all of it.
func findJSONInput(name string, readers []generatedColumn) (_ JSONInput, isPartial bool) {
	input, quoted := JSONInput{Column: name}, regexp.QuoteMeta(name)
	reference := `(?:` + quoted + `|"` + quoted + `")`
	usePattern := regexp.MustCompile(`\(` + reference + ` ->>? '([\w .-]+)'::text\)|\bto_tsvector\('[\w.]+'::regconfig, ` + reference + `\)`)
	for _, reader := range readers {
		uses := usePattern.FindAllStringSubmatch(reader.Expression, -1)
		references := slices.DeleteFunc(slices.Clone(reader.TextInputs), func(other string) bool { return other != name })
		if len(uses) != len(references) {
			return input, false
		}
		for _, use := range uses {
			if use[1] == "" {
				input.HasAllStrings = true
			} else {
				input.Keys = append(input.Keys, use[1])
			}
		}
	}
	return input, true
}

// jsonStringPattern matches a string of a JSON text, and its colon if it is a key.
var jsonStringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"\s*:?`)

// ExtractText returns those parts of a value in the binary or text format. It returns all of it unless it is an object or no Keys are needed.
func (j JSONInput) ExtractText(value []byte) (text []byte) {
	const jsonbVersion = "\x01"
	var members map[string]json.RawMessage
	if len(j.Keys) > 0 && json.Unmarshal(bytes.TrimPrefix(value, []byte(jsonbVersion)), &members) != nil {
		return value
	}
	for _, key := range j.Keys {
		text = append(append(text, members[key]...), ' ')
	}
	if j.HasAllStrings {
		for _, literal := range jsonStringPattern.FindAll(value, -1) {
			if !bytes.HasSuffix(literal, []byte(":")) {
				text = append(text, literal...)
			}
		}
	}
	return text
}
