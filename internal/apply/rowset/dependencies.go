package rowset

import (
	"math/bits"
	"slices"

	"slipstream/internal/change"
)

// Dependencies finds the rows of consecutive slices of a log that an earlier slice also writes.
// It compares hashes, so it may report a row that is independent, but never misses one.
type Dependencies struct {
	// slots is a hash table of the keys that the slices write, with more slots than keys. An entry
	// is a key's hash with the number of its first slice, counted from 1, in place of the low byte.
	slots []uint64
	// orderedTables have had a Move, which writes two keys and cannot be reordered. All their rows are dependent.
	orderedTables           []*Table
	sliceNumber, sliceCount int
	summary                 Summary
	values                  []change.Value
}

const sliceNumberMask = 0xff

// Reset prepares for sliceCount slices, which is less than 256. summary describes them all.
func (d *Dependencies) Reset(sliceCount int, summary Summary) {
	d.orderedTables, d.sliceNumber, d.sliceCount, d.summary = nil, 0, sliceCount, summary
	if sliceCount > 1 {
		size := 1 << bits.Len(uint(2*summary.ChangeCount)) // A change writes at most two keys.
		d.slots = slices.Grow(d.slots[:0], size)[:size]
		clear(d.slots)
	}
}

// recordKey notes that the present slice writes a key, and reports whether an earlier one does.
func (d *Dependencies) recordKey(hash uint64) (isDependent bool) {
	for probe, _ := bits.Mul64(hash, uint64(len(d.slots))); ; probe++ {
		slot := &d.slots[probe&uint64(len(d.slots)-1)]
		if *slot == 0 {
			*slot = hash&^sliceNumberMask | uint64(d.sliceNumber)
			return false
		}
		if (*slot^hash)&^sliceNumberMask == 0 {
			return int(*slot&sliceNumberMask) < d.sliceNumber
		}
	}
}

// SplitSlice takes the operations of the next slice, and reorders their rows. The independent
// operations commute with those of all earlier slices. The dependent ones must run after them.
func (d *Dependencies) SplitSlice(operations []Operation) (independent, dependent []Operation) {
	d.sliceNumber++
	for _, operation := range operations {
		if operation.Kind == Move && !slices.Contains(d.orderedTables, operation.Table) {
			d.orderedTables = append(d.orderedTables, operation.Table)
		}
	}
	for _, operation := range operations {
		if slices.Contains(d.orderedTables, operation.Table) {
			dependent = append(dependent, operation)
			continue
		}
		rows, count := operation.Rows, 0
		for index := range rows {
			if d.sliceCount > 1 && d.recordKey(d.hashRow(operation.Table, &rows[index])) {
				continue
			}
			rows[count], rows[index] = rows[index], rows[count]
			count++
		}
		if operation.Rows = rows[:count]; count > 0 {
			independent = append(independent, operation)
		}
		if operation.Rows = rows[count:]; count < len(rows) {
			dependent = append(dependent, operation)
		}
	}
	return independent, dependent
}

// hashRow returns the same value for all keys that the store may consider equal.
func (d *Dependencies) hashRow(table *Table, row *Row) uint64 {
	if len(table.Key) == 0 {
		return hashKeylessRow(table.ID, row.Values)
	}
	d.values, _ = row.Key.Split(d.values[:0]) // The Builder has validated the tuple.
	return d.summary.newKeyHasher(table.ID, 0).hashKey(table, d.values)
}
