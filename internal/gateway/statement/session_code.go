package statement

// SetsOnlySession reports whether code, in SQL or PL/pgSQL, reads nothing and only assigns settings for the whole session.
func SetsOnlySession(code string) bool {
	s := NewScanner(code, Dialect{})
	hasAssignment := false
	for s.acceptWords("begin"); s.HasNext(); {
		switch {
		case s.acceptWords("end"):
		case s.acceptWords("set", "local"):
			return false
		case s.acceptWords("set"), s.acceptWords("reset"):
			s.skipStatement()
			hasAssignment = true
		case s.acceptWords("perform"), s.acceptWords("select"):
			name, lastArgument := s.acceptPlainCall()
			if !name.isWord("set_config") || !lastArgument.isWord("false") {
				return false
			}
			hasAssignment = true
		}
		if !s.current.endsStatement() {
			return false
		}
	}
	return hasAssignment
}

// findSoleCall returns the name's word if the rest of the statement is one call on constants and parameters, or zero.
func (s *Scanner) findSoleCall() TokenHash {
	lookahead := *s
	if name, _ := lookahead.acceptPlainCall(); lookahead.current.endsStatement() {
		if words := AppendWords(nil, name.text); len(words) == 1 {
			return words[0]
		}
	}
	return 0
}

// acceptPlainCall reads a call whose arguments are single tokens. name is the zero token if something else comes next.
func (s *Scanner) acceptPlainCall() (name, lastArgument token) {
	for hasPart := true; hasPart && s.current.isIdentifier(); hasPart = s.acceptSymbol('.') {
		name = s.current
		s.advance()
	}
	if !s.acceptSymbol('(') {
		return token{}, token{}
	}
	for hasArgument := true; hasArgument && s.current.kind != tokenSymbol; hasArgument = s.acceptSymbol(',') {
		lastArgument = s.current
		s.advance()
	}
	if !s.acceptSymbol(')') {
		return token{}, token{}
	}
	return name, lastArgument
}
