package schema

import (
	"fmt"
	"testing"
)

func TestConstantIsRefusedOnlyIfItsTextIsRounded(t *testing.T) {
	t.Parallel()
	const definitionsSQL = `
		CREATE VIEW exact AS SELECT concat(seg_lower('1.25 .. 2.5'), '1436-4522'::issn::ean13) AS value;
		CREATE VIEW rounded_seg AS SELECT seg_lower('1.2345678'); CREATE VIEW rounded_issn AS SELECT '9771436452053'::issn::ean13`
	p := startPair(t, "CREATE EXTENSION seg; CREATE EXTENSION isn;"+definitionsSQL)
	for _, sql := range []string{"SELECT", "DROP VIEW exact, rounded_seg, rounded_issn;" + definitionsSQL} {
		p.run(sql)
		p.checkSameResult("TABLE exact")
		p.checkRefused("TABLE rounded_seg", "cannot give the exact text")
		p.checkRefused("TABLE rounded_issn", "cannot give the exact text")
	}
}

func TestConstantWithOtherBytesThanItsTextGivesIsRefused(t *testing.T) {
	t.Parallel()
	exact := []string{"'NaN'::float8", "'-Infinity'::float4", "'{1,NaN}'::float8[]", "'(NaN,1)'::point", "'(a,NaN)'::sample", "'{1.25}'::seg[]",
		`'{"(a,-1.5)"}'::sample[]`, "concat('NaN', -1, -2.5::float8, 'open'::state)", "'220356483481'::upc",
		`'strict $.a[1 to last] ? (@.b > 1.50 && (@.c like_regex "^x" flag "i" || !exists(@.d))).size()'::jsonpath`, `'{"$.a.b","-$.c * 1e3"}'::jsonpath[]`}
	inexact := []string{"'-NaN'::float8", "'-NaN'::float4", "'NaN(5)'::float8", "'{1,-NaN}'::float4[]", "'(-NaN,1)'::point", "'<(0,-NaN),1>'::circle",
		`'(a,"NaN(7)")'::sample`, `'{"(a,-NaN)"}'::sample[]`, "'[1,-NaN]'::span", "'{-NaN}'::ratio[]",
		"'{1.2345678}'::seg[]", "'(1.2345678)'::reading", `'{"(1.2345678)"}'::reading[]`, "'{9771436452053}'::issn[]",
		"is_valid('220356483481!'::upc)", "'($.a * $.b).abs() + 1'::jsonpath", `'{"($.a * $.b).abs() + 1"}'::jsonpath[]`}
	var createSQL, dropSQL string
	for prefix, constants := range map[string][]string{"exact": exact, "inexact": inexact} {
		for index, constant := range constants {
			createSQL += fmt.Sprintf(`CREATE VIEW %s_%d AS SELECT (%s)::text; CREATE FUNCTION %[1]s_%[2]d() RETURNS text RETURN (%[3]s)::text;`,
				prefix, index, constant)
			dropSQL += fmt.Sprintf("DROP VIEW %s_%d; DROP FUNCTION %[1]s_%[2]d;", prefix, index)
		}
	}
	p := startPair(t, `CREATE EXTENSION seg; CREATE EXTENSION isn; CREATE TYPE state AS ENUM ('open');
		CREATE TYPE sample AS (label text, value float8); CREATE TYPE reading AS (value seg); CREATE DOMAIN ratio AS float8;
		CREATE TYPE span AS RANGE (subtype = float8);`+createSQL)
	for _, sql := range []string{"SELECT", dropSQL + createSQL} {
		p.run(sql)
		for _, format := range []string{"TABLE %s_%d", "SELECT %s_%d()"} {
			for index := range exact {
				p.checkSameResult(fmt.Sprintf(format, "exact", index))
			}
			for index := range inexact {
				p.checkRefused(fmt.Sprintf(format, "inexact", index), "cannot give the exact text")
			}
		}
	}
}
