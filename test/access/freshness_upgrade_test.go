package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestMigrationRenamesSettingsAndRefusesSetClauses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE ROLE alice LOGIN PASSWORD 'secret'; ALTER ROLE alice SET slipstream.min_lsn = '0/1';
		CREATE FUNCTION read_value() RETURNS int RETURN 1; CREATE VIEW shown AS SELECT read_value(); GRANT SELECT ON shown TO alice`})
	// This is how release bbbd2b3 stored a role's default and a function with a SET clause.
	pgtest.Exec(t, c.ConnectStore(t, 0), `DELETE FROM slipstream.migration WHERE name IN ('210_server_log_reports', '211_freshness_settings');
		UPDATE pg_db_role_setting SET setconfig = replace(setconfig::text, 'slipstream_session.', 'slipstream.')::text[];
		ALTER FUNCTION public.read_value SET slipstream.max_staleness = 0`)
	c.restartReplica()
	alice := formatLogin("alice")
	c.checkReplica(alice, "SELECT current_setting('slipstream.min_lsn'), quote_ident('verified')", "0/1|verified")
	c.checkReplica(alice, "TABLE shown", "55000 function read_value is not replicated: a SET clause...")
	c.exec("CREATE OR REPLACE FUNCTION read_value() RETURNS int RETURN 2")
	c.checkReplica(alice, "TABLE shown", "2")
	c.checkSeedCount(0)
}
