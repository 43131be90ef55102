package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// These value indexes mark the parameters that carry no column: rowset.Row.Count, the row's index
// in its operation, and its address.
const (
	countValueIndex = -1 - iota
	rowIndexValueIndex
	addressValueIndex
)

var (
	bigintColumn  = column{Type: pgtype.Int8OID, ElementType: pgtype.Int8OID, ArrayType: pgtype.Int8ArrayOID}
	addressColumn = column{Type: pgtype.TIDOID, ElementType: pgtype.TIDOID, ArrayType: pgtype.TIDArrayOID}
)

// lookupMethod says how a statement finds its rows. byKeyReturningAddress and byAddress return each row's index and new address.
type lookupMethod uint8

const (
	byKey lookupMethod = iota
	// byKeyScan reads all keys in one index scan. An update joins the rows to their new values by hash.
	byKeyScan
	byKeyReturningAddress
	byAddress
	// prefetchByKey only reads the rows.
	prefetchByKey
)

// rowStatement takes one array per column, so one plan serves any number of rows.
type rowStatement struct {
	statement
	parameters []arrayParameter
}

type arrayParameter struct {
	// valueIndex counts a row's key columns first and then, unless the row has only a key, its columns.
	valueIndex  int
	elementType uint32
}

type statementKey struct {
	kind      rowset.Kind
	unchanged string
	lookup    lookupMethod
	// allowsLaterArrayKeys is set if the server always makes ANY an index condition, also after the index's first column.
	allowsLaterArrayKeys bool
}

func (d *tableDefinition) findStatement(key statementKey) *rowStatement {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.statements[key] == nil {
		if len(d.statements) >= maxPreparedStatements {
			clear(d.statements)
		}
		d.statements[key] = d.buildStatement(key)
	}
	return d.statements[key]
}

// addColumn adds a parameter for a column and returns the expression for one of its values.
func (r *rowStatement) addColumn(source column, valueIndex int) string {
	r.parameters = append(r.parameters, arrayParameter{valueIndex, source.ElementType})
	r.parameterTypes = append(r.parameterTypes, source.ArrayType)
	value := fmt.Sprintf("source.value_%d", len(r.parameters))
	if source.ElementType != source.Type {
		value += "::" + source.TypeName
	}
	return value
}

// formatSource returns the parameters as rows. In a select list, unnest does not materialize them.
func (r *rowStatement) formatSource() string {
	arrays := make([]string, len(r.parameters))
	for index := range arrays {
		arrays[index] = fmt.Sprintf("unnest($%d) AS value_%[1]d", index+1)
	}
	return "(SELECT " + strings.Join(arrays, ", ") + ") AS source"
}

func (d *tableDefinition) buildStatement(key statementKey) *rowStatement {
	built, kind := &rowStatement{}, key.kind
	built.table = d.id
	switch {
	case key.lookup == prefetchByKey:
		condition := d.addKeyCondition(built, key)
		built.description = "prefetch from " + d.name
		built.sql = fmt.Sprintf("SELECT count(*) FROM ONLY %s AS target, %s WHERE %s", d.name, built.formatSource(), condition)
	case kind == rowset.Insert:
		// The rows of a keyless table have no key columns before their columns.
		values := d.addAllColumns(built, len(d.key))
		built.description = "INSERT into " + d.name
		built.sql = fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s",
			d.name, strings.Join(d.listColumnNames(""), ", "), strings.Join(values, ", "), built.formatSource())
	case kind == rowset.Delete && len(d.key) == 0:
		d.buildKeylessDelete(built)
	case kind == rowset.Delete && key.lookup == byKeyScan:
		built.addColumn(d.columns[d.key[0]], 0)
		built.description = "DELETE from " + d.name
		built.sql = fmt.Sprintf("DELETE FROM ONLY %s WHERE %s = ANY ($1)", d.name, d.columns[d.key[0]].QuotedName)
	case kind == rowset.Delete:
		condition := d.addKeyCondition(built, key)
		built.description = "DELETE from " + d.name
		built.sql = fmt.Sprintf("DELETE FROM ONLY %s AS target USING %s WHERE %s", d.name, built.formatSource(), condition)
	default:
		d.buildUpdate(built, key)
	}
	return built
}

func (d *tableDefinition) addAllColumns(built *rowStatement, firstValueIndex int) []string {
	values := make([]string, len(d.columns))
	for index, source := range d.columns {
		values[index] = built.addColumn(source, firstValueIndex+index)
	}
	return values
}

func (d *tableDefinition) listColumnNames(prefix string) []string {
	names := make([]string, len(d.columns))
	for index, listed := range d.columns {
		names[index] = prefix + listed.QuotedName
	}
	return names
}

// addKeyCondition writes an index lookup with ANY. For a plain equality the planner also considers reading the whole index, in
// merge order. It chooses that if the statistics show almost no live row, and the cached plan then takes quadratic time.
func (d *tableDefinition) addKeyCondition(built *rowStatement, variant statementKey) string {
	conditions := make([]string, len(d.key))
	for valueIndex, columnIndex := range d.key {
		key := d.columns[columnIndex]
		value := built.addColumn(key, valueIndex)
		if variant.lookup == byKeyScan || variant.lookup == byAddress || valueIndex > 0 && !variant.allowsLaterArrayKeys {
			value += key.KeyCollation
		} else {
			if key.IsBinary { // An array must remain a value of its domain, or it would become a further dimension.
				value = strings.TrimSuffix(value, "::"+key.TypeName)
			}
			value = "ANY (ARRAY[" + value + key.KeyCollation + "])"
		}
		conditions[valueIndex] = fmt.Sprintf("target.%s %s %s", key.QuotedName, key.KeyOperator, value)
	}
	return strings.Join(conditions, " AND ")
}

func (d *tableDefinition) buildUpdate(built *rowStatement, key statementKey) {
	condition := d.addKeyCondition(built, key)
	if key.lookup == byAddress {
		// IS TRUE keeps the planner from using the index.
		condition = fmt.Sprintf("target.ctid = %s AND (%s) IS TRUE", built.addColumn(addressColumn, addressValueIndex), condition)
	}
	if key.lookup == byKeyScan {
		condition += fmt.Sprintf(" AND target.%s = ANY ($1)", d.columns[d.key[0]].QuotedName)
	}
	results, returning := "target.ctid", "" // An index-only scan could read the whole index.
	if key.lookup == byKeyReturningAddress || key.lookup == byAddress {
		results = built.addColumn(bigintColumn, rowIndexValueIndex) + ", target.ctid"
		returning = " RETURNING " + results
	}
	var assignments []string
	for index, assigned := range d.columns {
		if (key.unchanged == "" || key.unchanged[index] == 0) && (key.kind == rowset.Move || !slices.Contains(d.key, index)) {
			assignments = append(assignments, assigned.QuotedName+" = "+built.addColumn(assigned, len(d.key)+index))
		}
	}
	built.description = "UPDATE of " + d.name
	if len(assignments) == 0 {
		// Nothing changes, but the rows must exist.
		built.sql = fmt.Sprintf("SELECT %s FROM ONLY %s AS target, %s WHERE %s", results, d.name, built.formatSource(), condition)
		return
	}
	built.sql = fmt.Sprintf("UPDATE ONLY %s AS target SET %s FROM %s WHERE %s%s", d.name, strings.Join(assignments, ", "), built.formatSource(), condition, returning)
}

// buildKeylessDelete compares binary images, because some types have no equality and others
// equate different values. Among identical rows it prefers one that no other transaction has
// deleted, and then the newest, which is the transaction's own if it has one.
func (d *tableDefinition) buildKeylessDelete(built *rowStatement) {
	values := d.addAllColumns(built, 0)
	count := built.addColumn(bigintColumn, countValueIndex)
	columns := d.listColumnNames("candidate.")
	condition, order := formatImageEquality(d.normalizeValues(columns), d.normalizeValues(values)), "candidate.xmax = '0' DESC, age(candidate.xmin)"
	if exact := formatImageEquality(columns, values); exact != condition {
		order = exact + " DESC, " + order
	}
	if hash := d.formatRowHash(columns); hash != "" {
		condition = fmt.Sprintf("%s = %s AND %s", hash, d.formatRowHash(values), condition)
	}
	built.description = "DELETE from " + d.name
	built.sql = fmt.Sprintf(`
		DELETE FROM ONLY %s WHERE ctid = ANY (ARRAY(
			SELECT chosen.ctid FROM %s, LATERAL (
				SELECT candidate.ctid FROM ONLY %[1]s AS candidate WHERE %[3]s
				ORDER BY %s LIMIT %s) AS chosen))`,
		d.name, built.formatSource(), condition, order, count)
}

func formatImageEquality(left, right []string) string {
	return fmt.Sprintf("record_image_eq(ROW(%s), ROW(%s))", strings.Join(left, ", "), strings.Join(right, ", "))
}

// normalizeValues converts those of the expressions, one per column, whose images can differ for one value of the primary.
// The output function of xml drops a declaration as pgoutput does. A stored composite lacks the attributes that were added since.
func (d *tableDefinition) normalizeValues(expressions []string) []string {
	normalized := slices.Clone(expressions)
	for index, listed := range d.columns {
		if listed.BaseType == pgtype.XMLOID || listed.BaseType == pgtype.XMLArrayOID {
			normalized[index] = "ROW(" + expressions[index] + ")::text"
		} else if listed.BaseType >= change.FirstUserOID && listed.IsBinary {
			normalized[index] = "record_send(ROW(" + expressions[index] + "))"
		}
	}
	return normalized
}

// formatRowHash returns the expression that a keyless table is indexed by, over one expression
// per column, or "" if no column is hashable.
func (d *tableDefinition) formatRowHash(expressions []string) string {
	var hashed []string
	for _, index := range d.hashedColumns {
		hashed = append(hashed, expressions[index])
	}
	if len(hashed) == 0 {
		return ""
	}
	return "hash_record_extended(ROW(" + strings.Join(hashed, ", ") + "), 0)"
}
