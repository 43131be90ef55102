package server

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

// maxSuspendedTime is the value of catalogChecker.suspendedTime at which marks pause.
const maxSuspendedTime = 500 * time.Millisecond

// catalogChecker tells roleChecker whether the commits of a snapshot can follow a catalog write that fired no event trigger.
// Its probe also changes with ordinary DDL and TRUNCATE. If those outpace the audits, it pauses, so that replicas can publish.
type catalogChecker struct {
	// version is the latest result of capture.ProbeCatalogs.
	version string
	// hasChanged is set if the commits of the latest snapshot need a mark.
	hasChanged bool
	// markedXID is the latest marked commit until the source has delivered its capture, and otherwise 0.
	markedXID uint32
	// suspendedTime grows while markedXID is set, and otherwise shrinks. isPaused is set from its maximum until it is 0.
	suspendedTime time.Duration
	isPaused      bool
	probeTime     time.Time
}

// probeCatalogs takes a failure for a change. It must follow the snapshot.
func (c *catalogChecker) probeCatalogs(ctx context.Context, session *primary.Session) {
	var version string
	_ = session.Run(ctx, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) { // The heartbeats report the error.
		version, err = capture.ProbeCatalogs(ctx, conn)
		return err
	})
	c.recordVersion(version, time.Now())
}

func (c *catalogChecker) recordVersion(version string, now time.Time) {
	elapsed := min(now.Sub(c.probeTime), maxSuspendedTime)
	if c.markedXID == 0 {
		elapsed = -elapsed
	}
	c.suspendedTime = min(max(c.suspendedTime+elapsed, 0), maxSuspendedTime)
	c.isPaused = c.suspendedTime == maxSuspendedTime || c.isPaused && c.suspendedTime > 0
	c.hasChanged = !c.isPaused && (version == "" || version != c.version)
	c.version, c.probeTime = version, now
}

func (c *catalogChecker) observeCapture(payload []byte) {
	if c.markedXID != 0 && description.CapturesCommit(payload, capture.ScopeObjects, c.markedXID) {
		c.markedXID = 0
	}
}
