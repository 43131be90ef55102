package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// checkOnEverySeed runs check on the present store, on one seeded from it, and on one seeded from the primary.
func (p *pair) checkOnEverySeed(check func()) {
	p.t.Helper()
	check()
	p.seed(p.reader)
	check()
	p.seed(p.primary)
	check()
}

func TestCastsAreReplicated(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.run(`CREATE TYPE e AS ENUM ('x'); CREATE TABLE t (k e PRIMARY KEY); INSERT INTO t VALUES ('x'); CREATE TYPE r AS RANGE (SUBTYPE = int);
		CREATE FUNCTION to_text(e) RETURNS text RETURN 'cast'; CREATE CAST (e AS text) WITH FUNCTION to_text;
		CREATE FUNCTION to_varchar(anyenum, int, bool) RETURNS varchar LANGUAGE sql AS 'SELECT concat($1, $2, $3)';
		CREATE CAST (e AS varchar) WITH FUNCTION to_varchar;
		CREATE FUNCTION describe(t) RETURNS text RETURN 'row'; CREATE CAST (t AS text) WITH FUNCTION describe;
		CREATE CAST (varchar AS e) WITH INOUT AS IMPLICIT; CREATE CAST (date AS int) WITHOUT FUNCTION;
		CREATE CAST (int AS text) WITH INOUT AS IMPLICIT; CREATE CAST (varchar AS jsonb) WITH INOUT AS IMPLICIT;
		CREATE FUNCTION call_cast() RETURNS text RETURN (SELECT t::text FROM t);
		CREATE VIEW v AS SELECT k::text AS a, t::text AS b, ARRAY[k]::text[] AS c, call_cast() FROM t`)
	p.run("ALTER FUNCTION to_text RENAME TO renamed; CREATE OR REPLACE FUNCTION renamed(e) RETURNS text RETURN 'replaced'")
	p.checkOnEverySeed(func() {
		p.checkSameResult(`SELECT concat(k::text, k::varchar(9), t::text, '2000-01-05'::date::int, length(123), v) FROM t, v WHERE k = 'x'::varchar::e`)
		p.checkSameResult("SELECT concat(castsource::regtype, casttarget::regtype, castcontext, castmethod) FROM pg_cast WHERE oid >= 16384")
	})

	p.run("DROP CAST (e AS text); DROP CAST (e AS varchar)")
	p.checkSameResult("SELECT concat(k::text, k::varchar, v) FROM t, v")
	// The view's text now means the type's text form, but the primary still calls the function.
	p.seed(p.primary)
	p.checkRefused("TABLE v", "no use of function public.renamed")
	p.run("DROP TYPE e CASCADE; DROP TABLE t CASCADE")
	p.checkSameResult("SELECT concat(castsource::regtype, casttarget::regtype) FROM pg_cast WHERE oid >= 16384")
}

// The functions fail in the store superuser's sessions.
func TestApplyRunsNoCastFunction(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.run(`CREATE TYPE e AS ENUM ('x');
		CREATE FUNCTION check_session() RETURNS int IMMUTABLE LANGUAGE plpgsql AS
			'BEGIN IF session_user = ''slipstream_store'' THEN RAISE query_canceled; END IF; RETURN 7; END';
		CREATE FUNCTION to_int(e) RETURNS int IMMUTABLE RETURN check_session(); CREATE CAST (e AS int) WITH FUNCTION to_int AS ASSIGNMENT;
		CREATE FUNCTION to_text(e) RETURNS text IMMUTABLE RETURN check_session()::text; CREATE CAST (e AS text) WITH FUNCTION to_text;
		CREATE TABLE t (k e PRIMARY KEY, n int DEFAULT 'x'::e); CREATE INDEX ON t ((k::text)); INSERT INTO t VALUES ('x');
		CREATE TABLE g (k e PRIMARY KEY, n int GENERATED ALWAYS AS (k) STORED); INSERT INTO g VALUES ('x');
		CREATE TABLE h (k e PRIMARY KEY, n e GENERATED ALWAYS AS (k) STORED); ALTER TABLE h ALTER n TYPE int; INSERT INTO h VALUES ('x')`)
	p.checkOnEverySeed(func() {
		p.checkSameResult("SELECT concat(k::text, k::int, n) FROM t")
		p.checkRefused("TABLE g", "user-defined code")
		p.checkRefused("TABLE h", "user-defined code")
		if text := pgtest.QueryValue[string](t, p.store, "SELECT k::text FROM public.t"); text != "x" {
			t.Errorf("the store's superuser gets %q, expected the text form", text)
		}
	})
}

func TestMissingFunctionsRaiseTheReason(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE FUNCTION information_schema.primary_only() RETURNS text RETURN 'primary'")
	p.run(`CREATE FUNCTION f(numeric) RETURNS text RETURN 'other overload'; CREATE FUNCTION f(int) RETURNS text RETURN information_schema.primary_only();
		CREATE OPERATOR !! (FUNCTION = f, RIGHTARG = numeric); CREATE OPERATOR !! (FUNCTION = f, RIGHTARG = int); CREATE VIEW v AS SELECT f(1);
		CREATE TYPE e AS ENUM ('x'); CREATE FUNCTION information_schema.to_text(e) RETURNS text RETURN 'cast';
		CREATE CAST (e AS text) WITH FUNCTION information_schema.to_text`)
	p.checkOnEverySeed(func() {
		for _, query := range []string{"SELECT f(1)", "SELECT !! 1", "TABLE v"} {
			p.checkRefused(query, "function f is not replicated")
		}
		p.checkRefused("SELECT 'x'::e::text", "cast public.e AS text is not replicated")
	})
	p.run("CREATE OR REPLACE FUNCTION f(int) RETURNS text RETURN 'replicable'")
	p.checkSameResult("SELECT concat(f(1), !! 1, v) FROM v")
}

func TestUnsupportedReplacementBecomesAPlaceholder(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE DOMAIN information_schema.primary_only AS int; CREATE FUNCTION g(int) RETURNS information_schema.primary_only RETURN 1;
		CREATE FUNCTION g(numeric) RETURNS int RETURN NULL::int; CREATE FUNCTION f() RETURNS boolean RETURN true`)
	p.run("CREATE OR REPLACE FUNCTION f() RETURNS boolean RETURN g(1) IS NULL")
	p.checkRefused("SELECT f()", "function f is not replicated")
}
