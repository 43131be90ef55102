package gateway

import (
	"encoding/binary"
	"regexp"
	"strconv"
	"strings"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
)

// constantNodePattern matches a node of a stored query tree that is a name, a text or a value of at most 8 bytes, and captures its bytes.
var constantNodePattern = regexp.MustCompile(`^(?:\{RELABELTYPE :arg )?\{CONST :consttype (?:(19|25) |[^{}]* :constbyval true )[^{}]*\[((?: -?\d+)+) \]`)

var informationSchemaPattern = regexp.MustCompile(`(?i)\binformation_schema"?\.["\w]`)

// typeViewPattern matches the views of information_schema that also call has_type_privilege.
var typeViewPattern = regexp.MustCompile(`(?i)\binformation_schema"?\."?(?:attributes|domain_constraints|domains|user_defined_types)\b`)

// sessionRoleNodePattern matches a node such as that of current_user, also below casts between name, text and varchar, and captures its kind.
var sessionRoleNodePattern = regexp.MustCompile(`^(?:\{FUNCEXPR :funcid (?:40[67]|140[01]) [^{}]*|\{RELABELTYPE :arg )*\{SQLVALUEFUNCTION :op (\d+) `)

// informationSchemaCalls stands for the calls by which the views of information_schema select their rows.
const informationSchemaCalls = "has_table_privilege(oid, name), has_function_privilege(oid, name), has_schema_privilege(oid, name)"

// addPrivilegeTokens adds the marks of the calls of privilege functions in text.
func (b *definitionBody) addPrivilegeTokens(text string) {
	b.words = append(b.words, statement.ListPrivilegeTokens(text, statement.AppendWords(nil, text))...)
}

// deparsePrivilegeCall takes a function's name and the start of its call's node in a stored query tree. It returns a call for statement.ListPrivilegeTokens.
func deparsePrivilegeCall(call string) string {
	name, node, _ := strings.Cut(call, " ")
	_, node, _ = strings.Cut(node, " :args (")
	var arguments []string
	for index, start, depth := 0, 0, 0; index < len(node); index++ {
		switch node[index] {
		case '\\':
			index++
		case '{':
			if depth++; depth == 1 {
				start = index
			}
		case '}':
			if depth--; depth == 0 {
				arguments = append(arguments, deparseArgument(node[start:index]))
			}
		case ')':
			if depth == 0 {
				return name + "(" + strings.Join(arguments, ",") + ")"
			}
		}
	}
	return name + "("
}

// deparseArgument returns an empty text for a node that is neither a constant nor the session's role.
func deparseArgument(node string) string {
	const textHeaderSize, datumSize, sessionUserKind = 4, 8, "12"
	match := constantNodePattern.FindStringSubmatch(node)
	if role := sessionRoleNodePattern.FindStringSubmatch(node); role != nil && role[1] == sessionUserKind {
		return "session_user"
	} else if role != nil {
		return "user"
	} else if match == nil {
		return ""
	}
	var value []byte
	for field := range strings.FieldsSeq(match[2]) {
		code, _ := strconv.Atoi(field)
		value = append(value, byte(code))
	}
	switch typeOID := match[1]; {
	case typeOID == "25" && len(value) >= textHeaderSize:
		value = value[textHeaderSize:]
	case typeOID == "19":
		value = []byte(strings.TrimRight(string(value), "\x00"))
	case typeOID == "" && len(value) == datumSize:
		value = []byte(change.FormatOIDName(uint32(binary.NativeEndian.Uint64(value))))
	default:
		return ""
	}
	return "'" + strings.ReplaceAll(string(value), "'", "''") + "'"
}

// findPrivilegeCalls reports whether queries with words can ask about the changed privileges, for their session's role or for another.
func (g definitionGraph) findPrivilegeCalls(words []statement.TokenHash, changed *change.PrivilegeChange) (hasOwnRole, hasOtherRole bool) {
	canPass := func(hasOtherRole bool, kind statement.PrivilegeArgumentKind, names []string) bool {
		return g.canReach(words, statement.PrivilegeArgument{Class: changed.Class, HasOtherRole: hasOtherRole, Kind: kind}.ListTokens(names))
	}
	canAsk := func(hasOtherRole bool) bool {
		return canPass(hasOtherRole, statement.ArgumentPrivilege, changed.Privileges) && canPass(hasOtherRole, statement.ArgumentObject, changed.ObjectNames)
	}
	if changed.Class == change.PrivilegeClassRole {
		return false, canPass(true, statement.ArgumentRole, changed.RoleNames)
	}
	return canAsk(false), canAsk(true) && canPass(true, statement.ArgumentRole, changed.RoleNames)
}
