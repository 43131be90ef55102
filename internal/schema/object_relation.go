package schema

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// isTable reports whether the store represents the relation as a table. A foreign table is one that refuses reads.
func (o *object) isTable() bool {
	return o.Kind == description.KindPartitioned || o.isLeaf()
}

func (o *object) isLeaf() bool {
	return o.Kind == description.KindTable || o.Kind == description.KindMaterializedView || o.Kind == description.KindForeignTable
}

const errHashedEnum = pgclient.UnsupportedError("it is hash-partitioned by an enum, whose hash values differ between servers")

// hashesEnumSQL tests whether the hash partition key of table $1 can have an enum, or an array, a row or a range that contains one.
const hashesEnumSQL = `
SELECT EXISTS (SELECT FROM pg_partitioned_table, unnest(partattrs::int2[], partclass::oid[]) part(number, class_oid), slipstream.expand_types(ARRAY(
		SELECT atttypid FROM pg_attribute WHERE attrelid = partrelid AND attnum = number
		UNION SELECT unnest(slipstream.list_tree_types(partexprs::text)) WHERE number = 0)) contained
	WHERE partrelid = $1 AND partstrat = 'h' AND contained.typtype = 'e'
		AND (SELECT typtype FROM pg_opclass c JOIN pg_type t ON t.oid = opcintype WHERE c.oid = class_oid) = 'p')`

// createRelation creates the relation. With isFinal, a column that the store cannot represent
// gets a placeholder.
func (r *reconciler) createRelation(ctx context.Context, o *object, isFinal bool) error {
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	switch o.Kind {
	case description.KindView:
		return r.replaceView(ctx, o, name)
	case description.KindSequence:
		return r.exec(ctx, "CREATE SEQUENCE %s %s", name, o.Parameters)
	}
	columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
	if err != nil {
		return err
	}
	clauses, sampleRow, err := r.formatColumns(ctx, o, columns, isFinal)
	if err != nil {
		return err
	}
	clauses, dropStatement := addDroppedColumns(o, name, columns, clauses)
	switch o.Kind {
	case description.KindComposite:
		return r.exec(ctx, "CREATE TYPE %s AS (%s)%s", name, strings.Join(clauses, ", "), dropStatement)
	case description.KindPartitioned:
		if o.HashesOIDs {
			return errHashedEnum
		}
		if err := r.checkExpressions(ctx, o.Expressions, sampleRow); err != nil {
			return pgclient.PrefixFailure("its partition key: ", err)
		}
		return r.execDeparsed(ctx, "CREATE TABLE %s (%s) PARTITION BY %s%s", name, strings.Join(clauses, ", "), o.PartitionKey, dropStatement)
	}
	return r.execDeparsed(ctx, "CREATE TABLE %s (%s)%s", name, strings.Join(clauses, ", "), dropStatement)
}

// addDroppedColumns takes one clause for each of columns, and adds one for each column that the primary has dropped, so that all have the
// primary's attribute numbers. dropStatement drops those again. It is empty, or begins with a semicolon.
func addDroppedColumns(relation *object, relationName string, columns []*object, clauses []string) (allClauses []string, dropStatement string) {
	var actions []string
	padClauses := func(count int64) {
		for int64(len(allClauses)) < count {
			name := fmt.Sprintf(`"........pg.dropped.%d........"`, len(allClauses)+1) // It has this name on the primary, so no other column does.
			allClauses = append(allClauses, name+" boolean")
			actions = append(actions, choose(relation.Kind == description.KindComposite, " DROP ATTRIBUTE ", " DROP ")+name)
		}
	}
	for index, column := range columns {
		padClauses(column.Sub - 1)
		allClauses = append(allClauses, clauses[index])
	}
	padClauses(relation.MinAttributeCount)
	if len(actions) == 0 {
		return clauses, ""
	}
	return allClauses, choose(relation.Kind == description.KindComposite, "; ALTER TYPE ", "; ALTER TABLE ") + relationName + strings.Join(actions, ",")
}

// finishRelation sets the properties of a new relation that its CREATE statement leaves out.
func (r *reconciler) finishRelation(ctx context.Context, o *object) error {
	r.touchTable(o.OID)
	if !o.isTable() {
		return nil
	}
	if err := r.checkPartitionKey(ctx, o); err != nil {
		return err
	}
	if err := r.markMaterializedView(ctx, o); err != nil {
		return err
	}
	if err := r.setColumnCompression(ctx, o); err != nil {
		return err
	}
	if err := r.setNotNull(ctx, o); err != nil {
		return err
	}
	return r.setRowSecurity(ctx, o, &description.Definition{})
}

func (r *reconciler) alterRelation(ctx context.Context, o *object) error {
	r.touchTable(o.OID)
	if o.Kind == description.KindSequence {
		if o.Parameters == o.previous.Parameters {
			return nil
		}
		// A reader can rely on the present value. It is lost only if it is outside the new bounds.
		if failure, err := r.attempt(ctx, func() error { return r.execOn(ctx, "ALTER", o, o.Parameters) }); failure == "" {
			return err
		}
		return cmp.Or(r.excludeReaders(ctx, o), r.execOn(ctx, "ALTER", o, o.Parameters+" RESTART"))
	}
	if err := r.alterColumns(ctx, o); err != nil {
		return err
	}
	if o.Kind == description.KindView {
		return r.alterView(ctx, o)
	}
	if err := r.markMaterializedView(ctx, o); err != nil {
		return err
	}
	if o.wasUnchecked() && o.IsChecked {
		if err := r.checkPartitionKey(ctx, o); err != nil {
			return err
		}
	}
	return r.setRowSecurity(ctx, o, o.previous)
}

func (r *reconciler) checkPartitionKey(ctx context.Context, table *object) error {
	if table.Kind != description.KindPartitioned || table.Member {
		return nil
	}
	// A placeholder is an ordinary table.
	if hasKey, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = $1)", table.storeOID); !hasKey {
		return err
	}
	if hashesEnum, err := pgclient.QueryValue[bool](ctx, r.conn, hashesEnumSQL, table.storeOID); err != nil || hashesEnum {
		return cmp.Or[error](err, errHashedEnum)
	}
	return pgclient.PrefixFailure("its partition key: ", r.checkObjectBindings(ctx, table))
}

// dropConvertedTable drops a table that a _RETURN rule has turned into a view, which is possible
// before version 16. It fails if other objects depend on the table.
func (r *reconciler) dropConvertedTable(ctx context.Context, o *object) error {
	if err := r.excludeReaders(ctx, o); err != nil {
		return err
	}
	if err := r.execOn(ctx, "DROP", o, "RESTRICT"); err != nil {
		return err
	}
	o.setStoreOID(0)
	return r.exec(ctx, "DELETE FROM slipstream.table_state WHERE id = %d", o.OID)
}

func (r *reconciler) setRowSecurity(ctx context.Context, o *object, previous *description.Definition) error {
	if o.RowSecurity == previous.RowSecurity && o.ForceRowSecurity == previous.ForceRowSecurity {
		return nil
	}
	if err := r.excludeReaders(ctx, o); err != nil {
		return err
	}
	return r.execOn(ctx, "ALTER", o, choose(o.RowSecurity, "ENABLE", "DISABLE")+" ROW LEVEL SECURITY, "+
		choose(o.ForceRowSecurity, "FORCE", "NO FORCE")+" ROW LEVEL SECURITY")
}

func (r *reconciler) setComment(ctx context.Context, comment *object) error {
	relation, err := r.findCreatedParent(ctx, description.ClassRelation, comment.OID)
	if relation == nil {
		return err
	}
	if comment.Sub == 0 {
		return r.execOn(ctx, "COMMENT ON", relation, "IS "+sqltext.QuoteLiteral(comment.Text))
	}
	column, err := r.find(ctx, description.ObjectKey{Class: description.ClassColumn, OID: comment.OID, Sub: comment.Sub})
	if column == nil {
		return err
	}
	name, err := r.getRelationName(ctx, relation.storeOID)
	if err != nil {
		return err
	}
	return r.exec(ctx, "COMMENT ON COLUMN %s.%s IS %s", name, sqltext.QuoteIdentifier(column.Name), sqltext.QuoteLiteral(comment.Text))
}
