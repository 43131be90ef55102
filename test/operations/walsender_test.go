package operations

import (
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestStatusReportsASaturatedWALSender(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", ReplicaCount: -1,
		Fixture: "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE person (id int PRIMARY KEY, mood mood)"})
	// The walsender has to look up the label, so the lock keeps it in one change for as long as the test needs.
	writer, blocker := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO person VALUES (1, 'glad')")
	pgtest.Exec(t, blocker, "BEGIN; LOCK pg_enum")
	pgtest.Exec(t, writer, "COMMIT")
	pgtest.WaitUntil(t, "status reports the saturation", func() bool {
		result := runSlipstream(t, "status", "--admin-url", c.Relays[0].AdminURL())
		return result.status == 1 && strings.Contains(result.stdout, "walsender on the primary is saturated") && strings.Contains(result.stdout, "Lock:relation")
	})
	// A sample has no walsender while the relay replaces a silent one.
	pgtest.WaitUntil(t, "the saturated walsender has a utilization and a backlog", func() bool {
		walSender := c.GetRelayStatus(t, 0).WALSender
		return walSender.IsSaturated && walSender.Utilization > 0 && walSender.BacklogBytes > 0
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	pgtest.WaitUntil(t, "the walsender has caught up", func() bool {
		status := c.GetRelayStatus(t, 0)
		return status.State == admin.RelayStreaming && !status.WALSender.IsSaturated
	})

	if c.Installation.MajorVersion < 17 {
		return
	}
	pgtest.Exec(t, writer, "SELECT pg_create_physical_replication_slot('absent_standby', true)")
	pgtest.Exec(t, writer, "ALTER SYSTEM SET synchronized_standby_slots = absent_standby")
	pgtest.Exec(t, writer, "SELECT pg_reload_conf()")
	pgtest.WaitUntil(t, "status names the wait for the standby", func() bool {
		status := c.GetRelayStatus(t, 0)
		if status.WALSender.IsSaturated && strings.Contains(status.WALSender.WaitEvent, "Standby") {
			t.Fatalf("a walsender that waits for a standby counts as saturated: %s", status.Reason)
		}
		return strings.Contains(status.Reason, "synchronized_standby_slots")
	})
	pgtest.Exec(t, writer, "ALTER SYSTEM RESET synchronized_standby_slots")
	pgtest.Exec(t, writer, "SELECT pg_reload_conf()")
}
