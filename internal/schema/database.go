package schema

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// MaintenanceDatabase is a database of every store that is never the replicated one.
const MaintenanceDatabase = "template1"

// Database holds the properties of a database that are fixed at its creation.
type Database struct {
	Name     string
	Encoding string
	Collate  string
	CType    string
	// LocaleProvider is "libc", "icu" or "builtin". Locale is empty for "libc".
	LocaleProvider string
	Locale         string
	ICURules       string
}

// The row goes through jsonb because the locale columns differ between major versions.
const readDatabaseSQL = `
SELECT datname::text, pg_catalog.pg_encoding_to_char(encoding)::text, datcollate::text, datctype::text,
       CASE j ->> 'datlocprovider' WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
       COALESCE(j ->> 'datlocale', j ->> 'daticulocale', ''), COALESCE(j ->> 'daticurules', '')
FROM pg_catalog.pg_database d, pg_catalog.to_jsonb(d) j
WHERE datname = pg_catalog.current_database()`

// ReadDatabase returns the properties of the database that source is connected to.
func ReadDatabase(ctx context.Context, source *pgx.Conn) (Database, error) {
	var d Database
	err := source.QueryRow(ctx, readDatabaseSQL).Scan(
		&d.Name, &d.Encoding, &d.Collate, &d.CType, &d.LocaleProvider, &d.Locale, &d.ICURules)
	if err != nil {
		return Database{}, fmt.Errorf("read the database's encoding and locale: %w", err)
	}
	return d, nil
}

// A database's name has the encoding of the database in which it was given. So a statement may be unable to contain
// one that is not ASCII, and uses placeholderDatabaseName instead.
const placeholderDatabaseName = "slipstream_placeholder"

var asciiNamePattern = regexp.MustCompile(`^[ -~]+$`)

// Create creates the database on the store, replacing initdb's "postgres" if it has that name.
// The connection must be to another database.
func (d Database) Create(ctx context.Context, store *pgx.Conn) error {
	if !asciiNamePattern.MatchString(d.Name) {
		return d.createWithPlaceholderName(ctx, store)
	}
	if _, err := store.Exec(ctx, "DROP DATABASE IF EXISTS "+sqltext.QuoteIdentifier(d.Name)+" WITH (FORCE)"); err != nil {
		return fmt.Errorf("drop database %q on the store: %w", d.Name, err)
	}
	statement := fmt.Sprintf("CREATE DATABASE %s TEMPLATE template0 ENCODING %s LC_COLLATE %s LC_CTYPE %s",
		sqltext.QuoteIdentifier(d.Name), sqltext.QuoteLiteral(d.Encoding), sqltext.QuoteLiteral(d.Collate), sqltext.QuoteLiteral(d.CType))
	switch d.LocaleProvider {
	case "icu":
		statement += " LOCALE_PROVIDER icu ICU_LOCALE " + sqltext.QuoteLiteral(d.Locale)
		if d.ICURules != "" {
			statement += " ICU_RULES " + sqltext.QuoteLiteral(d.ICURules)
		}
	case "builtin":
		statement += " LOCALE_PROVIDER builtin BUILTIN_LOCALE " + sqltext.QuoteLiteral(d.Locale)
	}
	if _, err := store.Exec(ctx, statement); err != nil {
		return fmt.Errorf("create database %q with encoding %s and locale %q on the store (is the locale installed on this host?): %w",
			d.Name, d.Encoding, d.Collate, err)
	}
	return nil
}

func (d Database) createWithPlaceholderName(ctx context.Context, store *pgx.Conn) error {
	placeholder := d
	placeholder.Name = placeholderDatabaseName
	if err := placeholder.Create(ctx, store); err != nil {
		return err
	}
	if _, err := store.Exec(ctx, fmt.Sprintf(`CREATE FUNCTION pg_temp.convert_unchecked(bytea) RETURNS text LANGUAGE internal STRICT AS 'byteasend';
		UPDATE pg_database SET datname = pg_temp.convert_unchecked(decode('%x', 'hex')) WHERE datname = '%s';
		DROP FUNCTION pg_temp.convert_unchecked(bytea)`, d.Name, placeholderDatabaseName)); err != nil {
		return fmt.Errorf("name the store's database %q: %w", d.Name, err)
	}
	return nil
}

// withPlaceholderDatabaseName calls use while the database has the name placeholderDatabaseName in this transaction, unless its own name is ASCII.
// use gets the quoted name.
func (s session) withPlaceholderDatabaseName(ctx context.Context, use func(quotedName string) error) error {
	name, err := pgclient.QueryValue[string](ctx, s.conn, "SELECT current_database()::text")
	if err != nil {
		return err
	} else if asciiNamePattern.MatchString(name) {
		return use(sqltext.QuoteIdentifier(name))
	}
	const renameSQL = "UPDATE pg_database SET datname = slipstream.convert_unchecked($1) WHERE datname = current_database()"
	if _, err := s.conn.Exec(ctx, renameSQL, []byte(placeholderDatabaseName)); err != nil {
		return err
	}
	if err := use(placeholderDatabaseName); err != nil {
		return err
	}
	_, err = s.conn.Exec(ctx, renameSQL, []byte(name))
	return err
}

// firstUserOID is the first OID that initdb does not assign.
const firstUserOID = 16384

// ErrDatabaseRenamed means that the store's database does not have its described name. RenameDatabase resolves it.
var ErrDatabaseRenamed = errors.New("the store has to rename its database")

const describedNameSQL = "(SELECT slipstream.restore_invalid_bytes(definition ->> 'name') FROM slipstream.object WHERE class = 'database' AND oid = 0)"

// checkDatabaseName lets a change commit a new name, which CheckDatabaseName then reports.
func (r *reconciler) checkDatabaseName(ctx context.Context) error {
	if database := r.findChangedDatabase(); database == nil || database.previous == nil || !r.isStarting() {
		return nil
	}
	return CheckDatabaseName(ctx, r.conn)
}

// followLocales updates the placeholders of gateway/locales.sql, which a store has from its first start. A relay's upgrade adds the primary's locales.
func (r *reconciler) followLocales(ctx context.Context) error {
	if database := r.findChangedDatabase(); database == nil || database.received["locales"] == nil {
		return nil
	}
	return r.exec(ctx, "DO 'BEGIN IF to_regproc(''slipstream.follow_locales'') IS NOT NULL THEN PERFORM slipstream.follow_locales(); END IF; END'")
}

// updateCatalogGuards follows the objects that the store lacks. The database's description lists them, and an extension's script can create some.
func (r *reconciler) updateCatalogGuards(ctx context.Context) error {
	if r.findChangedDatabase() == nil && !r.hasChanged(description.ClassExtension) {
		return nil
	}
	return r.exec(ctx, "SELECT slipstream.update_catalog_guards()")
}

// CheckDatabaseName returns ErrDatabaseRenamed if the described name is not that of the store's database, or ErrReseed if a template has it.
func CheckDatabaseName(ctx context.Context, store *pgx.Conn) error {
	var oldName, newName string
	var isNameUsed bool
	err := store.QueryRow(ctx, `SELECT current_database()::text, name, EXISTS (SELECT FROM pg_database WHERE datname = name AND datistemplate)
		FROM `+describedNameSQL+` described(name) WHERE name <> current_database()`).Scan(&oldName, &newName, &isNameUsed)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: the primary's database %q was renamed to %q", choose(isNameUsed, description.ErrReseed, ErrDatabaseRenamed), oldName, newName)
}

// RenameDatabase gives the database that store is connected to its described name. ALTER DATABASE
// would need every session and prepared transaction of the database to end. initdb's database "postgres" gives up its name.
func RenameDatabase(ctx context.Context, store *pgx.Conn) error {
	_, err := store.Exec(ctx, fmt.Sprintf(`UPDATE pg_database SET datname = 'slipstream_unused_' || oid::text WHERE oid < %d AND datname = %s;
		UPDATE pg_database SET datname = %[2]s WHERE datname = current_database()`, firstUserOID, describedNameSQL))
	return err
}

// FindDatabaseName returns the name of the database that Database.Create has created on the store, or "" unless there is exactly one.
func FindDatabaseName(ctx context.Context, store *pgx.Conn) (string, error) {
	return pgclient.QueryValue[string](ctx, store, "SELECT CASE count(*) WHEN 1 THEN min(datname::text) ELSE '' END FROM pg_database WHERE oid >= $1", firstUserOID)
}
