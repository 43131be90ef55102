package router

import (
	"bytes"
	"hash/maphash"
	"slices"
	"strings"
	"time"
	"unique"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

var hashSeed = maphash.MakeSeed()

// sessionState is the settings of a session or a connection. Equal texts of all sessions share their memory.
type sessionState struct {
	settings     unique.Handle[routerlink.Settings]
	maxStaleness time.Duration
	// statementHash is the statementSet.hash of the session, or of the connection's latest one.
	statementHash uint64
	// hasMinPosition is set if settings name slipstream.min_lsn.
	hasMinPosition bool
	// changesSchemas is set once a session has got routerlink.CodeOtherSchemas: its settings do not show the schemas of its queries.
	changesSchemas bool
	// hash is equal for equal states. It only selects a connection, whose state is then compared.
	hash uint64
}

func (s *sessionState) apply(report *routerlink.Report) {
	if report.HasSettings {
		s.setSettings(unique.Make(report.Settings))
		s.maxStaleness = report.MaxStaleness
	}
}

func (s *sessionState) setSettings(settings unique.Handle[routerlink.Settings]) {
	if s.settings != (unique.Handle[routerlink.Settings]{}) {
		s.hash -= maphash.String(hashSeed, string(s.settings.Value()))
	}
	s.settings, s.hash = settings, s.hash+maphash.String(hashSeed, string(settings.Value()))
	s.hasMinPosition = strings.Contains(string(settings.Value()), "slipstream.min_lsn")
}

// addSettings replaces the settings that have the names of added.
func (s *sessionState) addSettings(added []routerlink.Setting) {
	kept := slices.DeleteFunc(s.settings.Value().Decode(), func(setting routerlink.Setting) bool {
		return slices.ContainsFunc(added, func(other routerlink.Setting) bool { return other.Name == setting.Name })
	})
	s.setSettings(unique.Make(routerlink.EncodeSettings(append(kept, added...))))
}

func (s *sessionState) setStatementHash(statementHash uint64) {
	s.hash += statementHash - s.statementHash
	s.statementHash = statementHash
}

// canReplace reports whether a connection with the state other can get this one. No command removes a placeholder,
// or parses a compiled function again under another standard_conforming_strings.
func (s *sessionState) canReplace(other *sessionState) bool {
	if s.settings == other.settings {
		return true
	}
	const stringSyntax = "standard_conforming_strings"
	own, present := s.settings.Value().Decode(), other.settings.Value().Decode()
	return getSettingValue(own, stringSyntax) == getSettingValue(present, stringSyntax) && !slices.ContainsFunc(present, func(setting routerlink.Setting) bool {
		return setting.IsPlaceholder && findSetting(own, setting.Name) == nil
	})
}

// acceptsSchemas takes routerlink.Report.CompiledSchemas of another session's connection.
func (s *sessionState) acceptsSchemas(compiledSchemas string) bool {
	return compiledSchemas == "" || !s.changesSchemas && compiledSchemas == s.settings.Value().FormatSchemas()
}

func findSetting(settings []routerlink.Setting, name string) *routerlink.Setting {
	index, isFound := slices.BinarySearchFunc(settings, name,
		func(s routerlink.Setting, name string) int { return strings.Compare(s.Name, name) })
	if !isFound {
		return nil
	}
	return &settings[index]
}

// getSettingValue returns "" for a name that settings lack.
func getSettingValue(settings []routerlink.Setting, name string) string {
	if setting := findSetting(settings, name); setting != nil {
		return setting.Value
	}
	return ""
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
