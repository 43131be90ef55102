package store

import (
	"context"
	"fmt"
	"slices"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/store/typemod"
)

// columnModifier applies to the value at index in a tuple.
type columnModifier struct {
	typemod.Modifier
	index int
}

// loadModifiers takes and returns maps by the tables' OIDs.
func (s *session) loadModifiers(ctx context.Context, columns map[uint32][]column) (map[uint32][]typemod.Modifier, error) {
	var oids []uint32
	for oid, listed := range columns {
		if slices.ContainsFunc(listed, func(candidate column) bool { return typemod.MayHaveModifier(candidate.InnerType) }) {
			oids = append(oids, oid)
		}
	}
	return typemod.List(ctx, s.conn, oids)
}

// selectModifiers omits those of generated columns.
func (d *tableDefinition) selectModifiers(modifiers []typemod.Modifier) (selected []columnModifier) {
	for _, modifier := range modifiers {
		if index := slices.IndexFunc(d.columns, func(candidate column) bool { return candidate.Name == modifier.Column && candidate.IsBinary }); index >= 0 {
			selected = append(selected, columnModifier{modifier, index})
		}
	}
	return selected
}

// checkModifiers rejects a row with a value that the store would convert. The copy that follows refuses the table while the primary has it.
func checkModifiers(operations []rowset.Operation) error {
	pooled := valuesPool.Get().(*[]change.Value)
	defer valuesPool.Put(pooled)
	defer func() { clear(*pooled) }()
	for _, operation := range operations {
		definition := operation.Table.Definition.(*tableDefinition)
		if len(definition.modifiers) == 0 || operation.Kind == rowset.Delete {
			continue
		}
		for _, row := range operation.Rows {
			*pooled, _ = row.Values.Split((*pooled)[:0]) // The builder has validated the tuple.
			for index := range definition.modifiers {
				if modifier := &definition.modifiers[index]; modifier.Converts((*pooled)[modifier.index]) {
					return &rowset.TableError{Table: definition.id, Err: schema.NewRejectedRowError(definition.id,
						fmt.Errorf("a value of column %q of table %s violates its type modifier", modifier.Column, definition.name))}
				}
			}
		}
	}
	return nil
}
