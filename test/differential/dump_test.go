package differential

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

const dumpRefusal = "a schema dump of a replica would lack"

// runDump returns the output of pg_dump, or its error message. Its application_name does not reveal it.
func (e *episode) runDump(server *reader, arguments ...string) (output string, isSuccess bool) {
	config := server.config
	command := exec.CommandContext(e.Context(), e.cluster.Installation.GetProgramPath("pg_dump"), append(arguments,
		fmt.Sprintf("host=%s port=%d user=%s dbname=%s application_name=backup", config.Host, config.Port, config.User, config.Database))...)
	var messages strings.Builder
	command.Env, command.Stderr = append(os.Environ(), "PGPASSWORD="+config.Password), &messages
	dump, err := command.Output()
	if err != nil || messages.Len() > 0 {
		return messages.String(), false
	}
	return string(dump), true
}

// ownStatementPattern matches the comments and the random keys of a dump, and what Slipstream has installed on the primary.
var ownStatementPattern = regexp.MustCompile(`(?m)^(--|\\(un)?restrict ).*$|^(CREATE|ALTER) (EVENT TRIGGER|PUBLICATION) [^;]*slipstream[^;]*;`)

func listDumpLines(dump string) []string {
	return slices.DeleteFunc(strings.Split(ownStatementPattern.ReplaceAllString(dump, ""), "\n"), func(line string) bool { return line == "" })
}

// compareDumps returns the replica's error message, or checks that its dump equals the standby's.
func (e *episode) compareDumps(arguments ...string) (message string) {
	e.Helper()
	actual, isSuccess := e.runDump(e.newReader(e.cluster.Replicas[0].DSN(), "postgres"), arguments...)
	if !isSuccess {
		return actual
	}
	expected, isSuccess := e.runDump(e.newStandbyReader("postgres"), append(arguments, "--exclude-schema=slipstream")...)
	if expectedLines, actualLines := listDumpLines(expected), listDumpLines(actual); !isSuccess || !slices.Equal(expectedLines, actualLines) {
		e.Errorf("after %s\npg_dump %s: only the standby has %s\nonly the replica has %s", e.script[len(e.script)-1], arguments,
			findMissingLine(expectedLines, actualLines), findMissingLine(actualLines, expectedLines))
	}
	return ""
}

const dumpableSchemaSQL = `
	ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM role_1, role_2;
	CREATE EXTENSION citext; CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TYPE pair AS (first int, second text); CREATE DOMAIN label AS text;
	CREATE TABLE customer (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email citext NOT NULL UNIQUE, state state DEFAULT 'open', pair pair,
		doubled int GENERATED ALWAYS AS (id * 2) STORED, label label COLLATE "C");
	CREATE TABLE sales.invoice (id serial PRIMARY KEY, customer_id int REFERENCES customer ON DELETE CASCADE, code text, UNIQUE (code) DEFERRABLE);
	CREATE UNIQUE INDEX ON sales.invoice (lower(code)) WHERE id > 0; CREATE TABLE plain (id int PRIMARY KEY);
	CREATE VIEW opened WITH (security_barrier) AS SELECT * FROM customer WHERE state = 'open';
	CREATE FUNCTION react() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
	CREATE FUNCTION get_one() RETURNS int LANGUAGE sql IMMUTABLE RETURN 1;
	COMMENT ON TABLE customer IS 'A customer'; COMMENT ON COLUMN customer.email IS 'An address';
	ALTER TABLE customer OWNER TO role_1, ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON customer TO role_2 USING (id = 1);
	GRANT SELECT, UPDATE (email) ON customer TO role_2;
	INSERT INTO customer (email) VALUES ('a@x'), ('b@x'); INSERT INTO sales.invoice (customer_id) VALUES (1), (2); INSERT INTO plain VALUES (1)`

func TestSchemaDumpEqualsTheStandbysOrIsRefused(t *testing.T) {
	t.Parallel()
	e := startEpisode(t, "", 0)
	e.execSince(14, dumpableSchemaSQL)
	e.addRelay()
	e.addReplica()
	expectEqual := func(arguments ...string) {
		t.Helper()
		if message := e.compareDumps(arguments...); message != "" {
			t.Errorf("after %s\npg_dump %s failed: %s", e.script[len(e.script)-1], arguments, message)
		}
	}
	expectRefusal := func(reason string, arguments ...string) {
		t.Helper()
		if message := e.compareDumps(arguments...); !strings.Contains(message, dumpRefusal) || !strings.Contains(message, reason) {
			t.Errorf("after %s, pg_dump %s gave %q, expected a refusal with %q", e.script[len(e.script)-1], arguments, message, reason)
		}
	}
	expectEqual("--schema-only", "--quote-all-identifiers")
	expectEqual("--create") // An archive has the same definition of the database.
	// Each change makes a dump of the table plain incomplete.
	for _, step := range []struct{ change, undo, reason string }{
		{"CREATE TRIGGER audit BEFORE INSERT ON plain FOR EACH ROW EXECUTE FUNCTION react()", "DROP TRIGGER audit ON plain", "trigger"},
		{"ALTER TABLE plain ADD CONSTRAINT positive CHECK (id > 0)", "ALTER TABLE plain DROP CONSTRAINT positive", "positive"},
		{"ALTER TABLE plain ADD CONSTRAINT single EXCLUDE (id WITH =)", "ALTER TABLE plain DROP CONSTRAINT single", "single"},
		{"ALTER TABLE plain ALTER id SET DEFAULT get_one()", "ALTER TABLE plain ALTER id DROP DEFAULT", "default"},
		{"ALTER TABLE plain SET (fillfactor = 50)", "ALTER TABLE plain RESET (fillfactor)", "storage parameters"},
		{"CREATE RULE keep AS ON DELETE TO plain DO INSTEAD NOTHING", "DROP RULE keep ON plain", "rule keep"},
		{"COMMENT ON CONSTRAINT plain_pkey ON plain IS 'The key'", "COMMENT ON CONSTRAINT plain_pkey ON plain IS NULL", "comment"},
		{"ALTER INDEX plain_pkey DEPENDS ON EXTENSION citext", "ALTER INDEX plain_pkey NO DEPENDS ON EXTENSION citext", "DEPENDS ON"},
		{"ALTER EXTENSION citext ADD TABLE plain", "ALTER EXTENSION citext DROP TABLE plain", "membership"},
	} {
		e.execSince(14, step.change)
		e.waitForServers()
		expectRefusal(step.reason)
		expectRefusal(step.reason, "--schema-only", "--no-acl", "--table=plain")
		if step.reason == "trigger" {
			expectEqual("--data-only")
			expectEqual("--schema-only", "--table=customer")
		}
		e.execSince(14, step.undo)
	}
	// These belong to no table.
	for _, step := range []struct{ change, undo, reason string }{
		{"COMMENT ON FUNCTION get_one IS 'One'", "COMMENT ON FUNCTION get_one IS NULL", "comment on function"},
		{"ALTER DOMAIN label SET DEFAULT 'none'", "ALTER DOMAIN label DROP DEFAULT", "default of type"},
		{"CREATE PUBLICATION exported FOR TABLE plain", "DROP PUBLICATION exported", "publication exported"},
		{"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO role_1", "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM role_1", "default acl"},
		{"CREATE TYPE secret AS ENUM (); REVOKE USAGE ON TYPE secret FROM PUBLIC", "DROP TYPE secret", "privileges on type"},
		{"ALTER FUNCTION get_one DEPENDS ON EXTENSION citext", "ALTER FUNCTION get_one NO DEPENDS ON EXTENSION citext", "DEPENDS ON"},
		{"CREATE EXTENSION hstore; COMMENT ON EXTENSION hstore IS 'Pairs'", "DROP EXTENSION hstore", "comment on extension"},
		{"CREATE EXTENSION hstore; REVOKE EXECUTE ON FUNCTION akeys FROM PUBLIC", "DROP EXTENSION hstore", "privileges on function"},
		{"GRANT EXECUTE ON FUNCTION pg_ls_dir(text) TO role_1", "REVOKE EXECUTE ON FUNCTION pg_ls_dir(text) FROM role_1", "pg_ls_dir"},
	} {
		e.execSince(14, step.change)
		e.waitForServers()
		expectRefusal(step.reason)
		expectEqual("--table=plain", "--table=customer")
		if step.reason == "comment on function" { // pg_dump sends the same query for the patterns of all these options.
			expectRefusal(step.reason, "--exclude-table=customer")
			expectRefusal(step.reason, "--schema=public", "--exclude-table-data=public.*")
		}
		e.execSince(14, step.undo)
	}
	e.execSince(14, "CREATE SCHEMA vacant")
	e.waitForServers()
	expectEqual("--schema=vacant")
	e.execSince(14, "COMMENT ON SCHEMA vacant IS 'It has no object'")
	e.waitForServers()
	expectRefusal("comment on schema", "--schema=vacant")
	expectRefusal("comment on schema", "--schema=vacant", "--schema=sales", "--exclude-table=sales.*")
	expectEqual("--data-only")
	e.execSince(14, "DROP SCHEMA vacant")
	e.execSince(14, fmt.Sprintf(`ALTER DATABASE %[1]s SET search_path = public, "it's"; ALTER ROLE role_1 IN DATABASE %[1]s SET work_mem = '5MB';
		COMMENT ON DATABASE %[1]s IS 'Sales'; ALTER DATABASE %[1]s CONNECTION LIMIT 90;
		REVOKE CONNECT ON DATABASE %[1]s FROM PUBLIC; GRANT CONNECT, CREATE ON DATABASE %[1]s TO role_1, role_2;
		CREATE EXTENSION pg_buffercache`, e.writer.Config().Database)) // Its script changes privileges.
	e.waitForServers()
	expectEqual("--create")

	// A dump of data has the rows of no materialized view, foreign table or unlogged table.
	e.execSince(14, `CREATE MATERIALIZED VIEW archive.summary AS SELECT count(*) FROM customer;
		CREATE UNLOGGED TABLE archive.cache (id int PRIMARY KEY); INSERT INTO archive.cache VALUES (1);
		CREATE FOREIGN DATA WRAPPER files; CREATE SERVER remote FOREIGN DATA WRAPPER files; CREATE FOREIGN TABLE archive.import (id int) SERVER remote`)
	e.waitForServers()
	expectEqual("--data-only")
	if message, isSuccess := e.runDump(e.newReader(e.cluster.Replicas[0].DSN(), "postgres"), "--data-only", "--format=custom"); !isSuccess {
		t.Errorf("a dump of data into an archive failed: %s", message)
	}
	if message := e.compareDumps("--schema-only", "--schema=archive"); !strings.Contains(message, dumpRefusal) {
		t.Errorf("a dump of a materialized view gave %q", message)
	}

	// An archive has the definition of the database, but one of data does not need the primary for it.
	e.execSince(14, "ALTER ROLE postgres SET slipstream.max_staleness = '1h'")
	e.waitForServers()
	e.cluster.Primary.Kill()
	replica := e.newReader(e.cluster.Replicas[0].DSN(), "postgres")
	if message, isSuccess := e.runDump(replica, "--data-only", "--format=custom", "--table=plain"); !isSuccess {
		t.Errorf("a dump of data without the primary failed: %s", message)
	}
	if message, isSuccess := e.runDump(replica, "--table=plain"); isSuccess || !strings.Contains(message, "the primary does not answer") {
		t.Errorf("a schema dump without the primary gave %q", message)
	}
}

func TestCatalogsThatWouldDifferAreRefused(t *testing.T) {
	t.Parallel()
	e := startEpisode(t, "", 0)
	e.execSince(14, dumpableSchemaSQL+"; ALTER ROLE role_1 CREATEDB; ALTER ROLE role_1 SET work_mem = '5MB'")
	e.addRelay()
	e.addReplica()
	standby, replica := e.newStandbyReader("postgres"), e.newReader(e.cluster.Replicas[0].DSN(), "postgres")
	defer standby.close()
	defer replica.close()
	check := func(sql string, expectsRefusal bool) {
		t.Helper()
		expected, actual := standby.runQueryWithRetries(t.Context(), sql), replica.runQueryWithRetries(t.Context(), sql)
		isRefused := pgtest.GetSQLState(actual.err) == refusalSQLState
		if expected.err != nil || isRefused != expectsRefusal || !isRefused && (actual.err != nil || !slices.Equal(expected.lines, actual.lines)) {
			t.Errorf("%s: the standby gave %v, the replica %v; expected a refusal: %t", sql, expected, actual, expectsRefusal)
		}
	}
	check("SELECT rolname, rolcreatedb, rolconfig FROM pg_roles WHERE rolname ~ '^role'", false)
	check("SELECT rolname, rolcanlogin, rolpassword FROM pg_authid WHERE rolname ~ '^role'", false)
	check(`SELECT usename, usecreatedb, query_to_xml('SELECT count(client_port) > 0 FROM pg_stat_activity', true, true, '')
		FROM pg_shadow WHERE usename = 'role_1' AND 'pg_authid' <> ''`, false)
	e.execSince(14, "CREATE VIEW creators AS SELECT rolname FROM pg_authid WHERE rolcreatedb")
	e.waitForServers()
	for _, sql := range []string{
		"SELECT setconfig FROM pg_db_role_setting", "TABLE pg_authid", "SELECT a::text FROM pg_authid a", "TABLE creators",
		"SELECT query_to_xml('SELECT rolcreatedb FROM pg_auth' || 'id', true, true, '')",
		"DO $$ BEGIN PERFORM FROM pg_db_role_setting; EXCEPTION WHEN OTHERS THEN END $$",
	} {
		check(sql, true)
	}

	const triggersSQL = "SELECT trigger_name FROM information_schema.triggers WHERE trigger_schema = 'public'"
	check("PREPARE triggers AS "+triggersSQL+"; EXECUTE triggers", false)
	for _, step := range []struct {
		sql        string
		hasTrigger bool
	}{
		{"CREATE TRIGGER audit BEFORE INSERT ON plain FOR EACH ROW EXECUTE FUNCTION react()", true},
		{"DROP TRIGGER audit ON plain", false},
		{"CREATE TRIGGER redirect INSTEAD OF INSERT ON opened FOR EACH ROW EXECUTE FUNCTION react()", true},
		{"DROP VIEW opened", false},
		{"CREATE TRIGGER audit BEFORE INSERT ON customer FOR EACH ROW EXECUTE FUNCTION react()", true},
		{"DROP FUNCTION react CASCADE", false},
	} {
		e.execSince(14, step.sql)
		e.waitForServers()
		check(triggersSQL, step.hasTrigger)
		check("EXECUTE triggers", step.hasTrigger)
	}
}
