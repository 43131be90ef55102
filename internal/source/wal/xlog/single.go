package xlog

import (
	"fmt"

	"slipstream/internal/change"
)

// pageMagic14 is that of PostgreSQL 14. Its records are framed as in later versions, unless they have a compressed page image.
const pageMagic14 = 0xD10D

// ReadRecord returns the record that changes rows at start. read returns at least one byte of WAL from a position on, which must stay unchanged.
func ReadRecord(format Format, start change.Position, read func(change.Position) ([]byte, error)) (*Record, error) {
	const stepBytes = 256 // It bounds the parsing of later records.
	reader := NewReader(format, start)
	if format.MajorVersion == 14 {
		reader.magic = pageMagic14
	}
	var batch Batch
	for reader.previousStart == 0 {
		input, err := read(reader.position)
		if err == nil {
			err = reader.Parse(input[:min(len(input), stepBytes)], &batch)
		}
		if len(batch.Records) > 0 && batch.Records[0].Start == start {
			return &batch.Records[0], nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: the record at %s changes no row", ErrMalformed, start)
}
