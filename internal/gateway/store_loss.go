package gateway

import (
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
)

// noteExitWarning takes the body of a notice. Each backend warns of a crash or an immediate shutdown, except the one that has crashed.
func (b *backend) noteExitWarning(body []byte) {
	if routine, _ := pgwire.FindErrorField(body, 'R'); string(routine) == "quickdie" {
		b.hasEndedWithStore = true
	}
}

// explainStoreLoss returns the error for a backend that has ended without one. A router blames the request for 57P01, and not for 57P02.
func (s *session) explainStoreLoss(cause error) *pgwire.Error {
	code := pgerrcode.AdminShutdown
	if s.router.isActive() && s.backend.hasEndedWithStore {
		code = pgerrcode.CrashShutdown
	}
	return pgwire.NewError(code, "terminating connection because the replica's store closed it: %v", cause)
}

// isStoreShutdown reports whether a backend's fatal error comes from a shutdown of the store. pg_terminate_backend causes the
// same error, but a router must not continue that session elsewhere.
func (s *session) isStoreShutdown(code string) (isShutdown bool) {
	if s.router.isActive() && code == pgerrcode.AdminShutdown && s.termination.Load() == nil {
		s.poller.RunBlocking(func() { isShutdown = !s.server.catalog.hasRunSince(s.backend.connectedAt) })
	}
	return isShutdown
}

// hasRunSince reports whether the store has started before since, and accepts a login. It refuses those before it signals any backend.
func (c *catalog) hasRunSince(since time.Time) (hasRun bool) {
	ctx, cancel := context.WithTimeout(context.Background(), catalogTimeout)
	defer cancel()
	if c.lock.Acquire(ctx, 1) != nil {
		return false
	}
	defer c.lock.Release(1)
	c.close()
	return c.connect(ctx) == nil && c.conn.QueryRow(ctx, "SELECT slipstream.get_start_time() < $1", since).Scan(&hasRun) == nil && hasRun
}
