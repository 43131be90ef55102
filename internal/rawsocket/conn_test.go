package rawsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"slipstream/internal/testsupport"
)

// runWithPeers calls run with a converted connection and its ordinary peer, for each network.
func runWithPeers(t *testing.T, run func(t *testing.T, converted, peer net.Conn)) {
	for network, address := range map[string]string{"tcp": "127.0.0.1:0", "unix": "@" + rand.Text()} {
		t.Run(network, func(t *testing.T) {
			listener, err := net.Listen(network, address)
			testsupport.RequireNoError(t, err)
			defer listener.Close()
			converted, err := WrapDial(new(net.Dialer).DialContext)(t.Context(), network, listener.Addr().String())
			testsupport.RequireNoError(t, err)
			defer converted.Close()
			peer, err := listener.Accept()
			testsupport.RequireNoError(t, err)
			defer peer.Close()
			run(t, converted, peer)
		})
	}
}

func TestEchoExceedsTheSocketBuffers(t *testing.T) {
	runWithPeers(t, func(t *testing.T, converted, peer net.Conn) {
		sizes := []int{1, 16 << 20, 3, 8 << 20}
		go func() {
			_, _ = io.CopyN(peer, struct{ io.Reader }{peer}, 4+24<<20)
			_ = peer.Close()
		}()
		for _, size := range sizes {
			expected, actual, written := make([]byte, size), make([]byte, size), make(chan error, 1)
			_, _ = rand.Read(expected)
			go func() {
				_, err := converted.Write(expected)
				written <- err
			}()
			_, err := io.ReadFull(converted, actual)
			if testsupport.RequireNoError(t, errors.Join(err, <-written)); !bytes.Equal(actual, expected) {
				t.Fatalf("the echo of %d bytes differs", size)
			}
		}
		if _, err := converted.Read(make([]byte, 1)); err != io.EOF { //nolint:errorlint // Callers compare it.
			t.Errorf("Read() after the peer's close = %v; expected EOF", err)
		}
	})
}

func TestDeadlineAndCloseEndBothDirections(t *testing.T) {
	runWithPeers(t, func(t *testing.T, converted, peer net.Conn) {
		data := make([]byte, 64<<20)
		checkInterruption := func(interrupt func() error, expected error) {
			results := make(chan error)
			for _, call := range []func([]byte) (int, error){converted.Read, converted.Write} {
				go func() {
					_, err := call(data)
					results <- err
				}()
			}
			_, err := peer.Read(make([]byte, 1))
			testsupport.RequireNoError(t, errors.Join(err, interrupt()))
			for range 2 {
				if err := <-results; !errors.Is(err, expected) {
					t.Errorf("a blocked call has returned %v; expected %v", err, expected)
				}
			}
		}
		checkInterruption(func() error { return converted.SetDeadline(time.Now().Add(time.Millisecond)) }, os.ErrDeadlineExceeded)
		testsupport.RequireNoError(t, converted.SetDeadline(time.Time{}))
		checkInterruption(converted.Close, net.ErrClosed)
		_, err := io.Copy(io.Discard, peer)
		testsupport.RequireNoError(t, err)
	})
}
