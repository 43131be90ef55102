package access

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestOlderSnapshotsCannotUseAdditions(t *testing.T) {
	t.Parallel()
	fixture := `CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE staff; CREATE ROLE author; CREATE SCHEMA closed; CREATE SCHEMA tenant;
		GRANT USAGE ON SCHEMA tenant TO PUBLIC; CREATE TYPE mood AS ENUM ('glad'); CREATE DOMAIN amount AS int;`
	for _, table := range []string{"open", "tenant.open", "closed.open", "secured", "a", "b", "c", "d", "e", "f", "g", "h", "i", "tenant.f", "tenant.note"} {
		fixture += "CREATE TABLE " + table + " (id int PRIMARY KEY); INSERT INTO " + table + " VALUES (1);"
	}
	c := startCluster(t, clustertest.Options{Fixture: fixture + `
		GRANT SELECT ON open, tenant.open, closed.open, secured TO alice; GRANT SELECT ON f TO staff; ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
		CREATE ROLE bob LOGIN PASSWORD 'secret' IN ROLE pg_write_all_data; DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO bob', current_database()); END $$;
		CREATE VIEW report AS TABLE e; ALTER VIEW report OWNER TO author; GRANT SELECT ON report TO alice; CREATE FUNCTION price(numeric) RETURNS int RETURN 1;
		CREATE FUNCTION use_schema(name text) RETURNS text RETURN set_config('search_path', name, false)`})
	alice := formatLogin("alice")
	const conflict = "40001..."
	for _, step := range []struct{ change, login, query, expected string }{
		{"GRANT SELECT ON a TO alice", alice, "TABLE a", conflict},
		{"GRANT SELECT ON a TO PUBLIC", alice, "TABLE a", "1"},
		{"GRANT SELECT ON b TO alice", alice, "TABLE open", "1"},
		{"GRANT SELECT ON b TO staff", "", "TABLE b; SELECT pg_get_viewdef('report') <> ''", "1|t"},
		{"GRANT SELECT ON g TO staff", "", "SET LOCAL ROLE staff; TABLE g", conflict},
		{"GRANT SELECT ON h TO pg_database_owner", formatLogin("bob"), "TABLE h", conflict},
		{"GRANT SELECT ON i TO pg_write_all_data", formatLogin("bob"), "TABLE i", conflict},
		{"GRANT SELECT (id) ON c TO alice", alice, "TABLE c", conflict},
		{"GRANT SELECT ON d TO alice", alice, "SELECT query_to_xml('TABLE ' || chr(100), true, true, '')", conflict},
		{"GRANT SELECT ON e TO author", alice, "TABLE report", conflict},
		{"GRANT USAGE ON SCHEMA closed TO alice", alice, "TABLE closed.open", conflict},
		{"GRANT staff TO alice", alice, "TABLE f", conflict},
		{"GRANT author TO staff", "", "TABLE f", "1"},
		{"ALTER ROLE alice BYPASSRLS", alice, "TABLE secured", conflict},
		{"CREATE FUNCTION price(int) RETURNS int RETURN 2", alice, "SELECT price(1)", conflict},
		{"CREATE VIEW tenant.a AS SELECT 2", "", "TABLE a", "1"},
		{"CREATE VIEW tenant.b AS SELECT 2", "", "SET LOCAL search_path = tenant, public; TABLE b", conflict},
		{"CREATE OPERATOR + (FUNCTION = int4mi, LEFTARG = int, RIGHTARG = int)", "", "SELECT 1 + 1", conflict},
		{"ALTER DOMAIN amount ADD CHECK (VALUE > 0)", "", "SELECT 0::amount", conflict},
		{"CREATE CAST (mood AS int) WITH INOUT", "", "SELECT NULL::mood::int", conflict},
		{"GRANT SELECT ON tenant.note TO alice", alice, "SELECT use_schema('ten' || 'ant'), set_config('app.id', '1', false); TABLE note", conflict},
		{"DROP TABLE tenant.f", "&search_path=tenant,public", "SELECT query_to_xml('TABLE ' || chr(102), true, true, '')", conflict},
		{"ALTER TABLE tenant.open RENAME TO former", formatLogin("alice", "search_path", "tenant,public"), "TABLE open", conflict},
	} {
		reader, err := pgconn.Connect(t.Context(), c.replicaDSN+step.login)
		testsupport.RequireNoError(t, err)
		c.querySession(reader, "BEGIN; SELECT 1")
		c.exec(step.change)
		c.checkReplica("", "SELECT 1", "1")
		if actual := c.querySession(reader, step.query); !matchResult(actual, step.expected) {
			t.Errorf("after %s: %s: got %q, expected %q", step.change, step.query, actual, step.expected)
		}
		testsupport.RequireNoError(t, reader.Close(context.Background()))
	}
	c.checkSeedCount(1)
}
