package faults_test

import (
	"fmt"
	"testing"

	"slipstream/internal/testsupport"
)

func TestUnreachablePromotedHostIsNoticed(t *testing.T) {
	t.Parallel()
	c := startFailoverCluster(t, "pgoutput")
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	c.stopStandby(t)
	c.promoteStandby(t)
	c.PrimaryDSN = c.standby.TCPDSN()
	c.insertRows(t, "new", 10)
	c.standby.Stop()
	testsupport.RequireNoError(t, c.Relays[0].Start())
	var checkErr error
	if origins, err := c.readOrigins(t.Context(), "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '2min'"); err == nil {
		checkErr = fmt.Errorf("a fresh read has rows of %q", origins)
	}
	testsupport.ExpectKnownIssue(t, "An unreachable promoted host goes unnoticed", `rows of "shared"`, checkErr)
}
