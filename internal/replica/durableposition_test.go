package replica_test

import (
	"fmt"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestDurablePositionDoesNotDecreaseAtARestart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	replica := c.Replicas[0]
	var decreaseErr error
	// The first status can follow the store's start and first flush, if this process is paused for that long.
	for attempt := 0; attempt < 10 && decreaseErr == nil; attempt++ {
		var before, after admin.ReplicaStatus
		pgtest.WaitUntil(t, "a position is durable", func() bool {
			before = c.GetReplicaStatus(t, 0)
			return before.DurableLSN != 0
		})
		requireNoError(t, replica.Stop())
		requireNoError(t, replica.Start())
		pgtest.WaitUntil(t, "the replica reports its status", func() bool {
			var err error
			after, err = admin.GetStatus[admin.ReplicaStatus](t.Context(), replica.AdminURL())
			return err == nil
		})
		if after.DurableLSN < before.DurableLSN {
			decreaseErr = fmt.Errorf("durable_lsn went from %s to %s", before.DurableLSN, after.DurableLSN)
		}
		c.AwaitReady(t)
	}
	testsupport.ExpectKnownIssue(t, "A restarted replica briefly reports no durable position", `to 0/0$`, decreaseErr)
}
