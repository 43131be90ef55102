// Package rowset merges a sequence of row changes into one net change per key, grouped into
// set-based operations, and partitions the changes among connections by key.
package rowset

import (
	"slices"

	"slipstream/internal/change"
)

// Hashing says how a key column takes part in partitioning.
type Hashing uint8

const (
	// HashNone leaves the column out, because equal values can differ in their bytes (0 and
	// -0), and two connections must never write equal keys.
	HashNone Hashing = iota
	// HashBytes hashes the whole value.
	HashBytes
	// HashInteger ignores the low bits, so that rows with adjacent keys, which usually share heap
	// and index pages, go to one connection.
	HashInteger
	// HashNumeric hashes a numeric without its display scale.
	HashNumeric
)

// KeyColumn is one column of a table's replica identity.
type KeyColumn struct {
	// Index is the column's index in a tuple.
	Index   int
	Hashing Hashing
}

// Table describes a table that receives changes. Its exported fields are immutable: a changed definition is a new
// Table, so pointer equality means that nothing changed.
type Table struct {
	ID     change.TableID
	Name   string
	Layout change.Layout
	// Revision, together with Layout, tells the definitions of a table apart, also in another process.
	Revision    int64
	ColumnCount int
	// Projection is nil unless rows can have generated columns too.
	Projection *change.Projection
	// Key is empty for a keyless table, which is a multiset of whole rows.
	Key []KeyColumn
	// LacksIndex is set if the store cannot find rows until the table has caught up. Only the transaction that has changed the table sees it.
	LacksIndex bool
	// Definition belongs to the store that created the Table.
	Definition any
	costs      [Delete + 1]costEstimate // by Kind
}

// AcceptsLayout reports whether rows of layout belong to this definition.
func (t *Table) AcceptsLayout(layout change.Layout) bool {
	return layout == t.Layout || t.Projection != nil && layout == t.Projection.From
}

// HasAmbiguousKeys reports whether the hashing of the key leaves out a column.
func (t *Table) HasAmbiguousKeys() bool {
	return slices.ContainsFunc(t.Key, func(column KeyColumn) bool { return column.Hashing == HashNone })
}

// TableError is the rejection of a row by a table's definition.
type TableError struct {
	Table change.TableID
	Err   error
}

func (e *TableError) Error() string { return e.Err.Error() }

func (e *TableError) Unwrap() error { return e.Err }

// Catalog holds the tables that receive changes. Changes of other tables are skipped.
type Catalog map[change.TableID]*Table
