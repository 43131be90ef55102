package xlog

import "fmt"

const (
	tupleHeaderSize = 5
	tupleHasNulls   = 0x0001
	columnCountMask = 0x07ff

	heapOperationMask = 0x70
	heapInitPage      = 0x80
	infoInsert        = 0x00
	infoDelete        = 0x10
	infoUpdate        = 0x20
	infoTruncate      = 0x30
	infoHOTUpdate     = 0x40
	infoConfirm       = 0x50
	infoMultiInsert   = 0x50

	insertLastInMulti = 0x02
	insertSpeculative = 0x04
	insertLogical     = 0x08
	insertIntoTOAST   = 0x10
	updateHasOld      = 0x0c
	updateLogical     = 0x10
	updateHasPrefix   = 0x20
	updateHasSuffix   = 0x40
	deleteHasOld      = 0x06
	deleteSpeculative = 0x08

	insertSize      = 3
	deleteSize      = 8
	updateSize      = 14
	multiInsertSize = 4
	truncateSize    = 12
)

// Tuple is a heap tuple without its visibility fields: t_infomask2, t_infomask, t_hoff, the null
// bitmap, padding and the column data. WAL records, pages and composite values all contain this form.
type Tuple []byte

// Split returns the number of stored columns, the null bitmap and the column data. The bitmap is
// empty if no column is NULL; otherwise a clear bit means NULL.
func (t Tuple) Split() (columnCount int, bitmap, data []byte, err error) {
	if len(t) < tupleHeaderSize {
		return 0, nil, nil, fmt.Errorf("%w: tuple of %d bytes has no header", ErrMalformed, len(t))
	}
	columnCount = int(native.Uint16(t) & columnCountMask)
	bitmapEnd, dataStart := tupleHeaderSize, int(t[4])-visibilitySize
	if t[2]&tupleHasNulls != 0 {
		bitmapEnd += (columnCount + 7) / 8
	}
	if dataStart < bitmapEnd || dataStart > len(t) {
		return 0, nil, nil, fmt.Errorf("%w: tuple of %d bytes and %d columns has the data offset %d", ErrMalformed, len(t), columnCount, dataStart)
	}
	return columnCount, t[tupleHeaderSize:bitmapEnd], t[dataStart:], nil
}

// IsNull reports whether a bitmap from Split marks the stored column at index as NULL.
func IsNull(bitmap []byte, index int) bool {
	return len(bitmap) > 0 && bitmap[index>>3]>>(index&7)&1 == 0
}

// TID is the address of a tuple in its file.
type TID struct {
	PageNumber   uint32
	OffsetNumber uint16
}

// HeapOperation is what a heap record does.
type HeapOperation uint8

// The heap operations.
const (
	// HeapOther changes no row: locking, pruning, freezing, or an in-place update of statistics.
	HeapOther HeapOperation = iota
	HeapInsert
	HeapUpdate
	HeapDelete
	// HeapConfirmInsert and HeapCancelInsert end the preceding speculative insert.
	HeapConfirmInsert
	HeapCancelInsert
	HeapTruncate
)

// NewTuple is a tuple that a heap record writes.
type NewTuple struct {
	// Tuple is empty if only the block's image has it.
	Tuple Tuple
	TID   TID
}

// Heap is a parsed record of ManagerHeap or ManagerHeap2.
type Heap struct {
	Operation HeapOperation
	// Locator has only its Database for HeapTruncate.
	Locator Locator
	// IsLogical is set if the record is complete enough for logical decoding. It is not set for
	// system catalogs, for VACUUM FULL and CLUSTER, and for a delete without a replica identity.
	IsLogical     bool
	IsSpeculative bool
	IsTOASTChunk  bool
	// HasSuccessor is set if the next record continues this multi-row insert.
	HasSuccessor bool
	New          []NewTuple
	// PrefixSize and SuffixSize count the bytes of column data that an update omits, because they
	// equal the first and last bytes of the old version. They are 0 if IsLogical.
	PrefixSize, SuffixSize int
	// Old is the logged replica identity of an update or a delete, or empty.
	Old    Tuple
	OldTID TID
	// Truncated holds the OIDs of the relations of HeapTruncate.
	Truncated []uint32
}

// changesRows reports whether the operation of a heap record is other than HeapOther.
func (r *Record) changesRows() bool {
	if r.Manager == ManagerHeap2 {
		return r.Info&heapOperationMask == infoMultiInsert
	}
	return r.Info&heapOperationMask <= infoConfirm
}

// Parse sets h from record, reusing its slices. The tuples point into the record.
func (h *Heap) Parse(record *Record) error {
	*h = Heap{New: h.New[:0], Truncated: h.Truncated[:0]}
	info, isValid := record.Info&heapOperationMask, true
	switch {
	case !record.changesRows():
		return nil
	case info == infoTruncate:
		isValid = h.parseTruncate(record.Main)
	case len(record.Blocks) == 0 || record.Blocks[0].ID != 0:
		isValid = false
	default:
		block := &record.Blocks[0]
		h.Locator = block.Locator
		switch {
		case record.Manager == ManagerHeap2:
			isValid = h.parseMultiInsert(record.Main, block, record.Info&heapInitPage != 0)
		case info == infoInsert:
			isValid = h.parseInsert(record.Main, block)
		case info == infoUpdate, info == infoHOTUpdate:
			isValid = h.parseUpdate(record.Main, record.Blocks)
		case info == infoDelete:
			isValid = h.parseDelete(record.Main, block)
		default:
			h.Operation, h.IsLogical = HeapConfirmInsert, true
		}
	}
	if !isValid {
		return record.newError("heap data")
	}
	return nil
}

// RestoreTuples sets those of h.New that only the image in record has.
func (h *Heap) RestoreTuples(record *Record) error {
	if len(h.New) == 0 || len(h.New[0].Tuple) > 0 {
		return nil
	}
	page, err := record.Blocks[0].RestoreImage()
	if err != nil {
		return err
	}
	for index := range h.New {
		found, _ := page.FindTuple(h.New[index].TID.OffsetNumber)
		h.New[index].Tuple = found.Tuple
	}
	return nil
}

func (h *Heap) setInsertFlags(flags uint8) {
	h.Operation = HeapInsert
	h.IsLogical, h.IsSpeculative, h.IsTOASTChunk = flags&insertLogical != 0, flags&insertSpeculative != 0, flags&insertIntoTOAST != 0
}

func (h *Heap) parseInsert(main []byte, block *Block) bool {
	if len(main) < insertSize {
		return false
	}
	h.setInsertFlags(main[2])
	h.New = append(h.New, NewTuple{block.Data, TID{block.PageNumber, native.Uint16(main)}})
	return true
}

func (h *Heap) parseMultiInsert(main []byte, block *Block, initializesPage bool) bool {
	if len(main) < multiInsertSize {
		return false
	}
	h.setInsertFlags(main[0])
	h.HasSuccessor = main[0]&insertLastInMulti == 0
	count, offsetNumbers := int(native.Uint16(main[2:])), main[multiInsertSize:]
	if count > PageSize/linePointerSize || !initializesPage && len(offsetNumbers) < 2*count {
		return false
	}
	end := 0
	for index := range count {
		tuple := NewTuple{TID: TID{block.PageNumber, uint16(index + 1)}}
		if !initializesPage {
			tuple.TID.OffsetNumber = native.Uint16(offsetNumbers[2*index:])
		}
		if len(block.Data) > 0 {
			start := alignUp(end, 2) + 2
			if start > len(block.Data) {
				return false
			}
			if end = start + tupleHeaderSize + int(native.Uint16(block.Data[start-2:])); end > len(block.Data) {
				return false
			}
			tuple.Tuple = block.Data[start:end]
		}
		h.New = append(h.New, tuple)
	}
	return end == len(block.Data)
}

func (h *Heap) parseUpdate(main []byte, blocks []Block) bool {
	if len(main) < updateSize {
		return false
	}
	flags, data := main[7], blocks[0].Data
	h.Operation, h.IsLogical = HeapUpdate, flags&updateLogical != 0
	h.OldTID = TID{blocks[0].PageNumber, native.Uint16(main[4:])}
	// Block 1 is the old version's page if that is another page. Later ids are visibility map pages.
	if len(blocks) > 1 && blocks[1].ID == 1 {
		h.OldTID.PageNumber = blocks[1].PageNumber
	}
	if flags&updateHasOld != 0 {
		h.Old = main[updateSize:]
	}
	if flags&updateHasPrefix != 0 && len(data) >= 2 {
		h.PrefixSize, data = int(native.Uint16(data)), data[2:]
	}
	if flags&updateHasSuffix != 0 && len(data) >= 2 {
		h.SuffixSize, data = int(native.Uint16(data)), data[2:]
	}
	h.New = append(h.New, NewTuple{data, TID{blocks[0].PageNumber, native.Uint16(main[12:])}})
	return !h.IsLogical || flags&(updateHasPrefix|updateHasSuffix) == 0
}

func (h *Heap) parseDelete(main []byte, block *Block) bool {
	if len(main) < deleteSize {
		return false
	}
	h.Operation, h.OldTID = HeapDelete, TID{block.PageNumber, native.Uint16(main[4:])}
	switch flags := main[7]; {
	case flags&deleteSpeculative != 0:
		h.Operation, h.IsLogical = HeapCancelInsert, true
	case flags&deleteHasOld != 0:
		h.Old, h.IsLogical = main[deleteSize:], true
	}
	return true
}

func (h *Heap) parseTruncate(main []byte) bool {
	if len(main) < truncateSize || len(main)-truncateSize != 4*int(native.Uint32(main[4:])) {
		return false
	}
	h.Operation, h.IsLogical, h.Locator.Database = HeapTruncate, true, native.Uint32(main)
	for oids := main[truncateSize:]; len(oids) > 0; oids = oids[4:] {
		h.Truncated = append(h.Truncated, native.Uint32(oids))
	}
	return true
}
