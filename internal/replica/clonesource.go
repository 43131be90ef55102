package replica

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
	"slipstream/internal/replica/tablesync"
	"slipstream/internal/schema"
	"slipstream/internal/schema/migration"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/clone"
)

const (
	// maxCloneSourceStaleness is that which a logical seed accepts of a peer.
	maxCloneSourceStaleness = 10 * time.Second
	// cloneLagThreshold is the staleness from which a clone gives way to apply, a quarter of the default bound.
	cloneLagThreshold = 500 * time.Millisecond
	// maxCloneWALBytes lasts minutes at the full load.
	maxCloneWALBytes = 8 << 30
	// maxImmediateRedoTime is exceeded only on a disk that is too slow for the store's usual checkpoints.
	maxImmediateRedoTime = 5 * time.Second
	// defaultWALSegmentBytes is PostgreSQL's.
	defaultWALSegmentBytes = 16 << 20
)

func (n *node) getCloneProfile() (clone.Profile, error) {
	migrations, err := migration.ListMigrations()
	profile := clone.Profile{
		Architecture: runtime.GOARCH, MajorVersion: n.server.Installation().MajorVersion, WALSegmentBytes: storeWALSegmentMebibytes << 20,
		IncludeTables: n.config.Schema.IncludeTables, ExcludeTables: n.config.Schema.ExcludeTables, Migrations: migrations,
	}
	if postgres.SelectWALSegmentSize(storeWALSegmentMebibytes, n.config.StoreSettings) == nil {
		profile.WALSegmentBytes = defaultWALSegmentBytes
	}
	return profile, err
}

func (n *node) isSeeding() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.phase == admin.ReplicaSeeding
}

// serveClones lets other replicas clone the store while engine runs.
func (n *node) serveClones(ctx context.Context, conn *pgx.Conn, database string, engine *apply.Engine) error {
	return n.cloneSource.Run(ctx, conn, clone.SourceStore{
		Server: n.server, Database: database, Guard: n.fileGuard, Describe: n.describeCloneSource,
		WaitUntilCommitted: func(ctx context.Context, position change.Position) error {
			return tablesync.WaitUntilCommitted(ctx, engine, position, maxCloneSourceStaleness)
		},
		IsLagging:          func() bool { return n.isApplyLagging(engine) },
		IsCheckpointCostly: func() bool { return time.Duration(n.estimatedRedoTime.Load()) > maxImmediateRedoTime },
		GetMaxWALBytes: func() int64 {
			if medium := n.medium.GetStatus(); medium.LimitBytes > 0 {
				return min(maxCloneWALBytes, (medium.LimitBytes-medium.FileBytes)/4, datadir.MeasureFreeSpace(n.server.DataDirectory())/4)
			}
			return min(maxCloneWALBytes, datadir.MeasureFreeSpace(n.server.DataDirectory())/2)
		},
	})
}

// isApplyLagging reports whether apply needs the resources that a clone or the scrub uses.
func (n *node) isApplyLagging(engine *apply.Engine) bool {
	published := n.publisher.GetStatus()
	if isFresh(published, cloneLagThreshold) {
		return false
	}
	// A short staleness without a backlog can come from a disk or a network that they saturate. A long one is an outage.
	status := engine.GetStatus()
	return status.Committed < status.Received || isFresh(published, maxCloneSourceStaleness)
}

func (n *node) describeCloneSource(ctx context.Context, conn *pgx.Conn) (clone.Profile, error) {
	profile, err := n.getCloneProfile()
	if err != nil {
		return profile, err
	} else if !isFresh(n.publisher.GetStatus(), maxCloneSourceStaleness) {
		return profile, errors.New("it is stale")
	} else if !n.hasPrimaryTypeOIDs() {
		return profile, errors.New("its types do not have the primary's OIDs")
	}
	decision, err := store.ReadProgress(ctx, conn)
	if err != nil {
		return profile, err
	}
	profile.History = decision.History
	profile.Libraries, err = schema.ReadUsedLibraries(ctx, conn)
	return profile, err
}
