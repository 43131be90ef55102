package server

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/datadir"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

const (
	roleHashFileName = "role-hash.json"
	// The time between two checks is checkCostFactor times the duration of one, within these bounds.
	minCheckInterval = 10 * time.Millisecond
	maxCheckInterval = 100 * time.Millisecond
	checkCostFactor  = 4
	// checkRetryInterval is the time after a failed check for which all commits count as following a change.
	checkRetryInterval = time.Second
	// roleHashSaveDelay lets the commits that precede a hash reach the disk first.
	roleHashSaveDelay = 2 * time.Second
)

// commitChecker is the source.CommitChecker of pgoutput, which shows no write to a catalog. Its invariants are:
//
//  1. A commit is logged only after a probe of the roles and the catalogs whose snapshot sees it. One probe covers all commits that it sees.
//  2. If a probe differs from the previous one, or has failed, the first commit that it covers is marked as uncaptured, as the WAL source
//     would mark it. So is the first one after each capture, which can be older than the probe.
//  3. A capture of the roles is marked too, unless the catalogs are still those that replicas have audited. It can include a membership
//     whose transaction has also revoked a privilege.
//  4. If a probe differs only in the files of tables, fileWriters marks the commits that can precede the last write of their pg_class rows.
//
// Replicas publish nothing from a mark to its capture. The methods other than those of the interface accept a nil receiver.
type commitChecker struct {
	poller   *catalogPoller
	hashPath string
	failures errorlog.Limiter
	pauser   commandPauser
	files    fileWriters

	// roles and catalogVersion are the latest probe. An empty hash or version differs from every other.
	roles          capture.RoleSnapshot
	catalogVersion string
	hasSnapshot    bool
	// hasRoleChange and hasCatalogChange compare that probe with the previous one.
	hasRoleChange, hasCatalogChange bool
	// needsMark is set while replicas could publish a commit that follows such a change.
	needsMark                bool
	nextCheckTime, retryTime time.Time
	savedHash                string
	unchangedSince           time.Time
}

func newCommitChecker(poller *catalogPoller, hashPath string) *commitChecker {
	hash := datadir.ReadHint[string](hashPath)
	return &commitChecker{
		poller: poller, hashPath: hashPath, pauser: commandPauser{config: poller.config}, roles: capture.RoleSnapshot{Hash: hash}, savedHash: hash,
	}
}

// startLog precedes the creation of a slot.
func (c *commitChecker) startLog(ctx context.Context) {
	if c == nil || c.probePrimary(ctx, 0) != nil {
		return
	}
	c.hasSnapshot, c.hasRoleChange, c.hasCatalogChange, c.needsMark = false, false, false, false
	c.retryTime, c.savedHash, c.files = time.Time{}, c.roles.Hash, fileWriters{}
	datadir.WriteHint(c.hashPath, c.savedHash)
}

// forgetSnapshot follows the end of a connection. The next one can be to another server.
func (c *commitChecker) forgetSnapshot() {
	if c == nil {
		return
	}
	c.pauser.reset()
	c.hasSnapshot, c.catalogVersion, c.retryTime, c.files.check = false, "", time.Time{}, nil
	if c.hasRoleChange {
		c.roles.Hash = ""
	}
}

func (c *commitChecker) observePayload(payload []byte) {
	switch {
	case c == nil:
	case description.LacksSecrets(payload): // Replicas now have roles that no check may have seen, and a revocation can restore the earlier hash.
		c.hasRoleChange, c.needsMark, c.roles.Hash, c.savedHash = true, true, "", ""
		datadir.WriteHint(c.hashPath, c.savedHash)
	case description.CanResumeSnapshots(payload):
		c.needsMark = c.hasRoleChange || c.hasCatalogChange
		c.pauser.observeCapture(payload)
	case description.IsFromCommand(payload): // The command can have created an object that is dropped again before a probe sees it.
		c.poller.needsInventory.Store(true)
	}
}

func (c *commitChecker) isCovered(xid uint32) bool {
	if !c.hasSnapshot {
		return time.Now().Before(c.retryTime)
	}
	return c.roles.Includes(xid)
}

// IsCheckedPayload implements source.CommitChecker. A relay's own captures are exempt, so that replicas can publish them.
func (c *commitChecker) IsCheckedPayload(payload []byte) bool {
	return description.IsFromCommand(payload) || description.IsFileCheck(payload)
}

// IsRoleCapture implements source.CommitChecker.
func (c *commitChecker) IsRoleCapture(payload []byte) bool {
	return description.DescribesRoles(payload)
}

// CheckRoleCapture implements source.CommitChecker. It keeps the latest probe, whose roles can be older than the capture.
func (c *commitChecker) CheckRoleCapture(ctx context.Context, xid uint32) ([]byte, error) {
	version := c.probeCatalogs(ctx)
	if ctx.Err() != nil || version != "" && version == c.catalogVersion && (!c.needsMark || !c.hasCatalogChange) {
		return nil, ctx.Err()
	}
	return c.markCommit(xid, description.UncapturedWrites{{Catalog: "pg_class"}: xid}), nil
}

// NeedsCheck implements source.CommitChecker.
func (c *commitChecker) NeedsCheck(xid uint32) bool {
	return c.needsMark || !c.isCovered(xid) || c.files.needsCheck(xid)
}

// CheckCommit implements source.CommitChecker.
func (c *commitChecker) CheckCommit(ctx context.Context, xid uint32) ([]byte, error) {
	if !c.isCovered(xid) {
		notify.Sleep(ctx, time.Until(c.nextCheckTime))
		if err := c.probePrimary(ctx, xid); err != nil {
			return nil, err
		}
		c.saveHash()
	}
	if !c.needsMark {
		payload := c.files.checkCommit(xid)
		c.writeFileCheck(ctx)
		return payload, nil
	}
	c.needsMark, c.files.check = false, nil
	writes := description.UncapturedWrites{}
	if c.hasRoleChange {
		writes[description.CatalogWrite{Catalog: description.SharedCatalogs}] = xid
	}
	// A capture of the roles alone could end the mark before the writers of new files.
	if c.hasCatalogChange || c.files.isAwaiting() {
		c.files = fileWriters{}
		writes[description.CatalogWrite{Catalog: "pg_class"}] = xid
		c.pauser.observeMark(ctx, xid)
	}
	return c.markCommit(xid, writes), nil
}

// writeFileCheck writes one if it is due. After a failure the mark lasts until another succeeds, or until the writers pause.
func (c *commitChecker) writeFileCheck(ctx context.Context) {
	if !c.files.isCheckDue() {
		return
	}
	startTime := time.Now()
	if err := c.poller.secretsSession.Run(ctx, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		c.files.check, err = capture.WriteFileCheck(ctx, conn)
		return err
	}); err != nil {
		c.poller.config.Logger.Debug("cannot end the mark of new files", "error", err)
	}
	c.files.checkDueTime = time.Now().Add(max(checkCostFactor*time.Since(startTime), minCheckInterval))
}

// markCommit requests the captures that end the mark, and returns its payload.
func (c *commitChecker) markCommit(xid uint32, writes description.UncapturedWrites) []byte {
	scopes, payload := writes.EncodeCommit(xid)
	for _, scope := range scopes {
		c.poller.addCommit(scope, xid)
	}
	return payload
}

// probeCatalogs returns "" after a failure, which the heartbeats report.
func (c *commitChecker) probeCatalogs(ctx context.Context) (version string) {
	_ = c.poller.secretsSession.Run(ctx, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		var writerXIDs []uint32
		version, writerXIDs, err = capture.ProbeCatalogsAndFiles(ctx, conn)
		c.files.addProbe(writerXIDs)
		return err
	})
	return version
}

// probePrimary waits until the transaction xid, unless it is 0, is visible. It fails only if ctx ends. It takes any other
// failure for a change, so that the log continues while the primary accepts only replication connections.
func (c *commitChecker) probePrimary(ctx context.Context, xid uint32) error {
	roles, startTime, err := c.waitForSnapshot(ctx, xid)
	var catalogVersion string
	if err == nil {
		c.files.expireProbes()
		catalogVersion = c.probeCatalogs(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if c.hasSnapshot = err == nil; err != nil {
		c.failures.Warn(c.poller.config.Logger, "cannot check for role changes: replicas publish later commits after the next capture", err)
		roles, c.retryTime = capture.RoleSnapshot{}, time.Now().Add(checkRetryInterval)
	}
	c.hasRoleChange = roles.Hash == "" || roles.Hash != c.roles.Hash
	c.hasCatalogChange = catalogVersion == "" || catalogVersion != c.catalogVersion
	c.roles, c.catalogVersion, c.needsMark = roles, catalogVersion, c.hasRoleChange || c.hasCatalogChange
	c.nextCheckTime = time.Now().Add(min(max(checkCostFactor*time.Since(startTime), minCheckInterval), maxCheckInterval))
	return nil
}

// waitForSnapshot also returns the start of its last query. A commit is decoded before it is visible, and can await a synchronous standby.
func (c *commitChecker) waitForSnapshot(ctx context.Context, xid uint32) (roles capture.RoleSnapshot, queryTime time.Time, err error) {
	waitStartTime := time.Now()
	for delay := time.Millisecond; ; delay = min(2*delay, maxCheckInterval) {
		queryTime = time.Now()
		err = c.poller.secretsSession.Run(ctx, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
			roles, err = capture.ReadRoleSnapshot(ctx, conn)
			return err
		})
		if err != nil || xid == 0 || roles.Includes(xid) || !notify.Sleep(ctx, delay) {
			return roles, queryTime, err
		}
		if time.Since(waitStartTime) > heartbeatTimeout {
			c.failures.Warn(c.poller.config.Logger, "replicas are stale until a commit is visible on the primary",
				fmt.Errorf("transaction %d is still running, as while it waits for a synchronous standby", xid))
		}
	}
}

func (c *commitChecker) saveHash() {
	switch {
	case c.hasRoleChange:
		c.unchangedSince = time.Time{}
	case c.unchangedSince.IsZero():
		c.unchangedSince = time.Now()
	case c.savedHash != c.roles.Hash && time.Since(c.unchangedSince) > roleHashSaveDelay:
		c.savedHash = c.roles.Hash
		datadir.WriteHint(c.hashPath, c.savedHash)
	}
}
