package primary

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// SQLSTATE codes that this package handles.
const (
	codeCannotConnectNow       = "57P03"
	codeDeadlockDetected       = "40P01"
	codeLockNotAvailable       = "55P03"
	codeNotInPrerequisiteState = "55000"
	codeObjectInUse            = "55006"
	codeTooManyConnections     = "53300"
	codeAdminShutdown          = "57P01"
	codeCrashShutdown          = "57P02"
	codeUndefinedObject        = "42704"
	codeInvalidAuthorization   = "28000"
	codeInsufficientPrivilege  = "42501"
)

// CodeUndefinedFile is the SQLSTATE for a WAL segment or a history file that the primary does not have.
const CodeUndefinedFile = "58P01"

// IsConnectionLimit reports whether the primary has refused a connection because of a limit such as max_wal_senders.
func IsConnectionLimit(err error) bool { return HasErrorCode(err, codeTooManyConnections) }

// HasErrorCode reports whether err wraps a server error with one of the SQLSTATE codes or two-character classes.
func HasErrorCode(err error, codes ...string) bool {
	var serverErr *pgconn.PgError
	return errors.As(err, &serverErr) && slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(serverErr.Code, code) })
}
