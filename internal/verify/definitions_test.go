package verify

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestNormalizedTextIgnoresOnlyAliases(t *testing.T) {
	const original = "SELECT (a_1.id)::text FROM s.a a_1, s.f() f(id, x)"
	for text, isEqual := range map[string]bool{
		"SELECT (old_1.id)::text FROM s.a old_1, s.f() f(id, x, added)": true,
		`SELECT ("Old_1".id)::text FROM s.a "Old_1", s.f() f(id, x)`:    true,
		"SELECT (b_1.id)::text FROM s.b b_1, s.f() f(id, x)":            false,
		"SELECT (a_1.x)::text FROM s.a a_1, s.f() f(id, x)":             false,
		"SELECT (a_1.id)::text FROM s.a a_1, s.g() f(id, x)":            false,
	} {
		if actual := normalizeText(text) == normalizeText(original); actual != isEqual {
			t.Errorf("%s: equality is %t, expected %t", text, actual, isEqual)
		}
	}
}

func TestNormalizedTextAcceptsNaturalJoinWithoutCommonColumns(t *testing.T) {
	if primary, store := normalizeText("FROM (a LEFT JOIN b ON TRUE)"), normalizeText("FROM (a LEFT JOIN b ON (true))"); primary != store {
		t.Errorf("%s and %s differ", primary, store)
	}
	if normalizeText("' ON TRUE'") == normalizeText("' ON (true)'") {
		t.Error("two different literals count as equal")
	}
}

func TestNormalizedTextAcceptsReplacedSystemUser(t *testing.T) {
	if primary, store := normalizeText("(name = SYSTEM_USER)"), normalizeText(`(name = "system_user"())`); primary != store {
		t.Errorf("%s and %s differ", primary, store)
	}
}

func TestNormalizedTextKeepsGroupingAndCasts(t *testing.T) {
	for first, second := range map[string]string{
		"((a + b) * c)": "(a + (b * c))", "(a)::integer": "(a)::numeric", "((a OR b) AND c)": "(a OR (b AND c))", "(a)::numeric(9,2)": "(a)::numeric(9,1)",
		"(ARRAY[a, b])::text[]": "ARRAY[(a)::text, (b)::name]", "((a)::t OPERATOR(s.=) b)": "((a)::t OPERATOR(s.<>) b)", "f(g(a), b)": "f(g(a, b))",
	} {
		if normalizeText(first) == normalizeText(second) {
			t.Errorf("%s and %s count as equal", first, second)
		}
	}
}

func TestNormalizedTextSurvivesParsing(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t, nil).Open(t)
	pgtest.Exec(t, conn, `CREATE VIEW unstable AS SELECT v IN ('a', 'b,]') AS listed, n BETWEEN 1 AND 2 AND v > '' AS inside, n NOT BETWEEN 1 AND 2 OR v > '' AS outside,
		n IN (n, n + 1, n + 2) AS compared, -1::int AS negated, -0::int AS zero, -2.5::numeric AS fraction, 1.5 > ALL (ARRAY[[n, NULL], [-3, 4]]) AS nested,
		v = ANY (ARRAY[a, a, v::varchar[]]) AS stacked
		FROM (VALUES ('a'::varchar(3), 1, '{a}'::varchar[])) t(v, n, a);
		CREATE TYPE leg AS (a int); CREATE VIEW padded AS SELECT ROW(1)::leg; ALTER TYPE leg ADD ATTRIBUTE b int, ADD ATTRIBUTE c varchar[]`)
	for _, original := range pgtest.QueryValue[[]string](t, conn, "SELECT array_agg(definition) FROM pg_views WHERE schemaname <> 'pg_catalog'") {
		pgtest.Exec(t, conn, "DROP VIEW IF EXISTS parsed; CREATE VIEW parsed AS "+original)
		if expected, actual := normalizeText(original), normalizeText(pgtest.QueryValue[string](t, conn, "SELECT pg_get_viewdef('parsed')")); actual != expected {
			expected, actual = extractDifferingParts(expected, actual)
			t.Errorf("the parsed text is %s, expected %s", actual, expected)
		}
	}
}
