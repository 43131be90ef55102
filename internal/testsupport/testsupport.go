// Package testsupport holds the assertions and fixtures that tests of several packages share.
package testsupport

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/subprocess"
)

// RequireNoError fails the test at once if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// SkipIfShort leaves a test that starts servers or runs for long out of make test-unit.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("not a unit test")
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

// RunProgram returns the output of a command that must succeed.
func RunProgram(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", filepath.Base(command.Path), err, output)
	}
	return string(output)
}

// StartProgram runs a server until the test ends, with its output in the test's log.
func StartProgram(t testing.TB, command *exec.Cmd) {
	t.Helper()
	command.Stdout, command.Stderr = t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	exited := make(chan struct{})
	RequireNoError(t, subprocess.Start(command, func(error) { close(exited) }))
	t.Cleanup(func() {
		_ = command.Process.Kill()
		<-exited
	})
}

// NewCertificate returns a self-signed certificate for 127.0.0.1 and its private key, in PEM format.
func NewCertificate(t testing.TB) (certificate, privateKey string) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	RequireNoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	template.Subject.CommonName = "127.0.0.1"
	encodedCertificate, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	RequireNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	RequireNoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encodedCertificate})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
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
