package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/notify"
	"slipstream/internal/store"
)

// copyBlockerPeriod is the least time for which a reader or maintenance may block the work on a table that is not ready.
const copyBlockerPeriod = 100 * time.Millisecond

func (n *node) connectForCopy(ctx context.Context, database string) (*pgx.Conn, error) {
	return store.ConnectForCopy(ctx, n.server, database)
}

// runWithLockPriority calls run with a connection of store.ConnectForCopy, and meanwhile ends each store.CopyBlocker.
// Otherwise one idle reader would keep a table unreadable for all others.
func (n *node) runWithLockPriority(ctx context.Context, database string, run func(*pgx.Conn) error) error {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitorCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitor.Go(func() {
		if notify.Sleep(monitorCtx, copyBlockerPeriod) {
			// The other housekeeping tasks report a damaged store or a full disk.
			_ = n.runHousekeeping(monitorCtx, database, "end the sessions that block a table copy", func(conn *pgx.Conn) error { return n.endCopyBlockers(monitorCtx, conn) })
		}
	})
	conn, err := n.connectForCopy(ctx, database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return run(conn)
}

func (n *node) endCopyBlockers(ctx context.Context, conn *pgx.Conn) error {
	var previous []store.CopyBlocker
	return notify.RepeatPeriodically(ctx, copyBlockerPeriod, func() error {
		blockers, err := store.ListCopyBlockers(ctx, conn)
		for _, blocker := range blockers {
			if err == nil && slices.Contains(previous, blocker) && !n.gateway.InterruptReader(blocker.ProcessID) && blocker.IsMaintenance {
				_, err = conn.Exec(ctx, "SELECT pg_terminate_backend($1)", blocker.ProcessID)
			}
		}
		previous = blockers
		return err
	})
}

func (n *node) listLongGraceTimes() map[apply.SessionID]time.Duration {
	graceTimes := map[apply.SessionID]time.Duration{}
	for processID, graceTime := range n.gateway.ListLongGraceTimes() {
		graceTimes[apply.SessionID(processID)] = graceTime
	}
	return graceTimes
}
