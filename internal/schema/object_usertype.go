package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// resolveReference returns the store's name of a type or collation.
func (r *reconciler) resolveReference(ctx context.Context, target description.Reference) (string, error) {
	if target.OID == 0 {
		return target.SQL, nil
	}
	o, err := r.find(ctx, description.ObjectKey{Class: target.Class, OID: target.OID})
	if err != nil {
		return "", err
	} else if o == nil {
		return r.omitRejectedModifier(ctx, target)
	}
	if o.storeOID == 0 || o.failure != "" && o.Kind != description.KindView {
		return "", pgclient.UnsupportedError(fmt.Sprintf("%s is not replicated: %s", target.SQL, o.failure))
	}
	if o.Class == description.ClassRelation {
		columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
		if reason := findColumnFailure(columns); reason != "" || err != nil {
			return "", cmp.Or[error](err, pgclient.UnsupportedError(fmt.Sprintf("%s is not replicated: %s", target.SQL, reason)))
		}
	}
	name, err := r.getQualifiedName(ctx, o)
	if target.Array {
		name += "[]"
	}
	return name, err
}

// formatType returns a type with its COLLATE clause.
func (r *reconciler) formatType(ctx context.Context, d *description.ColumnDefinition) (string, error) {
	typeName, err := r.resolveReference(ctx, d.Type)
	if err != nil || d.Collation.ID == 0 {
		return typeName, err
	}
	collation, err := r.resolveReference(ctx, d.Collation)
	return typeName + " COLLATE " + collation, err
}

// createType creates an enum, a range or a domain. A range gets no subtype_diff function, which apply would call.
func (r *reconciler) createType(ctx context.Context, o *object) error {
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	switch o.Kind {
	case "e":
		labels, err := r.listLabels(ctx, o)
		if err != nil {
			return err
		}
		literals := make([]string, len(labels))
		for index, label := range labels {
			literals[index] = sqltext.QuoteLiteral(label.Name)
		}
		return r.exec(ctx, "CREATE TYPE %s AS ENUM (%s)", name, strings.Join(literals, ", "))
	case "d":
		baseType, err := r.formatType(ctx, &o.ColumnDefinition)
		if err != nil {
			return err
		}
		return r.exec(ctx, "CREATE DOMAIN %s AS %s", name, baseType)
	}
	subtype, err := r.resolveReference(ctx, o.Type)
	if err != nil {
		return err
	}
	if o.Collation.ID != 0 {
		collation, err := r.resolveReference(ctx, o.Collation)
		if err != nil {
			return err
		}
		subtype += ", COLLATION = " + collation
	}
	return r.exec(ctx, "CREATE TYPE %s AS RANGE (SUBTYPE = %s, %s)", name, subtype, o.Parameters)
}

// adoptType gives an extension's enum the primary's labels, and prepares its domain for the primary's constraints.
func (r *reconciler) adoptType(ctx context.Context, o *object) error {
	if err := r.assignTypeOIDs(ctx, o); err != nil {
		return err
	}
	if o.Kind != "e" {
		return r.dropScriptChecks(ctx, o)
	}
	labels, err := r.listLabels(ctx, o)
	if err != nil {
		return err
	}
	names := make([]string, len(labels))
	for index, label := range labels {
		names[index] = label.Name
	}
	if _, err := r.conn.Exec(ctx, "DELETE FROM pg_enum WHERE enumtypid = $1 AND enumlabel::text <> ALL ($2)", o.storeOID, names); err != nil {
		return err
	}
	return r.alterLabels(ctx, o)
}

func (r *reconciler) listLabels(ctx context.Context, enum *object) ([]*object, error) {
	labels, err := r.listChildren(ctx, enum.OID, description.ClassLabel)
	slices.SortFunc(labels, func(a, b *object) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return labels, err
}

func (r *reconciler) alterLabels(ctx context.Context, enum *object) error {
	labels, err := r.listLabels(ctx, enum)
	if err != nil {
		return err
	}
	position := ""
	for _, label := range slices.Backward(labels) {
		if label.previous == nil {
			err = r.addLabel(ctx, enum, label.Name, position)
		} else if label.Name != label.previous.Name {
			if err = cmp.Or(r.excludeReaders(ctx, enum), r.restartCopies(ctx)); err == nil {
				err = r.runWithIndexTexts(ctx, enum, func() error {
					return r.execOn(ctx, "ALTER", enum, "RENAME VALUE "+sqltext.QuoteLiteral(label.previous.Name)+" TO "+sqltext.QuoteLiteral(label.Name))
				})
			}
		}
		if err != nil {
			return err
		}
		position = " BEFORE " + sqltext.QuoteLiteral(label.Name)
	}
	return nil
}

// addLabel adds a label unless the store has it. position is empty or a BEFORE clause.
func (r *reconciler) addLabel(ctx context.Context, enum *object, name, position string) error {
	const condition = " WHERE enumtypid = $1 AND enumlabel = $2"
	if exists, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM pg_enum"+condition+")", enum.storeOID, name); exists || err != nil {
		return err
	}
	if err := r.execOn(ctx, "ALTER", enum, "ADD VALUE "+sqltext.QuoteLiteral(name)+position); err != nil || enum.creator != r.payload.XID || r.isSeeding {
		return err
	}
	// From version 17 on, the transaction that has created an enum may use a label that it adds. The store has created it in a savepoint,
	// and so rejects the label by its OID until the commit. So the label gets another OID. An odd one implies no order.
	_, err := r.conn.Exec(ctx, `UPDATE pg_enum SET oid = (SELECT unused FROM (SELECT pg_nextoid('pg_enum', 'oid', 'pg_enum_oid_index') FROM generate_series(1, 1000)) o(unused)
		WHERE unused::bigint % 2 = 1 LIMIT 1)`+condition, enum.storeOID, name)
	return err
}
