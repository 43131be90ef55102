package snapshot

import (
	"context"
	"time"

	"slipstream/internal/change"
)

const suspensionReason = "the replica waits for a relay to capture a role change or another catalog change that fired no event trigger"

// suspension is the state from Suspend to the next snapshot. The zero value means that there is none.
type suspension struct {
	startedAt Instant
	// endPosition, unless it is 0, is that of a heartbeat that was requested after startedAt.
	endPosition change.Position
}

// Suspend makes Publish do nothing, because the store lacks a part of a commit that a relay has yet to
// capture. That lasts until Resume. It also ends at a heartbeat that is requested later, because a relay captures everything before it writes one.
// lacksRoleChanges is set if that part can have changed a role.
func (p *Publisher) Suspend(lacksRoleChanges bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.suspension = suspension{startedAt: Now()}
	// The newest snapshot stays readable: RecordVisibilityChanges keeps it from the privileges that arrive meanwhile.
	next := *p.state.Load()
	next.reason, next.lacksRoleChanges = suspensionReason, next.lacksRoleChanges || lacksRoleChanges
	p.replaceState(next)
	p.announceRevocations()
	p.demandHeartbeat()
}

// announceRevocations treats the revocations as additions if there has been a suspension for role changes since the newest snapshot. It requires mutex.
func (p *Publisher) announceRevocations() {
	if next := *p.state.Load(); next.lacksRoleChanges && len(p.revocations) > 0 {
		p.appendBarrierRecord(&barrierRecord{additions: p.revocations})
		p.revocations, next.hasIncompleteRevocation = nil, true
		p.replaceState(next)
	}
}

// HasIncompleteRevocation reports whether the store may have a REVOKE without the role changes of its commit.
func (p *Publisher) HasIncompleteRevocation() bool { return p.state.Load().hasIncompleteRevocation }

// WaitForCompleteRevocations returns nil when HasIncompleteRevocation is false or after timeout, or the cause of the end of ctx.
func (p *Publisher) WaitForCompleteRevocations(ctx context.Context, timeout time.Duration) (err error) {
	deadline := time.Now().Add(timeout)
	for current := p.state.Load(); err == nil && current.hasIncompleteRevocation && time.Now().Before(deadline); current = p.state.Load() {
		err = current.waitForReplacement(ctx, time.Until(deadline))
	}
	return err
}

// Resume makes the next Publish effective.
func (p *Publisher) Resume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.suspension = suspension{}
}

func (s *suspension) addConfirmation(received confirmation) {
	if s.startedAt != 0 && (s.endPosition == 0 || received.position < s.endPosition) && received.requestedAt > s.startedAt && received.requestedAt <= Now() {
		s.endPosition = received.position
	}
}

// advanceTo reports whether the suspension lasts beyond position.
func (s *suspension) advanceTo(position change.Position) bool {
	if s.endPosition != 0 && s.endPosition <= position {
		*s = suspension{}
	}
	return s.startedAt != 0
}
