package rowset

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
)

const minSlotCount = 16

// netRow is the net effect on one key. In a keyless table the key is the whole row, and Count is
// the change in the number of copies.
type netRow struct {
	Row
	hash                                     uint32
	existedBefore, existsAfter, hasUnchanged bool
}

// netRows is an insertion-ordered hash table. It replaces a map, which took a tenth of a
// replica's CPU time because it needs two lookups per new key and rehashes the keys as it grows.
type netRows struct {
	rows []netRow
	// slots holds an index into rows plus one, or zero. Its length is a power of two, and at least twice that of rows.
	slots []int32
}

// findRow returns the entry for key. A new entry starts in the state that its first change implies.
func (n *netRows) findRow(key change.Tuple, exists bool) *netRow {
	if 2*len(n.rows) >= len(n.slots) {
		n.resizeSlots(max(4*len(n.slots), minSlotCount))
	}
	hash := uint32(xxh3.Hash(key))
	slot := n.findSlot(hash, key)
	if *slot == 0 {
		n.rows = append(n.rows, netRow{Row: Row{Key: key}, hash: hash, existedBefore: exists, existsAfter: exists})
		*slot = int32(len(n.rows))
	}
	return &n.rows[*slot-1]
}

// findSlot returns the slot of key, or the empty one where it belongs.
func (n *netRows) findSlot(hash uint32, key change.Tuple) *int32 {
	for probe, mask := hash, uint32(len(n.slots)-1); ; probe++ {
		slot := &n.slots[probe&mask]
		if *slot == 0 || n.rows[*slot-1].hash == hash && bytes.Equal(n.rows[*slot-1].Key, key) {
			return slot
		}
	}
}

func (n *netRows) resizeSlots(count int) {
	if count > cap(n.slots) {
		n.slots = make([]int32, count)
	}
	n.slots = n.slots[:count]
	clear(n.slots)
	for index := range n.rows {
		*n.findSlot(n.rows[index].hash, n.rows[index].Key) = int32(index + 1)
	}
}

// clearRows keeps the memory, and sizes the slots for as many rows as there were.
func (n *netRows) clearRows() {
	count := len(n.slots)
	for count > max(8*len(n.rows), minSlotCount) {
		count /= 2
	}
	clear(n.rows)
	n.rows = n.rows[:0]
	n.resizeSlots(count)
}
