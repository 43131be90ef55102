package access

import (
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestHostRulesFollowAReloadThatRejectsTheSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: "CREATE ROLE alice LOGIN PASSWORD 'secret'"})
	alice := formatLogin("alice")
	c.checkBoth(alice, "SELECT 1", "1")
	// The times of files have whole seconds.
	conn := c.ConnectPrimary(t)
	pgtest.WaitUntil(t, "the second of the last load has ended", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT now() > pg_conf_load_time() + interval '1.1 s'")
	})
	rules, err := os.ReadFile(filepath.Join(c.Primary.DataDirectory(), "pg_hba.conf"))
	testsupport.RequireNoError(t, err)
	c.writePrimaryFile("postgresql.auto.conf", "unknown_parameter = 500\n")
	c.writePrimaryFile("pg_hba.conf", "host all alice all reject\n"+string(rules))
	c.exec("SELECT pg_reload_conf()")
	c.waitForBoth(alice, "SELECT 1", rejected)
}

func TestPasswordsFollowAChangeOfSlipstreamsRole(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE bob LOGIN PASSWORD 'secret';
		CREATE ROLE former SUPERUSER LOGIN PASSWORD 'secret'`})
	relay, conn := c.Relays[0], c.ConnectPrimary(t)
	presentDSN := relay.PrimaryDSN
	isOwner := func(role string) bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT proowner = $1::text::regrole FROM pg_proc WHERE proname = 'describe_secrets'", role)
	}
	restartRelay := func(dsn, role string) {
		testsupport.RequireNoError(t, relay.Stop())
		relay.PrimaryDSN = dsn
		testsupport.RequireNoError(t, relay.Start())
		c.AwaitReady(t)
		pgtest.WaitUntil(t, "role "+role+" owns the set-up", func() bool { return isOwner(role) })
	}
	restartRelay(presentDSN+formatLogin("former"), "former")
	restartRelay(presentDSN, "postgres")
	c.exec("ALTER ROLE former NOSUPERUSER NOLOGIN", "ALTER ROLE alice PASSWORD 'rotated'")
	c.waitForBoth("&user=alice&password=rotated", "SELECT 1", "1")
	c.checkBoth(formatLogin("alice"), "SELECT 1", "28P01...")
	c.checkSeedCount(1)
}
