package schema

import (
	"context"
	"maps"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

// A store's indexes, generated values and partitions depend on the libraries that have computed them.
// So another installation may use its files only if it reports the same versions for them.

// An extension whose files are missing has the version "none".
const usedLibrariesSQL = `
SELECT (SELECT jsonb_object_agg('extension ' || extname::text, 'none'::text) FROM pg_extension) || slipstream.describe_libraries()
	|| (SELECT coalesce(jsonb_object_agg('collation ' || oid::regcollation::text, pg_collation_actual_version(oid)), '{}') FROM pg_collation
		WHERE oid IN (SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass::oid))`

// ReadUsedLibraries returns the versions of the libraries, extensions and collations that the store's database uses, by name.
func ReadUsedLibraries(ctx context.Context, store *pgx.Conn) (map[string]string, error) {
	sql := usedLibrariesSQL
	if store.PgConn().ParameterStatus("server_version") >= "15" {
		sql += ` || (SELECT jsonb_build_object('the default collation', pg_database_collation_actual_version(oid))
			FROM pg_database WHERE datname = current_database())`
	}
	versions, err := pgclient.QueryValue[libraryVersions](ctx, store, sql)
	if err != nil {
		return nil, err
	}
	loaded, err := readPostGISVersions(ctx, store)
	maps.Copy(versions, loaded)
	return versions, err
}

// ReadAvailableLibraries returns those results of ReadUsedLibraries that an empty store can know.
func ReadAvailableLibraries(ctx context.Context, store *pgx.Conn) (map[string]string, error) {
	return pgclient.QueryValue[libraryVersions](ctx, store, `SELECT slipstream.describe_libraries()
		|| (SELECT coalesce(jsonb_object_agg('extension ' || name, default_version), '{}') FROM pg_available_extensions WHERE name <> 'plpgsql')`)
}
