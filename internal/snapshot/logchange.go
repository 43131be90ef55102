package snapshot

import (
	"time"

	"slipstream/internal/change"
)

const (
	logChangeReason      = "the replica has changed to another pgoutput log, and publishes again once it has caught up"
	firstHeartbeatReason = "the replica publishes its first snapshot once it has caught up with a heartbeat"
	// logChangeTimeout bounds the time for which the newest snapshot holds back the store's vacuum during that catch-up.
	logChangeTimeout = time.Minute
)

// logChange is the state of the latest SuspendFrom.
type logChange struct {
	suspension
	// resumedPosition is the first one after it that Publish has received, or 0.
	firstPosition, resumedPosition change.Position
}

// SuspendFrom makes Publish do nothing from position on, until a heartbeat that is requested after this call. Resume does not end that.
//
// position is the first in a log that can have marked a commit which the store has received unmarked from another log: a pgoutput relay
// marks only the first commit of a probe. That probe precedes this call, and a relay captures everything before it writes a heartbeat.
func (p *Publisher) SuspendFrom(position change.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.logChange.startedAt != 0 {
		position = min(position, p.logChange.firstPosition)
	}
	p.logChange = logChange{suspension: suspension{startedAt: Now()}, firstPosition: position}
	if next := *p.state.Load(); next.snapshot == nil && position == 0 {
		next.reason = firstHeartbeatReason
		p.replaceState(next)
	}
	p.demandHeartbeat()
}

// HasLogChangeEnded reports whether the latest SuspendFrom has ended at or before position.
func (p *Publisher) HasLogChangeEnded(position change.Position) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.logChange.resumedPosition != 0 && p.logChange.resumedPosition <= position
}

// advanceLogChange reports whether SuspendFrom applies to position, and whether the newest snapshot has reached logChangeTimeout. It requires mutex.
func (p *Publisher) advanceLogChange(position change.Position) (isSuspended, isExpired bool) {
	if p.logChange.startedAt != 0 && !p.logChange.advanceTo(position) {
		p.logChange.resumedPosition = position
	}
	if p.logChange.startedAt == 0 || position < p.logChange.firstPosition {
		return false, false
	}
	// Without a heartbeat the primary can be unreachable, and the snapshot then serves the readers that accept any staleness.
	return true, p.state.Load().snapshot != nil && p.logChange.endPosition != 0 && Now().Sub(p.logChange.startedAt) > logChangeTimeout
}
