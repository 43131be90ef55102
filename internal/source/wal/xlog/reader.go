// Package xlog parses the write-ahead log of PostgreSQL 15 to 18: pages, records, page images,
// and the heap and transaction records that describe committed rows.
//
// It supports the default build of a 64-bit little-endian server: 8 KiB pages, 8-byte alignment.
package xlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"slipstream/internal/change"
)

// ErrMalformed is wrapped by every parsing error of this package.
var ErrMalformed = errors.New("malformed WAL")

// PageSize is the size of a WAL page and of a heap page.
const PageSize = 8192

const (
	pageHeaderSize     = 24
	longPageHeaderSize = 40
	recordHeaderSize   = 24
	recordAlignment    = 8
	maxRecordSize      = 1 << 30
	// maxCopiedSize bounds the reassembly buffers that are kept for later records.
	maxCopiedSize = 1 << 19

	pageContinuesRecord  = 0x0001
	pageHasLongHeader    = 0x0002
	pageOverwritesRecord = 0x0008
)

var (
	native     = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	pageMagics = map[int]uint16{15: 0xD110, 16: 0xD113, 17: 0xD116, 18: 0xD118}
)

// Format holds the properties of a server that determine how its WAL is parsed.
type Format struct {
	MajorVersion int
	SegmentSize  uint64
}

// Validate returns an error unless this package can parse the format.
func (f Format) Validate() error {
	if pageMagics[f.MajorVersion] == 0 {
		return fmt.Errorf("the WAL decoder supports PostgreSQL 15 to 18, not %d", f.MajorVersion)
	}
	if f.SegmentSize < PageSize || f.SegmentSize&(f.SegmentSize-1) != 0 {
		return fmt.Errorf("WAL segment size %d is not a power of two of at least %d", f.SegmentSize, PageSize)
	}
	return nil
}

// Batch holds the records that end in one input of a Reader.
type Batch struct {
	// Records omits the records that cannot affect a row or a transaction, such as those of indexes.
	Records []Record
	// blocks and reassembled are the memory of Records that is not in the input.
	blocks         []Block
	reassembled    []byte
	hasLargeRecord bool
}

// Reader splits a contiguous WAL byte stream into checksummed records.
type Reader struct {
	format Format
	magic  uint16
	// position is the LSN of input[0].
	position change.Position
	input    []byte
	// skipUntil is the end of the padding that follows a record or a page header.
	skipUntil  change.Position
	pageHeader []byte
	// partial is the beginning of a record that spans pages or inputs, and starts at partialStart.
	partial      []byte
	partialStart change.Position
	// previousStart is the start of the latest record, or 0 before the first.
	previousStart change.Position
	// compressedFlags are the flags of which a compressed page image has one.
	compressedFlags uint8
	keepsAll        bool
}

// NewReader returns a Reader for the stream that begins at start, which is a record boundary.
func NewReader(format Format, start change.Position) *Reader {
	return &Reader{format: format, magic: pageMagics[format.MajorVersion], position: start, compressedFlags: imageCompressed}
}

// GetPosition returns the end of the consumed input.
func (r *Reader) GetPosition() change.Position { return r.position }

// Parse consumes the next bytes of the stream and replaces the contents of batch, which may then
// point into input. After an error, batch holds the records that precede it.
func (r *Reader) Parse(input []byte, batch *Batch) error {
	if batch.hasLargeRecord {
		// Stale elements would keep the record's memory alive.
		*batch = Batch{}
	}
	r.input, batch.Records, batch.blocks, batch.reassembled = input, batch.Records[:0], batch.blocks[:0], batch.reassembled[:0]
	for len(r.input) > 0 {
		if r.position < r.skipUntil {
			r.consume(int(r.skipUntil - r.position))
			continue
		}
		pageOffset := int(r.position % PageSize)
		if pageOffset < pageHeaderSize {
			if err := r.readPageHeader(pageOffset); err != nil {
				return err
			}
			continue
		}
		available := min(len(r.input), PageSize-pageOffset)
		if len(r.partial) == 0 {
			r.partialStart = r.position
			if available >= recordHeaderSize {
				if size := int(native.Uint32(r.input)); size >= recordHeaderSize && size <= available {
					if err := r.addRecord(batch, r.consume(size)); err != nil {
						return err
					}
					continue
				}
			}
		}
		if len(r.partial) < 4 {
			r.partial = append(r.partial, r.consume(min(available, 4-len(r.partial)))...)
			continue
		}
		size := int(native.Uint32(r.partial))
		if size < recordHeaderSize || size > maxRecordSize {
			return fmt.Errorf("%w: record at %s has length %d", ErrMalformed, r.partialStart, size)
		}
		r.partial = append(r.partial, r.consume(min(available, size-len(r.partial)))...)
		if len(r.partial) == size {
			if err := r.addRecord(batch, r.takePartial(batch)); err != nil {
				return err
			}
		}
	}
	return nil
}

// takePartial returns the reassembled record in memory that lasts as long as batch.
func (r *Reader) takePartial(batch *Batch) []byte {
	encoded := r.partial
	if len(encoded) > maxCopiedSize {
		r.partial, batch.hasLargeRecord = nil, true
		return encoded
	}
	r.partial, batch.reassembled = r.partial[:0], append(batch.reassembled, encoded...)
	return batch.reassembled[len(batch.reassembled)-len(encoded):]
}

// consume removes and returns at most size bytes of the input.
func (r *Reader) consume(size int) []byte {
	size = min(size, len(r.input))
	consumed := r.input[:size]
	r.input = r.input[size:]
	r.position += change.Position(size)
	return consumed
}

func (r *Reader) readPageHeader(pageOffset int) error {
	if pageOffset != len(r.pageHeader) {
		return fmt.Errorf("%w: start position %s is inside a page header", ErrMalformed, r.position)
	}
	r.pageHeader = append(r.pageHeader, r.consume(pageHeaderSize-pageOffset)...)
	header := r.pageHeader
	if len(header) < pageHeaderSize {
		return nil
	}
	r.pageHeader = r.pageHeader[:0]
	pageStart := r.position - pageHeaderSize
	magic, flags, address := native.Uint16(header), native.Uint16(header[2:]), change.Position(native.Uint64(header[8:]))
	if magic != r.magic || address != pageStart {
		return fmt.Errorf("%w: page at %s has magic number %#x and address %s, expected magic number %#x",
			ErrMalformed, pageStart, magic, address, r.magic)
	}
	if flags&pageHasLongHeader != 0 {
		r.skipUntil = pageStart + longPageHeaderSize
	}
	if flags&pageOverwritesRecord != 0 {
		// The server crashed before it wrote the rest of the partial record.
		r.partial = r.partial[:0]
	}
	var expected, actual uint32
	if len(r.partial) >= 4 {
		expected = native.Uint32(r.partial) - uint32(len(r.partial))
	}
	if flags&pageContinuesRecord != 0 {
		actual = native.Uint32(header[16:])
	}
	if actual != expected {
		return fmt.Errorf("%w: page at %s continues a record with %d bytes, expected %d", ErrMalformed, pageStart, actual, expected)
	}
	return nil
}

func (r *Reader) addRecord(batch *Batch, encoded []byte) error {
	checksum := crc32.Update(crc32.Update(0, castagnoli, encoded[recordHeaderSize:]), castagnoli, encoded[:20])
	if stored := native.Uint32(encoded[20:]); stored != checksum {
		return fmt.Errorf("%w: record at %s has checksum %#x, expected %#x", ErrMalformed, r.partialStart, stored, checksum)
	}
	if previous := change.Position(native.Uint64(encoded[8:])); r.previousStart != 0 && previous != r.previousStart {
		return fmt.Errorf("%w: record at %s follows the record at %s, but links to %s", ErrMalformed, r.partialStart, r.previousStart, previous)
	}
	recordCount, blockCount := len(batch.Records), len(batch.blocks)
	batch.Records, batch.blocks = slices.Grow(batch.Records, 1), slices.Grow(batch.blocks, maxBlockID+1)
	record := &batch.Records[:recordCount+1][recordCount]
	record.Start, record.End, record.Blocks = r.partialStart, alignUp(r.position, recordAlignment), batch.blocks[blockCount:]
	record.XID, record.Info, record.Manager = native.Uint32(encoded[4:]), encoded[16]&0xf0, Manager(encoded[17])
	record.Checksum = checksum
	if err := record.parseBody(encoded[recordHeaderSize:], r.compressedFlags); err != nil {
		return err
	}
	if record.Manager == ManagerXLOG && record.Info == infoSwitch {
		record.End = alignUp(record.End, change.Position(r.format.SegmentSize))
	}
	r.previousStart, r.skipUntil = record.Start, record.End
	if r.keepsAll || record.isRelevant() {
		batch.Records, batch.blocks = batch.Records[:recordCount+1], batch.blocks[:blockCount+len(record.Blocks)]
	}
	return nil
}

// alignUp rounds value up to a multiple of alignment, which is a power of two.
func alignUp[T ~int | ~uint64](value, alignment T) T {
	return (value + alignment - 1) &^ (alignment - 1)
}
