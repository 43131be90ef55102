package datum

import (
	"fmt"

	"slipstream/internal/source/wal/xlog"
)

// TOASTBuffer reassembles the out-of-line values that a transaction logs before the row that
// points to them. The chunks of one value are consecutive. The zero value is empty.
type TOASTBuffer struct {
	data []byte
	// bounds maps a value id to its start and end in data.
	bounds map[uint32][2]int
	// lastID and lastSequence identify the latest chunk.
	lastID, lastSequence uint32
}

// AddChunk adds a row of a TOAST table: a value id, a sequence number and a part of the value.
func (b *TOASTBuffer) AddChunk(tuple xlog.Tuple) error {
	_, _, row, err := tuple.Split()
	if err != nil {
		return err
	}
	part, _, err := Storage{Length: variableLength, Alignment: 4}.ReadInline(row, 8)
	if err != nil {
		return fmt.Errorf("TOAST chunk: %w", err)
	}
	valueID, sequence := native.Uint32(row), native.Uint32(row[4:])
	start := len(b.data)
	if sequence > 0 {
		if len(b.bounds) == 0 || valueID != b.lastID || sequence != b.lastSequence+1 {
			return fmt.Errorf("%w: chunk %d of TOAST value %d follows chunk %d of value %d", ErrMalformed, sequence, valueID, b.lastSequence, b.lastID)
		}
		start = b.bounds[valueID][0]
	}
	if b.bounds == nil {
		b.bounds = map[uint32][2]int{}
	}
	b.data = append(b.data, part...)
	b.bounds[valueID], b.lastID, b.lastSequence = [2]int{start, len(b.data)}, valueID, sequence
	return nil
}

// Reset discards the values.
func (b *TOASTBuffer) Reset() {
	if len(b.bounds) > 0 {
		clear(b.bounds)
		b.data = Recycle(b.data)
	}
}

// findValue returns the stored bytes of a value, or nil. b may be nil.
func (b *TOASTBuffer) findValue(valueID uint32) []byte {
	if b == nil {
		return nil
	}
	bounds, found := b.bounds[valueID]
	if !found {
		return nil
	}
	return b.data[bounds[0]:bounds[1]]
}
