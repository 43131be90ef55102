package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestResyncPassesAReaderAndAnIndexBuild(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 40000)"})
	pgtest.Exec(t, c.ConnectReplica(t, 0), "SET slipstream.max_staleness = 'off'; BEGIN; SELECT count(*) FROM item")
	c.ExecPrimary(t, "CREATE INDEX descending ON item (id DESC)")
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the build waits for the reader", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots')")
	})
	expectOutput(t, []string{"resync", "item", "--admin-url", c.Replicas[0].AdminURL()}, 0)
	c.CompareTables(t)
}
