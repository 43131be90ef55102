package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestResyncPassesAReaderAndIndexMaintenance(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 40000); CREATE INDEX descending ON item (id DESC)"})
	pgtest.Exec(t, c.ConnectReplica(t, 0), "SET slipstream.max_staleness = 'off'; BEGIN; SELECT count(*) FROM item")
	c.ExecPrimary(t, "DROP INDEX descending")
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the concurrent drop waits for the reader", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'virtualxid' AND starts_with(query, 'DROP INDEX CONCURRENTLY'))")
	})
	// The drop can start again between its termination and the request's lock. This lock also lasts until one attempt has timed out.
	const isAwaitedSQL = "EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))"
	pgtest.Exec(t, store, "BEGIN; SELECT FROM slipstream.table_state FOR UPDATE")
	release := store.PgConn().Exec(t.Context(), `DO $$ BEGIN WHILE NOT `+isAwaitedSQL+` LOOP PERFORM pg_sleep(0.01); END LOOP;
		WHILE `+isAwaitedSQL+` LOOP PERFORM pg_sleep(0.01); END LOOP; END $$; COMMIT`)
	expectOutput(t, []string{"resync", "item", "--admin-url", c.Replicas[0].AdminURL()}, 0)
	testsupport.RequireNoError(t, release.Close())
	c.CompareTables(t)
}
