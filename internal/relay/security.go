package relay

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"slipstream/internal/admin"
	"slipstream/internal/loopback"
	"slipstream/internal/rawsocket"
	"slipstream/internal/textfile"
)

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

// isLoopback decides by the address's text alone, so that the answer does not depend on DNS.
func isLoopback(address string) (bool, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false, fmt.Errorf("invalid relay address: %w", err)
	}
	return admin.IsLoopbackHost(host), nil
}

// Listen binds address, with TLS if it is configured, and returns the token that clients must send.
func (s Security) Listen(address string, logger *slog.Logger) (net.Listener, *textfile.Reloader[string], error) {
	isLocal, err := isLoopback(address)
	if err != nil {
		return nil, nil, err
	}
	if (s.TLSCertFile == "") != (s.TLSKeyFile == "") {
		return nil, nil, errors.New("the relay's TLS certificate file and key file must be given together")
	}
	if !isLocal && (s.TLSCertFile == "" || s.TokenFile == "") {
		return nil, nil, fmt.Errorf("listen address %q is not on loopback and a relay serves every row: "+
			"give a TLS certificate file, a TLS key file and a token file", address)
	}
	token, err := textfile.NewTokenReloader(logger, s.TokenFile)
	if err != nil {
		return nil, nil, fmt.Errorf("read the relay token: %w", err)
	}
	var certificate *textfile.Reloader[tls.Certificate]
	if s.TLSCertFile != "" {
		read := func() (tls.Certificate, error) { return textfile.ReadCertificate(s.TLSCertFile, s.TLSKeyFile) }
		if certificate, err = textfile.NewReloader(logger, read); err != nil {
			return nil, nil, err
		}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("listen on relay address %q: %w", address, err)
	}
	if listener = rawsocket.WrapListener(listener); certificate != nil {
		loadCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(certificate.Load()), nil }
		listener = tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: loadCertificate})
	}
	return listener, token, nil
}

// AuthenticateClient checks a connection that the result of Listen has accepted. A relay without a token is on loopback,
// and admits only the accounts that could read its log anyway: its own and root.
func AuthenticateClient(socket net.Conn, token, clientToken string) error {
	if token != "" {
		if !admin.AreTokensEqual(token, clientToken) {
			return errors.New("the relay token is missing or wrong")
		}
		return nil
	}
	if err := loopback.CheckPeerAccount(socket); err != nil {
		return fmt.Errorf("a relay without a token admits only its own account and root, but %w: give the relay and its clients a token file", err)
	}
	return nil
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
	token, err := textfile.ReadToken(s.TokenFile)
	if err != nil {
		return "", nil, fmt.Errorf("read the relay token: %w", err)
	} else if isLocal && s.TLSCAFile == "" {
		return token, nil, nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	config.ServerName, _, _ = net.SplitHostPort(address)
	if s.TLSCAFile != "" {
		certificates, err := textfile.Read(s.TLSCAFile)
		if err != nil {
			return "", nil, fmt.Errorf("read the relay CA file: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(certificates)) {
			return "", nil, fmt.Errorf("relay CA file %s holds no PEM certificate", s.TLSCAFile)
		}
	}
	return token, config, nil
}
