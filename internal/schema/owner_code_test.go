package schema

import (
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestExpressionsThatCanRunUncheckedCodeAreLeftOut(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; CREATE SCHEMA private; CREATE SCHEMA later; CREATE SCHEMA shared;
		GRANT USAGE ON SCHEMA shared TO PUBLIC; CREATE TABLE t (id int PRIMARY KEY, at timestamptz); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE FUNCTION g(boolean) RETURNS int IMMUTABLE RETURN 0; CREATE FUNCTION private.h(int) RETURNS int IMMUTABLE RETURN 0`)
	for _, schema := range []string{"public", "app", "private", "later", "shared"} {
		p.exec("CREATE FUNCTION " + schema + ".g(int) RETURNS int IMMUTABLE RETURN $1")
	}
	for name, definition := range map[string]string{
		"found_parameter": "(found int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN public.g(found); END'",
		"user_schema":     "(int) RETURNS int LANGUAGE sql SET search_path FROM CURRENT AS 'SELECT g($1)'",
		"skipped_schema":  "(int) RETURNS int LANGUAGE sql SET search_path = private, public AS 'SELECT g($1)'",
		"domain_result":   "(int) RETURNS positive LANGUAGE sql AS 'SELECT $1'",
		"revoked_schema":  "(int) RETURNS int LANGUAGE sql SET search_path = shared, public AS 'SELECT g($1)'",
		"later_role":      "(int) RETURNS int LANGUAGE sql SET search_path = '$user', pg_catalog AS 'SELECT abs($1)'",
		"unambiguous":     "(amount int) RETURNS int LANGUAGE plpgsql SET search_path = '$user', private, public, pg_temp AS 'BEGIN RETURN h(amount); END'",
	} {
		p.exec("CREATE FUNCTION " + name + definition + " IMMUTABLE; CREATE INDEX " + name + " ON t (" + name + "(id))")
	}
	p.run(`CREATE STATISTICS by_query ON (id + length(query_to_xml('SELECT', true, true, '')::text)) FROM t;
		CREATE STATISTICS by_table ON (id + length(table_to_xml('pg_am', true, true, '')::text)) FROM t; CREATE STATISTICS by_day ON (at::date) FROM t`)
	checkObjects := func(expected ...string) {
		t.Helper()
		if actual := p.queryLines(p.store, `SELECT indexname::text FROM pg_indexes WHERE tablename = 't' AND indexname <> 't_pkey'
			UNION ALL SELECT stxname FROM pg_statistic_ext WHERE stxname !~ '^slipstream'`); !slices.Equal(actual, expected) {
			t.Errorf("the store has the indexes and statistics objects %q, expected %q", actual, expected)
		}
	}
	checkObjects("by_day", "later_role", "revoked_schema", "unambiguous")
	p.run("REVOKE USAGE ON SCHEMA shared FROM PUBLIC; CREATE FUNCTION later.abs(int) RETURNS int RETURN 0")
	checkObjects("by_day", "later_role", "unambiguous")
	p.run("CREATE ROLE later")
	checkObjects("by_day", "unambiguous")

	// Release 76adb19 created such objects.
	pgtest.Exec(t, p.store, `CREATE INDEX IF NOT EXISTS found_parameter ON public.t (public.found_parameter(id));
		CREATE STATISTICS IF NOT EXISTS public.by_query ON (id + length(query_to_xml('SELECT', true, true, '')::text)) FROM public.t`)
	p.must(ApplyOptions(t.Context(), p.store, p.options))
	checkObjects("by_day", "unambiguous")
}
