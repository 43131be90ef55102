package faults_test

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelayDoesNotReturnToAFormerPrimaryOfAnotherSystem(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		former, successor := pgtest.StartPrimary(t, nil), pgtest.StartPrimary(t, nil)
		pgtest.Exec(t, successor.Open(t), failoverFixture+"; INSERT INTO entry VALUES (-1, 'new')")
		successor.Stop()
		dsn := pgtest.FormatDSN(former.Port(), successor.Port())
		c := &failoverCluster{Cluster: clustertest.Start(t, clustertest.Options{Source: source, PrimaryDSN: dsn, Fixture: failoverFixture}), primary: former, standby: successor}
		relay := c.Relays[0]
		testsupport.RequireNoError(t, relay.Stop())
		former.Stop()
		testsupport.RequireNoError(t, successor.Start(t.Context()))
		testsupport.RequireNoError(t, relay.Start())
		c.PrimaryDSN = successor.TCPDSN()
		c.requireRestoredRows(t)
		c.insertRows(t, "new", 10)
		c.CompareTables(t)
		c.requireNoReturnToPrimary(t)
	})
}
