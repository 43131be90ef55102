package gateway

import (
	"context"
	"net"

	"slipstream/internal/pgwire"
)

// ProtocolHandler serves a connection whose startup message has a certain protocol option, with the value optionValue.
// It authenticates the client itself. Any goroutine may call interrupt, which ends every call on conn. ctx ends at a shutdown.
type ProtocolHandler func(ctx context.Context, conn net.Conn, optionValue string, interrupt func())

// runProtocolHandler reports whether one of Config.ProtocolHandlers has served the connection.
func (s *session) runProtocolHandler(ctx context.Context, startup *pgwire.Startup) bool {
	for name, serve := range s.server.config.ProtocolHandlers {
		if value, isPresent := startup.ProtocolOptions[name]; isPresent {
			serve(ctx, s.client, value, s.socket.Shutdown)
			return true
		}
	}
	return false
}
