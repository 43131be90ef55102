package congestion

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/testsupport"
)

func TestOnlyDistantPeerGetsBBR(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	testsupport.RequireNoError(t, err)
	defer file.Close()
	getAlgorithm := func() string {
		name, err := unix.GetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		testsupport.RequireNoError(t, err)
		return name
	}
	testsupport.RequireNoError(t, unix.SetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	if err := adapt(conn, time.Hour); err != nil || getAlgorithm() != "reno" {
		t.Errorf("a near peer has algorithm %q and error %v, expected reno", getAlgorithm(), err)
	}

	err = adapt(conn, 0)
	allowed, readErr := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
	testsupport.RequireNoError(t, readErr)
	if err == nil && getAlgorithm() != "bbr" || err != nil && (strings.Contains(string(allowed), "bbr") || !strings.Contains(err.Error(), "tcp_bbr")) {
		t.Errorf("a distant peer has algorithm %q and error %v, although the kernel allows %q", getAlgorithm(), err, allowed)
	}
}
