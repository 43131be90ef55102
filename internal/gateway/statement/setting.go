package statement

import (
	"strconv"
	"strings"
)

// Operand is a constant or a parameter. The zero value is an expression whose value is unknown.
type Operand struct {
	Value   string
	IsKnown bool
	// Parameter is the number of the parameter that supplies the value, or zero.
	Parameter int
}

func makeConstant(value string) Operand { return Operand{Value: strings.Clone(value), IsKnown: true} }

// AllSettings is the name in the Assignment of RESET ALL.
const AllSettings = "all"

// Assignment is one change of a setting.
type Assignment struct {
	Name, Value Operand
	// IsLocal is set when the change is known to end with the transaction.
	IsLocal bool
	// IsReset is set when the setting returns to its default.
	IsReset bool
}

// DiscardParameter makes the operands of Assignments unknown that the parameter with the given number supplies.
func (s *Statement) DiscardParameter(number int) {
	for index := range s.Assignments {
		for _, operand := range []*Operand{&s.Assignments[index].Name, &s.Assignments[index].Value} {
			if operand.Parameter == number {
				*operand = Operand{}
			}
		}
	}
}

// IsTransactionMode reports whether a lower-case setting name is a mode of the current transaction.
func IsTransactionMode(name string) bool {
	return name == "transaction_isolation" || name == "transaction_read_only" || name == "transaction_deferrable"
}

// classifySet reads what follows SET.
func (s *Scanner) classifySet() Statement {
	isLocal := s.acceptSetScope()
	if s.acceptWords("transaction", "snapshot") {
		name, ok := s.current.decode()
		if !ok || s.current.kind != tokenString {
			return s.refuseSyntax()
		}
		s.advance()
		return s.expectEnd(Statement{Kind: ImportSnapshot, Tag: "SET", Name: name})
	}
	if lookahead := *s; lookahead.acceptWords("transaction") && !lookahead.current.isSymbol('.') {
		*s = lookahead
		if s.current.endsStatement() {
			return s.refuseSyntax()
		}
		return s.classifyModes(Statement{Kind: SetTransactionMode, Tag: "SET"})
	}
	assignment := Assignment{Name: makeConstant(s.acceptSettingName()), IsLocal: isLocal}
	if s.acceptWords("to") || s.acceptSymbol('=') {
		assignment.IsReset = s.acceptWords("default")
		if lookahead := *s; !assignment.IsReset {
			value, ok := lookahead.current.decode()
			if lookahead.advance(); ok && lookahead.current.endsStatement() {
				assignment.Value = makeConstant(value)
			}
		}
	}
	return s.classifyAssignment(assignment, "SET")
}

// acceptSetScope consumes the LOCAL or SESSION that follows SET, unless that word starts the parameter's name.
func (s *Scanner) acceptSetScope() (isLocal bool) {
	lookahead := *s
	isLocal = lookahead.acceptWords("local")
	if !isLocal && !lookahead.acceptWords("session") || lookahead.current.isSymbol('.') {
		return false
	}
	*s = lookahead
	return isLocal
}

func (s *Scanner) acceptSettingName() string {
	name := &s.settingName
	if name.start = s.current.offset; s.acceptWords("transaction", "isolation", "level") {
		name.value = "transaction_isolation"
	} else {
		name.value = TruncateSettingName(s.acceptName())
	}
	name.end = s.previousEnd
	return name.value
}

// classifyReset reads what follows RESET.
func (s *Scanner) classifyReset() Statement {
	return s.classifyAssignment(Assignment{Name: makeConstant(s.acceptSettingName()), IsReset: true}, "RESET")
}

// fixedSettings holds the values that clients see whatever the store has.
var fixedSettings = map[string]string{"in_hot_standby": "on", "transaction_isolation": "repeatable read"}

// classifyShow reads what follows SHOW.
func (s *Scanner) classifyShow() Statement {
	name := s.acceptSettingName()
	if value, isFixed := fixedSettings[name]; isFixed && s.current.endsStatement() {
		return Statement{Kind: Session, Text: "SELECT '" + value + "'::pg_catalog.text AS " + name, IsRewritten: true, IsRepeatable: true}
	}
	return Statement{Kind: Session, TakesNoSnapshot: true, IsRepeatable: true}
}

func (s *Scanner) classifyAssignment(assignment Assignment, tag string) Statement {
	switch {
	case s.current.isSymbol('&'): // A U&"..." name could hide any setting.
		return s.refuseSyntax()
	case IsTransactionMode(assignment.Name.Value):
		return Statement{Kind: SetTransactionMode, Tag: tag, Modes: getAssignedModes(assignment)}
	default:
		return Statement{Kind: Setting, TakesNoSnapshot: true, Assignments: []Assignment{assignment}}
	}
}

// classifySettingsSelect recognizes a select list of only set_config and current_setting calls
// on constants and parameters. Such a statement runs without a published snapshot, so its text is
// rewritten to use the functions and types of pg_catalog whatever the search path.
func (s *Scanner) classifySettingsSelect() (Statement, bool) {
	if !s.current.isWord("set_config") && !s.current.isWord("current_setting") && !s.current.isWord("pg_catalog") {
		return Statement{}, false
	}
	lookahead := *s
	statement := Statement{Kind: Session, IsRewritten: true, IsRepeatable: true}
	var calls []string
	for hasNext := true; hasNext; hasNext = lookahead.acceptSymbol(',') {
		if lookahead.acceptWords("pg_catalog") && !lookahead.acceptSymbol('.') || len(calls) == maxAssignments {
			return Statement{}, false
		}
		start, ok := lookahead.current.offset, false
		if lookahead.acceptWords("set_config") {
			var assignment Assignment
			assignment, ok = lookahead.acceptSetConfigArguments()
			statement.Kind, statement.Assignments = Setting, append(statement.Assignments, assignment)
		} else if lookahead.acceptWords("current_setting") {
			var arguments [3]argument
			arguments, ok = lookahead.acceptOperands()
			ok = ok && !IsTransactionMode(LowerASCII(arguments[0].Value))
		}
		if !ok {
			return Statement{}, false
		}
		if hasAs := lookahead.acceptWords("as"); lookahead.current.isIdentifier() {
			lookahead.advance()
		} else if hasAs {
			return Statement{}, false
		}
		calls = append(calls, "pg_catalog."+qualifyCastTypes(s.input[start:lookahead.previousEnd], s.dialect))
	}
	statement.Text = "SELECT " + strings.Join(calls, ", ")
	// Only a backslash before a quote can make the store end a string elsewhere than the scanner.
	if !lookahead.current.endsStatement() || strings.Contains(statement.Text, `\'`) {
		return Statement{}, false
	}
	*s = lookahead
	return statement, true
}

// qualifyCastTypes adds the schema to those types of acceptCastType that are not keywords.
func qualifyCastTypes(call string, dialect Dialect) string {
	var qualified strings.Builder
	copiedSize := 0
	for scanner := NewScanner(call, dialect); scanner.current.kind != tokenEnd; {
		isCast := scanner.current.isSymbol(':')
		scanner.advance()
		if name := scanner.current; isCast && (name.isWord("text") || name.isWord("bool") || name.isWord("pg_lsn")) {
			qualified.WriteString(call[copiedSize:name.offset] + "pg_catalog.")
			copiedSize = name.offset
		}
	}
	return qualified.String() + call[copiedSize:]
}

// acceptSetConfigArguments returns as much as the argument list reveals, and whether that is all of it.
func (s *Scanner) acceptSetConfigArguments() (Assignment, bool) {
	arguments, ok := s.acceptOperands()
	return Assignment{
		Name: arguments[0].Operand, Value: arguments[1].Operand,
		IsReset: arguments[1].isNull, IsLocal: arguments[2].Value == "true",
	}, ok
}

type argument struct {
	Operand
	isNull bool
}

// acceptOperands reads up to three arguments in parentheses, as far as they are constants or parameters.
func (s *Scanner) acceptOperands() (arguments [3]argument, ok bool) {
	if !s.acceptSymbol('(') {
		return arguments, false
	}
	for index := range arguments {
		next, ok := s.acceptOperand(index == 1)
		if !ok || !s.current.isSymbol(',') && !s.current.isSymbol(')') {
			return arguments, false
		}
		arguments[index] = next
		if s.acceptSymbol(')') {
			return arguments, true
		}
		s.advance()
	}
	return arguments, false
}

// acceptOperand allows parentheses and casts, which drivers add when they inline a parameter.
// With isValue it also accepts a constant that it cannot decode.
func (s *Scanner) acceptOperand(isValue bool) (operand argument, ok bool) {
	depth := 0
	for s.acceptSymbol('(') {
		depth++
	}
	switch value, isDecoded := s.current.decode(); {
	case s.current.kind == tokenParameter:
		operand.Parameter, _ = strconv.Atoi(s.current.text[1:])
	case s.current.isWord("null"):
		operand.isNull = true
	case isDecoded && (s.current.kind == tokenString || s.current.isWord("true") || s.current.isWord("false")):
		operand.Operand = makeConstant(value)
	case isValue && (s.current.kind == tokenString || s.current.kind == tokenNumber):
	default:
		return operand, false
	}
	for s.advance(); ; {
		switch {
		case depth > 0 && s.acceptSymbol(')'):
			depth--
		case !s.acceptSymbol(':'):
			return operand, depth == 0
		case !s.acceptSymbol(':') || !s.acceptCastType(&operand):
			return operand, false
		}
	}
}

func (s *Scanner) acceptCastType(cast *argument) bool {
	if s.acceptWords("pg_lsn") {
		cast.Operand = Operand{} // A parameter of this type may be binary.
		return true
	}
	if s.acceptWords("boolean") || s.acceptWords("bool") {
		cast.Parameter = 0 // So may one of this type.
		return true
	}
	return s.acceptWords("text") || s.acceptWords("varchar")
}
