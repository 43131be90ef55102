package datum

import (
	"fmt"
	"maps"
	"slices"

	"slipstream/internal/source/wal/xlog"
)

// TOASTBuffer reassembles the out-of-line values that a transaction logs before the row that
// points to them. The chunks of one value are consecutive. The zero value is empty.
// The fields are exported only for encoding/gob.
type TOASTBuffer struct {
	Data []byte
	// Bounds maps a value id to its start and end in Data.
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
	start := len(b.Data)
	if sequence > 0 {
		if len(b.Bounds) == 0 || valueID != b.LastID || sequence != b.LastSequence+1 {
			return fmt.Errorf("%w: chunk %d of TOAST value %d follows chunk %d of value %d", ErrMalformed, sequence, valueID, b.LastSequence, b.LastID)
		}
		start = b.Bounds[valueID][0]
	}
	if b.Bounds == nil {
		b.Bounds = map[uint32][2]int{}
	}
	b.Data = append(b.Data, part...)
	b.Bounds[valueID], b.LastID, b.LastSequence = [2]int{start, len(b.Data)}, valueID, sequence
	return nil
}

// Clone returns a copy that shares no memory with b.
func (b *TOASTBuffer) Clone() TOASTBuffer {
	return TOASTBuffer{slices.Clone(b.Data), maps.Clone(b.Bounds), b.LastID, b.LastSequence}
}

// Reset discards the values.
func (b *TOASTBuffer) Reset() {
	if len(b.Bounds) > 0 {
		clear(b.Bounds)
		b.Data = Recycle(b.Data)
	}
}

// findValue returns the stored bytes of a value, or nil. b may be nil.
func (b *TOASTBuffer) findValue(valueID uint32) []byte {
	if b == nil {
		return nil
	}
	bounds, found := b.Bounds[valueID]
	if !found {
		return nil
	}
	return b.Data[bounds[0]:bounds[1]]
}
