package statement

import (
	"regexp"
	"strings"
)

// MaxPlaceholderCount bounds the custom parameters that follow a router's session. More pin it.
const MaxPlaceholderCount = 1024

// maxCallCount bounds SessionEffects.Calls.
const maxCallCount = 8192

var (
	placeholderNamePattern = regexp.MustCompile(`^[a-z0-9_$.]{1,127}$`)
	setNamePattern         = regexp.MustCompile(`(?i)\b(?:re)?set\s+(?:(?:session|local)\s+)?([\w$."]*\.[\w$."]+)\s*(?:=|;|$|\sto\b|\sfrom\b)`)
	// computedSetNamePattern matches a SET at the start of a command or a string, if its name is incomplete or follows a comment.
	computedSetNamePattern = regexp.MustCompile(
		`(?i)(?:^|['$;\n/]|\b(?:begin|then|else|loop))\s*set\b\s*(?:(?:session|local)\s+)?[\w."]*\s*(?:['$%{+|]|[^\x00-\x7f]|/\*|--|\s\.|\.\s)`)
	// writePattern matches the keyword of a command that writes, or a string that starts with one.
	writePattern = regexp.MustCompile(`(?i)^(?:e?'|\$\w*\$)?\s*(?:insert|update|delete|merge|truncate|create|alter|drop|refresh|analyze|notify)(?:\s|$)`)
	// hiddenStateFunctions leave state in a backend that no catalog shows.
	hiddenStateFunctions = makeSet("setseed dblink_connect dblink_connect_u dblink_open")
)

// IsPlainSettingName reports whether a lower-case name needs no quoting in an array or a string.
func IsPlainSettingName(name string) bool { return placeholderNamePattern.MatchString(name) }

// FindSetCommands returns the custom parameters that the SET and RESET commands of a routine's source name, and whether one may assign another.
func FindSetCommands(source []byte) (names []string, computesName bool) {
	for _, match := range setNamePattern.FindAllSubmatch(source, -1) {
		names = append(names, LowerASCII(strings.ReplaceAll(string(match[1]), `"`, "")))
	}
	return names, computedSetNamePattern.Match(source)
}

// SessionEffects is what SQL can do to a backend of the primary, as far as no query of that backend shows it.
type SessionEffects struct {
	// PlaceholderNames are the custom parameters that it may assign, which PostgreSQL cannot list.
	PlaceholderNames map[string]bool
	// Calls has the lower-case names of the functions that it may call. HasUnknownCalls is set if there are more.
	Calls           map[string]bool
	HasUnknownCalls bool
	// HasHiddenState is set if it may assign a parameter of another name, seed the random generator, open a dblink, load a library
	// or run inline code in another interpreter.
	HasHiddenState bool
	// MayAssign is set by a command that can assign a parameter for the session, or that has code of its own.
	MayAssign bool
	// MayWrite is set by the keyword of a command that writes, in code or at the start of one of its strings.
	MayWrite bool
	// HasCopy is set by COPY, and PreparedNames has the statements of PREPARE.
	HasCopy       bool
	PreparedNames []string
}

// AddStatements includes a client's statements.
func (e *SessionEffects) AddStatements(sql string, dialect Dialect) {
	for s := NewScanner(sql, dialect); s.HasNext(); {
		switch first, lookahead := s.current, s; {
		case first.isWord("set"), first.isWord("reset"):
			command := lookahead.classify()
			e.HasHiddenState = e.HasHiddenState || command.Kind == Refused
			for _, assignment := range command.Assignments {
				e.AddSettingName(assignment.Name.Value)
				e.MayAssign = e.MayAssign || !assignment.IsLocal
			}
		case first.isWord("prepare"):
			e.PreparedNames = append(e.PreparedNames, strings.Clone(lookahead.classify().Name))
		case first.isWord("do"):
			for e.MayAssign = true; !lookahead.current.endsStatement(); lookahead.advance() {
				if lookahead.acceptWords("language") {
					language, _ := lookahead.current.decode()
					e.HasHiddenState = e.HasHiddenState || language != "plpgsql"
				} else if code, isDecoded := lookahead.current.decode(); lookahead.current.kind == tokenString {
					e.HasHiddenState = e.HasHiddenState || !isDecoded
					e.AddCode(code)
				}
			}
		default:
			e.HasCopy, e.HasHiddenState = e.HasCopy || first.isWord("copy"), e.HasHiddenState || first.isWord("load")
			e.MayAssign = e.MayAssign || first.isWord("discard")
		}
		for !s.current.endsStatement() {
			e.addToken(&s)
		}
	}
}

// AddCode includes the source of a routine or a DO block, whose strings may run as SQL.
func (e *SessionEffects) AddCode(source string) {
	names, computesName := FindSetCommands([]byte(source))
	for _, name := range names {
		e.AddSettingName(name)
	}
	e.HasHiddenState = e.HasHiddenState || computesName
	e.addCalls(source, 0)
}

func (e *SessionEffects) addCalls(source string, depth int) {
	const maxDepth = 4
	for s := NewScanner(source, Dialect{}); s.current.kind != tokenEnd; e.addToken(&s) {
		e.MayWrite = e.MayWrite || writePattern.MatchString(s.current.text)
		if s.current.kind != tokenString || !strings.Contains(s.current.text, "(") {
			continue
		}
		if code, isDecoded := s.current.decode(); isDecoded && depth < maxDepth {
			e.addCalls(code, depth+1)
		} else {
			e.HasHiddenState = e.HasHiddenState || strings.Contains(LowerASCII(s.current.text), "set_config")
		}
	}
}

// addToken consumes the current token.
func (e *SessionEffects) addToken(s *Scanner) {
	called := s.current
	e.MayAssign = e.MayAssign || called.isWord("pg_settings")
	if s.advance(); !called.isIdentifier() || !s.current.isSymbol('(') {
		return
	}
	name, _ := called.decode()
	if name = LowerASCII(name); name == "set_config" {
		assigned, isLocal := readSetConfigCall(*s)
		if e.MayAssign = e.MayAssign || !isLocal; assigned != "" {
			e.AddSettingName(assigned)
		} else if !isLocal {
			e.HasHiddenState = true
		}
	}
	e.HasHiddenState = e.HasHiddenState || hiddenStateFunctions[name]
	e.HasUnknownCalls = !addName(&e.Calls, name, maxCallCount) || e.HasUnknownCalls
}

// readSetConfigCall returns the first argument if that is a constant, and whether the last one is the constant true.
func readSetConfigCall(s Scanner) (name string, isLocal bool) {
	const maxTokenCount = 256
	lookahead := s
	if assignment, _ := lookahead.acceptSetConfigArguments(); assignment.Name.IsKnown {
		return assignment.Name.Value, assignment.IsLocal
	}
	for depth, count := 0, 0; s.current.kind != tokenEnd && count < maxTokenCount; count++ {
		current := s.current
		s.advance()
		switch lookahead := s; {
		case current.isSymbol('('):
			depth++
		case current.isSymbol(')'):
			if depth--; depth == 0 {
				return "", false
			}
		case depth == 1 && current.isSymbol(',') && lookahead.acceptWords("true") && lookahead.current.isSymbol(')'):
			return "", true
		}
	}
	return "", false
}

// AddSettingName includes an assignment of the parameter name.
func (e *SessionEffects) AddSettingName(name string) {
	if name = LowerASCII(name); name == "seed" ||
		strings.Contains(name, ".") && (!IsPlainSettingName(name) || !addName(&e.PlaceholderNames, name, MaxPlaceholderCount)) {
		e.HasHiddenState = true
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
