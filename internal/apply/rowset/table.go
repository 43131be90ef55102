// Package rowset merges a sequence of row changes into one net change per key, grouped into
// set-based operations, and partitions the changes among connections by key.
package rowset

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
)

// Hashing says how a key column takes part in partitioning.
type Hashing uint8

const (
	// HashNone leaves the column out, because equal values can differ in their bytes (1.0 and
	// 1.00), and two connections must never write equal keys.
	HashNone Hashing = iota
	// HashBytes hashes the whole value.
	HashBytes
	// HashInteger ignores the low bits, so that rows with adjacent keys, which usually share heap
	// and index pages, go to one connection.
	HashInteger
)

// These are the numbers of low bits that HashInteger ignores.
const (
	batchBlockBits = 9
	// streamBlockBits makes a block as large as a chunk. Workers that keep up with a mass update then take
	// turns. With smaller blocks they all run at once, and contend for the WAL and for the index's upper pages.
	streamBlockBits = 12
)

// KeyColumn is one column of a table's replica identity.
type KeyColumn struct {
	// Index is the column's index in a tuple.
	Index   int
	Hashing Hashing
}

// Table describes a table that receives changes. It is immutable: a changed definition is a new
// Table, so pointer equality means that nothing changed.
type Table struct {
	ID          change.TableID
	Name        string
	Layout      change.Layout
	ColumnCount int
	// Key is empty for a keyless table, which is a multiset of whole rows.
	Key []KeyColumn
	// Definition belongs to the store that created the Table.
	Definition any
}

// Catalog holds the tables that receive changes. Changes of other tables are skipped.
type Catalog map[change.TableID]*Table

// Partition selects one of Count disjoint sets of keys.
type Partition struct {
	Index, Count int
	blockBits    uint8
}

// NewBatchPartition returns one of count partitions of a batch.
func NewBatchPartition(index, count int) Partition { return Partition{index, count, batchBlockBits} }

// NewStreamPartition returns one of count partitions of a stream.
func NewStreamPartition(index, count int) Partition { return Partition{index, count, streamBlockBits} }

// Whole is the partition with every key.
var Whole = Partition{Count: 1}

func (p Partition) containsHash(hash uint64) bool {
	return int((hash*0x9E3779B97F4A7C15)>>32*uint64(p.Count)>>32) == p.Index
}

func (p Partition) containsKey(table *Table, values []change.Value) bool {
	if p.Count == 1 {
		return true
	}
	hash := uint64(table.ID)
	for _, column := range table.Key {
		data := values[column.Index].Data()
		switch {
		case column.Hashing == HashNone:
		case column.Hashing == HashInteger && len(data) == 8:
			hash = hash*31 + binary.BigEndian.Uint64(data)>>p.blockBits
		case column.Hashing == HashInteger && len(data) == 4:
			hash = hash*31 + uint64(binary.BigEndian.Uint32(data))>>p.blockBits
		default:
			hash = hash*31 + xxh3.Hash(data)
		}
	}
	return p.containsHash(hash)
}

func (p Partition) containsRow(row change.Tuple) bool {
	return p.Count == 1 || p.containsHash(xxh3.Hash(row))
}
