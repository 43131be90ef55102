package gateway

import (
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/snapshot"
)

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

// awaitRoleWrite precedes a request that reads definitions or takes the transaction's snapshot. It fails the group unless the
// published snapshot contains the write of the router's conditions.
func (s *session) awaitRoleWrite() bool {
	r := &s.router
	if r.conditions.WriteAge == 0 || s.block.Load().hasTransactionSnapshot() {
		return !s.hasError
	}
	if !s.readSettings() || r.conditions.IsWriteOptional && s.settings.values[0] != unstatedStaleness {
		return !s.hasError
	}
	awaited := r.conditions
	awaited.WriteAge += time.Since(r.conditionsAt)
	if err := s.waitForWrite(awaited); err != nil {
		s.fail(s.noteRefusal(err))
	} else {
		r.conditions.WriteAge = 0
	}
	return !s.hasError
}

// waitForWrite waits for the position of attach.Write. If that is unknown or from another run of the primary, it waits for a
// heartbeat that follows the write, so a failover that has lost another session's write does not end this one.
func (s *session) waitForWrite(attach routerlink.Attach) error {
	if attach.WriteAge == 0 {
		return nil
	}
	status, history := s.server.config.Publisher.GetStatus(), s.server.config.Routers.GetHistory()
	requirement := snapshot.FreshnessRequirement{MaxStaleness: attach.WriteAge, WaitTimeout: attach.WaitTimeout}
	if write := attach.Write; write.Position != 0 && history.StartTime != 0 && write.GetRun().IsSame(history.GetRun()) {
		if status.Position >= write.Position {
			return nil
		}
		requirement.MaxStaleness, requirement.MinPosition = snapshot.AnyStaleness, write.Position
	}
	if status.StalenessKnown && status.Staleness <= attach.WriteAge {
		return nil
	}
	return s.waitToAttach(requirement, attach.WriteAge, "the latest write of the session's role")
}
