package schema

import (
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
)

const outdatedIndexFixture = `
	CREATE EXTENSION amcheck; CREATE EXTENSION unaccent;
	CREATE TEXT SEARCH DICTIONARY words (TEMPLATE = simple); CREATE TEXT SEARCH CONFIGURATION site (COPY = english);
	CREATE TYPE location AS (region int, depot int); CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE SCHEMA override; GRANT USAGE ON SCHEMA override TO PUBLIC;
	CREATE FUNCTION override.fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
	CREATE FUNCTION public.fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)';
	CREATE FUNCTION search_key(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = override, public AS 'SELECT fold($1)';
	CREATE FUNCTION lexemes(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS $$ SELECT to_tsvector('public.site', $1) $$;
	CREATE FUNCTION is_sad(mood) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT $1 = 'sad' $$;
	CREATE TABLE t (id int PRIMARY KEY, body text, location location, mood mood);
	INSERT INTO t SELECT n, 'The running ' || n, (n, -n)::location, 'sad' FROM generate_series(1, 50) n;
	CREATE INDEX by_site ON t (to_tsvector('site', body)); CREATE INDEX by_english ON t (to_tsvector('english', body));
	CREATE INDEX by_lexemes ON t (lexemes(body)); CREATE INDEX by_key ON t (search_key(body)); CREATE INDEX by_mood ON t (is_sad(mood));
	CREATE INDEX by_location ON t (location); CREATE INDEX by_depot ON t (((location).depot));
	CREATE INDEX by_hash ON t USING hash (location); CREATE INDEX if_located ON t (id) WHERE location IS NOT NULL;
	CREATE TABLE keyed (location location PRIMARY KEY); INSERT INTO keyed SELECT location FROM t`

// checkRebuiltIndexes expects action to replace exactly the expected indexes of the table t, and all B-trees to be intact afterwards.
func (p *pair) checkRebuiltIndexes(description string, action func(), expected ...string) {
	p.t.Helper()
	const indexesSQL = " FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = 'public.t'::regclass"
	lastOID := pgtest.QueryValue[string](p.t, p.store, "SELECT max(oid)::text"+indexesSQL)
	action()
	if rebuilt := p.queryLines(p.store, "SELECT relname::text"+indexesSQL+" AND oid > "+lastOID); !slices.Equal(rebuilt, expected) {
		p.t.Errorf("%s has rebuilt %v, expected %v", description, rebuilt, expected)
	}
	p.copyTables()
	pgtest.Exec(p.t, p.openStore("slipstream_store"), "SELECT public.bt_index_check(oid, true) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relam = 403")
}

func TestChangedDefinitionsRebuildOnlyTheirIndexes(t *testing.T) {
	t.Parallel()
	p := startPair(t, outdatedIndexFixture)
	for _, step := range [][]string{
		{"CREATE TEXT SEARCH CONFIGURATION other (COPY = english); ALTER TEXT SEARCH CONFIGURATION other DROP MAPPING FOR url; ALTER TABLE t ADD note text"},
		{"ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH words", "by_lexemes", "by_site"},
		{"ALTER TEXT SEARCH DICTIONARY words (STOPWORDS = english)", "by_lexemes", "by_site"},
		{"DROP FUNCTION override.fold", "by_key"},
		{"ALTER TYPE mood RENAME VALUE 'sad' TO 'calm'; ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'; ALTER INDEX by_mood SET (fillfactor = 80)", "by_mood"},
		{"ALTER TYPE location ADD ATTRIBUTE gate int", "by_hash", "if_located"},
		{"ALTER TYPE location DROP ATTRIBUTE region", "by_hash", "by_location", "if_located"},
	} {
		p.checkRebuiltIndexes(step[0], func() { p.run(step[0]) }, step[1:]...)
	}
}

func TestUpgradeRebuildsOutdatedIndexes(t *testing.T) {
	t.Parallel()
	p := startPair(t, outdatedIndexFixture)
	p.exec("ALTER TYPE location DROP ATTRIBUTE region")
	// This is what release 76adb19 did to its store for the same commands on the primary.
	pgtest.Exec(t, p.store, `ALTER TEXT SEARCH CONFIGURATION public.site ALTER MAPPING FOR asciiword WITH simple;
		UPDATE slipstream.object SET writer = '1000' WHERE class = 'configuration' AND definition ->> 'name' = 'site';
		ALTER TYPE public.location DROP ATTRIBUTE region; DROP FUNCTION override.fold;
		DROP INDEX slipstream.object_type_writer; ALTER TABLE slipstream.catalog_version DROP may_have_outdated_indexes;
		DELETE FROM slipstream.migration WHERE name = '050_type_changes'`)
	start := func() {
		p.must(migration.MigrateStore(t.Context(), p.store))
		p.must(ApplyOptions(t.Context(), p.store, p.options))
	}
	p.checkRebuiltIndexes("the upgrade", start, "by_hash", "by_key", "by_lexemes", "by_location", "by_site", "if_located")
	p.checkRebuiltIndexes("the next start", start)
}
