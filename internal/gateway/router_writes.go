package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/notify"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/snapshot"
)

// lineagePollInterval is the time between two checks of waitForLineage.
const lineagePollInterval = 10 * time.Millisecond

// primaryErrorCodes are the SQLSTATEs with which a replica refuses what the primary can do. Where one is the statement's own
// error, the primary repeats it.
var primaryErrorCodes = []string{pgerrcode.ReadOnlySQLTransaction, pgerrcode.ObjectNotInPrerequisiteState, pgerrcode.InsufficientPrivilege,
	pgerrcode.FeatureNotSupported, pgerrcode.InvalidTransactionTermination, pgerrcode.ActiveSQLTransaction}

// needsPrimary does not include a table that catches up, which is a matter of staleness.
func (s *session) needsPrimary() bool {
	return s.router.hello.HasPrimary && s.hasError && slices.Contains(primaryErrorCodes, s.errorCode) && !s.router.awaitsTableCopy
}

// checkTransactionModes makes every explicit transaction of a router with a primary one that the client has declared READ ONLY.
func (s *session) checkTransactionModes(next *statement.Statement) bool {
	switch {
	case !s.router.hello.HasPrimary:
	case next.Kind == statement.Begin && !s.transaction.isExplicit && (!next.IsReadOnly || next.Serializable):
		s.fail(pgwire.NewError(pgerrcode.ReadOnlySQLTransaction, "cannot start a READ WRITE or SERIALIZABLE transaction on a replica"))
	case next.NeedsPrimary():
		s.fail(pgwire.NewError(pgerrcode.ActiveSQLTransaction, "cannot make a transaction on a replica READ WRITE or SERIALIZABLE"))
	}
	return !s.hasError
}

// checkPrimaryEffects refuses the statements outside a transaction that would succeed here, but with another result than on the primary.
func (s *session) checkPrimaryEffects(query *statement.Statement, found statementEffects) bool {
	switch {
	case !s.router.hello.HasPrimary || s.transaction.isExplicit:
	case found&catchesErrors != 0 && (found&(namesWrite|computesSQL) != 0 || s.mayCallNativeCode(query)):
		s.fail(pgwire.NewError(pgerrcode.ReadOnlySQLTransaction, "cannot run a statement on a replica whose exception handler could hide a refused write"))
	case mayReadSequence(found):
		s.fail(pgwire.NewError(pgerrcode.FeatureNotSupported, "only the primary has the exact value of a sequence"))
	}
	return !s.hasError
}

// mayCallNativeCode reports whether query can reach a volatile function in C, whose writes no word shows.
func (s *session) mayCallNativeCode(query *statement.Statement) bool {
	routines := s.loadRoutines()
	return routines != nil && routines.reachesNativeCode(s.resolveExecute(query))
}

// waitForLineage gives the replica time to learn of a restart or a failover of the primary, after which the session has written.
func (s *session) waitForLineage(attach routerlink.Attach) error {
	isBehind := func() bool {
		history := s.server.config.Routers.GetHistory()
		return history.CheckTimeline(attach.Seen.History) != nil ||
			history.History == attach.Seen.History && history.StartTime != 0 && history.StartTime < attach.Seen.StartTime
	}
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

// waitForWrite waits for the position of attach.Write. If that is unknown or from another run of the primary, it waits for a
// heartbeat that follows the write, so a failover that has lost another session's write does not end this one.
func (s *session) waitForWrite(attach routerlink.Attach) error {
	if attach.WriteAge == 0 {
		return nil
	}
	status, history := s.server.config.Publisher.GetStatus(), s.server.config.Routers.GetHistory()
	requirement := snapshot.FreshnessRequirement{MaxStaleness: attach.WriteAge, WaitTimeout: attach.WaitTimeout}
	if write := attach.Write; write.Position != 0 && write.History == history.History && write.StartTime == history.StartTime {
		if status.Position >= write.Position {
			return nil
		}
		requirement.MaxStaleness, requirement.MinPosition = snapshot.AnyStaleness, write.Position
	}
	if status.StalenessKnown && status.Staleness <= attach.WriteAge {
		return nil
	}
	return s.waitToAttach(requirement, "the latest write of the session's role")
}
