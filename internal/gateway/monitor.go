package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/notify"
	"slipstream/internal/pgwire"
)

const monitorInterval = 250 * time.Millisecond

// monitorSessions enforces the limits that no message of a session triggers, until ctx ends.
func (s *Server) monitorSessions(ctx context.Context) {
	_ = notify.RepeatPeriodically(ctx, monitorInterval, func() error {
		if err := s.checkSessions(s.listSessions()); err != nil {
			s.config.Logger.Debug("could not check the gateway's sessions", "error", err)
		}
		return nil
	})
}

func (s *Server) checkSessions(sessions []*session) error {
	if len(sessions) == 0 {
		return nil
	}
	endDisconnectedSessions(sessions)
	longBlocks := s.endOldBlocks(sessions)
	if err := errors.Join(s.endRevokedSessions(sessions), s.endMisconfiguredSessions(sessions)); err != nil || len(longBlocks) == 0 {
		return err
	}
	return s.endLockingBlocks(longBlocks)
}

// endDisconnectedSessions watches the socket that a session is not waiting for.
func endDisconnectedSessions(sessions []*session) {
	for _, open := range sessions {
		if !open.isExecuting.Load() {
			if open.backend.conn.IsPeerClosed() {
				open.wake()
			}
		} else if open.checksClientConnection.Load() && open.socket.IsPeerClosed() {
			open.terminate(pgwire.NewError(pgerrcode.ConnectionFailure, "connection to client lost"))
		}
	}
}

// endOldBlocks enforces MaxSnapshotAge. It returns the other blocks that are not short, by process ID.
func (s *Server) endOldBlocks(sessions []*session) map[uint32]*block {
	longBlocks := make(map[uint32]*block)
	for _, open := range sessions {
		switch current := open.block.Load(); {
		case current == nil:
		case time.Since(current.startedAt) > s.config.MaxSnapshotAge:
			current.Interrupt(pgwire.NewError(pgerrcode.SnapshotTooOld,
				"canceling the transaction because it exceeded the replica's maximum snapshot age of %s", s.config.MaxSnapshotAge))
		case time.Since(current.startedAt) > 2*retentionTime:
			longBlocks[open.backend.processID] = current
		}
	}
	return longBlocks
}

// endRevokedSessions terminates the sessions whose role may no longer connect, or whose store has stopped.
func (s *Server) endRevokedSessions(sessions []*session) error {
	roleOIDs := make([]uint32, len(sessions))
	for index, open := range sessions {
		roleOIDs[index] = open.login.roleOID
	}
	slices.Sort(roleOIDs)
	reasons, storeStartedAt, err := s.catalog.findRevokedRoles(slices.Compact(roleOIDs))
	if err != nil {
		return err
	}
	for _, open := range sessions {
		if !open.login.storeStartedAt.Equal(storeStartedAt) {
			open.terminate(errStoreRestarted)
		} else if reason, isRevoked := reasons[open.login.roleOID]; isRevoked {
			open.terminate(pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "terminating connection because role %q %s", open.login.name, reason))
		}
	}
	return nil
}

// endMisconfiguredSessions terminates the sessions that cannot follow a reload of the primary's configuration.
func (s *Server) endMisconfiguredSessions(sessions []*session) error {
	rejected, err := s.catalog.listRejectedServerSettings()
	for _, open := range sessions {
		if refusal := open.login.checkSettings(rejected); refusal != nil {
			open.terminate(refusal)
		}
	}
	return err
}

// endLockingBlocks ends the blocks in which a function took a lock that a LOCK statement may not.
func (s *Server) endLockingBlocks(blocks map[uint32]*block) error {
	processIDs, err := s.catalog.findStrongLockers()
	for _, processID := range processIDs {
		if locking := blocks[processID]; locking != nil {
			locking.Interrupt(pgwire.NewError(pgerrcode.ReadOnlySQLTransaction, "canceling the transaction because it took a table lock that blocks replication"))
		}
	}
	return err
}
