package operations

import (
	"sync"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestVerifyContinuesAfterARestartOfApply(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture})
	observer, migration := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, migration, "BEGIN; CREATE TABLE added (id int PRIMARY KEY)") // The primary's snapshot waits for it.
	var verification sync.WaitGroup
	defer verification.Wait()
	verification.Go(func() {
		expectOutput(t, []string{"verify", "--admin-url", c.Replicas[0].AdminURL()}, 0, "tables are equal")
	})
	pgtest.WaitUntil(t, "verify creates a slot", func() bool { return pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })
	storePID := c.GetReplicaStatus(t, 0).StorePID
	crashStore(t, c.Replicas[0])
	pgtest.WaitUntil(t, "the store has stopped", func() bool { return c.GetReplicaStatus(t, 0).StorePID != storePID })
	c.WaitUntilCaughtUp(t)
	pgtest.Exec(t, migration, "ROLLBACK")
}
