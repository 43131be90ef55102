package typemod

import (
	"encoding/binary"

	"slipstream/internal/change"
)

// These steps of a Modifier's Path lead to all parts of a container.
const (
	arrayElements = -1 - iota
	rangeBounds
	multirangeRanges
)

// selectParts returns those parts of a container in its binary format to which step leads.
func selectParts(data []byte, step int) (parts []change.Value) {
	if len(data) < 4 {
		return nil
	}
	offset := 4 // The number of ranges or attributes precedes them.
	switch step {
	case arrayElements:
		offset = 12 + 8*int(binary.BigEndian.Uint16(data[2:])) // The header has 8 bytes for each dimension.
	case rangeBounds:
		offset = 1
	case multirangeRanges:
	default:
		for range step + 1 {
			offset += 4 // The OID of its type precedes each attribute.
			if parts, _ = change.Tuple(data[min(offset, len(data)):]).SplitPrefix(parts[:0], 1); len(parts) == 0 {
				return nil
			}
			offset += len(parts[0])
		}
		return parts
	}
	parts, _ = change.Tuple(data[min(offset, len(data)):]).Split(nil)
	return parts
}
