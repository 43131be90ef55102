package rowset

import (
	"maps"
	"slices"

	"slipstream/internal/change"
)

var partitionHasher = keyHasher{multiplier: columnMultiplier, ignoredBits: 9}

// Partition selects one of Count disjoint sets of keys. Each key has a 32-bit coordinate within
// its table's span, and each partition owns an equal range of the coordinates.
type Partition struct {
	Index, Count int
	spans        map[change.TableID]span
}

// span is a range of coordinates. Its size is positive.
type span struct{ start, size uint64 }

const coordinateBits = 32

// Whole is the partition with every key.
var Whole = Partition{Count: 1}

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
		partitions[index] = Partition{index, count, spans}
	}
	return partitions
}

// tablePartition is a Partition's part of one table.
type tablePartition struct {
	span
	// The partition owns the coordinates in [first, end).
	first, end uint64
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
		span: own, first: first, end: end,
		isWhole: first <= own.start && own.start+own.size <= end, isEmpty: end <= own.start || own.start+own.size <= first,
	}
}

func (p *tablePartition) containsHash(hash uint64) bool {
	coordinate := p.start + hash>>coordinateBits*p.size>>coordinateBits
	return p.first <= coordinate && coordinate < p.end
}

func (p *tablePartition) containsRow(id change.TableID, row change.Tuple) bool {
	return p.isWhole || p.containsHash(hashKeylessRow(id, row))
}
