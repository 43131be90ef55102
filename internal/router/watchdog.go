package router

import (
	"context"
	"maps"
	"slices"
	"time"

	"slipstream/internal/notify"
	"slipstream/internal/rawsocket"
)

// watchInterval is the time between two checks of the sockets that no session reads.
const watchInterval = 100 * time.Millisecond

// watchSockets notices the end of the socket for which a session does not wait:
//
//   - A connection that its server has ended, as by idle_in_transaction_session_timeout, gives up its slot in the pool. The session keeps
//     the socket, and reads the server's last error at its next request.
//   - When a client leaves during a request, the server sees the end of the stream too, and applies client_connection_check_interval.
//     What the router has not sent yet, it never sends.
func (s *server) watchSockets(ctx context.Context) error {
	for notify.Sleep(ctx, watchInterval) {
		for _, r := range s.fleet.view.Load().replicas {
			r.connections.detachEnded()
		}
		if s.primary != nil {
			s.primary.route.connections.detachEnded()
		}
		for _, open := range s.listSessions() {
			open.checkClient()
		}
	}
	return nil
}

func (s *server) listSessions() []*session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*session, 0, len(s.sessions)), maps.Values(s.sessions))
}

// checkClient costs a system call only for a request that has lasted since the previous check.
func (s *session) checkClient() {
	number, previous := s.requestNumber.Load(), s.watchedNumber
	s.watchedNumber = number
	if number%2 == 0 || number != previous || !rawsocket.IsPeerClosed(s.socket) || !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	s.hasClientLeft.Store(true)
	s.isCanceled.Store(true)
	if c := s.connection; c != nil {
		c.isTainted = true
		rawsocket.CloseWrite(c.socket)
	}
}

// detachEnded frees the slots of the borrowed connections that their server has ended.
func (s *connectionSet) detachEnded() {
	s.mutex.Lock()
	borrowed := slices.AppendSeq(slices.Collect(maps.Keys(s.active)), maps.Keys(s.parked))
	s.mutex.Unlock()
	for _, c := range borrowed {
		if rawsocket.IsPeerClosed(c.socket) {
			s.detach(c)
		}
	}
}

func (s *connectionSet) detach(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isActive := s.active[c]; isActive || s.parked[c] {
		s.removeBorrowed(c)
	}
}
