package rowset

import (
	"slices"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
)

// Dependencies finds the rows of consecutive slices of a log that an earlier slice also writes.
// It compares hashes, so it may report a row that is independent, but never misses one.
type Dependencies struct {
	// firstSlices holds the first slice that writes each key hash.
	firstSlices map[uint64]int
	// orderedTables have had a Move, which writes two keys and cannot be reordered. All their rows are dependent.
	orderedTables []*Table
	sliceCount    int
	values        []change.Value
}

// Reset forgets all slices.
func (d *Dependencies) Reset() {
	if d.firstSlices == nil {
		d.firstSlices = map[uint64]int{}
	}
	clear(d.firstSlices)
	d.orderedTables, d.sliceCount = nil, 0
}

// SplitSlice takes the operations of the next slice, and reorders their rows. The independent
// operations commute with those of all earlier slices. The dependent ones must run after them.
func (d *Dependencies) SplitSlice(operations []Operation) (independent, dependent []Operation) {
	d.sliceCount++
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
			hash := d.hashRow(operation.Table, &rows[index])
			if first, isWritten := d.firstSlices[hash]; !isWritten {
				d.firstSlices[hash] = d.sliceCount
			} else if first < d.sliceCount {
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
	hash := uint64(table.ID)
	if len(table.Key) == 0 {
		return xxh3.HashSeed(row.Values, hash)
	}
	d.values, _ = row.Key.Split(d.values[:0]) // The Builder has validated the tuple.
	for index, column := range table.Key {
		if column.Hashing != HashNone {
			hash = xxh3.HashSeed(d.values[index], hash)
		}
	}
	return hash
}
