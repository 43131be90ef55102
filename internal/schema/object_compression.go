package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// An index entry has a size limit that applies after compression, so a store compresses as the primary does.
// rejectedrow.go handles the values that a session of the primary has compressed by a method of its own.

// compressionMethods maps the values of attcompression to SQL.
var compressionMethods = map[string]string{"": "default", "p": "pglz", "l": "lz4"}

// setColumnCompression gives the table's columns their described methods. A column keeps its method if the store's build lacks the new one.
func (r *reconciler) setColumnCompression(ctx context.Context, table *object) error {
	columns, err := r.listChildren(ctx, table.OID, description.ClassColumn)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(columns, func(c *object) bool { return c.Compression != "" || c.previous != nil && c.previous.Compression != "" }) {
		return nil
	}
	var names, methods []string
	for _, column := range columns {
		names, methods = append(names, column.Name), append(methods, column.Compression)
	}
	differing, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[struct{ Table, Name, Method string }], `
		SELECT attrelid::regclass::text, name, method FROM unnest($2::text[], $3::text[]) c(name, method)
		JOIN pg_attribute ON attrelid = $1 AND attname = name::name WHERE attcompression::text <> method`, table.storeOID, names, methods)
	for _, column := range differing {
		if err := r.trySetCompression(ctx, column.Table, column.Name, column.Method); err != nil {
			return err
		}
	}
	return err
}

func (s session) trySetCompression(ctx context.Context, tableName, columnName, method string) error {
	_, err := s.tryExec(ctx, "ALTER TABLE ONLY %s ALTER COLUMN %s SET COMPRESSION %s", tableName, sqltext.QuoteIdentifier(columnName), sqltext.QuoteIdentifier(compressionMethods[method]))
	return err
}

// setDefaultCompression gives every session of the store the primary's default_toast_compression, unless the store's
// build lacks that method or the replica's configuration sets the parameter. It runs outside a transaction.
func setDefaultCompression(ctx context.Context, s session) error {
	methods, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[string], `
		SELECT method FROM slipstream.object, jsonb_extract_path_text(definition, 'defaultCompression') method
		WHERE class = 'database' AND CASE WHEN method <> current_setting('default_toast_compression') THEN (
			SELECT method = ANY (enumvals) AND (source = 'default' OR sourcefile LIKE '%/postgresql.auto.conf')
			FROM pg_settings WHERE name = 'default_toast_compression') END`)
	if len(methods) == 0 {
		return err
	}
	if err := s.exec(ctx, "ALTER SYSTEM SET default_toast_compression = %s", sqltext.QuoteLiteral(methods[0])); err != nil {
		return fmt.Errorf("set default_toast_compression to %s: %w", methods[0], err)
	}
	return s.reloadConfiguration(ctx)
}
