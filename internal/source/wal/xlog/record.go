package xlog

import (
	"fmt"
	"slices"

	"slipstream/internal/change"
)

// Manager is a resource manager: the subsystem that wrote a record.
type Manager uint8

// The resource managers whose records the decoder interprets.
const (
	ManagerXLOG        Manager = 0
	ManagerTransaction Manager = 1
	ManagerDatabase    Manager = 4
	ManagerStandby     Manager = 8
	ManagerHeap2       Manager = 9
	ManagerHeap        Manager = 10
)

const (
	maxBlockID      = 32
	tagTopLevelXID  = 252
	tagOrigin       = 253
	tagLongMainData = 254
	tagMainData     = 255

	blockForkMask     = 0x0f
	blockHasImage     = 0x10
	blockSameRelation = 0x80

	locatorSize = 12
)

// Locator identifies the file of a relation.
type Locator struct {
	Tablespace, Database, Number uint32
}

func parseLocator(encoded []byte) Locator {
	return Locator{native.Uint32(encoded), native.Uint32(encoded[4:]), native.Uint32(encoded[8:])}
}

// Block is a record's reference to one page.
type Block struct {
	Locator
	// Data is the manager's data about the page. It may be omitted if the block has an image.
	Data       []byte
	image      []byte
	PageNumber uint32
	ID         uint8
	// Fork is 0 for the main fork of a relation.
	Fork                 uint8
	imageFlags           uint8
	holeOffset, holeSize uint16
	dataSize, imageSize  uint16
}

// Record is one WAL record.
type Record struct {
	// Start is the record's LSN, and End is the position that follows it.
	Start, End change.Position
	// XID is the id of the innermost subtransaction, or 0.
	XID uint32
	// TopXID is the id of the top-level transaction in a subtransaction's first record, else 0.
	TopXID  uint32
	Manager Manager
	// Info is the manager's operation code and flags.
	Info     uint8
	Checksum uint32
	Blocks   []Block
	Main     []byte
}

// Clone returns a copy that shares no memory with the record.
func (r *Record) Clone() *Record {
	clone := *r
	clone.Main, clone.Blocks = slices.Clone(r.Main), slices.Clone(r.Blocks)
	for index := range clone.Blocks {
		block := &clone.Blocks[index]
		block.Data, block.image = slices.Clone(block.Data), slices.Clone(block.image)
	}
	return &clone
}

func (r *Record) isRelevant() bool {
	switch r.Manager {
	case ManagerXLOG, ManagerTransaction, ManagerDatabase:
		return true
	case ManagerHeap, ManagerHeap2:
		return r.TopXID != 0 || r.changesRows()
	}
	return r.TopXID != 0 || r.isRunningTransactions() || r.isLockList()
}

func (r *Record) newError(part string) error {
	return fmt.Errorf("%w: invalid %s in the record at %s (resource manager %d, info %#x)", ErrMalformed, part, r.Start, r.Manager, r.Info)
}

// parseBody parses what follows the fixed header: tagged headers, then each block's image and
// data, then the main data. r.Blocks must have the capacity for every block id.
func (r *Record) parseBody(body []byte, compressedFlags uint8) error {
	r.TopXID, r.Blocks = 0, r.Blocks[:0]
	payloadSize := 0
	for hasMain := false; len(body) > payloadSize && !hasMain; {
		switch tag := body[0]; {
		case tag <= maxBlockID:
			if body = r.parseBlockHeader(body, compressedFlags); body == nil {
				return r.newError("block header")
			}
			block := &r.Blocks[len(r.Blocks)-1]
			payloadSize += int(block.imageSize) + int(block.dataSize)
		case tag == tagMainData && len(body) >= 2:
			payloadSize, body, hasMain = payloadSize+int(body[1]), body[2:], true
		case tag == tagLongMainData && len(body) >= 5:
			payloadSize, body, hasMain = payloadSize+int(native.Uint32(body[1:])), body[5:], true
		case tag == tagTopLevelXID && len(body) >= 5:
			r.TopXID, body = native.Uint32(body[1:]), body[5:]
		case tag == tagOrigin && len(body) >= 3:
			body = body[3:]
		default:
			return r.newError("header tag")
		}
	}
	if len(body) != payloadSize {
		return r.newError("payload length")
	}
	for index := range r.Blocks {
		block := &r.Blocks[index]
		block.image, body = body[:block.imageSize], body[block.imageSize:]
		block.Data, body = body[:block.dataSize], body[block.dataSize:]
	}
	r.Main = body
	return nil
}

// parseBlockHeader appends a block and returns the bytes after its header, or nil if it is invalid.
func (r *Record) parseBlockHeader(body []byte, compressedFlags uint8) []byte {
	count := len(r.Blocks)
	if len(body) < 8 || count > 0 && r.Blocks[count-1].ID >= body[0] {
		return nil
	}
	r.Blocks = r.Blocks[:count+1]
	block, flags := &r.Blocks[count], body[1]
	block.ID, block.Fork, block.dataSize, block.imageSize = body[0], flags&blockForkMask, native.Uint16(body[2:]), 0
	body = body[4:]
	if flags&blockHasImage != 0 {
		if len(body) < 9 {
			return nil
		}
		block.imageSize, block.holeOffset, block.imageFlags = native.Uint16(body), native.Uint16(body[2:]), body[4]
		body = body[5:]
		switch {
		case block.imageFlags&imageHasHole == 0:
			block.holeSize = 0
		case block.imageFlags&compressedFlags == 0:
			block.holeSize = PageSize - block.imageSize
		default:
			block.holeSize, body = native.Uint16(body), body[2:]
		}
	}
	switch {
	case flags&blockSameRelation == 0 && len(body) >= locatorSize+4:
		block.Locator, body = parseLocator(body), body[locatorSize:]
	case flags&blockSameRelation != 0 && len(body) >= 4 && count > 0:
		block.Locator = r.Blocks[count-1].Locator
	default:
		return nil
	}
	block.PageNumber = native.Uint32(body)
	return body[4:]
}
