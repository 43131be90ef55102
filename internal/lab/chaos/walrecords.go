package chaos

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"slipstream/internal/lab/checker"
)

// The layout of PostgreSQL's WAL: see access/xlog_internal.h and access/xlogrecord.h.
const (
	walPageSize         = 8192
	shortPageHeaderSize = 24
	longPageHeaderSize  = 40
	continuesRecordFlag = 0x1
	longPageHeaderFlag  = 0x2
	recordAlignment     = 8
	recordHeaderSize    = 24
	recordCRCOffset     = 20
	maxRecordSize       = 1 << 30
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// walRecord is a whole record, with its header.
type walRecord []byte

func (r walRecord) getSize() int   { return int(binary.NativeEndian.Uint32(r)) }
func (r walRecord) getXID() uint32 { return binary.NativeEndian.Uint32(r[4:]) }

func (r walRecord) isCommit() bool {
	const transactionManager, operationMask, commitOperation = 1, 0x70, 0
	return r[17] == transactionManager && r[16]&operationMask == commitOperation
}

// isMessage reports whether pg_logical_emit_message wrote r, which then ends with the prefix, a zero byte and the content.
func (r walRecord) isMessage() bool {
	const messageManager = 21
	return r[17] == messageManager
}

func (r walRecord) hasValidCRC() bool {
	sum := crc32.Update(crc32.Checksum(r[recordHeaderSize:], castagnoliTable), castagnoliTable, r[:recordCRCOffset])
	return sum == binary.NativeEndian.Uint32(r[recordCRCOffset:])
}

// recordSplitter finds the records in a physical replication stream. It deliberately shares no code with the WAL decoder, which it judges.
type recordSplitter struct {
	// position is that of unread[0]. It starts at the start or end of a record.
	position checker.LSN
	unread   []byte
	partial  walRecord
}

// write takes the next bytes of the stream, and calls visit for each record that they complete. record is valid only during that call.
func (s *recordSplitter) write(data []byte, visit func(record walRecord, end checker.LSN) error) error {
	rest := append(s.unread, data...)
	for {
		size, isPayload := s.measureNextPart(rest)
		if size > len(rest) {
			s.unread = append(s.unread[:0], rest...)
			return nil
		}
		if isPayload {
			s.partial = append(s.partial, rest[:size]...)
		}
		rest, s.position = rest[size:], s.position+checker.LSN(size)
		if len(s.partial) == 0 {
			continue
		}
		recordSize := s.partial.getSize()
		if recordSize < recordHeaderSize || recordSize > maxRecordSize {
			return fmt.Errorf("the WAL record before %s has the size %d", s.position, recordSize)
		} else if len(s.partial) < recordSize {
			continue
		}
		record := s.partial[:recordSize]
		if s.partial = s.partial[:0]; !record.hasValidCRC() {
			return fmt.Errorf("the WAL record before %s has a wrong checksum", s.position)
		}
		if err := visit(record, s.position); err != nil {
			return err
		}
	}
}

// measureNextPart returns the size of the page header, padding or part of a record at position. It can exceed len(rest).
func (s *recordSplitter) measureNextPart(rest []byte) (size int, isPayload bool) {
	pageRemainder := walPageSize - int(s.position%walPageSize)
	switch {
	case len(rest) < recordAlignment:
		return recordAlignment, false
	case pageRemainder == walPageSize:
		flags := binary.NativeEndian.Uint16(rest[2:])
		if flags&continuesRecordFlag == 0 {
			s.partial = s.partial[:0] // A crash has lost the rest of that record.
		}
		if flags&longPageHeaderFlag != 0 {
			return longPageHeaderSize, false
		}
		return shortPageHeaderSize, false
	case len(s.partial) > 0:
		size = s.partial.getSize() - len(s.partial)
	default:
		if size = walRecord(rest).getSize(); size == 0 {
			return pageRemainder, false // Zeros follow a segment switch.
		}
	}
	return min((size+recordAlignment-1)&^(recordAlignment-1), pageRemainder), true
}
