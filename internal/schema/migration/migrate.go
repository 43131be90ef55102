package migration

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
	"slipstream/internal/sqltext"
)

// ErrNewerStore is wrapped by MigrateStore if the store has a migration that this build lacks.
var ErrNewerStore = errors.New("a newer build of Slipstream has migrated the store")

const (
	// migrationDirectory holds the scripts that run once on each store, in the order of their names.
	// A released script must not change.
	migrationDirectory = "store_migrations"
	// initialMigration is the only migration of a store that has slipstream.object but not slipstream.migration.
	initialMigration = "001_catalog"
	// functionDigestPrefix starts the row of slipstream.migration that identifies the installed storeFunctionScripts.
	functionDigestPrefix = "functions "
)

// storeFunctionScripts hold CREATE OR REPLACE FUNCTION statements. They run after the migrations, whenever their text has changed.
var storeFunctionScripts = []string{
	"store_functions",
	"store_change_guard", "store_deferral_guard", "store_additions", "store_encoding",
	"constants", "xml_constants", "tsquery_constants",
	"deparse",
	"bindings", "expression_trees", "libraries", "store_libraries",
	"store_export",
	"settings", "store_settings", "store_login", "store_privileges", "store_proxy_roles", "store_object_guard",
	"extension_members",
	"store_type_oids", "store_extension", "store_script_roles",
	"store_generated", "store_reference_systems", "store_box", "store_stored_values", "store_domains",
	"store_retired_guards", "store_index_build", "store_index_functions", "store_outdated", "store_input_settings",
	"store_shadow", "store_large_tables",
	"store_catalog_guard", "store_retained_partitions", "store_display", "store_dump", "store_sequences",
}

// MigrateStore creates the store's schema slipstream, or upgrades it to this build, in one transaction.
// It writes nothing if the schema is current. store is outside a transaction.
func MigrateStore(ctx context.Context, store *pgx.Conn) error {
	if err := pgx.BeginFunc(ctx, store, func(pgx.Tx) error { return runMigrations(ctx, store) }); err != nil {
		return fmt.Errorf("migrate the store's schema slipstream: %w", err)
	}
	return nil
}

func runMigrations(ctx context.Context, store *pgx.Conn) error {
	if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")+`
		CREATE SCHEMA IF NOT EXISTS slipstream;
		CREATE TABLE IF NOT EXISTS slipstream.migration AS
		SELECT text '`+initialMigration+`' AS name WHERE to_regclass('slipstream.object') IS NOT NULL`); err != nil {
		return err
	}
	applied, err := pgclient.QueryRows(ctx, store, pgx.RowTo[string], "SELECT name FROM slipstream.migration")
	if err != nil {
		return err
	}
	migrations, err := ListMigrations()
	if err != nil {
		return err
	}
	for _, name := range applied {
		if !slices.Contains(migrations, name) && !strings.HasPrefix(name, functionDigestPrefix) {
			return fmt.Errorf("%w: migration %q is unknown", ErrNewerStore, name)
		}
	}
	runOnce := func(name, script string) error {
		if slices.Contains(applied, name) {
			return nil
		}
		if _, err := store.Exec(ctx, script+"\n;INSERT INTO slipstream.migration VALUES ("+sqltext.QuoteLiteral(name)+")"); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	}
	for _, name := range migrations {
		if err := runOnce(name, readSQL(migrationDirectory+"/"+name)); err != nil {
			return err
		}
	}
	functions := readSQL(storeFunctionScripts...)
	return runOnce(fmt.Sprintf("%s%x", functionDigestPrefix, sha256.Sum256([]byte(functions))),
		"DELETE FROM slipstream.migration WHERE starts_with(name, '"+functionDigestPrefix+"');\n"+functions)
}

// ListMigrations returns the names of the migrations that this build has.
func ListMigrations() ([]string, error) {
	files, err := sqlFiles.ReadDir("sql/" + migrationDirectory)
	names := make([]string, len(files))
	for index, file := range files {
		names[index] = strings.TrimSuffix(file.Name(), ".sql")
	}
	return names, err
}
