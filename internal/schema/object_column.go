package schema

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
	"slipstream/internal/storedvalue"
)

func findColumnFailure(columns []*object) string {
	for _, column := range columns {
		if column.failure != "" {
			return fmt.Sprintf("column %s: %s", sqltext.QuoteIdentifier(column.Name), column.failure)
		}
	}
	return ""
}

// runColumnAction runs action. With isTolerant, it records a failure on the column instead of returning it.
func (r *reconciler) runColumnAction(ctx context.Context, column *object, isTolerant bool, action func() error) (isOK bool, err error) {
	if !isTolerant {
		err = action()
		return err == nil, err
	}
	failure, err := r.attempt(ctx, action)
	if failure != "" {
		column.setFailure(failure)
	}
	return failure == "" && err == nil, err
}

// formatColumnType returns the column's type. With isTolerant, it is text if the store lacks the type.
func (r *reconciler) formatColumnType(ctx context.Context, column *object, isTolerant bool) (string, error) {
	column.setFailure("")
	// Every version has the types and collations with a fixed OID.
	isTolerant = isTolerant && max(column.Type.ID, column.Collation.ID) >= firstUnstableOID
	var columnType string
	isOK, err := r.runColumnAction(ctx, column, isTolerant, func() (err error) {
		if columnType, err = r.formatType(ctx, &column.ColumnDefinition); err != nil || !isTolerant {
			return err
		}
		if id := column.Collation.ID; id >= firstUnstableOID && id < firstUserOID { // Only a comparison fails under the placeholder of a locale.
			if err := r.exec(ctx, "SELECT text 'a' COLLATE %s < 'b'", column.Collation.SQL); err != nil {
				return err
			}
		}
		return r.exec(ctx, "SELECT NULL::%s LIMIT 0", columnType) // A domain can reject NULL.
	})
	return choose(isOK, columnType, "text"), err
}

// formatGeneration returns the column's GENERATED clause, or "" if it has none or cannot have it.
func (r *reconciler) formatGeneration(ctx context.Context, table, column *object, fromClause string, isTolerant bool) (string, error) {
	if column.Generated == "" || column.failure != "" || table.Kind == description.KindForeignTable {
		return "", nil
	}
	isOK, err := r.runColumnAction(ctx, column, isTolerant, func() error {
		// The expression's text leaves out its cast to the column's type.
		columnType, err := r.resolveReference(ctx, column.Type)
		if err != nil {
			return err
		}
		if err = r.checkExpressions(ctx, "("+column.Default+")::"+columnType, fromClause); err == nil {
			err = r.checkJSONConstructors(ctx, column, columnType, fromClause)
		}
		return pgclient.PrefixFailure("its generation expression: ", err)
	})
	return choose(isOK, " GENERATED ALWAYS AS ("+column.Default+") "+choose(column.Generated == "s", "STORED", "VIRTUAL"), ""), err
}

// checkJSONConstructors fails unless the store accepts the column's generation expression as immutable. A constructor such as
// JSON_ARRAY calls its arguments' casts to json without a recorded dependency, and no cast of a user is immutable on the store.
func (r *reconciler) checkJSONConstructors(ctx context.Context, column *object, columnType, fromClause string) error {
	if !strings.Contains(column.Default, "JSON_") {
		return nil
	}
	return r.execDeparsed(ctx, `CREATE TABLE %[1]s AS SELECT * FROM %[2]s WITH NO DATA;
		ALTER TABLE %[1]s ADD slipstream_probe %[3]s GENERATED ALWAYS AS (%[4]s) STORED; DROP TABLE %[1]s`,
		fmt.Sprint("slipstream.generation_probe_", column.OID), fromClause, columnType, column.Default)
}

// formatColumns returns the column clauses of CREATE TABLE, and a FROM clause with the same columns.
func (r *reconciler) formatColumns(ctx context.Context, table *object, columns []*object, isTolerant bool) (clauses []string, sampleRow string, err error) {
	var targets []string
	for _, column := range columns {
		columnType, err := r.formatColumnType(ctx, column, isTolerant)
		if err != nil {
			return nil, "", err
		}
		clauses = append(clauses, sqltext.QuoteIdentifier(column.Name)+" "+columnType)
		targets = append(targets, "NULL::"+columnType+" AS "+sqltext.QuoteIdentifier(column.Name))
	}
	sampleRow = "(SELECT " + strings.Join(targets, ", ") + ") AS " + sqltext.QuoteIdentifier(table.Name)
	for index, column := range columns {
		// The sample row lacks tableoid, so an expression that uses it is refused: the OID differs here.
		generation, err := r.formatGeneration(ctx, table, column, sampleRow, isTolerant)
		if err != nil {
			return nil, "", err
		}
		clauses[index] += generation
	}
	return clauses, sampleRow, nil
}

// storeColumn is a column as the store has it.
type storeColumn struct {
	IsInherited, IsGenerated bool
}

// columnAlteration alters the columns of one relation. The store recurses most changes to
// children, so each step first checks what is left to do.
type columnAlteration struct {
	*reconciler
	relation *object
	// prefix starts an ALTER statement, and noun is COLUMN or ATTRIBUTE.
	name, prefix, noun string
	existing           map[string]storeColumn
}

func (r *reconciler) beginColumnAlteration(ctx context.Context, relation *object, altered ...*object) (*columnAlteration, error) {
	if err := r.prepareColumnChanges(ctx, relation, altered); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.clearDisplayedFlags(ctx, relation.storeOID), r.detachTypedTables(ctx, relation)); err != nil {
		return nil, err
	}
	a := &columnAlteration{reconciler: r, relation: relation, existing: map[string]storeColumn{}}
	var names []string
	var isInherited, isGenerated []bool
	if err := r.conn.QueryRow(ctx, `SELECT $1::oid::regclass::text, array_agg(attname::text), array_agg(attinhcount > 0), array_agg(attgenerated <> '')
		FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped`, relation.storeOID).Scan(&a.name, &names, &isInherited, &isGenerated); err != nil {
		return nil, err
	}
	for index, name := range names {
		a.existing[name] = storeColumn{isInherited[index], isGenerated[index]}
	}
	if relation.Kind == description.KindComposite {
		a.prefix, a.noun = "ALTER TYPE "+a.name, "ATTRIBUTE"
		return a, r.restartCopies(ctx)
	}
	if a.prefix, a.noun = "ALTER TABLE "+a.name, "COLUMN"; r.batch.hasUnusedRowType[relation.storeOID] {
		return a, nil
	}
	return a, r.restartRowTypeCopies(ctx, relation)
}

// formatFromClause returns a FROM clause with the relation's columns, and no system columns.
func (a *columnAlteration) formatFromClause() string {
	return "(SELECT * FROM " + a.name + ") AS " + sqltext.QuoteIdentifier(a.relation.Name)
}

func (c *object) isColumnAltered() bool {
	return c.previous == nil || c.Name != c.previous.Name || !c.HasSameType(&c.previous.ColumnDefinition) ||
		c.NotNull != c.previous.NotNull || c.Generated != c.previous.Generated || c.DefaultOID != c.previous.DefaultOID ||
		c.Compression != c.previous.Compression || c.DefaultVersion != c.previous.DefaultVersion && c.previous.DefaultVersion != ""
}

func (c *object) isOrWasNotNull() bool { return c.NotNull || c.previous != nil && c.previous.NotNull }

func (r *reconciler) alterColumns(ctx context.Context, relation *object) error {
	columns, err := r.listChildren(ctx, relation.OID, description.ClassColumn)
	if columns = slices.DeleteFunc(columns, func(c *object) bool { return !c.isColumnAltered() }); len(columns) == 0 {
		return err
	}
	a, err := r.beginColumnAlteration(ctx, relation, columns...)
	if err != nil {
		return err
	}
	foreignUsers, err := r.findForeignUsers(ctx, relation)
	if err = cmp.Or(err, r.setTypeDependencies(ctx, foreignUsers, false)); err != nil {
		return err
	}
	// Generated columns follow the changes of the columns that they read.
	for _, step := range []func(context.Context, *object) error{a.rename, a.dropExpression, a.changeType, a.add, a.changeExpression} {
		for _, column := range columns {
			if err := step(ctx, column); err != nil {
				return fmt.Errorf("column %q: %w", column.Name, err)
			}
		}
		if relation.Kind == description.KindView { // CREATE OR REPLACE VIEW does the other steps.
			break
		}
	}
	if err := r.setTypeDependencies(ctx, foreignUsers, true); err != nil || !relation.isTable() {
		return err
	}
	if err := r.setColumnCompression(ctx, relation); err != nil || !slices.ContainsFunc(columns, (*object).isOrWasNotNull) {
		return err
	}
	return r.setNotNull(ctx, relation)
}

// findForeignUsers returns the store's OIDs of the tables that stand for foreign tables and contain the row type of relation.
func (r *reconciler) findForeignUsers(ctx context.Context, relation *object) ([]uint32, error) {
	if r.batch.hasUnusedRowType[relation.storeOID] {
		return nil, nil
	}
	users, err := r.findTypeUsers(ctx, description.ClassRelation, relation.OID)
	if len(users.relations) < 2 {
		return nil, err
	}
	return pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "SELECT store_oid FROM slipstream.object WHERE class = 'relation' AND oid = ANY ($1) AND oid <> $2 AND definition ->> 'kind' = $3",
		users.relations, relation.OID, description.KindForeignTable)
}

// setTypeDependencies hides or restores the dependencies of the tables' columns on their types. PostgreSQL
// refuses to change the type of an attribute that a table stores, and the primary's foreign tables store none.
func (s session) setTypeDependencies(ctx context.Context, tableOIDs []uint32, isVisible bool) error {
	if len(tableOIDs) == 0 {
		return nil
	}
	_, err := s.conn.Exec(ctx, `UPDATE pg_depend SET refclassid = CASE WHEN $2 THEN 'pg_type'::regclass ELSE 0 END
		WHERE classid = 'pg_class'::regclass AND objid = ANY ($1) AND objsubid > 0 AND refclassid IN (0, 'pg_type'::regclass)`, tableOIDs, isVisible)
	return err
}

func (a *columnAlteration) rename(ctx context.Context, column *object) error {
	if column.previous == nil || column.previous.Name == column.Name {
		return nil
	}
	existing, exists := a.existing[column.previous.Name]
	if !exists {
		return nil
	}
	delete(a.existing, column.previous.Name)
	a.existing[column.Name] = existing
	return a.exec(ctx, "%s RENAME %s %s TO %s", a.prefix, a.noun, sqltext.QuoteIdentifier(column.previous.Name), sqltext.QuoteIdentifier(column.Name))
}

func (a *columnAlteration) dropExpression(ctx context.Context, column *object) error {
	if column.previous == nil || column.Generated != "" || column.previous.Generated == "" {
		return nil
	}
	if !a.existing[column.Name].IsGenerated {
		if strings.HasPrefix(column.failure, "its generation expression") {
			column.setFailure("")
		}
		return nil
	}
	return a.exec(ctx, "%s ALTER COLUMN %s DROP EXPRESSION", a.prefix, sqltext.QuoteIdentifier(column.Name))
}

func (a *columnAlteration) add(ctx context.Context, column *object) error {
	if column.previous != nil {
		return nil
	}
	columnType, err := a.formatColumnType(ctx, column, true)
	if err != nil {
		return err
	}
	generation, err := a.formatGeneration(ctx, a.relation, column, a.formatFromClause(), true)
	if err != nil {
		return err
	}
	if _, exists := a.existing[column.Name]; !exists {
		if err := a.addToStore(ctx, column, columnType, generation); err != nil {
			return err
		}
	}
	if column.MissingValue == "" || column.failure != "" || a.relation.Kind != description.KindTable {
		return nil
	}
	// Existing rows get the value that the primary computed once, such as that of now(). A DEFAULT
	// clause could not set it for one partition or child alone.
	failure, err := a.attempt(ctx, func() error {
		isChanged, err := pgclient.QueryValue[bool](ctx, a.conn, `
			UPDATE pg_attribute SET atthasmissing = true, attmissingval = array_in($3::text::cstring, atttypid, atttypmod)
			WHERE attrelid = $1 AND attname = $2 RETURNING attmissingval::text NOT IN ($3, replace($3, '{-NaN}', '{NaN}'))
				AND (SELECT typoutput FROM pg_type WHERE oid = atttypid) <> 'tsqueryout'::regproc -- It omits parentheses that $3 has.
				OR (SELECT `+storedvalue.TypeCondition+` FROM pg_type t WHERE oid = atttypid) -- $3 may be rounded.
			`, a.relation.storeOID, column.Name, column.MissingValue)
		if isChanged {
			return pgclient.UnsupportedError("the input function of its type changes the value")
		}
		return err
	})
	if failure != "" {
		touched := a.touchTable(a.relation.OID)
		touched.isRewritten, touched.isAltered = true, true
	}
	return err
}

// addToStore adds a column without writing to the existing rows, unless it is generated.
func (a *columnAlteration) addToStore(ctx context.Context, column *object, columnType, generation string) error {
	name := sqltext.QuoteIdentifier(column.Name)
	var hasDefault, hasConstraint bool
	if a.relation.isTable() && generation == "" && column.failure == "" && column.Type.ID >= firstUnstableOID {
		typeName, err := a.resolveReference(ctx, column.Type)
		if err = cmp.Or(err, a.conn.QueryRow(ctx, `
			WITH RECURSIVE base AS (SELECT * FROM pg_type WHERE oid = $1::text::regtype UNION ALL SELECT t.* FROM base JOIN pg_type t ON t.oid = base.typbasetype)
			SELECT bool_or(typdefault IS NOT NULL), bool_or(typnotnull OR EXISTS (SELECT FROM pg_constraint WHERE contypid = base.oid)) FROM base`,
			typeName).Scan(&hasDefault, &hasConstraint)); err != nil {
			return err
		}
	}
	if hasConstraint {
		if err := a.emptyBeforeRewrite(ctx, a.relation, column.Name); err != nil {
			return err
		}
	}
	// The type's default would fill the existing rows.
	if err := a.execDeparsed(ctx, "%s ADD %s %s %s%s", a.prefix, a.noun, name, columnType, choose(hasDefault, " DEFAULT NULL", generation)); err != nil || !hasDefault {
		return err
	}
	return a.exec(ctx, "%s ALTER COLUMN %s DROP DEFAULT", a.prefix, name)
}

// emptyBeforeRewrite precedes the addition of a column whose domain has a constraint, which rewrites the table and the descendants that
// lack the column. The primary has done so too, and they are empty already, unless the constraint is that of a concurrent transaction.
func (r *reconciler) emptyBeforeRewrite(ctx context.Context, table *object, columnName string) error {
	isRewritten, err := pgclient.QueryValue[bool](ctx, r.conn,
		"SELECT pg_relation_size($1::oid) > 0 AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND attname = $2)", table.storeOID, columnName)
	if isRewritten {
		isRewritten, err = r.discardRows(ctx, table)
		r.touchTable(table.OID).isRewritten = isRewritten || r.touchTable(table.OID).isRewritten
	}
	if err != nil {
		return err
	}
	links, err := r.listChildren(ctx, table.OID, description.ClassInheritance)
	for _, link := range links {
		child, findError := r.findCreated(ctx, description.ClassRelation, link.OID)
		if err = cmp.Or(err, findError); child != nil && err == nil {
			err = r.emptyBeforeRewrite(ctx, child, columnName)
		}
	}
	return err
}

// discardRows empties a leaf table, and returns the earlier result of mayHaveRows. The caller then has it copied.
func (r *reconciler) discardRows(ctx context.Context, table *object) (bool, error) {
	if mayHaveRows, err := r.mayHaveRows(ctx, table); !mayHaveRows {
		return false, err
	}
	return true, cmp.Or(r.prepareChange(ctx, table), r.truncateTable(ctx, table))
}

func (a *columnAlteration) changeType(ctx context.Context, column *object) error {
	if column.previous == nil || column.HasSameType(&column.previous.ColumnDefinition) {
		return nil
	}
	existing := a.existing[column.Name]
	columnType, err := a.formatColumnType(ctx, column, true)
	if err != nil {
		return err
	}
	if column.Generated != "" && !existing.IsGenerated && column.failure == "" {
		column.setFailure("its generation expression is not replicated")
	}
	if existing.IsGenerated { // The cast to the new type can be user-defined.
		if _, err := a.formatGeneration(ctx, a.relation, column, a.formatFromClause(), true); err != nil {
			return err
		}
	}
	var mayChangeValues bool
	if column.Generated == "s" && a.relation.isLeaf() {
		if mayChangeValues, err = a.mayChangeGeneratedValues(ctx, a.relation, column); err != nil {
			return err
		}
	}
	if mayChangeValues { // The copy compares the values.
		needsCopy, err := a.discardRows(ctx, a.relation)
		if touched := a.touchTable(a.relation.OID); err != nil {
			return err
		} else if needsCopy {
			touched.hasOutdatedValues = true
		}
	}
	if existing.IsInherited {
		return nil
	}
	name := sqltext.QuoteIdentifier(column.Name)
	statement := fmt.Sprintf("%s ALTER %s %s TYPE %s", a.prefix, a.noun, name, columnType)
	if !a.relation.isTable() {
		return a.exec(ctx, "%s", statement)
	}
	var newType *string
	if column.failure == "" && column.Collation.ID == column.previous.Collation.ID {
		typeName, err := a.resolveReference(ctx, column.Type)
		if err != nil {
			return err
		}
		newType = &typeName
	}
	if err := a.dropLocalIndexes(ctx, a.relation, column.Name, newType); err != nil {
		return err
	}
	if isGenerated, err := a.dropDefaults(ctx, column.Name); err != nil {
		return err
	} else if isGenerated { // PostgreSQL accepts no USING clause.
		return a.exec(ctx, "%s", statement)
	}
	// Tables that the primary rewrote have been emptied. If rows remain, it only relabeled them.
	hasRows, err := pgclient.QueryValue[bool](ctx, a.conn, "SELECT EXISTS (SELECT FROM "+a.name+")")
	if err != nil {
		return err
	}
	if !hasRows {
		return a.exec(ctx, "%s USING NULL", statement)
	}
	return a.exec(ctx, "%s USING %s::%s", statement, name, columnType)
}

// dropDefaults drops the defaults of a column in the relation and its descendants, and reports whether any of them generates that column.
func (a *columnAlteration) dropDefaults(ctx context.Context, columnName string) (isGenerated bool, err error) {
	var statements string
	if err := a.conn.QueryRow(ctx, `
		WITH RECURSIVE descendant(oid) AS (SELECT $1::oid UNION SELECT inhrelid FROM descendant, LATERAL (SELECT * FROM pg_inherits WHERE inhparent = oid OFFSET 0) i)
		SELECT coalesce(bool_or(attgenerated <> ''), false),
			coalesce(string_agg(format('ALTER TABLE ONLY %s ALTER COLUMN %I DROP DEFAULT;', oid::regclass, attname), '') FILTER (WHERE atthasdef AND attgenerated = ''), '')
		FROM descendant, LATERAL (SELECT * FROM pg_attribute WHERE attrelid = oid AND attname = $2 OFFSET 0) a`, a.relation.storeOID, columnName).Scan(&isGenerated, &statements); err != nil || statements == "" {
		return isGenerated, err
	}
	return isGenerated, a.exec(ctx, "%s", statements)
}

// keepsExpression reports whether the store already has the expression of a stored generated column. The previous text does not prove that,
// because its names can belong to other columns or labels by now. Nor does the store's text disprove it, because parsing can change it.
// Rows then decide: the table has been emptied if the primary ran SET EXPRESSION.
func (a *columnAlteration) keepsExpression(ctx context.Context, column *object) (bool, error) {
	if column.Generated != "s" || column.Default != column.previous.Default || !reflect.DeepEqual(column.Bindings, column.previous.Bindings) {
		return false, nil
	}
	return pgclient.QueryValue[bool](ctx, a.conn, "SELECT $3 IN (SELECT slipstream.deparse_expression(adbin, adrelid) FROM "+storedExpressionsSQL+
		" WHERE adrelid = $1 AND attname = $2) OR EXISTS (SELECT FROM ONLY "+a.name+")",
		a.relation.storeOID, column.Name, column.Default)
}

// canReplaceExpression reports whether SET EXPRESSION, which exists from version 17, can have run between two descriptions of a column.
func (r *reconciler) canReplaceExpression(previous, present *description.Definition) bool {
	return present.DefaultOID != previous.DefaultOID && r.getMajorVersion() >= 17
}

// changeExpression follows SET EXPRESSION.
func (a *columnAlteration) changeExpression(ctx context.Context, column *object) error {
	isGenerated := a.existing[column.Name].IsGenerated
	if column.previous == nil || column.Generated == "" || !a.canReplaceExpression(column.previous, &column.Definition) ||
		!isGenerated && !strings.HasPrefix(column.failure, "its generation expression") {
		return nil
	}
	if isKept, err := a.keepsExpression(ctx, column); isKept || err != nil {
		return err // ALTER COLUMN TYPE has given the expression a new OID, and SET EXPRESSION would rewrite the table.
	}
	column.setFailure("")
	generation, err := a.formatGeneration(ctx, a.relation, column, a.formatFromClause(), true)
	if generation == "" {
		return err
	}
	if a.relation.Kind == description.KindPartitioned && column.Generated == "s" { // SET EXPRESSION would rebuild its indexes as live ones, and attach those of the partitions.
		if err := a.dropLocalIndexes(ctx, a.relation, column.Name, nil); err != nil {
			return err
		}
	}
	if !isGenerated { // The store has refused the previous expression. SET EXPRESSION needs one to replace.
		if err := a.exec(ctx, "ALTER TABLE ONLY %[1]s ALTER COLUMN %[2]s SET DEFAULT (NULL::%[1]s).%[2]s; UPDATE pg_attribute SET attgenerated = %[3]s WHERE attrelid = %d AND attname = %s",
			a.name, sqltext.QuoteIdentifier(column.Name), sqltext.QuoteLiteral(column.Generated), a.relation.storeOID, sqltext.QuoteLiteral(column.Name)); err != nil {
			return err
		}
	}
	return a.execDeparsed(ctx, "ALTER TABLE ONLY %s ALTER COLUMN %s SET EXPRESSION AS (%s)", a.name, sqltext.QuoteIdentifier(column.Name), column.Default)
}

func (r *reconciler) dropColumn(ctx context.Context, relation, column *object) error {
	if comment, err := r.find(ctx, description.ObjectKey{Class: description.ClassComment, OID: column.OID, Sub: column.Sub}); err != nil {
		return err
	} else if comment != nil {
		comment.isDropped = true
	}
	a, err := r.beginColumnAlteration(ctx, relation, column)
	if err != nil {
		return err
	}
	if _, exists := a.existing[column.Name]; !exists {
		return nil
	}
	// The same command can have dropped an expression that read the column, whose own column must survive the cascade.
	siblings, err := r.listChildren(ctx, relation.OID, description.ClassColumn)
	for index := 0; index < len(siblings) && err == nil; index++ {
		err = a.dropExpression(ctx, siblings[index])
	}
	if err != nil {
		return err
	}
	if relation.Kind == description.KindTable { // Each inheritance child that loses the column has its own entry.
		a.prefix = "ALTER TABLE ONLY " + a.name
	}
	return r.exec(ctx, "%s DROP %s %s CASCADE", a.prefix, a.noun, sqltext.QuoteIdentifier(column.Name))
}

// setNotNull writes the flags directly: SET NOT NULL would scan the table and recurse to children.
func (r *reconciler) setNotNull(ctx context.Context, table *object) error {
	columns, err := r.listChildren(ctx, table.OID, description.ClassColumn)
	if err != nil {
		return err
	}
	names := []string{}
	for _, column := range columns {
		if column.NotNull && column.Generated != "v" {
			names = append(names, column.Name)
		}
	}
	_, err = r.conn.Exec(ctx, `UPDATE pg_attribute SET attnotnull = NOT attnotnull
		WHERE attrelid = $1 AND attnum > 0 AND attnotnull <> (attname::text = ANY ($2::text[]))`, table.storeOID, names)
	return err
}

// reconcileDefaults sets defaults, for display: apply supplies every column. A default that the
// store cannot parse, or that calls user-defined code, is left to updateDisplay.
func (r *reconciler) reconcileDefaults(ctx context.Context, table *object, name string, columns []*object) error {
	for _, column := range columns {
		if column.Generated != "" || column.failure != "" || column.received["default"] == nil || !column.isColumnAltered() {
			continue
		}
		prefix := fmt.Sprintf("ALTER TABLE ONLY %s ALTER COLUMN %s", name, sqltext.QuoteIdentifier(column.Name))
		if column.previous != nil && column.previous.Default != "" {
			if _, err := r.tryExec(ctx, "%s DROP DEFAULT", prefix); err != nil {
				return err
			}
		}
		if column.Default == "" {
			continue
		}
		if _, err := choose(slices.ContainsFunc(column.Bindings, isUserCode), r.attempt, r.attemptCreation)(ctx, func() error {
			return r.runWithResolution(ctx, column.Bindings, func() error {
				if err := r.execDeparsed(ctx, "%s SET DEFAULT %s", prefix, column.Default); err != nil {
					return err
				}
				return r.checkDefault(ctx, table, column)
			})
		}); err != nil {
			return err
		}
	}
	return nil
}

func isUserCode(b description.Binding) bool {
	return b.OID >= change.FirstUserOID && (b.Class == description.ClassFunction || b.Class == description.ClassOperator)
}

// checkDefault follows SET DEFAULT, which evaluates nothing.
func (r *reconciler) checkDefault(ctx context.Context, table, column *object) error {
	var number int
	var userFunction string
	if err := r.conn.QueryRow(ctx, `SELECT coalesce(max(attnum), 0), coalesce(max(slipstream.find_user_function(d.tableoid, d.oid)), '')
		FROM pg_attribute JOIN ONLY pg_attrdef d ON adrelid = attrelid AND adnum = attnum WHERE attrelid = $1 AND attname = $2`,
		table.storeOID, column.Name).Scan(&number, &userFunction); number == 0 {
		return err
	} else if userFunction != "" {
		return describeUserFunction(userFunction)
	}
	return r.checkBindings(ctx, column, "pg_class", table.storeOID, number)
}
