package seeding

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
)

func TestTableCopyResumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	replica := c.Replicas[0]
	c.require(replica.Stop())
	replica.Arguments = append(replica.Arguments, "--exclude-table=public.accounts")
	c.ExecPrimary(t, accountsSQL)
	c.require(replica.Start())
	c.WaitUntilCaughtUp(t)
	c.require(replica.Stop())
	replica.Arguments = replica.Arguments[:len(replica.Arguments)-1]
	stopWriter := c.startWriter(writeAccountsSQL)

	c.runUntilCrash(replica, crashpoint.AfterRange+":2", crashpoint.MidRepair+":2")
	c.require(c.Relays[0].Restart())
	c.runUntilCrash(replica, crashpoint.AfterRange)
	stopWriter()
	c.require(replica.Start())
	c.CompareTables(t)
	c.expectLogLines(replica, 0, tableRestartMessage)
	c.expectAnyLogLine(replica, repairMessage, "public.accounts")
}
