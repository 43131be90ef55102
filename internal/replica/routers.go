package replica

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/gateway"
	"slipstream/internal/notify"
	"slipstream/internal/schema"
)

func (n *node) newRouterConfig() gateway.RouterConfig {
	return gateway.RouterConfig{TokenFile: n.config.RouterTokenFile, GetHistory: n.historyTracker.getHistory, GetLatest: n.getLatestHistory,
		GetLocalPassword: n.getLocalPassword, HasPrimaryTypeOIDs: n.hasPrimaryTypeOIDs}
}

// refreshLocalTypes precedes the first snapshot of a store, and then runs periodically.
func (n *node) refreshLocalTypes(ctx context.Context, conn *pgx.Conn) error {
	previous := n.localTypes.Load()
	next, err := previous.Refresh(ctx, conn)
	if err == nil {
		n.localTypes.CompareAndSwap(previous, next) // An announcement in between is newer.
	}
	return err
}

// routerStatusLifetime exceeds the time after which a router has either read the replica's status again, or stopped using the replica.
const routerStatusLifetime = time.Second

// announceLocalTypes implements schema.Options.OnLocalTypes. It delays the commit of the first such type until the routers know of it.
func (n *node) announceLocalTypes(ctx context.Context, local schema.LocalTypes) {
	if previous := n.localTypes.Swap(&local); previous != nil && previous.Reason == "" && len(n.gateway.ListRouterURLs()) > 0 {
		notify.Sleep(ctx, routerStatusLifetime)
	}
}

func (n *node) hasPrimaryTypeOIDs() bool {
	local := n.localTypes.Load()
	return local != nil && local.Reason == ""
}

func (n *node) getLocalPassword(role string) string {
	if password := n.readerPassword.attempted.Load(); password != nil && role == schema.ReaderRole {
		return *password
	}
	return ""
}
