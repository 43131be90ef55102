package differential

import (
	"maps"
	"slices"
	"strings"
)

var textValues = []string{"", "alice", "Alice", "ALICE ", "bob", "Bob", "straße", "it's", `back\slash "quoted"`, "10", "9", "role_1", "ROLE_2", strings.Repeat("compressible ", 400)}

// valuesByType has the text of boundary and ordinary values, for the built-in and extensions' types that the generator uses.
var valuesByType = map[string][]string{
	"bool":        {"t", "f"},
	"int2":        {"0", "-1", "7", "32767"},
	"int4":        {"0", "-1", "7", "12", "-2147483648"},
	"int8":        {"0", "1", "7", "12", "9223372036854775807"},
	"float4":      {"0", "-0", "0.1", "NaN", "-Infinity", "1e-30"},
	"float8":      {"0", "-0", "0.30000000000000004", "NaN", "Infinity", "1e300"},
	"numeric":     {"0", "1.0", "1.000", "-12.345", "NaN", "1e30", "0.0000001"},
	"money":       {"0", "-1.5", "1234567.89"},
	"text":        textValues,
	"varchar":     textValues,
	"bpchar":      textValues,
	"citext":      textValues,
	"name":        {"alice", "Bob", ""},
	"bytea":       {`\x`, `\x00ff5c27`, "plain"},
	"date":        {"2027-01-02", "2027-02-01", "0001-01-01 BC", "infinity"},
	"time":        {"00:00", "24:00", "12:34:56.789"},
	"timetz":      {"12:00+05:30", "06:30+00"},
	"timestamp":   {"2027-01-02 23:30", "2027-03-28 02:30", "-infinity"},
	"timestamptz": {"2027-01-02 23:30+00", "2027-03-28 01:30+00", "1900-01-01 00:00+00", "infinity"},
	"interval":    {"1 mon", "30 days", "P1Y-2M3DT-4H", "0"},
	"uuid":        {"00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
	"inet":        {"192.0.2.1", "192.0.2.0/24", "::1"},
	"macaddr":     {"08:00:2b:01:02:03"},
	"varbit":      {"", "1", "101010101"},
	"json":        {`{"b": 1,  "a": 2, "a": 3}`, "null", `"text"`},
	"jsonb":       {`{"b": 1.0, "a": [1, null, {"c": "é"}]}`, "null", "1.00", "[]"},
	"xml":         {"<a>1</a>", `<?xml version="1.0" encoding="UTF-8"?><a/>`, `<?xml version="1.0" standalone="yes"?>` + "\n<a/>", "text"},
	"point":       {"(1,2)", "(0.1,-0)"},
	"tsvector":    {"", "cat:1A fat:2"},
	"int4range":   {"empty", "[1,5)", "(,3]"},
	"tstzrange":   {"empty", `["2027-01-02 23:30+00",)`},
	"hstore":      {"", "a=>1, b=>NULL", "A=>1"},
	"ltree":       {"", "top.science", "Top.Science.Astronomy"},
}

var baseTypeNames = slices.Collect(maps.Keys(valuesByType))

// generateValue returns the text of a value of a type. It reports false for NULL.
func (g *generator) generateValue(typeName string) (string, bool) {
	dataType := g.Types[typeName]
	formatElement := func(typeName, null string) string {
		if value, exists := g.generateValue(typeName); exists {
			return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(value) + `"`
		}
		return null
	}
	values := valuesByType[dataType.BareName]
	var elements []string
	switch dataType.Kind {
	case "d":
		return g.generateValue(dataType.Parts[0])
	case "e":
		values = dataType.Parts
	case "r":
		values = append([]string{"empty", "(,)"}, values...)
	case "a":
		for range g.random.IntN(3) {
			elements = append(elements, formatElement(dataType.Parts[0], "NULL"))
		}
		values = []string{"{" + strings.Join(elements, ",") + "}"}
	case "c":
		for _, part := range dataType.Parts {
			elements = append(elements, formatElement(part, ""))
		}
		values = []string{"(" + strings.Join(elements, ",") + ")"}
	}
	if len(values) == 0 || g.random.IntN(8) == 0 {
		return "", false
	}
	return draw(g, values), true
}

func (g *generator) generateLiteral(typeName string) string {
	if value, exists := g.generateValue(typeName); exists {
		return "$v$" + value + "$v$"
	}
	return "NULL"
}

// settings are parameters that change results, each with a value. Those before the first search_path may also be the server's.
var settings = [][2]string{
	{"TimeZone", "'Asia/Kolkata'"}, {"TimeZone", "'America/Los_Angeles'"}, {"DateStyle", "'German, DMY'"}, {"DateStyle", "'SQL, MDY'"},
	{"IntervalStyle", "iso_8601"}, {"IntervalStyle", "sql_standard"}, {"extra_float_digits", "-3"}, {"bytea_output", "escape"},
	{"default_text_search_config", "'pg_catalog.german'"}, {"xmlbinary", "hex"}, {"transform_null_equals", "on"}, {"array_nulls", "off"},
	{"quote_all_identifiers", "on"}, {"standard_conforming_strings", "off"}, {"timezone_abbreviations", "'India'"}, {"xmloption", "document"},
	{"search_path", "{schema}, public"}, {"app.tenant", "'Alice'"}, {"app.tenant", "'bob'"},
}
