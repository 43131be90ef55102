package textfile

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"sync"

	"slipstream/internal/errorlog"
)

// Reloader reads files again at each use, so that replacing them needs no restart. It is safe for concurrent use.
type Reloader[T any] struct {
	read     func() (T, error)
	logger   *slog.Logger
	failures errorlog.Limiter

	mutex     sync.Mutex
	lastValid T
}

// NewReloader returns the error of the first call of read.
func NewReloader[T any](logger *slog.Logger, read func() (T, error)) (*Reloader[T], error) {
	content, err := read()
	return &Reloader[T]{read: read, logger: cmp.Or(logger, slog.Default()), lastValid: content}, err
}

// NewTokenReloader follows the token in path. The token is "" if path is empty, and never otherwise.
func NewTokenReloader(logger *slog.Logger, path string) (*Reloader[string], error) {
	return NewReloader(logger, func() (string, error) { return ReadToken(path) })
}

// NewCertificateReloader follows a certificate chain and its key. It returns nil if both paths are empty.
func NewCertificateReloader(logger *slog.Logger, certificatePath, keyPath string) (*Reloader[tls.Certificate], error) {
	if certificatePath == "" && keyPath == "" {
		return nil, nil
	}
	return NewReloader(logger, func() (tls.Certificate, error) { return ReadCertificate(certificatePath, keyPath) })
}

// Load returns the present content, or the last valid one while the files are invalid or half replaced.
func (r *Reloader[T]) Load() T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if content, err := r.read(); err == nil {
		r.lastValid = content
	} else {
		r.failures.Warn(r.logger, "a changed file is invalid, so its previous content stays in use", err)
	}
	return r.lastValid
}
