package operations

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestStatusReportsAMissingReplicaUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	relay, replica := c.Relays[0], c.Replicas[0]
	status, forget := []string{"status", "--admin-url", relay.AdminURL()}, []string{"forget", replica.AdminAddress, "--admin-url", relay.AdminURL()}
	expectOutput(t, forget, 1, "as missing")
	testsupport.RequireNoError(t, replica.Stop())
	isReportedMissing := func() bool {
		result := runSlipstream(t, status...)
		return result.status == 1 && strings.Contains(result.stdout, "slipstream forget "+replica.AdminURL())
	}
	pgtest.WaitUntil(t, "status reports the replica as missing", isReportedMissing)
	testsupport.RequireNoError(t, relay.Stop())
	testsupport.RequireNoError(t, relay.Start())
	pgtest.WaitUntil(t, "the restarted relay remembers the replica", isReportedMissing)
	expectOutput(t, forget, 0, "Forgot")
	pgtest.WaitUntil(t, "the fleet is healthy", func() bool { return runSlipstream(t, status...).status == 0 })
}
