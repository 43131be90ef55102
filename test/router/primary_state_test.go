package router

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
)

const primaryStateFixture = `
	CREATE VIEW seeding AS SELECT setseed(0.5)::text;
	GRANT SELECT ON seeding TO app;`

// TestStateOnPrimary has one connection to the primary, so each client's write takes the slot of the previous client.
func TestStateOnPrimary(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture + primaryStateFixture},
		"--primary-pool-size", "1").runInOrder(t,
		namedTest{"exclusive backends", testPrimaryBackendServesOneSession},
		namedTest{"local buffers", testSettingThatUsedBackendRefuses},
	)
}

// onPrimary returns sql in a transaction, which runs on the primary.
func onPrimary(sql string) string { return "BEGIN; " + sql + "; COMMIT" }

func testPrimaryBackendServesOneSession(t *testing.T, f *fleet) {
	first, second := f.connect(t), f.connect(t)
	backend := first.query(onPrimary("SELECT pg_backend_pid()"))
	first.expect(onReplica, "t I")
	first.expect(onPrimary("SELECT pg_backend_pid()"), backend)
	if other := second.query(onPrimary("SELECT pg_backend_pid()")); other == backend || strings.Contains(other, "!") {
		t.Errorf("the second client got %q, and the first one %q", other, backend)
	}
}

func testSettingThatUsedBackendRefuses(t *testing.T, f *fleet) {
	first, second := f.connect(t), f.connect(t)
	first.expect(onPrimary("CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 1"), "I")
	for _, c := range []*client{first, second} {
		c.expect("SET temp_buffers = '32MB'; "+onReplica, "t I")
		c.expect(onPrimary("SHOW temp_buffers"), "32MB I")
	}
}
