package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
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
