package tcpmonitor

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/testsupport"
)

const testTimeout = 500 * time.Millisecond

// dropPackets makes the kernel discard all packets that arrive for socket.
func dropPackets(t *testing.T, socket *net.TCPConn) {
	raw, err := socket.SyscallConn()
	testsupport.RequireNoError(t, err)
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testsupport.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	}))
	testsupport.RequireNoError(t, err)
}

func TestUnacknowledgedDataEndsTheConnection(t *testing.T) {
	t.Parallel()
	peer, dialed := testsupport.OpenTCPPair(t)
	closeWhenUnreachable(dialed.(*net.TCPConn), testTimeout)
	dropPackets(t, peer)
	_, err := dialed.Write([]byte("request"))
	testsupport.RequireNoError(t, errors.Join(err, dialed.SetReadDeadline(time.Now().Add(time.Minute))))
	if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the read returned %v, expected net.ErrClosed", err)
	}
}

func TestZeroWindowEndsOnlyTheConnectionOfAnUnreachablePeer(t *testing.T) {
	t.Parallel()
	for _, isReachable := range []bool{true, false} {
		peer, dialed := testsupport.OpenTCPPair(t)
		closeWhenUnreachable(dialed.(*net.TCPConn), testTimeout)
		testsupport.RequireNoError(t, dialed.SetWriteDeadline(time.Now().Add(time.Minute)))
		data, result := make([]byte, 64<<20), make(chan error, 1)
		go func() {
			_, err := dialed.Write(data)
			result <- err
		}()
		select {
		case err := <-result:
			t.Fatalf("the write returned %v before the peer has read", err)
		case <-time.After(4 * testTimeout):
		}
		var expected error
		if isReachable {
			_, err := io.ReadFull(peer, make([]byte, len(data)))
			testsupport.RequireNoError(t, err)
		} else {
			dropPackets(t, peer)
			expected = net.ErrClosed
		}
		if err := <-result; !errors.Is(err, expected) {
			t.Errorf("with isReachable = %t the write returned %v, expected %v", isReachable, err, expected)
		}
	}
}
