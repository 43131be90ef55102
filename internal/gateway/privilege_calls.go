package gateway

import (
	"regexp"
	"strings"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
)

// privilegeCallPattern matches the start of a privilege function's call, with its first argument if that is the session's role.
var privilegeCallPattern = regexp.MustCompile(`\b(pg_has_role|has_\w+_privilege)"?\s*\((\s*(?:current_user|current_role|session_user|user)\s*,)?`)

// listPrivilegeCheckWords returns the words of change.MembershipCheckName and change.PrivilegeCheckName that apply to a definition's source.
func listPrivilegeCheckWords(source string) (words []statement.Word) {
	if source = statement.LowerASCII(source); !strings.Contains(source, "has_") {
		return nil
	}
	for _, match := range privilegeCallPattern.FindAllStringSubmatchIndex(source, -1) {
		checkName, countWithoutRole := change.PrivilegeCheckName, 2
		switch source[match[2]:match[3]] {
		case "pg_has_role":
			checkName = change.MembershipCheckName
		case "has_column_privilege":
			countWithoutRole = 3
		}
		if isSessionRole := match[4] >= 0; !isSessionRole && countArguments(source[match[1]:]) != countWithoutRole {
			words = append(words, getNameWord(checkName))
		}
	}
	return words
}

// countArguments takes the text after a call's opening parenthesis. It returns 0 if the call does not end.
func countArguments(text string) int {
	argumentCount, depth, isQuoted := 1, 0, false
	for _, character := range text {
		switch {
		case character == '\'':
			isQuoted = !isQuoted
		case isQuoted:
		case character == '(':
			depth++
		case character == ')' && depth == 0:
			return argumentCount
		case character == ')':
			depth--
		case character == ',' && depth == 0:
			argumentCount++
		}
	}
	return 0
}
