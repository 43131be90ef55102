package router

import (
	"time"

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
