package server

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

const (
	// The time between two audits of the catalogs is auditCostFactor times the duration of one, within these bounds.
	minAuditInterval = time.Second
	maxAuditInterval = time.Minute
	auditCostFactor  = 50
	// migrationAuditCostFactor applies after an audit that has found changes. A replica checks all rows of one audit in one commit.
	migrationAuditCostFactor = 10
	// maxAccessInterval bounds the time between two exhaustive captures of roles, which auditCostFactor also determines.
	maxAccessInterval = 10 * time.Second
	// lockingCaptureDelay is the time for which role changes can keep replicas from publishing, before a capture makes them wait.
	lockingCaptureDelay = 250 * time.Millisecond
	// maxAwaitedCommits bounds the transactions whose visibility one capture waits for.
	maxAwaitedCommits = 1024
	auditTimeout      = 5 * time.Minute
)

// catalogPoller captures the catalog changes that fire no event trigger, and allows a heartbeat only once they are captured.
type catalogPoller struct {
	config Config
	// secretsSession, takeovers and commits, which is nil on the WAL source, belong to the goroutine that decodes.
	secretsSession *primary.Session
	takeovers      takeoverChecker
	commits        *commitChecker
	// isAccessCurrent is set while the latest exhaustive capture of roles and settings has succeeded.
	isAccessCurrent atomic.Bool
	// needsInventory makes the next audit list all objects, even if their keys are those of the previous one.
	needsInventory atomic.Bool
	// accessDueTime and accessDuration belong to pollAccessIfDue.
	accessDueTime  time.Time
	accessDuration time.Duration
	// describedConn is the audits' connection on which the versions of the primary's libraries have been captured. A restart closes it.
	describedConn *pgx.Conn

	auditWakeups chan struct{}
	auditSignal  notify.Signal

	mutex      sync.Mutex
	heartbeats *heartbeatTracker
	uncaptured map[capture.Scope]*commitQueue
	// catalogVersion is the latest result of capture.ProbeCatalogs.
	catalogVersion string
	// Audits are numbered as they start. A heartbeat waits until completedAudit has reached requiredAudit.
	startedAudit, completedAudit, requiredAudit int
	auditErr                                    error
}

// commitQueue holds the undescribed commits of one scope.
type commitQueue struct {
	// xids are the latest of those that have not been captured.
	xids          []uint32
	reportedCount int
	// A series of commits ends with a pause of lockingCaptureDelay. lockTime is that of its start, of its last capture with locks,
	// or of the end of pauseRoleChanges.
	seriesStartTime, lastReportTime, lockTime time.Time
}

func newCatalogPoller(config Config) *catalogPoller {
	return &catalogPoller{
		config: config, secretsSession: primary.NewSession(config.PrimaryDSN), auditWakeups: make(chan struct{}, 1),
		uncaptured: map[capture.Scope]*commitQueue{capture.ScopeAccess: {}, capture.ScopeObjects: {}},
	}
}

// startFeed makes the first of heartbeats wait for a new capture and a new audit, which cover the commits that an earlier process has decoded.
func (p *catalogPoller) startFeed(heartbeats *heartbeatTracker) {
	p.isAccessCurrent.Store(false)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.heartbeats, p.auditErr = heartbeats, nil
	p.requireAudit()
}

// requireAudit makes heartbeats wait for an audit that has not started yet. The caller holds the mutex.
func (p *catalogPoller) requireAudit() {
	p.requiredAudit = p.startedAudit + 1
	notify.Wake(p.auditWakeups)
}

// addCommit is source.Config.ReportUncaptured.
func (p *catalogPoller) addCommit(scope capture.Scope, xid uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.uncaptured[scope]
	now := time.Now()
	if len(queue.xids) == 0 && now.Sub(queue.lastReportTime) > lockingCaptureDelay {
		queue.seriesStartTime, queue.lockTime = now, now
	}
	queue.lastReportTime = now
	queue.xids = append(queue.xids[max(len(queue.xids)+1-maxAwaitedCommits, 0):], xid)
	queue.reportedCount++
	if scope == capture.ScopeObjects {
		p.requireAudit()
	} else if p.heartbeats != nil && (now.Sub(queue.seriesStartTime) < lockingCaptureDelay || now.Before(queue.lockTime)) { // Later ones wait for a periodic heartbeat.
		p.heartbeats.request(true)
	}
}

// countCommits returns the number of calls of addCommit.
func (p *catalogPoller) countCommits() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.uncaptured[capture.ScopeAccess].reportedCount + p.uncaptured[capture.ScopeObjects].reportedCount
}

// captureCommits captures the undescribed commits of scope, or calls poll if there are none. One goroutine calls it for each scope.
func (p *catalogPoller) captureCommits(ctx context.Context, conn *pgx.Conn, scope capture.Scope, poll func() error) error {
	queue := p.uncaptured[scope]
	p.mutex.Lock()
	xids, reportedCount := queue.xids, queue.reportedCount
	needsLocks := scope == capture.ScopeAccess && time.Since(queue.lockTime) > lockingCaptureDelay
	p.mutex.Unlock()
	if len(xids) == 0 {
		return poll()
	}
	// A capture lets replicas publish the commits, which can have altered an event trigger.
	if state, err := primary.ReadCaptureState(ctx, conn); err != nil || state.Interruption != nil {
		return cmp.Or(err, state.Interruption)
	}
	// They can also follow a restart with other libraries, whose versions are part of the database's settings.
	if scope == capture.ScopeObjects && conn != p.describedConn {
		if err := capture.RecordRolesAndSettings(ctx, conn); err != nil {
			return err
		}
		p.describedConn = conn
	}
	var err error
	startTime, isBlocked := time.Now(), false
	if needsLocks {
		isBlocked, err = capture.RecordCommitsWithLocks(ctx, conn, scope, xids)
	} else {
		err = capture.RecordCommits(ctx, conn, scope, xids)
	}
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if queue.lastReportTime = time.Now(); needsLocks { // A slow capture is no pause.
		queue.lockTime = queue.lastReportTime
	}
	if isBlocked {
		p.pauseRoleChanges(ctx, queue, time.Since(startTime))
	}
	queue.xids = queue.xids[max(len(queue.xids)-(queue.reportedCount-reportedCount), 0):]
	return nil
}

// addSecrets is source.Config.CompletePayload.
func (p *catalogPoller) addSecrets(ctx context.Context, payload []byte) (completed []byte, err error) {
	p.commits.observePayload(payload)
	p.takeovers.observePayload(payload)
	if !description.LacksSecrets(payload) {
		return payload, nil
	}
	err = p.secretsSession.Run(ctx, pollTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		completed, err = description.AddSecrets(ctx, conn, payload)
		return err
	})
	return completed, err
}

func (p *catalogPoller) pollAccess(ctx context.Context, conn *pgx.Conn) error {
	err := capture.RecordAccess(ctx, conn, true)
	p.isAccessCurrent.Store(err == nil)
	return err
}

// pollAccessIfDue skips polls while thousands of roles make them expensive. One goroutine calls it.
func (p *catalogPoller) pollAccessIfDue(ctx context.Context, conn *pgx.Conn) error {
	startTime := time.Now()
	if startTime.Before(p.accessDueTime) {
		return nil
	}
	err := p.pollAccess(ctx, conn)
	duration := time.Since(startTime)
	p.accessDueTime, p.accessDuration = startTime.Add(min(auditCostFactor*min(duration, p.accessDuration), maxAccessInterval)), duration
	return err
}

// captureBeforeHeartbeat returns nil if a heartbeat may follow waitForAudit. If the source marks undescribed commits, an audit follows REASSIGN OWNED.
func (p *catalogPoller) captureBeforeHeartbeat(ctx context.Context, conn *pgx.Conn, marksCommits bool) error {
	if err := p.compareCatalogs(ctx, conn, marksCommits); err != nil {
		return err
	}
	if !p.isAccessCurrent.Load() {
		if err := p.pollAccess(ctx, conn); err != nil {
			return err
		}
	}
	return p.captureCommits(ctx, conn, capture.ScopeAccess, func() error {
		if marksCommits {
			return capture.RecordRolesAndSettings(ctx, conn)
		}
		return capture.RecordAccess(ctx, conn, false)
	})
}

// compareCatalogs requires an audit if a catalog row has been written since the previous call, with or without an event trigger.
func (p *catalogPoller) compareCatalogs(ctx context.Context, conn *pgx.Conn, marksCommits bool) error {
	version, err := capture.ProbeCatalogs(ctx, conn)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && version != p.catalogVersion {
		p.catalogVersion = version
		if !marksCommits {
			p.isAccessCurrent.Store(false) // Only the exhaustive capture has the privileges on built-in objects.
		}
		p.requireAudit()
	}
	return err
}

// waitForAudit returns the result of the audit that is required at present, or an earlier failure.
// An audit can take longer than heartbeatTimeout. After each such period it calls reportDelay, whose error ends the wait.
func (p *catalogPoller) waitForAudit(ctx context.Context, reportDelay func(error) error) (auditErr error) {
	p.mutex.Lock()
	requiredAudit := p.requiredAudit
	p.mutex.Unlock()
	for {
		waitCtx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
		err := p.auditSignal.WaitUntil(waitCtx, &p.mutex, func() bool {
			auditErr = p.auditErr
			return auditErr != nil || p.completedAudit >= requiredAudit
		})
		if cancel(); err == nil || ctx.Err() != nil {
			return cmp.Or(err, auditErr)
		}
		if err := reportDelay(fmt.Errorf("the audit of the catalogs has taken more than %s", heartbeatTimeout)); err != nil {
			return err
		}
	}
}

// runAudits audits the catalogs periodically and after each undescribed commit, until ctx ends.
func (p *catalogPoller) runAudits(ctx context.Context, guard *captureMonitor) {
	session := primary.NewPeriodicSession(p.config.PrimaryDSN)
	defer session.Close()
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		p.mutex.Lock()
		p.startedAudit++
		select {
		case <-p.auditWakeups: // This audit serves the request that left the wakeup.
		default:
		}
		p.mutex.Unlock()
		startTime, hasFoundChanges, needsInventory := time.Now(), false, p.needsInventory.Swap(false)
		err := guard.runQuery(ctx, session, auditTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			return p.captureCommits(ctx, conn, capture.ScopeObjects, func() (err error) {
				hasFoundChanges, err = capture.AuditCatalogs(ctx, conn, needsInventory)
				return err
			})
		})
		p.mutex.Lock()
		// The first audit of a connection also plans its queries.
		interval := minAuditInterval
		if err != nil {
			interval = relay.RetryInterval
			p.needsInventory.CompareAndSwap(false, needsInventory)
		} else if !isFirst {
			factor := time.Duration(auditCostFactor)
			if hasFoundChanges {
				factor = migrationAuditCostFactor
			}
			interval = min(max(factor*time.Since(startTime), minAuditInterval), maxAuditInterval)
		}
		p.completedAudit, p.auditErr = p.startedAudit, err
		p.mutex.Unlock()
		p.auditSignal.Broadcast()
		select {
		case <-p.auditWakeups:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}
