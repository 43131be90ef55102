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
	source atomic.Int32
	// changeCount counts the changes of source. reviewedCount is its value when the refused tables were last reconsidered.
	changeCount, reviewedCount atomic.Uint64
}

func (s *relaySource) get() schema.Source { return schema.Source(s.source.Load()) }

func (s *relaySource) record(isWAL bool) {
	source := schema.SourcePgoutput
	if isWAL {
		source = schema.SourceWAL
	}
	if s.source.Swap(int32(source)) != int32(source) {
		s.changeCount.Add(1)
	}
}

// followRelaySource has the tables copied that were refused for the previous source. A table that the new source
// cannot deliver stays readable until one of its rows arrives, so a short failover costs an unchanged table nothing.
func (n *node) followRelaySource(ctx context.Context, conn *pgx.Conn, engine *apply.Engine) error {
	return notify.RepeatPeriodically(ctx, inspectionPeriod, func() error {
		changeCount := n.relaySource.changeCount.Load()
		if changeCount == n.relaySource.reviewedCount.Load() {
			return nil
		}
		ids, err := schema.ListDeliverableTables(ctx, conn, n.relaySource.get())
		if err == nil && len(ids) > 0 {
			err = n.reconsiderTables(ctx, conn, engine, ids)
		}
		if err == nil {
			n.relaySource.reviewedCount.Store(changeCount)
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
