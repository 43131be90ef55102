package gateway

import (
	"context"
	"errors"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/snapshot"
)

// lineagePollInterval is the time between two checks of waitForLineage.
const lineagePollInterval = 10 * time.Millisecond

// History is what the replica knows of the primary's history. It contains every snapshot that has been published so far.
type History struct {
	change.Lineage
	// SeededAt is when the store was seeded. A restore of the primary before that uses the positions of lost commits again, and
	// leaves no trace.
	SeededAt snapshot.Instant
}

func (h History) getPoint(position change.Position) routerlink.Point {
	return routerlink.Point{History: h.History, Position: position, StartTime: h.StartTime, ResetTime: h.ResetTime, HiddenFrom: h.HiddenFrom}
}

// waitForLineage gives the replica time to learn of a restart or a failover of the primary, after which the session has written.
func (s *session) waitForLineage(attach routerlink.Attach) error {
	isBehind := func() bool { return s.server.config.Routers.GetHistory().GetRun().Precedes(attach.Seen.GetRun()) }
	if attach.WaitTimeout == 0 || !isBehind() {
		return nil
	}
	s.rollbackBlock()
	return s.runWait(func(ctx context.Context) error {
		for deadline := time.Now().Add(attach.WaitTimeout); isBehind() && time.Now().Before(deadline) && notify.Sleep(ctx, lineagePollInterval); {
		}
		return context.Cause(ctx)
	})
}

// backdateMinPosition takes routerlink.Attach.MinLSNAge. Any heartbeat since the client's assignment confirms the value,
// so a change of connection needs no new one.
func (s *session) backdateMinPosition(age time.Duration) {
	if age > 0 && s.readSettings() {
		s.settings.minPositionStatedAt = max(snapshot.Now()-snapshot.Instant(age), 1)
	}
}

// checkSeen returns nil if a snapshot of the replica at the position of attach.Seen has what the session has seen.
// history must be read after status, so that it contains that heartbeat.
func checkSeen(attach routerlink.Attach, status snapshot.Status, history History) error {
	run, seen := history.GetRun(), attach.Seen.GetRun()
	isFresh := status.StalenessKnown && status.Staleness <= DefaultMaxStaleness
	err := history.CheckRun(seen, attach.Seen.Position)
	switch {
	case err != nil:
	case run.IsSame(seen) && snapshot.Now().Sub(history.SeededAt) < attach.SeenAge:
		err = errors.New("the replica has been seeded since, and no other one proves that the primary was not restored")
	case run.StartTime == 0 && seen.StartTime != 0 && !isFresh: // A fresh one follows a relay of a release that reports no run.
		err = errors.New("the replica has reached no relay since its seed")
	default:
		return nil
	}
	// Start times do not order two hosts of one timeline. A heartbeat that follows Seen shows that this replica's host is no predecessor.
	hasOutlivedSeen := run.History == seen.History && run.StartTime != seen.StartTime && status.Staleness < attach.SeenAge
	// Only a replica that follows the present primary can tell a lost history from one that it has yet to learn.
	if !isFresh || run.Precedes(seen) && !hasOutlivedSeen {
		return &snapshot.RefusedError{Reason: "it is not known to have what the session has read: " + err.Error()}
	}
	return &pgwire.Error{Code: routerlink.CodeHistoryLost, Hint: "Connect again.",
		Message: "terminating connection because the primary may have lost commits that the session has read: " + err.Error()}
}
