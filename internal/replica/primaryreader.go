package replica

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
)

// primaryReadTimeout bounds one read of a primaryReader, with the wait for earlier ones.
const primaryReadTimeout = 30 * time.Second

// primaryReader is the gateway.PrimaryReader. Clients cause its reads, so it uses one connection to the primary at a time.
type primaryReader struct {
	dsn  string
	turn *semaphore.Weighted
}

func newPrimaryReader(dsn string) *primaryReader {
	return &primaryReader{dsn: dsn, turn: semaphore.NewWeighted(1)}
}

func (r *primaryReader) ListDumpOmissions(ctx context.Context) (omissions string, err error) {
	err = r.usePrimary(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
		omissions, err = capture.ListDumpOmissions(ctx, conn)
		return err
	})
	return omissions, err
}

func (r *primaryReader) usePrimary(ctx context.Context, use func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, primaryReadTimeout)
	defer cancel()
	if err := r.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.turn.Release(1)
	conn, err := primary.Connect(ctx, r.dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(ctx, conn)
}
