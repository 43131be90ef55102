package faults_test

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestDiskCopyOfThePrimarySuppliesNoRows(t *testing.T) {
	t.Parallel()
	production := pgtest.StartPrimary(t, nil)
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: production.TCPDSN(), Fixture: failoverFixture, ReplicaArguments: []string{"--drain-delay", "0s", "--exclude-table", "*"}})
	clone := production.StartStandby(t, nil)
	clone.Stop()
	testsupport.RequireNoError(t, os.Remove(clone.DataDirectory()+"/standby.signal"))
	testsupport.RequireNoError(t, clone.Start(t.Context()))
	for range 3 { // The primary's position passes the clone's.
		c.ExecPrimary(t, "SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal()")
	}
	replica := c.Replicas[0]
	replica.PrimaryDSN, replica.Arguments = clone.TCPDSN(), replica.Arguments[:len(replica.Arguments)-2]
	for _, completion := range []string{`msg="copied tables"`, "msg=applying"} {
		testsupport.RequireNoError(t, replica.Stop())
		if completion == "msg=applying" {
			testsupport.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
		}
		earlierLog, err := os.ReadFile(replica.LogPath())
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, replica.Start())
		pgtest.WaitUntil(t, "the replica rejects the clone", func() bool {
			log, _ := os.ReadFile(replica.LogPath())
			text := strings.TrimPrefix(string(log), string(earlierLog))
			if strings.Contains(text, completion) {
				t.Fatalf("the replica took the clone's rows:\n%s", text)
			}
			return strings.Contains(text, "correct --primary")
		})
	}
	replica.PrimaryDSN = production.TCPDSN()
	testsupport.RequireNoError(t, replica.Restart())
	c.CompareTables(t)
}
