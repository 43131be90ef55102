package clients

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// A transaction pooler passes a session's SET to its next client, whatever the server is. The replica enforces the value that this client is shown.
func TestSessionSettingBehindPgBouncerBehavesAsOnPostgreSQL(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Fixture: fixture})
	for name, dsn := range map[string]string{"primary": cluster.PrimaryDSN, "replica": cluster.Replicas[0].DSN()} {
		url := startPgBouncer(t, parseEndpoint(t, dsn)).getURL() + "&default_query_exec_mode=exec"
		first, second := clustertest.Connect(t, url), clustertest.Connect(t, url)
		const position = "FFFF/0"
		pgtest.Exec(t, first, fmt.Sprintf("SET slipstream.wait_timeout = 0; SET slipstream.min_lsn = '%s'", position))
		if actual := pgtest.QueryValue[string](t, second, "SHOW slipstream.min_lsn"); actual != position {
			t.Errorf("%s: the pool's next client has slipstream.min_lsn = %q, expected %q", name, actual, position)
		}
		if _, err := second.Exec(t.Context(), "TABLE item"); name == "replica" && pgtest.GetSQLState(err) != "72000" {
			t.Errorf("the read under that requirement returned %v, expected SQLSTATE 72000", err)
		}
	}
}
