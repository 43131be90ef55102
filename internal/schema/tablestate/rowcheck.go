package tablestate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// JSONInput is a json or jsonb column of a RowCheck of which the generated columns read only parts.
type JSONInput struct {
	Column string
	// Keys select members of the top-level object.
	Keys []string
	// HasAllStrings is set if to_tsvector reads the whole value, but for its keys.
	HasAllStrings bool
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

// RowCheck selects the rows whose generated values the store may compute differently: those in which one of Columns matches Pattern.
type RowCheck struct {
	Columns []string
	// Pattern has the syntax of package regexp.
	Pattern string
	// JSONInputs are those of Columns of which only parts have to be matched.
	JSONInputs []JSONInput `json:",omitempty"`
	// Comparison is nil if only a copy can verify those rows.
	Comparison *RowComparison `json:",omitempty"`
}

// Encode returns c as JSON in the database's encoding, or nil if c is nil.
func (c *RowCheck) Encode() []byte {
	if c == nil {
		return nil
	}
	widened := *c // Only these fields can have other characters than ASCII.
	widened.Columns = widenTexts(c.Columns)
	if c.Comparison != nil {
		widened.Comparison = &RowComparison{widenTexts(c.Comparison.Columns), sqltext.WidenBytes(c.Comparison.SQL), c.Comparison.Settings}
	}
	encoded, _ := json.Marshal(widened) // It has no field that can fail.
	return description.NarrowText(string(encoded))
}

// UnmarshalJSON keeps the bytes of strings in the database's encoding.
func (c *RowCheck) UnmarshalJSON(encoded []byte) error {
	type plainRowCheck RowCheck
	return description.DecodeJSON(encoded, (*plainRowCheck)(c))
}

// RowComparison evaluates a table's generation expressions for given rows, on the store or on the primary. It reads no table,
// so its result does not depend on whether the primary has committed those rows, or still has them.
type RowComparison struct {
	// Columns are the inputs of the expressions.
	Columns []string
	// SQL takes an array of the values of FormatInputs, and returns a digest of the expressions' results.
	SQL string
	// Settings are those of the primary's sessions that can redefine a time zone abbreviation.
	Settings []ZoneSetting `json:",omitempty"`
}

// ZoneSetting is a value of TimeZone or timezone_abbreviations.
type ZoneSetting struct{ Name, Value string }

// FormatInputs returns an expression that encodes a row's Columns as one text.
func (c *RowComparison) FormatInputs() string {
	values := make([]string, len(c.Columns))
	for index, name := range c.Columns {
		values[index] = fmt.Sprintf(`CASE num_nulls(%[1]s) WHEN 0 THEN concat(%[1]s) COLLATE "C" END`, sqltext.QuoteIdentifier(name))
	}
	return "ARRAY[" + strings.Join(values, ", ") + "]::text"
}
