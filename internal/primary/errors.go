package primary

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// IsConnectionLimit reports whether the primary has refused a connection because of a limit such as max_wal_senders.
func IsConnectionLimit(err error) bool { return HasErrorCode(err, pgerrcode.TooManyConnections) }

// HasErrorCode reports whether err wraps a server error with one of the SQLSTATE codes or two-character classes.
func HasErrorCode(err error, codes ...string) bool {
	var serverErr *pgconn.PgError
	return errors.As(err, &serverErr) && slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(serverErr.Code, code) })
}
