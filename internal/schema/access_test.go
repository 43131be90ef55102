package schema

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

func TestPasswordThatBecomesUnreadableIsRemoved(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE alice LOGIN PASSWORD 'one'")
	payload := fmt.Sprintf(`{"version": 1, "xid": "1", "snapshot": "1:1:", "entries": [{"mode": "patch", "class": "role", "oid": %d, "definition": {"passwordUnreadable": true}}]}`,
		pgtest.QueryValue[uint32](t, p.primary, "SELECT 'alice'::regrole::oid"))
	p.exec("INSERT INTO slipstream.schema_change VALUES (0, " + sqltext.QuoteLiteral(payload) + "); DELETE FROM slipstream.schema_change")
	p.must(p.replayLog())
	if pgtest.QueryValue[bool](t, p.store, "SELECT rolpassword IS NOT NULL FROM pg_authid WHERE rolname = 'alice'") {
		t.Error("the store keeps a password whose changes it can no longer learn")
	}
}

func TestRolesFollowThePrimary(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE staff; CREATE ROLE alice LOGIN PASSWORD 'one' IN ROLE staff, pg_execute_server_program, pg_monitor;
		CREATE ROLE bob LOGIN CREATEROLE REPLICATION; CREATE ROLE slipstream_store LOGIN;
		CREATE TABLE t (who name PRIMARY KEY); INSERT INTO t VALUES ('alice'), ('bob'); GRANT SELECT ON t TO staff;
		ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (who = current_user)`)
	const roles = `SELECT ROW(rolname, rolcanlogin, rolpassword, rolvaliduntil, rolconnlimit)::text FROM pg_authid WHERE rolname !~ '^(pg_|slipstream_)'`
	checkLogin := func(user, reason string) {
		t.Helper()
		if _, err := p.connect(p.storeServer.DSN(pgtest.Database), user); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("login of %s: %v, expected an error with %q", user, err, reason)
		}
	}
	p.checkSameResult(roles)
	alice := p.openStore("alice")
	if rows := p.queryLines(alice, "SELECT who::text FROM t"); !slices.Equal(rows, []string{"alice"}) {
		t.Errorf("alice reads %q, expected her own row", rows)
	}
	privileged := p.queryLines(p.reader, `SELECT rolname::text FROM pg_authid WHERE rolname !~ '^pg_'
		AND (rolsuper OR rolreplication OR rolcreaterole OR slipstream.has_store_role(oid, 'pg_execute_server_program'::regrole, 'MEMBER'))`)
	if !slices.Equal(privileged, []string{"slipstream_store"}) {
		t.Errorf("privileged roles %q, expected only the store's superuser", privileged)
	}

	p.run(`REVOKE staff FROM alice; GRANT alice TO staff; ALTER ROLE alice PASSWORD 'two' VALID UNTIL '2100-01-01' CONNECTION LIMIT 9; ALTER ROLE bob NOLOGIN`)
	p.checkSameResult(roles)
	checkError(t, alice, "TABLE t", "permission denied")
	checkLogin("bob", "not permitted to log in")

	p.run(`ALTER DATABASE postgres SET search_path = "a b", public; ALTER DATABASE postgres SET work_mem = '5MB'; ALTER ROLE alice SET work_mem = '6MB';
		ALTER ROLE alice IN DATABASE postgres SET slipstream.max_staleness = '7s'; ALTER ROLE alice SET log_statement = 'all'`)
	const settings = `SELECT concat_ws('|', current_setting('search_path'), current_setting('work_mem'),
		current_setting('slipstream_session.max_staleness', true), current_setting('log_statement'))`
	for user, expected := range map[string]string{"alice": `"a b", public|6MB|7s|none`, "slipstream_store": `"$user", public|4MB|none`} {
		if actual := pgtest.QueryValue[string](t, p.openStore(user), settings); actual != expected {
			t.Errorf("settings of %s are %s, expected %s", user, actual, expected)
		}
	}

	p.run(`ALTER ROLE alice RENAME TO swap; ALTER ROLE bob RENAME TO alice; ALTER ROLE swap RENAME TO bob; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC`)
	p.checkSameResult(roles)
	checkLogin("bob", "permission denied for database")
	p.openStore("postgres")

	p.run(`DROP ROLE bob`)
	checkLogin("bob", "does not exist")
	p.checkSameResult(roles)

	// Each login option changes by itself, and the privileges through a superuser's proxy remain.
	p.run(`CREATE ROLE admin SUPERUSER; CREATE ROLE carol IN ROLE admin, staff; CREATE ROLE dave IN ROLE staff; CREATE ROLE erin IN ROLE staff, dave;
		GRANT CONNECT ON DATABASE postgres TO staff; CREATE TABLE granted (id int PRIMARY KEY); CREATE TABLE withheld (id int PRIMARY KEY);
		GRANT SELECT ON granted TO admin`)
	for _, option := range []string{"LOGIN", "PASSWORD 'three'", "VALID UNTIL '2100-01-01'", "CONNECTION LIMIT 9", "PASSWORD NULL"} {
		p.run("ALTER ROLE carol " + option)
		p.checkSameResult(roles)
		carol := p.openStore("carol")
		pgtest.Exec(t, carol, "TABLE granted; TABLE t")
		checkError(t, carol, "TABLE withheld", "permission denied")
	}

	// A role on which an object of the store depends does not keep the others of its change from being dropped.
	pgtest.Exec(t, p.store, "GRANT SELECT ON public.withheld TO dave")
	oids := pgtest.QueryValue[string](t, p.store, "SELECT '{carol,dave,erin}'::regrole[]::oid[]::text")
	p.run("DROP ROLE carol, dave, erin")
	p.checkSameResult(roles)
	if remaining := p.queryLines(p.store, "SELECT rolname::text FROM pg_roles WHERE oid = ANY ("+sqltext.QuoteLiteral(oids)+")"); len(remaining) != 1 {
		t.Errorf("the store keeps %q, expected only the placeholder of dave", remaining)
	}
}

func TestUnreadablePasswordsAreReported(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE ROLE managed LOGIN PASSWORD 'secret'")
	p.exec(`GRANT USAGE ON SCHEMA slipstream TO managed; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA slipstream TO managed`)
	source, err := p.connect(p.primaryServer.TCPDSN(), "managed")
	p.must(err)
	p.seed(source)
	problems, err := tablestate.ListProblems(t.Context(), p.store)
	if p.must(err); !strings.Contains(strings.Join(problems, "\n"), "role managed: its password is unknown") {
		t.Errorf("problems %q do not explain the missing password", problems)
	}
}

// The function fails in the store superuser's sessions, so any evaluation by seed or apply fails the test.
func TestApplyRunsNoUserCode(t *testing.T) {
	t.Parallel()
	const objects = `
		CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
			'BEGIN IF session_user = ''slipstream_store'' THEN RAISE query_canceled; END IF; RETURN $1; END';
		CREATE OPERATOR !! (FUNCTION = f, RIGHTARG = int);
		CREATE DOMAIN d AS int CHECK (f(VALUE) > 0) DEFAULT f(1);
		CREATE TABLE t (id int PRIMARY KEY CHECK (f(id) > 0), a d[] DEFAULT '{1}', b int DEFAULT f(1)); INSERT INTO t VALUES (1);
		CREATE INDEX ON t (f(id)); CREATE INDEX ON t (id) WHERE id > !! 1; CREATE STATISTICS s ON (f(id)) FROM t;
		ALTER TABLE t ADD c int DEFAULT f(2); CREATE VIEW v AS SELECT f(1), '{1}'::d[]; CREATE POLICY p ON t USING (f(1) = 1);
		CREATE TABLE g (id int PRIMARY KEY, a int GENERATED ALWAYS AS (f(1)) STORED); CREATE TABLE p (id int) PARTITION BY LIST ((id + f(1)));
		CREATE TABLE h (id int PRIMARY KEY); ALTER TABLE h ADD a int GENERATED ALWAYS AS (f(1)) STORED;
		INSERT INTO t VALUES (2);`
	p := startPair(t, "CREATE SCHEMA seeded; SET search_path = seeded;"+objects+"RESET search_path")
	p.run(objects)
	pgtest.Exec(t, p.store, "ANALYZE")
	for _, name := range []string{"seeded.t", "t", "seeded.v", "v"} {
		p.checkSameResult("SELECT r::text FROM " + name + " r")
	}
	owned := p.queryLines(p.reader, `SELECT name::text FROM (SELECT relname, relnamespace, relowner FROM pg_class
		UNION ALL SELECT proname, pronamespace, proowner FROM pg_proc) o(name, schema, owner)
		WHERE schema::regnamespace::text IN ('public', 'seeded') AND owner = 'slipstream_store'::regrole`)
	if len(owned) > 0 {
		t.Errorf("the store's superuser owns %q", owned)
	}
}
