package primary

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/configerror"
	"slipstream/internal/postgres"
)

var (
	// ErrUnsupportedVersion is wrapped by the error of a connection to a primary of an untested major version.
	ErrUnsupportedVersion = errors.New("the primary's version is not supported")
	// ErrPooler is wrapped by the error of a connection that does not lead directly to a server process.
	ErrPooler = errors.New("the primary's DSN leads to a connection pooler such as PgBouncer, but Slipstream needs sessions of its own")
)

// GetMajorVersion returns the major version that the server reported at the start of conn, or 0.
func GetMajorVersion(conn *pgconn.PgConn) (version int) {
	_, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &version)
	return version
}

// FindStoreInstallation returns the installation in which a store answers most like the primary at dsn.
// It connects only if postgres.List leaves a choice.
func FindStoreInstallation(ctx context.Context, dsn, binDirectory string) (postgres.Installation, error) {
	installations, err := postgres.List(binDirectory)
	if err != nil {
		return postgres.Installation{}, configerror.Wrap(err)
	} else if len(installations) == 1 {
		return installations[0], nil
	}
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return postgres.Installation{}, fmt.Errorf("several versions of PostgreSQL are installed, and --pg-bin selects none: %w", err)
	}
	defer Close(conn)
	return postgres.SelectForPrimary(installations, GetMajorVersion(conn.PgConn())), nil
}

// checkVersion runs at each connection, because the primary can be upgraded while a node runs.
func checkVersion(conn *pgconn.PgConn) error {
	if !postgres.IsSupported(GetMajorVersion(conn)) {
		return fmt.Errorf("%w: it has PostgreSQL %s, expected %d to %d",
			ErrUnsupportedVersion, conn.ParameterStatus("server_version"), postgres.MinimumMajorVersion, postgres.MaximumMajorVersion)
	}
	return nil
}

// checkDirectConnection precedes every SET, which a pooler would pass on to its other clients.
// A pooler invents the process ID of its cancellation key, because it has no fixed server process for the client.
func checkDirectConnection(ctx context.Context, conn *pgconn.PgConn) error {
	row, err := queryRow(ctx, conn, "SELECT pg_catalog.pg_backend_pid()", 1)
	if err == nil && string(row[0]) != strconv.FormatUint(uint64(conn.PID()), 10) {
		return fmt.Errorf("%w: give the address of the server itself", ErrPooler)
	}
	return err
}
