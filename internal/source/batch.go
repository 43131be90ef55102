package source

import "slipstream/internal/change"

// batch is a sequence of withheld changes that becomes at most one chunk.
type batch struct {
	encoded []byte
	// starts holds the offset in encoded of each change.
	starts []int
	// savepointEnd is 1 plus the index in starts of the first change that begins a
	// subtransaction, or 0 if there is none.
	savepointEnd int
}

func (b *batch) count() int { return len(b.starts) }

func (b *batch) add(c *change.Change, beginsSubtransaction bool) {
	b.starts = append(b.starts, len(b.encoded))
	b.encoded = c.AppendTo(b.encoded)
	if beginsSubtransaction && b.savepointEnd == 0 {
		b.savepointEnd = len(b.starts)
	}
}

// truncate keeps the first count changes.
func (b *batch) truncate(count int) {
	if count >= len(b.starts) {
		return
	}
	b.encoded, b.starts = b.encoded[:b.starts[count]], b.starts[:count]
	if b.savepointEnd > count {
		b.savepointEnd = 0
	}
}

// retain keeps the changes for whose index keep returns true. It calls keep in index order.
func (b *batch) retain(keep func(index int) bool) {
	count, size := 0, 0
	for index, start := range b.starts {
		end := len(b.encoded)
		if index+1 < len(b.starts) {
			end = b.starts[index+1]
		}
		if keep(index) {
			b.starts[count] = size
			size += copy(b.encoded[size:], b.encoded[start:end])
			count++
		}
	}
	b.encoded, b.starts = b.encoded[:size], b.starts[:count]
}
