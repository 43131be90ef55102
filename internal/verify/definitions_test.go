package verify

import (
	"fmt"
	"testing"

	"slipstream/internal/testsupport"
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

func TestNormalizedTextKeepsGroupingAndCasts(t *testing.T) {
	for first, second := range map[string]string{"((a + b) * c)": "(a + (b * c))", "(a)::integer": "(a)::numeric"} {
		var err error
		if normalizeText(first) == normalizeText(second) {
			err = fmt.Errorf("%s and %s count as equal", first, second)
		}
		testsupport.ExpectKnownIssue(t, "verify misses some differences", "count as equal", err)
	}
}
