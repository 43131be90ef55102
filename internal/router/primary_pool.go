package router

import (
	"context"
	"time"

	"slipstream/internal/notify"
	"slipstream/internal/pgwire"
)

// defaultPoolShare divides the primary's max_connections into the default of Config.PrimaryPoolSize. Two routers then leave half
// of the connections, and a third one that replaces them still leaves some for the relays.
const defaultPoolShare = 4

// closeIdle closes a connection without a request in progress. The primary counts a session that ends without Terminate as abandoned.
func (c *connection) closeIdle() {
	if c.backend != nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
		_, _ = c.conn.Write(pgwire.AppendMessage(nil, 'X'))
	}
	c.close()
}

// idlePoolShare divides the pool's size into the connections that stay open however long they are idle. Closing one loses its
// session's values of currval, and ends that session at its next write if the role's password has changed.
const idlePoolShare = 4

// closeUnusedPrimaryConnections gives the primary back the connections of a burst, until ctx ends.
func (s *server) closeUnusedPrimaryConnections(ctx context.Context) error {
	for notify.Sleep(ctx, time.Second) {
		s.primary.route.connections.closeUnused(time.Now())
	}
	return nil
}

func (s *connectionSet) closeUnused(now time.Time) {
	s.closeIdle(func(c *connection) bool {
		return now.Sub(c.releasedAt) > idleConnectionTimeout && s.slotCount > max(1, s.limit/idlePoolShare) && !c.backend.hasSequenceReader
	})
}

// findVictim returns the idle connection to close for another session: the longest idle one, unless its session uses currval.
// It requires the mutex, and that a connection is idle.
func (s *connectionSet) findVictim() *connection {
	element := s.idle.Front()
	for range min(s.idle.Len(), maxSearchLength) {
		if idle := element.Value.(*connection); idle.backend == nil || !idle.backend.hasSequenceReader {
			return idle
		}
		element = element.Next()
	}
	return s.idle.Front().Value.(*connection)
}
