package schema

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// checkUndisturbed fails if the replica needed another seed or its watchdog to follow the primary.
func checkUndisturbed(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 || status.WatchdogResolutions != 0 {
		t.Errorf("%d seeds (%s) and %d watchdog resolutions, expected 1 and 0", status.SeedCount, status.SeedReason, status.WatchdogResolutions)
	}
}

func checkRefused(t *testing.T, conn *pgx.Conn, sql, reason string) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("%s: error %v, expected one with %q", sql, err, reason)
	}
}

// connectReplica opens a session that accepts any prefix, so that a busy machine cannot make it stale.
func connectReplica(t *testing.T, c *clustertest.Cluster) *pgx.Conn {
	t.Helper()
	conn := c.ConnectReplica(t, 0)
	pgtest.Exec(t, conn, "SET slipstream.max_staleness = 'off'; SET slipstream.wait_timeout = '1min'")
	return conn
}

func waitForReplica(t *testing.T, conn *pgx.Conn, condition string) {
	t.Helper()
	pgtest.WaitUntil(t, condition, func() bool {
		var holds bool
		return conn.QueryRow(t.Context(), condition).Scan(&holds) == nil && holds
	})
}

// repeatInBackground calls action until stop is called, and fails the test on its first error.
func repeatInBackground(t *testing.T, action func(context.Context) error) (stop func()) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !isStopped.Load() {
			if err := action(context.Background()); err != nil {
				t.Error(err)
				return
			}
		}
	})
	stop = func() {
		isStopped.Store(true)
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}
