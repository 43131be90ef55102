package router

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unique"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

const (
	// exportDelay is how long an idle session holds its connection to the primary, so that consecutive spans there need no export.
	exportDelay = 50 * time.Millisecond
	// While other sessions wait for a connection, an idle one holds its own for contendedExportDelay, and a busy one for holdTime.
	contendedExportDelay = 2 * time.Millisecond
	holdTime             = 50 * time.Millisecond
)

// primarySession is the part of a session that can use the primary.
type primarySession struct {
	// held is the connection that the session has borrowed since heldSince, between two spans. last is the one that it has returned.
	held, last *connection
	heldSince  time.Time
	// keepsConnection is set once the session has had a statement that no other connection could prepare.
	keepsConnection bool
	sequences       sequenceUse
	// loginSettings are those that login triggers have assigned on a replica. hasAdoptedLoginSettings is set by adoptLoginSettings.
	loginSettings           routerlink.Settings
	hasAdoptedLoginSettings bool
	// hasCurrentLogin is routerlink.Grant.IsCurrent. defaultOptions gives a new backend the defaults of that login.
	hasCurrentLogin bool
	defaultOptions  string
	// refusedSettings are the latest that a replica has not accepted.
	refusedSettings unique.Handle[routerlink.Settings]

	// needsAttach is set from the login, and from a span on the primary, to the next Attach.
	needsAttach bool
	roleWrites  *routing.RoleWrites
	// loginWrite is its state at the login.
	loginWrite roleWrite
	// attachedWriteAt and hasAttachedPreference are the conditions that the session has sent last.
	attachedWriteAt       time.Time
	hasAttachedPreference bool

	loginIsolation string
}

// primaryBackend is the part of a connection that is to the primary.
type primaryBackend struct {
	host primaryHost
	// origin has no Position. positionFunction is the OID of pg_current_wal_insert_lsn.
	origin           routerlink.Point
	positionFunction uint32
	// effects covers the SQL that the connection has received for its owner.
	effects statement.SessionEffects
	backendExport
	// roleCheckedAt is the time of the login, or of the latest checkRoleOnPrimary.
	roleCheckedAt time.Time
	// hasSequenceReader is the owner's sequenceUse.isReader.
	hasSequenceReader bool
	// needsPosition is set until the owner's Seen follows its latest span that may have read or written data.
	needsPosition bool
}

// borrowPrimary makes a connection to the primary, with the session's state, the span's. It has sent nothing of the span.
func (s *session) borrowPrimary() error {
	p, connections := s.primary, &s.server.primary.route.connections
	if p.held != nil && !p.keepsConnection && time.Since(p.heldSince) > p.sequences.getHoldTime() && connections.hasWaiters() &&
		!s.routing.IsPinnedToPrimary() && !s.classifyRequests(s.span.messages).ReadsSequenceState {
		p.sequences.awaitsRead, p.sequences.holdsUntil = false, time.Time{}
		if err := s.exportState(); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(s.server.config.ConnectTimeout); ; {
		err := s.preparePrimary(deadline)
		if err == nil {
			s.setConnection(p.held)
			p.held = nil
			s.server.primary.failure.Store(nil)
			return nil
		}
		if revoked, isRevoked := errors.AsType[*revocation](err); isRevoked {
			return revoked.cause
		}
		refusal, isRequired := convertError(err), s.routing.GetPrimaryCause() == routing.CauseRequired
		switch {
		case s.routing.IsBoundToPrimary():
			return explainPrimaryLoss(err, false)
		// A session that stayed open without a proof could never write, and its application's pool would keep it.
		case errors.Is(err, routing.ErrHistoryLost), errors.Is(err, routing.ErrHistoryUnknown) && isRequired && time.Now().After(deadline):
			return &fault{kind: routing.FaultHistory,
				cause: &pgwire.Error{Code: routerlink.CodeHistoryLost, Message: "terminating connection because " + err.Error(), Hint: "Connect again."}}
		case s.server.stopped.Err() != nil:
			return errShutdown
		case s.isCanceled.Load():
			return &fault{kind: routing.FaultCanceled, cause: pgwire.ErrCanceledByUser}
		case isRequired && isLoginRefusal(err):
			return err
		case errors.Is(err, errExpiredConnection) && time.Now().Before(deadline):
		case isRequired && time.Now().Before(deadline):
			if isReplicaFull(refusal) {
				connections.closeOldestIdle()
			}
			time.Sleep(5 * pollInterval)
		case refusal != nil && refusal.Code == pgerrcode.TooManyConnections:
			return &fault{kind: routing.FaultUnavailable, cause: refusal}
		default:
			return &fault{kind: routing.FaultUnavailable, cause: &pgwire.Error{Code: pgerrcode.CannotConnectNow,
				Message: fmt.Sprintf("the router could not use the primary within %s: %v", s.server.config.ConnectTimeout, err),
				Hint:    "The statement has not run. Retry later."}}
		}
	}
}

var errExpiredConnection = errors.New("an idle connection has ended")

// preparePrimary sets held if it returns nil. Unless the session has just used that connection, it has answered a request.
func (s *session) preparePrimary(deadline time.Time) (err error) {
	p := s.primary
	if p.held == nil {
		if p.held, err = s.acquirePrimary(deadline); err != nil {
			return err
		}
		p.heldSince = time.Now()
	}
	c, fleet := p.held, &s.server.fleet
	wasIdle := c.wasIdle
	if err = fleet.view.Load().checkPrimary(c); err == nil && !s.routing.HasUnexportedState() {
		err = s.restoreOnPrimary(c)
	}
	if err == nil {
		err = s.checkRoleOnPrimary(c)
	}
	if _, isRevoked := errors.AsType[*revocation](err); isRevoked {
		return err
	}
	if err != nil {
		// A new backend can accept a setting that a used one refuses, such as temp_buffers.
		if s.discardHeld(); wasIdle {
			return fmt.Errorf("%w: %s", errExpiredConnection, err.Error())
		}
		return err
	}
	if err = s.routing.CheckPrimaryHistory(c.backend.origin, fleet.view.Load().states, fleet.listWitnesses, time.Now()); err != nil {
		s.releaseHeld()
	}
	return err
}

// acquirePrimary returns the session's own connection, or else a new one.
func (s *session) acquirePrimary(deadline time.Time) (*connection, error) {
	connections := &s.server.primary.route.connections
	request := claim{pool: s.pool, state: &s.state, preferred: s.primary.last, mayOpen: true}
	c, isGranted := connections.acquire(&request, time.Now())
	for !isGranted {
		select {
		case c = <-request.granted:
			isGranted = true
		case <-time.After(pollInterval):
			if s.isCanceled.Load() || s.server.stopped.Err() != nil || time.Now().After(deadline) {
				connections.withdraw(&request)
				return nil, &pgwire.Error{Code: pgerrcode.TooManyConnections, Hint: "Shorten the transactions, or raise the router's --primary-pool-size.",
					Message: fmt.Sprintf("none of the router's connections to the primary became free within %s", s.server.config.ConnectTimeout)}
			}
		}
	}
	if c != nil {
		return c, nil
	}
	c, err := s.openPrimaryWithLoginDefaults(deadline)
	if err != nil {
		connections.releaseSlot(s.pool)
		return nil, err
	}
	c.owner, c.backend.roleCheckedAt = s, time.Now()
	c.state.setSettings(unique.Make(routerlink.Settings("")))
	connections.adopt(c, s.pool, time.Now())
	return c, nil
}

// releaseHeld returns the connection to the pool, unless the session needs it.
func (s *session) releaseHeld() {
	p := s.primary
	if p.held == nil || s.routing.IsBoundToPrimary() {
		return
	}
	c := p.held
	if c.wasIdle = true; p.keepsConnection || !p.sequences.holdsUntil.IsZero() {
		return
	}
	if p.held, p.last = nil, c; c.isTainted {
		c.replica.connections.discard(c)
		return
	}
	c.reader.Shrink(replicaBufferSize)
	c.replica.connections.release(c, time.Now())
}

func (s *session) discardHeld() {
	if p := s.primary; p.held != nil {
		p.held.replica.connections.discard(p.held)
		p.held, p.last = nil, p.held
	}
}

// leavePrimary follows the end of the session.
func (s *session) leavePrimary() {
	s.routing.LeavePrimary()
	if c := s.primary.held; c != nil && s.span == nil {
		c.closeIdle()
	}
	s.discardHeld()
	s.server.primary.route.connections.closeIdle(func(c *connection) bool { return c.owner == s })
}

// explainPrimaryLoss returns the error that ends a session, which is the primary's own if that has sent one.
func explainPrimaryLoss(cause error, isInSpan bool) error {
	if response, ok := errors.AsType[*replicaError](cause); ok && !response.isError() {
		return response
	}
	if !isInSpan {
		return &pgwire.Error{Code: pgerrcode.AdminShutdown, Hint: "Connect again.",
			Message: fmt.Sprintf("terminating connection because the session has lost its state on the primary: %v", cause)}
	}
	return &pgwire.Error{Code: pgerrcode.TransactionResolutionUnknown, Hint: "Connect again, and check whether the transaction has committed.",
		Message: fmt.Sprintf("terminating connection because the outcome of its transaction on the primary is unknown: %v", cause)}
}

// waitWhileHolding returns when the client has sent more, or the session no longer needs to watch its connection to the primary.
func (s *session) waitWhileHolding() error {
	if s.routing.HasUnexportedState() {
		delay := exportDelay
		if s.server.primary.route.connections.hasWaiters() && !s.routing.IsPinnedToPrimary() && !s.server.primary.hasSequenceReaders.Load() {
			delay = contendedExportDelay
		}
		if hasInput, err := s.waitForInput(delay); hasInput || err != nil {
			return err
		}
		if err := s.exportState(); err != nil {
			return err
		}
	}
	if !s.routing.IsPinnedToPrimary() {
		return s.waitForSequenceRead()
	}
	s.server.pinnedCount.Add(1)
	defer s.server.pinnedCount.Add(-1)
	c, result := s.primary.held, make(chan error, 1)
	go func() {
		err := s.server.recoverFromPanic(func() error { return s.relayNotifications(c) })
		if err != nil {
			s.interruptRead()
		}
		result <- err
	}()
	_, _, err := s.peekMessage()
	_ = c.socket.SetReadDeadline(time.Unix(1, 0))
	if relayErr := <-result; relayErr != nil {
		return explainPrimaryLoss(relayErr, false)
	}
	_ = c.socket.SetReadDeadline(time.Time{})
	return err
}

// waitForInput reads from the client for up to timeout.
func (s *session) waitForInput(timeout time.Duration) (hasInput bool, err error) {
	if len(s.reader.Unread()) > 0 {
		return true, nil
	}
	_ = s.socket.SetReadDeadline(time.Now().Add(timeout))
	err = s.reader.Fill(clientBufferSize)
	if _ = s.socket.SetReadDeadline(time.Time{}); errors.Is(err, os.ErrDeadlineExceeded) {
		return false, nil
	}
	return err == nil, err
}

// relayNotifications forwards what an idle backend sends, until the connection's read deadline.
func (s *session) relayNotifications(c *connection) error {
	for {
		message, err := c.readHandshakeMessage()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		}
		if err == nil && message[0] == 'S' {
			c.noteParameter(message)
		} else if err == nil {
			s.translateNotification(c, message)
			err = s.relayAsynchronousMessage(message)
		}
		if err != nil {
			return err
		}
	}
}

// relayAsynchronousMessage counts a notification as a write of the role, because the client may read its commit's rows on another connection.
func (s *session) relayAsynchronousMessage(message []byte) error {
	if now := time.Now(); message[0] == 'A' {
		s.primary.roleWrites.NoteCommit(routerlink.Point{}, now, now)
	}
	_, err := s.client.Write(message)
	return err
}
