package statement

import "slices"

// definingCommands evaluate none of the relations and functions that they name.
var definingCommands = []string{"alter", "drop", "grant", "revoke", "comment", "security", "lock", "truncate", "vacuum", "analyze", "analyse",
	"reindex", "cluster", "prepare", "deallocate"}

// ListEvaluatedReferences is ListReferences for one statement that runs on the primary. It includes the code of a DO block, and
// returns nil for a command that only defines or maintains objects.
func ListEvaluatedReferences(sql string, dialect Dialect) (references []Reference) {
	s := NewScanner(sql, dialect)
	switch s.HasNext(); {
	case slices.ContainsFunc(definingCommands, s.current.isWord), s.current.isWord("create") && !s.createsFromQuery():
		return nil
	case !s.current.isWord("do"):
		return ListReferences(sql, TextStatement, dialect)
	}
	for ; !s.current.endsStatement(); s.advance() {
		if code, isDecoded := s.current.decode(); isDecoded && s.current.kind == tokenString {
			references = append(references, ListReferences(code, TextProceduralRoutine, dialect)...)
		}
	}
	return references
}

// createsFromQuery reads a CREATE command, and reports whether it is CREATE TABLE AS or CREATE MATERIALIZED VIEW.
func (s *Scanner) createsFromQuery() bool {
	for s.advance(); slices.ContainsFunc([]string{"global", "local", "temp", "temporary", "unlogged"}, s.current.isWord); {
		s.advance()
	}
	if !s.current.isWord("table") && !s.current.isWord("materialized") {
		return false
	}
	for depth := 0; !s.current.endsStatement(); s.advance() {
		switch {
		case s.current.isSymbol('('):
			depth++
		case s.current.isSymbol(')'):
			depth--
		case s.current.isWord("as") && depth == 0:
			return true
		}
	}
	return false
}
