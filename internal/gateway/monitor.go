package gateway

import (
	"context"
	"slices"
	"time"
)

const monitorInterval = 250 * time.Millisecond

// monitorSessions enforces the limits that no message of a session triggers, until ctx ends.
func (s *Server) monitorSessions(ctx context.Context) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		sessions := s.listSessions()
		if len(sessions) == 0 {
			continue
		}
		longBlocks := s.endOldBlocks(sessions)
		err := s.endRevokedSessions(sessions)
		if err == nil && len(longBlocks) > 0 {
			err = s.endLockingBlocks(longBlocks)
		}
		if err != nil {
			s.config.Logger.Debug("could not check the gateway's sessions", "error", err)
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
			current.Interrupt(newError(codeSnapshotTooOld,
				"canceling the transaction because it exceeded the replica's maximum snapshot age of %s", s.config.MaxSnapshotAge))
		case time.Since(current.startedAt) > 2*retentionTime:
			longBlocks[open.backend.processID] = current
		}
	}
	return longBlocks
}

func (s *Server) endRevokedSessions(sessions []*session) error {
	roleOIDs := make([]uint32, len(sessions))
	for index, open := range sessions {
		roleOIDs[index] = open.login.roleOID
	}
	slices.Sort(roleOIDs)
	reasons, err := s.catalog.findRevokedRoles(slices.Compact(roleOIDs))
	for _, open := range sessions {
		if reason, isRevoked := reasons[open.login.roleOID]; isRevoked {
			open.terminate(newError(codeInvalidAuthorization, "terminating connection because role %q %s", open.login.name, reason))
		}
	}
	return err
}

// endLockingBlocks ends the blocks in which a function took a lock that a LOCK statement may not.
func (s *Server) endLockingBlocks(blocks map[uint32]*block) error {
	processIDs, err := s.catalog.findStrongLockers()
	for _, processID := range processIDs {
		if locking := blocks[processID]; locking != nil {
			locking.Interrupt(newError(codeReadOnlyTransaction, "canceling the transaction because it took a table lock that blocks replication"))
		}
	}
	return err
}
