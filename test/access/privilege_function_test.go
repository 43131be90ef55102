package access

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestPrivilegeFunctionsShowNoLaterChange(t *testing.T) {
	t.Parallel()
	const conflict = "40001..."
	steps := []struct{ policy, change, expected string }{
		{"has_table_privilege('invoice', 'SELECT')", "GRANT SELECT ON invoice TO app", conflict},
		{"has_table_privilege('invoice', 'SELECT')", "REVOKE SELECT ON invoice FROM app", conflict},
		{"has_column_privilege('invoice', 'id', 'UPDATE')", "GRANT UPDATE (id) ON invoice TO app", conflict},
		{"has_table_privilege('alice', 'invoice', 'DELETE')", "GRANT DELETE ON invoice TO alice", conflict},
		{"has_schema_privilege('public', 'CREATE')", "GRANT CREATE ON SCHEMA public TO app", conflict},
		{"pg_has_role(lower('ALICE'), 'auditors', 'MEMBER')", "GRANT auditors TO alice", conflict},
		{"is_auditor('alice')", "REVOKE auditors FROM alice", conflict},
		{"has_table_privilege('alice', 'invoice', 'SELECT')", "GRANT pg_read_all_data TO alice", conflict},
		{"NOT pg_has_role('auditors', 'MEMBER') AND NOT pg_has_role(current_user, 'auditors', 'MEMBER')", "GRANT auditors TO alice", "1"},
		{"can_write() AND has_column_privilege('invoice', 'id', 'UPDATE')", "GRANT INSERT ON invoice TO alice", "1"},
		{"is_auditor('alice')", "GRANT TRUNCATE ON invoice TO app", "1"},
		{"has_table_privilege('invoice', 'TRUNCATE')", "GRANT ALL ON other TO app, PUBLIC", "1"},
		{"has_table_privilege('invoice'::regclass, 'TRUNCATE')", "REVOKE ALL ON other FROM app, PUBLIC", "1"},
		{"has_table_privilege(current_user, 'public.invoice', 'TRUNCATE')", "GRANT TRIGGER ON invoice TO app", "1"},
		{"has_table_privilege('alice', 'invoice', 'DELETE')", "REVOKE ALL ON invoice FROM bob; GRANT DELETE ON other TO alice", "1"},
		{"has_schema_privilege('public', 'USAGE')", "GRANT SELECT ON other TO app; GRANT ALL ON SCHEMA archive TO PUBLIC", "1"},
		{"can_read_invoice()", "GRANT DELETE ON other TO app; REVOKE SELECT ON other FROM app; REVOKE ALL ON FUNCTION is_auditor FROM PUBLIC", "1"},
		{"can_write()", "GRANT ALL ON FUNCTION is_auditor TO PUBLIC; GRANT CREATE ON DATABASE freight TO app; GRANT SELECT ON other TO app", "1"},
		{"pg_has_role('alice', 'auditors', 'MEMBER')", "GRANT auditors TO bob", "1"},
		{"can_write()", "GRANT INSERT ON other TO app", conflict},
		{"can_read_invoice()", "GRANT SELECT (id) ON invoice TO app", conflict},
		{"has_table_privilege('invoice'::regclass, 'REFERENCES')", "GRANT REFERENCES ON invoice TO PUBLIC", conflict},
		{`has_table_privilege('"Übung 1"', 'SELECT')`, `GRANT SELECT ON "Übung 1" TO app`, conflict},
		{`has_table_privilege('public."1"', 'SELECT')`, `GRANT SELECT ON "1" TO app`, conflict},
		{"has_table_privilege('alice', 'other', 'TRIGGER')", "GRANT TRIGGER ON other TO auditors", conflict},
		{"has_table_privilege('public', 'other', 'UPDATE')", "GRANT UPDATE ON other TO PUBLIC", conflict},
		{"has_table_privilege('hidden.entry', 'SELECT')", "GRANT USAGE ON SCHEMA hidden TO app", conflict},
		{"has_function_privilege('is_auditor(name)', 'EXECUTE')", "REVOKE ALL ON FUNCTION is_auditor FROM PUBLIC", conflict},
		{"has_function_privilege('is_auditor'::regproc, 'EXECUTE')", "GRANT ALL ON FUNCTION is_auditor TO app", conflict},
		{"has_database_privilege(current_database(), 'TEMP')", "REVOKE TEMPORARY ON DATABASE freight FROM PUBLIC", conflict},
		{"has_table_privilege('invoice', 'DELETE')", "ALTER TABLE invoice OWNER TO app", conflict},
	}
	fixture := `CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE alice; CREATE ROLE auditors; CREATE TABLE invoice (id int PRIMARY KEY);
		CREATE ROLE bob; GRANT DELETE ON invoice TO bob; CREATE SCHEMA archive; CREATE SCHEMA hidden; CREATE TABLE hidden.entry (LIKE invoice INCLUDING ALL);
		CREATE TABLE other (LIKE invoice INCLUDING ALL); CREATE TABLE "Übung 1" (LIKE invoice INCLUDING ALL); CREATE TABLE "1" (LIKE invoice INCLUDING ALL);
		CREATE FUNCTION can_read_invoice() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN RETURN NOT has_any_column_privilege('public.invoice'::regclass, 'SELECT'); END$$;
		CREATE FUNCTION is_auditor(name) RETURNS boolean LANGUAGE sql AS $$SELECT pg_has_role($1, 'auditors', 'MEMBER')$$;
		CREATE FUNCTION can_write() RETURNS boolean LANGUAGE sql AS $$SELECT has_any_column_privilege(concat('in', 'voice'), 'INSERT, UPDATE')$$;`
	for index, step := range steps {
		fixture += fmt.Sprintf(`CREATE TABLE note_%d (id int PRIMARY KEY); INSERT INTO note_%[1]d VALUES (1); GRANT SELECT ON note_%[1]d TO app;
			ALTER TABLE note_%[1]d ENABLE ROW LEVEL SECURITY; CREATE POLICY checked ON note_%[1]d USING (%s);`, index, step.policy)
	}
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startCluster(t, clustertest.Options{Source: source, Fixture: fixture})
		for index, step := range steps {
			c.checkAfterChange("", "", step.change, fmt.Sprint("TABLE note_", index), step.expected)
		}
	})
}

func TestPrivilegeCallsOfAQueryShowNoLaterChange(t *testing.T) {
	t.Parallel()
	const conflict = "40001..."
	c := startCluster(t, clustertest.Options{Fixture: `CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE alice; CREATE ROLE bob; CREATE ROLE auditors;
		CREATE TABLE invoice (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE owned (id int PRIMARY KEY); ALTER TABLE owned OWNER TO app`})
	for _, step := range []struct{ start, change, query, expected string }{
		{"", "GRANT SELECT ON other TO PUBLIC", "SELECT has_table_privilege('invoice', 'SELECT'), has_schema_privilege('public', 'USAGE')", "f|t"},
		{"", "GRANT SELECT ON owned TO bob", "SELECT has_table_privilege('owned', 'SELECT')", "t"},
		{"", "GRANT SELECT ON invoice TO bob", "SELECT has_table_privilege('alice', 'invoice', 'SELECT')", "f"},
		{"", "GRANT auditors TO bob", "SELECT pg_has_role('alice', 'auditors', 'MEMBER')", "f"},
		{"", "GRANT SELECT ON invoice TO alice", "SELECT has_table_privilege('alice', 'invoice', 'SELECT')", conflict},
		{"", "GRANT auditors TO alice", "SELECT pg_has_role('alice', 'auditors', 'MEMBER')", conflict},
		{"", "GRANT UPDATE ON invoice TO alice", "SELECT count(*) FROM pg_roles WHERE has_table_privilege(oid, 'invoice', 'UPDATE')", conflict},
		{"", "GRANT TRIGGER ON invoice TO app", "DO $$BEGIN EXECUTE 'SELECT has_table_privilege(' || quote_literal('in' || 'voice') || ', ''TRIGGER'')'; END$$", conflict},
		{"PREPARE asked (text) AS SELECT has_table_privilege('alice', $1, 'DELETE')", "GRANT DELETE ON invoice TO alice", "EXECUTE asked ('invoice')", conflict},
		{"DECLARE asked CURSOR FOR SELECT has_table_privilege('invoice', 'INSERT')", "GRANT INSERT ON invoice TO app", "FETCH asked", conflict},
	} {
		c.checkAfterChange("", step.start, step.change, step.query, step.expected)
	}
}

func TestIndirectPrivilegeChecksShowNoLaterChange(t *testing.T) {
	t.Parallel()
	const conflict = "40001..."
	steps := []struct{ policy, start, change, expected string }{
		{"has_table_privilege(session_user, 'flag', 'SELECT')", "SET ROLE staff", "GRANT SELECT ON flag TO app", conflict},
		{"can_update_flag()", "SET ROLE staff", "GRANT UPDATE ON flag TO app", conflict},
		{"NOT has_table_privilege(current_user, 'flag', 'DELETE')", "SET ROLE staff", "GRANT DELETE ON flag TO alice", "1"},
		{"EXISTS (SELECT FROM information_schema.tables WHERE table_name = 'other')", "", "GRANT SELECT ON other TO app", conflict},
		{"has_type_privilege('token', 'USAGE')", "", "GRANT USAGE ON TYPE token TO app", conflict},
		{"has_type_privilege('token', 'USAGE')", "", "GRANT INSERT ON other TO app", "1"},
		{"has_tables()", "", "GRANT UPDATE ON other TO app", "1"},
		{"EXISTS (SELECT FROM information_schema.tables)", "", "REVOKE USAGE ON TYPE token FROM app", "1"},
		{"EXISTS (SELECT FROM information_schema.domains WHERE domain_name = 'token')", "", "GRANT USAGE ON TYPE token TO app", conflict},
		{"pg_has_role(current_user::text, 'staff', 'MEMBER') AND is_staff()", "", "GRANT staff TO alice", "1"},
	}
	fixture := `CREATE ROLE staff; CREATE ROLE alice; CREATE ROLE app LOGIN PASSWORD 'secret' IN ROLE staff; CREATE DOMAIN token AS int; REVOKE USAGE ON TYPE token FROM PUBLIC;
		CREATE TABLE flag (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY);
		CREATE FUNCTION has_tables() RETURNS boolean LANGUAGE sql AS $$SELECT count(*) > 0 FROM pg_tables WHERE schemaname <> 'information_schema' -- no has_table_privilege$$;
		CREATE FUNCTION is_staff() RETURNS boolean LANGUAGE sql AS $$SELECT pg_has_role(current_user::text, 'staff', 'MEMBER')$$;
		CREATE FUNCTION can_update_flag() RETURNS boolean LANGUAGE sql AS $$SELECT has_table_privilege(session_user, 'flag', 'UPDATE')$$;`
	for index, step := range steps {
		fixture += fmt.Sprintf(`CREATE TABLE note_%d (id int PRIMARY KEY); INSERT INTO note_%[1]d VALUES (1); GRANT SELECT ON note_%[1]d TO PUBLIC;
			ALTER TABLE note_%[1]d ENABLE ROW LEVEL SECURITY; CREATE POLICY checked ON note_%[1]d USING (%s);`, index, step.policy)
	}
	c := startCluster(t, clustertest.Options{Fixture: fixture})
	for index, step := range steps {
		c.checkAfterChange(step.start, "", step.change, fmt.Sprint("TABLE note_", index), step.expected)
	}
}

func (c *testCluster) checkAfterChange(sessionSQL, startSQL, change, query, expected string) {
	c.t.Helper()
	if actual := c.queryAfterChange(sessionSQL, startSQL, change, query); !matchResult(actual, expected) {
		c.t.Errorf("after %s: %s gave %q, expected %q", change, query, actual, expected)
	}
}

// queryAfterChange runs query as the role app, in a transaction that precedes change. sessionSQL precedes that transaction, and startSQL is in it.
func (c *testCluster) queryAfterChange(sessionSQL, startSQL, change, query string) string {
	c.t.Helper()
	reader, err := pgconn.Connect(c.t.Context(), c.replicaDSN+formatLogin("app"))
	testsupport.RequireNoError(c.t, err)
	defer reader.Close(c.t.Context())
	if actual := c.querySession(reader, sessionSQL) + c.querySession(reader, "BEGIN; SELECT 1;"+startSQL); actual != "1" {
		c.t.Fatalf("%s; %s: %s", sessionSQL, startSQL, actual)
	}
	c.exec(change)
	c.checkReplica("", "SELECT 1", "1")
	return c.querySession(reader, query)
}
