package gateway

import "slipstream/internal/snapshot"

// skipFutileWait removes the WaitTimeout of a router's read whose requirement only a heartbeat can meet, if heartbeats
// have been missing for so long that an equal read has already waited in vain.
func (s *session) skipFutileWait(requirement *snapshot.FreshnessRequirement) {
	if !s.router.isActive() {
		return
	}
	silence := s.server.config.Publisher.GetHeartbeatSilence()
	if silence <= max(requirement.WaitTimeout, heartbeatTimeout) {
		return
	}
	status := s.server.config.Publisher.GetStatus()
	hasExpired := !status.StalenessKnown || silence-requirement.WaitTimeout > requirement.MaxStaleness
	if hasExpired && requirement.MaxStaleness != snapshot.AnyStaleness || status.Position < requirement.MinPosition {
		requirement.WaitTimeout = 0
	}
}
