package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"slipstream/internal/configerror"
	"slipstream/internal/errorlog"
	"slipstream/internal/hba"
)

// reloadedFile is the content of files that are read for each connection, so that replacing them needs no restart.
type reloadedFile[T any] struct {
	read     func() (T, error)
	logger   *slog.Logger
	failures errorlog.Limiter

	mutex     sync.Mutex
	lastValid T
}

func newReloadedFile[T any](logger *slog.Logger, read func() (T, error)) (*reloadedFile[T], error) {
	content, err := read()
	return &reloadedFile[T]{read: read, logger: logger, lastValid: content}, err
}

// reload returns the present content, or the last valid one while the files are invalid or half replaced.
func (f *reloadedFile[T]) reload() T {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if content, err := f.read(); err == nil {
		f.lastValid = content
	} else {
		f.failures.Warn(f.logger, "a changed file is invalid, so its previous content stays in use", err)
	}
	return f.lastValid
}

// loadFiles reads the TLS certificate and the host rules that the configuration names.
func (s *Server) loadFiles() (err error) {
	config := s.config
	if config.TLSCertFile != "" || config.TLSKeyFile != "" {
		if s.certificate, err = newReloadedFile(config.Logger, func() (tls.Certificate, error) {
			certificate, err := tls.LoadX509KeyPair(config.TLSCertFile, config.TLSKeyFile)
			if err != nil {
				err = fmt.Errorf("load the gateway's TLS certificate %q and key %q: %w", config.TLSCertFile, config.TLSKeyFile, err)
			}
			return certificate, err
		}); err != nil {
			return configerror.Wrap(err)
		}
	}
	if config.HBAFile != "" {
		if s.hostRules, err = newReloadedFile(config.Logger, func() ([]hba.Rule, error) { return hba.ReadFile(config.HBAFile) }); err != nil {
			return fmt.Errorf("%w: read --hba-file: %w", configerror.ErrInvalid, err)
		}
	}
	return nil
}

// startTLS encrypts the session with the present certificate. conn is its socket, or a wrapper of it.
func (s *session) startTLS(conn net.Conn) {
	certificate := s.server.certificate.reload()
	s.login.channelBinding = hashCertificate(certificate.Leaf)
	s.client = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"postgresql"}})
}
