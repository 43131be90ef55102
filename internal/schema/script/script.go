// Package script holds the SQL and the settings that the primary and a store have in common.
package script

import (
	"embed"
	"strings"

	"slipstream/internal/storedvalue"
)

//go:embed sql
var commonFiles embed.FS

// fixedSettings are in force wherever SQL text is deparsed or parsed, so that names and constants
// mean the same on the primary and on the store.
var fixedSettings = [][2]string{
	{"search_path", "pg_catalog, pg_temp"},
	{"DateStyle", "iso, ymd"},
	{"IntervalStyle", "postgres"},
	{"TimeZone", "UTC"},
	{"extra_float_digits", "3"},
	{"lc_monetary", "'C'"},
	{"bytea_output", "hex"},
	{"standard_conforming_strings", "on"},
	{"quote_all_identifiers", "off"},
	{"array_nulls", "on"},
	{"xmloption", "content"},
	{"transform_null_equals", "off"},
	{"check_function_bodies", "off"},
	{"jit", "off"},
	// Capture handles errors of its own, and these would make them fatal or add some.
	{"exit_on_error", "off"},
	{"plpgsql.extra_errors", "'none'"},
}

// FormatSettings returns the fixed settings as "<prefix>name = value<suffix>" each.
func FormatSettings(prefix, suffix string) string {
	var text strings.Builder
	for _, setting := range fixedSettings {
		text.WriteString(prefix + setting[0] + " = " + setting[1] + suffix)
	}
	return text.String()
}

// ResultSettings are the built-in parameters that can change the result of a query, in lower case.
// A reader has the values that its session would have on the primary. Older versions lack some of them.
var ResultSettings = []string{
	"array_nulls", "backslash_quote", "bytea_output", "datestyle", "default_text_search_config", "escape_string_warning", "extra_float_digits",
	"gin_fuzzy_search_limit", "intervalstyle", "lc_monetary", "lc_numeric", "lc_time", "quote_all_identifiers",
	"restrict_nonsystem_relation_kind", "row_security", "search_path", "standard_conforming_strings", "synchronize_seqscans",
	"timezone", "timezone_abbreviations", "transform_null_equals", "xmlbinary", "xmloption",
}

// Read concatenates the scripts sql/NAME.sql of ownFiles or of this package, and expands their common placeholders.
func Read(ownFiles embed.FS, names ...string) string {
	var script strings.Builder
	for _, name := range names {
		script.WriteString(readFile(ownFiles, name))
	}
	return Expand(script.String())
}

// Expand replaces the common placeholders in sql.
func Expand(sql string) string {
	sql = strings.ReplaceAll(sql, "/* member types */", readFile(commonFiles, "member_types"))
	return strings.NewReplacer("/* type oids */", readFile(commonFiles, "type_oids"), "/* fixed settings */", FormatSettings("\n    SET ", ""),
		"/* result settings */", strings.Join(ResultSettings, ","),
		"/* is stored type */", storedvalue.TypeCondition, "/* rounded text code */", storedvalue.RoundedTextCode,
		"/* is stored array */", storedvalue.ArrayCondition, "/* stored type reason */", storedvalue.PublishedReason,
		"/* function behavior */", readFile(commonFiles, "function_behavior")).Replace(sql)
}

func readFile(ownFiles embed.FS, name string) string {
	for _, files := range []embed.FS{ownFiles, commonFiles} {
		if content, err := files.ReadFile("sql/" + name + ".sql"); err == nil {
			return string(content)
		}
	}
	panic("no embedded script has the name " + name)
}
