package operations

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestKnownIssueCustomParameterOfAManagedServer(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"app.region": "north"})
	pgtest.Exec(t, server.Open(t), managedFixture)
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: server.TCPDSN() + "&user=administrator", Source: "pgoutput"})
	var difference error
	if region := pgtest.QueryValue[string](t, c.ConnectReplicaWithLongWait(t, 0), "SELECT concat(current_setting('app.region', true))"); region != "north" {
		difference = fmt.Errorf("app.region is %q, expected north", region)
	}
	testsupport.ExpectKnownIssue(t, "A managed server's custom parameters are not followed", `is ""`, difference)
}
