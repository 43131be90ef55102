package statement

import "strings"

// classifyDeclare reads what follows DECLARE.
//
// It rewrites a WITH HOLD cursor so that one pass stores all
// its rows and every later pass evaluates nothing. The query cannot escape the parentheses: the
// text after them parses only as the main query of the same WITH clause.
func (s *Scanner) classifyDeclare() Statement {
	statement := Statement{Command: CommandDeclare, HasEffects: true}
	name := s.current
	if !name.isIdentifier() {
		return s.scanQuery(statement)
	}
	statement.Name, _ = name.decode()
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

// classifyFetch reads what follows FETCH or MOVE, which ends with the cursor's name.
func (s *Scanner) classifyFetch() Statement {
	statement := Statement{Command: CommandFetch, HasEffects: true}
	for ; !s.current.endsStatement(); s.advance() {
		if statement.Name, _ = s.current.decode(); s.current.isSymbol('&') {
			break
		}
	}
	return statement
}
