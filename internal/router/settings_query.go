package router

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"slipstream/internal/pgwire/routerlink"
)

// formatSettingsQuery returns the SQL that turns the settings present into target. It is ASCII, and so valid in every client encoding.
// The session's own role makes the assignments, as the role that it has set may lack a privilege.
func (p *pool) formatSettingsQuery(present, target []routerlink.Setting) string {
	hasRole := func(setting routerlink.Setting) bool {
		return setting.Name == "session_authorization" || setting.Name == "role" && setting.Value != "none"
	}
	var commands, finalCommands []string
	if slices.ContainsFunc(present, hasRole) {
		commands = []string{"RESET session_authorization", "SET role = 'none'"}
	}
	for _, setting := range present {
		if findSetting(target, setting.Name) == nil {
			commands = append(commands, "RESET "+quoteName(setting.Name))
		}
	}
	for _, setting := range target {
		command := p.formatAssignment(setting)
		switch previous := findSetting(present, setting.Name); {
		case setting.Name == "session_authorization": // It resets the role.
			finalCommands = slices.Insert(finalCommands, 0, command)
		case hasRole(setting):
			finalCommands = append(finalCommands, command)
		case setting.Name == "role":
			if previous == nil && p.hasDefault("role") { // A new backend has that default, and not "none".
				commands = slices.Insert(commands, 0, command)
			}
		case previous != nil && *previous == setting:
		case setting.Name == "statement_timeout": // It applies to the commands that follow.
			finalCommands = append(finalCommands, command)
		default:
			commands = append(commands, command)
		}
	}
	return strings.Join(append(commands, finalCommands...), ";")
}

func (p *pool) formatAssignment(setting routerlink.Setting) string {
	// A placeholder is empty after RESET or SET LOCAL. A backend that has loaded the parameter's library would refuse that value.
	// One with a default is empty only by an assignment.
	if setting.IsPlaceholder && setting.Value == "" && !p.hasDefault(setting.Name) {
		return "RESET " + quoteName(setting.Name)
	}
	if !slices.Contains(quotedListSettings, setting.Name) {
		return "SET " + quoteName(setting.Name) + " = " + quoteValue(setting.Value)
	}
	elements := listElementPattern.FindAllString(setting.Value, -1)
	if len(elements) == 0 || strings.Join(elements, ", ") != setting.Value || slices.ContainsFunc(elements, needlessQuotesPattern.MatchString) {
		// SET would print the list in another form. A session gets such a one from set_config, whose privilege it therefore has.
		return "SELECT pg_catalog.set_config(" + quoteValue(setting.Name) + ", " + quoteValue(setting.Value) + ", false)"
	}
	for index, element := range elements {
		if element[0] == '"' {
			element = strings.ReplaceAll(element[1:len(element)-1], `""`, `"`)
		}
		elements[index] = quoteValue(element)
	}
	return "SET " + quoteName(setting.Name) + " = " + strings.Join(elements, ", ")
}

// quotedListSettings are the parameters for which SET takes a string as one element, and not as the whole list.
var quotedListSettings = []string{"search_path", "temp_tablespaces", "local_preload_libraries"}

var (
	listElementPattern    = regexp.MustCompile(`(?:"[^"]*")+|[a-z_][a-z0-9_]*`)
	needlessQuotesPattern = regexp.MustCompile(`^"[a-z_][a-z0-9_]*"$`)
)

// quoteName quotes each part of a parameter's name, because PostgreSQL truncates one identifier to 63 bytes.
func quoteName(name string) string {
	return `"` + strings.NewReplacer(`"`, `""`, `.`, `"."`).Replace(name) + `"`
}

// quoteValue escapes the bytes outside ASCII, which the store then takes to be in the database's encoding.
func quoteValue(value string) string {
	var quoted strings.Builder
	prefix := "'"
	for _, character := range []byte(value) {
		switch {
		case character == '\'':
			quoted.WriteString("''")
		case character == '\\' || character >= 0x80:
			prefix = "E'"
			fmt.Fprintf(&quoted, `\x%02x`, character)
		default:
			quoted.WriteByte(character)
		}
	}
	return prefix + quoted.String() + "'"
}
