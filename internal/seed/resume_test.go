package seed

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/rangeset"
	"slipstream/internal/seed/scan"
)

func TestMissingRangesHaveTheirShareOfBytesAndNoSmallPart(t *testing.T) {
	t.Parallel()
	ranges := []scan.BlockRange{{First: 0, End: 10, Bytes: 100}, {First: 10, End: 20, Bytes: 100}, {First: 20, Bytes: 100}}
	for _, test := range []struct {
		copied   rangeset.Set[int64]
		expected []scan.BlockRange
	}{
		{nil, ranges},
		{rangeset.Set[int64]{{Start: 0, End: 4}}, []scan.BlockRange{{First: 4, End: 10, Bytes: 60}, ranges[1], ranges[2]}},
		{rangeset.Set[int64]{{Start: 0, End: 9}}, []scan.BlockRange{{First: 9, End: 20, Bytes: 110}, ranges[2]}},
		{rangeset.Set[int64]{{Start: 0, End: 19}}, []scan.BlockRange{{First: 19, Bytes: 110}}},
		{rangeset.Set[int64]{{Start: 1, End: 20}}, []scan.BlockRange{{First: 0, End: 1, Bytes: 10}, ranges[2]}},
		{rangeset.Set[int64]{allBlocks}, []scan.BlockRange{emptyRange}},
	} {
		table := &tableLoad{Table: &scan.Table{Ranges: ranges}, copiedBlocks: test.copied}
		if missing := table.listMissingRanges(); !slices.Equal(missing, test.expected) {
			t.Errorf("after the blocks %v, the missing ranges are %v, expected %v", test.copied, missing, test.expected)
		}
	}
}

func TestSeedWaitsForARelayWithoutASnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 10000)", nil)
	f.config.MaxSnapshotAge, f.config.RangeBytes, f.config.DataDirectory = time.Nanosecond, 16<<10, f.store.DataDirectory()
	f.config.SaveState = func(context.Context, State) error { return nil }
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	isWaiting, result := make(chan struct{}), make(chan error, 1)
	f.config.VisitChanges = func(ctx context.Context, _ change.History, _, _ change.Position, _ func(*change.Change) error) error {
		close(isWaiting)
		<-ctx.Done()
		return ctx.Err()
	}
	go func() {
		_, err := Run(ctx, f.config)
		result <- err
	}()
	select {
	case <-isWaiting:
	case err := <-result:
		t.Fatalf("Run returned %v before it read the log", err)
	}
	pgtest.WaitUntil(t, "the seed has no snapshot on the primary", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT count(backend_xmin) = 0 FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")
	})
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("Run returned %v, expected its cancellation", err)
	}
}
