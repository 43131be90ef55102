package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/pgclient"
	"slipstream/internal/postgres"
)

// ErrDamaged means that the store's files do not hold what was written to them.
var ErrDamaged = errors.New("the store is damaged")

// IsDiskFull reports whether err comes from a full disk, in this process or in the server.
func IsDiskFull(err error) bool {
	var serverErr *pgconn.PgError
	return errors.As(err, &serverErr) && serverErr.Code == "53100" || errors.Is(err, syscall.ENOSPC) ||
		err != nil && strings.Contains(err.Error(), "No space left on device")
}

// IsDamaged reports whether err proves that the store's files are damaged, whichever statement caused it.
func IsDamaged(err error) bool {
	serverErr, isServerError := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, ErrDamaged) || isServerError && (serverErr.Code == "XX001" || serverErr.Code == "XX002")
}

// IsPermanent reports whether repeating the committed work that caused err would fail again,
// because the store's contents are not the primary's or are damaged.
func IsPermanent(err error) bool {
	var serverErr *pgconn.PgError
	if !errors.As(err, &serverErr) {
		return errors.Is(err, rowset.ErrMismatch) || errors.Is(err, ErrDamaged)
	}
	switch serverErr.Code[:2] {
	case "08": // Connection.
		return pgclient.IsShortValue(serverErr)
	case "40", "53", "57": // Rollback, resources, intervention.
		return false
	case "XX":
		return !postgres.IsCatalogRace(serverErr.Code, serverErr.Message)
	case "42": // A column has become GENERATED ALWAYS since the statement was built.
		return serverErr.Code != pgerrcode.GeneratedAlways
	case "58": // An I/O error can pass, but a missing file does not return.
		return serverErr.Code == "58P01"
	}
	return !slices.Contains([]string{"25P03", "25P04", "55P03"}, serverErr.Code) // Timeouts of a transaction or a lock.
}

// CheckPages returns an error that wraps ErrDamaged if any session has read a page with a wrong checksum.
func CheckPages(ctx context.Context, conn *pgx.Conn) error {
	var failureCount int64
	if err := conn.QueryRow(ctx, "SELECT coalesce(sum(checksum_failures), 0)::bigint FROM pg_stat_database").Scan(&failureCount); err != nil {
		return err
	}
	if failureCount > 0 {
		return fmt.Errorf("%w: %d page reads failed their checksum", ErrDamaged, failureCount)
	}
	return nil
}
