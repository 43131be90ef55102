package store

import (
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/apply/rowset"
)

// These are the indexes of keyComparison.Operators.
const (
	lessStrategy = iota
	lessOrEqualStrategy
	equalStrategy
	greaterOrEqualStrategy
	greaterStrategy
)

// These are the bits of pg_index.indoption.
const (
	descendingOption = 1 << iota
	nullsFirstOption
)

var (
	indexOrderPlannerStatement = newPlannerStatement(map[string]string{"enable_sort": "off", "enable_incremental_sort": "off"})
	sortPlannerStatement       = newPlannerStatement(map[string]string{"enable_sort": "on", "enable_incremental_sort": "on"})
)

// keyComparison says how the unique index of a table compares one of its columns.
type keyComparison struct {
	Operators []string
	// IndexPosition and IndexOptions are the column's index in pg_index.indkey, and its element of indoption.
	IndexPosition, IndexOptions int
	// Cast converts an operand to the type of Operators. It is empty if they accept a domain: those of enums do not.
	Cast string
	// HasOtherEquality is set unless Operators are the built-in ones of the column's base type. bpchar_ops on varchar ignores trailing spaces.
	HasOtherEquality bool
}

// listOccurrences returns the column once for each of its positions in the unique index. Two keys are equal only if all of those are.
func (c column) listOccurrences() []column { return append([]column{c}, c.repetitions...) }

// getKeyHashing returns a hashing that is the same for all values that the unique index considers equal.
func (c column) getKeyHashing() rowset.Hashing {
	if c.HasOtherEquality {
		return rowset.HashNone
	}
	return c.getHashing()
}

// formatComparison returns a condition for the unique index. value is the result of addColumn.
func (c column) formatComparison(alias string, strategy int, value string) string {
	return fmt.Sprintf("%s.%s%s %s %s%[3]s%[6]s", alias, c.QuotedName, c.Cast, c.Operators[strategy], value, c.Collation)
}

// formatArrayEquality is formatComparison for an equality that the planner does not recognize as one.
func (c column) formatArrayEquality(alias, value string) string {
	if c.isStoredArray() { // It has no domain that another array could hold.
		return c.formatComparison(alias, equalStrategy, value)
	} else if c.IsBinary { // An array must remain a value of its domain, or it would become a further dimension.
		value = strings.TrimSuffix(value, "::"+c.TypeName)
	}
	return fmt.Sprintf("%s.%s%s %s ANY (ARRAY[%s%[3]s%[6]s])", alias, c.QuotedName, c.Cast, c.Operators[equalStrategy], value, c.Collation)
}

// formatIndexOrder returns the element of ORDER BY that matches the unique index.
func (c column) formatIndexOrder(alias string) string {
	strategy, direction, nulls := lessStrategy, "ASC", "LAST"
	if c.IndexOptions&descendingOption != 0 {
		strategy, direction = greaterStrategy, "DESC"
	}
	if c.IndexOptions&nullsFirstOption != 0 {
		nulls = "FIRST"
	}
	if c.InnerKind == "e" { // With Cast the order would not match the index. An enum has only one order.
		return fmt.Sprintf("%s.%s %s NULLS %s", alias, c.QuotedName, direction, nulls)
	}
	return fmt.Sprintf("%s.%s%s%s USING %s NULLS %s", alias, c.QuotedName, c.Cast, c.Collation, c.Operators[strategy], nulls)
}

// addKeyCondition writes an index lookup with ANY. For a plain equality the planner also considers reading the whole index, in
// merge order. It chooses that if the statistics show almost no live row, and the cached plan then takes quadratic time.
func (d *tableDefinition) addKeyCondition(built *rowStatement, variant statementKey) string {
	if variant.lookup == byKeyRange {
		return d.addKeyRangeCondition(built)
	}
	isFilter := variant.lookup == byKeyScan || variant.lookup == byAddress
	if !isFilter && (len(d.key) > 1 || len(d.columns[d.key[0]].repetitions) > 0 || variant.isKeyAmbiguous) {
		return d.addCompositeKeyCondition(built, variant)
	}
	var conditions []string
	for valueIndex, columnIndex := range d.key {
		value := built.addColumn(d.columns[columnIndex], valueIndex)
		for _, key := range d.columns[columnIndex].listOccurrences() {
			if isFilter {
				conditions = append(conditions, key.formatComparison("target", equalStrategy, value))
			} else {
				conditions = append(conditions, key.formatArrayEquality("target", value))
			}
		}
	}
	return strings.Join(conditions, " AND ")
}

// addCompositeKeyCondition leaves the planner no index on a part of the key. That wins if the statistics show about one row for each of its
// values, and each lookup then reads all rows of a frequent value. So the lookup demands the order of the whole key, with sorting disabled.
// It has no plain equality, which would remove its column from that order.
func (d *tableDefinition) addCompositeKeyCondition(built *rowStatement, variant statementKey) string {
	var conditions, order []string
	var keys []column
	for valueIndex, columnIndex := range d.key {
		value := built.addColumn(d.columns[columnIndex], valueIndex)
		for _, key := range d.columns[columnIndex].listOccurrences() {
			if key.IndexPosition == 0 || variant.allowsLaterArrayKeys {
				conditions = append(conditions, key.formatArrayEquality("candidate", value))
			} else {
				conditions = append(conditions, key.formatComparison("candidate", greaterOrEqualStrategy, value), key.formatComparison("candidate", lessOrEqualStrategy, value))
			}
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b column) int { return a.IndexPosition - b.IndexPosition })
	for _, key := range keys {
		order = append(order, key.formatIndexOrder("candidate"))
	}
	built.needsIndexOrder = true
	return fmt.Sprintf("target.ctid = (SELECT candidate.ctid FROM ONLY %s AS candidate WHERE %s ORDER BY %s LIMIT 1)",
		d.name, strings.Join(conditions, " AND "), strings.Join(order, ", "))
}
