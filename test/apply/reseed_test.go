package apply

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestApplyForgetsTableDefinitionsOfADiscardedStore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TABLE rate (id int PRIMARY KEY); CREATE TABLE rate_next (id int PRIMARY KEY);
		CREATE TABLE parcel (id int PRIMARY KEY, tags text[])`})
	c.ExecPrimary(t, `SELECT slipstream.emit_gap('the test requests a seed');
		ALTER TABLE rate RENAME TO swapped; ALTER TABLE rate_next RENAME TO rate; ALTER TABLE swapped RENAME TO rate_next`)
	pgtest.WaitUntil(t, "the replica has seeded again", func() bool { return c.GetReplicaStatus(t, 0).SeedCount == 2 })
	c.AwaitReady(t)
	for _, sql := range []string{"INSERT INTO rate VALUES (1)", "INSERT INTO parcel VALUES (1, '{a}')"} {
		c.ExecPrimary(t, sql)
		c.CompareTables(t)
	}
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 2 {
		t.Errorf("the replica has seeded %d times, expected 2: %s", status.SeedCount, status.SeedReason)
	}
}
