package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestHeartbeatsContinueDuringSlowAudits(t *testing.T) {
	t.Parallel()
	// Of the relay's periodic statements, only an audit updates audited_hashes.
	c := clustertest.Start(t, clustertest.Options{Source: "wal", Fixture: `CREATE TABLE staging (id int PRIMARY KEY);
		CREATE FUNCTION delay_audit(jsonb) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_sleep(3.5) WHERE current_query() ~ 'audit_catalogs'; RETURN 0; END $$`})
	primary := c.ConnectPrimary(t)
	pgtest.Exec(t, primary, "CREATE INDEX ON slipstream.capture_state (delay_audit(audited_hashes))")
	nonces := map[string]bool{}
	pgtest.WaitUntil(t, "the relay has written three heartbeats", func() bool {
		pgtest.Exec(t, primary, "TRUNCATE staging")
		nonces[pgtest.QueryValue[string](t, primary, "SELECT nonce::text FROM slipstream.heartbeat")] = true
		return len(nonces) > 3
	})
}
