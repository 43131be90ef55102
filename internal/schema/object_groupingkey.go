package schema

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// A query that groups by a table's primary key may select its other columns. The parser checks that in pg_constraint alone,
// where the store has a key only once its index is built. So the described keys are declared there while such text is parsed.

// declareKeySQL gives the table $1 a primary key without an index on the columns $2, unless it has a primary key.
const declareKeySQL = `
SELECT slipstream.insert_key_constraint($1, 0, 'slipstream_declared_key', 'p', ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = $1 AND attname = ANY ($2::name[])))
WHERE NOT EXISTS (SELECT FROM ONLY pg_constraint WHERE conrelid = $1 AND contype = 'p')`

// runWithDeclaredKeys runs parse, which parses statement. The caller rolls back if it fails.
func (r *reconciler) runWithDeclaredKeys(ctx context.Context, bindings []description.Binding, statement string, parse func() error) error {
	var constraintOIDs []uint32
	for _, b := range bindings {
		if b.Class != description.ClassRelation || !strings.Contains(statement, "GROUP BY") {
			continue
		}
		oids, err := r.declarePrimaryKey(ctx, b.OID)
		if err != nil {
			return err
		}
		constraintOIDs = append(constraintOIDs, oids...)
	}
	if err := parse(); err != nil || len(constraintOIDs) == 0 {
		return err
	}
	_, err := r.conn.Exec(ctx, `WITH dependencies AS (DELETE FROM pg_depend WHERE refclassid = 'pg_constraint'::regclass AND refobjid = ANY ($1))
		DELETE FROM pg_constraint WHERE oid = ANY ($1)`, constraintOIDs)
	return err
}

// declarePrimaryKey returns the OID of the constraint that it has inserted, if any.
func (r *reconciler) declarePrimaryKey(ctx context.Context, tableOID uint32) ([]uint32, error) {
	table, err := r.findCreated(ctx, description.ClassRelation, tableOID)
	if table == nil {
		return nil, err
	}
	indexes, err := r.listChildren(ctx, tableOID, description.ClassIndex)
	position := slices.IndexFunc(indexes, func(index *object) bool { return index.Constraint == "p" && index.Key != nil })
	if position < 0 {
		return nil, err
	}
	columns, err := r.listChildren(ctx, tableOID, description.ClassColumn)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, column := range columns {
		if slices.Contains(indexes[position].Key, column.Sub) {
			names = append(names, column.Name)
		}
	}
	return pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], declareKeySQL, table.storeOID, names)
}
