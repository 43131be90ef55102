package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/sqltext"
)

const tryQuerySQL = `CREATE FUNCTION try_query(query text, OUT result text) LANGUAGE plpgsql AS
	$$ BEGIN EXECUTE query INTO result; EXCEPTION WHEN OTHERS THEN result := 'caught ' || sqlstate; END $$;`

// wrapInHandler returns a query that runs sql under the exception handler of tryQuerySQL.
func wrapInHandler(sql string) string { return "SELECT try_query(" + sqltext.QuoteLiteral(sql) + ")" }

func TestHandlerCannotHideAPlaceholder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: tryQuerySQL + `
		CREATE FUNCTION information_schema.add_one(int) RETURNS int IMMUTABLE RETURN $1 + 1;
		CREATE FUNCTION "get 'two'"() RETURNS int RETURN information_schema.add_one(1);
		CREATE OPERATOR @+ (FUNCTION = information_schema.add_one, RIGHTARG = int);
		CREATE AGGREGATE count_rows(*) (SFUNC = information_schema.add_one, STYPE = int, INITCOND = 0);
		CREATE DOMAIN positive AS int CHECK (information_schema.add_one(VALUE) > 1);
		CREATE TYPE color AS ENUM ('red');
		CREATE FUNCTION information_schema.format_color(color) RETURNS text RETURN 'RED';
		CREATE CAST (color AS text) WITH FUNCTION information_schema.format_color;
		CREATE FUNCTION raise_own_error() RETURNS int LANGUAGE plpgsql AS
			$$BEGIN RAISE object_not_in_prerequisite_state USING MESSAGE = E'function f is not replicated: no'; END$$`})
	checkRefusals := func() {
		t.Helper()
		for expression, class := range map[string]string{
			`"get 'two'"()`: "function", "@+ 1": "operator", "count_rows(*)": "function", "1::positive": "", "'red'::color::text": "cast",
		} {
			c.checkReplica("", wrapInHandler("SELECT "+expression), "55000 "+class+"...")
		}
		c.checkBoth("", wrapInHandler("SELECT raise_own_error()"), "caught 55000")
	}
	checkRefusals()

	// These are the placeholders of release 76adb19.
	pgtest.Exec(t, c.ConnectStore(t, 0), `DELETE FROM slipstream.migration WHERE name = '165_placeholder_notices';
		UPDATE pg_proc SET prosrc = regexp_replace(prosrc, $$PERFORM slipstream.refuse\((E'([^']|'')*')\)$$, 'RAISE object_not_in_prerequisite_state USING MESSAGE = \1')
		WHERE strpos(prosrc, 'slipstream.refuse(E') > 0`)
	c.restartReplica()
	checkRefusals()
	c.checkSeedCount(0)
}

func TestHandlerCannotHideARefusedFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: tryQuerySQL + "CREATE ROLE app LOGIN PASSWORD 'secret'"})
	const refused = "42501 permission denied for the server's files on a replica"
	for _, call := range []string{
		"pg_read_file('PG_VERSION')", "pg_read_binary_file('PG_VERSION', 0, 1)", "pg_stat_file('PG_VERSION')", "pg_ls_dir('.')",
		"pg_hba_file_rules()", "pg_file_settings", "pg_config",
	} {
		c.checkReplica("", wrapInHandler("SELECT count(*) FROM "+call), refused)
		c.checkBoth(formatLogin("app"), wrapInHandler("SELECT count(*) FROM "+call), "caught 42501")
	}
	c.exec("GRANT EXECUTE ON FUNCTION pg_read_file(text) TO app")
	for _, login := range []string{"", formatLogin("app")} {
		c.checkReplica(login, wrapInHandler("SELECT pg_read_file('PG_VERSION')"), refused)
		c.checkReplica(login, "SELECT slipstream_builtin_pg_read_file('PG_VERSION')", denied)
	}
	c.exec("REVOKE EXECUTE ON FUNCTION pg_read_file(text) FROM app")
	c.checkBoth(formatLogin("app"), wrapInHandler("SELECT pg_read_file('PG_VERSION')"), "caught 42501")
}

func TestReportsOfTheStoreNeedNoConversion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE UNLOGGED TABLE café AS SELECT text 'Łódź' AS city;
		CREATE FUNCTION count_cafes() RETURNS int LANGUAGE plpgsql AS $$
			BEGIN PERFORM FROM café WHERE city = 'Łódź'; RETURN found::int; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
		CREATE FUNCTION assign_requirement() RETURNS int LANGUAGE plpgsql AS $$
			BEGIN PERFORM set_config('slipstream.max_staleness', '0', true), 'Łódź'; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
		CREATE FUNCTION log_city() RETURNS int LANGUAGE plpgsql AS $$
			BEGIN RAISE DEBUG 'Łódź'; EXECUTE 'SELECT'; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$`})
	const login = "&client_encoding=WIN1252"
	c.checkReplica(login, "SELECT count_cafes()", `55000 public."caf?" is not replicated...`)
	c.checkReplica(login, "TABLE caf\xe9", "55000 public.\"caf\xe9\" is not replicated...")
	c.checkBoth(login, "SELECT assign_requirement(), chr(233)", "1|\xe9")
	c.checkBoth(login, "SELECT log_city()", "1")
}

func TestTraceNeedsNoConversion(t *testing.T) {
	t.Parallel()
	fixture := `CREATE TABLE plain (café int PRIMARY KEY); CREATE TABLE polish (łódź int PRIMARY KEY); CREATE VIEW renamed AS SELECT 1 AS id FROM polish;`
	for name, query := range map[string]string{"read_constant": "'Łódź'", "read_table": "FROM polish", "read_view": "FROM renamed", "read_convertible": "'é' FROM plain"} {
		fixture += "CREATE FUNCTION " + name + "(xmin int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM " + query + "; RETURN xmin; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;"
	}
	c := startCluster(t, clustertest.Options{Fixture: fixture})
	const login = "&client_encoding=WIN1252"
	for _, sql := range []string{"SELECT read_constant(1)", "SELECT read_table(1)", "SELECT read_view(1)", "SELECT read_convertible(1)"} {
		c.checkBoth(login, sql, "1")
	}
}
