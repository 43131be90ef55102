package gateway

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// A login that waits for the replica to catch up requests an urgent heartbeat.
func TestFailedLoginHidesWhetherItsRoleExists(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	checkWait := func(login func()) bool {
		pgtest.WaitUntil(t, "the replica is fresh", func() bool { return r.publisher.GetStatus().Staleness < newRoleTimeout/4 })
		count := r.urgentRequestCount.Load()
		login()
		return r.urgentRequestCount.Load() > count
	}
	r.connect() // An earlier login of the role from this address must not show.
	for _, keywords := range []string{"user=unknown", "password=wrong", "password=wrong"} {
		pgtest.WaitUntil(t, "the login with "+keywords+" waits", func() bool { return checkWait(func() { r.expectLoginError("28P01", keywords) }) })
	}
	r.becomeStale()
	count := r.urgentRequestCount.Load()
	if r.expectLoginError("28P01", "user=unknown"); r.urgentRequestCount.Load() > count {
		t.Error("an unknown role has waited for a stale replica")
	}
}
