package router

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// TestDefaultPoolLeavesConnectionsOfPrimary has more idle writers than a router may have connections. A second router takes as many.
func TestDefaultPoolLeavesConnectionsOfPrimary(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture})
	primary := f.ConnectPrimary(t)
	share := pgtest.QueryValue[int](t, primary, "SELECT current_setting('max_connections')::int / 4")
	for range share + 3 {
		f.connect(t).expect("UPDATE counter SET value = value + 1", "I")
	}
	pgtest.WaitUntil(t, fmt.Sprintf("the router has %d backends", share), func() bool {
		return pgtest.QueryValue[int](t, primary, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") == share
	})
}

// testSequenceReadersShareThePool has one slot. Each call follows its INSERT in the same request, so no time limit can separate them.
func testSequenceReadersShareThePool(t *testing.T, f *fleet) {
	clients := []*client{f.connect(t), f.connect(t), f.connect(t)}
	for range 2 {
		for _, c := range clients {
			if values := strings.Fields(c.query("INSERT INTO event DEFAULT VALUES RETURNING id; SELECT lastval()")); len(values) != 3 || values[0] != values[1] {
				t.Fatalf("got %q (last error: %s)", values, c.lastError)
			}
		}
	}
	late := clients[0]
	late.expect("INSERT INTO event DEFAULT VALUES", "I")
	f.takePrimarySlot(t)
	var err error
	if response := late.query("SELECT lastval()"); strings.Contains(response, "!") {
		err = fmt.Errorf("got %s", response)
	}
	testsupport.ExpectKnownIssue(t, "A full pool can lose currval and lastval", "!55000", err)
}
