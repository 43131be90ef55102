package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/notify"
	"slipstream/internal/primary"
)

const (
	// maxVisibilityWait is below relay.SuspicionDelay, and leaves replicas fresh.
	maxVisibilityWait = 500 * time.Millisecond
	// minSnapshotInterval bounds the primary's cost. One snapshot admits all commits that have become visible since the last.
	minSnapshotInterval = 2 * time.Millisecond
	// stallCheckInterval is the time between two snapshots while a standby is stalled.
	stallCheckInterval = 250 * time.Millisecond
	hiddenFileName     = "hidden.json"
)

// visibilityGate keeps a routed session from reading a commit on a replica and then missing it on the primary.
//
// A commit that awaits a synchronous standby is flushed, so the WAL decoder has it, but the primary does not show it yet.
// The gate holds it until the primary does. If the standby is stalled, it lets the commit pass, so that replicas stay fresh,
// and first announces it in change.Lineage.HiddenFrom, for which routers wait instead.
type visibilityGate struct {
	// hasSynchronousStandby is set by the polls. The other fields belong to the goroutine of the source.
	hasSynchronousStandby atomic.Bool

	// path is that of hiddenFileName.
	path string
	run  change.Run
	// snapshot was requested at snapshotTime. It is nil while the gate is not needed.
	snapshot     *change.Snapshot
	snapshotTime time.Time
	// hidden has the commits that snapshot lacks, in order.
	hidden     []hiddenCommit
	hiddenFrom change.Position
}

type hiddenCommit struct {
	Position change.Position `json:"position"`
	XID      uint32          `json:"xid"`
}

// savedHiddenCommits is the content of hiddenFileName, for a relay that restarts during a stall.
type savedHiddenCommits struct {
	Run     change.Run     `json:"run"`
	Commits []hiddenCommit `json:"commits"`
}

func (g *visibilityGate) readSetting(ctx context.Context, conn *pgx.Conn) error {
	var isSet bool
	err := conn.QueryRow(ctx, "SELECT current_setting('synchronous_standby_names') <> ''").Scan(&isSet)
	if err == nil {
		g.hasSynchronousStandby.Store(isSet)
	}
	return err
}

// attach returns sink with the gate before its commits. A later run of the primary shows all commits that it has kept.
func (g *visibilityGate) attach(ctx context.Context, sink feedSink, session *primary.Session) feedSink {
	if run := sink.lineage.GetRun(); run != g.run {
		g.run, g.snapshot, g.hidden, g.hiddenFrom = run, nil, nil, 0
		if saved := datadir.ReadHint[savedHiddenCommits](g.path); saved.Run == run && len(saved.Commits) > 0 {
			g.hidden, g.hiddenFrom = saved.Commits, saved.Commits[0].Position
		}
	}
	sink.lineage.HiddenFrom = g.hiddenFrom
	sink.beforeCommit = func(record *change.Record) {
		previous := g.hiddenFrom
		if g.admitCommit(ctx, session, record); g.hiddenFrom != previous {
			datadir.WriteHint(g.path, savedHiddenCommits{g.run, g.hidden})
			sink.feed.setHiddenFrom(g.hiddenFrom)
		}
	}
	return sink
}

// admitCommit also takes heartbeats, which let it notice the end of a stall.
func (g *visibilityGate) admitCommit(ctx context.Context, session *primary.Session, record *change.Record) {
	if g.hiddenFrom == 0 && !g.hasSynchronousStandby.Load() {
		g.snapshot = nil
		return
	}
	if xid := uint32(record.Stream); record.Kind != change.KindHeartbeat && xid != 0 && !g.isVisible(xid) {
		g.hidden = append(g.hidden, hiddenCommit{record.Position, xid})
	}
	if g.hiddenFrom != 0 {
		if time.Since(g.snapshotTime) < stallCheckInterval || !g.refreshSnapshot(ctx, session) {
			return
		}
		if len(g.hidden) > 0 && g.hidden[0].Position == g.hiddenFrom {
			return
		}
	}
	for deadline := time.Now().Add(maxVisibilityWait); len(g.hidden) > 0 && time.Now().Before(deadline); {
		if !notify.Sleep(ctx, minSnapshotInterval-time.Since(g.snapshotTime)) || !g.refreshSnapshot(ctx, session) {
			break
		}
	}
	if g.hiddenFrom = 0; len(g.hidden) > 0 {
		g.hiddenFrom = g.hidden[0].Position
	}
}

func (g *visibilityGate) isVisible(xid uint32) bool {
	return g.snapshot != nil && int32(xid-g.snapshot.NextXID) < 0 && !slices.Contains(g.snapshot.Running, xid)
}

const currentSnapshotSQL = `SELECT pg_snapshot_xmax(s)::xid::text::oid, ARRAY(SELECT running::xid::text::oid FROM pg_snapshot_xip(s) running)
	FROM pg_current_snapshot() s`

// refreshSnapshot reports whether it has succeeded. Otherwise the commits stay hidden.
func (g *visibilityGate) refreshSnapshot(ctx context.Context, session *primary.Session) bool {
	var snapshot change.Snapshot
	g.snapshotTime = time.Now()
	if session.Run(ctx, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, currentSnapshotSQL).Scan(&snapshot.NextXID, &snapshot.Running)
	}) != nil {
		g.snapshotTime = time.Now() // Otherwise each further commit would wait for a timeout.
		return false
	}
	g.snapshot = &snapshot
	g.hidden = slices.DeleteFunc(g.hidden, func(commit hiddenCommit) bool { return g.isVisible(commit.XID) })
	return true
}
