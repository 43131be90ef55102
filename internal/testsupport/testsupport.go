// Package testsupport holds the assertions and fixtures that tests of several packages share.
package testsupport

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// RequireNoError fails the test at once if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// NewContext returns a context that ends with the test, or after two minutes.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// WriteFile creates a file that only its owner can read in a new temporary directory, and returns its path.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// OpenTCPPair returns both ends of a loopback connection that lasts until the test ends.
func OpenTCPPair(t testing.TB) (accepted *net.TCPConn, dialed net.Conn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	RequireNoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	RequireNoError(t, err)
	accepted, err = listener.AcceptTCP()
	RequireNoError(t, err)
	t.Cleanup(func() { _, _ = accepted.Close(), dialed.Close() })
	return accepted, dialed
}
