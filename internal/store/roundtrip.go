package store

import (
	"bytes"
	"fmt"
	"slices"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/store/rawarray"
	"slipstream/internal/store/typemod"
)

// checkRoundTrips precedes the statements for operations, and follows beginRowWork. Nothing is known about the receive function of a type with
// typemod.LossUnknown. So the store receives and sends each such value, and a row is rejected if that changes one. A copy then decides.
func (s *session) checkRoundTrips(operations []rowset.Operation) error {
	var rejection error
	isQueued := false
	for _, operation := range operations {
		definition := operation.Table.Definition.(*tableDefinition)
		for index := range definition.modifiers {
			modifier := &definition.modifiers[index]
			if modifier.Loss != typemod.LossUnknown {
				continue
			}
			unchecked := definition.listModifiedParts(modifier, operation.Rows)
			if len(unchecked) == 0 {
				continue
			}
			isQueued = true
			s.pipeline.addStatement(modifier.roundTripStatement, len(unchecked), func(int) {
				s.pipeline.buffer = rawarray.AppendProtocolHeader(s.pipeline.buffer, modifier.TypeOID, len(unchecked))
				for _, part := range unchecked {
					s.pipeline.buffer = s.pipeline.appendValue(s.pipeline.buffer, part)
				}
			}).onRow = func(values [][]byte) {
				if !bytes.Equal(values[0], unchecked[0].Data()) {
					rejection = &rowset.TableError{Table: definition.id, Err: schema.NewRejectedRowError(definition.id,
						fmt.Errorf("a receive function changes a value of column %q of table %s", modifier.Column, definition.name))}
				}
				unchecked = unchecked[1:]
			}
		}
	}
	if !isQueued {
		return nil
	}
	if err := s.pipeline.runStatements(); err != nil {
		return err
	}
	return rejection
}

func (d *tableDefinition) newRoundTripStatement(modifier typemod.Modifier) *statement {
	return &statement{
		sql: "SELECT unnest($1)", parameterTypes: []uint32{modifier.ArrayOID}, description: "receive the values of " + d.name, table: d.id,
	}
}

// listModifiedParts returns the values to which modifier applies, in the keys and the columns of rows.
func (d *tableDefinition) listModifiedParts(modifier *columnModifier, rows []rowset.Row) (parts []change.Value) {
	keyIndex := slices.Index(d.key, modifier.index)
	var values []change.Value
	addParts := func(tuple change.Tuple, index int) {
		if values, _ = tuple.Split(values[:0]); index >= 0 && index < len(values) { // The builder has validated the tuple.
			parts = slices.AppendSeq(parts, modifier.FindParts(values[index]))
		}
	}
	for _, row := range rows {
		addParts(row.Key, keyIndex)
		addParts(row.Values, modifier.index)
	}
	return parts
}
