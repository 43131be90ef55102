package xlog

// CountRecords returns the number of records that start in a WAL page, and the number of page images in them. It needs
// no other page and verifies no checksum, so it suits sampling. The headers that it reads are the same in PostgreSQL 14.
func CountRecords(page *[PageSize]byte) (recordCount, imageCount int) {
	alignSize := func(size uint32) int64 { return (int64(size) + recordAlignment - 1) &^ (recordAlignment - 1) }
	offset, flags := int64(pageHeaderSize), native.Uint16(page[2:])
	if flags&pageHasLongHeader != 0 {
		offset = longPageHeaderSize
	}
	if flags&pageContinuesRecord != 0 {
		offset += alignSize(native.Uint32(page[16:]))
	}
	for offset < PageSize {
		size := native.Uint32(page[offset:])
		if size < recordHeaderSize {
			break
		}
		recordCount++
		imageCount += countImages(page[min(offset+recordHeaderSize, PageSize):], int(size-recordHeaderSize))
		offset += alignSize(size)
	}
	return recordCount, imageCount
}

// countImages reads the block headers at the start of a record's body, which has bodySize bytes and may be cut short.
func countImages(body []byte, bodySize int) (imageCount int) {
	const blockHeaderSize, imageHeaderSize, holeSizeBytes, locatorSize, pageNumberSize = 4, 5, 2, 12, 4
	for offset := 0; offset < bodySize && offset+blockHeaderSize+imageHeaderSize <= len(body) && body[offset] <= maxBlockID; {
		header := body[offset:]
		offset += blockHeaderSize + pageNumberSize
		bodySize -= int(native.Uint16(header[2:]))
		if header[1]&blockSameRelation == 0 {
			offset += locatorSize
		}
		if header[1]&blockHasImage != 0 {
			imageCount++
			offset += imageHeaderSize
			bodySize -= int(native.Uint16(header[4:]))
			if header[8]&imageHasHole != 0 && header[8]&(imageLZ4|imageZSTD) != 0 {
				offset += holeSizeBytes
			}
		}
	}
	return imageCount
}
