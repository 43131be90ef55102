// Package compression decompresses PostgreSQL's compressed values and page images.
package compression

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// Method is a compression method. PGLZ and LZ4 have the ids that a compressed value stores.
type Method uint8

// The compression methods.
const (
	PGLZ Method = iota
	LZ4
	ZSTD
)

// MaxRatio exceeds the highest compression ratio that PGLZ and LZ4 can reach.
const MaxRatio = 256

var getZSTDDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
})

// Decompress fills output from input. It fails unless input expands to exactly len(output) bytes.
func Decompress(method Method, output, input []byte) error {
	var size int
	var err error
	switch method {
	case PGLZ:
		size, err = decompressPGLZ(output, input)
	case LZ4:
		size, err = lz4.UncompressBlock(input, output)
	case ZSTD:
		size, err = decompressZSTD(output, input)
	default:
		return fmt.Errorf("unknown compression method %d", method)
	}
	if err != nil {
		return fmt.Errorf("decompress %d bytes with method %d: %w", len(input), method, err)
	}
	if size != len(output) {
		return fmt.Errorf("compression method %d produced %d bytes, expected %d", method, size, len(output))
	}
	return nil
}

func decompressZSTD(output, input []byte) (int, error) {
	decoder, err := getZSTDDecoder()
	if err != nil {
		return 0, err
	}
	decoded, err := decoder.DecodeAll(input, output[:0:len(output)])
	return copy(output, decoded), err
}

var errInvalidPGLZ = errors.New("invalid pglz data")

// decompressPGLZ expands groups of a control byte and eight items. A clear control bit marks a
// literal byte. A set bit marks a match: 4 bits of length, 12 bits of distance, and one more
// length byte if the 4 bits are all set.
func decompressPGLZ(output, input []byte) (int, error) {
	const minMatchLength, extendedMatchLength = 3, 18
	size := 0
	for len(input) > 0 {
		control := input[0]
		input = input[1:]
		for bit := 0; bit < 8 && len(input) > 0; bit++ {
			if size == len(output) {
				return size, errInvalidPGLZ
			}
			if control>>bit&1 == 0 {
				output[size], input = input[0], input[1:]
				size++
				continue
			}
			if len(input) < 2 {
				return size, errInvalidPGLZ
			}
			length, distance := int(input[0]&0x0f)+minMatchLength, int(input[0]&0xf0)<<4|int(input[1])
			input = input[2:]
			if length == extendedMatchLength {
				if len(input) == 0 {
					return size, errInvalidPGLZ
				}
				length, input = length+int(input[0]), input[1:]
			}
			if distance == 0 || distance > size {
				return size, errInvalidPGLZ
			}
			// A match may overlap its own output, so each copy can double the repeated pattern.
			for start, end := size-distance, min(size+length, len(output)); size < end; {
				size += copy(output[size:end], output[start:size])
			}
		}
	}
	return size, nil
}
