package primary

import (
	"errors"
	"io"
	"net"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
)

// IsUnavailable reports whether err means that the primary is down, restarting or unreachable, and
// not that it refused the request.
func IsUnavailable(err error) bool {
	if errors.Is(err, change.ErrFormerPrimary) {
		return true
	}
	if _, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return HasErrorCode(err, pgerrcode.AdminShutdown, pgerrcode.CrashShutdown, pgerrcode.CannotConnectNow, pgerrcode.TooManyConnections,
			pgerrcode.IdleInTransactionSessionTimeout)
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || pgconn.Timeout(err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, pgconn.ErrConnClosed)
}
