package access

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestGrantOnBuiltinFunctionsNeedsNoSeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: "CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE monitoring"})
	const query = "SELECT pg_has_role('app'::regrole::oid, 'USAGE')"
	c.exec("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog TO monitoring", "SELECT FROM slipstream.capture_state FOR UPDATE; SELECT slipstream.audit_catalogs(true)")
	c.checkBoth(formatLogin("app"), query, "t")
	c.checkSeedCount(1)

	// A seed of release 76adb19 left this state.
	pgtest.Exec(t, c.ConnectStore(t, 0), `SELECT slipstream.deny_function('pg_has_role(oid, text)'::regprocedure);
		UPDATE slipstream.object SET error = 'redefined' WHERE class = 'builtin' AND oid = 'pg_has_role(oid, text)'::regprocedure`)
	c.restartReplica()
	c.checkBoth(formatLogin("app"), query, "t")
}

// Before version 16, the gateway calls pg_current_snapshot after a query.
func TestSnapshotCheckNeedsNoPrivilege(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE ROLE app LOGIN PASSWORD 'secret';
		CREATE FUNCTION run_query(sql text, OUT result int) LANGUAGE plpgsql AS 'BEGIN EXECUTE sql INTO result; END';
		CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note VALUES (1); GRANT SELECT ON note TO app`})
	for _, revocation := range []string{"EXECUTE ON FUNCTION pg_current_snapshot", "EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog", "USAGE ON SCHEMA pg_catalog"} {
		c.exec("REVOKE " + revocation + " FROM PUBLIC")
		c.checkBoth(formatLogin("app"), "TABLE note", "1")
		c.checkBoth(formatLogin("app"), "SELECT run_query('SELECT 1')", "1")
		c.checkBoth(formatLogin("app"), "SELECT pg_current_snapshot()", "42501 permission denied for function pg_current_snapshot")
	}
}

func TestReplacedFunctionsNeedNoFurtherPrivilege(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: "CREATE ROLE app LOGIN PASSWORD 'secret'"})
	const query = "SELECT inet_client_port() IS NOT NULL, count(*) FROM pg_stat_activity WHERE client_port = inet_client_port()"
	c.exec("REVOKE EXECUTE ON FUNCTION pg_backend_pid FROM PUBLIC")
	c.checkBoth(formatLogin("app"), query, "t|1")

	c.exec("REVOKE EXECUTE ON FUNCTION jsonb_object_field_text FROM PUBLIC")
	var err error
	if actual, expected := c.query(c.replicaDSN+formatLogin("app"), query), c.query(c.PrimaryDSN+formatLogin("app"), query); actual != expected {
		err = fmt.Errorf("got %q, expected %q", actual, expected)
	}
	testsupport.ExpectKnownIssue(t, "A replaced built-in function needs privileges on others", "permission denied for function jsonb_object_field_text", err)
}
