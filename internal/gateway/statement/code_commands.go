package statement

import "slices"

// CodeCommands describes the commands on prepared statements and cursors in SQL or PL/pgSQL code, and in its string constants.
type CodeCommands uint8

const (
	// PreparesStatement stands for PREPARE and DEALLOCATE.
	PreparesStatement CodeCommands = 1 << iota
	// MovesCursor stands for FETCH, MOVE and CLOSE.
	MovesCursor
	// RunsDirectly is set if one of those commands is outside the string constants.
	RunsDirectly
)

var (
	prepareWords = AppendWords(nil, "prepare deallocate")
	cursorWords  = AppendWords(nil, "fetch move close")
)

// FindPossibleCommands returns the commands that a string with words can hold, whatever its syntax.
func FindPossibleCommands(words []TokenHash) (found CodeCommands) {
	for _, word := range words {
		switch {
		case slices.Contains(prepareWords, word):
			found |= PreparesStatement
		case slices.Contains(cursorWords, word):
			found |= MovesCursor
		}
	}
	return found
}

// FindPreparedCommands is FindPossibleCommands for the statement that a PREPARE in text creates. That keyword itself does not count.
func (d Dialect) FindPreparedCommands(text string) CodeCommands {
	words := AppendWords(nil, d.Encoding.maskTrailBytes(text))
	if index := slices.Index(words, prepareWords[0]); index >= 0 {
		words = slices.Delete(words, index, index+1)
	}
	return FindPossibleCommands(words)
}

// FindCommands returns the commands of code. It ignores comments, and words that start no statement.
func FindCommands(code string, dialect Dialect) CodeCommands {
	return findCommands(code, dialect, false, 0)
}

// maxStringDepth bounds the recursion into nested string constants.
const maxStringDepth = 4

func findCommands(code string, dialect Dialect, isQuoted bool, depth int) (found CodeCommands) {
	// pending is the command of the current statement, and declared holds those that may be names in a DECLARE section.
	var pending, declared CodeCommands
	var isDeclaration, isDo, startsBranch, mayBeExpression bool
	isStart, caseDepth := true, 0
	for s := NewScanner(code, dialect); s.current.kind != tokenEnd; s.advance() {
		current := s.current
		switch {
		case current.kind == tokenString:
			if value, ok := current.decode(); ok && depth < maxStringDepth {
				found |= findCommands(value, dialect, isQuoted || !isDo, depth+1)
			} else if found |= FindPossibleCommands(dialect.ListWords(current.text)); isDo {
				found |= RunsDirectly
			}
		case current.isSymbol(';') && isDeclaration:
			declared, pending, isDo = declared|pending, 0, false
		case current.isSymbol(';'):
			found, pending, isDo = found|pending, 0, false
		case current.isWord("case"):
			caseDepth++
		case current.isWord("end"):
			if caseDepth--; caseDepth < 0 && mayBeExpression { // The word followed THEN or ELSE in a CASE expression.
				pending = 0
			}
		case !isStart || current.kind != tokenWord:
		case current.isWord("declare"):
			isDeclaration = true
		case current.isWord("begin"):
			isDeclaration, declared = false, 0
		case current.isWord("do"):
			isDo = true
		case pending == 0:
			mayBeExpression = startsBranch
			if pending, caseDepth = FindPossibleCommands(AppendWords(nil, current.text)), 0; !isQuoted && pending != 0 {
				pending |= RunsDirectly
			}
			lookahead := s
			if lookahead.advance(); lookahead.current.isSymbol(':') || lookahead.current.isSymbol('=') {
				pending = 0
			}
		}
		startsBranch = current.isWord("then") || current.isWord("else")
		isStart = startsBranch || current.isSymbol(';') || slices.ContainsFunc([]string{"declare", "begin", "loop"}, current.isWord)
	}
	return found | declared | pending
}
