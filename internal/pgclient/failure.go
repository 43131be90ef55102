package pgclient

import (
	"errors"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/postgres"
)

// UnsupportedError says that the store cannot represent an object.
type UnsupportedError string

func (e UnsupportedError) Error() string { return string(e) }

// DescribeFailure returns the reason if err is caused by an object's definition. It returns ""
// for errors that another attempt might not have, which must never be recorded as a reason.
func DescribeFailure(err error) string {
	if unsupported, ok := errors.AsType[UnsupportedError](err); ok {
		return string(unsupported)
	}
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || postgres.IsCatalogRace(serverError.Code, serverError.Message) {
		return ""
	}
	if IsShortValue(serverError) {
		return serverError.Message
	}
	for _, prefix := range []string{"08", "25", "40", "53", "55P03", "57", "58030", "XX001", "XX002"} {
		if strings.HasPrefix(serverError.Code, prefix) {
			return ""
		}
	}
	return serverError.Message
}

// IsShortValue reports whether a receive function has got too few bytes. That is the only error of class 08 that leaves the connection intact.
func IsShortValue(serverError *pgconn.PgError) bool {
	return serverError.Code == pgerrcode.ProtocolViolation && serverError.SeverityUnlocalized == "ERROR" && serverError.File == "pqformat.c"
}

// IsDefinitionFailure reports whether the store has rejected a statement for a reason that another attempt would have too.
func IsDefinitionFailure(err error) bool { return DescribeFailure(err) != "" }

func PrefixFailure(prefix string, err error) error {
	if failure := DescribeFailure(err); failure != "" {
		return UnsupportedError(prefix + failure)
	}
	return err
}
