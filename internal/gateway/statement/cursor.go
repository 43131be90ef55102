package statement

import "strings"

// classifyDeclare reads what follows DECLARE.
//
// With Dialect.MaterializesHeldCursors it rewrites a WITH HOLD cursor so that one pass stores all
// its rows and every later pass evaluates nothing. The query cannot escape the parentheses: the
// text after them parses only as the main query of the same WITH clause.
func (s *Scanner) classifyDeclare() Statement {
	statement := Statement{HasEffects: true}
	name := s.current
	if !s.dialect.MaterializesHeldCursors || !name.isIdentifier() {
		return s.scanQuery(statement)
	}
	format := ""
	for s.advance(); ; s.advance() {
		if s.current.isWord("binary") {
			format = " BINARY"
		} else if !s.current.isWord("no") && !s.current.isWord("scroll") && !s.current.isWord("asensitive") && !s.current.isWord("insensitive") {
			break
		}
	}
	if !s.acceptWords("cursor", "with", "hold", "for") {
		return s.scanQuery(statement)
	}
	start := s.current.offset
	statement = s.scanQuery(statement)
	statement.HeldCursor, statement.IsRewritten = strings.Clone(name.text), true
	statement.Text = "DECLARE " + name.text + format + " SCROLL CURSOR WITH HOLD FOR WITH held_rows AS MATERIALIZED (" +
		s.input[start:s.current.offset] + "\n) SELECT * FROM held_rows"
	return statement
}
