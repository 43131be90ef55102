package gateway

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/pgwire"
)

func openSocketPair(t *testing.T) (ends [2]net.Conn) {
	t.Helper()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		ends[index], err = net.FileConn(file)
		if _ = file.Close(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = ends[index].Close() })
	}
	return ends
}

// The backend may have sent its whole result, and started its idle timers. Any message stops them.
func TestWaitForSlowClientStopsIdleTimers(t *testing.T) {
	t.Parallel()
	clientEnds, backendEnds := openSocketPair(t), openSocketPair(t)
	poller, socket, err := adoptClient(clientEnds[0])
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	defer socket.Close()
	s := &session{poller: poller, socket: socket, client: socket, isInGroup: true, clientOutput: make([]byte, 32<<20)}
	if s.backend.conn, err = poller.Adopt(backendEnds[0]); err != nil {
		t.Fatal(err)
	}
	defer s.backend.conn.Close()
	socket.BeforeWriteWait = s.handleSlowClient
	received := make(chan []byte, 1)
	go func() {
		defer clientEnds[1].Close()
		_ = backendEnds[1].SetReadDeadline(time.Now().Add(testTimeout))
		message, _ := io.ReadAll(io.LimitReader(backendEnds[1], pgwire.HeaderSize))
		received <- message
	}()
	s.flushClient()
	if actual := <-received; !bytes.Equal(actual, pgwire.AppendMessage(nil, 'H')) {
		t.Errorf("the backend received %q during the wait, expected a Flush", actual)
	}
}
