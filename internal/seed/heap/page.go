package heap

import (
	"encoding/binary"
	"fmt"

	"slipstream/internal/storefiles/backup"
)

const pageBytes = backup.PageBytes

type page = [pageBytes]byte

// These are from PostgreSQL's bufpage.h, htup_details.h and varatt.h, for a little-endian machine.
const (
	flagsOffset, lowerOffset, upperOffset, specialOffset, versionOffset = 10, 12, 14, 16, 18
	pageHeaderBytes, layoutVersion, flagAllVisible                      = 24, 4, 0x0004
	linePointerBytes, linePointerNormal                                 = 4, 1

	blockOffset, attributeCountOffset, infomaskOffset, dataOffsetOffset, nullBitsOffset = 12, 18, 20, 22, 23
	attributeCountMask, hasNull, hasExternal, xminFrozen                                = 0x07ff, 0x0001, 0x0004, 0x0300

	externalHeader, onDiskTag, toastPointerBytes       = 0x01, 18, 18
	storedSizeOffset, storedSizeMask, toastTableOffset = 6, 1<<30 - 1, 14

	// pagesPerMapByte is the number of pages that a byte of the visibility map covers.
	pagesPerMapByte = 4
)

var byteOrder = binary.LittleEndian

// attribute is the storage format of a column.
type attribute struct {
	// Length is -1 for a variable length.
	Length, Alignment int
}

// relocator rewrites the pages of one heap, and counts what they contain.
type relocator struct {
	attributes []attribute
	// toastOID replaces the table in each TOAST pointer, and chunkBytes is the size of the rows to which it refers.
	toastOID   uint32
	chunkBytes int64

	rowCount, referencedChunkCount int64
}

func initializePage(p *page) {
	clear(p[:])
	byteOrder.PutUint16(p[lowerOffset:], pageHeaderBytes)
	byteOrder.PutUint16(p[upperOffset:], pageBytes)
	byteOrder.PutUint16(p[specialOffset:], pageBytes)
	byteOrder.PutUint16(p[versionOffset:], pageBytes|layoutVersion)
}

// relocatePage makes a page, whose rows one transaction has inserted, the all-visible and frozen page blockNumber.
func (r *relocator) relocatePage(p *page, blockNumber uint32) error {
	if backup.IsPageNew(p) {
		initializePage(p)
	}
	lower := int(byteOrder.Uint16(p[lowerOffset:]))
	if lower > pageBytes || byteOrder.Uint16(p[versionOffset:]) != pageBytes|layoutVersion {
		return fmt.Errorf("a page has the unknown header %x", p[:pageHeaderBytes])
	}
	for offset := pageHeaderBytes; offset+linePointerBytes <= lower; offset += linePointerBytes {
		pointer := byteOrder.Uint32(p[offset:])
		start, state, length := int(pointer&0x7fff), pointer>>15&3, int(pointer>>17)
		if state != linePointerNormal || start < lower || length <= nullBitsOffset || start+length > pageBytes {
			return fmt.Errorf("a page has the unexpected line pointer %#x", pointer)
		}
		row := p[start : start+length]
		byteOrder.PutUint16(row[blockOffset:], uint16(blockNumber>>16))
		byteOrder.PutUint16(row[blockOffset+2:], uint16(blockNumber))
		infomask := byteOrder.Uint16(row[infomaskOffset:])
		byteOrder.PutUint16(row[infomaskOffset:], infomask|xminFrozen)
		if r.rowCount++; infomask&hasExternal != 0 && !r.redirectToastPointers(row, infomask&hasNull != 0) {
			return fmt.Errorf("a row of %d bytes with a TOAST pointer does not have the layout of its table", length)
		}
	}
	byteOrder.PutUint16(p[flagsOffset:], flagAllVisible)
	backup.SetPageChecksum(p, blockNumber)
	return nil
}

// redirectToastPointers reports whether the row's values end exactly at its end.
func (r *relocator) redirectToastPointers(row []byte, hasNullBits bool) bool {
	offset := int(row[dataOffsetOffset])
	if r.toastOID == 0 || int(byteOrder.Uint16(row[attributeCountOffset:])&attributeCountMask) != len(r.attributes) ||
		offset > len(row) || hasNullBits && nullBitsOffset+(len(r.attributes)+7)/8 > offset {
		return false
	}
	for index, column := range r.attributes {
		if hasNullBits && row[nullBitsOffset+index/8]>>(index%8)&1 == 0 {
			continue
		}
		// A value with a header of one byte is not aligned. Padding is zero, and such a header is not.
		if offset < len(row) && (column.Length > 0 || row[offset] == 0) {
			offset = (offset + column.Alignment - 1) &^ (column.Alignment - 1)
		}
		if offset >= len(row) {
			return false
		}
		switch value := row[offset:]; {
		case column.Length > 0:
			offset += column.Length
		case value[0] == externalHeader:
			if len(value) < toastPointerBytes || value[1] != onDiskTag {
				return false
			}
			r.referencedChunkCount += (int64(byteOrder.Uint32(value[storedSizeOffset:])&storedSizeMask) + r.chunkBytes - 1) / r.chunkBytes
			byteOrder.PutUint32(value[toastTableOffset:], r.toastOID)
			offset += toastPointerBytes
		case value[0]&1 != 0:
			offset += int(value[0] >> 1)
		case len(value) >= 4:
			offset += int(byteOrder.Uint32(value) >> 2)
		default:
			return false
		}
	}
	return offset == len(row)
}

// pagesPerMapPage is the number of pages that a page of the visibility map covers.
const pagesPerMapPage = (pageBytes - pageHeaderBytes) * pagesPerMapByte

// formatMapPage makes p the page mapIndex of the visibility map of a heap whose pageCount pages are all frozen.
func formatMapPage(p *page, mapIndex, pageCount int64) {
	initializePage(p)
	remainingCount := pageCount - mapIndex*pagesPerMapPage
	for offset := pageHeaderBytes; offset < pageBytes && remainingCount > 0; offset, remainingCount = offset+1, remainingCount-pagesPerMapByte {
		p[offset] = 0xff >> (2 * (pagesPerMapByte - min(remainingCount, pagesPerMapByte)))
	}
	backup.SetPageChecksum(p, uint32(mapIndex))
}
