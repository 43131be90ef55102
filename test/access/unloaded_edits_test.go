package access

import (
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestNewReplicaFollowsUnloadedEditsAsANewStandbyDoes(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	for _, sql := range []string{
		"CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE bob LOGIN PASSWORD 'secret'", "SET app.tenant = ''",
		"ALTER SYSTEM SET app.tenant = 'loaded'", "SELECT pg_reload_conf()",
	} {
		pgtest.Exec(t, conn, sql)
	}
	const tenantSQL = "SELECT coalesce(current_setting('app.tenant', true), 'unset')"
	pgtest.WaitUntil(t, "the primary has reloaded", func() bool { return pgtest.QueryValue[string](t, server.Open(t), tenantSQL) == "loaded" })
	pgtest.Exec(t, conn, "ALTER SYSTEM RESET app.tenant")
	const editedRules = "local all,replication all trust\nhost all @banned all reject\nhost all,replication all all trust\n"
	for name, content := range map[string]string{"pg_hba.conf": editedRules, "banned": "alice\n"} {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(server.DataDirectory(), name), []byte(content), 0o644))
	}

	standby := server.StartStandby(t, nil)
	// The start of a test's server replaces the pg_hba.conf that pg_basebackup has copied.
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(standby.DataDirectory(), "pg_hba.conf"), []byte(editedRules), 0o644))
	pgtest.Exec(t, standby.Open(t), "SELECT pg_reload_conf()")
	c := startCluster(t, clustertest.Options{PrimaryDSN: server.TCPDSN()})
	for role, expected := range map[string]string{"alice": rejected, "bob": "unset"} {
		if actual := c.query(c.PrimaryDSN+formatLogin(role), tenantSQL); actual != "loaded" {
			t.Errorf("primary: %s got %q, expected the loaded configuration", role, actual)
		}
		queryStandby := func() string { return c.query(standby.TCPDSN()+formatLogin(role), tenantSQL) }
		c.waitForResult("standby: "+role, expected, queryStandby)
		c.checkReplica(formatLogin(role), tenantSQL, queryStandby())
	}
}
