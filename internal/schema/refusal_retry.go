package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// The primary does not describe an object again when the cause of its refusal, which lies in another one, ends.

// retryRefusedColumns gives its type to each column that has text in place of a row type which the store now has,
// or of a domain over it.
func (r *reconciler) retryRefusedColumns(ctx context.Context) error {
	var rowTypes []uint32
	for _, o := range slices.Concat(r.changed, r.dropped) {
		if o.Class == description.ClassColumn && o.previous != nil && (o.isDropped || o.previous.Generated != "" || !o.HasSameType(&o.previous.ColumnDefinition)) {
			rowTypes = append(rowTypes, o.parent)
		}
	}
	if len(rowTypes) == 0 {
		return nil
	}
	refused, err := r.load(ctx, "error <> '' AND (class IN ('function', 'policy') OR class = 'relation' AND definition ->> 'kind' = 'v')")
	if err != nil {
		return err
	}
	columns, err := r.load(ctx, "class = 'column' AND error <> ''")
	if err != nil {
		return err
	}
	absent, err := r.load(ctx, "class IN ('type', 'function') AND error <> '' AND store_oid = 0")
	// A child's column follows its parent's, and a row type can contain another.
	for previousCount := 0; previousCount < len(rowTypes) && err == nil; {
		previousCount = len(rowTypes)
		for _, o := range absent {
			usesRowType := slices.ContainsFunc(o.Bindings, func(b description.Binding) bool { return b.IsType && slices.Contains(rowTypes, b.OID) })
			if err == nil && o.storeOID == 0 && !o.Member && usesRowType {
				if err = r.retryAbsentObject(ctx, o); o.storeOID != 0 {
					rowTypes = append(rowTypes, o.OID)
				}
			}
		}
		for _, column := range columns {
			if err == nil && column.failure != "" && column.Generated == "" && column.previous != nil && slices.Contains(rowTypes, column.Type.OID) {
				var retypedViews []uint32
				if retypedViews, err = r.retryColumn(ctx, column); column.failure == "" {
					rowTypes = append(append(rowTypes, column.parent), retypedViews...)
				}
			}
		}
		if err == nil {
			var retypedViews []uint32
			retypedViews, err = r.retryRefusedUsers(ctx, refused, rowTypes)
			rowTypes = append(rowTypes, retypedViews...)
		}
	}
	return err
}

// retryAbsentObject creates a type with its constraints, or a function. Their bindings reveal a text that a rename has outdated.
func (r *reconciler) retryAbsentObject(ctx context.Context, absent *object) error {
	checks, err := r.listChildren(ctx, absent.OID, description.ClassCheck)
	for _, o := range append([]*object{absent}, checks...) {
		if err != nil || o != absent && absent.storeOID == 0 {
			break
		}
		if o.received == nil {
			r.changed = append(r.changed, o)
		}
		o.received = o.fields
		_, err = r.reconcileObject(ctx, o, true)
	}
	return err
}

// retryColumn returns the result of suspendColumnUsers.
func (r *reconciler) retryColumn(ctx context.Context, column *object) (retypedViews []uint32, _ error) {
	relation, err := r.findCreated(ctx, description.ClassRelation, column.parent)
	if relation == nil || relation.failure != "" || relation.Kind == description.KindView {
		return nil, err
	}
	touched := r.touchTable(relation.OID)
	failure, err := r.attempt(ctx, func() error {
		if _, err := r.resolveReference(ctx, column.Type); err != nil {
			return err
		}
		column.previous.Type.ID = pgtype.TextOID
		a, err := r.beginColumnAlteration(ctx, relation, column)
		if err != nil {
			return err
		}
		if retypedViews, err = r.suspendColumnUsers(ctx, relation, column); err == nil {
			err = a.changeType(ctx, column)
		}
		if err != nil {
			return pgclient.PrefixFailure("its type was not replicated, and now the replica needs a seed: ", err)
		}
		isText, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT atttypid = 'text'::regtype FROM pg_attribute WHERE attrelid = $1 AND attname = $2", relation.storeOID, column.Name)
		return choose[error](isText, pgclient.UnsupportedError("the column of its parent is not replicated"), err)
	})
	if column.setFailure(failure); err != nil || failure != "" || !relation.isTable() {
		return retypedViews, err
	}
	touched.hasOutdatedValues = true
	indexes, err := r.listChildren(ctx, relation.OID, description.ClassIndex)
	for _, index := range indexes {
		index.setFailure("")
	}
	return retypedViews, err
}

// retryRefusedIndexes leaves each index to reconcileTables whose functions have become pure.
func (r *reconciler) retryRefusedIndexes(ctx context.Context) error {
	if !slices.ContainsFunc(r.changed, func(o *object) bool {
		return o.Class == description.ClassFunction && o.previous != nil && o.hasNewBody()
	}) {
		return nil
	}
	indexes, err := r.load(ctx, "class = 'index' AND error <> '' AND error LIKE $1", describeUserFunction("%").Error())
	for _, index := range indexes {
		table, findError := r.findCreated(ctx, description.ClassRelation, index.parent)
		if err = cmp.Or(err, findError); table != nil && err == nil {
			err = r.retryIndex(ctx, table, index)
		}
	}
	return err
}

func (r *reconciler) retryIndex(ctx context.Context, table, index *object) error {
	name, err := r.getRelationName(ctx, table.storeOID)
	if err != nil {
		return err
	}
	failure, err := r.attempt(ctx, func() error {
		return r.runWithResolution(ctx, listUnnamedOperators(index.Bindings, index.Expressions), func() error {
			return r.checkResolvedExpressions(ctx, r.resolution, index.Expressions, name, pureFunctions)
		})
	})
	if failure == "" && err == nil {
		index.setFailure("")
		r.touchTable(table.OID)
	}
	return err
}
