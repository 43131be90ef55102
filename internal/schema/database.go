package schema

import (
	"context"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/sqltext"
)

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

// Create creates the database on the store, replacing one of the same name (initdb makes
// "postgres"). The connection must be to another database.
func (d Database) Create(ctx context.Context, store *pgx.Conn) error {
	if _, err := store.Exec(ctx, "DROP DATABASE IF EXISTS "+quoteIdentifier(d.Name)+" WITH (FORCE)"); err != nil {
		return fmt.Errorf("drop database %q on the store: %w", d.Name, err)
	}
	statement := fmt.Sprintf("CREATE DATABASE %s TEMPLATE template0 ENCODING %s LC_COLLATE %s LC_CTYPE %s",
		quoteIdentifier(d.Name), sqltext.QuoteLiteral(d.Encoding), sqltext.QuoteLiteral(d.Collate), sqltext.QuoteLiteral(d.CType))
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

var asciiNamePattern = regexp.MustCompile(`^[ -~]+$`)

// checkDatabaseName fails if the primary's database was renamed, because a database in use cannot be. At the start it finds
// a rename that an earlier release has ignored. Only ASCII names are certain to have the same bytes in both shared catalogs.
func (r *reconciler) checkDatabaseName(ctx context.Context) (err error) {
	database := r.findChangedDatabase()
	if database == nil || database.previous == nil {
		return nil
	}
	oldName := database.previous.Name
	if r.isStarting() && asciiNamePattern.MatchString(oldName) {
		oldName, err = queryValue[string](ctx, r.conn, "SELECT current_database()::text")
	}
	if err != nil || oldName == database.Name || oldName == "" {
		return err
	}
	return fmt.Errorf("%w: the primary's database %q was renamed to %q", ErrReseed, oldName, database.Name)
}
