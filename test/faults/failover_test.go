package faults_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const (
	failoverFixture = "CREATE TABLE entry (id integer PRIMARY KEY, origin text NOT NULL); INSERT INTO entry VALUES (0, 'shared')"
	// originsSQL names the histories that a state has rows of.
	originsSQL = "SELECT string_agg(DISTINCT origin, ',' ORDER BY origin) FROM entry"
)

// failoverCluster is a relay and a replica whose DSN lists a primary and its physical standby.
type failoverCluster struct {
	*clustertest.Cluster
	primary, standby *pgtest.Server
	rowCount         int
}

func startFailoverCluster(t *testing.T, source string) *failoverCluster {
	// Without vacuum, the catalog rows that a copied slot needs still exist on the standby.
	settings := map[string]string{"wal_keep_size": "1GB", "autovacuum": "off"}
	primary := pgtest.StartPrimary(t, settings)
	standby := primary.StartStandby(t, settings)
	dsn := pgtest.FormatDSN(primary.Port(), standby.Port()) + "&target_session_attrs=read-write"
	cluster := clustertest.Start(t, clustertest.Options{Source: source, PrimaryDSN: dsn, Fixture: failoverFixture})
	return &failoverCluster{Cluster: cluster, primary: primary, standby: standby}
}

// insertRows commits new rows on whichever server is writable.
func (c *failoverCluster) insertRows(t *testing.T, origin string, count int) {
	t.Helper()
	c.ExecPrimary(t, "INSERT INTO entry SELECT generate_series($1::integer, $2::integer), $3", c.rowCount+1, c.rowCount+count, origin)
	c.rowCount += count
}

// stopStandby stops the standby once it has replayed all that the primary has flushed.
func (c *failoverCluster) stopStandby(t *testing.T) {
	position := pgtest.QueryValue[string](t, c.primary.Open(t), "SELECT pg_current_wal_flush_lsn()::text")
	standby := c.standby.Open(t)
	pgtest.WaitUntil(t, "the standby has replayed "+position, func() bool {
		return pgtest.QueryValue[bool](t, standby, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position)
	})
	c.standby.Stop()
}

// copySlots makes the slots survive a failover, as failover managers do before PostgreSQL 17. The standby is stopped.
func (c *failoverCluster) copySlots(t *testing.T) {
	source, destination := filepath.Join(c.primary.DataDirectory(), "pg_replslot"), c.standby.DataDirectory()
	if output, err := exec.Command("cp", "-a", source, destination).CombinedOutput(); err != nil {
		t.Fatalf("copy %s: %v: %s", source, err, output)
	}
}

func (c *failoverCluster) promoteStandby(t *testing.T) {
	testsupport.RequireNoError(t, c.standby.Start(t.Context()))
	c.standby.Promote(t)
}

func TestFailoverWithSurvivingSlotNeedsNoSeed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startFailoverCluster(t, source)
		c.insertRows(t, "shared", 10)
		c.WaitUntilCaughtUp(t)
		seedCount := c.GetReplicaStatus(t, 0).SeedCount

		// The relay is down for the last commits, so it has to read the old timeline from the new primary.
		c.Relays[0].Kill()
		c.insertRows(t, "shared", 20_000)
		pgtest.Exec(t, c.primary.Open(t), "BEGIN; INSERT INTO entry SELECT -generate_series(1, 20000), 'uncommitted'")
		c.stopStandby(t)
		c.primary.Kill()
		c.copySlots(t)
		c.promoteStandby(t)
		c.insertRows(t, "new", 10)
		testsupport.RequireNoError(t, c.Relays[0].Start())
		c.CompareTables(t)

		// Both nodes must have stored the new timeline.
		for _, node := range c.Nodes() {
			if status := c.GetReplicaStatus(t, 0); status.SeedCount != seedCount {
				t.Fatalf("the replica seeded again: %s", status.SeedReason)
			}
			testsupport.RequireNoError(t, node.Restart())
			c.insertRows(t, "new", 10)
			c.CompareTables(t)
		}
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
			t.Fatalf("the replica seeded after its restart: %s", status.SeedReason)
		}
	})
}

func TestSwitchoverWithRunningRelayNeedsNoSeed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startFailoverCluster(t, source)
		c.insertRows(t, "shared", 20_000)
		c.WaitUntilCaughtUp(t)
		seedCount := c.GetReplicaStatus(t, 0).SeedCount
		c.primary.Stop() // A clean shutdown sends the standby all WAL.
		c.standby.Stop()
		c.copySlots(t)
		c.promoteStandby(t)
		c.insertRows(t, "new", 10)
		c.CompareTables(t)
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != seedCount {
			t.Fatalf("the replica seeded again: %s", status.SeedReason)
		}
	})
}

// TestFailoverNeverServesLostHistory promotes a standby that lacks commits which the replica has applied.
func TestFailoverNeverServesLostHistory(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		slotSurvives bool
		// The row counts decide which timeline has the higher positions when the relay reconnects.
		lostRowCount, newRowCount int
	}{
		{"slot survives and the new timeline is ahead", true, 10, 30_000},
		{"slot survives and the new timeline is behind", true, 30_000, 10},
		{"slot is lost", false, 10, 10},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			clustertest.ForEachSource(t, func(t *testing.T, source string) {
				c := startFailoverCluster(t, source)
				c.insertRows(t, "shared", 10)
				c.WaitUntilCaughtUp(t)
				c.Relays[0].Kill() // The slot's file must not change while it is copied.
				c.stopStandby(t)
				if test.slotSurvives {
					c.copySlots(t)
				}
				testsupport.RequireNoError(t, c.Relays[0].Start())
				c.insertRows(t, "lost", test.lostRowCount)
				c.CompareTables(t)
				c.Relays[0].Kill()
				c.primary.Kill()
				killedAt := time.Now()
				c.promoteStandby(t)
				if !test.slotSurvives {
					c.ExecPrimary(t, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
				}
				c.insertRows(t, "new", test.newRowCount)
				minLSN := pgtest.QueryValue[string](t, c.standby.Open(t), "SELECT pg_current_wal_insert_lsn()::text")
				testsupport.RequireNoError(t, c.Relays[0].Start())
				c.checkReadsUntilConverged(t, killedAt, minLSN)
				c.CompareTables(t)
			})
		})
	}
}

// checkReadsUntilConverged reads with and without demands until the replica shows the new primary's rows.
func (c *failoverCluster) checkReadsUntilConverged(t *testing.T, killedAt time.Time, minLSN string) {
	const lostState, newState, forkState = "lost,shared", "new,shared", "shared"
	hasLeftLostHistory := false
	pgtest.WaitUntil(t, "the replica serves the new history", func() bool {
		isOverdue := time.Since(killedAt) > 2*time.Second
		unbounded, _ := c.readOrigins(t.Context(), "SET slipstream.max_staleness = 'off'")
		fresh, _ := c.readOrigins(t.Context(), "SET slipstream.max_staleness = '2s'")
		for _, origins := range []string{unbounded, fresh} {
			switch origins {
			case "":
			case forkState, newState:
				hasLeftLostHistory = true
			case lostState:
				if hasLeftLostHistory {
					t.Fatal("the replica returned to the lost history")
				}
			default:
				t.Fatalf("the replica has rows of %q, a state that neither primary had", origins)
			}
		}
		if isOverdue && fresh == lostState {
			t.Fatal("the replica served the lost history as fresh, more than 2 s after its primary was killed")
		}
		own, err := c.readOrigins(t.Context(), "SET slipstream.max_staleness = 'off'; SET slipstream.min_lsn = '"+minLSN+"'")
		if err == nil && own != newState {
			t.Fatalf("a read with min_lsn=%s from the new primary returned rows of %q", minLSN, own)
		}
		return own == newState
	})
}

func (c *failoverCluster) readOrigins(ctx context.Context, requirementSQL string) (origins string, err error) {
	ctx, cancel := context.WithTimeout(ctx, clustertest.Timeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, c.Replicas[0].DSN())
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if _, err = conn.Exec(ctx, "SET slipstream.wait_timeout = '50ms'; "+requirementSQL); err == nil {
		err = conn.QueryRow(ctx, originsSQL).Scan(&origins)
	}
	return origins, err
}
