package replica_test

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestHungProcessRestartsTheStoreWithoutFurtherTimeouts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY)"})
	for round, hang := range []func(){
		func() { // The session that applies the next batch.
			pgtest.HangProcess(t, pgtest.QueryValue[int](t, c.ConnectStore(t, 0), `
				SELECT pid FROM pg_stat_activity WHERE application_name = 'slipstream-apply' ORDER BY query ~ 'COMMIT' DESC, state_change DESC LIMIT 1`))
		},
		func() { // Another session, whose lock apply needs, and which cannot be terminated.
			holder := c.ConnectStore(t, 0)
			pgtest.Exec(t, holder, "BEGIN; LOCK public.item IN SHARE MODE")
			pgtest.HangProcess(t, int(holder.PgConn().PID()))
		},
	} {
		c.ExecPrimary(t, "INSERT INTO item VALUES ($1)", 2*round)
		c.WaitUntilCaughtUp(t)
		before := c.GetReplicaStatus(t, 0)
		hang()
		c.ExecPrimary(t, "INSERT INTO item VALUES ($1)", 2*round+1)
		c.CompareTables(t)
		after := c.GetReplicaStatus(t, 0)
		if after.StorePID == before.StorePID || after.WatchdogResolutions != before.WatchdogResolutions+1 || after.SeedCount != before.SeedCount {
			t.Errorf("round %d: the status went from %+v to %+v; expected one restart of the store and no seed", round, before, after)
		}
	}
	log, err := os.ReadFile(c.Replicas[0].LogPath())
	requireNoError(t, err)
	if strings.Count(string(log), "has been stopped by a tracer") != 2 || strings.Contains(string(log), "did not recover within") {
		t.Errorf("expected two hung processes and no recovery timeout in the log:\n%s", log)
	}
}
