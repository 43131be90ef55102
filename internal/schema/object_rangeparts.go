package schema

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// CREATE TYPE AS RANGE also creates a multirange type and five constructors. They keep their names if the range type
// is renamed, and can be renamed themselves. The range's description has a field for each of these parts.

// storeRangePart is a row of slipstream.list_range_parts on the store.
type storeRangePart struct {
	Field          string
	IsType         bool
	OID, SchemaOID uint32
	Name           string
}

// renameRangeParts gives the parts of the type, if it is a range, their described names.
func (r *reconciler) renameRangeParts(ctx context.Context, rangeType *object) error {
	if rangeType.Class != description.ClassType || rangeType.Kind != "r" {
		return nil
	}
	parts, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[storeRangePart],
		"SELECT field, catalog = 'pg_type'::regclass, part_oid, schema_oid, part_name::text FROM slipstream.list_range_parts($1)", rangeType.storeOID)
	for _, part := range parts {
		if rangeType.received[part.Field] == nil {
			continue
		}
		if err := r.renameRangePart(ctx, rangeType, part); err != nil {
			return err
		}
	}
	return err
}

func (r *reconciler) renameRangePart(ctx context.Context, rangeType *object, actual storeRangePart) error {
	var expected description.RangePart
	if err := description.DecodeJSON(rangeType.received[actual.Field], &expected); err != nil {
		return err
	}
	schemaName, err := r.getSchemaName(ctx, expected.Schema)
	if err != nil {
		return err
	}
	schemaOID, err := pgclient.QueryValue[uint32](ctx, r.conn, "SELECT $1::text::regnamespace::oid", schemaName)
	if err != nil || expected.Name == actual.Name && schemaOID == actual.SchemaOID {
		return err
	}
	if err := cmp.Or(r.excludeReaders(ctx, rangeType), r.reviseDependentTables(ctx, rangeType)); err != nil {
		return err
	}
	part := &object{ObjectKey: description.ObjectKey{Class: choose(actual.IsType, description.ClassType, description.ClassFunction)}, storeOID: actual.OID}
	// The old name can be in use in the new schema, and the new name in the old one.
	for _, action := range []string{"RENAME TO slipstream_renaming", "SET SCHEMA " + schemaName, "RENAME TO " + sqltext.QuoteIdentifier(expected.Name)} {
		if err := r.execOn(ctx, "ALTER", part, action); err != nil {
			return err
		}
	}
	return nil
}
