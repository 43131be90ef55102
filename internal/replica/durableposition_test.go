package replica_test

import (
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestDurablePositionDoesNotDecreaseAtARestart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	replica := c.Replicas[0]
	for _, stop := range []func() error{replica.Stop, func() error { replica.Kill(); return nil }} {
		var before, after admin.ReplicaStatus
		pgtest.WaitUntil(t, "a position is durable", func() bool {
			before = c.GetReplicaStatus(t, 0)
			return before.DurableLSN != 0
		})
		requireNoError(t, stop())
		requireNoError(t, replica.Start())
		pgtest.WaitUntil(t, "the replica reports its status", func() bool {
			var err error
			after, err = admin.GetStatus[admin.ReplicaStatus](t.Context(), replica.AdminURL())
			return err == nil
		})
		if after.DurableLSN < before.DurableLSN {
			t.Errorf("durable_lsn went from %s to %s", before.DurableLSN, after.DurableLSN)
		}
		c.AwaitReady(t)
	}
}
