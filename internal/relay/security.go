package relay

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"

	"slipstream/internal/admin"
)

const maxTokenBytes = 1024

// Security protects connections to a relay. Off loopback, TLS and the token are required.
type Security struct {
	// TLSCertFile and TLSKeyFile are the relay's certificate chain and private key, in PEM.
	TLSCertFile, TLSKeyFile string
	// TLSCAFile holds the certificates that a client trusts. Without it, a client uses the system's
	// roots off loopback, and no TLS on loopback.
	TLSCAFile string
	// TokenFile holds the secret that the relay and its clients share.
	TokenFile string
}

func (s Security) readToken() (string, error) {
	if s.TokenFile == "" {
		return "", nil
	}
	content, err := os.ReadFile(s.TokenFile)
	if err != nil {
		return "", fmt.Errorf("read the relay token: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if len(token) < admin.MinTokenBytes || len(token) > maxTokenBytes {
		return "", fmt.Errorf("relay token in %s has %d bytes, expected %d to %d (create one with `openssl rand -hex 32`)",
			s.TokenFile, len(token), admin.MinTokenBytes, maxTokenBytes)
	}
	return token, nil
}

// isLoopback decides by the address's text alone, so that the answer does not depend on DNS.
func isLoopback(address string) (bool, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false, fmt.Errorf("invalid relay address: %w", err)
	}
	return admin.IsLoopbackHost(host), nil
}

// Listen binds address, with TLS if it is configured, and returns the token that clients must send.
func (s Security) Listen(address string) (net.Listener, string, error) {
	isLocal, err := isLoopback(address)
	if err != nil {
		return nil, "", err
	}
	if (s.TLSCertFile == "") != (s.TLSKeyFile == "") {
		return nil, "", errors.New("the relay's TLS certificate file and key file must be given together")
	}
	if !isLocal && (s.TLSCertFile == "" || s.TokenFile == "") {
		return nil, "", fmt.Errorf("listen address %q is not on loopback and a relay serves every row: "+
			"give a TLS certificate file, a TLS key file and a token file", address)
	}
	token, err := s.readToken()
	if err != nil {
		return nil, "", err
	}
	// The files are read for each connection, so that a renewed certificate needs no restart. Invalid files keep the last valid one in use.
	var lastValid atomic.Pointer[tls.Certificate]
	loadCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if certificate, err := tls.LoadX509KeyPair(s.TLSCertFile, s.TLSKeyFile); err == nil {
			lastValid.Store(&certificate)
		} else if lastValid.Load() == nil {
			return nil, err
		}
		return lastValid.Load(), nil
	}
	if s.TLSCertFile != "" {
		if _, err := loadCertificate(nil); err != nil {
			return nil, "", fmt.Errorf("load the relay's TLS certificate %s and key %s: %w", s.TLSCertFile, s.TLSKeyFile, err)
		}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, "", fmt.Errorf("listen on relay address %q: %w", address, err)
	}
	if s.TLSCertFile != "" {
		listener = tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: loadCertificate})
	}
	return listener, token, nil
}

// loadClientCredentials returns the token for address and its TLS configuration, which is nil for plain TCP.
func (s Security) loadClientCredentials(address string) (string, *tls.Config, error) {
	isLocal, err := isLoopback(address)
	if err != nil {
		return "", nil, err
	}
	if !isLocal && s.TokenFile == "" {
		return "", nil, fmt.Errorf("relay address %q is not on loopback: give a token file, and a CA file unless the system trusts the relay's certificate", address)
	}
	token, err := s.readToken()
	if err != nil || (isLocal && s.TLSCAFile == "") {
		return token, nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	config.ServerName, _, _ = net.SplitHostPort(address)
	if s.TLSCAFile != "" {
		certificates, err := os.ReadFile(s.TLSCAFile)
		if err != nil {
			return "", nil, fmt.Errorf("read the relay CA file: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(certificates) {
			return "", nil, fmt.Errorf("relay CA file %s holds no PEM certificate", s.TLSCAFile)
		}
	}
	return token, config, nil
}
