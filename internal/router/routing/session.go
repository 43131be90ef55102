package routing

import (
	"slices"
	"time"

	"slipstream/internal/pgwire/routerlink"
)

// Fault is why an attempt has not produced a response for the client.
type Fault uint8

// The faults. The first four are refusals: the replica has answered with an error that can be delivered.
const (
	FaultStale Fault = iota
	FaultConflict
	FaultMissing
	// FaultPrimary means that only the primary can run the request, or keep the state that it leaves.
	FaultPrimary
	// FaultSilent means that the replica does not answer probes. The connection may still work.
	FaultSilent
	// FaultWaiting means that the request waits for a snapshot.
	FaultWaiting
	// FaultLost means that the connection has ended.
	FaultLost
	// FaultStoreLost is FaultLost because the store has stopped during the request.
	FaultStoreLost
	// FaultExpired is FaultLost for a connection that had ended in the pool, before the request.
	FaultExpired
	// FaultBehind is FaultLost because the replica has not reached Seen in time.
	FaultBehind
	// FaultHistory is FaultLost because the replica cannot find Seen in the primary's history.
	FaultHistory
	// FaultMismatch means that a replay has given other responses than the client has received.
	FaultMismatch
	// FaultUnavailable means that no replica has provided a connection in time.
	FaultUnavailable
	// FaultCanceled means that a cancel request has preceded the write to the primary.
	FaultCanceled
	// FaultStatement means that the request has executed a prepared statement of which its connection has no copy.
	FaultStatement
	// FaultPartialMessage is FaultLost in the middle of a message, where a gateway could not report FaultStoreLost. It weighs as much.
	FaultPartialMessage
	faultCount
)

var faultNames = [faultCount]string{
	"stale", "conflict", "missing", "primary", "silent", "waiting", "lost", "store_lost", "expired", "behind", "history", "mismatch",
	"unavailable", "canceled", "statement", "partial_message"}

func (f Fault) String() string { return faultNames[f] }

// IsRefusal reports whether the fault is an error that the client can receive.
func (f Fault) IsRefusal() bool { return f <= FaultPrimary }

// Action is what the router does after a Fault.
type Action uint8

// The actions. All but ActionContinue give up the connection.
const (
	// ActionContinue delivers the refusal, or keeps waiting.
	ActionContinue Action = iota
	// ActionReplay replays the span.
	ActionReplay
	// ActionInterrupt starts a new span in a transaction that has lost its snapshot, with the requests since the last ReadyForQuery.
	ActionInterrupt
	// ActionFail answers with an error, and skips the client's messages up to its Sync.
	ActionFail
	// ActionPrimary replays the span on the primary.
	ActionPrimary
	// ActionClose ends the session.
	ActionClose
	actionCount
)

var actionNames = [actionCount]string{"continue", "replay", "interrupt", "fail", "primary", "close"}

func (a Action) String() string { return actionNames[a] }

const (
	// quickRefusalTime is the duration up to which a refusal has neither waited nor done much work.
	quickRefusalTime = 100 * time.Millisecond
	// maxSlowRefusals does not count those for a missing table, which any other replica may have.
	maxSlowRefusals = 2
	maxLossWeight   = 3
	// storeLossWeight lets a request that stops a store run once more.
	storeLossWeight = 2
)

// Session is the routing state of one client.
type Session struct {
	// Primary is nil if the session cannot use the primary.
	Primary *PrimaryAccess
	primary primaryState
	// Replica is where the session's latest attempt has gone.
	Replica ReplicaID
	// Seen is the newest snapshot of a delivered response. It came from seenOn, or with zero from the primary, and was in the primary's history at SeenAt.
	Seen   routerlink.Point
	SeenAt time.Time
	seenOn ReplicaID

	// SettingsChangedAt is not before the client's last assignment of a setting outside the present span.
	SettingsChangedAt time.Time

	maxStaleness time.Duration
	balanceAt    time.Time
	// hasReadTypes is set if the client may have cached OIDs of types. typeOIDs are those of the replica of its latest attempt.
	hasReadTypes bool
	typeOIDs     TypeOIDs
	// hasReadRowLocation is set if the client may have values of ctid, which are valid only on that replica's store.
	hasReadRowLocation bool
	// isPinned is that of the report at the start of the span.
	isPinned bool
	// status is that of the last ReadyForQuery that the client has received.
	status  byte
	span    span
	group   group
	request request
}

type span struct {
	// isTruncated is set if the router has dropped some of its requests, or must not repeat one.
	isTruncated bool
	// isPinned is that of the latest delivered report. Only a replay can then reproduce the session's state.
	isPinned          bool
	hasExternalEffect bool
	// isInterrupted is set if it began with ActionInterrupt or after ActionFail, so its errors are not the replica's.
	isInterrupted bool
	primaryCause  Cause
	// hasReachedPrimary is set once the primary may have received one of its requests.
	hasReachedPrimary bool
}

// group is the requests since the last ReadyForQuery.
type group struct {
	isTruncated, hasDelivered bool
	// hasBegun is set if the client has received the completion of a BEGIN, and hasChangedState that of another
	// command whose effect an error does not undo.
	hasBegun, hasChangedState bool
	// hasError is set if the client has received an error, after which the rest of the group is skipped.
	hasError bool
}

type request struct {
	// tried holds the replicas to which it does not go, and refusers those of them that have refused it.
	tried, refusers                     []ReplicaID
	slowRefusalCount, lossWeight        int
	hasRepeatedConflict, hasRaisedBound bool
	hasDelivered, hasLeftPrimary        bool
	hasWaitedForTable                   bool
}

// NewSession returns the state of a client that is logging in.
func NewSession() Session { return Session{maxStaleness: routerlink.UnstatedStaleness, status: 'I'} }

// Status returns the transaction status that the client knows.
func (s *Session) Status() byte { return s.status }

// IsPinned reports whether the session must keep its connection between transactions.
func (s *Session) IsPinned() bool { return s.isPinned }

// BeginRequest precedes the first attempt of a request.
func (s *Session) BeginRequest() {
	s.request = request{tried: s.request.tried[:0], refusers: s.request.refusers[:0]}
}

// NoteTruncation records that the router has dropped the span's earlier requests, with includesGroup also some of the current group.
func (s *Session) NoteTruncation(includesGroup bool) {
	s.span.isTruncated, s.group.isTruncated = true, s.group.isTruncated || includesGroup
}

// HasReachedPrimary reports whether the primary may have received one of the span's requests.
func (s *Session) HasReachedPrimary() bool { return s.span.hasReachedPrimary }

// NoteCancellation records that one of the span's statements has been canceled, which no replay may run again.
func (s *Session) NoteCancellation() { s.span.isTruncated = true }

// NoteExternalEffect must precede the permit for such a statement.
func (s *Session) NoteExternalEffect() { s.span.hasExternalEffect = true }

// Delivery describes responses that the router is about to send to the client.
type Delivery struct {
	// Point is the newest snapshot of the attempt, or zero.
	Point routerlink.Point
	// HasBegun, HasChangedState and HasError are those of group.
	HasBegun, HasChangedState, HasError bool
}

// NoteDelivery must precede each write to the client.
func (s *Session) NoteDelivery(delivery Delivery, now time.Time) {
	g := &s.group
	s.request.hasDelivered, g.hasError = true, g.hasError || delivery.HasError
	g.hasDelivered, g.hasBegun, g.hasChangedState = true, g.hasBegun || delivery.HasBegun, g.hasChangedState || delivery.HasChangedState
	if point := delivery.Point; point.Position != 0 {
		// The replica has checked that its history contains Seen. An imported snapshot can be older.
		if point.Position = max(point.Position, s.Seen.Position); point.StartTime == 0 && point.History == s.Seen.History {
			point.StartTime = s.Seen.StartTime
		}
		if point.ResetTime == 0 && point.StartTime == s.Seen.StartTime {
			point.ResetTime = s.Seen.ResetTime
		}
		s.Seen, s.SeenAt, s.seenOn = point, now, s.Replica
	}
}

// NoteReport records the report of a request whose response is delivered.
func (s *Session) NoteReport(report *routerlink.Report, now time.Time) {
	s.span.isPinned, s.hasReadTypes = report.IsPinned, s.hasReadTypes || report.HasReadTypes
	s.hasReadRowLocation = s.hasReadRowLocation || report.HasReadRowLocation
	if report.HasSettings {
		s.maxStaleness, s.SettingsChangedAt = report.MaxStaleness, now
	}
	if report.HasReadCatalog {
		s.postponeBalancing(now.Add(affinityTime))
	}
}

// FinishGroup follows the delivery of ReadyForQuery from a replica.
func (s *Session) FinishGroup(status byte) {
	if s.status, s.group = status, (group{}); status == 'I' {
		s.LeavePrimary()
		s.isPinned, s.span = s.span.isPinned, span{}
	}
}

// FinishFailedGroup follows ActionFail, and returns the status for the router's own ReadyForQuery.
func (s *Session) FinishFailedGroup() byte {
	if s.status != 'I' || s.group.hasBegun {
		s.status = 'E'
	}
	s.LeavePrimary()
	s.group, s.span = group{}, span{isInterrupted: s.status == 'E'}
	return s.status
}

// Attempt describes the attempt that a Fault has hit.
type Attempt struct {
	Duration   time.Duration
	IsCanceled bool
	// HasWaited is set if the replica has reported a wait during the attempt.
	HasWaited bool
	// NeedsPrimary is that of the attempt's report.
	NeedsPrimary bool
	// ReadsNoData is set if the span's answer is the same on any server.
	ReadsNoData bool
	// IsInOutage is the present result of Fleet.IsInOutage. HasHigherBound is set if the outage policy has begun to apply since the attempt.
	IsInOutage, HasHigherBound bool
}

// Decide returns what follows a fault of the attempt on Replica, or on the primary.
func (s *Session) Decide(fault Fault, attempt Attempt, fleet Fleet, budget *Budget, now time.Time) Action {
	if s.IsOnPrimary() {
		return s.decideOnPrimary(fault, attempt, now)
	}
	action := s.decideOnReplica(fault, attempt, fleet, budget, now)
	if s.divertToPrimary(fault, action, attempt, now) {
		return ActionPrimary
	}
	return action
}

func (s *Session) decideOnReplica(fault Fault, attempt Attempt, fleet Fleet, budget *Budget, now time.Time) Action {
	isBound := s.isPinned || s.span.hasExternalEffect
	canReplay := !isBound && !s.span.isTruncated && !attempt.IsCanceled
	switch fault {
	case FaultPrimary:
		return ActionContinue
	case FaultStatement:
		if canReplay && !s.span.isPinned && !s.request.hasDelivered {
			return ActionReplay
		}
		return ActionContinue
	case FaultStale, FaultConflict, FaultMissing:
		if canReplay && !s.span.isInterrupted && !s.span.isPinned && !s.request.hasDelivered &&
			(fault == FaultStale && s.retryUnderHigherBound(attempt) || s.retryRefusal(fault, attempt, fleet, budget, now)) {
			return ActionReplay
		}
		return ActionContinue
	case FaultSilent, FaultWaiting:
		if !isBound && attempt.IsCanceled && fault == FaultSilent { // The cancel request cannot reach the replica.
			return s.giveUp(false)
		}
		if canReplay && (fault == FaultWaiting && s.retryUnderHigherBound(attempt) ||
			s.hasBetterReplica(fault, fleet) && s.retryLoss(fault, budget, now) || fault == FaultWaiting && s.skipWait(fleet, budget, now)) {
			return ActionReplay
		}
		return ActionContinue
	case FaultLost, FaultStoreLost, FaultPartialMessage, FaultExpired, FaultBehind:
		if isBound {
			return ActionClose
		}
		if attempt.IsCanceled || fault == FaultBehind && !s.hasBetterReplica(fault, fleet) || !s.retryLoss(fault, budget, now) {
			return s.giveUp(false)
		}
		if canReplay {
			return ActionReplay
		}
		return s.giveUp(true)
	case FaultHistory: // A replica that has not had to seed may know better.
		s.Exclude(s.Replica)
		if _, bestRank := s.findBestNow(fleet); !canReplay || bestRank >= rankStale || !budget.takeToken(fault, now) {
			return ActionClose
		}
		s.request.refusers = append(s.request.refusers, s.Replica)
		return ActionReplay
	default:
		if isBound {
			return ActionClose
		}
		return s.giveUp(fault == FaultMismatch && !attempt.IsCanceled)
	}
}

// giveUp ends the transaction. With mayResend the gateway gets the group again, and so decides which of its statements fails:
// ROLLBACK does not.
func (s *Session) giveUp(mayResend bool) Action {
	switch {
	case s.span.isPinned || s.group.hasChangedState:
		return ActionClose
	case mayResend && s.status != 'I' && !s.group.hasDelivered && !s.group.isTruncated && !s.span.isInterrupted:
		s.span = span{isInterrupted: true}
		s.request.refusers = s.request.refusers[:0]
		s.ClearExclusions()
		return ActionInterrupt
	default:
		return ActionFail
	}
}

// hasBetterReplica reports whether a replica that has not refused the request would serve it sooner than the present one.
func (s *Session) hasBetterReplica(fault Fault, fleet Fleet) bool {
	current := fleet.Find(s.Replica)
	isCurrentDown := current == nil || !current.IsServing
	return slices.ContainsFunc(fleet, func(r Replica) bool {
		if r.ID == s.Replica || !r.IsServing || slices.Contains(s.request.refusers, r.ID) || !isCurrentDown && !s.keepsTypes(&r) {
			return false
		}
		isFresher := isCurrentDown || s.isFresher(&r, current)
		return isFresher || fault == FaultBehind && hasReached(r.Point, s.Seen)
	})
}

func (s *Session) retryLoss(fault Fault, budget *Budget, now time.Time) bool {
	if fault == FaultExpired {
		return budget.takeToken(fault, now)
	}
	r := &s.request
	if r.lossWeight++; fault == FaultStoreLost || fault == FaultPartialMessage {
		r.lossWeight += storeLossWeight - 1
	}
	if r.lossWeight > maxLossWeight || !budget.takeToken(fault, now) {
		return false
	}
	if fault == FaultWaiting || fault == FaultBehind { // The better replica can be one that has had no connection a moment ago.
		s.ClearExclusions()
	}
	s.Exclude(s.Replica)
	return true
}

// skipWait leaves a replica that makes the request wait, after another one has made it wait in vain for a table. Only the last
// replica waits again, so that a table which all lack costs two waits in a fleet of any size.
func (s *Session) skipWait(fleet Fleet, budget *Budget, now time.Time) bool {
	if !s.request.hasWaitedForTable || !s.HasAlternative(fleet, func(ReplicaID) bool { return true }) || !budget.takeToken(FaultMissing, now) {
		return false
	}
	s.Exclude(s.Replica)
	s.request.refusers = append(s.request.refusers, s.Replica)
	return true
}

func (s *Session) retryRefusal(fault Fault, attempt Attempt, fleet Fleet, budget *Budget, now time.Time) bool {
	r, isSlow := &s.request, attempt.Duration > quickRefusalTime
	// The replicas of a primary that is down are all stale, and each would make the request wait as long.
	if isSlow && fault != FaultMissing && r.slowRefusalCount >= maxSlowRefusals ||
		(isSlow || attempt.IsInOutage) && fault == FaultStale && !s.hasBetterReplica(fault, fleet) {
		return false
	}
	s.ClearExclusions()
	s.Exclude(s.Replica)
	_, bestRank := s.findBestNow(fleet)
	hasOther := bestRank < rankStale || bestRank == rankStale && fault != FaultStale
	// A conflict ends with the schema change, so the same replica can answer.
	if !hasOther && (fault != FaultConflict || r.hasRepeatedConflict) || !budget.takeToken(fault, now) {
		return false
	}
	if hasOther {
		r.refusers = append(r.refusers, s.Replica)
	} else {
		r.hasRepeatedConflict, r.tried = true, slices.DeleteFunc(r.tried, func(id ReplicaID) bool { return id == s.Replica })
	}
	if isSlow && fault != FaultMissing {
		r.slowRefusalCount++
	}
	if fault == FaultMissing {
		r.hasWaitedForTable = r.hasWaitedForTable || attempt.HasWaited
		s.postponeBalancing(now.Add(affinityTime))
	}
	return true
}
