package router

import (
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestConfirmedMinLSNSurvivesAChangeOfConnection(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{ReplicaCount: 1}, "--pool-size", "1")
	const unbounded = "SET slipstream.max_staleness = off; "
	confirmed, other := f.connect(t), f.connect(t)
	assignment := "SET slipstream.min_lsn = '" + pgtest.QueryValue[string](t, f.ConnectPrimary(t), "SELECT pg_current_wal_insert_lsn()::text") + "'"
	confirmed.expect(unbounded+assignment, "I")
	confirmed.expect(readCounter, "0 I")
	other.expect(unbounded+"SET slipstream.wait_timeout = 0", "I")
	f.WaitUntilCaughtUp(t)
	f.relayLinks[0].refuse()
	other.expect(readCounter, "0 I")
	confirmed.expect(readCounter, "0 I")

	f.waitForRoute(t, 0, admin.RouteStale)
	other.expect(assignment, "I")
	confirmed.expect(readCounter, "0 I")
	other.expect(readCounter, "!72000 I") // An equal value can be from another timeline.
}

// TestReadWaitsForAWriteAfterAnOutage has heartbeats that are missing for longer than the read may wait.
func TestReadWaitsForAWriteAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture}, "--connect-timeout", "15s")
	c := f.connect(t, "options=-c slipstream.max_staleness=off -c slipstream.wait_timeout=0")
	f.relayLinks[0].cut()
	pgtest.WaitUntil(t, "the outage has outlasted the timeout", func() bool { return *f.GetRouterStatus(t, 0).Replicas[0].StalenessSeconds > 16 })
	c.expect(incrementCounter, "1 I")
	c.sendQuery(readCounter)
	pgtest.WaitUntil(t, "the read has reached the replica", func() bool {
		return f.GetRouterStatus(t, 0).Replicas[0].ActiveConnections > 0 || f.countFaults(t, "behind", "fail") > 0
	})
	f.relayLinks[0].heal()
	if response := strings.Join(c.receive(unlimited), " "); response != "1 I" {
		t.Errorf("the read got %q (last error: %s)", response, c.lastError)
	}
}
