package gateway

import (
	"crypto/tls"
	"fmt"
	"net"

	"slipstream/internal/configerror"
	"slipstream/internal/hba"
	"slipstream/internal/textfile"
)

// loadFiles reads the TLS certificate and the host rules that the configuration names.
func (s *Server) loadFiles() (err error) {
	config := s.config
	if config.TLSCertFile != "" || config.TLSKeyFile != "" {
		if s.certificate, err = textfile.NewReloader(config.Logger, func() (tls.Certificate, error) {
			return textfile.ReadCertificate(config.TLSCertFile, config.TLSKeyFile)
		}); err != nil {
			return configerror.Wrap(err)
		}
	}
	if config.HBAFile != "" {
		if s.hostRules, err = textfile.NewReloader(config.Logger, func() ([]hba.Rule, error) { return hba.ReadFile(config.HBAFile) }); err != nil {
			return fmt.Errorf("%w: read --hba-file: %w", configerror.ErrInvalid, err)
		}
	}
	return nil
}

// startTLS encrypts the session with the present certificate. conn is its socket, or a wrapper of it.
func (s *session) startTLS(conn net.Conn) {
	certificate := s.server.certificate.Load()
	s.login.channelBinding = hashCertificate(certificate.Leaf)
	s.client = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"postgresql"}})
}
