package router

import (
	"errors"
	"strings"
	"testing"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestOutageStaleness(t *testing.T) {
	t.Parallel()
	const read = "SELECT value FROM counter"
	f := startFleet(t, clustertest.Options{}, "--outage-staleness", "10min")
	f.useOnly(t, 0)
	unstated, ahead := f.connect(t), f.connect(t, "options=-c slipstream.wait_timeout=1s")
	stated := f.connect(t, "options=-c slipstream.max_staleness=2s -c slipstream.wait_timeout=1s")
	if value := unstated.conn.ParameterStatus("slipstream.outage_staleness"); value != "off" {
		t.Errorf("the login reported slipstream.outage_staleness = %q", value)
	}
	f.relayLinks[1].refuse()
	f.ExecPrimary(t, "UPDATE counter SET value = 1")
	pgtest.WaitUntil(t, "the client has read the update", func() bool { return strings.HasSuffix(ahead.query(read), "1 I") })

	// The read waits for up to a minute if the outage has not begun yet, and is then repeated under the policy.
	f.Primary.Kill()
	f.waitForRoute(t, 0, admin.RouteStale)
	unstated.expect(read, "slipstream.outage_staleness=600000ms 1 I")
	unstated.expect("SHOW slipstream.max_staleness", "10min I")
	unstated.expect("BEGIN; SET LOCAL slipstream.max_staleness = '1s'; SET LOCAL slipstream.wait_timeout = 0; "+read, "!72000 E")
	unstated.expect("ROLLBACK", "I")
	pgtest.WaitUntil(t, "a read is refused without its wait_timeout", func() bool {
		startedAt := time.Now()
		stated.expect(read, "!72000 I")
		return time.Since(startedAt) < time.Second
	})

	// The other replica is within the bound, but lacks what the session has read.
	f.routerLinks[1].heal()
	f.routerLinks[0].refuse()
	f.waitForRoute(t, 1, admin.RouteStale)
	f.waitForRoute(t, 0, admin.RouteUnreachable)
	f.connect(t).expect(read, "slipstream.outage_staleness=600000ms 0 I")
	if response := ahead.query(read); !strings.HasSuffix(response, "!72000 I") {
		t.Errorf("a session that has read the update got %q from a replica without it", response)
	}

	// After a restart it does not know its staleness.
	testsupport.RequireNoError(t, errors.Join(f.Replicas[1].Stop(), f.Replicas[1].Start()))
	pgtest.WaitUntil(t, "the restarted replica serves", func() bool {
		route := f.GetRouterStatus(t, 0).Replicas[1]
		return route.State == admin.RouteStale && route.StalenessSeconds == nil
	})
	f.connect(t, "options=-c slipstream.wait_timeout=0").expect(read, "slipstream.outage_staleness=600000ms !72000 I")

	testsupport.RequireNoError(t, f.Primary.Start(t.Context()))
	f.addRoute(t, 0)
	pgtest.WaitUntil(t, "the session is told of the outage's end", func() bool { return unstated.query(read) == "slipstream.outage_staleness=off 1 I" })
}
