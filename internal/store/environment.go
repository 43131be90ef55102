package store

import (
	"errors"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/apply/rowset"
)

// environmentFaultPattern matches the messages of the kernel and the server for a wrong file mode or owner, a read-only
// file system, an exhausted limit, and a missing library or locale. A server that does not start reports only such text.
var environmentFaultPattern = regexp.MustCompile(`(?i): (permission denied|operation not permitted|read-only file system)\b( for| to)?|too many open files|cannot allocate memory|` +
	`disk quota exceeded|has (invalid permissions|wrong ownership)|maximum number of prepared transactions|could not (access file|load library)|database locale is incompatible`)

// IsEnvironmentFault reports whether the machine or the settings have caused err. Then it says nothing about the store's contents.
func IsEnvironmentFault(err error) bool {
	if err == nil || errors.Is(err, rowset.ErrMismatch) {
		return false
	}
	message := err.Error()
	if serverErr, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		// Other messages can quote a row's values, or be raised by a user's function.
		if serverErr.Severity == "ERROR" && serverErr.Code != "42501" && serverErr.File != "dfmgr.c" {
			return false
		}
		message = serverErr.Message
	}
	match := environmentFaultPattern.FindStringSubmatch(message)
	return match != nil && match[2] == "" // "Permission denied for" and "to" concern SQL privileges.
}

// IsFileMissing reports whether the server has not found one of its files.
func IsFileMissing(err error) bool {
	serverErr, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverErr.Code == "58P01"
}
