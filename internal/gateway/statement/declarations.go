package statement

// DeclaredType is a name in the type of a variable of PL/pgSQL, which a backend resolves only at its first call of the function.
type DeclaredType struct {
	Name string
	// IsFirstPart is set if no schema precedes Name, so that the search path resolves it.
	IsFirstPart bool
}

// FindDeclaredTypes returns the parts of the type names in the DECLARE sections of code, including those of %TYPE and %ROWTYPE.
func FindDeclaredTypes(code string) (types []DeclaredType) {
	isInSection := false
	for s := NewScanner(code, Dialect{}); s.current.kind != tokenEnd; {
		switch {
		case s.acceptWords("declare"):
			isInSection = true
		case s.acceptWords("begin"):
			isInSection = false
		case isInSection && s.current.isIdentifier():
			types = s.appendVariableTypes(types)
			s.skipStatement()
		default:
			s.advance()
		}
	}
	return types
}

// appendVariableTypes reads a declaration from its variable's name on. A cursor has the types of its arguments.
func (s *Scanner) appendVariableTypes(types []DeclaredType) []DeclaredType {
	s.advance()
	if !s.acceptWords("cursor") && !s.acceptWords("scroll", "cursor") && !s.acceptWords("no", "scroll", "cursor") {
		s.acceptWords("constant")
		return s.appendTypeName(types)
	}
	for ; !s.current.endsStatement() && !s.current.isWord("for") && !s.current.isWord("is"); s.advance() {
		if lookahead := *s; lookahead.acceptSymbol('(') || lookahead.acceptSymbol(',') {
			lookahead.advance()
			types = lookahead.appendTypeName(types)
		}
	}
	return types
}

func (s *Scanner) appendTypeName(types []DeclaredType) []DeclaredType {
	for isFirstPart := true; s.current.isIdentifier(); isFirstPart = false {
		name, _ := s.current.decode()
		types = append(types, DeclaredType{Name: name, IsFirstPart: isFirstPart})
		if s.advance(); !s.acceptSymbol('.') {
			break
		}
	}
	return types
}
