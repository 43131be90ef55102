package operations

import (
	"slices"
	"syscall"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelayReportsUnusedSlotsAndAllowsASmartShutdown(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, RelayCount: 2, ReplicaCount: -1, Fixture: "CREATE TABLE note (id int PRIMARY KEY)"})
		retiredSlot := c.GetRelayStatus(t, 1).Slot
		testsupport.RequireNoError(t, c.Relays[1].Stop())
		pgtest.WaitUntil(t, "the running relay reports the other's slot", func() bool {
			return slices.EqualFunc(c.GetRelayStatus(t, 0).InactiveSlots, []string{retiredSlot},
				func(slot admin.InactiveSlot, name string) bool { return slot.Name == name && slot.RetainedBytes > 0 })
		})

		user := c.ConnectPrimary(t)
		testsupport.RequireNoError(t, syscall.Kill(c.Primary.PID(), syscall.SIGTERM))
		startTime := pgtest.QueryValue[string](t, user, "SELECT now()::text")
		pgtest.WaitUntil(t, "the relay continues while a user is connected", func() bool {
			return pgtest.QueryValue[bool](t, user,
				"SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'slipstream' AND query_start > $1::text::timestamptz + interval '3 s')", startTime)
		})
		pgtest.Exec(t, user, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name <> 'slipstream' AND pid <> pg_backend_pid()")
		testsupport.RequireNoError(t, user.Close(t.Context()))
		pgtest.WaitUntil(t, "the primary has shut down", func() bool {
			select {
			case <-c.Primary.Exited():
				return true
			default:
				return false
			}
		})
	})
}
