package seed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestRepairReleasesItsSnapshotDuringAnOutageOfTheRelays(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE note (id int PRIMARY KEY, body text); INSERT INTO note SELECT id, repeat('x', 100) FROM generate_series(1, 20000) id", nil)
	f.config.MaxSnapshotAge, f.config.RangeBytes = time.Millisecond, 64<<10
	f.config.SaveState = func(context.Context, State) error { return nil }
	var hasOutage atomic.Bool
	f.config.VisitChanges = func(ctx context.Context, _ change.History, after, through change.Position, _ func(*change.Change) error) error {
		if after < through { // The outage begins with the first repair.
			hasOutage.Store(true)
		}
		if hasOutage.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		_, err := f.conn.Exec(ctx, "SELECT pg_current_xact_id()") // The next snapshot has a later position.
		return err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if _, err := Run(ctx, f.config); !errors.Is(err, errNoRelay) {
		t.Fatalf("Run returned %v, expected %v", err, errNoRelay)
	}
	pgtest.WaitUntil(t, "the seed has no snapshot on the primary", func() bool {
		return !pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'slipstream' AND backend_xmin IS NOT NULL)")
	})
}
