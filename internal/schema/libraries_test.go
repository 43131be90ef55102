package schema

import (
	"context"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

// checkUnverifiedTexts expects the table's RowCheck to match each of unverified, and none of ordinary.
func (p *pair) checkUnverifiedTexts(table string, unverified, ordinary []string) {
	p.t.Helper()
	check := p.getTable(table).RowCheck
	for expected, texts := range map[bool][]string{true: unverified, false: ordinary} {
		for _, text := range texts {
			if actual := check != nil && regexp.MustCompile(check.Pattern).MatchString(text); actual != expected {
				p.t.Errorf("the row check of %s matches %+q: %t, expected %t", table, text, actual, expected)
			}
		}
	}
}

func TestGeneratedColumnsUnderOtherLibraries(t *testing.T) {
	t.Parallel()
	var fixture string
	for name, column := range map[string]string{
		"folded": "text GENERATED ALWAYS AS (lower(body))", "stemmed": "tsvector GENERATED ALWAYS AS (to_tsvector('english', body))",
		"unstemmed": "tsvector GENERATED ALWAYS AS (to_tsvector('simple', body))", "ordered": "text GENERATED ALWAYS AS (least(body, 'm'))",
		"fixed_zone": "timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'America/Vancouver')", "row_zone": "timestamp GENERATED ALWAYS AS (moment AT TIME ZONE body)",
		"german": "tsvector GENERATED ALWAYS AS (to_tsvector('german', body))",
		"utc":    "timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC')", "measured": "int GENERATED ALWAYS AS (length(body))",
	} {
		fixture += "CREATE TABLE " + name + " (id int PRIMARY KEY, body text, moment timestamptz, result " + column + " STORED);"
	}
	p := startPair(t, fixture+"INSERT INTO folded VALUES (1, 'A')")
	const allTablesSQL = "SELECT count(*)::text FROM folded, stemmed, unstemmed, ordered, fixed_zone, row_zone, utc, measured"
	newLetters, ordinaryTexts := []string{"a\uA7CB", "ɤ", "\U00010D50"}, []string{"Größe ΣΊΣΥΦΟΣ Ёж 東京 서울 עברית العربية हिन्दी € 😀 \U0001FAE9", "padded", "Europe/Oslo"}
	p.checkSameResult(allTablesSQL)
	p.checkUnverifiedTexts("folded", nil, newLetters)
	compareWithPrimary := func() {
		connectPrimary := func(ctx context.Context) (*pgx.Conn, error) {
			return pgx.Connect(ctx, p.primaryServer.DSN(pgtest.Database))
		}
		p.must(libraryMonitor{p.connectApply, connectPrimary, map[uint32]string{}}.markOutdatedColumns(t.Context()))
		p.must(p.repeatUncheckedDefinitions())
	}

	// The descriptions of an earlier release get their digests without a copy.
	pgtest.Exec(t, p.store, "UPDATE slipstream.object SET definition = definition - 'libraryDigests'")
	compareWithPrimary()
	p.checkSameResult(allTablesSQL)

	// One installation has one version of each library, so other digests stand for a primary with other versions.
	pgtest.Exec(t, p.store, `UPDATE slipstream.object SET definition = jsonb_set(definition, '{libraryDigests}', (
		SELECT jsonb_object_agg(key, value::bigint + (key !~ '^variable zone (?!America/Vancouver)')::int) FROM jsonb_each(definition -> 'libraryDigests')))
		WHERE definition -> 'libraryDigests' <> '{}'`)
	p.must(ApplyOptions(t.Context(), p.store, p.options))
	p.checkRefused("TABLE fixed_zone", "the time zone AMERICA/VANCOUVER, which has other rules")
	p.checkRefused("TABLE ordered", "sorts differently")
	if copied := p.copyTables(); len(copied) != 1 {
		t.Errorf("the copied tables are %v, expected the one with rows", copied)
	}
	p.must(ApplyOptions(t.Context(), p.store, p.options))
	p.checkSameResult("SELECT count(*)::text FROM folded, stemmed, unstemmed, row_zone, utc, measured")
	p.checkUnverifiedTexts("folded", newLetters, append(ordinaryTexts, "added"))
	p.checkUnverifiedTexts("unstemmed", newLetters, append(ordinaryTexts, "added"))
	p.checkUnverifiedTexts("stemmed", append(newLetters, "We added it", "date_added", "added_at", `"Changes:\nadded"`), append(ordinaryTexts, "system"))
	p.checkUnverifiedTexts("german", []string{"System", "aktuell"}, []string{"neue", "added"})
	p.checkUnverifiedTexts("row_zone", []string{"america/vancouver"}, ordinaryTexts)
	p.checkUnverifiedTexts("measured", nil, newLetters)

	compareWithPrimary()
	p.copyTables()
	p.checkSameResult(allTablesSQL)
	p.checkUnverifiedTexts("folded", nil, newLetters)
}
