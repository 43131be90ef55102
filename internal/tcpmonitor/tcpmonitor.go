// Package tcpmonitor ends TCP connections whose peer has become unreachable.
//
// Keepalives do not run while sent data is unacknowledged. TCP_USER_TIMEOUT covers that, but also ends a connection whose peer
// answers every probe with a zero window, as a backend does that waits for a lock during COPY FROM. So a timer reads TCP_INFO.
package tcpmonitor

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Timeout is the time without an acknowledgment after which a connection of Dial ends.
const Timeout = 15 * time.Second

// checksPerTimeout is the number of times that TCP_INFO is read during one timeout.
const checksPerTimeout = 10

var dialer = net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 5}}

// Dial returns a connection that ends once its peer has acknowledged nothing for Timeout, whether or not it is idle.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, network, address)
	if socket, isTCP := conn.(*net.TCPConn); isTCP {
		closeWhenUnreachable(socket, Timeout)
	}
	return conn, err
}

// closeWhenUnreachable returns at once. Its timer stops when socket is closed.
func closeWhenUnreachable(socket *net.TCPConn, timeout time.Duration) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	// One check can fall between a segment and its acknowledgment, so it takes two in a row.
	var scheduleCheck func(wasOverdue bool)
	scheduleCheck = func(wasOverdue bool) {
		time.AfterFunc(timeout/checksPerTimeout, func() {
			info, err := readTCPInfo(raw)
			if err != nil {
				return
			}
			isOverdue := isAcknowledgmentOverdue(info, timeout)
			if !isOverdue || !wasOverdue {
				scheduleCheck(isOverdue)
				return
			}
			_ = socket.SetLinger(0) // The kernel must not deliver the unacknowledged request after the end of a partition.
			_ = socket.Close()
		})
	}
	scheduleCheck(false)
}

func readTCPInfo(raw syscall.RawConn) (info *unix.TCPInfo, err error) {
	if controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}); controlErr != nil {
		return nil, controlErr
	}
	return info, err
}

// isAcknowledgmentOverdue reports whether the peer has been silent for timeout, although data or a probe awaits its answer.
func isAcknowledgmentOverdue(info *unix.TCPInfo, timeout time.Duration) bool {
	if time.Duration(info.Last_ack_recv)*time.Millisecond < timeout {
		return false
	}
	// Probes of a zero window can be two minutes apart, so one lost probe is no evidence.
	return info.Unacked > 0 && info.Last_data_sent < info.Last_ack_recv || info.Probes > 1
}
