package routing

import (
	"slices"
	"sync"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire/routerlink"
)

const (
	// pinCheckInterval is the longest time for which a busy session stays pinned to the primary without another export.
	pinCheckInterval = time.Second
	// unreachableTime is how long the spans that a replica may answer avoid the primary after a failed connection.
	unreachableTime = 5 * time.Second
)

// PrimaryAccess is what the sessions of a router share about the primary. It is safe for concurrent use.
type PrimaryAccess struct {
	// FallbackLimit bounds the spans that run on the primary because no replica is fresh enough.
	FallbackLimit int

	mutex            sync.Mutex
	fallbackCount    int
	unreachableUntil time.Time
}

// admit reports whether a span that could do without the primary may go there. With isFallback it takes a slot.
func (a *PrimaryAccess) admit(isFallback bool, now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Before(a.unreachableUntil) || isFallback && a.fallbackCount >= a.FallbackLimit {
		return false
	}
	if isFallback {
		a.fallbackCount++
	}
	return true
}

// primaryState is a session's relation to the primary between spans.
type primaryState struct {
	// hasUnexportedState is set from a span on the primary until the router has read the session's state from there.
	hasUnexportedState bool
	// isPinned is the result of the export at exportedAt.
	isPinned   bool
	exportedAt time.Time
}

// Cause is why a span runs on the primary.
type Cause uint8

// The causes.
const (
	// CauseNone is a span on the replicas.
	CauseNone Cause = iota
	// CauseRequired is a statement or a session state that only the primary can serve.
	CauseRequired
	// CauseCatalog and CauseFallback return to the replicas if the primary provides no connection. The first includes a span that reads no data.
	CauseCatalog
	CauseFallback
)

// GetPrimaryCause describes the current span.
func (s *Session) GetPrimaryCause() Cause { return s.span.primaryCause }

// IsOnPrimary reports whether the current span's requests go to the primary.
func (s *Session) IsOnPrimary() bool { return s.span.primaryCause != CauseNone }

// HasUnexportedState reports whether NoteExport has yet to follow the latest span on the primary.
func (s *Session) HasUnexportedState() bool { return s.primary.hasUnexportedState }

// IsPinnedToPrimary reports whether the latest export has found state that no other connection can get.
func (s *Session) IsPinnedToPrimary() bool { return s.primary.isPinned }

// IsBoundToPrimary reports whether the loss of its connection to the primary would lose a part of the session's state.
func (s *Session) IsBoundToPrimary() bool { return s.primary.hasUnexportedState || s.primary.isPinned }

// CanMoveToPrimary reports whether a span on the replicas can start again on the primary.
func (s *Session) CanMoveToPrimary() bool {
	return s.Primary != nil && !s.IsOnPrimary() && s.status == 'I' && !s.isPinned && !s.span.isPinned && !s.span.hasExternalEffect &&
		!s.span.isTruncated && !s.group.hasBegun && !s.group.hasError && !s.request.hasDelivered
}

// Route precedes a request's first attempt, and moves the span to the primary if it belongs there. If it returns true,
// the span would start on a replica, and NoteExport and another call must come first.
func (s *Session) Route(target statement.Target, fleet Fleet, now time.Time) (needsExport bool) {
	switch {
	case !s.CanMoveToPrimary():
	case target == statement.TargetPrimary, s.lacksTypes(fleet), s.primary.isPinned && now.Sub(s.primary.exportedAt) < pinCheckInterval:
		s.span.primaryCause = CauseRequired
	case target == statement.TargetCatalog && s.enterPrimary(CauseCatalog, now):
	case s.Primary.FallbackLimit > 0 && !s.hasFreshReplica(fleet) && s.enterPrimary(CauseFallback, now):
	case s.primary.hasUnexportedState:
		return true
	case s.primary.isPinned:
		s.span.primaryCause = CauseRequired
	}
	return false
}

func (s *Session) enterPrimary(cause Cause, now time.Time) bool {
	if !s.request.hasLeftPrimary && s.Primary.admit(cause == CauseFallback, now) {
		s.span.primaryCause = cause
	}
	return s.IsOnPrimary()
}

// LeavePrimary ends the span's use of the primary. The session calls it at the end of a span, and the router at that of a session.
func (s *Session) LeavePrimary() {
	if s.span.primaryCause == CauseFallback {
		s.Primary.mutex.Lock()
		defer s.Primary.mutex.Unlock()
		s.Primary.fallbackCount--
	}
	s.span.primaryCause = CauseNone
}

// hasFreshReplica ignores the differences of staleness that one heartbeat removes.
func (s *Session) hasFreshReplica(fleet Fleet) bool {
	return slices.ContainsFunc(fleet, func(r Replica) bool {
		return r.IsServing && r.Staleness <= max(s.getMaxStaleness(&r), stalenessMargin)
	})
}

// IsDelayedOnReplicas reports whether no replica serves, or all are behind a write that the session must see and will not get it soon.
// roleWriteAt is the time of such a write of another session, or zero.
func (s *Session) IsDelayedOnReplicas(fleet Fleet, roleWriteAt, now time.Time) bool {
	writeAt := roleWriteAt
	if s.HasSeenPrimary() && s.SeenAt.After(writeAt) {
		writeAt = s.SeenAt
	}
	return !slices.ContainsFunc(fleet, func(r Replica) bool {
		return r.IsServing && (writeAt.IsZero() || r.Staleness <= max(now.Sub(writeAt), outageSilence))
	})
}

// NoteSentToPrimary must precede each write of a client's request to the primary.
func (s *Session) NoteSentToPrimary() {
	s.span.hasReachedPrimary, s.primary.hasUnexportedState = true, true
}

// NotePrimaryPoint records a position of the primary that follows all the session's spans there. CheckPrimaryHistory has passed.
func (s *Session) NotePrimaryPoint(point routerlink.Point, now time.Time) {
	if point.StartTime == s.Seen.StartTime { // The statistics can have been reset since the backend's login.
		point.ResetTime = max(point.ResetTime, s.Seen.ResetTime)
	}
	s.Seen, s.SeenAt, s.seenOn = point, now, 0
}

// HasSeenPrimary reports whether Seen comes from the primary, and so may be on no replica yet.
func (s *Session) HasSeenPrimary() bool { return s.Seen.Position != 0 && s.seenOn == 0 }

// NoteExport follows an export of the session's state. One that has failed, or has lacked a NotePrimaryPoint, must pin.
func (s *Session) NoteExport(isPinned bool, now time.Time) {
	s.primary, s.SettingsChangedAt = primaryState{isPinned: isPinned, exportedAt: now}, now
}

// NoteMaxStaleness records the bound that a replica has read from the session's exported settings.
func (s *Session) NoteMaxStaleness(maxStaleness time.Duration) { s.maxStaleness = maxStaleness }

// divertToPrimary moves a span that has got action on the replicas, if the primary may answer it instead.
func (s *Session) divertToPrimary(fault Fault, action Action, attempt Attempt, now time.Time) bool {
	if !s.CanMoveToPrimary() || attempt.IsCanceled {
		return false
	}
	if attempt.ReadsNoData && (fault == FaultWaiting || action == ActionFail) && s.enterPrimary(CauseCatalog, now) {
		return true
	}
	if action != ActionFail && (action != ActionContinue || !fault.IsRefusal()) {
		return false
	}
	if fault == FaultPrimary || fault == FaultMissing && attempt.NeedsPrimary {
		s.span.primaryCause = CauseRequired
		return true
	}
	return (fault == FaultStale || fault == FaultMissing || fault == FaultBehind || fault == FaultUnavailable) && s.enterPrimary(CauseFallback, now)
}

func (s *Session) decideOnPrimary(fault Fault, attempt Attempt, now time.Time) Action {
	if fault == FaultMismatch { // The primary has got only requests that a replica has answered, and closing the connection undoes them.
		s.primary.hasUnexportedState = false
		return s.giveUp(false)
	}
	if s.span.hasReachedPrimary || s.IsBoundToPrimary() && fault != FaultCanceled || fault == FaultHistory {
		return ActionClose
	}
	if s.span.primaryCause == CauseRequired || attempt.IsCanceled || fault == FaultCanceled {
		return s.giveUp(false)
	}
	s.LeavePrimary()
	s.request.hasLeftPrimary = true
	s.Primary.mutex.Lock()
	defer s.Primary.mutex.Unlock()
	s.Primary.unreachableUntil = now.Add(unreachableTime)
	return ActionReplay
}
