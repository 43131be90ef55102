package replica

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/gateway"
	"slipstream/internal/relay"
	"slipstream/internal/replica/tablesync"
	"slipstream/internal/seed"
	"slipstream/internal/store"
)

// syncNode is the tablesync.Node of a replica.
type syncNode struct{ *node }

func (n *node) newSynchronizer(database string) *tablesync.Synchronizer {
	return tablesync.New(syncNode{n}, tablesync.Config{
		Store:          store.Config{Server: n.server, Database: database, Schema: n.config.Schema, AmbiguousKeys: &n.ambiguousKeys},
		SpillDirectory: n.getSpillDirectory(), Logger: n.logger,
	})
}

func (n syncNode) NewRelayConfig() relay.ClientConfig {
	config := n.newFollowingRelayConfig("table copy")
	if subscription := n.subscription.Load(); subscription != nil {
		index := max(0, slices.Index(config.Addresses, subscription.GetStatus().Address))
		config.Addresses = slices.Concat(config.Addresses[index:], config.Addresses[:index])
	}
	return config
}

func (n syncNode) GetLineage() change.Lineage { return n.historyTracker.getHistory().Lineage }

func (n syncNode) NewSeedConfig() seed.Config { return n.newSeedConfig() }

func (n syncNode) ListPeers(ctx context.Context, history change.History) []string {
	return n.listPeers(ctx, history)
}

func (n syncNode) ConfirmPrimarySnapshot(ctx context.Context, history change.History, position change.Position, startTime time.Time) error {
	_, err := n.confirmPrimarySnapshot(ctx, history, position, startTime)
	return err
}

func (n syncNode) IsFresh() bool {
	return isFresh(n.publisher.GetStatus(), gateway.DefaultMaxStaleness)
}

func (n syncNode) HasCommitsUntil(end time.Time) bool { return n.hasCommitsUntil(end) }

func (n syncNode) RunWithLockPriority(ctx context.Context, database string, run func(*pgx.Conn) error) error {
	return n.runWithLockPriority(ctx, database, run)
}

func (n syncNode) RequireImage() { n.medium.RequireImage() }

func (n syncNode) ReportActivity(isBusy bool, failure error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isCopyingTables, n.tableCopyError = isBusy, failure
}

func (n syncNode) RefreshTableStatus(ctx context.Context, conn *pgx.Conn) error {
	return n.listUnavailableTables(ctx, conn)
}
