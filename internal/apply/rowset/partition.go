package rowset

import (
	"maps"
	"math/bits"
	"slices"

	"slipstream/internal/change"
)

// A partition gets about blocksPerPartition blocks of a table's adjacent integer keys, of at most 1<<maxPartitionBlockBits keys each.
const blocksPerPartition, maxPartitionBlockBits = 4, 9

// Partition selects one of Count disjoint sets of keys. Each key has a 32-bit coordinate within
// its table's span, and each partition owns an equal range of the coordinates.
type Partition struct {
	Index, Count int
	spans        map[change.TableID]span
	summary      Summary
}

// span is a range of coordinates. Its size is positive.
type span struct {
	start, size uint64
	blockBits   uint8
}

// TableLoad is the work of a batch in one table.
type TableLoad struct {
	ChangeCount int
	Weight      Weight
}

const coordinateBits = 32

// Whole is the partition with every key.
var Whole = Partition{Count: 1}

// NewBatchPartitions returns count partitions of about equal weight in which few share a table, because sessions
// that write one table contend for its pages. All share a table that loads lacks. Weights are positive. summary describes the batch.
func NewBatchPartitions(count int, loads map[change.TableID]TableLoad, summary Summary) []Partition {
	var total, start Weight
	for _, load := range loads {
		total += load.Weight
	}
	spans := map[change.TableID]span{}
	for _, id := range slices.Sorted(maps.Keys(loads)) {
		load := loads[id]
		first := min(uint64(start/total*(1<<coordinateBits)), 1<<coordinateBits-1)
		start += load.Weight
		end := min(max(uint64(start/total*(1<<coordinateBits)), first+1), 1<<coordinateBits)
		blockCount := blocksPerPartition * max(load.Weight/total*Weight(count), 1)
		spans[id] = span{first, end - first, uint8(min(bits.Len(uint(Weight(load.ChangeCount)/blockCount/2)), maxPartitionBlockBits))}
	}
	partitions := make([]Partition, count)
	for index := range partitions {
		partitions[index] = Partition{index, count, spans, summary}
	}
	return partitions
}

// tablePartition is a Partition's part of one table.
type tablePartition struct {
	span
	hasher keyHasher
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
		span: own, hasher: p.summary.newKeyHasher(id, own.blockBits), first: first, end: end,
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
