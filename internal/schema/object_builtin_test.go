package schema

import (
	"errors"
	"strings"
	"testing"

	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// runExpectingSeed executes SQL on the primary that the store can follow only by a seed, and seeds it.
func (p *pair) runExpectingSeed(sql string) {
	p.t.Helper()
	p.exec(sql)
	if err := p.replay(); !errors.Is(err, description.ErrReseed) {
		p.t.Fatalf("replay of %s: error %v, expected ErrReseed", sql, err)
	}
	p.seed(p.primary)
}

func (p *pair) checkProblemCount(expectedCount int) {
	p.t.Helper()
	problems, err := tablestate.ListProblems(p.t.Context(), p.store)
	p.must(err)
	if len(problems) != expectedCount {
		p.t.Errorf("expected %d problems, got:\n%s", expectedCount, strings.Join(problems, "\n"))
	}
}

func TestNewObjectsInTheCatalogSchema(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE FUNCTION greet() RETURNS text RETURN 'shadowed'")
	p.run(`CREATE FUNCTION pg_catalog.greet() RETURNS text RETURN 'first'; CREATE OR REPLACE FUNCTION pg_catalog.greet() RETURNS text RETURN 'second';
		CREATE AGGREGATE pg_catalog.product(int) (SFUNC = int4mul, STYPE = int); CREATE OPERATOR pg_catalog.*** (FUNCTION = int4pl, LEFTARG = int, RIGHTARG = int);
		CREATE TYPE pg_catalog.mood AS ENUM ('calm'); CREATE DOMAIN pg_catalog.amount AS int; CREATE COLLATION pg_catalog.bytewise FROM "C";
		CREATE TABLE t (k mood PRIMARY KEY, n amount, s text COLLATE bytewise); INSERT INTO t VALUES ('calm', 2, 'a');
		CREATE FUNCTION pg_catalog.sqrt(int) RETURNS int RETURN -1; CREATE OR REPLACE FUNCTION pg_catalog.sqrt(int) RETURNS int RETURN -2;
		CREATE AGGREGATE pg_catalog.sum(amount) (SFUNC = int4mul, STYPE = int); CREATE OPERATOR pg_catalog.^ (FUNCTION = int4pl, LEFTARG = int, RIGHTARG = int);
		CREATE FUNCTION pg_catalog.to_json(t) RETURNS int RETURN 1; CREATE VIEW by_row AS SELECT to_json(t)::text FROM t; CREATE FUNCTION power() RETURNS int RETURN 2 ^ 3;
		CREATE VIEW v AS SELECT sqrt(4); CREATE TABLE g (k int PRIMARY KEY, root int GENERATED ALWAYS AS (sqrt(k)) STORED)`)
	p.checkOnEverySeed(func() {
		p.checkSameResult("SELECT concat(greet(), product(n), 1 *** 2, array_agg(t), sqrt(4.0), 2.0 ^ 3.0) FROM t")
		for _, query := range []string{"SELECT sqrt(4)", "TABLE v", "TABLE by_row", "SELECT 2 ^ 3", "SELECT power()", "SELECT sum(n) FROM t", "SELECT sum(n) FROM t WHERE false"} {
			p.checkRefused(query, "has the name of a built-in")
		}
		p.checkRefused("TABLE g", "user-defined code")
		p.checkProblemCount(4)
	})
	p.run("DROP FUNCTION pg_catalog.greet, pg_catalog.sqrt(int), to_json(t), power() CASCADE; DROP OPERATOR pg_catalog.^ (int, int); DROP AGGREGATE pg_catalog.sum(amount)")
	p.checkSameResult("SELECT concat(greet(), sqrt(4), 2 ^ 3, sum(n)) FROM t")
	p.checkProblemCount(0)

	p.run("CREATE FUNCTION sqrt(int) RETURNS int RETURN -3")
	p.runExpectingSeed("ALTER FUNCTION public.sqrt SET SCHEMA pg_catalog")
	p.checkRefused("SELECT sqrt(4)", "has the name of a built-in")
	p.runExpectingSeed("ALTER TABLE t SET SCHEMA pg_catalog")
	p.run("ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET n = 3; ALTER TABLE t ADD PRIMARY KEY (k)")
	p.checkRefused("TABLE t", "does not exist")
	p.runExpectingSeed("ALTER TABLE t SET SCHEMA public")
	p.checkSameResult("SELECT t::text FROM t")
}

func TestRedefinedBuiltinFunctions(t *testing.T) {
	t.Parallel()
	// None of these changes a result.
	p := startPair(t, `CREATE ROLE alice; CREATE EXTENSION pg_trgm; GRANT EXECUTE ON FUNCTION lo_get(oid), log(numeric), show_trgm TO alice;
		CREATE TABLE g (k text PRIMARY KEY, reversed text GENERATED ALWAYS AS (reverse(k)) STORED); INSERT INTO g VALUES ('ab')`)
	p.run("ALTER FUNCTION reverse(text) LEAKPROOF COST 5; ALTER FUNCTION show_trgm COST 5; CREATE EXTENSION citext VERSION '1.4'; ALTER EXTENSION citext UPDATE")
	p.checkSameResult("SELECT concat(reverse(k), log(100.0), show_trgm(k), g) FROM g")
	p.checkProblemCount(0)

	p.runExpectingSeed(`CREATE OR REPLACE FUNCTION pg_catalog.reverse(text) RETURNS text IMMUTABLE RETURN 'redefined';
		CREATE OR REPLACE FUNCTION pg_catalog.log(numeric) RETURNS numeric RETURN 0; CREATE OR REPLACE FUNCTION show_trgm(text) RETURNS text[] RETURN '{}'::text[]`)
	for range 2 {
		p.run("REVOKE ALL ON FUNCTION show_trgm FROM alice; GRANT ALL ON FUNCTION show_trgm TO alice")
		for _, query := range []string{"SELECT reverse('ab')", "SELECT log(100.0)", "SELECT show_trgm('a')"} {
			p.checkRefused(query, "permission denied for function")
		}
		p.checkRefused("TABLE g", "the primary has redefined")
		p.checkSameResult("SELECT concat(log(2.0, 8.0), similarity('a', 'a'), 'A'::citext = 'a')")
		p.checkProblemCount(4) // The three functions and pg_trgm.
		p.seed(p.reader)
	}
}

func TestAlteredBuiltinTextSearch(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION dict_int; CREATE TABLE t (s text PRIMARY KEY, words tsvector GENERATED ALWAYS AS (to_tsvector('english', s)) STORED)")
	p.run(`ALTER TEXT SEARCH DICTIONARY english_stem (StopWords); ALTER TEXT SEARCH DICTIONARY intdict (MAXLEN = 2);
		ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR uint WITH intdict; ALTER TEXT SEARCH CONFIGURATION simple DROP MAPPING FOR uint;
		CREATE TEXT SEARCH CONFIGURATION pg_catalog.added (COPY = english); INSERT INTO t VALUES ('the 12345 cats')`)
	p.copyTables() // Another transaction could have written the empty table.
	p.checkOnEverySeed(func() {
		p.checkSameResult("SELECT concat(words, to_tsvector('english', s), to_tsvector('simple', s), to_tsvector('added', s)) FROM t")
		p.checkProblemCount(0)
	})
	p.runExpectingSeed(`CREATE TEXT SEARCH TEMPLATE own (LEXIZE = dsimple_lexize, INIT = dsimple_init); CREATE TEXT SEARCH DICTIONARY own (TEMPLATE = own);
		ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH own`)
	p.checkRefused("SELECT to_tsvector('english', 'cats')", "does not exist")
	p.checkRefused("TABLE t", "does not exist")
}

func TestOtherRedefinitionsOfBuiltinObjectsAreRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION pg_trgm; CREATE OR REPLACE FUNCTION show_trgm(text) RETURNS text[] RETURN '{}'::text[]")
	p.run(`CREATE FUNCTION pg_catalog.concat(int, "any") RETURNS text LANGUAGE internal AS 'text_concat'`)
	p.exec("SET allow_system_table_mods = on")
	p.run("DO $$ BEGIN EXECUTE 'CREATE OR REPLACE VIEW pg_catalog.pg_rules AS ' || pg_get_viewdef('pg_rules'); END $$")
	p.runExpectingSeed(`CREATE OR REPLACE VIEW information_schema.information_schema_catalog_name AS SELECT 'other'::information_schema.sql_identifier AS catalog_name;
		CREATE OR REPLACE VIEW pg_catalog.pg_group AS SELECT rolname AS groname, oid AS grosysid, '{}'::oid[] AS grolist FROM pg_roles WHERE false`)
	p.checkOnEverySeed(func() {
		p.checkRefused("SELECT show_trgm('a')", "permission denied for function")
		p.checkRefused("SELECT concat(1, 2)", "function is not replicated")
		p.checkRefused("TABLE information_schema.information_schema_catalog_name", "the primary has redefined this system view")
		p.checkRefused("SELECT FROM pg_group WHERE groname = 'missing'", "the primary has redefined this system view")
		p.checkSameResult("SELECT concat('a', 1, count(*)) FROM pg_rules WHERE schemaname = 'public'")
		p.queryLines(p.store, "SELECT groname::text FROM pg_group")
	})
}
