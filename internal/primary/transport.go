package primary

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

const (
	keepaliveInterval = 3 * time.Second
	keepaliveCount    = 3
	// unacknowledgedTimeout closes a TCP connection whose sent data stays unacknowledged.
	unacknowledgedTimeout = 15 * time.Second
)

// Transport customizes the socket of a connection. Every TCP socket detects a dead peer.
type Transport struct {
	// SegmentSize limits the size of TCP segments, unless it is zero.
	SegmentSize int
	// Wrap, unless it is nil, wraps the socket beneath TLS.
	Wrap func(net.Conn) net.Conn
}

func (t Transport) newDialFunc(timeout time.Duration) pgconn.DialFunc {
	dialer := net.Dialer{
		Timeout:         timeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: keepaliveInterval, Interval: keepaliveInterval, Count: keepaliveCount},
		Control:         t.setOptions,
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil || t.Wrap == nil {
			return conn, err
		}
		return t.Wrap(conn), nil
	}
}

func (t Transport) setOptions(network, _ string, socket syscall.RawConn) error {
	if network == "unix" {
		return nil
	}
	var optionErr error
	err := socket.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
		if optionErr == nil && t.SegmentSize > 0 {
			optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, t.SegmentSize)
		}
	})
	return errors.Join(err, optionErr)
}
