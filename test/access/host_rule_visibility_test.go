package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/schema"
	"slipstream/internal/testsupport"
)

// listRevealingRelations returns the readable tables and views that have a row with text. dsn includes the login.
func (c *testCluster) listRevealingRelations(dsn, text string) (relations []string) {
	c.t.Helper()
	conn, err := pgconn.Connect(c.t.Context(), dsn)
	testsupport.RequireNoError(c.t, err)
	defer conn.Close(c.t.Context())
	names := strings.Split(c.querySession(conn, "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' OR relkind = 'v' AND relnamespace <> 'information_schema'::regnamespace"), "|")
	if len(names) < 100 {
		c.t.Fatalf("the list of relations is %q", names)
	}
	for _, name := range names {
		// The query's own text must not match in pg_stat_activity.
		result := c.querySession(conn, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s revealing WHERE strpos(revealing::text, lower('%s')) > 0)", name, strings.ToUpper(text)))
		if result == "t" {
			relations = append(relations, name)
		} else if name != "slipstream.object" && strings.Contains(result, "slipstream.object") {
			c.t.Errorf("%s is unreadable: %s", name, result)
		}
	}
	return relations
}

func TestHostRulesAreHiddenFromReadingRoles(t *testing.T) {
	t.Parallel()
	const ruleUser, denied = "unlisted_user", "42501..."
	c := startCluster(t, clustertest.Options{ReplicaArguments: []string{"--reader-password-file", testsupport.WriteFile(t, "password", "secret")},
		Fixture: `CREATE ROLE analyst LOGIN PASSWORD 'secret' IN ROLE pg_read_all_data, pg_monitor;
			CREATE ROLE backup LOGIN BYPASSRLS PASSWORD 'secret' IN ROLE pg_read_all_data; CREATE ROLE auditors ROLE backup; CREATE ROLE app LOGIN PASSWORD 'secret'`})
	c.writePrimaryFile("pg_hba.conf", "local all all trust\nhost all "+ruleUser+" all reject\nhost all,replication all all scram-sha-256\n")
	c.reload()
	const exportSQL = "SELECT count(*) FROM slipstream.export_objects() e WHERE strpos(e::text, '" + ruleUser + "') > 0"
	c.checkReplica("", exportSQL, "1")
	toastTable := c.query(c.replicaDSN, "SELECT reltoastrelid::regclass FROM pg_class WHERE oid = 'slipstream.object'::regclass")
	for _, role := range []string{"analyst", "backup", schema.ReaderRole} {
		if relations := c.listRevealingRelations(c.replicaDSN+formatLogin(role), ruleUser); relations != nil {
			t.Errorf("on the replica, %s reads the rules in %s", role, relations)
		}
		for _, sql := range []string{exportSQL, "COPY slipstream.object TO STDOUT", "SELECT slipstream.get_login_policy(0)", "SELECT count(*) FROM " + toastTable} {
			c.checkReplica(formatLogin(role), sql, denied)
		}
	}
	for _, role := range []string{"analyst", "backup"} {
		if relations := c.listRevealingRelations(c.PrimaryDSN+formatLogin(role), ruleUser); relations != nil {
			t.Errorf("on the primary, %s reads the rules in %s", role, relations)
		}
	}

	c.exec("ALTER ROLE backup SET app.token = 'token_7f3a9c'", "REVOKE SELECT ON pg_roles, pg_user, pg_db_role_setting FROM PUBLIC")
	c.checkReplica(formatLogin("analyst"), "SELECT rolconfig FROM pg_roles WHERE rolname = 'backup'", "{app.token=token_7f3a9c}")
	if relations := c.listRevealingRelations(c.replicaDSN+formatLogin("app"), "token_7f3a9c"); relations != nil {
		t.Errorf("app reads the settings of another role in %s", relations)
	}

	// Slipstream's own role needs this grant unless it is a superuser, and seeds from a peer with exportSQL.
	c.exec("GRANT EXECUTE ON FUNCTION pg_hba_file_rules TO auditors")
	c.checkReplica(formatLogin("backup"), exportSQL, "1")
	c.checkReplica(formatLogin("analyst"), exportSQL, denied)
}
