package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestReplacedFunctionsInsideDefinitions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{ReplicaArguments: []string{"--store-setting=track_functions=pl"}, Fixture: `
		CREATE ROLE app LOGIN PASSWORD 'secret';
		CREATE VIEW lock_attempt AS SELECT pg_try_advisory_lock(1, 2);
		GRANT SELECT ON lock_attempt TO app;
		CREATE FUNCTION get_balance() RETURNS int LANGUAGE plpgsql AS
			'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN 100; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
		CREATE FUNCTION try_lock() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE lock_attempt); EXCEPTION WHEN OTHERS THEN RETURN false; END'`})
	for _, query := range []string{"SELECT get_balance()", "SELECT try_lock()", "SELECT slipstream_builtin_pg_advisory_lock(1)"} {
		c.checkReplica(formatLogin("app"), query, denied)
	}

	reader := c.ConnectReplicaWithLongWait(t, 0)
	pgtest.Exec(t, reader, "BEGIN; SELECT count(inet_client_addr() + n), count(slipstream.get_authentication_method() || n) FROM generate_series(1, 100) n")
	if callCount := pgtest.QueryValue[int](t, reader, "SELECT calls FROM pg_stat_xact_user_functions WHERE funcname = 'read_client_file'"); callCount > 10 {
		t.Errorf("a query over 100 rows read the client's file %d times", callCount)
	}
}
