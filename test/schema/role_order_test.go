package schema

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestRoleChangesKeepCommitOrderOnPgoutput(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: payrollFixture})
	checkNoSnapshotLeaks(t, c)
	checkUndisturbed(t, c)
}

func TestReadsContinueDuringRoleChanges(t *testing.T) {
	t.Parallel()
	checkReadsDuringRoleChanges(t, "SELECT")
}

func TestReadsContinueDuringRoleChangesBesideOpenOne(t *testing.T) {
	t.Parallel()
	checkReadsDuringRoleChanges(t, "BEGIN; CREATE ROLE migrated IN ROLE pg_monitor")
}

// checkReadsDuringRoleChanges runs openingSQL in a session of the primary that then stays idle.
func checkReadsDuringRoleChanges(t *testing.T, openingSQL string) {
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: payrollFixture})
		pgtest.Exec(t, c.ConnectPrimary(t), openingSQL)
		var changeCount atomic.Int64
		var changeRoles []func(context.Context) error
		for index := range 2 {
			conn := c.ConnectPrimary(t)
			pgtest.Exec(t, conn, fmt.Sprintf("CREATE ROLE tenant_%d; CREATE ROLE group_%[1]d", index))
			var isGranted bool
			changeRoles = append(changeRoles, func(ctx context.Context) error {
				statement := "GRANT group_%[1]d TO tenant_%[1]d"
				if isGranted = !isGranted; !isGranted {
					statement = "REVOKE group_%[1]d FROM tenant_%[1]d"
				}
				_, err := conn.Exec(ctx, fmt.Sprintf(statement+"; INSERT INTO salary VALUES (%[2]d)", index, changeCount.Add(1)))
				return err
			})
		}
		observer := c.ConnectPrimary(t)
		readDuringSeries := func() {
			for _, changeRole := range changeRoles {
				defer repeatInBackground(t, changeRole)()
			}
			if openingSQL != "SELECT" { // On a slow machine the series also has pauses of its own.
				pgtest.WaitUntil(t, "the relay pauses the role changes", func() bool {
					return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query ~ 'pg_sleep_until' AND pid <> pg_backend_pid())")
				})
			}
			expected := changeCount.Load() + 200
			pgtest.WaitUntil(t, "the roles change", func() bool { return changeCount.Load() > expected+2 })
			if actual := queryAsAlice(t, c.Replicas[0].DSN(), requirementFresh, fmt.Sprintf("SELECT count(*) > %d FROM salary", expected)); actual != "true" {
				t.Fatalf("a fresh read gives %s, expected true", actual)
			}
		}
		// On a busy machine a series outpaces the replica, so each read would multiply the next one's backlog.
		for range 3 {
			readDuringSeries()
			c.WaitUntilCaughtUp(t)
		}
	})
}
