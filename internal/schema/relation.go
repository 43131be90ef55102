package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// isTable reports whether the store represents the relation as a table. Materialized views and
// foreign tables are tables that refuse reads.
func (o *object) isTable() bool {
	return o.Kind == kindPartitioned || o.isLeaf()
}

func (o *object) isLeaf() bool {
	return o.Kind == kindTable || o.Kind == kindMaterializedView || o.Kind == kindForeignTable
}

// createRelation creates the relation. With isFinal, a column that the store cannot represent
// gets a placeholder.
func (r *reconciler) createRelation(ctx context.Context, o *object, isFinal bool) error {
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	switch o.Kind {
	case kindView:
		return r.replaceView(ctx, o, name)
	case kindSequence:
		return r.exec(ctx, "CREATE SEQUENCE %s %s", name, o.Parameters)
	}
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	if err != nil {
		return err
	}
	clauses, sampleRow, err := r.formatColumns(ctx, o, columns, isFinal)
	if err != nil {
		return err
	}
	switch o.Kind {
	case kindComposite:
		return r.exec(ctx, "CREATE TYPE %s AS (%s)", name, strings.Join(clauses, ", "))
	case kindPartitioned:
		if o.HashesOIDs {
			return unsupportedError("it is hash-partitioned by an enum, whose hash values differ between servers")
		}
		if err := r.checkExpressions(ctx, o.Expressions, sampleRow); err != nil {
			return prefixFailure("its partition key: ", err)
		}
		return r.exec(ctx, "CREATE TABLE %s (%s) PARTITION BY %s", name, strings.Join(clauses, ", "), o.PartitionKey)
	}
	return r.exec(ctx, "CREATE TABLE %s (%s)", name, strings.Join(clauses, ", "))
}

func prefixFailure(prefix string, err error) error {
	if failure := describeFailure(err); failure != "" {
		return unsupportedError(prefix + failure)
	}
	return err
}

// createPlaceholderRelation creates a relation with o's name and columns that raises o.failure.
func (r *reconciler) createPlaceholderRelation(ctx context.Context, o *object) error {
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	if o.Kind == kindView {
		err = r.replaceViewByPlaceholder(ctx, o, name)
	} else if o.isTable() {
		err = r.createPlaceholderTable(ctx, o, name)
	} else {
		return unsupportedError(o.failure)
	}
	if err != nil {
		return err
	}
	return r.finishCreation(ctx, o)
}

func (r *reconciler) createPlaceholderTable(ctx context.Context, o *object, name string) error {
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	if err != nil {
		return err
	}
	clauses := make([]string, len(columns))
	for index, column := range columns {
		columnType, err := r.formatColumnType(ctx, column, true)
		if err != nil {
			return err
		}
		clauses[index] = quoteIdentifier(column.Name) + " " + columnType
	}
	return r.exec(ctx, "CREATE TABLE %s (%s)", name, strings.Join(clauses, ", "))
}

// finishRelation sets the properties of a new relation that its CREATE statement leaves out.
func (r *reconciler) finishRelation(ctx context.Context, o *object) error {
	r.touchTable(o.OID)
	if !o.isTable() {
		return nil
	}
	if err := r.setNotNull(ctx, o); err != nil {
		return err
	}
	return r.setRowSecurity(ctx, o, &definition{})
}

func (r *reconciler) alterRelation(ctx context.Context, o *object) error {
	r.touchTable(o.OID)
	if o.Kind == kindSequence {
		if o.Parameters == o.previous.Parameters {
			return nil
		}
		return r.execOn(ctx, "ALTER", o, o.Parameters+" RESTART")
	}
	if isMember, err := r.isExtensionMember(ctx, o); err != nil || isMember && !o.isTable() {
		return err
	}
	if err := r.alterColumns(ctx, o); err != nil {
		return err
	}
	if o.Kind == kindView {
		return r.alterView(ctx, o)
	}
	return r.setRowSecurity(ctx, o, o.previous)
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

func (r *reconciler) setRowSecurity(ctx context.Context, o *object, previous *definition) error {
	if o.RowSecurity == previous.RowSecurity && o.ForceRowSecurity == previous.ForceRowSecurity {
		return nil
	}
	if err := r.excludeReaders(ctx, o); err != nil {
		return err
	}
	return r.execOn(ctx, "ALTER", o, choose(o.RowSecurity, "ENABLE", "DISABLE")+" ROW LEVEL SECURITY, "+
		choose(o.ForceRowSecurity, "FORCE", "NO FORCE")+" ROW LEVEL SECURITY")
}

func choose[T any](condition bool, ifTrue, ifFalse T) T {
	if condition {
		return ifTrue
	}
	return ifFalse
}

func formatViewOptions(options []string) string {
	clauses := make([]string, len(options))
	for index, option := range options {
		name, value, _ := strings.Cut(option, "=")
		clauses[index] = quoteIdentifier(name) + " = " + quoteLiteral(value)
	}
	return strings.Join(clauses, ", ")
}

func (r *reconciler) replaceView(ctx context.Context, o *object, name string) error {
	if o.Query == "" {
		return unsupportedError("it was dropped while it was being described")
	}
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	if err != nil {
		return err
	}
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = quoteIdentifier(column.Name)
		column.setFailure("")
	}
	target := name
	if len(names) > 0 {
		target += " (" + strings.Join(names, ", ") + ")"
	}
	if len(o.Options) > 0 {
		target += " WITH (" + formatViewOptions(o.Options) + ")"
	}
	if err := r.exec(ctx, "CREATE OR REPLACE VIEW %s AS %s", target, o.Query); err != nil {
		return err
	}
	return r.checkCalls(ctx, o, "pg_rewrite", "SELECT oid FROM pg_rewrite WHERE ev_class = $1::text::regclass", name)
}

func (r *reconciler) replaceViewByPlaceholder(ctx context.Context, o *object, name string) error {
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	if err != nil {
		return err
	}
	targets := make([]string, len(columns))
	for index, column := range columns {
		columnType, err := r.formatColumnType(ctx, column, true)
		if err != nil {
			return err
		}
		targets[index] = "NULL::" + columnType + " AS " + quoteIdentifier(column.Name)
	}
	return r.exec(ctx, "CREATE OR REPLACE VIEW %s AS SELECT %s WHERE slipstream.refuse(%s)",
		name, strings.Join(targets, ", "), quoteLiteral(fmt.Sprintf("view %s is not replicated: %s", name, o.failure)))
}

func (r *reconciler) alterView(ctx context.Context, o *object) error {
	// The same text can name other objects after a rename, so the text is not compared.
	hasQuery := o.received["query"] != nil
	if !hasQuery && (o.failure != "" || slices.Equal(o.Options, o.previous.Options)) {
		return nil
	}
	if err := r.excludeReaders(ctx, o); err != nil {
		return err
	}
	name, err := r.getRelationName(ctx, o.storeOID)
	if err != nil {
		return err
	}
	if !hasQuery {
		action := "RESET (check_option, security_barrier, security_invoker)"
		if len(o.Options) > 0 {
			action += ", SET (" + formatViewOptions(o.Options) + ")"
		}
		return r.exec(ctx, "ALTER VIEW %s %s", name, action)
	}
	failure, err := r.attempt(ctx, func() error { return r.replaceView(ctx, o, name) })
	if o.setFailure(failure); failure == "" {
		return err
	}
	return r.replaceViewByPlaceholder(ctx, o, name)
}

// createLink attaches a partition, or adds an inheritance parent. If it fails, the parent refuses reads.
func (r *reconciler) createLink(ctx context.Context, link *object) error {
	r.touchTable(link.parent)
	r.isSelectionStale = true
	parent, parentError := r.findCreated(ctx, classRelation, link.parent)
	child, childError := r.findCreated(ctx, classRelation, link.OID)
	if parent == nil || child == nil {
		return cmp.Or[error](parentError, childError, unsupportedError("the child table is missing"))
	}
	if isLinked, err := r.isLinked(ctx, parent, child); err != nil || isLinked {
		return err
	}
	if err := r.prepareChange(ctx, child); err != nil {
		return err
	}
	// Attaching locks and scans the default partition.
	defaults, err := r.load(ctx, `class = 'relation' AND oid IN (SELECT oid FROM slipstream.object
		WHERE parent = $1 AND class = 'link' AND definition ->> 'bound' = 'DEFAULT')`, parent.OID)
	for _, partition := range defaults {
		err = cmp.Or(err, r.prepareChange(ctx, partition))
	}
	if err != nil {
		return err
	}
	childName, err := r.getRelationName(ctx, child.storeOID)
	if err != nil {
		return err
	}
	if link.Bound != "" {
		return r.execOn(ctx, "ALTER", parent, "ATTACH PARTITION "+childName+" "+link.Bound)
	}
	parentName, err := r.getRelationName(ctx, parent.storeOID)
	if err != nil {
		return err
	}
	// A child can have dropped NOT NULL after it began to inherit.
	return r.exec(ctx, `UPDATE pg_attribute SET attnotnull = false WHERE attrelid = %d AND attnotnull AND attnum > 0
			AND attname IN (SELECT attname FROM pg_attribute WHERE attrelid = %d AND NOT attnotnull);
		ALTER TABLE %s INHERIT %s`, parent.storeOID, child.storeOID, childName, parentName)
}

func (r *reconciler) isLinked(ctx context.Context, parent, child *object) (bool, error) {
	return queryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = $1 AND inhparent = $2)",
		child.storeOID, parent.storeOID)
}

func (r *reconciler) dropLink(ctx context.Context, parent, link *object) error {
	r.isSelectionStale = true
	child, err := r.findCreated(ctx, classRelation, link.OID)
	if child == nil {
		return err
	}
	if isLinked, err := r.isLinked(ctx, parent, child); err != nil || !isLinked {
		return err
	}
	if err := cmp.Or(r.excludeReaders(ctx, parent), r.excludeReaders(ctx, child)); err != nil {
		return err
	}
	altered, named, action := child, parent, "NO INHERIT "
	if link.Bound != "" {
		altered, named, action = parent, child, "DETACH PARTITION "
	}
	name, err := r.getRelationName(ctx, named.storeOID)
	if err != nil {
		return err
	}
	return r.execOn(ctx, "ALTER", altered, action+name)
}

func (r *reconciler) setComment(ctx context.Context, comment *object) error {
	relation, err := r.findCreated(ctx, classRelation, comment.OID)
	if relation == nil {
		return err
	}
	if comment.Sub == 0 {
		return r.execOn(ctx, "COMMENT ON", relation, "IS "+quoteLiteral(comment.Text))
	}
	column, err := r.find(ctx, objectKey{classColumn, comment.OID, comment.Sub})
	if column == nil {
		return err
	}
	name, err := r.getRelationName(ctx, relation.storeOID)
	if err != nil {
		return err
	}
	return r.exec(ctx, "COMMENT ON COLUMN %s.%s IS %s", name, quoteIdentifier(column.Name), quoteLiteral(comment.Text))
}
