package apply

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// A pgoutput relay decodes the commit, but cannot probe what it has changed in the catalogs.
func TestCommitThatAwaitsAStandbyIsPublishedOnceItIsVisible(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: "CREATE TABLE booking (id int PRIMARY KEY)",
		PrimarySettings: map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local"}})
	conn, writer := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, conn, "INSERT INTO booking VALUES (1)")
	c.WaitUntilCaughtUp(t)
	commit := writer.PgConn().Exec(t.Context(), "SET synchronous_commit = on; INSERT INTO booking VALUES (2)")
	const waitingSQL = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	pgtest.WaitUntil(t, "the commit waits for the standby", func() bool { return pgtest.QueryValue[int](t, conn, "SELECT count(*)"+waitingSQL) == 1 })
	reader := c.ConnectReplica(t, 0)
	pgtest.Exec(t, reader, "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '1s'")
	if _, err := reader.Exec(t.Context(), "TABLE booking"); pgtest.GetSQLState(err) != "72000" {
		t.Errorf("a fresh read returned %v, expected SQLSTATE 72000", err)
	}
	// A relay that waits for the commit must be able to stop, and must not log it unchecked.
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	pgtest.Exec(t, reader, "SET slipstream.max_staleness = off")
	if actual := pgtest.QueryValue[int](t, reader, "SELECT count(*) FROM booking"); actual != 1 {
		t.Errorf("the replica has %d rows before the commit is visible, expected 1", actual)
	}
	pgtest.Exec(t, conn, "SELECT pg_cancel_backend(pid)"+waitingSQL)
	testsupport.RequireNoError(t, commit.Close())
	c.CompareTables(t)
}
