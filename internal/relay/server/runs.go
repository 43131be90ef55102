package server

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/primary"
)

const (
	runsFileName = "runs.json"
	// runPollInterval is below a router's default --connect-timeout. On PostgreSQL 14 each poll makes the collector write its file.
	runPollInterval = 3 * time.Second
)

// runTracker knows how far the relay has followed each run of the primary, which gives change.Lineage.PastRuns.
//
// A run's End is flushed WAL that the source has read in that run. A later run has it if the relay's log continues there,
// because the checks of the log notice a restore. After a failover the fork limits it.
type runTracker struct {
	path string
	// end is the change.Position through which the source has read the run of state.Lineage.
	end atomic.Uint64

	mutex sync.Mutex
	state savedRuns
}

// savedRuns is the content of runsFileName.
type savedRuns struct {
	Lineage change.Lineage `json:"lineage"`
	// ReplacedLogEnd is zero while the log is that of Lineage's run.
	ReplacedLogEnd change.Position `json:"replaced_log_end,omitempty"`
}

func (t *runTracker) load(directory string) {
	t.path = filepath.Join(directory, runsFileName)
	t.state = datadir.ReadHint[savedRuns](t.path)
}

// save requires mutex. Without the file, routed sessions that the next process cannot check end.
func (t *runTracker) save() {
	if t.path != "" && datadir.WriteJSON(t.path, t.state) != nil {
		_ = os.Remove(t.path)
	}
}

// advanceEnd is called only by the goroutine of the source, or while that does not run.
func (t *runTracker) advanceEnd(position change.Position) {
	if uint64(position) > t.end.Load() {
		t.end.Store(uint64(position))
	}
}

// noteLogEnd precedes each connection of the source.
func (t *runTracker) noteLogEnd(position change.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state.ReplacedLogEnd == 0 {
		t.advanceEnd(position)
	}
}

// noteNewLog precedes a log on history that continues no other one. On the same timeline, nothing then rules out a restore.
func (t *runTracker) noteNewLog(history change.History) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if end := change.Position(t.end.Swap(0)); t.state.Lineage.CheckTimeline(history) == nil {
		t.state = savedRuns{}
	} else {
		t.state.ReplacedLogEnd = max(t.state.ReplacedLogEnd, end, 1)
	}
	t.save()
}

// beginRun returns lineage with its PastRuns. The source is about to continue the log, which ends at logEnd, in that run.
func (t *runTracker) beginRun(lineage change.Lineage, logEnd change.Position) change.Lineage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.state
	lineage = lineage.Extend(previous.Lineage, max(previous.ReplacedLogEnd, change.Position(t.end.Load())))
	if lineage.GetRun() != previous.Lineage.GetRun() || previous.ReplacedLogEnd != 0 {
		t.end.Store(uint64(logEnd))
		t.state = savedRuns{Lineage: lineage}
		t.save()
	}
	return lineage
}

// renameRun follows a reset of the primary's statistics that was no crash recovery. It returns the new lineage.
func (t *runTracker) renameRun(resetTime int64) change.Lineage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	renamed := t.state.Lineage
	renamed.ResetTime = resetTime
	t.state.Lineage = renamed.Extend(t.state.Lineage, change.EndOfWAL)
	t.save()
	return t.state.Lineage
}

func newRunChangeError(expected, actual change.Run) error {
	return fmt.Errorf("%w from %s to %s", errLineageChanged, expected, actual)
}

// checkHostsOfNewRun spares a reconnection within one run the wait for silent hosts.
func (o *primaryOrigin) checkHostsOfNewRun(ctx context.Context, session *primary.Session) error {
	var run change.Run
	if err := session.Run(ctx, lineageTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		run, err = primary.ReadRun(ctx, conn.PgConn())
		return err
	}); err != nil || run == o.checkedRun {
		return err
	}
	return o.timelines.CheckHosts(ctx, o.config.PrimaryDSN)
}

// confirmRun follows the start of a stream. The primary had the run expected before, so the stream belongs to it if it still has.
func (o *primaryOrigin) confirmRun(ctx context.Context, expected change.Run) error {
	session := primary.NewSession(o.config.PrimaryDSN)
	defer session.Close()
	return session.Run(ctx, lineageTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		actual, err := primary.ReadRun(ctx, conn.PgConn())
		if err == nil && actual != expected {
			return newRunChangeError(expected, actual)
		}
		return cmp.Or(err, o.visibility.readSetting(ctx, conn))
	})
}

// runPoller compares the run of the stream with that of the poll's connection.
type runPoller struct {
	// conn has returned run at pollTime.
	conn     *pgx.Conn
	run      change.Run
	pollTime time.Time
}

// checkRun stops the source if the primary has another run. A connection that survives the change proves that it was no crash.
func (p *runPoller) checkRun(ctx context.Context, conn *pgx.Conn, f *logGeneration, disconnectSource func(error)) error {
	lineage, isStreaming := f.getLineage()
	if !isStreaming || conn == p.conn && time.Since(p.pollTime) < runPollInterval {
		return nil
	}
	actual, err := primary.ReadRun(ctx, conn.PgConn())
	if err != nil {
		return err
	}
	previous := *p
	*p = runPoller{conn, actual, time.Now()}
	switch expected := lineage.GetRun(); {
	case actual == expected:
	case conn == previous.conn && previous.run == expected:
		f.renameRun(expected, actual.ResetTime)
	default:
		disconnectSource(newRunChangeError(expected, actual))
	}
	return nil
}
