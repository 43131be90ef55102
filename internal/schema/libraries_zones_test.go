package schema

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/pgclient"
)

var zoneArgumentCases = map[string][]string{
	"(moment AT TIME ZONE zone)":                                    {"zone"},
	"((a AT TIME ZONE 'UTC'::text) AT TIME ZONE COALESCE(b, c[1]))": {"'UTC'::text", "COALESCE(b, c[1])"},
	"timezone((ARRAY[a, b])[n], moment)":                            {"(ARRAY[a, b])[n]"},
	"date_trunc('day'::text, timezone(a, b), 'it''s, )'::text)":     {"a", "'it''s, )'::text"},
	"date_add(moment, span)":                                        nil,
	`("timezone(" || ' AT TIME ZONE '::text)`:                       nil,
	"my_timezone(a, b)":                                             nil,
}

func TestZoneArgumentsOfADeparsedExpression(t *testing.T) {
	t.Parallel()
	for expression, expected := range zoneArgumentCases {
		if actual := listZoneArguments(expression); !slices.Equal(actual, expected) {
			t.Errorf("the zones of %s are %q, expected %q", expression, actual, expected)
		}
	}
}

func FuzzListZoneArguments(f *testing.F) {
	for expression := range zoneArgumentCases {
		f.Add(expression)
	}
	f.Fuzz(func(t *testing.T, expression string) {
		for _, zone := range listZoneArguments(expression) {
			if !strings.Contains(expression, zone) {
				t.Errorf("%q is no part of %q", zone, expression)
			}
		}
	})
}

func TestAbbreviationOfATimeZoneIsNeverTrusted(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY, moment timestamptz, zone varchar(40))")
	forms := []string{"moment AT TIME ZONE %s", "timezone(%s, moment)", "moment AT TIME ZONE 'UTC' AT TIME ZONE %s AT TIME ZONE 'gmt'"}
	if p.getPrimaryVersion() >= 16 {
		forms = append(forms, "date_trunc('day', moment, %s) AT TIME ZONE 'UTC'", "date_add(moment, '1 day', %s) AT TIME ZONE 'UTC'")
	}
	for _, form := range forms {
		createTable := func(name, zone string) string {
			return fmt.Sprintf("CREATE TABLE %s (LIKE t, PRIMARY KEY (id), local timestamp GENERATED ALWAYS AS (%s) STORED);", name, fmt.Sprintf(form, zone))
		}
		p.run(createTable("constant", "'ist'") + createTable("converted", "'EST'::varchar") + createTable("named", "'Asia/Kolkata'") +
			createTable("utc", "'UTC'") + createTable("variable", "coalesce(zone, 'PST')"))
		p.checkRefused("TABLE constant", `the time zone abbreviation "ist"`)
		p.checkRefused("TABLE converted", `the time zone abbreviation "EST"`)
		p.checkSameResult("SELECT count(*)::text FROM named, utc, variable")
		comparer := p.newRowComparer()
		for zone, isTrusted := range map[string]bool{"Australia/West": true, "utc": true, "UTC+3": true, "IST": false, "+05": false, "NULL": false} {
			err := comparer.CompareRows(t.Context(), p.store, p.getTable("variable").RowCheck, []string{"{2020-01-01,UTC}", "{2020-01-01," + zone + "}"})
			if isTrusted && err != nil || !isTrusted && !strings.Contains(pgclient.DescribeFailure(err), "by an abbreviation") {
				t.Errorf("a row with the zone %s in %s gives %v, expected to be trusted: %t", zone, form, err, isTrusted)
			}
		}
		p.run("DROP TABLE constant, converted, named, utc, variable")
	}
}
