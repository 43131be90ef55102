package access

import (
	"fmt"
	"net"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestSessionsCanBeFoundAndSignaledAsOnThePrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE ROLE dashboard LOGIN PASSWORD 'secret'; CREATE ROLE other LOGIN PASSWORD 'secret';
		CREATE ROLE on_call LOGIN PASSWORD 'secret' IN ROLE pg_monitor, pg_signal_backend`})
	// The store of release d656498 has no members of pg_signal_backend.
	pgtest.Exec(t, c.ConnectStore(t, 0), `REVOKE pg_signal_backend FROM on_call, slipstream_superusers;
		DELETE FROM slipstream.migration WHERE name = '011_signal_backend'`)
	c.restartReplica()
	c.exec("CREATE ROLE later_on_call LOGIN PASSWORD 'secret' IN ROLE pg_monitor, pg_signal_backend")
	c.waitForReplica(formatLogin("later_on_call"), "SELECT 1", "1")

	for _, dsn := range []string{c.PrimaryDSN, c.replicaDSN} {
		check := func(description, actual, expected string) {
			t.Helper()
			if !matchResult(actual, expected) {
				t.Errorf("%s (replica: %t): got %q, expected %q", description, dsn == c.replicaDSN, actual, expected)
			}
		}
		for _, login := range []string{"", formatLogin("on_call"), formatLogin("later_on_call"), formatLogin("dashboard")} {
			target := clustertest.Connect(t, dsn+formatLogin("dashboard")).PgConn()
			address := fmt.Sprint("127.0.0.1|", target.Conn().LocalAddr().(*net.TCPAddr).Port)
			check("own address", c.querySession(target, "SELECT inet_client_addr(), inet_client_port(), inet_server_port()"),
				fmt.Sprint(address, "|", target.Conn().RemoteAddr().(*net.TCPAddr).Port))
			result := make(chan string, 1)
			go func() { result <- c.querySession(target, "SELECT FROM pg_sleep(120)") }()
			fromTarget := fmt.Sprint(" FROM pg_stat_activity WHERE pid = ", target.PID())
			c.waitForResult("the running query", address+"|PgSleep", func() string {
				return c.query(dsn+login, "SELECT client_addr, client_port, wait_event"+fromTarget)
			})
			check("address without a privilege", c.query(dsn+formatLogin("other"), "SELECT client_addr IS NULL"+fromTarget), "t")
			check("cancel without a privilege", c.query(dsn+formatLogin("other"), "SELECT pg_cancel_backend(pid)"+fromTarget), "42501...")
			check("cancel"+login, c.query(dsn+login, "SELECT pg_cancel_backend(pid)"+fromTarget), "t")
			check("the cancelled query", <-result, "57014...")
			check("terminate"+login, c.query(dsn+login, "SELECT pg_terminate_backend(pid, 60000)"+fromTarget), "t")
			check("the terminated session", c.query(dsn+login, "SELECT count(*)"+fromTarget), "0")
		}
		superuser := clustertest.Connect(t, dsn).PgConn()
		check("signal a superuser", c.query(dsn+formatLogin("on_call"), fmt.Sprintf("SELECT pg_terminate_backend(%d)", superuser.PID())), "42501...")
	}
	onCall := clustertest.Connect(t, c.replicaDSN+formatLogin("on_call")).PgConn()
	for _, call := range []string{"pg_terminate_backend(%d)", "slipstream_builtin_pg_terminate_backend(%d)", "slipstream_builtin_pg_cancel_backend(%d)",
		"slipstream.cancel_backend(%d)", "slipstream.terminate_backend(0) WITHIN GROUP (ORDER BY %d)"} {
		c.querySession(onCall, "ROLLBACK; BEGIN; SELECT FROM pg_stat_activity") // This transaction's list of sessions lacks the next one.
		superuser := clustertest.Connect(t, c.replicaDSN).PgConn()
		if actual := c.querySession(onCall, fmt.Sprintf("SELECT "+call, superuser.PID())); !matchResult(actual, "42501...") {
			t.Errorf("%s on a superuser's session: got %q, expected 42501", call, actual)
		}
	}
	// Their replacements call these as the client. The gateway imports no identifier that the original pg_export_snapshot returns.
	c.checkReplica("", `SELECT substr(proname, 20) FROM pg_proc WHERE proname ~ '^slipstream_builtin_' AND has_function_privilege(oid, 'EXECUTE') ORDER BY 1`,
		"pg_control_system|pg_current_snapshot|pg_export_snapshot|pg_get_serial_sequence|pg_stat_get_activity")
	c.checkReplica("", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'slipstream_store' LIMIT 1", "42501...")
	c.checkReplica(formatLogin("other"), "SELECT count(slipstream.get_client_info(pid)) FROM pg_stat_activity WHERE usename <> 'other'", "0")
	c.checkSeedCount(0)
}
