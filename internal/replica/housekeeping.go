package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/schema"
	"slipstream/internal/schema/description"
	"slipstream/internal/store"
	"slipstream/internal/store/checkpoint"
	"slipstream/internal/store/vacuum"
	"slipstream/internal/watchdog"
)

const housekeepingRetryDelay = 200 * time.Millisecond

// runHousekeeping runs a task beside apply, on a new connection after each error. Such an error says nothing about
// the store's rows: apply terminates a session that blocks it, and DDL can drop what a query has just listed.
// So it returns only when ctx ends, the store is damaged or stalls, the disk is full, or the database was renamed.
func (n *node) runHousekeeping(ctx context.Context, database, taskName string, task func(*pgx.Conn) error) error {
	var failures errorlog.Limiter
	for {
		err := n.useDatabase(ctx, database, task)
		if err == nil {
			return nil
		}
		if err = fmt.Errorf("%s: %w", taskName, err); store.IsDamaged(err) || store.IsDiskFull(err) || errors.Is(err, watchdog.ErrStalled) ||
			errors.Is(err, schema.ErrDatabaseRenamed) || errors.Is(err, description.ErrReseed) {
			return err
		}
		if !notify.Sleep(ctx, housekeepingRetryDelay) {
			return ctx.Err()
		}
		failures.Warn(n.logger, "a housekeeping task failed and starts again", err)
	}
}

func (n *node) scheduleCheckpoints(ctx context.Context, conn *pgx.Conn) error {
	if checkpoint.IsScheduledByUser(n.config.StoreSettings) {
		return nil
	}
	return checkpoint.Schedule(ctx, n.server, conn, func(redoTime time.Duration) { n.estimatedRedoTime.Store(int64(redoTime)) })
}

func (n *node) scheduleVacuums(ctx context.Context, conn *pgx.Conn, database string) error {
	return vacuum.Schedule(ctx, conn, func(ctx context.Context, use func(*pgx.Conn) error) error { return n.useDatabase(ctx, database, use) })
}
