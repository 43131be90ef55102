package statement

import "strings"

// PreparedAction is what a command does with a prepared statement.
type PreparedAction uint8

// The actions.
const (
	ActionPrepare PreparedAction = iota
	ActionExecute
	ActionDeallocate
)

// PreparedCommand is a PREPARE, EXECUTE or DEALLOCATE of one statement.
type PreparedCommand struct {
	Action PreparedAction
	// Name is not truncated. It is empty if it is spelled with escapes.
	Name string
	// Text is the whole command, for ActionPrepare.
	Text string
}

// PreparedUse describes how some SQL uses the session's prepared statements.
type PreparedUse struct {
	// Commands has exactly one element for each command tag PREPARE and DEALLOCATE that the top-level statements can return,
	// in their order. It can have more elements of ActionExecute than there are such commands.
	Commands []PreparedCommand
	// MayUseAny is set if it may use statements that Commands does not name.
	MayUseAny bool
	// StartsWithExecute is set if the first of Commands is the first statement, and an EXECUTE.
	StartsWithExecute bool
}

// FindPreparedUse does not tokenize sql unless that contains one of the three keywords.
func FindPreparedUse(sql string, dialect Dialect) (use PreparedUse) {
	if !containsPreparedKeyword(sql) {
		return use
	}
	s := NewScanner(sql, dialect)
	for use.StartsWithExecute = s.HasNext() && s.current.isWord("execute"); s.HasNext(); {
		first := s.current
		lookahead := s
		switch {
		case lookahead.acceptWords("prepare"):
			name := lookahead.readPreparedName()
			if lookahead.current.isWord("as") || lookahead.current.isSymbol('(') || name == "" { // It is not PREPARE TRANSACTION.
				lookahead.skipStatement()
				use.addCommand(PreparedCommand{ActionPrepare, name, sql[first.offset:lookahead.current.offset]})
			}
		case lookahead.acceptWords("deallocate"):
			if afterKeyword := lookahead; afterKeyword.acceptWords("prepare") && !afterKeyword.current.endsStatement() {
				lookahead = afterKeyword
			}
			if !lookahead.current.isWord("all") {
				use.addCommand(PreparedCommand{Action: ActionDeallocate, Name: lookahead.readPreparedName()})
			}
		case first.isWord("do"):
			use.MayUseAny = true
		}
		for !s.current.endsStatement() {
			word := s.current
			s.advance()
			if word.isWord("execute") && s.current.isIdentifier() {
				use.addCommand(PreparedCommand{Action: ActionExecute, Name: s.readPreparedName()})
			} else if name, _ := word.decode(); word.isIdentifier() && strings.HasPrefix(name, "pg_prepared_statement") {
				use.MayUseAny = true
			}
		}
	}
	return use
}

func (u *PreparedUse) addCommand(command PreparedCommand) {
	u.Commands = append(u.Commands, command)
	u.MayUseAny = u.MayUseAny || command.Name == ""
}

// readPreparedName returns "" for a name with Unicode escapes.
func (s *Scanner) readPreparedName() string {
	if !s.current.isIdentifier() {
		return ""
	}
	name, _ := s.current.decode()
	if s.advance(); s.current.isSymbol('&') {
		return ""
	}
	return name
}

func containsPreparedKeyword(sql string) bool {
	for index := range len(sql) {
		var keyword string
		switch sql[index] {
		case 'p', 'P':
			keyword = "prepare"
		case 'x', 'X': // The keyword's first letter is too frequent.
			keyword = "xecute"
		case 'd', 'D':
			keyword = "deallocate"
		default:
			continue
		}
		if rest := sql[index:]; len(rest) >= len(keyword) && strings.EqualFold(rest[:len(keyword)], keyword) {
			return true
		}
	}
	return false
}
