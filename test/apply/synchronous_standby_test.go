package apply

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// On pgoutput, the relay marks the first commit with rows after such a change.
func TestCommitThatAwaitsAStandbyAfterAVisibleChangeIsPublished(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{"catalog": "ANALYZE booking", "role": "CREATE ROLE clerk"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: "CREATE TABLE booking (id int PRIMARY KEY)",
				PrimarySettings: map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local", "autovacuum": "off"}})
			conn, writer := c.ConnectPrimary(t), c.ConnectPrimary(t)
			pgtest.Exec(t, conn, "INSERT INTO booking VALUES (1)")
			c.WaitUntilCaughtUp(t)
			pgtest.Exec(t, conn, change)
			commit := writer.PgConn().Exec(t.Context(), "SET synchronous_commit = on; INSERT INTO booking VALUES (2)")
			const waitingSQL = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
			pgtest.WaitUntil(t, "the commit waits for the standby", func() bool { return pgtest.QueryValue[int](t, conn, "SELECT count(*)"+waitingSQL) == 1 })
			c.WaitUntilCaughtUp(t)
			if actual := pgtest.QueryValue[int](t, c.ConnectReplicaWithLongWait(t, 0), "SELECT count(*) FROM booking"); actual != 2 {
				t.Errorf("the replica has %d rows, expected 2", actual)
			}
			pgtest.Exec(t, conn, "SELECT pg_cancel_backend(pid)"+waitingSQL)
			testsupport.RequireNoError(t, commit.Close())
		})
	}
}
