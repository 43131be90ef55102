package statement

import (
	"hash/maphash"
	"strings"
)

// maxAssignments bounds the memory of one statement. The gateway reads its own settings back
// after a statement with effects, so it does not depend on seeing every assignment.
const maxAssignments = 256

// effectFreeNames are keywords, types and built-in functions that can precede a parenthesis and
// do not change the session. A name that is missing here only makes its queries slower.
var effectFreeNames = makeSet(`
	select from where and or not in any all some exists as on using join lateral over filter group by having
	values array row case when then else between like ilike is distinct union intersect except limit offset
	materialized rollup cube sets grouping cast coalesce nullif greatest least extract position substring trim overlay
	numeric decimal varchar char character varying bit timestamp timestamptz time interval zone date
	count sum avg min max bool_and bool_or every array_agg string_agg stddev stddev_pop stddev_samp variance
	percentile_cont percentile_disc mode row_number rank dense_rank ntile lag lead first_value last_value
	abs ceil ceiling floor round trunc mod power sqrt ln log exp sign div width_bucket random
	lower upper length char_length octet_length left right lpad rpad ltrim rtrim btrim substr replace repeat reverse
	concat concat_ws format split_part strpos starts_with regexp_replace regexp_match md5 sha256 encode decode
	hashtext hashtextextended to_char to_date to_number to_timestamp date_trunc date_part date_bin make_interval
	clock_timestamp statement_timestamp current_setting version current_database current_schema
	unnest generate_series array_length cardinality array_to_string string_to_array array_position
	to_json to_jsonb row_to_json json_agg jsonb_agg json_build_object jsonb_build_object json_build_array
	jsonb_build_array json_object_agg jsonb_object_agg jsonb_array_elements jsonb_array_length jsonb_typeof
	to_tsvector to_tsquery plainto_tsquery websearch_to_tsquery ts_rank now transaction_timestamp age`)

var identifierSeed = maphash.MakeSeed()

func makeSet(words string) map[string]bool {
	set := make(map[string]bool)
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// scanQuery reads the rest of a Query and notes what it calls.
func (s *Scanner) scanQuery(statement Statement) Statement { return s.scanTokens(statement, false) }

// scanTokens reads to the end of the statement or, with oneGroup, of the parenthesis that is current.
func (s *Scanner) scanTokens(statement Statement, oneGroup bool) Statement {
	var qualifier token
	for depth := 0; !s.current.endsStatement(); {
		name := s.current
		s.advance()
		if name.isIdentifier() {
			statement.IdentifierHash = 31*statement.IdentifierHash + maphash.String(identifierSeed, name.text)
		}
		switch {
		case name.isIdentifier() && s.acceptSymbol('.'):
			qualifier = name
			continue
		case name.isIdentifier():
			s.inspectName(&statement, qualifier, name)
		case name.kind == tokenString && (name.text[0] == '$' || strings.Contains(name.text, `\`)),
			name.isSymbol('&') && s.current.kind == tokenQuoted && s.isUnicodePrefix(name.offset):
			// The store may end such a string elsewhere, and a U&"..." name can spell any function.
			statement.HasEffects = true
			statement.HidesNames = statement.HidesNames || name.kind != tokenString || statement.Command == CommandDo && name.text[0] != '$'
		case name.kind == tokenString && statement.Command == CommandDo && s.current.kind == tokenString && s.current.offset > name.offset+len(name.text):
			statement.HidesNames = true // A name can continue in the next string.
		case name.isSymbol('('):
			depth++
		case name.isSymbol(')'):
			if depth--; oneGroup && depth == 0 {
				return statement
			}
		}
		qualifier = token{}
	}
	return statement
}

// isUnicodePrefix reports whether the ampersand at offset is that of U&"...".
func (s *Scanner) isUnicodePrefix(offset int) bool {
	return offset > 0 && s.current.offset == offset+1 && lowerByte(s.masked[offset-1]) == 'u' && (offset == 1 || !isLetter(s.masked[offset-2]))
}

func (s *Scanner) inspectName(statement *Statement, qualifier, name token) {
	var buffer [32]byte
	lowered := buffer[:0]
	for _, character := range []byte(strings.Trim(name.text[:min(len(name.text), len(buffer))], `"`)) {
		lowered = append(lowered, lowerByte(character))
	}
	if strings.HasPrefix(string(lowered), "pg_") {
		statement.ReadsSystemRelation = true
	}
	// ts_stat runs a query, and a function of one argument can be called as a field, without parentheses.
	isCall := s.current.isSymbol('(') || string(lowered) == "ts_stat"
	if !isCall || qualifier.isWord("slipstream") && name.isWord("position") {
		return
	}
	if effectFreeNames[string(lowered)] && (qualifier.kind == tokenEnd || qualifier.isWord("pg_catalog")) {
		return
	}
	statement.HasEffects = true
	if string(lowered) == "set_config" && len(statement.Assignments) < maxAssignments {
		lookahead := *s
		assignment, _ := lookahead.acceptSetConfigArguments()
		statement.Assignments = append(statement.Assignments, assignment)
	}
}
