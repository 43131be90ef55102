package tablestate

import (
	"encoding/json"
	"fmt"
	"strings"

	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// RowCheck says how apply verifies the generated values of each row that it writes to a table. Its queries read no table,
// so their results do not depend on whether the primary has committed those rows, or still has them.
// A partitioned table has one, with only a Difference, if the store may assign a key to another partition than the primary.
type RowCheck struct {
	// Difference names the libraries that can give other results on the store.
	Difference string
	// Columns are the inputs of the expressions in DigestSQL.
	Columns []string `json:",omitempty"`
	// DigestSQL takes an array of the values of FormatInputs, and returns a digest of the expressions' results, which has to equal
	// the primary's. It is empty if ComparesPostGIS suffices.
	DigestSQL string `json:",omitempty"`
	// AbbreviationSQL, unless it is empty, takes that array too. It tests whether a row names a time zone that its writer can have redefined.
	AbbreviationSQL string `json:",omitempty"`
	// ComparesPostGIS is set if the libraries that PostGIS has loaded must have the primary's versions.
	ComparesPostGIS bool `json:",omitempty"`
	// SessionColumns are the generated columns that depend on a library which each session of the primary loads for itself: time zone data,
	// or one of PostGIS. Another session can confirm a row that lacks their values only if it has the writer's files. SessionInputs are their inputs.
	SessionColumns, SessionInputs []string `json:",omitempty"`
}

// Encode returns c as JSON in the database's encoding, or nil if c is nil.
func (c *RowCheck) Encode() []byte {
	if c == nil {
		return nil
	}
	encoded, _ := json.Marshal(RowCheck{ // It has no field that can fail.
		sqltext.WidenBytes(c.Difference), widenTexts(c.Columns), sqltext.WidenBytes(c.DigestSQL), sqltext.WidenBytes(c.AbbreviationSQL), c.ComparesPostGIS,
		widenTexts(c.SessionColumns), widenTexts(c.SessionInputs),
	})
	return description.NarrowText(string(encoded))
}

// UnmarshalJSON keeps the bytes of strings in the database's encoding.
func (c *RowCheck) UnmarshalJSON(encoded []byte) error {
	type plainRowCheck RowCheck
	return description.DecodeJSON(encoded, (*plainRowCheck)(c))
}

// FormatInputs returns an expression that encodes a row's Columns as one text.
func (c *RowCheck) FormatInputs() string {
	values := make([]string, len(c.Columns))
	for index, name := range c.Columns {
		values[index] = fmt.Sprintf(`CASE num_nulls(%[1]s) WHEN 0 THEN concat(%[1]s) COLLATE "C" END`, sqltext.QuoteIdentifier(name))
	}
	return "ARRAY[" + strings.Join(values, ", ") + "]::text"
}
