package schema

import (
	"strings"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestCopyBesideConcurrentRefreshesWithMixedSources(t *testing.T) {
	t.Parallel()
	const refresh = "INSERT INTO booking SELECT count(*) FROM booking; REFRESH MATERIALIZED VIEW CONCURRENTLY report"
	c := clustertest.Start(t, clustertest.Options{
		RelayCount: 2,
		Fixture: `CREATE TABLE booking (id int PRIMARY KEY); CREATE MATERIALIZED VIEW report AS TABLE booking;
			CREATE UNIQUE INDEX ON report (id); ALTER MATERIALIZED VIEW report REPLICA IDENTITY FULL`,
		ConfigureNode: func(config *cluster.NodeConfig) {
			if config.Role == cluster.RoleRelay && config.Index == 0 {
				config.Source = "pgoutput"
			}
		},
	})
	c.Relays[0].Kill()
	c.WaitUntilCaughtUp(t)
	testsupport.RequireNoError(t, c.Relays[0].Start())
	c.AwaitReady(t)

	primary := c.ConnectPrimary(t)
	pgtest.Exec(t, primary, refresh+"; REFRESH MATERIALIZED VIEW report;"+refresh) // This needs a copy on both sources.
	for count := 0; count < 500 && !strings.Contains(cluster.ReadLogTail(c.Replicas[0].LogPath(), 1<<20), "copied tables"); count++ {
		pgtest.Exec(t, primary, refresh)
	}
	c.WaitUntilCaughtUp(t)
	reader := connectReplica(t, c)
	waitForReplica(t, reader, "SELECT count(*) >= 0 FROM report")
	const query = "SELECT count(*) FROM report"
	if expected, actual := pgtest.QueryValue[int](t, primary, query), pgtest.QueryValue[int](t, reader, query); actual != expected {
		t.Errorf("the view has %d rows, expected %d", actual, expected)
	}
}
