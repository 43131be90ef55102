package schema

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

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
		for index := range 2 {
			conn := c.ConnectPrimary(t)
			pgtest.Exec(t, conn, fmt.Sprintf("CREATE ROLE tenant_%d; CREATE ROLE group_%[1]d", index))
			var isGranted bool
			defer repeatInBackground(t, func(ctx context.Context) error {
				statement := "GRANT group_%[1]d TO tenant_%[1]d"
				if isGranted = !isGranted; !isGranted {
					statement = "REVOKE group_%[1]d FROM tenant_%[1]d"
				}
				_, err := conn.Exec(ctx, fmt.Sprintf(statement+"; INSERT INTO salary VALUES (%[2]d)", index, changeCount.Add(1)))
				return err
			})()
		}
		if openingSQL != "SELECT" { // On a slow machine the series also has pauses of its own.
			observer := c.ConnectPrimary(t)
			pgtest.WaitUntil(t, "the relay pauses the role changes", func() bool {
				return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query ~ 'pg_sleep_until' AND pid <> pg_backend_pid())")
			})
		}

		// The series lasts until all reads are answered, and can outpace a busy replica. So a read waits
		// for the previous one for at most maxReadInterval. Otherwise each wait would multiply the next backlog.
		const readCount, maxReadInterval = 3, 2 * time.Second
		const requirement = "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '10min'"
		results := make(chan string, readCount)
		for range readCount {
			expected, answered := changeCount.Load()+200, make(chan struct{})
			pgtest.WaitUntil(t, "the roles change", func() bool { return changeCount.Load() > expected+2 })
			go func() {
				defer close(answered)
				results <- queryAsAlice(t, c.Replicas[0].DSN(), requirement, fmt.Sprintf("SELECT count(*) > %d FROM salary", expected))
			}()
			select {
			case <-answered:
			case <-time.After(maxReadInterval):
			}
		}

		// The timeout of the reads starts when the store has the changes that precede them.
		store := c.ConnectStore(t, 0)
		for appliedID, lastID := int64(0), changeCount.Load(); appliedID < lastID && len(results) < readCount; {
			earlierID := appliedID
			pgtest.WaitUntil(t, "apply advances", func() bool {
				appliedID = pgtest.QueryValue[int64](t, store, "SELECT max(id) FROM public.salary")
				return appliedID > earlierID
			})
		}
		timeout := time.After(time.Minute)
		for index := range readCount {
			select {
			case actual := <-results:
				if actual != "true" {
					t.Fatalf("a fresh read gives %s, expected true", actual)
				}
			case <-timeout:
				t.Fatalf("%d of %d fresh reads were answered within a minute after the store had their rows", index, readCount)
			}
		}
	})
}
