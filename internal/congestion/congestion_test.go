package congestion

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/rawsocket"
	"slipstream/internal/testsupport"
)

func TestOnlyDistantPeerGetsBBR(t *testing.T) {
	t.Parallel()
	socket, peer := testsupport.OpenTCPPair(t)
	conn := rawsocket.Wrap(socket) // As a relay's listener returns it.
	file, err := socket.File()
	testsupport.RequireNoError(t, err)
	defer file.Close()
	descriptor := int(file.Fd())
	getAlgorithm := func() string {
		name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		testsupport.RequireNoError(t, err)
		return name
	}
	testsupport.RequireNoError(t, unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))

	// A peer that answers slowly acknowledges with its answer, which raises the smoothed round trip.
	var info *unix.TCPInfo
	for info == nil || info.Rtt <= info.Min_rtt {
		_, err = conn.Write([]byte{0})
		testsupport.RequireNoError(t, err)
		time.Sleep(time.Millisecond)
		_, err = peer.Write([]byte{0})
		testsupport.RequireNoError(t, err)
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		testsupport.RequireNoError(t, err)
	}
	if err := adapt(conn, time.Duration(info.Min_rtt+1)*time.Microsecond); err != nil || getAlgorithm() != "reno" {
		t.Errorf("a near peer has algorithm %q and error %v, expected reno", getAlgorithm(), err)
	}

	err = adapt(conn, 0)
	allowed, readErr := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
	testsupport.RequireNoError(t, readErr)
	if err == nil && getAlgorithm() != "bbr" || err != nil && (strings.Contains(string(allowed), "bbr") || !strings.Contains(err.Error(), "tcp_bbr")) {
		t.Errorf("a distant peer has algorithm %q and error %v, although the kernel allows %q", getAlgorithm(), err, allowed)
	}
}
