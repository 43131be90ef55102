package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/changelog/logtest"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
	"slipstream/internal/testsupport"
)

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	testsupport.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// newSecurity returns a random token and a self-signed certificate for 127.0.0.1.
func newSecurity(t *testing.T) relay.Security {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testsupport.RequireNoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	testsupport.RequireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	testsupport.RequireNoError(t, err)
	certificateFile := writeTemporaryFile(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	return relay.Security{
		TLSCertFile: certificateFile, TLSCAFile: certificateFile, TokenFile: writeTemporaryFile(t, []byte(rand.Text()+"\n")),
		TLSKeyFile: writeTemporaryFile(t, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	}
}

func TestOnlyAClientWithTLSAndTheTokenIsServed(t *testing.T) {
	t.Parallel()
	primary, security, other := newFakePrimary(1), newSecurity(t), newSecurity(t)
	relayNode := startRelay(t, primary, Config{Security: security})
	config := relay.ClientConfig{Addresses: []string{relayNode.address}, Security: security}
	subscribeWith(t, config, logtest.History, logtest.StartPosition).checkThrough(primary, primary.writeRandom(300))

	for _, test := range []struct {
		security relay.Security
		expected string
	}{
		{relay.Security{TLSCAFile: security.TLSCAFile}, "token is missing or wrong"},
		{relay.Security{TLSCAFile: security.TLSCAFile, TokenFile: other.TokenFile}, "token is missing or wrong"},
		{relay.Security{TLSCAFile: other.TLSCAFile, TokenFile: security.TokenFile}, "certificate"},
		{relay.Security{TokenFile: security.TokenFile}, "only one side uses TLS"},
	} {
		config.Security = test.security
		if _, err := config.SendRequest(testsupport.NewContext(t), relayNode.address, wire.Hello{Purpose: wire.PurposeHold}); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("security %+v gives %v, expected %q", test.security, err, test.expected)
		}
	}
}

func TestAnotherAccountNeedsTheToken(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can create a socket of another account")
	}
	const otherUID = 65534
	for _, security := range []relay.Security{{}, {TokenFile: writeTemporaryFile(t, []byte(rand.Text()))}} {
		relayNode := startRelay(t, newFakePrimary(1), Config{Security: security})
		socket, err := net.Dial("tcp", relayNode.node.server.listener.Addr().String())
		testsupport.RequireNoError(t, err)
		defer socket.Close()
		descriptor, err := socket.(*net.TCPConn).SyscallConn()
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, descriptor.Control(func(number uintptr) { err = syscall.Fchown(int(number), otherUID, otherUID) }))
		testsupport.RequireNoError(t, err)
		token, _ := os.ReadFile(security.TokenFile)
		conn := wire.NewConn(socket)
		testsupport.RequireNoError(t, conn.WriteHello(&wire.Hello{Purpose: wire.PurposeHold, Token: string(token)}))
		if _, err := conn.ReadReply(); len(token) > 0 {
			testsupport.RequireNoError(t, err)
		} else if !strings.Contains(fmt.Sprint(err), "user ID 65534") {
			t.Errorf("without a token the reply is %v, expected a refusal that names the client's account", err)
		}
	}
}

// These checks precede any bind or dial, so no test here touches the addresses that it names.
func TestInvalidConfigurationIsRefused(t *testing.T) {
	t.Parallel()
	security := newSecurity(t)
	for _, test := range []struct {
		modify   func(*Config)
		expected string
	}{
		{func(c *Config) { c.ListenAddress = "0.0.0.0:0" }, "not on loopback"},
		{func(c *Config) { c.ListenAddress, c.Security.TokenFile = ":0", security.TokenFile }, "not on loopback"},
		{func(c *Config) { c.ListenAddress, c.Security = ":0", security; c.Security.TokenFile = "" }, "not on loopback"},
		{func(c *Config) { c.Security.TLSCertFile = security.TLSCertFile }, "given together"},
		{func(c *Config) { c.Security.TokenFile = writeTemporaryFile(t, []byte("short")) }, "has 5 bytes"},
		{func(c *Config) { c.Source = "logical" }, `source is "logical"`},
		{func(c *Config) { c.RetentionBytes = 1 }, "retention is 1 bytes"},
		{func(c *Config) { c.PrimaryDSN = "" }, "either a primary DSN or upstream"},
	} {
		config := Config{PrimaryDSN: "host=" + t.TempDir(), DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", AdminAddress: "127.0.0.1:0"}
		test.modify(&config)
		if err := Run(testsupport.NewContext(t), config); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
	if err := (relay.ClientConfig{Addresses: []string{"relay.invalid:7400"}}).Validate(); !strings.Contains(fmt.Sprint(err), "not on loopback") {
		t.Errorf("client without a token: %v", err)
	}
}

func TestInvalidCertificateKeepsTheLastOne(t *testing.T) {
	t.Parallel()
	security := newSecurity(t)
	relayNode := startRelay(t, newFakePrimary(1), Config{Security: security})
	testsupport.RequireNoError(t, os.Truncate(security.TLSKeyFile, 0))
	_, err := relay.ClientConfig{Security: security}.SendRequest(testsupport.NewContext(t), relayNode.address, wire.Hello{Purpose: wire.PurposeHold})
	testsupport.RequireNoError(t, err)
}
