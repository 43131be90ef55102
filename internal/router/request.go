package router

import (
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/router/routing"
)

// fault ends an attempt. Any other error ends the session.
type fault struct {
	kind  routing.Fault
	cause error
	// action is set if the fault has been decided already.
	action routing.Action
	// isConnectionIdle is set if the connection can serve another session.
	isConnectionIdle bool
}

func (f *fault) Error() string { return fmt.Sprintf("%s: %v", f.kind, f.cause) }

var errOtherTypeOIDs = &pgwire.Error{Code: pgerrcode.AdminShutdown,
	Message: "terminating connection because the session has read OIDs of types or values of ctid, which differ on the remaining replicas",
	Hint:    "Connect again. 'slipstream status' shows the replicas that need a seed to get the primary's OIDs."}

// serveRequest gets the span's last request answered. It returns an error if the session has to end.
func (s *session) serveRequest() error {
	// refusal is the error that the client would have received without a retry.
	var refusal *pgwire.Error
	if err := s.routeRequest(); err != nil {
		return err
	}
	for index := len(s.span.requests) - 1; ; index = 0 {
		err := s.runAttempt(index)
		failed, isFault := errors.AsType[*fault](err)
		switch {
		case errors.Is(err, errShutdown) && s.span != nil && s.routing.HasReachedPrimary():
			return s.reportPrimaryLoss(err, true)
		case !isFault:
			return err
		case s.hasClientLeft.Load():
			return errClientLeft
		}
		wasOnPrimary := s.routing.IsOnPrimary() && failed.action != routing.ActionPrimary
		if failed.action == routing.ActionContinue {
			failed.action = s.decide(failed.kind, routing.Attempt{})
		}
		if failed.kind.IsRefusal() || failed.kind == routing.FaultBehind {
			refusal = convertError(failed.cause)
		}
		if failed.isConnectionIdle {
			s.connection.owner = nil
			s.releaseConnection(time.Now())
		}
		s.discardConnection()
		if failed.action != routing.ActionReplay && s.span.responses.isInMessage {
			failed.action = routing.ActionClose
		}
		s.server.metrics.faults.WithLabelValues(failed.kind.String(), failed.action.String()).Inc()
		switch failed.action {
		case routing.ActionInterrupt:
			s.commitState()
			s.span.restartAtGroup(s.routing.Status(), s.explainFault(failed, refusal))
		case routing.ActionFail:
			return s.failGroup(s.explainFault(failed, refusal))
		case routing.ActionClose:
			if failed.kind == routing.FaultHistory {
				return failed.cause
			}
			if wasOnPrimary {
				return s.reportPrimaryLoss(failed.cause, failed.kind == routing.FaultLost)
			}
			return &pgwire.Error{Code: pgerrcode.AdminShutdown, Hint: "Connect again.", Message: fmt.Sprintf(
				"terminating connection because the session has state that cannot move to another replica: %v", failed.cause)}
		}
	}
}

// decide completes attempt with what the session knows.
func (s *session) decide(kind routing.Fault, attempt routing.Attempt) routing.Action {
	view := s.server.fleet.view.Load()
	attempt.IsCanceled, attempt.IsInOutage = s.isCanceled.Load(), view.isInOutage
	attempt.HasHigherBound, attempt.ReadsNoData = s.getOutageStaleness() > s.outageStaleness, s.span != nil && s.span.readsNoData
	return s.routing.Decide(kind, attempt, view.states, &s.server.budget, time.Now())
}

func (s *session) explainFault(failed *fault, refusal *pgwire.Error) *pgwire.Error {
	switch {
	case s.isCanceled.Load():
		return pgwire.ErrCanceledByUser
	case refusal != nil && !s.routing.IsOnPrimary():
		return refusal
	case failed.kind == routing.FaultUnavailable:
		return convertError(failed.cause)
	}
	return &pgwire.Error{Code: pgerrcode.SerializationFailure, Hint: "Retry the transaction.",
		Message: fmt.Sprintf("canceling the transaction because it could not move from its replica to another server: %v", failed.cause)}
}

// runAttempt sends the span's requests from index on. If the session has no connection, index is 0.
func (s *session) runAttempt(index int) error {
	if s.routing.IsOnPrimary() {
		return s.runOnPrimary(index)
	}
	if err := s.applyOutagePolicy(); err != nil {
		return err
	}
	needsAttach := false
	if s.connection == nil {
		var err error
		if needsAttach, err = s.prepareConnection(); err != nil {
			return err
		}
	} else if s.isParked {
		s.setParked(false, time.Now())
		needsAttach = s.isAttachDue()
		s.restartStatements()
	}
	for ; index < len(s.span.requests); index, needsAttach = index+1, false {
		if err := s.exchangeRequest(index, needsAttach); err != nil || s.span == nil {
			return err
		}
	}
	return nil
}

// prepareConnection borrows a connection, and gives it the state at the start of the span. Unless it has to wait for
// the result, it leaves the Attach to the first request.
func (s *session) prepareConnection() (needsAttach bool, err error) {
	previous := s.lastConnection
	if _, err := s.acquireConnection(&s.state); isLoginRefusal(err) && !isTemporary(err) {
		return false, err
	} else if err != nil {
		return false, &fault{kind: routing.FaultUnavailable, cause: err}
	}
	c, span := s.connection, s.span
	if state := s.server.fleet.view.Load().states.Find(c.replica.id); state == nil {
		return false, &fault{kind: routing.FaultExpired, cause: errReplicaUnusable}
	} else if !s.routing.AdmitTypes(state) {
		return false, errOtherTypeOIDs
	}
	span.responses.restart()
	s.restartStatements()
	span.isSkipping = false
	// Any request elsewhere has replaced lastConnection, so this one's replica has all that the session has seen.
	if c == previous && c.owner == s && s.routing.Status() == 'I' && !span.statements.needsAll && !s.isAttachDue() {
		return false, nil
	}
	c.owner = s
	return true, s.restoreState()
}

// isTemporary reports whether err is the router's own error for a request that has got no connection.
func isTemporary(err error) bool {
	_, isOwn := errors.AsType[*pgwire.Error](err)
	return isOwn
}

// commitState makes the state that the client has been told of the session's own.
func (s *session) commitState() {
	span := s.span
	for index := range span.reports {
		s.state.apply(&span.reports[index])
	}
	span.reports = nil
	span.statements.commit()
	s.state.setStatementHash(s.statements.hash)
}

func (s *session) endSpan() {
	s.commitState()
	s.span.recycle()
	s.span = nil
}

// failGroup sends err, and ReadyForQuery once the client has ended the group.
func (s *session) failGroup(err *pgwire.Error) error {
	isComplete := s.span.requests[len(s.span.requests)-1].end == endReady
	s.noteRefusedControls()
	s.endSpan()
	output := err.AppendResponse(nil, "ERROR")
	if !isComplete {
		if _, err := s.client.Write(output); err != nil {
			return err
		}
		if err := s.skipMessagesThrough('S'); err != nil {
			return err
		}
		output = nil
	}
	output = pgwire.AppendMessage(output, 'Z', string(s.routing.FinishFailedGroup()))
	_, writeErr := s.client.Write(s.controls.hideSplit(output, true))
	return writeErr
}
