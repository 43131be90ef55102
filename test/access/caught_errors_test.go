package access

import (
	"os/exec"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestHandlerCannotHideAMissingPrivilegeOfTheStore(t *testing.T) {
	t.Parallel()
	const handler, refused = " EXCEPTION WHEN OTHERS THEN RETURN 'fallback'; END $$;", "55000..."
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE admin LOGIN SUPERUSER PASSWORD 'secret'; CREATE EXTENSION pageinspect;
		CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note VALUES (1); GRANT SELECT ON note TO alice;
		GRANT EXECUTE ON FUNCTION pg_rotate_logfile TO alice; CREATE VIEW rotation AS SELECT pg_rotate_logfile();
		CREATE OR REPLACE FUNCTION pg_catalog.initcap(text) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1';
		CREATE FUNCTION capitalize(text) RETURNS text LANGUAGE sql AS 'SELECT initcap($1)';
		CREATE FUNCTION try(sql text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE sql INTO result; RETURN result;` + handler + `
		CREATE FUNCTION try_view() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (TABLE rotation);` + handler + `
		CREATE FUNCTION try_inlined(note) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN capitalize('a');` + handler + `
		CREATE FUNCTION try_setting() RETURNS text LANGUAGE plpgsql AS $$ BEGIN SET LOCAL deadlock_timeout = 500; RETURN 'set';` + handler + `
		CREATE FUNCTION with_clause() RETURNS text SET deadlock_timeout = 500 RETURN 'set';
		CREATE FUNCTION try_clause() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN with_clause();` + handler + `
		CREATE FUNCTION try_reading() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('deadlock_timeout');` + handler + `
		CREATE FUNCTION try_as_owner() RETURNS text SECURITY DEFINER RETURN try_setting();
		CREATE FUNCTION try_number(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::int;` + handler})
	const readPage = "SELECT try('SELECT length(get_raw_' || 'page(''note'', 0))')"
	for _, step := range []struct{ role, sql, expected string }{
		{"alice", "SELECT try('SELECT init' || 'cap(''a'')')", refused},
		{"alice", "SELECT n.try_inlined FROM note n", refused},
		{"alice", "DO 'BEGIN PERFORM initcap(''a''); EXCEPTION/**/WHEN OTHERS THEN NULL; END'", refused},
		{"alice", "SELECT try('SELECT pg_rotate_' || 'logfile()')", refused},
		{"admin", "SELECT try_view()", refused},
		{"admin", "SELECT try_setting()", refused},
		{"admin", "SELECT try_clause()", refused},
		{"alice", "SELECT try_as_owner()", refused},
		{"admin", "SELECT try('SET LOCAL deadlock_' || 'timeout = 500')", refused},
		{"admin", "SELECT try('SELECT set_config(''deadlock_'' || ''timeout'', ''500'', true)')", refused},
		{"admin", readPage, refused},
		{"admin", "SET log_min_messages = panic", "42501..."},
		// These have the primary's result.
		{"alice", "SELECT try_setting()", "fallback"},
		{"admin", "SELECT try_reading()", "1s"},
		{"alice", readPage, "fallback"},
		{"admin", "SELECT try_number('a'), try('SELECT count(*) > 0 FROM pg_stat_activity'), try('SELECT 1 / 0')", "fallback|true|fallback"},
		{"admin", "SELECT try('SELECT set_config(''work_mem'', ''1MB'', true)')", "1MB"},
		{"alice", "SELECT try_view, try_number('1') FROM note AS n (try_view)", "1|1"},
	} {
		c.checkReplica(formatLogin(step.role), step.sql, step.expected)
	}
}

func TestSetClauseIsRefusedAndRoleDefaultsApply(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		const refused = "55000 function read_value is not replicated: a SET clause cannot state a freshness requirement; call set_config in its body instead"
		c := startCluster(t, clustertest.Options{
			Source: source, PrimarySettings: map[string]string{"slipstream.confirm_min_lsn": "off"}, StoreSettings: map[string]string{"slipstream.wait_timeout": "2s"},
			Fixture: `CREATE ROLE alice LOGIN PASSWORD 'secret'; ALTER ROLE alice SET slipstream.min_lsn = '0/1';
				CREATE FUNCTION read_value() RETURNS int PARALLEL SAFE SET slipstream.max_staleness = 0 RETURN 1`})
		alice := formatLogin("alice")
		c.checkReplica(alice, "SELECT read_value()", refused)
		c.exec("ALTER FUNCTION read_value RESET ALL")
		c.checkReplica(alice, "SELECT read_value(), current_setting('slipstream.min_lsn'); SHOW slipstream.confirm_min_lsn", "1|0/1|off")
		c.exec("ALTER FUNCTION read_value SET slipstream.max_stalenes = 0")
		c.checkReplica(alice, "SELECT read_value()", refused)
		c.checkSeedCount(1)
	})
}

func TestHandlerCannotHideADeniedCommand(t *testing.T) {
	t.Parallel()
	const handler, refused = " EXCEPTION WHEN OTHERS THEN RETURN 'fallback'; END $$;", "55000..."
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE admin LOGIN SUPERUSER PASSWORD 'secret'; CREATE ROLE bob;
		CREATE EXTENSION pg_trgm;
		CREATE FUNCTION run(sql text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; RETURN 'done'; END $$;
		CREATE FUNCTION try(sql text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; RETURN 'done';` + handler + `
		CREATE FUNCTION try_load() RETURNS text LANGUAGE plpgsql AS $$ BEGIN LOAD 'auto_explain'; RETURN 'done';` + handler + `
		CREATE FUNCTION try_role(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('role', $1, true);` + handler,
		StoreSettings: map[string]string{"session_preload_libraries": "auto_explain"}})
	admin, alice := formatLogin("admin"), formatLogin("alice")
	for _, sql := range []string{
		"SELECT try_load()", "SELECT try('CHECK' || 'POINT')", "SELECT try('COPY (SELECT) TO ''/dev/null''')",
		"SELECT try('SET LOCAL ROLE pg_' || 'write_all_data')", "SELECT try('SET LOCAL SESSION AUTHORIZATION bob')",
		"SELECT try('SET LOCAL auto_explain.log_' || 'analyze = on')", "SELECT try('SELECT set_config(''auto_explain.log_analyze'', ''on'', true)')",
		"SELECT run('DO ''BEGIN SET LOCAL deadlock_timeout = 5; EXCEP' || 'TION WHEN OTHERS THEN NULL; END''')",
		"DO 'BEGIN CHECKPOINT; EXCEPTION WHEN OTHERS THEN NULL; END'", "SELECT try('SHOW slipstream.max_staleness')",
		"COPY pg_authid TO STDOUT",
	} {
		c.checkReplica(admin, sql, refused)
	}
	c.checkBoth(admin, "SELECT try('SET LOCAL ROLE bob'), try('SET LOCAL app.role = 1'), try('SET LOCAL pg_trgm.similarity_threshold = 0.5')", "done|done|done")
	c.checkBoth(alice, "SELECT try_load(), try('SET LOCAL ROLE bob')", "fallback|fallback")
	// The primary lacks the locale too.
	c.checkBoth(alice, `SELECT try('SELECT ''a'' < ''b'' COLLATE "xx_YY"')`, "fallback")

	c.exec("GRANT admin TO alice") // From here on, admin can assume only the roles that it was granted.
	c.checkReplica(admin, "SELECT try('SET LOCAL RO' || 'LE bob')", refused)
	c.checkReplica(admin, "SELECT try_role('bob')", refused)
}

// The primary's locale is simulated by a copy of POSIX, because both servers run on this machine.
func TestHandlerCannotHideAMissingLocale(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, checkMissingLocale)
}

func checkMissingLocale(t *testing.T, source string) {
	const handler = " EXCEPTION WHEN OTHERS THEN RETURN 'fallback'; END $$;"
	c := startCluster(t, clustertest.Options{Source: source, Fixture: `
		CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE TABLE note (id int PRIMARY KEY, body text); GRANT SELECT ON note TO alice;
		INSERT INTO note VALUES (1, 'SELECT ''a'' < ''b'' COLLATE "xx_YY"');
		INSERT INTO pg_collation SELECT (jsonb_populate_record(c, '{"oid": 16000, "collname": "xx_YY"}')).* FROM pg_collation c WHERE collname = 'POSIX';
		CREATE FUNCTION try(sql text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; RETURN 'done';` + handler + `
		CREATE TABLE report (id int PRIMARY KEY, body text); GRANT SELECT ON report TO alice;
		INSERT INTO report VALUES (1, $$SELECT DISTINCT r FROM json_to_recordset('[{"a":"x"},{"a":"y"}]') r(a text COLLATE "xx_YY")$$),
			(2, $$EXECUTE echo('a' < 'b' COLLATE "xx_YY")$$), (3, $$EXECUTE echo('a' < 'b' COLLATE "C")$$);
		CREATE FUNCTION compare_inline(text) RETURNS boolean LANGUAGE sql AS $$ SELECT $1 < 'b' COLLATE "xx_YY" $$;
		CREATE FUNCTION try_collation() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'a' COLLATE "xx_YY";` + handler + `
		CREATE FUNCTION try_selectively(sql text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; RETURN 'done';
			EXCEPTION WHEN undefined_object THEN RETURN 'fallback'; END $$;
		CREATE FUNCTION try_order(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE format('TABLE note ORDER BY body COLLATE %I', $1); RETURN 'done';` + handler + `
		CREATE FUNCTION try_type(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::regtype;` + handler + `
		CREATE FUNCTION try_lookup(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::regcollation;` + handler + `
		CREATE FUNCTION try_number(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN ($1 COLLATE "C")::int;` + handler})
	alice := formatLogin("alice")
	for _, sql := range []string{
		"SELECT try(body) FROM note", "SELECT try_collation()", "SELECT try_selectively(body) FROM note", `SELECT try('SELECT ''a'' < ''b'' COLLATE "xx' || '_YY"')`,
		"SELECT try_order('xx' || '_YY')", "SELECT try('SELECT try_' || 'collation()')",
		`SELECT try('SELECT ''a'' < ''b'' COL' || 'LATE pg_catalog."xx' || '_YY"')`, "SELECT try('SELECT compare_' || 'inline(body) FROM note')",
		"SELECT try(body) FROM report WHERE id = 1", "PREPARE echo(boolean) AS SELECT $1; SELECT try(body) FROM report WHERE id = 2",
		`DO 'BEGIN PERFORM ''a'' COLLATE "xx_YY"; EXCEPTION WHEN undefined_object THEN NULL; END'`,
	} {
		c.checkReplica(alice, sql, `55000 the query can use a locale that the primary has and this replica lacks, such as "xx_YY"...`)
	}
	c.checkBoth(alice, "SELECT try_collation, try_number('a') FROM note AS n (try_collation)", "1|fallback")
	c.checkBoth(alice, "SELECT try('TABLE note'), try('SELECT 1 / 0'), try_type('int'), try('SELECT ''xx_YY''')", "done|fallback|integer|done")
	c.checkBoth(alice, `SELECT try_order('C'), try_lookup('"xx' || '_YY"'), try('SELECT 1 COLLATE "zz_ZZ"')`, `done|"xx_YY"|fallback`)
	c.checkBoth(alice, "PREPARE echo(boolean) AS SELECT $1; SELECT try(body) FROM report WHERE id = 3", "done")
	c.checkReplica(alice, `TABLE note ORDER BY body COLLATE "xx_YY"`, `22023 could not create locale "this replica lacks xx_YY"...`)

	c.exec(`INSERT INTO pg_collation SELECT (jsonb_populate_record(c, '{"oid": 16001, "collname": "xx_ZZ"}')).* FROM pg_collation c WHERE collname = 'POSIX';
		DO $$ BEGIN EXECUTE format('GRANT TEMPORARY ON DATABASE %I TO alice', current_database()); END $$`) // This describes the database again.
	c.waitForReplica(alice, "SELECT try_order('xx_ZZ')", "55000 the query can use a locale...")
	c.checkBoth(alice, "SELECT try_order('C')", "done")

	dump, err := exec.CommandContext(t.Context(), c.Installation.GetProgramPath("pg_dump"), "--data-only", c.Replicas[0].DSN()).CombinedOutput()
	if err != nil {
		t.Errorf("pg_dump failed: %v: %s", err, dump)
	}

	// No definition uses the locale's placeholder, also after a restart and the creation of an extension.
	c.restartReplica()
	c.exec("CREATE EXTENSION citext", `CREATE VIEW sorted AS SELECT id FROM note ORDER BY body COLLATE "xx_YY"; GRANT SELECT ON sorted TO alice`,
		`CREATE TABLE label (name text COLLATE "xx_YY" PRIMARY KEY); GRANT SELECT ON label TO alice; INSERT INTO label VALUES ('a')`,
		`CREATE INDEX ON note (body COLLATE "xx_YY")`, "INSERT INTO note VALUES (2, 'b')")
	c.exec(`ALTER TABLE note ADD CHECK (body > '' COLLATE "xx_YY"), ALTER body SET DEFAULT lower('A' COLLATE "xx_YY")`,
		`CREATE STATISTICS folded ON (lower(body COLLATE "xx_YY")) FROM note`, `CREATE DOMAIN local_text AS text COLLATE "xx_YY"`,
		"CREATE TABLE tag (id int PRIMARY KEY, name text); CREATE TABLE secret (LIKE tag INCLUDING ALL); CREATE TABLE title (LIKE tag INCLUDING ALL)",
		"GRANT SELECT ON tag, secret, title TO alice; INSERT INTO tag VALUES (1, 'a'); INSERT INTO secret TABLE tag; INSERT INTO title TABLE tag",
		`ALTER TABLE tag ADD folded text GENERATED ALWAYS AS (lower(name COLLATE "xx_YY")) STORED`, `ALTER TABLE title ALTER name TYPE text COLLATE "xx_YY"`,
		`ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON secret USING (name < 'b' COLLATE "xx_YY")`)
	c.checkBoth(alice, "SELECT count(*) FROM note", "2")
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the index is refused", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT EXISTS (SELECT FROM slipstream.object WHERE class = 'index' AND error LIKE '%xx_YY%does not exist%' AND definition ->> 'name' = 'note_body_idx')")
	})
	// A column can have the locale's name. The table is too large for a build by apply.
	c.exec(`ALTER TABLE report ADD "xx_YY" text`, "INSERT INTO report SELECT id, repeat('a', 1000) FROM generate_series(4, 3000) id",
		`CREATE INDEX report_text ON report (lower("xx_YY") COLLATE "C")`)
	var indexError string
	pgtest.WaitUntil(t, "the index is built or refused", func() bool {
		indexError = pgtest.QueryValue[string](t, store, "SELECT coalesce(min(error), '') FROM slipstream.object WHERE definition ->> 'name' = 'report_text'")
		return indexError != "" || pgtest.QueryValue[bool](t, store, "SELECT to_regclass('public.report_text') IS NOT NULL")
	})
	if indexError != "" {
		t.Errorf("index report_text is refused: %s", indexError)
	}
	c.exec(`ALTER TABLE note ADD title text COLLATE "xx_YY"`)
	for _, relation := range []string{"sorted", "label", "note", "tag", "secret", "title"} {
		if result := c.query(c.replicaDSN+alice, "TABLE "+relation); !strings.HasPrefix(result, "55000 ") || !strings.Contains(result, "xx_YY") {
			t.Errorf("a read of %s returned %q, expected 55000 with the locale's name", relation, result)
		}
	}
	c.checkSeedCount(0)
}
