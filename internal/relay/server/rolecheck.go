package server

import (
	"context"
	"slices"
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
	// The time between two checks is roleCheckCostFactor times the duration of one, within these bounds.
	minRoleCheckInterval = 10 * time.Millisecond
	maxRoleCheckInterval = 100 * time.Millisecond
	roleCheckCostFactor  = 4
	// roleCheckRetryInterval is the time after a failed check for which all commits count as following a role change.
	roleCheckRetryInterval = time.Second
	// roleHashSaveDelay lets the commits that precede a hash reach the disk first.
	roleHashSaveDelay = 2 * time.Second
)

// roleChecker is the source.CommitChecker of pgoutput, which does not show role changes. It compares the roles in a snapshot that
// includes a commit with those in the previous one. If they differ, it marks the commit as undescribed, as the WAL source would.
// It does the same for the other catalogs. One snapshot covers all commits that it sees. The methods other than those of the interface accept a nil receiver.
type roleChecker struct {
	poller   *catalogPoller
	hashPath string
	failures errorlog.Limiter
	catalogs catalogChecker

	roles       capture.RoleSnapshot
	hasSnapshot bool
	// hasChanged is set if roles differs from the previous snapshot. needsMark is set while replicas could publish a commit that it covers.
	hasChanged, needsMark    bool
	nextCheckTime, retryTime time.Time
	savedHash                string
	unchangedSince           time.Time
}

func newRoleChecker(poller *catalogPoller, hashPath string) *roleChecker {
	hash := datadir.ReadHint[string](hashPath)
	return &roleChecker{poller: poller, hashPath: hashPath, roles: capture.RoleSnapshot{Hash: hash}, savedHash: hash}
}

// startLog precedes the creation of a slot.
func (c *roleChecker) startLog(ctx context.Context) {
	if c != nil {
		c.readSnapshot(ctx, 0)
		c.hasSnapshot, c.hasChanged, c.catalogs.hasChanged, c.needsMark = false, false, false, false
		c.retryTime, c.savedHash = time.Time{}, c.roles.Hash
		datadir.WriteHint(c.hashPath, c.savedHash)
	}
}

// forgetSnapshot follows the end of a connection. The next one can be to another server.
func (c *roleChecker) forgetSnapshot() {
	if c == nil {
		return
	}
	c.catalogs = catalogChecker{}
	if c.hasSnapshot, c.retryTime = false, (time.Time{}); c.hasChanged {
		c.roles.Hash = ""
	}
}

func (c *roleChecker) observePayload(payload []byte) {
	switch {
	case c == nil:
	case description.LacksSecrets(payload): // Replicas now have roles that no check may have seen, and a revocation can restore the earlier hash.
		c.hasChanged, c.needsMark, c.roles.Hash, c.savedHash = true, true, "", ""
		datadir.WriteHint(c.hashPath, c.savedHash)
	case description.CanResumeSnapshots(payload): // It ends the effect of a mark, although it can precede the change.
		c.needsMark = c.hasChanged || c.catalogs.hasChanged
		c.catalogs.observeCapture(payload)
	}
}

func (c *roleChecker) isCovered(xid uint32) bool {
	if !c.hasSnapshot {
		return time.Now().Before(c.retryTime)
	}
	return int32(xid-c.roles.NextXID) < 0 && !slices.Contains(c.roles.RunningXIDs, xid)
}

// IsCheckedPayload implements source.CommitChecker. A membership can replace a revoked privilege.
func (c *roleChecker) IsCheckedPayload(payload []byte) bool {
	return description.ChangesPrivileges(payload)
}

// NeedsCheck implements source.CommitChecker.
func (c *roleChecker) NeedsCheck(xid uint32) bool { return c.needsMark || !c.isCovered(xid) }

// CheckCommit implements source.CommitChecker.
func (c *roleChecker) CheckCommit(ctx context.Context, xid uint32) []byte {
	if !c.isCovered(xid) {
		notify.Sleep(ctx, time.Until(c.nextCheckTime))
		c.readSnapshot(ctx, xid)
		c.saveHash()
	}
	if !c.needsMark {
		return nil
	}
	c.needsMark = false
	writes := description.UncapturedWrites{}
	if c.hasChanged {
		writes[description.CatalogWrite{Catalog: description.SharedCatalogs}] = xid
	}
	if c.catalogs.hasChanged {
		writes[description.CatalogWrite{Catalog: "pg_class"}], c.catalogs.markedXID = xid, xid
	}
	scopes, payload := writes.EncodeCommit(xid)
	isChangeVisible := map[capture.Scope]bool{capture.ScopeAccess: c.roles.Hash != "", capture.ScopeObjects: c.hasSnapshot && !c.roles.LacksCatalogWrite}
	for _, scope := range scopes {
		c.poller.enqueueCommit(scope, xid, isChangeVisible[scope])
	}
	return payload
}

// readSnapshot takes a failure for a change, so that the log continues while the primary accepts only replication connections.
func (c *roleChecker) readSnapshot(ctx context.Context, xid uint32) {
	startTime, previousHash := time.Now(), c.roles.Hash
	// A relay that stops must not leave its last commit marked.
	err := c.poller.secretsSession.Run(context.WithoutCancel(ctx), heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		c.roles, err = capture.ReadRoleSnapshot(ctx, conn, 0)
		if c.hasSnapshot = true; err == nil && xid != 0 && !c.isCovered(xid) {
			c.roles, err = capture.ReadRoleSnapshot(ctx, conn, xid)
		}
		return err
	})
	if err != nil {
		c.failures.Warn(c.poller.config.Logger, "cannot check for role changes: replicas publish later commits after the next capture", err)
		c.hasSnapshot, c.roles, c.retryTime = false, capture.RoleSnapshot{}, time.Now().Add(roleCheckRetryInterval)
	}
	if err != nil || c.roles.LacksCatalogWrite {
		c.catalogs.recordVersion("", time.Now())
	} else {
		c.catalogs.probeCatalogs(context.WithoutCancel(ctx), c.poller.secretsSession)
	}
	c.hasChanged = c.roles.Hash == "" || c.roles.Hash != previousHash
	c.needsMark = c.hasChanged || c.catalogs.hasChanged
	c.nextCheckTime = time.Now().Add(min(max(roleCheckCostFactor*time.Since(startTime), minRoleCheckInterval), maxRoleCheckInterval))
}

func (c *roleChecker) saveHash() {
	switch {
	case c.hasChanged:
		c.unchangedSince = time.Time{}
	case c.unchangedSince.IsZero():
		c.unchangedSince = time.Now()
	case c.savedHash != c.roles.Hash && time.Since(c.unchangedSince) > roleHashSaveDelay:
		c.savedHash = c.roles.Hash
		datadir.WriteHint(c.hashPath, c.savedHash)
	}
}
