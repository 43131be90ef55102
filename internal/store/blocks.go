package store

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

// maxBlockBytes bounds the memory that a damaged block can claim. It is the size limit of a bytea.
const maxBlockBytes = 1 << 30

// appendBlock appends data as an S2 block.
func appendBlock(buffer, data []byte) []byte {
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(data)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], data))]
}

func decodeBlock(block []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(block); err != nil || size > maxBlockBytes {
		return nil, fmt.Errorf("a block of %d bytes has no valid length", len(block))
	}
	return s2.Decode(nil, block)
}
