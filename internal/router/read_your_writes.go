package router

import (
	"time"

	"slipstream/internal/pgwire/routerlink"
)

// WriteScope says whose writes through the router a read includes, beside those of its own session.
type WriteScope string

// The scopes. Except with ScopeRole, a session that accepts stale reads, by a max_staleness of its own or by the outage
// policy, waits only for its own writes.
const (
	// ScopePool is all writes of the session's role, because an application's pool interchanges its connections.
	ScopePool WriteScope = "pool"
	// ScopeSession is the role's writes before the session's login.
	ScopeSession WriteScope = "session"
	ScopeRole    WriteScope = "role"
)

// roleWrite is a result of routing.RoleWrites.GetLatest.
type roleWrite struct {
	point routerlink.Point
	// at is zero if there is none.
	at time.Time
}

// getAwaitedWrite returns the latest write of its role that the session must see.
func (s *session) getAwaitedWrite() (write roleWrite) {
	scope := s.server.config.WriteScope
	if scope != ScopeRole && (s.routing.HasStatedStaleness() || s.getOutageStaleness() > 0) {
		return roleWrite{}
	}
	if scope == ScopeSession {
		return s.primary.loginWrite
	}
	write.point, write.at = s.primary.roleWrites.GetLatest()
	return write
}

// isAttachDue reports whether the session's conditions differ from those that its gateway has received last.
func (s *session) isAttachDue() bool {
	p := s.primary
	return p != nil && (p.needsAttach || !s.getAwaitedWrite().at.Equal(p.attachedWriteAt) || s.prefersPrimary() != p.hasAttachedPreference)
}

// addConditions completes attach for a session with a primary. The client has not asked for a replica, so the wait for a write
// is as long as the one for a connection.
func (s *session) addConditions(attach *routerlink.Attach) {
	p, config, write := s.primary, &s.server.config, s.getAwaitedWrite()
	attach.PrefersPrimary = s.prefersPrimary()
	p.needsAttach, p.attachedWriteAt, p.hasAttachedPreference = false, write.at, attach.PrefersPrimary
	if !write.at.IsZero() {
		attach.Write, attach.WriteAge = write.point, max(time.Since(write.at), time.Nanosecond)
		attach.IsWriteOptional = config.WriteScope != ScopeRole
	}
	if attach.WriteAge != 0 || s.routing.HasSeenPrimary() {
		attach.WaitTimeout = config.ConnectTimeout
	}
}

// appendConditions precedes a later request of a span, which can be the one that takes its snapshot.
func (s *session) appendConditions(output []byte) []byte {
	if !s.connection.replica.acceptsConditions.Load() || !s.isAttachDue() {
		return output
	}
	var attach routerlink.Attach
	s.addConditions(&attach)
	return attach.AppendConditions(output)
}
