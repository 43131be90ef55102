package gateway

import (
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// A query is starved once minStarvedInterruptions schema changes have ended it, over at least starvedGraceTime.
// The next one waits that long for it, so that a series of them does not repeat it for ever.
const (
	minStarvedInterruptions = 3
	starvedGraceTime        = 3 * time.Second
)

// repeatableGraceTime is the age from which a query that can run again is not worth waiting for, because all tables can be waiting.
// Its repetition gets none.
const repeatableGraceTime = 50 * time.Millisecond

var errStatementTimeout = pgwire.NewError(pgerrcode.QueryCanceled, "canceling statement due to statement timeout")

// conflictHistory holds the conflicts of a transaction's first query. Each wait for one cause is limited. Their number and
// the time that the query runs in between are not, except by statement_timeout and Config.MaxSnapshotAge.
type conflictHistory struct {
	// firstAt is zero until the first one.
	firstAt time.Time
	// latestCause has made every attempt fail since latestCauseAt.
	latestCause   conflictCause
	latestCauseAt time.Time
	// latestSnapshotID is that of the latest failed attempt.
	latestSnapshotID  string
	interruptionCount int
	// statementTimeout is 0 if it is disabled, and until a repetition has read it. isTimeoutQueued is set once the attempt includes that request.
	statementTimeout time.Duration
	isTimeoutQueued  bool
}

// conflictCause identifies what a query waits for.
type conflictCause struct {
	kind conflict
	// deferralID is 0 unless the query can use a deferred name.
	deferralID uint64
}

// addConflict returns how long cause has lasted. isNewChange is set if a schema change has begun after the attempt's snapshot.
func (h *conflictHistory) addConflict(cause conflictCause, isNewChange bool) time.Duration {
	now := time.Now()
	if h.firstAt.IsZero() {
		h.firstAt = now
	}
	if cause != h.latestCause || isNewChange {
		h.latestCause, h.latestCauseAt = cause, now
	}
	return now.Sub(h.latestCauseAt)
}

// resolveConflict queues an attempt that failed in a conflict again on a newer snapshot, and reports whether it has.
func (s *session) resolveConflict() bool {
	a, current, history := &s.attempt, s.block.Load(), &s.transaction.conflicts
	if a.state != attemptRepeatable || a.conflict == conflictNone || s.fatalError != nil {
		return false
	} else if a.conflict == conflictRequirement {
		return s.repeatFailedQuery(a.failedRequirements)
	} else if current.getLease() == nil {
		return false
	}
	requirement, outdated, cause := s.getRequirement(), current.lease, conflictCause{kind: a.conflict}
	timeout, delay := s.getSchemaChangeTimeout(), time.Duration(0)
	switch {
	case a.conflict == conflictTableCopy:
		timeout, delay = requirement.WaitTimeout, copyPollInterval
	case a.conflict == conflictRefresh:
		delay = copyPollInterval
	case current.getInterruption() == errDeferredChanges:
		cause.deferralID = outdated.GetDeferredNames().GetDeferralID()
	}
	isNewChange := cause == conflictCause{kind: conflictSchemaChange} && outdated.SnapshotID() != history.latestSnapshotID &&
		(outdated.IsOutdated() || current.getInterruption() != nil)
	history.latestSnapshotID = outdated.SnapshotID()
	if isNewChange && current.getInterruption() != nil {
		history.interruptionCount++
	}
	remaining := timeout - history.addConflict(cause, isNewChange)
	waitForSnapshot := func(ctx context.Context) error { // After a timeout the last attempt gives the error.
		if cause.deferralID != 0 {
			s.server.config.Publisher.WaitForDeferredChanges(ctx, outdated.GetDeferredNames(), remaining)
		} else if delay == 0 || notify.Sleep(ctx, min(delay, remaining)) {
			outdated.WaitUntilSuperseded(ctx, remaining-delay)
		}
		return context.Cause(ctx)
	}
	return remaining > 0 && time.Since(history.firstAt) < s.server.config.MaxSnapshotAge && s.repeatAttempt(requirement, func() {
		if history.statementTimeout > 0 && time.Since(history.firstAt) >= history.statementTimeout {
			s.fail(errStatementTimeout)
		} else if err := s.runWait(waitForSnapshot); err != nil {
			s.fail(convertError(err))
		}
	})
}

// queueStatementTimeout precedes the repetition of an interrupted query. The store's timer restarts with each one, and so may never expire.
func (s *session) queueStatementTimeout() {
	if history := &s.transaction.conflicts; history.interruptionCount > 0 && !history.isTimeoutQueued {
		history.isTimeoutQueued = true
		s.backend.queueRowQuery("SHOW statement_timeout", func(values []string) { history.statementTimeout, _ = parseDuration(values[0]) })
	}
}

// getSchemaChangeTimeout returns how long a statement waits for one schema change.
func (s *session) getSchemaChangeTimeout() time.Duration {
	addedGraceTime := max(0, s.server.config.Publisher.GetGraceTime()-change.DefaultGraceTime)
	return max(s.getRequirement().WaitTimeout, snapshot.MinBarrierWait+addedGraceTime)
}

func (h *conflictHistory) isStarved() bool {
	return h.interruptionCount >= minStarvedInterruptions && time.Since(h.firstAt) >= starvedGraceTime
}

// ListLongGraceTimes returns, by the backend's process ID, the grace time of each transaction for which that exceeds change.DefaultGraceTime.
func (s *Server) ListLongGraceTimes() map[uint32]time.Duration {
	graceTimes := map[uint32]time.Duration{}
	for _, open := range s.listSessions() {
		current, graceTime := open.block.Load(), s.config.Publisher.GetGraceTime()
		if current.getLease() != nil && current.isStarved {
			graceTime = max(graceTime, starvedGraceTime)
		}
		if current.getLease() != nil && graceTime > change.DefaultGraceTime {
			graceTimes[open.backend.processID] = graceTime
		}
	}
	return graceTimes
}

// RepeatReader is InterruptReader for a query that will run again, and so needs no grace time. It does nothing for any other.
func (s *Server) RepeatReader(processID uint32) (isInterrupted bool) {
	reader := s.findSession(processID)
	if reader == nil || s.config.Publisher.GetGraceTime() > change.DefaultGraceTime {
		return false
	}
	blocking := reader.block.Load()
	if isInterrupted = blocking.getLease() != nil && !blocking.isStarved && (blocking.wasInterrupted || time.Since(blocking.startedAt) >= repeatableGraceTime) &&
		reader.isExecuting.Load() && reader.attempt.isRepeatable.Load(); isInterrupted {
		blocking.Interrupt(snapshot.ErrConflict)
	}
	return isInterrupted
}
