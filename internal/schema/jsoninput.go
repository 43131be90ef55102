package schema

import (
	"regexp"
	"slices"

	"slipstream/internal/schema/tablestate"
)

// findJSONInput returns the parts of the column name that readers use, unless one of them may use all of it.
func findJSONInput(name string, readers []generatedColumn) (_ tablestate.JSONInput, isPartial bool) {
	input, quoted := tablestate.JSONInput{Column: name}, regexp.QuoteMeta(name)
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
