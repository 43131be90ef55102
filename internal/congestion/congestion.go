// Package congestion selects the TCP congestion control of connections between regions.
package congestion

import (
	"cmp"
	"fmt"
	"net"
	"syscall"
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
	if _, isTCP := conn.LocalAddr().(*net.TCPAddr); !isTCP {
		return nil
	}
	socket, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return fmt.Errorf("a connection of type %T has no file descriptor", conn)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		var info *unix.TCPInfo
		// Rtt grows when a busy peer delays its acknowledgments. Min_rtt does not, but is at its maximum before the first sample.
		if info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || time.Duration(min(info.Rtt, info.Min_rtt))*time.Microsecond < minRoundTrip {
			return
		}
		if err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
			err = fmt.Errorf("the round trip exceeds %s and BBR is unavailable, so packet loss limits the rate: load the kernel module tcp_bbr: %w", minRoundTrip, err)
		}
	})
	return cmp.Or(controlErr, err)
}
