package gateway

import (
	"slices"

	"slipstream/internal/gateway/statement"
)

// An enum's input function reads the newest catalog, so a statement on an older snapshot must not pass it a new label.
// The label can be a constant, an argument, or a value that the statement converts. Casts have their own additions (schema/reader_conversions.go).

// conversionFunctionOIDs matches the built-in functions among conversionWords, those that list labels, and those that get a type as a value.
const conversionFunctionOIDs = "396[01]|320[459]|6338|3475|349[01]|352[89]|353[01]|621[01]|2290|750|2597|3506"

// conversionWords are those of the constructs that convert the fields of a document to the types of their columns.
var conversionWords = func() (words map[statement.TokenHash]bool) {
	for _, word := range statement.AppendWords(nil, `json_populate_record json_populate_recordset json_to_record json_to_recordset
		jsonb_populate_record jsonb_populate_record_valid jsonb_populate_recordset jsonb_to_record jsonb_to_recordset
		json_table json_value json_query xmltable populate_record`) {
		addToSet(&words, word)
	}
	return words
}()

// canUseLabel reports whether a statement with words, which can reach a user of an enum, can pass label to that enum.
func (g definitionGraph) canUseLabel(words []statement.TokenHash, label string, found statementEffects) bool {
	hasNoWord := len(statement.AppendWords(nil, label)) == 0
	return hasNoWord || g.canReachText(words, label, found&computesSQL == 0) || g.canReach(words, conversionWords)
}

// addArgumentConstants returns the statement of a portal. If definitions have changed since the transaction's snapshot,
// that is a copy which has the words of its arguments as constants.
func (s *session) addArgumentConstants(prepared *preparedStatement, arguments []byte) *preparedStatement {
	if current := s.block.Load(); !current.hasTransactionSnapshot() || !current.lease.IsOutdated() {
		return prepared
	}
	extended := *prepared
	extended.Words = slices.Clip(extended.Words)
	for _, word := range statement.CompactWords(statement.AppendWords(nil, arguments)) {
		extended.Words = append(extended.Words, word.ToConstant())
	}
	return &extended
}
