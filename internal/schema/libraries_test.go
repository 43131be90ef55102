package schema

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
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
		"german": "tsvector GENERATED ALWAYS AS (to_tsvector('german', body))", "swedish": "tsvector GENERATED ALWAYS AS (to_tsvector('swedish', body))",
		"dutch": "tsvector GENERATED ALWAYS AS (to_tsvector('dutch', body))",
		"utc":   "timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC')", "measured": "int GENERATED ALWAYS AS (length(body))",
	} {
		fixture += "CREATE TABLE " + name + " (id int PRIMARY KEY, body text, moment timestamptz, result " + column + " STORED);"
	}
	p := startPair(t, fixture+`INSERT INTO folded VALUES (1, 'Aɤ'); INSERT INTO fixed_zone VALUES (1, 'A', now()); INSERT INTO ordered VALUES (1, 'A');
		CREATE EXTENSION fuzzystrmatch;
		CREATE TABLE custom_folded (body text PRIMARY KEY, result text GENERATED ALWAYS AS (lower(soundex(body))) STORED); INSERT INTO custom_folded VALUES ('A');
		CREATE TABLE custom_zone (body text PRIMARY KEY, result text GENERATED ALWAYS AS (soundex(body) || extract(hour FROM to_timestamp(length(body)) AT TIME ZONE 'America/Vancouver')::text) STORED);
		CREATE TABLE custom_ordered (body text PRIMARY KEY, result text GENERATED ALWAYS AS (least(soundex(body), 'm')) STORED)`)
	connectPrimary := func(ctx context.Context) (*pgx.Conn, error) {
		return pgx.Connect(ctx, p.primaryServer.DSN(pgtest.Database))
	}
	p.options.RowComparer = NewRowComparer(connectPrimary)
	const allTablesSQL = "SELECT count(*)::text FROM folded, stemmed, unstemmed, ordered, fixed_zone, row_zone, utc, measured"
	newLetters, ordinaryTexts := []string{"a\uA7CB", "ɤ", "\U00010D50"}, []string{"Größe ΣΊΣΥΦΟΣ Ёж 東京 서울 עברית العربية हिन्दी € 😀 \U0001FAE9", "padded", "Europe/Oslo"}
	p.checkSameResult(allTablesSQL)
	p.checkUnverifiedTexts("folded", nil, newLetters)
	compareWithPrimary := func() {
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
	p.checkSameResult("SELECT concat(folded.result, fixed_zone.result, ordered.result) FROM folded, fixed_zone, ordered")
	p.checkUnverifiedTexts("fixed_zone", append(ordinaryTexts, ""), nil)
	p.checkUnverifiedTexts("ordered", ordinaryTexts, nil)
	p.checkRefused("TABLE custom_zone", "the time zone AMERICA/VANCOUVER, which has other rules")
	p.checkRefused("TABLE custom_ordered", "sorts differently")
	if copied := p.copyTables(); len(copied) != 1 {
		t.Errorf("the copied tables are %v, expected custom_folded", copied)
	}
	p.must(ApplyOptions(t.Context(), p.store, p.options))
	p.checkSameResult("SELECT count(*)::text FROM folded, stemmed, unstemmed, row_zone, utc, measured")
	p.checkUnverifiedTexts("folded", newLetters, append(ordinaryTexts, "added"))
	p.checkUnverifiedTexts("unstemmed", newLetters, append(ordinaryTexts, "added"))
	p.checkUnverifiedTexts("stemmed", append(newLetters, "We added it", "date_added", "added_at", `"Changes:\nadded"`), append(ordinaryTexts, "system"))
	p.checkUnverifiedTexts("german", []string{"System", "aktuell"}, []string{"neue", "added"})
	p.checkUnverifiedTexts("swedish", []string{"utlöstes", "UTL\xd6STES", `"utl\u00f6stes"`}, []string{"hastig", "större"})
	p.checkUnverifiedTexts("dutch", []string{"içe", "öğe"}, []string{"lichte"})
	p.checkUnverifiedTexts("row_zone", []string{"america/vancouver"}, ordinaryTexts)
	p.checkUnverifiedTexts("measured", nil, newLetters)

	compareWithPrimary()
	p.copyTables()
	p.checkSameResult(allTablesSQL)
	p.checkUnverifiedTexts("folded", nil, newLetters)
}

// replaceFrenchStemmer stands for a store with another version of a library that no digest covers.
func (p *pair) replaceFrenchStemmer() {
	pgtest.Exec(p.t, p.store, "ALTER TEXT SEARCH DICTIONARY french_stem (language = 'english')")
}

const frenchTableSQL = "CREATE TABLE article (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('french', body)) STORED)"

func TestRowComparerConfirmsOnlyEqualValues(t *testing.T) {
	t.Parallel()
	p := startPair(t, frenchTableSQL)
	p.replaceFrenchStemmer()
	columns, err := pgclient.QueryRows(t.Context(), p.store, pgx.RowToStructByPos[generatedColumn], listGeneratedColumnsSQL, p.getTable("article").StoreOID)
	p.must(err)
	database := pgtest.Database
	comparer := NewRowComparer(func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, p.primaryServer.DSN(database)) })
	compareRows := func(rows ...string) error {
		return comparer.CompareRows(t.Context(), p.store, newRowComparison(columns), rows)
	}
	checkFailure := func(err error, expected string) {
		t.Helper()
		if !strings.Contains(pgclient.DescribeFailure(err), expected) {
			t.Errorf("CompareRows returned %v, expected a failure with %q", err, expected)
		}
	}
	terminateConnection := func() {
		pgtest.Exec(t, p.primaryServer.Open(t), fmt.Sprintf("SELECT pg_terminate_backend(%d, 60000)", comparer.primary.PgConn().PID()))
	}
	equalRows := slices.Repeat([]string{"{chat}"}, maxComparedRows+1)
	p.must(compareRows(equalRows...))
	checkFailure(compareRows(append(equalRows, "{chevaux}")...), "other generated values")
	terminateConnection()
	p.must(compareRows("{chat}", "{NULL}"))
	terminateConnection()
	database = "missing"
	checkFailure(compareRows("{chat}"), "the primary has not computed")
	comparer = NewRowComparer(func(ctx context.Context) (*pgx.Conn, error) { // The primary never answers.
		<-ctx.Done()
		return nil, ctx.Err()
	})
	checkFailure(compareRows("{chat}"), context.DeadlineExceeded.Error())
}

func TestKnownIssueOfUnsampledLibrary(t *testing.T) {
	t.Parallel()
	p := startPair(t, frenchTableSQL)
	p.replaceFrenchStemmer()
	p.must(ApplyOptions(t.Context(), p.store, p.options))
	pgtest.Exec(t, p.primaryServer.Open(t), "INSERT INTO article VALUES (1, 'chevaux')")
	p.must(p.replay())
	var err error
	if actual := pgtest.QueryValue[string](t, p.reader, "SELECT words::text FROM article"); actual != "'cheval':1" && p.getTable("article").RowCheck == nil {
		err = fmt.Errorf("the generated value is %s, expected 'cheval':1", actual)
	}
	testsupport.ExpectKnownIssue(t, "Generated values under other library versions", "is 'chevaux'", err)
}

// The planner discards such a branch before the server checks a generation expression. Another configuration of that name would keep it.
func TestRowComparisonHasOnlyImmutableFunctions(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE joined (id int PRIMARY KEY, zone text, local timestamp GENERATED ALWAYS AS (timezone(zone || id, timestamptz 'epoch')) STORED);
		CREATE TEXT SEARCH CONFIGURATION stopping (COPY = english);
		CREATE TABLE branched (id int PRIMARY KEY, zone text, local timestamp GENERATED ALWAYS AS (
			timezone(CASE WHEN length(to_tsvector('stopping', 'the')) > 0 THEN pg_backend_pid()::text ELSE zone END, timestamptz 'epoch')) STORED)`)
	p.setDatabaseDefault("timezone_abbreviations = 'India'")
	for table, expected := range map[string]bool{"joined": true, "branched": false} {
		if check := p.getTable(table).RowCheck; check == nil || (check.Comparison != nil) != expected {
			t.Errorf("the RowCheck of %s is %+v, expected a Comparison: %t", table, check, expected)
		}
	}
}

func TestRowCheckKeepsTheDatabaseEncoding(t *testing.T) {
	t.Parallel()
	for encoding, name := range map[string]string{"LATIN1": "caf\xe9\xe2\x80\xa8", "SQL_ASCII": "\xc3\xa9\xff", "UTF8": "é\u2028"} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			p := startPrimary(t, fmt.Sprintf(`CREATE TABLE event (id int PRIMARY KEY, "%[1]s" text,
				local timestamp GENERATED ALWAYS AS (timezone(rtrim("%[1]s", '%[1]s'), timestamptz 'epoch')) STORED)`, name), "--encoding", encoding)
			p.seed(p.primary)
			p.setDatabaseDefault("timezone_abbreviations = 'India'")
			check := p.getTable("event").RowCheck
			if check == nil || check.Comparison == nil {
				t.Fatalf("the RowCheck is %+v, expected one with a Comparison", check)
			}
			if expected := []string{name}; !slices.Equal(check.Columns, expected) || !slices.Equal(check.Comparison.Columns, expected) {
				t.Errorf("the columns are %q and %q, expected %q", check.Columns, check.Comparison.Columns, expected)
			}
			comparer := NewRowComparer(func(ctx context.Context) (*pgx.Conn, error) {
				return pgx.Connect(ctx, p.primaryServer.DSN(pgtest.Database))
			})
			p.must(comparer.CompareRows(t.Context(), p.store, check.Comparison, []string{"{UTC" + name + "}"}))
		})
	}
}

func TestInputPatternsMatchAnElementOfAnyLength(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t, nil).Open(t)
	for name, word := range map[string]string{"english": "Added", "german": "Ueber", "italian": "divano"} {
		pattern := regexp.MustCompile(inputPatterns[name])
		for index, array := range pgtest.QueryValue[[][]byte](t, conn, "SELECT ARRAY(SELECT array_send(ARRAY[rpad($1, n)]) FROM generate_series(10, 400) n)", word) {
			if !pattern.Match(array) {
				t.Fatalf("the pattern %s misses %q in a binary array, in an element of %d bytes", name, word, index+10)
			}
		}
	}
}
