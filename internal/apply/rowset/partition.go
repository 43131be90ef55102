package rowset

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
)

// These are the numbers of low bits that HashInteger ignores.
const (
	batchBlockBits = 9
	// streamBlockBits makes a block as large as a chunk. Workers that keep up with a mass update then take
	// turns. With smaller blocks they all run at once, and contend for the WAL and for the index's upper pages.
	streamBlockBits = 12
)

// Partition selects one of Count disjoint sets of keys. Each key has a 32-bit coordinate within
// its table's span, and each partition owns an equal range of the coordinates.
type Partition struct {
	Index, Count int
	blockBits    uint8
	spans        map[change.TableID]span
}

// span is a range of coordinates. Its size is positive.
type span struct{ start, size uint64 }

const coordinateBits = 32

// Whole is the partition with every key.
var Whole = Partition{Count: 1}

// NewStreamPartition returns one of count partitions that each have a part of every table.
func NewStreamPartition(index, count int) Partition {
	return Partition{Index: index, Count: count, blockBits: streamBlockBits}
}

// Split returns the two halves of the partition.
func (p Partition) Split() []Partition {
	return []Partition{{2 * p.Index, 2 * p.Count, p.blockBits, p.spans}, {2*p.Index + 1, 2 * p.Count, p.blockBits, p.spans}}
}

// Contains reports whether p has every key of other. Both must derive from the same set of partitions.
func (p Partition) Contains(other Partition) bool {
	return p.Index*other.Count <= other.Index*p.Count && (other.Index+1)*p.Count <= (p.Index+1)*other.Count
}

// NewBatchPartitions returns count partitions of about equal weight in which few share a table, because sessions
// that write one table contend for its pages. All share a table that weights lacks. Weights are positive.
func NewBatchPartitions(count int, weights map[change.TableID]uint64) []Partition {
	var total, start uint64
	for _, weight := range weights {
		total += weight
	}
	spans := map[change.TableID]span{}
	for _, id := range slices.Sorted(maps.Keys(weights)) {
		spans[id] = span{start << coordinateBits / total, max(weights[id]<<coordinateBits/total, 1)}
		start += weights[id]
	}
	partitions := make([]Partition, count)
	for index := range partitions {
		partitions[index] = Partition{index, count, batchBlockBits, spans}
	}
	return partitions
}

// tablePartition is a Partition's part of one table.
type tablePartition struct {
	span
	// The partition owns the coordinates in [first, end).
	first, end uint64
	blockBits  uint8
	// isWhole or isEmpty is set if it has all of the table's keys, or none.
	isWhole, isEmpty bool
}

func (p Partition) selectTable(id change.TableID) tablePartition {
	own, found := p.spans[id]
	if !found {
		own.size = 1 << coordinateBits
	}
	first, end := uint64(p.Index)<<coordinateBits/uint64(p.Count), uint64(p.Index+1)<<coordinateBits/uint64(p.Count)
	return tablePartition{
		span: own, first: first, end: end, blockBits: p.blockBits,
		isWhole: first <= own.start && own.start+own.size <= end, isEmpty: end <= own.start || own.start+own.size <= first,
	}
}

func (p *tablePartition) containsHash(hash uint64) bool {
	coordinate := p.start + (hash*0x9E3779B97F4A7C15)>>coordinateBits*p.size>>coordinateBits
	return p.first <= coordinate && coordinate < p.end
}

func (p *tablePartition) containsKey(table *Table, values []change.Value) bool {
	if p.isWhole {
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

func (p *tablePartition) containsRow(row change.Tuple) bool {
	return p.isWhole || p.containsHash(xxh3.Hash(row))
}
