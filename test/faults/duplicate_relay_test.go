package faults_test

import (
	"errors"
	"os"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSecondRelayWithTheSameIDGetsItsOwnSlot(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: failoverFixture, RelayCount: 2, ReplicaCount: -1})
		first, second := c.Relays[0], c.Relays[1]
		testsupport.RequireNoError(t, errors.Join(first.Stop(), second.Stop(), os.Rename(first.DataDirectory, first.DataDirectory+"_moved")))
		first.DataDirectory, second.DataDirectory = first.DataDirectory+"_moved", first.DataDirectory
		for index, relay := range c.Relays {
			testsupport.RequireNoError(t, relay.Start())
			pgtest.WaitUntil(t, relay.Name+" streams", func() bool {
				return c.GetRelayStatus(t, index).State == admin.RelayStreaming || c.GetRelayStatus(t, 0).LogRestarts > 0
			})
		}
		if status := c.GetRelayStatus(t, 0); status.LogRestarts > 0 || status.Slot == c.GetRelayStatus(t, 1).Slot {
			t.Errorf("the second relay has taken the slot of the first, whose status is %+v", status)
		}
	})
}
