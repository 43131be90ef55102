package xlog

import (
	"fmt"

	"slipstream/internal/source/wal/compression"
)

const (
	imageHasHole    = 0x01
	imagePGLZ       = 0x04
	imageLZ4        = 0x08
	imageZSTD       = 0x10
	imageCompressed = imagePGLZ | imageLZ4 | imageZSTD

	heapPageHeaderSize = 24
	linePointerSize    = 4
	linePointerNormal  = 1
	// visibilitySize is the size of the tuple header fields that precede a Tuple on a page.
	visibilitySize = 18

	xmaxLockOnly = 0x0080
	xmaxInvalid  = 0x0800
	xmaxIsMulti  = 0x1000
)

var imageMethods = map[uint8]compression.Method{imagePGLZ: compression.PGLZ, imageLZ4: compression.LZ4, imageZSTD: compression.ZSTD}

// Page is a heap page.
type Page [PageSize]byte

// StoredTuple is a tuple on a Page.
type StoredTuple struct {
	Tuple Tuple
	// InsertXID is the transaction that inserted the tuple.
	InsertXID uint32
	// DeleteXID is the transaction that deleted or updated it, or 0 if there is none or it is a multixact.
	DeleteXID uint32
}

// RestoreImage returns the block's full-page image, which includes the effect of its record.
func (b *Block) RestoreImage() (*Page, error) {
	holeStart, holeEnd := int(b.holeOffset), int(b.holeOffset)+int(b.holeSize)
	size := PageSize - int(b.holeSize)
	method, isCompressed := imageMethods[b.imageFlags&imageCompressed]
	if len(b.image) == 0 || holeEnd > PageSize || !isCompressed && len(b.image) != size {
		return nil, fmt.Errorf("%w: image of page %d has %d bytes and the hole [%d, %d)", ErrMalformed, b.PageNumber, len(b.image), holeStart, holeEnd)
	}
	page := new(Page)
	if !isCompressed {
		copy(page[:], b.image)
	} else if err := compression.Decompress(method, page[:size], b.image); err != nil {
		return nil, fmt.Errorf("%w: image of page %d: %w", ErrMalformed, b.PageNumber, err)
	}
	copy(page[holeEnd:], page[holeStart:size])
	clear(page[holeStart:holeEnd])
	return page, nil
}

// CountItems returns the number of line pointers. Their offset numbers start at 1.
func (p *Page) CountItems() uint16 {
	lower := min(max(native.Uint16(p[12:]), heapPageHeaderSize), PageSize)
	return (lower - heapPageHeaderSize) / linePointerSize
}

// FindTuple returns the tuple with an offset number, or false if that line pointer has none.
func (p *Page) FindTuple(offsetNumber uint16) (StoredTuple, bool) {
	if offsetNumber == 0 || offsetNumber > p.CountItems() {
		return StoredTuple{}, false
	}
	pointer := native.Uint32(p[heapPageHeaderSize+linePointerSize*(offsetNumber-1):])
	start, state, size := pointer&0x7fff, pointer>>15&3, pointer>>17
	if state != linePointerNormal || size < visibilitySize+tupleHeaderSize || start+size > PageSize {
		return StoredTuple{}, false
	}
	item := p[start : start+size]
	stored := StoredTuple{Tuple: item[visibilitySize:], InsertXID: native.Uint32(item)}
	if native.Uint16(stored.Tuple[2:])&(xmaxLockOnly|xmaxInvalid|xmaxIsMulti) == 0 {
		stored.DeleteXID = native.Uint32(item[4:])
	}
	return stored, true
}
