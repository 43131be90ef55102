package schema

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func (p *pair) checkStoreIndexes(expected ...string) {
	p.t.Helper()
	if actual := p.queryLines(p.store, "SELECT relname::text FROM pg_class WHERE relname ~ '^by_' ORDER BY 1"); !slices.Equal(actual, expected) {
		p.t.Errorf("the store has the indexes %v, expected %v", actual, expected)
	}
}

func TestIndexedFunctionsHaveNoSettingDependentText(t *testing.T) {
	t.Parallel()
	fixture := "CREATE TABLE t (id int PRIMARY KEY, moment timestamptz, day date, note text);"
	for name, expression := range map[string]string{
		"local_time": "$1 >= '2024-01-01'", "offset": "$1 >= '2024-01-01 00:00-05'", "iso_date": "$2 >= '2024-01-02'", "short_date": "$2 >= '01/02/03'",
		"today": "$2 >= 'today'", "backslash": `$3 ~ '\d'`,
	} {
		fixture += "CREATE FUNCTION has_" + name + "(timestamptz, date, text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN " + expression + "; END$$;" +
			"CREATE INDEX by_" + name + " ON t (id) WHERE has_" + name + "(moment, day, note);"
	}
	p := startPair(t, fixture)
	p.checkStoreIndexes("by_backslash", "by_iso_date", "by_offset")
	p.setDatabaseDefault("standard_conforming_strings = off")
	p.checkStoreIndexes("by_iso_date", "by_offset")
}

func (p *pair) setDatabaseDefault(assignment string) {
	p.run("ALTER DATABASE postgres SET " + assignment)
}

func TestAmbiguousTimeZonesAreNotEvaluated(t *testing.T) {
	t.Parallel()
	fixture := "CREATE TABLE t (id int PRIMARY KEY, moment timestamptz, zone text);"
	for name, expression := range map[string]string{
		"ambiguous": "moment AT TIME ZONE 'ist'", "variable": "moment AT TIME ZONE zone", "utc": "moment AT TIME ZONE 'UTC'", "named": "moment AT TIME ZONE 'Asia/Kolkata'",
	} {
		fixture += "CREATE TABLE " + name + " (LIKE t, PRIMARY KEY (id), local timestamp GENERATED ALWAYS AS (" + expression + ") STORED);" +
			"CREATE INDEX by_" + name + " ON t ((" + expression + "));"
	}
	p := startPair(t, fixture+`CREATE FUNCTION get_local_time(timestamptz) RETURNS timestamp IMMUTABLE RETURN $1 AT TIME ZONE 'IST';
		CREATE INDEX by_function ON t (get_local_time(moment))`)
	p.setDatabaseDefault("TimeZone = 'America/New_York'")
	p.checkStoreIndexes("by_ambiguous", "by_function", "by_named", "by_utc", "by_variable")
	p.checkSameResult("SELECT count(*)::text FROM variable")
	p.setDatabaseDefault(choose(p.getPrimaryVersion() >= 18, "TimeZone = 'Asia/Kolkata'", "timezone_abbreviations = 'India'"))
	for range 2 {
		p.checkStoreIndexes("by_named", "by_utc")
		p.checkRefused("TABLE ambiguous", "timezone_abbreviations")
		p.checkSameResult("SELECT count(*)::text FROM utc, named, variable")
		p.must(ApplyOptions(t.Context(), p.store, p.options))
	}
}

func TestExpressionsThatApplyComputesDifferentlyAreNotEvaluated(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION hstore; CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
		CREATE TYPE dated AS (day date); CREATE TYPE measured AS (ratio float8); CREATE TABLE t (id int PRIMARY KEY, document jsonb, pairs hstore, state state)`)
	reasons := map[string]string{
		"(populate_record(NULL::dated, pairs)).day": "DateStyle", "(populate_record(NULL::measured, pairs)).ratio": "",
		"hash_record_extended(ROW(id, state), 0)": "enum", "hash_record_extended(ROW(id, document), 0)": "",
	}
	if p.getPrimaryVersion() >= 17 {
		for typeName, reason := range map[string]string{"date": "DateStyle", "timestamptz": "TimeZone", "quantity": "domain", "state": "enum", "float8": ""} {
			reasons["JSON_VALUE(document, '$.a' RETURNING "+typeName+")"] = reason
		}
	}
	for expression, expected := range reasons {
		if _, err := p.primary.Exec(t.Context(), fmt.Sprintf(`CREATE INDEX by_expression ON t ((%s));
			CREATE TABLE u (LIKE t, PRIMARY KEY (id), is_missing bool GENERATED ALWAYS AS (%[1]s IS NULL) STORED)`, expression)); err != nil {
			t.Logf("this version of PostgreSQL rejects %s: %v", expression, err)
			continue
		}
		p.must(p.replay())
		if actual := p.getTable("u").Reason; (actual == "") != (expected == "") || !strings.Contains(actual, expected) {
			t.Errorf("the table with %s has the reason %q, expected one with %q", expression, actual, expected)
		}
		p.checkStoreIndexes(choose(expected == "", []string{"by_expression"}, nil)...)
		p.run("DROP TABLE u; DROP INDEX by_expression")
	}
}
