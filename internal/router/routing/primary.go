package routing

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"slipstream/internal/change"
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
	s.Seen, s.SeenAt, s.seenOn = point, now, 0
}

// HasSeenPrimary reports whether Seen comes from the primary, and so may be on no replica yet.
func (s *Session) HasSeenPrimary() bool { return s.Seen.Position != 0 && s.seenOn == 0 }

// NoteExport follows an export of the session's state. One that has failed, or has lacked a NotePrimaryPoint, must pin.
func (s *Session) NoteExport(isPinned bool, now time.Time) {
	s.primary = primaryState{isPinned: isPinned, exportedAt: now}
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

// CheckPrimary returns an error unless a writable server on history can be the primary that the replicas follow.
func (f Fleet) CheckPrimary(history change.History) error {
	var err error
	isFollowed := false
	for _, r := range f {
		switch known := r.History; {
		case known.SystemID == 0:
		case known.SystemID != history.SystemID || known.DatabaseOID != history.DatabaseOID:
			err = errors.New("the replicas follow another server or database")
		case known.Timeline > history.Timeline:
			return fmt.Errorf("it is on timeline %d, but a promotion has started timeline %d", history.Timeline, known.Timeline)
		case known.Timeline == history.Timeline:
			isFollowed = true
		case r.IsServing && r.HeartbeatSilence <= outageSilence:
			err = fmt.Errorf("it is on timeline %d, but the replicas follow a running primary on timeline %d", history.Timeline, known.Timeline)
		}
	}
	if isFollowed {
		return nil
	}
	return err
}

// Errors of CheckPrimaryHistory.
var (
	ErrHistoryUnknown = errors.New("no replica has yet confirmed that the primary has kept what the session has read or written")
	ErrHistoryLost    = errors.New("the primary may have lost commits that the session has read or written")
)

// CheckPrimaryHistory returns nil if the primary, whose History and StartTime are those of point, has all that the session has seen.
func (s *Session) CheckPrimaryHistory(point routerlink.Point, fleet Fleet, listWitnesses func() []Witness) error {
	if s.Seen.Position == 0 {
		return nil
	}
	isSameHistory := s.Seen.History == point.History
	if isSameHistory && s.Seen.StartTime != 0 && s.Seen.StartTime != point.StartTime {
		s.ConfirmRestart(listWitnesses())
	}
	if isSameHistory && (s.Seen.StartTime == 0 || s.Seen.StartTime == point.StartTime) {
		return nil
	}
	err := ErrHistoryUnknown
	for _, r := range fleet {
		switch {
		case r.History != point.History || r.StartTime != point.StartTime && r.StartTime != 0:
		case !isSameHistory && (change.Lineage{History: r.History, Forks: r.Forks}).CheckPosition(s.Seen.History, s.Seen.Position) == nil:
			return nil
		case r.IsServing && r.Staleness <= outageSilence:
			err = ErrHistoryLost
		}
	}
	return err
}
