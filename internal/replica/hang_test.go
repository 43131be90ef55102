package replica_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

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

func TestOpenTransactionSurvivesAHungWorker(t *testing.T) {
	t.Parallel()
	continueAfterStoreFault(t, nil, func(_ *clustertest.Cluster, store *pgx.Conn) {
		var pid int
		pgtest.WaitUntil(t, "a worker is between two steps", func() bool {
			pid = pgtest.QueryValue[int](t, store, `SELECT coalesce((
				SELECT pid FROM pg_stat_activity WHERE application_name = 'slipstream-apply' AND state = 'idle in transaction' ORDER BY xact_start LIMIT 1), 0)`)
			return pid != 0
		})
		pgtest.HangProcess(t, pid)
	})
}

func TestOpenTransactionWithSegmentRowsSurvivesACrash(t *testing.T) {
	t.Parallel()
	continueAfterStoreFault(t, []string{"--segment-rows=5000"}, func(c *clustertest.Cluster, store *pgx.Conn) {
		pgtest.WaitUntil(t, "every worker has a segment", func() bool {
			return pgtest.QueryValue[bool](t, store, `
				SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE prepared < now() - interval '200 ms')
					AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE state = 'active' AND query ~ '^PREPARE TRANSACTION')`)
		})
		requireNoError(t, c.Replicas[0].KillStore())
	})
}

// continueAfterStoreFault continues transactions after injectFault has caused a restart of the store, with
// changes of other rows and of those in their prepared work.
func continueAfterStoreFault(t *testing.T, replicaArguments []string, injectFault func(c *clustertest.Cluster, store *pgx.Conn)) {
	const rowCount = 40_000
	c := clustertest.Start(t, clustertest.Options{Source: "wal", ReplicaArguments: append(replicaArguments, "--parallel-rows=1", "--workers-per-transaction=4"), Fixture: fmt.Sprintf(`
		CREATE TABLE item (id int PRIMARY KEY, version int, padding text);
		CREATE TABLE note (id int);
		ALTER TABLE note REPLICA IDENTITY FULL;
		INSERT INTO item SELECT id, 0, repeat('x', 100) FROM generate_series(1, %d) id`, rowCount)})
	countLogLines := func(text string) int {
		log, err := os.ReadFile(c.Replicas[0].LogPath())
		requireNoError(t, err)
		return strings.Count(string(log), text)
	}
	for round, endSQL := range []string{
		"INSERT INTO item SELECT max(id) + 1 FROM item; COMMIT",
		"UPDATE item SET version = -version WHERE id % 100 = 0; COMMIT",
		"DELETE FROM note; COMMIT",
		"UPDATE item SET version = -version; COMMIT",
		"ROLLBACK TO large; UPDATE item SET version = 0 WHERE id % 100 = 0; COMMIT",
		"ROLLBACK",
	} {
		writer, store := c.ConnectPrimary(t), c.ConnectStore(t, 0)
		pgtest.Exec(t, writer, `BEGIN; SAVEPOINT large;
			INSERT INTO note SELECT generate_series(1, 1000) * (random() * 1e6)::int; UPDATE item SET version = version + 1`)
		pgtest.WaitUntil(t, "the workers have applied most of the transaction", func() bool {
			streams := c.GetReplicaStatus(t, 0).Streams
			return len(streams) == 1 && streams[0].AppliedChanges > rowCount/2
		})
		before := c.GetReplicaStatus(t, 0)
		injectFault(c, store)
		pgtest.WaitUntil(t, "the replica has kept the prepared work", func() bool { return countLogLines("kept prepared work") == round+1 })
		pgtest.Exec(t, writer, endSQL)
		c.CompareTables(t)
		if after := c.GetReplicaStatus(t, 0); after.StorePID == before.StorePID || after.SeedCount != before.SeedCount {
			t.Errorf("%s: the status went from %+v to %+v; expected a restart of the store and no seed", endSQL, before, after)
		}
		if count := countLogLines("after a conflict"); round < 2 && count > 0 {
			t.Errorf("%s: %d conflicts; expected the changes to be pending", endSQL, count)
		}
		store = c.ConnectStore(t, 0)
		pgtest.WaitUntil(t, "no prepared transaction remains", func() bool {
			return pgtest.QueryValue[int](t, store, "SELECT count(*) FROM pg_prepared_xacts") == 0
		})
	}
}
