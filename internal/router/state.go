package router

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"
	"unique"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

var hashSeed = maphash.MakeSeed()

// sessionState is the settings and the named prepared statements of a session or a connection. Equal texts of all sessions share
// their memory.
type sessionState struct {
	settings     unique.Handle[routerlink.Settings]
	maxStaleness time.Duration
	statements   map[string]unique.Handle[routerlink.Definition]
	// hasMinPosition is set if settings name slipstream.min_lsn.
	hasMinPosition bool
	// hash is equal for equal states. It only selects a connection, whose state is then compared.
	hash uint64
}

func (s *sessionState) apply(report *routerlink.Report) {
	if report.HasSettings {
		s.setSettings(unique.Make(report.Settings))
		s.maxStaleness = report.MaxStaleness
	}
	for _, changed := range report.Statements {
		s.setStatement(changed.Name, changed.Definition)
	}
}

func (s *sessionState) setSettings(settings unique.Handle[routerlink.Settings]) {
	if s.settings != (unique.Handle[routerlink.Settings]{}) {
		s.hash -= maphash.String(hashSeed, string(s.settings.Value()))
	}
	s.settings, s.hash = settings, s.hash+maphash.String(hashSeed, string(settings.Value()))
	s.hasMinPosition = strings.Contains(string(settings.Value()), "slipstream.min_lsn")
}

// setStatement removes the statement if definition is zero.
func (s *sessionState) setStatement(name string, definition routerlink.Definition) {
	if previous, exists := s.statements[name]; exists {
		s.hash -= maphash.Comparable(hashSeed, previous.Value())
		delete(s.statements, name)
	}
	if definition.Source == "" {
		return
	}
	if s.statements == nil {
		s.statements = map[string]unique.Handle[routerlink.Definition]{}
	}
	s.statements[name], s.hash = unique.Make(definition), s.hash+maphash.Comparable(hashSeed, definition)
}

func (s *sessionState) hasStatement(name string) bool {
	_, exists := s.statements[name]
	return exists
}

// canReplace reports whether a connection with the state other can get this one. No command removes a placeholder.
func (s *sessionState) canReplace(other *sessionState) bool {
	if s.settings == other.settings {
		return true
	}
	own := s.settings.Value().Decode()
	return !slices.ContainsFunc(other.settings.Value().Decode(), func(setting routerlink.Setting) bool {
		return setting.IsPlaceholder && findSetting(own, setting.Name) == nil
	})
}

// haveOtherFormats reports whether a constant can have different values under a and b.
// PostgreSQL itself analyzes a statement again for another role or search path.
func haveOtherFormats(a, b routerlink.Settings) bool {
	selectFormats := func(settings routerlink.Settings) []routerlink.Setting {
		return slices.DeleteFunc(settings.Decode(), func(setting routerlink.Setting) bool {
			return !setting.AffectsAnalysis() || slices.Contains([]string{"role", "session_authorization", "search_path"}, setting.Name)
		})
	}
	return a != b && !slices.Equal(selectFormats(a), selectFormats(b))
}

func findSetting(settings []routerlink.Setting, name string) *routerlink.Setting {
	index, isFound := slices.BinarySearchFunc(settings, name,
		func(s routerlink.Setting, name string) int { return strings.Compare(s.Name, name) })
	if !isFound {
		return nil
	}
	return &settings[index]
}

// quotedListSettings are the parameters for which SET takes a string as one element, and not as the whole list.
var quotedListSettings = []string{"search_path", "temp_tablespaces", "local_preload_libraries"}

// formatSettingsQuery returns the SQL that turns the settings present into target. It is ASCII, and so valid in every client encoding.
// The session's own role makes the assignments, as the role that it has set may lack a privilege.
func formatSettingsQuery(present, target []routerlink.Setting) string {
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
		command := "SET " + quoteName(setting.Name) + " = " + quoteValue(setting.Value)
		switch previous := findSetting(present, setting.Name); {
		case setting.Name == "session_authorization": // It resets the role.
			finalCommands = slices.Insert(finalCommands, 0, command)
		case hasRole(setting):
			finalCommands = append(finalCommands, command)
		case setting.Name == "role":
		case previous != nil && *previous == setting:
		case setting.Name == "statement_timeout": // It applies to the commands that follow.
			finalCommands = append(finalCommands, command)
		case slices.Contains(quotedListSettings, setting.Name):
			commands = append(commands, "SELECT pg_catalog.set_config("+quoteValue(setting.Name)+", "+quoteValue(setting.Value)+", false)")
		default:
			commands = append(commands, command)
		}
	}
	return strings.Join(append(commands, finalCommands...), ";")
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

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

// parameterSet is a sequence of ParameterStatus messages, one for each name.
type parameterSet struct{ messages unique.Handle[string] }

func (p parameterSet) list() (messages [][]byte) {
	if p == (parameterSet{}) {
		return nil
	}
	return slices.Collect(pgwire.SplitMessages([]byte(p.messages.Value())))
}

// get returns a parameter's value, or "".
func (p parameterSet) get(name string) string {
	for _, message := range p.list() {
		if fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); string(fields.ReadCString()) == name {
			return string(fields.ReadCString())
		}
	}
	return ""
}

func (p parameterSet) replace(message []byte) parameterSet {
	getName := func(message []byte) []byte {
		name, _, _ := bytes.Cut(message[pgwire.HeaderSize:], []byte(pgwire.Terminator))
		return name
	}
	messages := p.list()
	if index := slices.IndexFunc(messages, func(other []byte) bool { return bytes.Equal(getName(other), getName(message)) }); index >= 0 {
		messages[index] = message
	} else {
		messages = append(messages, message)
	}
	return parameterSet{unique.Make(string(bytes.Join(messages, nil)))}
}

// appendChanges appends the messages that a client with the parameters known lacks.
func (p parameterSet) appendChanges(output []byte, known parameterSet) []byte {
	if p == known {
		return output
	}
	knownMessages := known.list()
	for _, message := range p.list() {
		if !slices.ContainsFunc(knownMessages, func(other []byte) bool { return bytes.Equal(other, message) }) {
			output = append(output, message...)
		}
	}
	return output
}
