package router

import (
	"time"

	"slipstream/internal/pgwire"
)

// closeIdle closes a connection without a request in progress. The primary counts a session that ends without Terminate as abandoned.
func (c *connection) closeIdle() {
	if c.backend != nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
		_, _ = c.conn.Write(pgwire.AppendMessage(nil, 'X'))
	}
	c.close()
}
