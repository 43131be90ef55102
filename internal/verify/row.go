package verify

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
	"slipstream/internal/seed/scan"
)

// row is a row reduced to hashes. Its slices are reused for the next row.
type row struct {
	// columnHashes holds hashSize bytes for each column.
	columnHashes  []byte
	keyHash, hash uint64
	// generatedHash is the result of scan.FormatRowHash for the generated columns, or zero without such columns.
	generatedHash uint64
	// values can hold unchanged markers, in a row from the log.
	values []change.Value
}

const (
	hashSize = 8
	// generatedFieldSize is that of the length and the hash that end a scanned row with generated columns.
	generatedFieldSize = 4 + hashSize
)

// rowHasher hashes the rows of one table, whichever side they are from.
type rowHasher struct {
	// table is the store's.
	table *scan.Table
	types containerTypes
	// keyIndexes are the key's columns, or all columns of a keyless table.
	keyIndexes  []int
	isContainer []bool
	isISN       []bool

	row              row
	scratch, keyData []byte
}

func newRowHasher(table *scan.Table, types containerTypes) *rowHasher {
	hasher := &rowHasher{table: table, types: types, row: row{columnHashes: make([]byte, hashSize*len(table.Columns))}}
	for index, column := range table.Columns {
		if len(table.KeyColumns) == 0 || slices.Contains(table.KeyColumns, column) {
			hasher.keyIndexes = append(hasher.keyIndexes, index)
		}
		_, isContainer := types[table.ColumnTypes[index]]
		hasher.isContainer = append(hasher.isContainer, isContainer && table.HasBinaryFormat[index])
		hasher.isISN = append(hasher.isISN, types.isISN(table.ColumnTypes[index]) && !table.IsStored(index))
	}
	return hasher
}

// hashTuple returns the row of a tuple, valid until the next call. An unchanged value takes its
// hash from previousHashes.
func (h *rowHasher) hashTuple(tuple change.Tuple, previousHashes []byte) (_ *row, err error) {
	row := &h.row
	if row.values, err = tuple.Split(row.values[:0]); err != nil {
		return nil, err
	}
	if len(row.values) != len(h.table.Columns) {
		return nil, fmt.Errorf("a row of table %s has %d values, expected %d", h.table.QualifiedName(), len(row.values), len(h.table.Columns))
	}
	for index, value := range row.values {
		columnHash := row.columnHashes[index*hashSize:][:hashSize]
		if value.IsUnchanged() {
			if previousHashes != nil {
				copy(columnHash, previousHashes[index*hashSize:])
			}
			continue
		}
		if h.isContainer[index] {
			h.scratch = append(h.scratch[:0], value...)
			value = h.scratch
			h.types.normalize(h.table.ColumnTypes[index], value.Data())
		} else if h.isISN[index] && !value.IsNull() {
			value = normalizeISN(value.Data())
		}
		binary.LittleEndian.PutUint64(columnHash, xxh3.Hash(value))
	}
	h.hashColumns(row)
	return row, nil
}

// hashColumns sets a row's hashes from its columnHashes.
func (h *rowHasher) hashColumns(row *row) {
	h.keyData = h.keyData[:0]
	for _, index := range h.keyIndexes {
		h.keyData = append(h.keyData, row.columnHashes[index*hashSize:][:hashSize]...)
	}
	row.keyHash, row.hash = xxh3.Hash(h.keyData), xxh3.Hash(row.columnHashes)
}

// copySignature starts the binary COPY format. A flags field and an empty extension area follow it.
var copySignature = []byte("PGCOPY\n\xff\r\n\x00")

// copyParser receives the output of one binary COPY, which the protocol delivers one row at a time.
type copyParser struct {
	hasher    *rowHasher
	visit     func(*row)
	hasHeader bool
}

func (p *copyParser) Write(message []byte) (int, error) {
	data := message
	if !p.hasHeader {
		headerSize := len(copySignature) + 8
		if len(data) < headerSize || !bytes.HasPrefix(data, copySignature) {
			return 0, fmt.Errorf("COPY output of %d bytes has no binary header", len(data))
		}
		data, p.hasHeader = data[headerSize:], true
	}
	// A row starts with its field count. A count of -1 ends the output.
	if len(data) < 2 || int16(binary.BigEndian.Uint16(data)) == -1 {
		return len(message), nil
	}
	tuple, generatedHash := data[2:], uint64(0)
	if end := len(tuple) - generatedFieldSize; len(p.hasher.table.GeneratedColumns) > 0 && end >= 0 {
		tuple, generatedHash = tuple[:end], binary.BigEndian.Uint64(tuple[len(tuple)-hashSize:])
	}
	row, err := p.hasher.hashTuple(tuple, nil)
	if err != nil {
		return 0, err
	}
	row.generatedHash = generatedHash
	p.visit(row)
	return len(message), nil
}
