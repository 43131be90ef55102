package schema

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func (p *pair) newRowComparer() *RowComparer {
	return NewRowComparer(func(ctx context.Context) (*pgx.Conn, error) {
		return pgx.Connect(ctx, p.primaryServer.DSN(pgtest.Database))
	})
}

// setOtherVersion stands for a start of the store with the primary's libraries, but for the one with that name.
func (p *pair) setOtherVersion(library string) {
	p.t.Helper()
	pgtest.Exec(p.t, p.store, fmt.Sprintf(`CREATE OR REPLACE FUNCTION slipstream.describe_libraries() RETURNS jsonb LANGUAGE sql
		AS $$ SELECT '%s'::jsonb || '{"%s": "other"}' $$`, pgtest.QueryValue[string](p.t, p.primary, "SELECT slipstream.describe_libraries()::text"), library))
	p.must(ApplyOptions(p.t.Context(), p.store, p.options))
}

// checkConfirmedTables expects a RowCheck for these leaf tables only.
func (p *pair) checkConfirmedTables(expected ...string) {
	p.t.Helper()
	var actual []string
	for _, table := range p.loadTables() {
		if table.RowCheck != nil {
			actual = append(actual, table.Name)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		p.t.Errorf("the primary confirms the rows of %v, expected %v", actual, expected)
	}
}

func TestGeneratedColumnIsTrustedOnlyUnderIdenticalLibraries(t *testing.T) {
	t.Parallel()
	fixture := "CREATE EXTENSION fuzzystrmatch; CREATE EXTENSION citext; CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN slug AS varchar(20);"
	for name, column := range map[string]string{
		"folded": "text GENERATED ALWAYS AS (lower(body))", "stemmed": "tsvector GENERATED ALWAYS AS (to_tsvector('french', body))",
		"ordered": "text GENERATED ALWAYS AS (least(body COLLATE \"de-x-icu\", 'm'))", "sine": "float8 GENERATED ALWAYS AS (sin(id))",
		"utc": "timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC')", "zoned": "timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'Asia/Tokyo')",
		"plain":  "numeric(10, 2) GENERATED ALWAYS AS (CASE WHEN state = 'open' THEN id * 1.5 + length(body || 'x') END)",
		"domain": "slug GENERATED ALWAYS AS (lower(body))", "relabeled": "citext GENERATED ALWAYS AS (lower(body))",
		"custom": "int GENERATED ALWAYS AS (difference(body COLLATE \"C\", 'a'))",
	} {
		fixture += fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, body text, moment timestamptz, state state, result %s STORED);
			INSERT INTO %[1]s VALUES (1, 'Chevaux', now(), 'open');`, name, column)
	}
	if !pgtest.QueryValue[bool](t, pgtest.Start(t, nil).Open(t), "SELECT EXISTS (SELECT FROM pg_collation WHERE collname = 'de-x-icu')") {
		t.Skip("this build of PostgreSQL lacks ICU")
	}
	p := startPrimary(t, fixture, "--locale=C.UTF-8")
	p.options.RowComparer = p.newRowComparer()
	p.seed(p.primary)
	p.setOtherVersion("none")
	p.checkConfirmedTables("zoned")
	p.setOtherVersion("ICU")
	p.checkConfirmedTables("ordered", "zoned")
	p.checkMatch()
	p.setOtherVersion("extension fuzzystrmatch")
	p.checkConfirmedTables("zoned")
	p.checkRefused("TABLE custom", `extension fuzzystrmatch, whose version is "1.`)
	p.setOtherVersion("libc")
	// Any function of text counts as a user of its collation.
	p.checkConfirmedTables("domain", "folded", "relabeled", "sine", "stemmed", "utc", "zoned")
	p.run("DROP TABLE custom")
	p.checkMatch()

	// The rows that the store already has are compared when a difference is first seen.
	p.replaceFrenchStemmer()
	p.setOtherVersion("PostgreSQL")
	p.checkConfirmedTables("domain", "folded", "ordered", "relabeled", "sine", "stemmed", "utc", "zoned")
	if copied := p.copyTables(); !slices.Equal(copied, []string{"stemmed"}) {
		t.Errorf("the copied tables are %v, expected stemmed", copied)
	}

	// The primary has had another ICU before, which has computed an unknown part of the rows.
	p.setOtherVersion("none")
	pgtest.Exec(t, p.store, `UPDATE slipstream.object SET definition = jsonb_set(definition, '{libraries,ICU}', '"earlier"') WHERE class = 'database'`)
	p.exec("UPDATE slipstream.capture_state SET access_rows_hash = NULL") // The next capture describes the database again.
	p.must(p.replay())
	if copied := p.copyTables(); !slices.Equal(copied, []string{"ordered"}) {
		t.Errorf("after an update of the primary's ICU the copied tables are %v, expected ordered", copied)
	}
}

// initdb imports no collation with a version on a host that has only the C locales.
func TestVersionOfGlibcIsKnownWithoutLocales(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "getconf", "GNU_LIBC_VERSION").Output()
	if err != nil {
		t.Skip("this host lacks glibc")
	}
	expected := strings.TrimSpace(strings.TrimPrefix(string(output), "glibc"))
	p := startPair(t, "SELECT")
	for _, conn := range []*pgx.Conn{p.primary, p.store} {
		if actual := pgtest.QueryValue[string](t, conn, "SELECT slipstream.describe_libraries() ->> 'libc'"); actual != expected {
			t.Errorf("the version of libc is %q, expected %q", actual, expected)
		}
	}
}

// replaceFrenchStemmer stands for a store with another version of that library.
func (p *pair) replaceFrenchStemmer() {
	pgtest.Exec(p.t, p.store, "ALTER TEXT SEARCH DICTIONARY french_stem (language = 'english')")
}

func TestRowComparerConfirmsOnlyEqualValues(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE article (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('french', body)) STORED)")
	p.replaceFrenchStemmer()
	p.setOtherVersion("PostgreSQL")
	database := pgtest.Database
	comparer := NewRowComparer(func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, p.primaryServer.DSN(database)) })
	compareRows := func(rows ...string) error {
		return comparer.CompareRows(t.Context(), p.store, p.getTable("article").RowCheck, rows)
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

// The planner discards such a branch before the server checks a generation expression. Another configuration of that name would keep it.
func TestPrimaryConfirmsOnlyImmutableFunctions(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE joined (id int PRIMARY KEY, zone text, local timestamp GENERATED ALWAYS AS (timezone(zone || id, timestamptz 'epoch')) STORED);
		CREATE TEXT SEARCH CONFIGURATION stopping (COPY = english);
		CREATE TABLE branched (id int PRIMARY KEY, zone text, local timestamp GENERATED ALWAYS AS (
			timezone(CASE WHEN length(to_tsvector('stopping', 'the')) > 0 THEN pg_backend_pid()::text ELSE zone END, timestamptz 'epoch')) STORED)`)
	p.checkConfirmedTables("joined")
	p.checkRefused("TABLE branched", "the primary confirms only expressions of built-in functions")
}

func TestRowCheckKeepsTheDatabaseEncoding(t *testing.T) {
	t.Parallel()
	for encoding, name := range map[string]string{"LATIN1": "caf\xe9\xe2\x80\xa8", "SQL_ASCII": "\xc3\xa9\xff", "UTF8": "é\u2028"} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			p := startPrimary(t, fmt.Sprintf(`CREATE TABLE event (id int PRIMARY KEY, "%[1]s" text,
				local timestamp GENERATED ALWAYS AS (timezone(rtrim("%[1]s", '%[1]s'), timestamptz 'epoch')) STORED)`, name), "--encoding", encoding)
			p.seed(p.primary)
			check := p.getTable("event").RowCheck
			if check == nil || !slices.Equal(check.Columns, []string{name}) {
				t.Fatalf("the RowCheck is %+v, expected one of the column %q", check, name)
			}
			p.must(p.newRowComparer().CompareRows(t.Context(), p.store, check, []string{"{UTC" + name + "}"}))
		})
	}
}

func TestParentIsRefusedWhileAPartitionIsUncheckedUnderOtherLibraries(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE TABLE word (region int, k text, PRIMARY KEY (region, k)) PARTITION BY LIST (region);
		CREATE TABLE north PARTITION OF word FOR VALUES IN (1) PARTITION BY RANGE (k); CREATE TABLE south PARTITION OF word FOR VALUES IN (2);
		CREATE TABLE early PARTITION OF north FOR VALUES FROM ('a') TO ('n'); CREATE TABLE late PARTITION OF north FOR VALUES FROM ('n') TO ('z')`,
		"--locale=C.UTF-8")
	p.seed(p.primary)
	const lookupSQL = "SELECT k FROM word WHERE region = 1 AND k = 'x'"
	requestCopy := func(name string) {
		p.must(tablestate.RequestCopy(t.Context(), p.store, p.getTable(name).ID, tablestate.CauseResync, ""))
	}
	p.setOtherVersion("none")
	requestCopy("early")
	p.checkSameResult(lookupSQL)
	p.setOtherVersion("libc")
	for range 2 {
		p.checkRefused(lookupSQL, "the key of public.north depends on libc")
		p.checkRefused("SELECT k FROM north WHERE k = 'x'", "its partition public.early is not")
		p.checkSameResult("SELECT k FROM late")
		p.copyTables()
		p.must(removeGuards(t.Context(), session{p.store}))
		p.checkSameResult(lookupSQL)
		requestCopy("south") // No untrusted key decides about its rows.
		p.checkSameResult(lookupSQL)
		requestCopy("early")
	}
}
