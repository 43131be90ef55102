package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/store/rawarray"
	"slipstream/internal/storedvalue"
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
	// byKeyRange is for addKeyRangeUpdates.
	byKeyRange
	byKeyReturningAddress
	byAddress
	// prefetchByKey only reads the rows.
	prefetchByKey
	// listDuplicates returns the index and address of up to rowset.Row.Count unlocked rows of a keyless table.
	listDuplicates
	// listComparedInputs returns tablestate.RowCheck.FormatInputs for each row.
	listComparedInputs
	// listOtherGenerated is the statement of buildGeneratedComparison.
	listOtherGenerated
	// hashKeptGenerated is the statement of buildKeptValueHash.
	hashKeptGenerated
	// recomputeGenerated is the statement of buildRecomputation.
	recomputeGenerated
)

func (m lookupMethod) writesRows() bool { return m <= byAddress }

// rawTypes selects the parameters that are raw arrays. Each costs the server about 10 µs for each execution.
type rawTypes uint8

const (
	noRawTypes rawTypes = iota
	rawDocuments
	allRawTypes
)

func (t rawTypes) hasType(elementType uint32) bool {
	return (t == allRawTypes || t == rawDocuments && elementType == pgtype.JSONBOID) && rawarray.IsRaw(elementType)
}

// rowStatement takes one array per column, so one plan serves any number of rows.
type rowStatement struct {
	statement
	parameters []arrayParameter
	// needsIndexOrder is set if the statement has to be planned under indexOrderPlannerStatement.
	needsIndexOrder bool
	// subscript is set for byKeyRange. It selects a row's element of an array.
	subscript string
	rawTypes  rawTypes
}

type arrayParameter struct {
	// valueIndex counts a row's key columns first and then, unless the row has only a key, its columns.
	valueIndex  int
	elementType uint32
	// array is the expression for the parameter.
	array string
}

type statementKey struct {
	kind      rowset.Kind
	unchanged string
	lookup    lookupMethod
	// allowsLaterArrayKeys is set if the server always makes ANY an index condition, also after the index's first column.
	allowsLaterArrayKeys bool
	// isKeyAmbiguous is set for a table of AmbiguousKeys.
	isKeyAmbiguous bool
	rawTypes       rawTypes
	// keepsCompressedValues is set for an update that uses formatKeptValue.
	keepsCompressedValues bool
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
	array, parameterType := fmt.Sprint("$", len(r.parameters)+1), source.ArrayType
	if r.rawTypes.hasType(source.ElementType) {
		array, parameterType = fmt.Sprintf("slipstream.view_array(%s, -1, false, '{}'::%s[])", array, rawarray.GetTypeName(source.ElementType)), pgtype.ByteaOID
	}
	r.parameters, r.parameterTypes = append(r.parameters, arrayParameter{valueIndex, source.ElementType, array}), append(r.parameterTypes, parameterType)
	value := fmt.Sprintf("source.value_%d%s", len(r.parameters), r.subscript)
	if source.IsStored {
		value = storedvalue.FormatParse(value, "SELECT NULL::"+source.TypeName+" LIMIT 0", source.Length)
	}
	if source.ElementType != source.Type {
		value += "::" + source.TypeName
	}
	return value
}

// formatSource returns the parameters as rows. In a select list, unnest does not materialize them.
func (r *rowStatement) formatSource() string {
	if r.subscript != "" {
		return r.formatRangeSource()
	}
	arrays := make([]string, len(r.parameters))
	for index, parameter := range r.parameters {
		arrays[index] = fmt.Sprintf("unnest(%s) AS value_%d", parameter.array, index+1)
	}
	return "(SELECT " + strings.Join(arrays, ", ") + ") AS source"
}

func (d *tableDefinition) buildStatement(key statementKey) *rowStatement {
	built, kind := &rowStatement{rawTypes: key.rawTypes}, key.kind
	built.table = d.id
	switch {
	case key.lookup == prefetchByKey:
		d.buildPrefetch(built, key)
	case key.lookup == listComparedInputs:
		d.buildInputStatement(built, key)
	case key.lookup == listOtherGenerated:
		d.buildGeneratedComparison(built, key)
	case key.lookup == hashKeptGenerated:
		d.buildKeptValueHash(built, key)
	case key.lookup == recomputeGenerated:
		d.buildRecomputation(built, key)
	case kind == rowset.Insert:
		values := d.addAssignedColumns(built)
		built.description = "INSERT into " + d.name
		built.sql = fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s",
			d.name, strings.Join(d.listColumnNames(""), ", "), strings.Join(values, ", "), built.formatSource())
	case kind == rowset.Delete && (key.lookup == listDuplicates || key.lookup == byAddress):
		d.buildDuplicateStatement(built, key.lookup)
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

func (d *tableDefinition) listColumnNames(prefix string) []string {
	names := make([]string, len(d.columns))
	for index, listed := range d.columns {
		names[index] = prefix + listed.QuotedName
	}
	return names
}

func (d *tableDefinition) buildUpdate(built *rowStatement, key statementKey) {
	condition := d.addKeyCondition(built, key)
	if key.lookup == byAddress {
		// IS TRUE keeps the planner from using the index.
		condition = fmt.Sprintf("target.ctid = %s AND (%s) IS TRUE", built.addColumn(addressColumn, addressValueIndex), condition)
	}
	if key.lookup == byKeyScan {
		condition += fmt.Sprintf(" AND target.%s = ANY (%s)", d.columns[d.key[0]].QuotedName, built.parameters[0].array)
	}
	results, returning := "target.ctid", "" // An index-only scan could read the whole index.
	if key.lookup == byKeyReturningAddress || key.lookup == byAddress {
		results = built.addColumn(bigintColumn, rowIndexValueIndex) + ", target.ctid"
		returning = " RETURNING " + results
	}
	var assignments []string
	newValues := make([]string, len(d.columns))
	for index, assigned := range d.columns {
		if (key.unchanged == "" || key.unchanged[index] == 0) && (key.kind == rowset.Move || !slices.Contains(d.key, index)) {
			newValues[index] = d.addAssignedColumn(built, index, len(d.key)+index)
			if key.keepsCompressedValues {
				newValues[index] = d.formatKeptValue(assigned, newValues[index])
			}
			assignments = append(assignments, assigned.QuotedName+" = "+newValues[index])
		}
	}
	built.description = "UPDATE of " + d.name
	if d.assignsIdentity(newValues) {
		built.sql = d.formatIdentityUpdate(built, newValues, condition, results)
		return
	}
	if len(assignments) == 0 {
		// Nothing changes, but the rows must exist.
		built.sql = fmt.Sprintf("SELECT %s FROM ONLY %s AS target, %s WHERE %s", results, d.name, built.formatSource(), condition)
		return
	}
	built.sql = fmt.Sprintf("UPDATE ONLY %s AS target SET %s FROM %s WHERE %s%s", d.name, strings.Join(assignments, ", "), built.formatSource(), condition, returning)
}
