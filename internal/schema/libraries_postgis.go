package schema

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/pgclient"
)

// differentLibraryError says that PostGIS has loaded another version of a library on the store than on the primary.
type differentLibraryError struct{ pgclient.UnsupportedError }

func (e differentLibraryError) Unwrap() error { return e.UnsupportedError }

// Only a superuser can create a function of language C, whose OID is 13.
const listVersionFunctionsSQL = `
SELECT oid, replace(upper(split_part(proname, '_', 2)), 'LIB', 'PostGIS') FROM pg_proc
WHERE proname = ANY ('{postgis_lib_version,postgis_geos_version,postgis_proj_version,postgis_sfcgal_version,postgis_gdal_version}')
	AND prolang = 13 AND pronargs = 0`

// readPostGISVersions returns the versions of PostGIS and of the libraries that it has loaded into this session.
func readPostGISVersions(ctx context.Context, conn *pgx.Conn) (libraryVersions, error) {
	type versionFunction struct {
		OID     uint32
		Library string
	}
	functions, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[versionFunction], listVersionFunctionsSQL)
	versions := libraryVersions{}
	for _, function := range functions {
		version, err := callFunction(ctx, conn.PgConn(), function.OID)
		if err != nil {
			return nil, err
		}
		versions[function.Library], _, _ = strings.Cut(version, " NETWORK_ENABLED") // PROJ appends its paths.
	}
	return versions, err
}

// loadPostGISVersions calls readPostGISVersions once for each connection. A session keeps the libraries that it has loaded.
func loadPostGISVersions(ctx context.Context, conn *pgx.Conn) (versions libraryVersions, err error) {
	const cacheKey = "slipstream.postgis_versions"
	if versions, _ = conn.PgConn().CustomData()[cacheKey].(libraryVersions); len(versions) == 0 {
		versions, err = readPostGISVersions(ctx, conn)
		conn.PgConn().CustomData()[cacheKey] = versions
	}
	return versions, err
}

// callFunction calls a function without parameters by its OID. The owner of its schema can make its name mean other code at any time.
func callFunction(ctx context.Context, conn *pgconn.PgConn, oid uint32) (result string, callErr error) {
	conn.Frontend().Send(&pgproto3.FunctionCall{Function: oid})
	for err := conn.Frontend().Flush(); ; {
		var message pgproto3.BackendMessage
		if err == nil {
			message, err = conn.ReceiveMessage(ctx)
		}
		if err != nil {
			_ = conn.Close(ctx) // A later statement would receive this call's response.
			return "", err
		}
		switch message := message.(type) {
		case *pgproto3.FunctionCallResponse:
			result = string(message.Result)
		case *pgproto3.ErrorResponse:
			callErr = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return result, callErr
		}
	}
}

// comparePostGIS returns a differentLibraryError unless store has the primary's versions.
// While the primary does not answer, its last versions hold: an outage must not make these tables unreadable.
func (c *RowComparer) comparePostGIS(ctx context.Context, store *pgx.Conn) error {
	storeVersions, err := loadPostGISVersions(ctx, store)
	if err != nil {
		return err
	}
	err = c.usePrimary(ctx, func(ctx context.Context, primary *pgx.Conn) error {
		versions, err := loadPostGISVersions(ctx, primary)
		if err = cmp.Or(err, primary.Ping(ctx)); err == nil && len(versions) > 0 { // A restart has ended the connection.
			c.postGISVersions.Store(&versions)
		}
		return err
	})
	primaryVersions := c.postGISVersions.Load()
	if ctx.Err() != nil || primaryVersions == nil {
		return cmp.Or[error](ctx.Err(), err, pgclient.UnsupportedError("the primary no longer has PostGIS"))
	}
	if differences := findDifferences(*primaryVersions, storeVersions); len(differences) > 0 {
		return differentLibraryError{pgclient.UnsupportedError("a generated column depends on " +
			slices.Min(slices.Collect(maps.Values(differences))) + "; install the primary's version, and then run slipstream resync")}
	}
	return nil
}
