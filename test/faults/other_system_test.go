package faults_test

import (
	"errors"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// waitForRelayRefusal fails if the relay discards its log before its status has reason.
func (c *failoverCluster) waitForRelayRefusal(t *testing.T, reason string) {
	t.Helper()
	pgtest.WaitUntil(t, "the relay's status has "+reason, func() bool {
		status := c.GetRelayStatus(t, 0)
		if status.LogRestarts > 0 {
			t.Fatalf("the relay has discarded its log: %s", status.LogRestartReason)
		}
		return strings.Contains(status.Reason, reason)
	})
}

func TestOnlyAnOperatorMovesARelayToAnotherSystem(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		former, successor := pgtest.StartPrimary(t, nil), pgtest.StartPrimary(t, nil)
		pgtest.Exec(t, successor.Open(t), failoverFixture+"; INSERT INTO entry VALUES (-1, 'new')")
		successor.Stop()
		dsn := pgtest.FormatDSN(former.Port(), successor.Port())
		c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Source: source, PrimaryDSN: dsn, Fixture: failoverFixture}), primary: former, standby: successor}
		relay := c.Relays[0]
		former.Stop()
		testsupport.RequireNoError(t, successor.Start(t.Context()))
		c.waitForRelayRefusal(t, "to adopt it")
		if pgtest.QueryValue[bool](t, successor.Open(t), "SELECT to_regnamespace('slipstream') IS NOT NULL") {
			t.Error("the relay has set up the other system")
		}

		c.PrimaryDSN, relay.PrimaryDSN = successor.TCPDSN(), successor.TCPDSN()
		testsupport.RequireNoError(t, relay.Restart())
		c.requireRestoredRows(t)
		c.insertRows(t, "new", 10)
		c.CompareTables(t)
		relay.PrimaryDSN = dsn
		testsupport.RequireNoError(t, errors.Join(relay.Stop(), relay.Start()))
		c.CompareTables(t)
		c.requireNoReturnToPrimary(t, "to adopt it")
	})
}
