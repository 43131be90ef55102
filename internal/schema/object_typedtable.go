package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// The store creates and alters a typed table like any other, from its own description. It sets pg_class.reloftype,
// which lets the table's rows convert to the type, at the end of a change.

// detachTypedTables precedes a change of the relation's columns, which PostgreSQL rejects for a typed table and for its type.
func (r *reconciler) detachTypedTables(ctx context.Context, relation *object) error {
	if relation.Kind != description.KindComposite && (relation.previous == nil || relation.previous.OfType == 0) {
		return nil
	}
	storeOIDs, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "UPDATE pg_class SET reloftype = 0 WHERE "+
		choose(relation.Kind == description.KindComposite, "reloftype = (SELECT reltype FROM pg_class WHERE oid = $1)", "oid = $1")+" RETURNING oid", relation.storeOID)
	if len(storeOIDs) == 0 {
		return err
	}
	tables, err := r.load(ctx, "class = 'relation' AND store_oid = ANY ($1)", storeOIDs)
	for _, table := range tables {
		r.touchTable(table.OID)
	}
	return err
}

// attachTypedTables gives each touched table its described type, or none.
func (r *reconciler) attachTypedTables(ctx context.Context) error {
	for oid := range r.tables {
		table, err := r.findCreated(ctx, description.ClassRelation, oid)
		if table != nil && (table.OfType != 0 || table.previous != nil && table.previous.OfType != 0) {
			err = r.setTableType(ctx, table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reconciler) setTableType(ctx context.Context, table *object) error {
	var compositeOID uint32
	if composite, err := r.findCreated(ctx, description.ClassRelation, table.OfType); err != nil {
		return err
	} else if composite != nil {
		compositeOID = composite.storeOID
	}
	_, err := r.conn.Exec(ctx, `UPDATE pg_class SET reloftype = type_oid FROM coalesce((SELECT reltype FROM pg_class WHERE oid = $2), 0) type_oid
		WHERE oid = $1 AND reloftype <> type_oid`, table.storeOID, compositeOID)
	return err
}
