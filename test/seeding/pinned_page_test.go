package seeding

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// A cursor pins a page of the heap or of an index, for which the vacuum at the end of the copy would wait.
func TestCursorDoesNotDelayTheCopyOfAConcurrentRefresh(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Source: "pgoutput", Fixture: `CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2);
		CREATE MATERIALIZED VIEW listed AS TABLE item; CREATE UNIQUE INDEX ON listed (id)`})
	holding, fresh := c.ConnectReplicaWithLongWait(t, 0), c.ConnectReplicaWithLongWait(t, 0)
	for _, round := range []struct {
		// The first snapshot keeps the rows of its round from being frozen.
		holdingSQL string
		rowCount   int
	}{
		{"SELECT FROM listed", 3},
		{"DECLARE unread CURSOR FOR TABLE listed; FETCH unread", 4},
		{"SET LOCAL enable_seqscan = off; DECLARE unread CURSOR FOR TABLE listed ORDER BY id; FETCH unread", 5},
	} {
		pgtest.Exec(t, holding, "BEGIN; "+round.holdingSQL)
		pgtest.Exec(t, c.ConnectPrimary(t), "INSERT INTO item VALUES ($1)", round.rowCount)
		c.ExecPrimary(t, "REFRESH MATERIALIZED VIEW CONCURRENTLY listed")
		c.WaitUntilCaughtUp(t)
		if count := pgtest.QueryValue[int](t, fresh, "SELECT count(*) FROM listed"); count != round.rowCount {
			t.Errorf("a new transaction read %d rows, expected %d", count, round.rowCount)
		}
		if count := pgtest.QueryValue[int](t, holding, "SELECT count(*) FROM listed"); count != round.rowCount-1 {
			t.Errorf("an older transaction read %d rows, expected %d", count, round.rowCount-1)
		}
		pgtest.Exec(t, holding, "COMMIT")
	}
}
