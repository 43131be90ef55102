package apply

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// refusesGeneratedValues returns a case after whose script the primary's table computed has values that its expression no longer gives.
func refusesGeneratedValues(name, fixture, script string) testCase {
	return testCase{name, fixture, func(s *scenario) {
		s.mayCopyTables = true
		s.exec(script)
		s.cluster.WaitUntilCaughtUp(s.T)
		reader := s.connectReplica()
		pgtest.WaitUntil(s.T, "the table is refused", func() bool {
			_, err := reader.Exec(s.Context(), "SELECT count(*) FROM computed")
			if err == nil {
				s.Fatal("the replica serves generated values that it has computed itself")
			}
			return strings.Contains(err.Error(), "values of its generated columns")
		})
		s.exec("DROP TABLE computed")
	}}
}

// changeRowTypeBeside runs alterSQL while a transaction that has run loadSQL is open, and then finishSQL in that one.
// If the primary makes alterSQL wait for a new user of the type, it follows finishSQL instead.
func changeRowTypeBeside(s *scenario, loadSQL, alterSQL, finishSQL string) {
	s.mayCopyTables = true
	isProtected := pgtest.ProtectsUsedRowTypes(s.T, s.conn)
	continueLoad := s.begin(loadSQL)
	if isProtected {
		continueLoad(finishSQL)
		s.exec(alterSQL)
		return
	}
	s.exec(alterSQL)
	continueLoad(finishSQL)
}

func TestRowsDoNotPassTypeChanges(t *testing.T) {
	const (
		createConfiguration = "CREATE TEXT SEARCH CONFIGURATION site (COPY = english);"
		alterMapping        = "ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH simple"
		createPrice         = "CREATE TYPE price AS (net int, gross int);"
		replaceAttribute    = "ALTER TYPE price DROP ATTRIBUTE net, ADD ATTRIBUTE discount int"
		createTax           = "CREATE TABLE computed (id int PRIMARY KEY, tax numeric(10,2) GENERATED ALWAYS AS (id * 0.075) STORED); INSERT INTO computed VALUES (11)"
	)
	runCases(t, amcheckOptions, []testCase{
		mayCopy("new_enum", "INSERT INTO items VALUES (1, 'standard')", `CREATE TYPE tier AS ENUM ('standard', 'express');
			ALTER TABLE items ALTER body TYPE tier USING body::tier; ALTER TYPE tier RENAME VALUE 'standard' TO 'economy'; ALTER TYPE tier RENAME VALUE 'express' TO 'standard'`),
		mayCopy("domain_over_composite", createPrice+"CREATE DOMAIN amount AS price",
			"CREATE TABLE loaded (id int PRIMARY KEY, total amount); INSERT INTO loaded SELECT generate_series(1, 40000), (1, 2)::price;"+replaceAttribute),
		{"composite_during_load", createPrice, func(s *scenario) {
			changeRowTypeBeside(s, "CREATE TABLE loaded AS SELECT 1 AS id, (100, 119)::price AS total",
				replaceAttribute, "ALTER TABLE loaded ADD PRIMARY KEY (id); COMMIT")
		}},
		{"composite_during_reload", createPrice + "CREATE TABLE loaded (id int, total price)", func(s *scenario) {
			changeRowTypeBeside(s, "TRUNCATE loaded; INSERT INTO loaded VALUES (1, (100, 119))",
				replaceAttribute, "ALTER TABLE loaded ADD PRIMARY KEY (id); COMMIT")
		}},
		{"nested_composite_during_load", createPrice + "CREATE DOMAIN prices AS price[]; CREATE TYPE offer AS (prices prices)", func(s *scenario) {
			changeRowTypeBeside(s, "CREATE TABLE loaded AS SELECT 1 AS id, ROW(ARRAY[(100, 119)::price])::offer AS offer",
				replaceAttribute, "ALTER TABLE loaded ADD PRIMARY KEY (id); COMMIT")
		}},
		{"composite_after_load", createPrice + "CREATE TABLE rewritten (id int PRIMARY KEY, total price); INSERT INTO rewritten VALUES (1, (100, 119))", func(s *scenario) {
			changeRowTypeBeside(s, "CREATE TABLE loaded AS TABLE rewritten; ALTER TABLE loaded ADD PRIMARY KEY (id); ALTER TABLE rewritten ALTER id TYPE bigint",
				replaceAttribute, "COMMIT")
		}},
		{"text_search_during_load", createConfiguration + "CREATE INDEX ON items (to_tsvector('site', body))", func(s *scenario) {
			s.mayCopyTables = true
			continueLoad := s.begin("TRUNCATE items; INSERT INTO items SELECT id, 'running dogs ' || id FROM generate_series(1, 30000) id;" + pad)
			s.waitForChanges(30_000)
			s.waitForStreams(1)
			s.exec(alterMapping)
			continueLoad("REINDEX TABLE items; COMMIT")
			s.checkStorage()
		}},
		refusesGeneratedValues("new_text_search", "", createConfiguration+`
			CREATE TABLE computed (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('site', body)) STORED);
			INSERT INTO computed SELECT generate_series(1, 40000), 'crates';`+alterMapping),
		refusesGeneratedValues("generated_relabeled", createTax, "ALTER TABLE computed ALTER tax TYPE numeric"),
		refusesGeneratedValues("generated_rewritten", createTax, "ALTER TABLE computed ALTER tax TYPE numeric(12,4)"),
	})
}
