// Package congestion selects the TCP congestion control of connections between regions.
package congestion

import (
	"cmp"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// minRoundTrip is the round trip from which 0.1% of lost packets limit CUBIC, the usual default, to about the rate of the change log.
// Nearer peers keep the system's default, because BBR's pacing costs CPU time.
const minRoundTrip = 10 * time.Millisecond

// Adapt makes a connection to a distant peer send with BBR, whose rate does not fall with random loss.
// After an error the connection still works. See journal/decisions/relay/long-links.md.
func Adapt(conn net.Conn) error { return adapt(conn, minRoundTrip) }

func adapt(conn net.Conn, minRoundTrip time.Duration) error {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		var info *unix.TCPInfo
		if info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || time.Duration(info.Rtt)*time.Microsecond < minRoundTrip {
			return
		}
		if err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
			err = fmt.Errorf("the round trip exceeds %s and BBR is unavailable, so packet loss limits the rate: load the kernel module tcp_bbr: %w", minRoundTrip, err)
		}
	})
	return cmp.Or(controlErr, err)
}
