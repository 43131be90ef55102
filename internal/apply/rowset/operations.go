package rowset

import "slipstream/internal/change"

// Finish returns the operations, in the order in which they must run. Within a table deletes
// precede inserts, because keys with different bytes can be equal.
func (b *Builder) Finish() []Operation {
	for _, changes := range b.tables {
		b.emitOperations(changes)
	}
	return b.operations
}

func (b *Builder) emitOperations(changes *tableChanges) {
	switch {
	case len(changes.rows) == 0:
		return
	case len(changes.table.Key) == 0:
		b.emitKeyless(changes)
	default:
		b.emitRows(changes, Delete, func(row *netRow) bool { return row.existedBefore && !row.existsAfter })
		b.emitRows(changes, Update, func(row *netRow) bool { return row.existedBefore && row.existsAfter && !row.hasUnchanged })
		b.emitPartialUpdates(changes)
		b.emitRows(changes, Insert, func(row *netRow) bool { return !row.existedBefore && row.existsAfter })
	}
	changes.clearRows()
}

func (b *Builder) emitRows(changes *tableChanges, kind Kind, isSelected func(*netRow) bool) {
	start := len(b.rowStorage)
	for index := range changes.rows {
		if row := &changes.rows[index]; isSelected(row) {
			b.rowStorage = append(b.rowStorage, row.Row)
		}
	}
	b.emitStoredRows(changes, kind, start)
}

func (b *Builder) emitStoredRows(changes *tableChanges, kind Kind, start int) {
	if len(b.rowStorage) > start {
		b.operations = append(b.operations, Operation{Table: changes.table, Kind: kind, Rows: b.rowStorage[start:], HasSplitUpdates: changes.hasSplitUpdates})
	}
}

// emitPartialUpdates emits one operation for each set of unchanged columns.
func (b *Builder) emitPartialUpdates(changes *tableChanges) {
	operationIndexes := map[string]int{}
	for index := range changes.rows {
		row := &changes.rows[index]
		if !row.hasUnchanged {
			continue
		}
		b.earlierValues, _ = row.Values.Split(b.earlierValues[:0]) // Add has validated the tuple.
		unchanged := markUnchanged(b.earlierValues)
		if _, found := operationIndexes[unchanged]; !found {
			operationIndexes[unchanged] = len(b.operations)
			b.operations = append(b.operations, Operation{Table: changes.table, Kind: Update, Unchanged: unchanged})
		}
		operation := &b.operations[operationIndexes[unchanged]]
		operation.Rows = append(operation.Rows, row.Row)
	}
}

func markUnchanged(values []change.Value) string {
	marks := make([]byte, len(values))
	for index, value := range values {
		if value.IsUnchanged() {
			marks[index] = 1
		}
	}
	return string(marks)
}

func (b *Builder) emitKeyless(changes *tableChanges) {
	start := len(b.rowStorage)
	for _, row := range changes.rows {
		if row.Count < 0 {
			b.rowStorage = append(b.rowStorage, Row{Values: row.Key, Count: -row.Count})
		}
	}
	b.emitStoredRows(changes, Delete, start)
	start = len(b.rowStorage)
	for _, row := range changes.rows {
		for range row.Count {
			b.rowStorage = append(b.rowStorage, Row{Values: row.Key, Generated: row.Generated})
		}
	}
	b.emitStoredRows(changes, Insert, start)
}
