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
		{"has_table_privilege('invoice', 'DELETE')", "ALTER TABLE invoice OWNER TO app", conflict},
	}
	fixture := `CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE alice; CREATE ROLE auditors; CREATE TABLE invoice (id int PRIMARY KEY);
		CREATE FUNCTION is_auditor(name) RETURNS boolean LANGUAGE sql AS $$SELECT pg_has_role($1, 'auditors', 'MEMBER')$$;
		CREATE FUNCTION can_write() RETURNS boolean LANGUAGE sql AS $$SELECT has_any_column_privilege(concat('in', 'voice'), 'INSERT, UPDATE')$$;`
	for index, step := range steps {
		fixture += fmt.Sprintf(`CREATE TABLE note_%d (id int PRIMARY KEY); INSERT INTO note_%[1]d VALUES (1); GRANT SELECT ON note_%[1]d TO app;
			ALTER TABLE note_%[1]d ENABLE ROW LEVEL SECURITY; CREATE POLICY checked ON note_%[1]d USING (%s);`, index, step.policy)
	}
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startCluster(t, clustertest.Options{Source: source, Fixture: fixture})
		for index, step := range steps {
			reader, err := pgconn.Connect(t.Context(), c.replicaDSN+formatLogin("app"))
			testsupport.RequireNoError(t, err)
			c.querySession(reader, "BEGIN; SELECT 1")
			c.exec(step.change)
			c.checkReplica("", "SELECT 1", "1")
			if actual := c.querySession(reader, fmt.Sprint("TABLE note_", index)); !matchResult(actual, step.expected) {
				t.Errorf("after %s: the policy %s gave %q, expected %q", step.change, step.policy, actual, step.expected)
			}
			testsupport.RequireNoError(t, reader.Close(t.Context()))
		}
	})
}
