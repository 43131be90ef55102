package replica_test

import (
	"context"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestUninterruptibleReaderDoesNotStallApply(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (3000000)"})
	reader, store := c.ConnectReplicaWithLongWait(t, 0), c.ConnectStore(t, 0)
	if actual := pgtest.QueryValue[string](t, reader, "SHOW jit"); actual != "off" {
		t.Errorf("jit is %q, expected off, because a compilation ignores signals", actual)
	}
	// translate takes quadratic time, and does not check for interrupts.
	reader.PgConn().Exec(context.Background(), "SELECT translate(repeat('a', id), repeat('b', id), '') FROM item")
	pgtest.WaitUntil(t, "the reader is inside translate", func() bool {
		return pgtest.QueryValue[bool](t, store, `SELECT EXISTS (SELECT FROM pg_stat_activity
			WHERE state = 'active' AND query LIKE 'SELECT translate%' AND query_start < now() - interval '1 s')`)
	})
	before := c.GetReplicaStatus(t, 0)
	c.ExecPrimary(t, "ALTER TABLE item ADD note text; UPDATE item SET note = 'new'")
	c.CompareTables(t)
	if after := c.GetReplicaStatus(t, 0); after.SeedCount != before.SeedCount {
		t.Errorf("SeedCount went from %d to %d", before.SeedCount, after.SeedCount)
	}
}
