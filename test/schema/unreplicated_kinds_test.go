package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
)

func TestErrorsOfForeignServersAndBaseTypesNameReplication(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE FOREIGN DATA WRAPPER wrapper; CREATE SERVER archive FOREIGN DATA WRAPPER wrapper; CREATE TYPE counter;
		CREATE FUNCTION counter_in(cstring) RETURNS counter LANGUAGE internal IMMUTABLE STRICT AS 'int4in';
		CREATE FUNCTION counter_out(counter) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'int4out';
		CREATE TYPE counter (INPUT = counter_in, OUTPUT = counter_out, LIKE = int4)`})
	reader := connectReplica(t, c)
	checkRefused(t, reader, "SELECT has_server_privilege('archive', 'USAGE')", "foreign servers are not replicated")
	checkRefused(t, reader, "SELECT '1'::counter", "outside an extension is not replicated")
}
