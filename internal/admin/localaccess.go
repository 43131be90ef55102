package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"slipstream/internal/loopback"
)

type connectionKey struct{}

// addConnection is the ConnContext that CheckLocalAccess requires of a server.
func addConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, conn)
}

// CheckLocalAccess fails unless a request to a Server comes from this machine, and from the node's own account or root.
func CheckLocalAccess(request *http.Request) error {
	const rule = "this endpoint serves only the node's own account and root, on its own machine"
	// A reverse proxy on this machine connects from loopback on behalf of anyone.
	isForwarded := request.Header.Get("X-Forwarded-For") != "" || request.Header.Get("Forwarded") != ""
	address, err := netip.ParseAddrPort(request.RemoteAddr)
	conn, hasConn := request.Context().Value(connectionKey{}).(net.Conn)
	if err != nil || isForwarded || !hasConn || !isOwnAddress(address.Addr(), conn) {
		return errors.New(rule)
	}
	if err := loopback.CheckPeerAccount(conn); err != nil {
		return fmt.Errorf("%s, but %w", rule, err)
	}
	return nil
}

// isOwnAddress reports whether a client at address is on this machine. One that dials another address of the machine has that as its source.
func isOwnAddress(address netip.Addr, conn net.Conn) bool {
	local, isTCP := conn.LocalAddr().(*net.TCPAddr)
	return address.IsLoopback() || isTCP && local.AddrPort().Addr().Unmap() == address.Unmap()
}

func requireLocalAccess(serve http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if err := CheckLocalAccess(request); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		serve(response, request)
	}
}
