package replica

import (
	"context"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/replica/tablesync"
	"slipstream/internal/schema"
)

// relaySource follows the source that feeds the replica's relay, which decides whether tables with some types can be replicated.
type relaySource struct {
	isWAL atomic.Bool
	// reportCount counts the first report and each change. reviewedCount is its value when the refused tables were last reconsidered.
	reportCount, reviewedCount atomic.Uint64
}

func (s *relaySource) record(isWAL bool) {
	if s.isWAL.Swap(isWAL) != isWAL || s.reportCount.Load() == 0 {
		s.reportCount.Add(1)
	}
}

// followRelaySource has the tables copied that were refused for the previous source. In the other direction
// a table stays readable until the new source marks one of its rows, so a short failover costs an unchanged table nothing.
func (n *node) followRelaySource(ctx context.Context, conn *pgx.Conn, engine *apply.Engine) error {
	return notify.RepeatPeriodically(ctx, inspectionPeriod, func() error {
		reportCount := n.relaySource.reportCount.Load()
		if reportCount == n.relaySource.reviewedCount.Load() || n.relaySource.isWAL.Load() {
			return nil
		}
		ids, err := schema.ListSourceDependentTables(ctx, conn)
		if err == nil && len(ids) > 0 {
			err = n.reconsiderTables(ctx, conn, engine, ids)
		}
		if err == nil {
			n.relaySource.reviewedCount.Store(reportCount)
		}
		return err
	})
}

func (n *node) reconsiderTables(ctx context.Context, conn *pgx.Conn, engine *apply.Engine, ids []change.TableID) error {
	return tablesync.RunBetweenCommits(engine, func(change.Position) error {
		defer n.medium.RequireImage() // The log does not have the request.
		return tablesync.ChangeTableStates(ctx, conn, func() error {
			for _, id := range ids {
				if _, err := schema.ReconsiderTable(ctx, conn, id, n.config.Schema); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
