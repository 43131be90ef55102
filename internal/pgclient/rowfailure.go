package pgclient

import (
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// IsRejectedEntry reports whether err is the store's rejection of an index entry: for its size, or by a failure of an index method.
func IsRejectedEntry(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (serverError.Code == "54000" && strings.HasPrefix(serverError.Message, "index row ") || IsIndexMethodFailure(serverError))
}

// indexMethodFilePattern matches the source files of the index methods that no key uses, and of their operator classes.
var indexMethodFilePattern = regexp.MustCompile(`^(spg|gist|gin|brin|hash(ovfl|page))|_(spgist|gist|gin)\.c$`)

func IsIndexMethodFailure(err *pgconn.PgError) bool {
	return indexMethodFilePattern.MatchString(err.File) && DescribeFailure(err) != "" && !strings.HasPrefix(err.Message, "index row ")
}

// IsOversizedRow reports whether err is a server's rejection of a row or a value for its size.
func IsOversizedRow(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && !IsRejectedEntry(err) && (serverError.Code == "54000" || strings.HasPrefix(serverError.Message, "invalid memory alloc request size"))
}

// IsRowFailure reports whether a server has failed a statement on one table for a reason that lies in that table's rows or objects.
// The SQLSTATE cannot select these, because extensions raise XX000 and an expression raises any. So it only excludes the
// failures of the server itself: of its files, and the end of a session.
func IsRowFailure(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || DescribeFailure(err) == "" || serverError.SeverityUnlocalized != "ERROR" {
		return false
	}
	isFileAccessDenied := serverError.Code == "42501" && serverError.File != "aclchk.c"
	return !isFileAccessDenied && !strings.HasPrefix(serverError.Code, "58")
}
