package rowset

import (
	"errors"
	"fmt"
	"slices"

	"slipstream/internal/change"
)

// ErrMismatch means that a change does not fit the table's definition or its rows. For committed
// data that proves divergence; for an open transaction it does not.
var ErrMismatch = errors.New("change does not match the replica")

// Kind is the kind of an operation.
type Kind uint8

// The kinds of operation.
const (
	// Insert adds Values.
	Insert Kind = iota
	// Update sets the non-key columns of the row with Key to Values, except unchanged ones.
	Update
	// Move is an Update of one row that also sets the key columns.
	Move
	// Delete removes the row with Key or, from a keyless table, Count rows identical to Values.
	Delete
)

// Row is one row of an operation.
type Row struct {
	// Key holds the key columns, in the order of Table.Key. It is empty for a keyless table.
	Key    change.Tuple
	Values change.Tuple
	Count  int
	// Generated has the primary's values of the stored generated columns, if the source has sent them.
	Generated change.Tuple
}

// Operation is a set of rows with distinct keys that one statement writes.
type Operation struct {
	Table *Table
	Kind  Kind
	// Unchanged has one byte per column, 1 where every row has an unchanged marker. It is empty
	// if no column is unchanged.
	Unchanged string
	Rows      []Row
	// IsRecurring is a hint that the rows come from small transactions, and may soon be written again.
	IsRecurring bool
	// HasSplitUpdates is set if the table has generated columns, and an update of it has become a delete and an insert.
	HasSplitUpdates bool
}

// Builder merges the changes of one partition. It refers to the changes' memory until Reset.
type Builder struct {
	catalog    Catalog
	partition  Partition
	operations []Operation

	tables []*tableChanges // in order of first use
	byID   map[change.TableID]*tableChanges
	// recentTables caches byID.
	recentTables [64]*tableChanges
	spare        []*tableChanges
	rowStorage   []Row
	arena        change.Tuple // keys and tuples that are not contiguous in a change

	oldValues, newValues, earlierValues, key []change.Value
	// generated has the generated values of the change that is being added.
	generated generatedValues
}

type tableChanges struct {
	id        change.TableID
	table     *Table // nil if the table's changes are skipped
	partition tablePartition
	netRows
	// hasSplitUpdates is the value of Operation.HasSplitUpdates.
	hasSplitUpdates bool
}

// maxRetainedBytes bounds a buffer that is kept for later changes.
const maxRetainedBytes = 4 << 20

// clearValues drops the references of scratch slices, which would keep a large chunk in memory.
func clearValues(scratches ...[]change.Value) {
	for _, values := range scratches {
		clear(values[:cap(values)])
	}
}

// Reset empties the builder, and invalidates the operations that it returned.
func (b *Builder) Reset(catalog Catalog, partition Partition) {
	for _, changes := range b.tables {
		if len(changes.rows) > 0 { // Finish has cleared the others.
			changes.clearRows()
		}
	}
	clear(b.operations)
	clear(b.rowStorage)
	clear(b.recentTables[:])
	clearValues(b.oldValues, b.newValues, b.earlierValues, b.key)
	if cap(b.arena) > maxRetainedBytes {
		b.arena = nil
	}
	b.spare = append(b.spare, b.tables...)
	b.catalog, b.partition, b.byID = catalog, partition, map[change.TableID]*tableChanges{}
	b.operations, b.tables, b.rowStorage, b.arena = b.operations[:0], b.tables[:0], b.rowStorage[:0], b.arena[:0]
}

func (b *Builder) findTable(id change.TableID) *tableChanges {
	recent := &b.recentTables[id%change.TableID(len(b.recentTables))]
	if *recent == nil || (*recent).id != id {
		*recent = b.findOrAddTable(id)
	}
	return *recent
}

func (b *Builder) findOrAddTable(id change.TableID) *tableChanges {
	changes := b.byID[id]
	if changes != nil {
		return changes
	}
	if last := len(b.spare) - 1; last >= 0 {
		changes, b.spare = b.spare[last], b.spare[:last]
	} else {
		changes = &tableChanges{}
	}
	changes.id, changes.table, changes.partition = id, b.catalog[id], b.partition.selectTable(id)
	b.byID[id], b.tables, changes.hasSplitUpdates = changes, append(b.tables, changes), false
	return changes
}

// DefineTable adds a table to those of the catalog, until Reset.
func (b *Builder) DefineTable(table *Table) { b.findTable(table.ID).table = table }

// AddEncoded calls Add for each change of a sequence.
func (b *Builder) AddEncoded(encoded []byte) (err error) {
	var decoded change.Change
	for len(encoded) > 0 && err == nil {
		if encoded, err = decoded.Decode(encoded); err == nil {
			err = b.Add(&decoded)
		}
	}
	return err
}

// Add merges an insert, an update or a delete.
func (b *Builder) Add(added *change.Change) error {
	changes := b.findTable(added.Table)
	table := changes.table
	if table == nil || changes.partition.isEmpty {
		return nil
	}
	if table.Projection != nil || b.generated.oldTuple != nil || b.generated.newTuple != nil {
		added, b.generated = splitGenerated(table.Projection, added)
	}
	switch added.Layout {
	case table.Layout:
	case change.InexactLayout:
		return &TableError{table.ID, change.InexactRowError{Table: table.ID}}
	default:
		return &TableError{table.ID, fmt.Errorf("%w: table %s has the column layout %08x on the primary and %08x here", ErrMismatch, table.Name, added.Layout, table.Layout)}
	}
	var err error
	hasOld := added.Op == change.OpDelete || added.Op == change.OpUpdate && (len(added.Old) > 0 || len(table.Key) == 0)
	if hasOld {
		if b.oldValues, err = splitTuple(table, added.Old, b.oldValues); err != nil {
			return err
		}
	}
	if !hasOld && b.isKeyForeign(changes, added.New) {
		return nil
	}
	newTuple := added.New
	if added.Op != change.OpDelete {
		if b.newValues, err = splitTuple(table, newTuple, b.newValues); err != nil {
			return err
		}
		if hasOld && hasUnchanged(b.newValues) {
			newTuple = b.fillUnchanged(b.oldValues, isLogged)
		}
	}
	switch {
	case len(table.Key) == 0:
		return b.addKeyless(changes, added, newTuple)
	case added.Op == change.OpInsert:
		return b.writeRow(changes, newTuple, false)
	case added.Op == change.OpDelete:
		return b.deleteRow(changes)
	case !hasOld || isKeyKept(table, b.oldValues, b.newValues):
		return b.writeRow(changes, newTuple, true)
	case hasUnchanged(b.newValues):
		return b.moveRow(changes, newTuple)
	}
	changes.hasSplitUpdates = table.Projection != nil
	return errors.Join(b.deleteRow(changes), b.writeRow(changes, newTuple, false))
}

// isKeyForeign reads a new tuple only up to its last key column, and reports whether it belongs to another
// partition. That partition validates the rest. A malformed tuple is foreign to none.
func (b *Builder) isKeyForeign(changes *tableChanges, tuple change.Tuple) bool {
	table := changes.table
	if changes.partition.isWhole || len(table.Key) == 0 {
		return false
	}
	var isValid bool
	b.newValues, isValid = splitThroughKey(table, tuple, b.newValues)
	return isValid && !b.containsKey(changes, b.newValues)
}

// containsKey reports whether the row with values belongs to the builder's partition.
func (b *Builder) containsKey(changes *tableChanges, values []change.Value) bool {
	if changes.partition.isWhole {
		return true
	}
	b.key = selectKey(b.key[:0], changes.table, values)
	return changes.partition.containsHash(changes.partition.hasher.hashKey(changes.table, b.key))
}

func splitTuple(table *Table, tuple change.Tuple, values []change.Value) ([]change.Value, error) {
	values, err := tuple.Split(values[:0])
	if err == nil && len(values) != table.ColumnCount {
		err = fmt.Errorf("%w: a row of table %s has %d columns; expected %d", ErrMismatch, table.Name, len(values), table.ColumnCount)
	}
	return values, err
}

func hasUnchanged(values []change.Value) bool {
	return slices.ContainsFunc(values, change.Value.IsUnchanged)
}

// fillUnchanged replaces the unchanged markers in newValues with the usable values of source.
func (b *Builder) fillUnchanged(source []change.Value, isUsable func(change.Value) bool) change.Tuple {
	start := len(b.arena)
	b.arena = appendFilled(b.arena, b.newValues, source, isUsable)
	return b.arena[start:]
}

func (b *Builder) extractKey(table *Table, values []change.Value) change.Tuple {
	if len(table.Key) == 1 {
		return change.Tuple(values[table.Key[0].Index])
	}
	start := len(b.arena)
	for _, column := range table.Key {
		b.arena = append(b.arena, values[column.Index]...)
	}
	return b.arena[start:]
}

// writeRow merges an insert, or an update that keeps the key.
func (b *Builder) writeRow(changes *tableChanges, tuple change.Tuple, isUpdate bool) (err error) {
	table := changes.table
	if !b.containsKey(changes, b.newValues) {
		return nil
	}
	row := changes.findRow(b.extractKey(table, b.newValues), isUpdate)
	if row.existsAfter != isUpdate {
		return newRowError(table, row)
	}
	row.hasUnchanged = hasUnchanged(b.newValues)
	if row.hasUnchanged && row.Values != nil {
		if b.earlierValues, err = splitTuple(table, row.Values, b.earlierValues); err != nil {
			return err
		}
		tuple = b.fillUnchanged(b.earlierValues, func(change.Value) bool { return true })
		row.hasUnchanged = hasUnchanged(b.newValues)
	}
	row.Values, row.existsAfter = tuple, true
	row.Generated = fillGenerated(b.generated.newTuple, row.Generated)
	return nil
}

func (b *Builder) deleteRow(changes *tableChanges) error {
	if !b.containsKey(changes, b.oldValues) {
		return nil
	}
	row := changes.findRow(b.extractKey(changes.table, b.oldValues), true)
	if !row.existsAfter {
		return newRowError(changes.table, row)
	}
	row.Values, row.Generated, row.existsAfter, row.hasUnchanged = nil, nil, false, false
	return nil
}

func newRowError(table *Table, row *netRow) error {
	problem := "is missing"
	if row.existsAfter {
		problem = "already exists"
	}
	return &TableError{table.ID, fmt.Errorf("%w: the row of table %s with the encoded key %.64x %s", ErrMismatch, table.Name, []byte(row.Key), problem)}
}

// moveRow handles a key change that keeps a value which only the store has. It cannot be merged,
// so it follows the table's earlier changes as an operation of its own.
func (b *Builder) moveRow(changes *tableChanges, tuple change.Tuple) error {
	if b.partition.Count != 1 {
		return fmt.Errorf("a key change with an unchanged value in table %s reached one of %d partitions", changes.table.Name, b.partition.Count)
	}
	row := Row{Key: b.extractKey(changes.table, b.oldValues), Values: tuple, Generated: b.generated.newTuple}
	b.emitOperations(changes)
	b.operations = append(b.operations, Operation{Table: changes.table, Kind: Move, Unchanged: markUnchanged(b.newValues), Rows: []Row{row}})
	return nil
}

func (b *Builder) addKeyless(changes *tableChanges, added *change.Change, newTuple change.Tuple) error {
	if added.Op == change.OpUpdate {
		changes.hasSplitUpdates = changes.table.Projection != nil
	}
	if added.Op != change.OpInsert && changes.partition.containsRow(changes.id, added.Old) {
		if err := changes.countCopy(added.Old, b.generated.oldTuple, -1); err != nil {
			return err
		}
	}
	if added.Op == change.OpDelete {
		return nil
	}
	if hasUnchanged(b.newValues) {
		return fmt.Errorf("%w: an update of the keyless table %s lacks the old value of an unchanged column", ErrMismatch, changes.table.Name)
	}
	if changes.partition.containsRow(changes.id, newTuple) {
		return changes.countCopy(newTuple, fillGenerated(b.generated.newTuple, b.generated.oldTuple), 1)
	}
	return nil
}
