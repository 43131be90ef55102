package faults_test

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelayOfAPromotedCloneKeepsTheStore(t *testing.T) {
	t.Parallel()
	production := pgtest.StartPrimary(t, nil)
	clone := production.StartStandby(t, nil)
	clone.Promote(t)
	cloneRelay := clustertest.Start(t, clustertest.Options{PrimaryDSN: clone.TCPDSN(), ReplicaCount: -1}).Relays[0]
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: production.TCPDSN(), Fixture: failoverFixture, ReplicaArguments: []string{"--drain-delay", "0s"}})
	replica := c.Replicas[0]
	config := replica.NodeConfig
	replica.RelayAddresses = []string{cloneRelay.ListenAddress}
	for dsn, expected := range map[string]string{
		production.TCPDSN():                      "no host of --primary",
		pgtest.FormatDSN(pgtest.FindFreePort(t)): "with that of --primary",
	} {
		replica.PrimaryDSN = dsn
		testsupport.RequireNoError(t, replica.Restart())
		pgtest.WaitUntil(t, "the replica logs "+expected, func() bool {
			log, _ := os.ReadFile(replica.LogPath())
			if strings.Count(string(log), "has to seed") > 1 {
				t.Fatalf("the replica discards its store:\n%s", log)
			}
			return strings.Contains(string(log), expected)
		})
	}
	replica.NodeConfig = config
	testsupport.RequireNoError(t, replica.Restart())
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
		t.Fatalf("the replica has seeded: %s", status.SeedReason)
	}
}
