package routerlink

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"slipstream/internal/pgwire"
)

// Failure classifies an error that another attempt may not have.
type Failure uint8

// The failures of a Report.
const (
	// FailureNone is success, or an error that the client must receive.
	FailureNone Failure = iota
	// FailureStale means that no snapshot met the freshness requirement.
	FailureStale
	// FailureConflict means that a schema change or a withdrawal has ended the transaction.
	FailureConflict
	// FailureMissing means that the replica lacks a table, an exported snapshot or any snapshot, or that its storage has failed.
	FailureMissing
	// FailureStoreLost precedes the fatal error of a request during which the store stopped. The request may be the cause.
	FailureStoreLost
	FailureCount
)

// UnstatedStaleness is Report.MaxStaleness if the replica's default applies.
const UnstatedStaleness time.Duration = -1

// Report tells a router what a session's requests have done since the previous Report.
type Report struct {
	Failure Failure
	// IsFlush is set if it answers a Flush. It then has no changes.
	IsFlush bool
	// IsPinned is set while the reports do not suffice to give another connection the session's state.
	IsPinned bool
	// NeedsPrimary is set if the request has failed for a reason that the primary does not have.
	NeedsPrimary bool
	// IsPrivate is set if the connection must not pass to another session.
	IsPrivate bool
	// CompiledSchemas, unless it is empty, is the result of Settings.FormatSchemas that another session needs to get the connection.
	CompiledSchemas string
	// HasReadCatalog is set if a query may have returned the replica's own OIDs, and HasReadTypes if those of types.
	HasReadCatalog, HasReadTypes bool
	// HasReadRowLocation is set if a query may have used ctid, whose values are valid only on this store.
	HasReadRowLocation bool
	// HasSettings is set if Settings and MaxStaleness replace the earlier ones. That happens only outside a transaction.
	HasSettings  bool
	Settings     Settings
	MaxStaleness time.Duration
	Statements   []StatementChange
}

// StatementChange creates, replaces or removes a named prepared statement.
type StatementChange struct {
	Name string
	// Definition is zero for a removal.
	Definition
}

// Definition is equal for two prepared statements that a client cannot tell apart.
type Definition struct {
	// Source is the Parse or Query message that creates the statement.
	Source string
	// Signature is a hash of the types of its parameters and results.
	Signature uint64
	// Settings holds those of the session's settings at that time for which AffectsAnalysis is true.
	Settings Settings
}

// hasCompiledSchemas is a bit in the byte of a report's Failure.
const hasCompiledSchemas = 0x80

// AppendMessage appends TypeReport.
func (r *Report) AppendMessage(output []byte) []byte {
	kind := byte(r.Failure)
	if r.CompiledSchemas != "" {
		kind |= hasCompiledSchemas
	}
	message := append(beginMessage(output, TypeReport), kind,
		encodeFlags(r.IsFlush, r.IsPinned, r.IsPrivate, r.HasReadCatalog, r.HasReadTypes, r.HasSettings, r.NeedsPrimary, r.HasReadRowLocation))
	if r.CompiledSchemas != "" {
		message = appendStrings(message, r.CompiledSchemas)
	}
	if r.HasSettings {
		message = binary.BigEndian.AppendUint64(appendStrings(message, string(r.Settings)), uint64(r.MaxStaleness))
	}
	for _, changed := range r.Statements {
		message = binary.BigEndian.AppendUint64(appendStrings(message, changed.Name, changed.Source, string(changed.Settings)), changed.Signature)
	}
	return finishMessage(message, len(output))
}

// ReadReport reads the body of TypeReport.
func ReadReport(fields *pgwire.FieldReader) Report {
	kind := fields.ReadUint8()
	r := Report{Failure: Failure(kind &^ hasCompiledSchemas)}
	decodeFlags(fields.ReadUint8(), &r.IsFlush, &r.IsPinned, &r.IsPrivate, &r.HasReadCatalog, &r.HasReadTypes, &r.HasSettings, &r.NeedsPrimary,
		&r.HasReadRowLocation)
	if kind&hasCompiledSchemas != 0 {
		r.CompiledSchemas = readString(fields)
	}
	if r.HasSettings {
		r.Settings, r.MaxStaleness = Settings(readString(fields)), time.Duration(readUint64(fields))
	}
	for len(fields.Rest) > 0 {
		name, source, settings := readString(fields), readString(fields), Settings(readString(fields))
		r.Statements = append(r.Statements, StatementChange{name, Definition{source, readUint64(fields), settings}})
	}
	fields.IsMalformed = fields.IsMalformed || r.Failure >= FailureCount
	return r
}

// Setting is a parameter that a session has assigned. Value is in the database's encoding.
type Setting struct {
	Name, Value string
	// IsPlaceholder is set for a custom parameter that no library defines. A backend never forgets that it exists.
	IsPlaceholder bool
}

var analysisSettingNames = []string{"array_nulls", "backslash_quote", "client_encoding", "datestyle", "intervalstyle", "lc_monetary", "role",
	"search_path", "session_authorization", "standard_conforming_strings", "timezone", "timezone_abbreviations", "transform_null_equals",
	"xmloption"}

// ListAnalysisSettingNames returns the names for which AffectsAnalysis is true.
func ListAnalysisSettingNames() []string { return slices.Clone(analysisSettingNames) }

// AffectsAnalysis reports whether the setting can change the constants or the names that preparing a statement resolves.
func (s Setting) AffectsAnalysis() bool { return slices.Contains(analysisSettingNames, s.Name) }

// Settings is an encoded list of Setting, ordered by name, so that equal lists are equal strings.
type Settings string

// EncodeSettings sorts settings in place.
func EncodeSettings(settings []Setting) Settings {
	slices.SortFunc(settings, func(a, b Setting) int { return strings.Compare(a.Name, b.Name) })
	var encoded []byte
	for _, setting := range settings {
		encoded = append(appendStrings(encoded, setting.Name, setting.Value), encodeFlags(setting.IsPlaceholder))
	}
	return Settings(encoded)
}

// Decode is the inverse of EncodeSettings.
func (s Settings) Decode() (settings []Setting) {
	for fields := (pgwire.FieldReader{Rest: []byte(s)}); len(fields.Rest) > 0; {
		settings = append(settings, Setting{Name: readString(&fields), Value: readString(&fields), IsPlaceholder: fields.ReadUint8() != 0})
	}
	return settings
}

// FormatSchemas returns a text that is never empty, and is equal for two sessions of a pool if they resolve names in the same schemas.
func (s Settings) FormatSchemas() string {
	return "schemas" + string(EncodeSettings(slices.DeleteFunc(s.Decode(), func(setting Setting) bool {
		return setting.Name != "search_path" && setting.Name != "role" && setting.Name != "session_authorization"
	})))
}

// SelectAnalysisSettings returns the settings for which AffectsAnalysis is true.
func (s Settings) SelectAnalysisSettings() Settings {
	return EncodeSettings(slices.DeleteFunc(s.Decode(), func(setting Setting) bool { return !setting.AffectsAnalysis() }))
}

// ReplaceAnalysisSettings returns s with replacement instead of the result of SelectAnalysisSettings.
func (s Settings) ReplaceAnalysisSettings(replacement Settings) Settings {
	return EncodeSettings(append(slices.DeleteFunc(s.Decode(), Setting.AffectsAnalysis), replacement.Decode()...))
}
