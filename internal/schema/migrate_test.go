package schema

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
)

func TestReleasedStoreIsMigrated(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	file, err := os.Open("testdata/store_catalog_d656498.sql.gz")
	p.must(err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	p.must(err)
	releasedSQL, err := io.ReadAll(reader)
	p.must(err)
	pgtest.Exec(t, p.store, "CREATE DATABASE released")
	released, err := p.storeServer.Connect(t.Context(), "released", map[string]string{"search_path": "pg_catalog"})
	p.must(err)
	defer released.Close(t.Context())
	pgtest.Exec(t, released, string(releasedSQL))

	p.must(migration.MigrateStore(t.Context(), released))
	describeSchema := func(conn *pgx.Conn) []string {
		return p.queryLines(conn, `
			SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid >= 16384 AND prokind <> 'a'
			UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype)
			FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relnamespace = 'slipstream'::regnamespace`)
	}
	if expected, actual := describeSchema(p.store), describeSchema(released); !slices.Equal(expected, actual) {
		t.Errorf("the migrated store has %q; a new store has %q", actual, expected)
	}

	const rowVersionsSQL = "SELECT name || xmin FROM slipstream.migration"
	before := p.queryLines(released, rowVersionsSQL)
	p.must(migration.MigrateStore(t.Context(), released))
	if after := p.queryLines(released, rowVersionsSQL); !slices.Equal(before, after) {
		t.Errorf("a second call changed the migrations from %q to %q", before, after)
	}

	pgtest.Exec(t, released, "INSERT INTO slipstream.migration VALUES ('999_future')")
	if err := migration.MigrateStore(t.Context(), released); !errors.Is(err, migration.ErrNewerStore) {
		t.Errorf("error %v, expected ErrNewerStore", err)
	}
}
