package statement

import (
	"slices"
	"strings"
)

// Use is how a text uses a name.
type Use uint8

// The uses. A router receives their values in a Reference, so they must not change.
const (
	// UseName is any identifier, which can be that of a relation, a type or a system column.
	UseName Use = iota + 1
	// UseCall precedes a parenthesis, and UseField follows a period. Like that, a function of one argument is called without one.
	UseCall
	UseField
	// UseSetting is the name of a parameter without a period in SHOW or current_setting.
	UseSetting
	// UseSymbol is a part of an operator, from one of markedSymbols on.
	UseSymbol
	// UseMark is a property of the text. Its name is one of the marks.
	UseMark
	// UseOID is an object of a stored query tree or of the catalogs.
	UseOID
)

// Reference is a Use and the hash of a name, or an OID.
type Reference uint64

// The marks.
const (
	// MarkCommand is in a routine with a command that writes, locks or runs computed SQL, or with a name that has escapes.
	MarkCommand = Reference(UseMark)<<32 + iota
	// MarkLoop is in a procedural routine with a loop.
	MarkLoop
	// MarkServerValue reads a parameter with a computed name, or asks for privileges by anything but names.
	MarkServerValue
	// MarkPosition calls slipstream.position.
	MarkPosition
	// MarkNonASCII has a name whose bytes depend on the encoding.
	MarkNonASCII
	// MarkAny is in every text.
	MarkAny
)

// maxHashedNameSize is below the size at which PostgreSQL truncates an identifier.
const maxHashedNameSize = 56

// maxSymbolSize bounds the name of a Reference with UseSymbol.
const maxSymbolSize = 3

// MakeReference ignores the case of ASCII letters in name, and its quotes.
func MakeReference(use Use, name string) Reference {
	hash, size := uint32(fnvOffsetBasis), 0
	for index := 0; index < len(name) && size < maxHashedNameSize; index++ {
		if name[index] != '"' {
			hash, size = (hash^uint32(lowerByte(name[index])))*fnvPrime, size+1
		}
	}
	return Reference(use)<<32 | Reference(hash)
}

// MakeOIDReference returns the Reference with UseOID.
func MakeOIDReference(oid uint32) Reference { return Reference(UseOID)<<32 | Reference(oid) }

// MakeOperatorReference returns a Reference that every text with the operator name has.
func MakeOperatorReference(name string) Reference {
	if index := strings.IndexAny(name, markedSymbols); index >= 0 {
		return MakeReference(UseSymbol, name[index:min(index+maxSymbolSize, len(name))])
	}
	return MarkAny
}

// GetUse returns the Use of r.
func (r Reference) GetUse() Use { return Use(r >> 32) }

func (r Reference) replaceUse(use Use) Reference { return Reference(use)<<32 | r&(1<<32-1) }

// HasNonASCII reports whether the bytes of name depend on its encoding.
func HasNonASCII(name string) bool {
	return strings.ContainsFunc(name, func(character rune) bool { return character >= 0x80 })
}

// TextKind is the kind of text whose references are listed.
type TextKind uint8

// The kinds. The commands of a client's statement are classified elsewhere, so it gets no MarkCommand.
const (
	TextStatement TextKind = iota
	TextSQLRoutine
	TextProceduralRoutine
)

// ListReferences returns everything that text names, outside its strings and comments.
func ListReferences(text string, kind TextKind, dialect Dialect) []Reference {
	references := append(make([]Reference, 0, 32), MarkAny)
	previous := token{kind: tokenSymbol, text: ";"}
	for s := NewScanner(text, dialect); s.current.kind != tokenEnd; {
		name := s.current
		if kind != TextStatement && s.isAtCommand(previous, kind) {
			references = append(references, MarkCommand)
		}
		switch s.advance(); {
		case name.isIdentifier():
			references = s.appendNameReferences(references, previous, name, kind)
		case name.isSymbol('&') && s.current.kind == tokenQuoted && s.isUnicodePrefix(name.offset):
			references = append(references, MarkCommand)
		case name.kind == tokenSymbol && strings.Contains(markedSymbols, name.text):
			references = appendSymbolReferences(references, text[name.offset:])
		}
		previous = name
	}
	if len(references) > 256 {
		slices.Sort(references)
		return slices.Clone(slices.Compact(references))
	}
	return references
}

// appendSymbolReferences covers each operator that can start text.
func appendSymbolReferences(references []Reference, text string) []Reference {
	for size := 1; size <= min(maxSymbolSize, len(text)) && strings.IndexByte(operatorCharacters, text[size-1]) >= 0; size++ {
		references = append(references, MakeReference(UseSymbol, text[:size]))
	}
	return references
}

// isAtCommand reports whether the current token of a routine begins something for which MarkCommand stands.
func (s *Scanner) isAtCommand(previous token, kind TextKind) bool {
	word := s.current
	switch {
	case word.kind != tokenWord || previous.isSymbol('.') || previous.isWord("as"):
		return false
	case word.isWord("execute"), word.isWord("explain"), word.isWord("into") && kind == TextSQLRoutine,
		word.isWord("share") && (previous.isWord("for") || previous.isWord("key")):
		return true
	case word.isWord("insert"), word.isWord("update"), word.isWord("delete"), word.isWord("merge"):
		lookahead := *s
		lookahead.advance()
		return !lookahead.current.isSymbol('(')
	case word.isWord("select"), word.isWord("with"), !precedesCommand(previous), s.isAtOperand():
		return false
	}
	lookahead := *s
	command := lookahead.classify()
	return command.RefusalCode == writeRefusalCode || command.Command == CommandDo || command.Command == CommandPrepare ||
		word.isWord("call") || word.isWord("deallocate")
}

// isAtOperand reports whether the token after the current word shows that to be a variable or a column, such as comment.
func (s *Scanner) isAtOperand() bool {
	lookahead := *s
	lookahead.advance()
	next := lookahead.current
	return next.kind == tokenSymbol && strings.Contains(":=.,[)|", next.text) || slices.ContainsFunc([]string{"when", "else", "end", "in"}, next.isWord)
}

// precedesCommand includes the contexts in which PL/pgSQL takes a command that returns rows.
func precedesCommand(previous token) bool {
	return previous.isSymbol(';') || slices.ContainsFunc([]string{"begin", "then", "else", "loop", "query", "in", "for", "is"}, previous.isWord)
}

// appendNameReferences takes the identifier name, which precedes the current token.
func (s *Scanner) appendNameReferences(references []Reference, previous, name token, kind TextKind) []Reference {
	reference := MakeReference(UseName, name.text)
	references = append(references, reference)
	if HasNonASCII(name.text) {
		references = append(references, MarkNonASCII)
	}
	switch lookahead := *s; {
	case s.current.isSymbol('('):
		references = append(references, reference.replaceUse(UseCall))
		if reference == currentSettingReference {
			return lookahead.appendSettingArgument(references)
		}
		if isPrivilegeFunction(name.text) && (kind == TextStatement || reference != hasRoleReference) && !lookahead.hasOnlyNameArguments() {
			return append(references, MarkServerValue)
		}
	case previous.isSymbol('.'):
		references = append(references, reference.replaceUse(UseField))
	case name.isWord("slipstream") && lookahead.acceptSymbol('.') && lookahead.acceptWords("position"):
		return append(references, MarkPosition)
	case name.isWord("show") && precedesCommand(previous) && s.current.isIdentifier():
		return appendSetting(references, lookahead.acceptName())
	case name.isWord("loop") && kind == TextProceduralRoutine:
		return append(references, MarkLoop)
	}
	return references
}

var (
	currentSettingReference = MakeReference(UseName, "current_setting")
	// hasRoleReference is checked by the allowlist's loader in a routine, because that knows the types of its parameters.
	hasRoleReference = MakeReference(UseName, "pg_has_role")
)

// appendSettingArgument reads the arguments of current_setting. A name that starts with a custom prefix is custom whatever follows.
func (s *Scanner) appendSettingArgument(references []Reference) []Reference {
	s.advance()
	name, isDecoded := s.current.decode()
	if !isDecoded || s.current.kind != tokenString {
		return append(references, MarkServerValue)
	}
	if s.advance(); s.current.isSymbol('|') && !strings.Contains(name, ".") {
		return append(references, MarkServerValue)
	}
	return appendSetting(references, name)
}

func appendSetting(references []Reference, name string) []Reference {
	if strings.Contains(name, ".") {
		return references
	}
	return append(references, MakeReference(UseSetting, name))
}

func isPrivilegeFunction(name string) bool {
	name = LowerASCII(strings.Trim(name, `"`))
	return name == "pg_has_role" || strings.HasPrefix(name, "has_") && strings.HasSuffix(name, "_privilege")
}

// hasOnlyNameArguments reports whether the arguments in the current parenthesis are strings or the session's roles, and so no OIDs.
func (s *Scanner) hasOnlyNameArguments() bool {
	for s.advance(); !s.current.isSymbol(')'); s.advance() {
		isRole := slices.ContainsFunc([]string{"current_user", "session_user", "current_role", "user"}, s.current.isWord)
		if !isRole && s.current.kind != tokenString && !s.current.isSymbol(',') {
			return false
		}
	}
	return true
}
