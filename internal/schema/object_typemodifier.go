package schema

import (
	"context"
	"regexp"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// An extension can validate a type modifier against one of its tables, as PostGIS does for the SRID of a geography. The store
// may not have copied that table yet. It then declares the type without the modifier, and writes the primary's into the catalog.

var typeModifierPattern = regexp.MustCompile(`\([^()"]*\)(\[\])?$`)

func hasExtensionModifier(t description.Reference) bool {
	return t.Class == description.ClassType && t.Modifier >= 0 && typeModifierPattern.MatchString(t.SQL)
}

// omitRejectedModifier returns the SQL of target, without a modifier that the store rejects as input but prints like the primary.
func (r *reconciler) omitRejectedModifier(ctx context.Context, target description.Reference) (string, error) {
	if !hasExtensionModifier(target) {
		return target.SQL, nil
	}
	if failure, err := r.tryExec(ctx, "SELECT NULL::%s", target.SQL); failure == "" {
		return target.SQL, err
	}
	var isSame bool
	typeName := typeModifierPattern.ReplaceAllString(target.SQL, "$1")
	_, err := r.attempt(ctx, func() (err error) {
		isSame, err = pgclient.QueryValue[bool](ctx, r.conn, "SELECT format_type($1::text::regtype, $2) = $3", typeName, target.Modifier, target.SQL)
		return err
	})
	return choose(isSame, typeName, target.SQL), err
}

// restoreTypeModifiers follows the creation or alteration of a domain or relation.
func (r *reconciler) restoreTypeModifiers(ctx context.Context, o *object) (err error) {
	if o.Class == description.ClassType && hasExtensionModifier(o.Type) {
		return r.exec(ctx, "UPDATE pg_type SET typtypmod = %d WHERE oid = %d AND typtypmod = -1", o.Type.Modifier, o.storeOID)
	} else if o.Class != description.ClassRelation {
		return nil
	}
	for _, column := range r.children[childrenKey{o.OID, description.ClassColumn}] {
		if err == nil && column.received != nil && column.failure == "" && hasExtensionModifier(column.Type) {
			_, err = r.conn.Exec(ctx, "UPDATE pg_attribute SET atttypmod = $3 WHERE attrelid = $1 AND attname = $2 AND atttypmod = -1",
				o.storeOID, column.Name, column.Type.Modifier)
		}
	}
	return err
}
