package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/router/routing"
)

var errReplicaUnusable = errors.New("the replica has stopped serving, or has no connection left for the client")

// chooseReplica waits for a replica that the request has not tried. lastErr is why the last one was of no use.
func (s *session) chooseReplica(deadline time.Time, lastErr error) (*replica, error) {
	for {
		view, now := s.server.fleet.view.Load(), time.Now()
		if s.isCanceled.Load() {
			return nil, pgwire.ErrCanceledByUser
		}
		if lastErr != nil && now.After(deadline) {
			return nil, s.explainUnavailability(lastErr)
		}
		if s.routing.CanStay(view.states, now) {
			return s.replica, nil
		}
		if r := view.find(s.routing.Choose(view.getLiveStates(), now, rand.Float64)); r != nil {
			s.setReplica(r)
			return r, nil
		}
		// Waiting does not help a client that every replica refuses, or whose login finds them all full.
		if refusal := convertError(lastErr); isLoginRefusal(lastErr) ||
			refusal != nil && refusal.Code == pgerrcode.TooManyConnections && !s.isLoggedIn() {
			return nil, lastErr
		}
		if now.After(deadline) || s.server.stopped.Err() != nil {
			return nil, s.explainUnavailability(lastErr)
		}
		time.Sleep(pollInterval)
		s.routing.ClearExclusions()
	}
}

func (s *session) isLoggedIn() bool { return s.cancelKey.ProcessID != 0 }

func (s *session) setReplica(r *replica) {
	if s.replica != nil {
		s.replica.sessionCount.Add(-1)
	}
	if s.replica = r; r != nil {
		r.sessionCount.Add(1)
	}
}

func (s *session) explainUnavailability(lastErr error) *pgwire.Error {
	if refusal := convertError(lastErr); refusal != nil && refusal.Code == pgerrcode.TooManyConnections {
		return refusal
	}
	reason := s.server.getStatus().Reason
	if reason == "" && lastErr != nil {
		reason = lastErr.Error()
	}
	code := pgerrcode.CannotConnectNow
	if s.isLoggedIn() {
		code = pgerrcode.SnapshotTooOld
	}
	return &pgwire.Error{Code: code,
		Message: fmt.Sprintf("the router found no replica within %s: %s", s.server.config.ConnectTimeout, reason),
		Hint:    "Retry later. 'slipstream status' shows the replicas."}
}

// acquireConnection gives the session a connection that can get state, or for nil a new one. It returns the notices of a new one's login.
func (s *session) acquireConnection(state *sessionState) (notices []byte, err error) {
	// A replica can refuse a new connection, as after a change of the password, while the pool's older ones still work.
	var refusers []routing.ReplicaID
	var lastErr error
	for deadline := time.Now().Add(s.server.config.ConnectTimeout); ; {
		r, err := s.chooseReplica(deadline, lastErr)
		if err != nil {
			return nil, err
		}
		request := claim{pool: s.pool, state: state, preferred: s.lastConnection, mayOpen: !slices.Contains(refusers, r.id)}
		c, err := s.waitForClaim(r, request, deadline)
		if err == nil && c == nil {
			if c, notices, err = s.server.openConnection(r, s.pool, s.peer); err == nil {
				r.connections.adopt(c, s.pool, time.Now())
			} else {
				r.connections.releaseSlot(s.pool)
			}
		}
		switch refusal := convertError(err); {
		case err == nil:
			s.setConnection(c)
			return notices, nil
		case state == nil && isLoginRefusal(err), errors.Is(err, pgwire.ErrCanceledByUser):
			return nil, err
		case isReplicaFull(refusal) && (state == nil || !r.connections.hasConnections(s.pool)) && r.connections.closeOldestIdle():
			time.Sleep(pollInterval) // The replica has to end that session first.
		case state != nil && request.mayOpen && refusal != nil && !isConnectionLoss(refusal.Code) && r.connections.hasConnections(s.pool):
			refusers = append(refusers, r.id)
		default:
			refusers = slices.DeleteFunc(refusers, func(id routing.ReplicaID) bool { return id == r.id })
			s.routing.Exclude(r.id)
		}
		if lastErr == nil || !errors.Is(err, errReplicaUnusable) {
			lastErr = err
		}
	}
}

// isReplicaFull tells the replica's limit from that of a role or the database, which the router must not help a client around.
func isReplicaFull(refusal *pgwire.Error) bool {
	return refusal != nil && refusal.Code == pgerrcode.TooManyConnections && strings.HasPrefix(refusal.Message, pgwire.TooManyClients)
}

// waitForClaim returns an idle connection, or nil for a slot.
func (s *session) waitForClaim(r *replica, request claim, deadline time.Time) (*connection, error) {
	if c, isGranted := r.connections.acquire(&request, time.Now()); isGranted {
		return c, nil
	}
	ticker := time.NewTicker(5 * pollInterval)
	defer ticker.Stop()
	for {
		select {
		case c := <-request.granted:
			return c, nil
		case <-ticker.C:
		}
		var err error
		view := s.server.fleet.view.Load()
		switch state := view.states.Find(r.id); {
		case s.isCanceled.Load():
			err = pgwire.ErrCanceledByUser
		case state == nil || !state.IsServing || s.server.stopped.Err() != nil || !request.mayOpen && !r.connections.hasConnections(s.pool):
			err = errReplicaUnusable
		case time.Now().After(deadline):
			err = &pgwire.Error{Code: pgerrcode.TooManyConnections, Hint: "Shorten the transactions, or raise the router's --pool-size.",
				Message: fmt.Sprintf("none of the router's connections to replica %s became free within %s", r.address,
					s.server.config.ConnectTimeout)}
		case s.routing.HasAlternative(view.states, func(id routing.ReplicaID) bool {
			return view.find(id).connections.canGrant(s.pool, request.state != nil)
		}):
			err = errReplicaUnusable
		default:
			continue
		}
		r.connections.withdraw(&request)
		return nil, err
	}
}

// setConnection waits for a cancel request in flight, so that it cannot hit the connection's next session.
func (s *session) setConnection(c *connection) (previous *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.connection = s.connection, c
	return previous
}

// releaseConnection requires that the gateway is idle, and that its reports have described all its state.
func (s *session) releaseConnection(now time.Time) {
	c := s.setConnection(nil)
	if s.lastConnection = c; c.isTainted {
		c.replica.connections.discard(c)
		return
	}
	c.wasIdle = true
	c.reader.Shrink(replicaBufferSize)
	c.replica.connections.release(c, now)
}

func (s *session) discardConnection() {
	if c := s.setConnection(nil); c != nil {
		c.replica.connections.discard(c)
	}
	s.lastConnection = nil
}
