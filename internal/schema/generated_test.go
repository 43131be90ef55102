package schema

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlySettingDependentGeneratedColumnsAreRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION hstore")
	for expression, setting := range map[string]string{
		"(ARRAY[ratio]::text[])[1]":                    "extra_float_digits",
		"(ratios::text[])[1]":                          "extra_float_digits",
		"'x' || ratio":                                 "extra_float_digits",
		"quote_literal(bytes)":                         "bytea_output",
		"json_array(ratio)::text":                      "extra_float_digits",
		"xmlelement(name a, moment)::text":             "TimeZone",
		"hstore(ROW(day)) -> 'f1'":                     "DateStyle",
		"ratio::numeric::text":                         "",
		"(ratio IS NULL OR ratio > 0)::text":           "",
		"'x' || (ratio IN (1, 2))":                     "",
		"xmlelement(name a, xmlforest(day, id))::text": "",
		"encode(bytes, 'hex') || id::text":             "",
	} {
		_, err := p.primary.Exec(t.Context(), fmt.Sprintf(`CREATE TABLE t (id int PRIMARY KEY, ratio float8, ratios float8[], bytes bytea, moment timestamptz, day date,
			label text GENERATED ALWAYS AS (%s) STORED)`, expression))
		if err != nil {
			t.Logf("this version of PostgreSQL rejects %s: %v", expression, err)
			continue
		}
		p.must(p.replay())
		if reason := p.getTable("t").Reason; (reason == "") != (setting == "") || !strings.Contains(reason, setting) {
			t.Errorf("the table with %s has the reason %q, expected the setting %q", expression, reason, setting)
		}
		p.run("DROP TABLE t")
	}
}
