package statement

import (
	"regexp"
	"slices"
	"strings"

	"slipstream/internal/change"
)

// PrivilegeCallToken is the mark of a text that names a privilege function.
const PrivilegeCallToken TokenHash = 2

// SessionUserCallToken is the mark of a text that passes session_user to a privilege function.
const SessionUserCallToken TokenHash = 3

// privilegeFunctionClasses holds the built-in functions that report a privilege. Those of change.PrivilegeClassRole follow only the changes of roles.
var privilegeFunctionClasses = map[string]change.PrivilegeClass{
	"has_table_privilege": change.PrivilegeClassRelation, "has_sequence_privilege": change.PrivilegeClassRelation,
	"has_column_privilege": change.PrivilegeClassRelation, "has_any_column_privilege": change.PrivilegeClassRelation,
	"has_function_privilege": change.PrivilegeClassFunction, "has_schema_privilege": change.PrivilegeClassSchema, "has_database_privilege": change.PrivilegeClassDatabase,
	"pg_has_role": change.PrivilegeClassRole, "has_parameter_privilege": change.PrivilegeClassRole,
	"has_type_privilege": change.PrivilegeClassType, "has_language_privilege": change.PrivilegeClassType,
}

var (
	privilegeFunctionWords = func() (words []TokenHash) {
		for name := range privilegeFunctionClasses {
			words = append(words, hashName(name))
		}
		return words
	}()
	privilegeCallPattern = regexp.MustCompile(`\b(pg_has_role|has_\w+_privilege)"?\s*(\(|/\*|--)`)
	sessionRolePattern   = regexp.MustCompile(`^(current_user|current_role|session_user|user)(?:\s*::\s*(?:text|name|varchar))*$`)
	// These match a string constant, but not the code between two constants of computed SQL, nor a format string.
	constantNamePattern       = regexp.MustCompile(`^'((?:[\w".-]|[^\x00-\x7f])+)(?:\s*\([^']*\))?'(?:\s*::\s*\w+)?$`)
	constantPrivilegesPattern = regexp.MustCompile(`^'([a-z ,]+)'(?:\s*::\s*\w+)?$`)

	// anyValueWord stands for the argument of every call, and unknownValueWord for one that is no constant.
	anyValueWord, unknownValueWord = hashName("slipstream_any_value"), hashName("slipstream_unknown_value")
)

func hashName(name string) TokenHash {
	word, _ := HashLeadingRun(name)
	return word
}

// PrivilegeArgument is one argument of the calls of a class of privilege functions.
type PrivilegeArgument struct {
	Class change.PrivilegeClass
	// HasOtherRole is set for the calls that name a role other than the session's.
	HasOtherRole bool
	Kind         PrivilegeArgumentKind
}

// PrivilegeArgumentKind says what an argument names.
type PrivilegeArgumentKind string

// The values of PrivilegeArgumentKind.
const (
	ArgumentRole      PrivilegeArgumentKind = "role"
	ArgumentObject    PrivilegeArgumentKind = "object"
	ArgumentPrivilege PrivilegeArgumentKind = "privilege"
)

// getBaseToken returns the word whose exclusive or with that of a value is the mark of a call with that value.
func (a PrivilegeArgument) getBaseToken() TokenHash {
	if a.HasOtherRole {
		return hashName(string(a.Kind) + "_other_" + string(a.Class))
	}
	return hashName(string(a.Kind) + "_own_" + string(a.Class))
}

// ListTokens returns marks of which each call has one if its argument can be one of names. Nil stands for all names.
func (a PrivilegeArgument) ListTokens(names []string) map[TokenHash]bool {
	base := a.getBaseToken()
	syntheticTokens := map[TokenHash]bool{base ^ unknownValueWord: true, base ^ anyValueWord: names == nil}
	for _, name := range names {
		syntheticTokens[base^append(AppendWords(nil, name), anyValueWord)[0]] = true
	}
	return syntheticTokens
}

// appendTokens appends the marks of a call whose argument has the given text. pattern captures its value if it is a constant.
func (a PrivilegeArgument) appendTokens(syntheticTokens []TokenHash, text string, pattern *regexp.Regexp) []TokenHash {
	var values []TokenHash
	if match := pattern.FindStringSubmatch(text); match != nil {
		values = AppendWords(nil, match[1])
	}
	if len(values) == 0 {
		values = append(values, unknownValueWord)
	}
	for _, value := range append(values, anyValueWord) {
		syntheticTokens = append(syntheticTokens, a.getBaseToken()^value)
	}
	return syntheticTokens
}

// ListPrivilegeTokens returns the marks of the calls of privilege functions in text, whose words are given.
func ListPrivilegeTokens(text string, words []TokenHash) (syntheticTokens []TokenHash) {
	if !slices.ContainsFunc(words, func(word TokenHash) bool { return slices.Contains(privilegeFunctionWords, word) }) {
		return nil
	}
	text = LowerASCII(text)
	for _, match := range privilegeCallPattern.FindAllStringSubmatchIndex(text, -1) {
		name := text[match[2]:match[3]]
		class, isBuiltin := privilegeFunctionClasses[name]
		if !isBuiltin {
			continue
		}
		countWithoutRole := 2
		if name == "has_column_privilege" {
			countWithoutRole = 3
		}
		var arguments []string
		if hasParenthesis := text[match[4]] == '('; hasParenthesis {
			arguments = splitArguments(text[match[1]:])
		}
		if len(arguments) == countWithoutRole {
			arguments = slices.Insert(arguments, 0, "user")
		} else if len(arguments) != countWithoutRole+1 {
			arguments = make([]string, countWithoutRole+1)
		}
		hasOtherRole := !sessionRolePattern.MatchString(arguments[0])
		if !hasOtherRole && strings.HasPrefix(arguments[0], "session_user") {
			syntheticTokens = append(syntheticTokens, SessionUserCallToken)
		} else if hasOtherRole {
			syntheticTokens = PrivilegeArgument{change.PrivilegeClassRole, true, ArgumentRole}.appendTokens(syntheticTokens, arguments[0], constantNamePattern)
			syntheticTokens = PrivilegeArgument{class, true, ArgumentRole}.appendTokens(syntheticTokens, arguments[0], constantNamePattern)
		}
		syntheticTokens = PrivilegeArgument{class, hasOtherRole, ArgumentObject}.appendTokens(syntheticTokens, arguments[1], constantNamePattern)
		syntheticTokens = PrivilegeArgument{class, hasOtherRole, ArgumentPrivilege}.appendTokens(syntheticTokens, arguments[countWithoutRole], constantPrivilegesPattern)
	}
	return CompactWords(append(syntheticTokens, PrivilegeCallToken))
}

// maxArgumentListSize keeps the time linear in the size of a text with nested or unterminated calls.
const maxArgumentListSize = 1024

// splitArguments takes the text after a call's opening parenthesis. It returns nil if the call does not end.
func splitArguments(text string) (arguments []string) {
	start, depth, isQuoted := 0, 0, false
	for index := range min(len(text), maxArgumentListSize) {
		switch character := text[index]; {
		case character == '\'':
			isQuoted = !isQuoted
		case isQuoted:
		case character == '(' || character == '[':
			depth++
		case character == ')' && depth == 0:
			return append(arguments, strings.TrimSpace(text[start:index]))
		case character == ')' || character == ']':
			depth--
		case character == ',' && depth == 0:
			arguments, start = append(arguments, strings.TrimSpace(text[start:index])), index+1
		}
	}
	return nil
}
