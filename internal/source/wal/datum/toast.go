package datum

import (
	"fmt"
	"maps"

	"slipstream/internal/scheduling"
	"slipstream/internal/source/wal/xlog"
)

// toastBlockSize bounds TOASTBuffer.Data, so that a large value is not copied as it grows.
const toastBlockSize = 1 << 20

// TOASTBuffer reassembles the out-of-line values that a transaction logs before the row that
// points to them. The chunks of one value are consecutive. The zero value is empty.
// The fields are exported only for encoding/gob.
type TOASTBuffer struct {
	// blocks have toastBlockSize bytes each, and precede Data.
	blocks [][]byte
	Data   []byte
	// Bounds maps a value id to its start and end in their concatenation.
	Bounds map[uint32][2]int
	// LastID and LastSequence identify the latest chunk.
	LastID, LastSequence uint32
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
	start := b.getSize()
	if sequence > 0 {
		if len(b.Bounds) == 0 || valueID != b.LastID || sequence != b.LastSequence+1 {
			return fmt.Errorf("%w: chunk %d of TOAST value %d follows chunk %d of value %d", ErrMalformed, sequence, valueID, b.LastSequence, b.LastID)
		}
		start = b.Bounds[valueID][0]
	}
	if b.Bounds == nil {
		b.Bounds = map[uint32][2]int{}
	}
	for len(b.Data)+len(part) > toastBlockSize {
		count := max(toastBlockSize-len(b.Data), 0)
		full := append(b.Data, part[:count]...)
		b.blocks, part = append(b.blocks, full[:toastBlockSize]), part[count:]
		b.Data = append(make([]byte, 0, toastBlockSize), full[toastBlockSize:]...)
	}
	b.Data = append(b.Data, part...)
	b.Bounds[valueID], b.LastID, b.LastSequence = [2]int{start, b.getSize()}, valueID, sequence
	return nil
}

func (b *TOASTBuffer) getSize() int { return len(b.blocks)*toastBlockSize + len(b.Data) }

// IsLarge reports whether the values have more than a mebibyte.
func (b *TOASTBuffer) IsLarge() bool { return len(b.blocks) > 0 }

// Clone returns a copy that shares no memory with b.
func (b *TOASTBuffer) Clone() TOASTBuffer {
	return TOASTBuffer{nil, b.appendRange(nil, 0, b.getSize()), maps.Clone(b.Bounds), b.LastID, b.LastSequence}
}

// Reset discards the values.
func (b *TOASTBuffer) Reset() {
	if len(b.Bounds) > 0 {
		clear(b.Bounds)
		b.blocks, b.Data = nil, Recycle(b.Data)
	}
}

// findValue returns the bounds of a value's stored bytes. b may be nil.
func (b *TOASTBuffer) findValue(valueID uint32) (start, end int, found bool) {
	if b == nil {
		return 0, 0, false
	}
	bounds, found := b.Bounds[valueID]
	return bounds[0], bounds[1], found
}

// readRange returns bytes that are valid until Reset.
func (b *TOASTBuffer) readRange(start, end int) []byte {
	if !b.IsLarge() {
		return b.Data[start:end]
	}
	return b.appendRange(nil, start, end)
}

func (b *TOASTBuffer) appendRange(output []byte, start, end int) []byte {
	parts := make([][]byte, 0, 1)
	for start < end {
		number, block := min(start/toastBlockSize, len(b.blocks)), b.Data
		if number < len(b.blocks) {
			block = b.blocks[number]
		}
		block = block[start-number*toastBlockSize:]
		count := min(len(block), end-start)
		parts, start = append(parts, block[:count]), start+count
	}
	return scheduling.AppendParts(output, parts...)
}
