package faults_test

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// Nothing on the old primary shows that an unreachable host was promoted, so a failover has to stop it.
func TestReplicaFollowsAnOldPrimaryAsItsStandbyDoes(t *testing.T) {
	t.Parallel()
	c := startFailoverCluster(t, "pgoutput")
	follower := c.primary.StartStandby(t, nil).Open(t)
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	c.stopStandby(t)
	c.promoteStandby(t)
	pgtest.Exec(t, c.standby.Open(t), "INSERT INTO entry VALUES (-1, 'new')")
	c.standby.Stop()
	testsupport.RequireNoError(t, c.Relays[0].Start())

	oldPrimary := c.primary.Open(t)
	pgtest.Exec(t, oldPrimary, "INSERT INTO entry VALUES (-2, 'old')")
	position := pgtest.QueryValue[string](t, oldPrimary, "SELECT pg_current_wal_flush_lsn()::text")
	pgtest.WaitUntil(t, "the standby has replayed "+position, func() bool {
		return pgtest.QueryValue[bool](t, follower, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position)
	})
	expected := pgtest.QueryValue[string](t, follower, originsSQL)
	const freshSQL = "SET slipstream.max_staleness = 0;"
	if actual, err := c.readOrigins(t.Context(), freshSQL+"SET slipstream.wait_timeout = '2min'"); err != nil || actual != expected || actual != "old,shared" {
		t.Errorf("a fresh read has rows of %q (error: %v), and the standby those of %q, expected old,shared", actual, err, expected)
	}

	c.primary.Stop()
	if actual, err := c.readOrigins(t.Context(), freshSQL+"SET slipstream.wait_timeout = '1s'"); pgtest.GetSQLState(err) != "72000" {
		t.Errorf("after the old primary's stop, a fresh read has rows of %q (error: %v), expected SQLSTATE 72000", actual, err)
	}
}
