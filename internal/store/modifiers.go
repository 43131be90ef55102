package store

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/store/typemod"
)

// columnModifier applies to the value at index in a tuple.
type columnModifier struct {
	typemod.Modifier
	index int
	// isViolated is set, under the definition's mutex, once a row has had a value that the column's own modifier would convert.
	isViolated atomic.Bool
	// roundTripStatement is that of checkRoundTrips.
	roundTripStatement *statement
}

// loadModifiers takes and returns maps by the tables' OIDs.
func (s *session) loadModifiers(ctx context.Context, columns map[uint32][]column) (map[uint32][]typemod.Modifier, error) {
	var oids []uint32
	for oid, listed := range columns {
		if slices.ContainsFunc(listed, func(candidate column) bool {
			return typemod.MayHaveModifier(candidate.InnerType) || candidate.canHoldArray()
		}) {
			oids = append(oids, oid)
		}
	}
	return typemod.List(ctx, s.conn, oids)
}

// selectModifiers omits those of generated columns.
func (d *tableDefinition) selectModifiers(modifiers []typemod.Modifier) (selected []columnModifier) {
	for _, modifier := range modifiers {
		if index := slices.IndexFunc(d.columns, func(candidate column) bool { return candidate.Name == modifier.Column && candidate.IsBinary }); index >= 0 {
			selected = append(selected, columnModifier{Modifier: modifier, index: index, roundTripStatement: d.newRoundTripStatement(modifier)})
		}
	}
	return selected
}

// recordViolation makes all later statements write the modifier's column unconverted.
func (d *tableDefinition) recordViolation(modifier *columnModifier) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.statements)
	modifier.isViolated.Store(true)
}

// hasViolatedModifier reports whether COPY could convert a value.
func (d *tableDefinition) hasViolatedModifier() bool {
	for index := range d.modifiers {
		if d.modifiers[index].isViolated.Load() {
			return true
		}
	}
	return false
}

// addAssignedColumn is rowStatement.addColumn for a value that is written to the column at columnIndex. An assignment does not convert
// an expression that already has the column's modifier, and a column definition list declares one without applying it.
func (d *tableDefinition) addAssignedColumn(built *rowStatement, columnIndex, valueIndex int) string {
	value := built.addColumn(d.columns[columnIndex], valueIndex)
	for index := range d.modifiers {
		if modifier := &d.modifiers[index]; modifier.index == columnIndex && modifier.isViolated.Load() {
			return fmt.Sprintf("(SELECT declared.value FROM unnest(ARRAY[ROW(%s)]) AS declared(value %s))", value, modifier.ColumnType)
		}
	}
	return value
}

func (d *tableDefinition) addAssignedColumns(built *rowStatement) []string {
	values := make([]string, len(d.columns))
	for index := range d.columns {
		// The rows of a keyless table have no key columns before their columns.
		values[index] = d.addAssignedColumn(built, index, len(d.key)+index)
	}
	return values
}

// checkModifiers precedes the statements for operations. It rejects a row with a value that the store cannot write unconverted.
// The copy that follows transfers the value's stored bytes, or refuses the table while the primary has it.
func checkModifiers(operations []rowset.Operation) error {
	pooled := valuesPool.Get().(*[]change.Value)
	defer valuesPool.Put(pooled)
	defer func() { clear(*pooled) }()
	for _, operation := range operations {
		definition := operation.Table.Definition.(*tableDefinition)
		if len(definition.modifiers) == 0 {
			continue
		}
		for _, row := range operation.Rows {
			*pooled, _ = row.Values.Split((*pooled)[:0]) // The builder has validated the tuple.
			for index := range definition.modifiers {
				if err := definition.checkModifier(&definition.modifiers[index], operation.Kind, row.Key, *pooled); err != nil {
					return &rowset.TableError{Table: definition.id, Err: schema.NewRejectedRowError(definition.id, err)}
				}
			}
		}
	}
	return nil
}

// checkModifier takes the key and the values of one row. Those that identify a row count for a typemod.Loss too: once received, they identify another row.
func (d *tableDefinition) checkModifier(modifier *columnModifier, kind rowset.Kind, key change.Tuple, values []change.Value) error {
	isCompared := kind != rowset.Delete || modifier.Loss != "" && len(d.key) == 0
	isConverted := isCompared && !modifier.isViolated.Load() && modifier.Converts(values[modifier.index])
	if keyIndex := slices.Index(d.key, modifier.index); keyIndex >= 0 && modifier.Loss != "" && len(key) > 0 {
		keyValues, _ := key.Split(nil)
		isConverted = isConverted || modifier.Converts(keyValues[keyIndex])
	}
	switch {
	case !isConverted:
	case modifier.Loss != "":
		return fmt.Errorf("column %q of table %s has %s, which PostgreSQL receives as another value", modifier.Column, d.name, modifier.Loss)
	case modifier.ColumnType != "":
		d.recordViolation(modifier)
	default:
		return fmt.Errorf("a value of column %q of table %s violates its type modifier", modifier.Column, d.name)
	}
	return nil
}
