package statement

import (
	"regexp"
	"strings"
)

// MaxPlaceholderCount bounds the custom parameters that follow a router's session. More pin it.
const MaxPlaceholderCount = 1024

const (
	// maxIdentifierCount bounds SessionEffects.Calls and SessionEffects.Identifiers.
	maxIdentifierCount = 8192
	// maxInspectedStringSize bounds the string constants of a client's statement that are scanned as SQL.
	maxInspectedStringSize = 4096
	// maxNamePartSize is the length at which PostgreSQL truncates each part of the name in a SET command.
	maxNamePartSize = 63
	// maxSettingNameSize is below the length at which a store truncates the name in its report of a set_config call.
	maxSettingNameSize = 127
)

var (
	settingNamePattern = regexp.MustCompile(`^[a-z_][a-z0-9_$]{0,62}(\.[a-z0-9_$]{1,63})*$`)
	// hiddenStateFunctions leave state in a backend that no catalog shows.
	hiddenStateFunctions = map[string]HiddenState{"setseed": HiddenSeed, "dblink_connect": HiddenLink, "dblink_connect_u": HiddenLink,
		"dblink_open": HiddenLink}
	escapeReplacer = strings.NewReplacer(`\\`, `\`, `\'`, `'`, `''`, `'`, `\t`, "\t", `\n`, "\n", `\r`, "\r", `\f`, "\f")
)

// IsPlainSettingName reports whether a lower-case name needs no quoting in an array or a string, and no truncation in a SET command.
func IsPlainSettingName(name string) bool {
	return len(name) <= maxSettingNameSize && settingNamePattern.MatchString(name)
}

// IsCustomSettingName reports whether name has the form of a parameter that is not built in.
func IsCustomSettingName(name string) bool { return strings.Contains(name, ".") }

// TruncateSettingName returns the parameter that a SET, RESET or SHOW command with the unquoted name addresses.
func TruncateSettingName(name string) string {
	if len(name) <= maxNamePartSize {
		return name
	}
	parts := strings.Split(name, ".")
	for index, part := range parts {
		parts[index] = part[:min(len(part), maxNamePartSize)]
	}
	return strings.Join(parts, ".")
}

// MayReadSetting is a quick test that is true for all SQL in which AddStatements finds a SHOW or a call of current_setting.
func MayReadSetting(sql string) bool {
	lowered := LowerASCII(sql)
	return strings.Contains(lowered, "current_setting") || strings.Contains(lowered, "show")
}

// HiddenState is a set of the kinds of a backend's state that no query can read.
type HiddenState uint8

// The members of HiddenState.
const (
	// HiddenSeed is a seeded random generator.
	HiddenSeed HiddenState = 1 << iota
	// HiddenLink is a connection of dblink.
	HiddenLink
	// HiddenLibrary is the result of LOAD, or of a DO block in another language than PL/pgSQL.
	HiddenLibrary
	// HiddenComputedName is a parameter that is assigned for the session under a name that no text has.
	HiddenComputedName
	// HiddenUnusualName is a custom parameter whose name fails IsPlainSettingName, or exceeds MaxPlaceholderCount.
	HiddenUnusualName
)

// GetHiddenState returns what a call of the function with the lower-case name leaves in its backend.
func GetHiddenState(functionName string) HiddenState { return hiddenStateFunctions[functionName] }

// SessionEffects is what SQL can do to its backend's session, as far as no query of that backend shows it.
type SessionEffects struct {
	// AssignedNames has the parameters that it may assign, and ReadNames the custom ones that it may read. PostgreSQL cannot list the
	// custom parameters that no library defines.
	AssignedNames, ReadNames map[string]bool
	// AssignedValues has the latest constant that a client's statement has assigned to each of those.
	AssignedValues map[string]string
	// ComputesName is set if it may assign a parameter that AssignedNames lacks, at least for its transaction.
	ComputesName bool
	HiddenState  HiddenState
	// Calls has the lower-case identifiers that precede a parenthesis, and Identifiers all of them. HasUnknownIdentifiers is set if there are more.
	Calls, Identifiers    map[string]bool
	HasUnknownIdentifiers bool
	// HasCopy is set by COPY.
	HasCopy bool
}

// AddStatements includes a client's statements. It returns the calls of set_config that have a parameter as their name or value.
// The caller passes those to AddBind.
func (e *SessionEffects) AddStatements(sql string, dialect Dialect) (unbound []Assignment) {
	for s := NewScanner(sql, dialect); s.HasNext(); {
		first, lookahead := s.current, s
		switch {
		case first.isWord("set"), first.isWord("reset"):
			command := lookahead.classify()
			if command.Kind == Refused && strings.Contains(sql, "&") { // A U&"..." name
				e.HiddenState |= HiddenUnusualName
			}
			for _, assignment := range command.Assignments {
				e.AddAssignment(assignment)
			}
		case first.isWord("show"):
			lookahead.advance()
			e.AddReadName(lookahead.acceptSettingName())
		case first.isWord("do"):
			e.addDoBlock(lookahead)
		case first.isWord("copy"):
			e.HasCopy = true
		case first.isWord("load"):
			e.HiddenState |= HiddenLibrary
		}
		for !s.current.endsStatement() {
			if s.current.kind == tokenString && len(s.current.text) <= maxInspectedStringSize && !first.isWord("do") {
				e.addPossibleSQL(s.current.decodeApproximately())
			}
			assignment, isAssignment := e.addToken(&s)
			switch {
			case !isAssignment:
			case !first.isWord("prepare") && (assignment.Name.Parameter != 0 || assignment.Name.IsKnown && assignment.Value.Parameter != 0):
				unbound = append(unbound, assignment)
			default:
				e.AddAssignment(assignment)
			}
		}
	}
	return unbound
}

func (e *SessionEffects) addDoBlock(s Scanner) {
	for ; !s.current.endsStatement(); s.advance() {
		if s.acceptWords("language") {
			if language, _ := s.current.decode(); language != "plpgsql" {
				e.HiddenState |= HiddenLibrary
			}
		} else if s.current.kind == tokenString {
			e.AddCode(s.current.decodeApproximately())
		}
	}
}

// addPossibleSQL includes the parameters that a client's string names, which a function may run as SQL. Most strings are data,
// so it has no other effect.
func (e *SessionEffects) addPossibleSQL(text string) {
	if !strings.Contains(text, ".") || !strings.Contains(LowerASCII(text), "set") {
		return
	}
	var found SessionEffects
	found.AddCode(text)
	for name := range found.AssignedNames {
		e.AddReadName(name)
	}
	for name := range found.ReadNames {
		e.AddReadName(name)
	}
}

// decodeApproximately returns the value of a string constant, with its numeric escapes unchanged.
func (t token) decodeApproximately() string {
	if value, isDecoded := t.decode(); isDecoded {
		return value
	}
	return escapeReplacer.Replace(strings.TrimSuffix(strings.TrimLeft(t.text, "eE")[1:], "'"))
}

// AddCode includes the source of a routine or a DO block, whose strings may run as SQL.
func (e *SessionEffects) AddCode(source string) {
	e.addCode(source, codeContext{isAtCommand: true, runsStrings: strings.Contains(LowerASCII(source), "execute")})
}

// codeContext describes where a piece of code occurs.
type codeContext struct {
	// depth is the number of string constants around it.
	depth int
	// isAtCommand is set if its first token can start a command. It is not for the ' SET ' in 'UPDATE ' || name || ' SET '.
	isAtCommand bool
	// runsStrings is set if the routine may have an EXECUTE.
	runsStrings bool
}

func (e *SessionEffects) addCode(code string, context codeContext) {
	var previous token
	for s, isAtCommand := NewScanner(code, Dialect{}), context.isAtCommand; s.current.kind != tokenEnd; {
		current := s.current
		switch {
		case current.kind == tokenString && context.depth < maxStringDepth:
			startsExpression := previous.isWord("execute") || previous.isWord("default") || previous.isSymbol('(') || previous.isSymbol('=')
			e.addCode(current.decodeApproximately(), codeContext{context.depth + 1, startsExpression, context.runsStrings})
		case isAtCommand && (current.isWord("set") || current.isWord("reset")):
			e.addSetCommand(s, context)
		case current.isWord("show"):
			lookahead := s
			lookahead.advance()
			e.AddReadName(lookahead.acceptSettingName())
		}
		if assignment, isAssignment := e.addToken(&s); isAssignment {
			assignment.Value = Operand{}
			e.AddAssignment(assignment)
		}
		previous = current
		isAtCommand = current.isSymbol(';') || current.isWord("begin") || current.isWord("then") || current.isWord("else") || current.isWord("loop")
	}
}

// addSetCommand reads a SET or RESET in code. In a string, its name can continue in a placeholder of format or in the next string.
func (e *SessionEffects) addSetCommand(s Scanner, context codeContext) {
	isReset := s.current.isWord("reset")
	s.advance()
	hasOnlyKeyword := s.previousEnd == len(s.input)
	isLocal := !isReset && s.acceptSetScope()
	name := s.acceptSettingName()
	isAdjacent := s.previousEnd == s.current.offset
	isIncomplete := name == "" || strings.HasSuffix(name, ".") || strings.Contains(name, "%") ||
		isAdjacent && (s.current.isSymbol('%') || s.current.kind == tokenEnd && !isReset)
	switch {
	case isAdjacent && s.current.isSymbol('&'):
		e.HiddenState |= HiddenUnusualName
	case !isIncomplete:
		e.AddAssignment(Assignment{Name: makeConstant(name), IsLocal: isLocal})
	case context.depth > 0 && context.runsStrings && !hasOnlyKeyword:
		e.AddAssignment(Assignment{IsLocal: isLocal || isReset})
	}
}

// addToken consumes the current token. If that starts a call of set_config, it returns what the arguments reveal.
func (e *SessionEffects) addToken(s *Scanner) (assignment Assignment, isAssignment bool) {
	identifier := s.current
	if s.advance(); !identifier.isIdentifier() {
		return Assignment{}, false
	}
	name, _ := identifier.decode()
	name = LowerASCII(name)
	if !addName(&e.Identifiers, name, maxIdentifierCount) {
		e.HasUnknownIdentifiers = true
	}
	if !s.current.isSymbol('(') {
		return Assignment{}, false
	}
	addName(&e.Calls, name, maxIdentifierCount)
	e.HiddenState |= hiddenStateFunctions[name]
	switch name {
	case "set_config":
		return readSetConfigCall(*s), true
	case "current_setting":
		lookahead := *s
		arguments, _ := lookahead.acceptOperands()
		e.AddReadName(arguments[0].Value)
	}
	return Assignment{}, false
}

// readSetConfigCall takes the parenthesis after set_config. It finds a last argument true after any expressions.
func readSetConfigCall(s Scanner) Assignment {
	const maxTokenCount = 256
	lookahead := s
	assignment, isComplete := lookahead.acceptSetConfigArguments()
	for depth, count := 0, 0; !isComplete && s.current.kind != tokenEnd && count < maxTokenCount; count++ {
		current := s.current
		s.advance()
		switch lookahead := s; {
		case current.isSymbol('('):
			depth++
		case current.isSymbol(')'):
			depth--
			isComplete = depth == 0
		case depth == 1 && current.isSymbol(',') && lookahead.acceptWords("true") && lookahead.current.isSymbol(')'):
			assignment.IsLocal = true
		}
	}
	return assignment
}

// AddAssignment includes one change of a parameter.
func (e *SessionEffects) AddAssignment(assignment Assignment) {
	name := LowerASCII(assignment.Name.Value)
	switch {
	case !assignment.Name.IsKnown || strings.Contains(name, "%"):
		if e.ComputesName = true; !assignment.IsLocal {
			e.HiddenState |= HiddenComputedName
		}
	case name == "seed":
		e.HiddenState |= HiddenSeed
	case !IsPlainSettingName(name) || !addName(&e.AssignedNames, name, MaxPlaceholderCount):
		if IsCustomSettingName(name) {
			e.HiddenState |= HiddenUnusualName
		}
	case assignment.Value.IsKnown && !assignment.IsLocal && len(assignment.Value.Value) <= maxNamePartSize:
		if e.AssignedValues == nil {
			e.AssignedValues = map[string]string{}
		}
		e.AssignedValues[strings.Clone(name)] = assignment.Value.Value
	}
}

// AddReadName includes a read of the parameter name, unless that is a built-in one.
func (e *SessionEffects) AddReadName(name string) {
	if name = LowerASCII(name); IsCustomSettingName(name) && IsPlainSettingName(name) {
		addName(&e.ReadNames, name, MaxPlaceholderCount)
	}
}

// ForgetIdentifiers empties Calls and Identifiers if they are about to overflow. The caller has evaluated them.
func (e *SessionEffects) ForgetIdentifiers() {
	if len(e.Identifiers) > maxIdentifierCount/2 {
		e.Calls, e.Identifiers, e.HasUnknownIdentifiers = nil, nil, false
	}
}

// addName returns false if the set is full.
func addName(set *map[string]bool, name string, maxCount int) bool {
	if (*set)[name] || len(*set) >= maxCount {
		return (*set)[name]
	}
	if *set == nil {
		*set = map[string]bool{}
	}
	(*set)[strings.Clone(name)] = true
	return true
}
