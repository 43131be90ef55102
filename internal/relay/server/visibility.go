package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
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
	// unknownCommitPosition precedes every commit.
	unknownCommitPosition change.Position = 1
)

// visibilityGate keeps a routed session from reading a commit on a replica and then missing it on the primary.
//
// A commit that awaits a synchronous standby is flushed, so the WAL decoder has it, but the primary does not show it yet.
// The gate holds it until the primary does. If the standby is stalled, it lets the commit pass, so that replicas stay fresh,
// and first announces it in change.Lineage.HiddenFrom, for which routers wait instead.
type visibilityGate struct {
	// hasSynchronousStandby is set by the polls. The other fields belong to the goroutine of the source.
	hasSynchronousStandby atomic.Bool

	file hiddenFile
	run  change.Run
	// snapshot was requested at snapshotTime. It is nil while the gate is not needed.
	snapshot     *change.Snapshot
	snapshotTime time.Time
	// hidden has the commits that snapshot lacks, in order.
	hidden     []hiddenCommit
	hiddenFrom change.Position
	// waiterXIDs is the result of readWaiters.
	waiterXIDs []uint32
}

type hiddenCommit struct {
	Position change.Position `json:"position"`
	XID      uint32          `json:"xid"`
}

func (g *visibilityGate) readSetting(ctx context.Context, conn *pgx.Conn) error {
	var isSet bool
	err := conn.QueryRow(ctx, "SELECT current_setting('synchronous_standby_names') <> ''").Scan(&isSet)
	if err == nil {
		g.hasSynchronousStandby.Store(isSet)
	}
	return err
}

// readWaiters precedes attach. It finds the commits that were flushed before the log began, and those that an unsynced file has lost.
// It sees no COMMIT PREPARED, and without pg_read_all_stats no commit of another role.
func (g *visibilityGate) readWaiters(ctx context.Context, conn *pgx.Conn) error {
	g.waiterXIDs = nil
	if err := g.readSetting(ctx, conn); err != nil || !g.hasSynchronousStandby.Load() {
		return err
	}
	return conn.QueryRow(ctx, `SELECT ARRAY(SELECT backend_xid::text::oid FROM pg_stat_activity
		WHERE wait_event = 'SyncRep' AND backend_xid IS NOT NULL AND datname = current_database())`).Scan(&g.waiterXIDs)
}

// restoreCommits sets hidden to the commits of run that the log can have already. Another postmaster shows all commits that it has kept.
func (g *visibilityGate) restoreCommits(ctx context.Context, run change.Run, session *primary.Session) {
	// A reset of the statistics changes ResetTime and ends no wait. After a crash recovery, the first snapshot shows every listed commit.
	if run.ResetTime = 0; run != g.run {
		g.run, g.hidden = run, g.file.readCommits(run)
	}
	g.snapshot = nil
	for _, xid := range g.waiterXIDs {
		if !slices.ContainsFunc(g.hidden, func(commit hiddenCommit) bool { return commit.XID == xid }) {
			g.hidden = slices.Insert(g.hidden, 0, hiddenCommit{unknownCommitPosition, xid})
		}
	}
	if g.hiddenFrom = 0; len(g.hidden) > 0 {
		g.waitForCommits(ctx, session)
		g.file.replaceCommits(run, g.hidden) // No commit may follow a torn one.
	}
}

// attach returns sink with the gate before its commits.
func (g *visibilityGate) attach(ctx context.Context, sink feedSink, session *primary.Session) feedSink {
	g.restoreCommits(ctx, sink.lineage.GetRun(), session)
	sink.lineage.HiddenFrom = g.hiddenFrom
	sink.beforeCommit = func(record *change.Record) {
		previousFrom, previousSnapshot := g.hiddenFrom, g.snapshot
		g.admitCommit(ctx, session, record)
		switch last := len(g.hidden) - 1; {
		case g.hiddenFrom != previousFrom:
			g.file.replaceCommits(g.run, g.hidden)
			sink.feed.setHiddenFrom(g.hiddenFrom)
		case g.snapshot != previousSnapshot && g.file.hasAppendedCommits(): // This drops the visible ones.
			g.file.replaceCommits(g.run, g.hidden)
		case last >= 0 && g.hidden[last].Position == record.Position:
			g.file.appendCommit(g.hidden[last])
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
	g.waitForCommits(ctx, session)
}

// waitForCommits sets hiddenFrom to the first commit that the primary does not show within maxVisibilityWait.
func (g *visibilityGate) waitForCommits(ctx context.Context, session *primary.Session) {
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
