package schema

import (
	"embed"
	"strings"
)

//go:embed sql
var sqlFiles embed.FS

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

// formatSettings returns the fixed settings as "<prefix>name = value<suffix>" each.
func formatSettings(prefix, suffix string) string {
	var text strings.Builder
	for _, setting := range fixedSettings {
		text.WriteString(prefix + setting[0] + " = " + setting[1] + suffix)
	}
	return text.String()
}

func readSQLFile(name string) string {
	content, err := sqlFiles.ReadFile("sql/" + name + ".sql")
	if err != nil {
		panic(err)
	}
	return string(content)
}

// readSQL concatenates embedded scripts and expands their placeholders.
func readSQL(names ...string) string {
	var script strings.Builder
	for _, name := range names {
		script.WriteString(readSQLFile(name))
	}
	return strings.NewReplacer("/* fixed settings */", formatSettings("\n    SET ", ""),
		"/* result settings */", strings.Join(ResultSettings, ","),
		"/* eligibility query */", readSQLFile("eligibility"),
		"/* function behavior */", readSQLFile("function_behavior")).Replace(script.String())
}
