package faults_test

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestReplicaBeforeTheForkOfALossyFailoverNeedsNoSeed(t *testing.T) {
	t.Parallel()
	c := startFailoverCluster(t, "wal")
	c.WaitUntilCaughtUp(t)
	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	c.ExecPrimary(t, "ALTER TABLE entry ADD shared integer DEFAULT 1")
	c.insertRows(t, "shared", 10)
	c.stopStandby(t)
	c.ExecPrimary(t, "ALTER TABLE entry ADD lost float8 DEFAULT random()")
	conn := c.primary.Open(t)
	lostPosition := pgtest.QueryValue[string](t, conn, "SELECT pg_current_wal_insert_lsn()::text")
	pgtest.Exec(t, conn, "CHECKPOINT")
	pgtest.WaitUntil(t, "the decoder has saved a checkpoint after the fork", func() bool {
		c.insertRows(t, "lost", 1)
		return pgtest.QueryValue[bool](t, conn, "SELECT bool_or(restart_lsn >= $1::text::pg_lsn) FROM pg_replication_slots", lostPosition)
	})
	c.primary.Kill()
	c.promoteStandby(t)
	c.insertRows(t, "new", 10)
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
		t.Fatalf("the replica seeded again: %s", status.SeedReason)
	}
}
