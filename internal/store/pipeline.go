package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/schema"
)

const (
	// maxInlineWriteBytes fits the socket's buffer. A longer write runs beside the reading of the
	// responses, so that the server never blocks on a write while this side does.
	maxInlineWriteBytes = 64 << 10
	// maxPreparedStatements bounds a session's memory in the server.
	maxPreparedStatements  = 1024
	maxRetainedBufferBytes = 1 << 20
	// A value of minReferencedBytes is written from its own memory.
	minReferencedBytes = 32 << 10
	// maxCopyDataBytes bounds the part of one row in a message of COPY, which the server reads as a whole.
	maxCopyDataBytes = 256 << 10
	anyRowCount      = -1
)

// statement is SQL with binary parameters. A pipeline prepares each *statement once.
type statement struct {
	sql            string
	parameterTypes []uint32
	// description names the statement in errors.
	description string
	// table is set if the statement writes rows of a replicated table.
	table change.TableID
}

type expectation struct {
	statement *statement
	rowCount  int
	// onRow, if set, receives each result row in binary format.
	onRow func(values [][]byte)
}

// pipeline sends statements, COPY included, in one write and checks their row counts. pgconn's
// own pipeline cannot carry COPY, and copies every parameter.
type pipeline struct {
	conn     *pgconn.PgConn
	buffer   []byte
	isBroken bool
	// references complete buffer, and have referencedBytes in all.
	references      []valueReference
	referencedBytes int
	// messageLength is that of the unfinished message.
	messageLength lengthField

	names        map[*statement]string
	nameCount    int
	unconfirmed  []*statement // parsed in this round trip
	expectations []expectation
	rowWork      rowWork
}

// valueReference is data that belongs before an offset of pipeline.buffer.
type valueReference struct {
	offset int
	data   []byte
}

// lengthField is at an offset of pipeline.buffer, and follows referencedBytes in references.
type lengthField struct{ offset, referencedBytes int }

// bufferPool has the buffers of the pipelines that have no queued message.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func newPipeline(conn *pgconn.PgConn) *pipeline {
	return &pipeline{conn: conn, names: map[*statement]string{}}
}

func (p *pipeline) beginMessage(messageType byte) {
	if p.buffer == nil {
		p.buffer = *bufferPool.Get().(*[]byte)
	}
	p.buffer = append(p.buffer, messageType)
	p.messageLength = p.appendLengthField()
}

func (p *pipeline) endMessage() { p.completeLengthField(p.messageLength, 0) }

func (p *pipeline) appendLengthField() lengthField {
	p.appendUint32(0)
	return lengthField{len(p.buffer) - 4, p.referencedBytes}
}

// completeLengthField sets field to the size of everything from its own start on, less excludedBytes.
func (p *pipeline) completeLengthField(field lengthField, excludedBytes int) {
	binary.BigEndian.PutUint32(p.buffer[field.offset:], uint32(len(p.buffer)-field.offset+p.referencedBytes-field.referencedBytes-excludedBytes))
}

// appendValue appends to buffer, which becomes p.buffer. value must not change until the statements have run.
func (p *pipeline) appendValue(buffer, value []byte) []byte {
	if len(value) < minReferencedBytes {
		return append(buffer, value...)
	}
	p.references, p.referencedBytes = append(p.references, valueReference{len(buffer), value}), p.referencedBytes+len(value)
	return buffer
}

// writeMessages writes the buffer with the references.
func (p *pipeline) writeMessages() {
	parts, offset := make(net.Buffers, 0, 2*len(p.references)+1), 0
	for _, reference := range p.references {
		parts, offset = append(parts, p.buffer[offset:reference.offset], reference.data), reference.offset
	}
	parts = append(parts, p.buffer[offset:])
	if _, err := parts.WriteTo(p.conn.Conn()); err != nil {
		_ = p.conn.Conn().Close() // readResponses fails too.
	}
}

func (p *pipeline) appendString(text string) { p.buffer = append(append(p.buffer, text...), 0) }
func (p *pipeline) appendUint16(value int) {
	p.buffer = binary.BigEndian.AppendUint16(p.buffer, uint16(value))
}
func (p *pipeline) appendUint32(value uint32) {
	p.buffer = binary.BigEndian.AppendUint32(p.buffer, value)
}

func (p *pipeline) prepareStatement(prepared *statement) string {
	name, found := p.names[prepared]
	if found {
		return name
	}
	if len(p.names) >= maxPreparedStatements {
		for evicted, evictedName := range p.names {
			delete(p.names, evicted)
			p.beginMessage('C')
			p.appendString("S" + evictedName)
			p.endMessage()
			break
		}
	}
	p.nameCount++
	name = "apply_" + strconv.Itoa(p.nameCount)
	p.names[prepared], p.unconfirmed = name, append(p.unconfirmed, prepared)
	p.beginMessage('P')
	p.appendString(name)
	p.appendString(prepared.sql)
	p.appendUint16(len(prepared.parameterTypes))
	for _, typeOID := range prepared.parameterTypes {
		p.appendUint32(typeOID)
	}
	p.endMessage()
	return name
}

// addStatement queues an execution. appendParameter appends the binary value of one parameter to
// buffer. The result is valid until the next call.
func (p *pipeline) addStatement(added *statement, expectedRowCount int, appendParameter func(index int)) *expectation {
	name := p.prepareStatement(added)
	p.beginMessage('B')
	p.appendString("")
	p.appendString(name)
	p.appendUint16(1) // One format code for all parameters:
	p.appendUint16(1) // binary.
	p.appendUint16(len(added.parameterTypes))
	for index := range added.parameterTypes {
		length := p.appendLengthField()
		appendParameter(index)
		p.completeLengthField(length, 4)
	}
	p.appendUint16(1) // The same for the results.
	p.appendUint16(1)
	p.endMessage()
	p.beginMessage('E')
	p.appendString("")
	p.appendUint32(0)
	p.endMessage()
	p.expectations = append(p.expectations, expectation{statement: added, rowCount: expectedRowCount})
	return &p.expectations[len(p.expectations)-1]
}

// addCopy queues a COPY FROM STDIN in binary format.
func (p *pipeline) addCopy(added *statement, columnCount int, rows []rowset.Row) {
	p.addStatement(added, len(rows), nil)
	p.beginMessage('d')
	p.buffer = append(p.buffer, "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"...)
	for _, row := range rows {
		p.appendUint16(columnCount)
		if len(row.Values) < minReferencedBytes {
			p.buffer = append(p.buffer, row.Values...)
			continue
		}
		for part := range slices.Chunk(row.Values, maxCopyDataBytes) {
			p.buffer = p.appendValue(p.buffer, part)
			p.endMessage()
			p.beginMessage('d')
		}
	}
	p.appendUint16(-1)
	p.endMessage()
	p.beginMessage('c')
	p.endMessage()
}

// runStatements sends the queued statements and returns the first error or wrong row count.
// Closing the socket cancels it.
func (p *pipeline) runStatements() error {
	if len(p.expectations) == 0 {
		return nil
	}
	p.beginMessage('S')
	p.endMessage()
	p.rowWork.begin(p.expectations, len(p.buffer)+p.referencedBytes)
	var writer sync.WaitGroup
	if len(p.buffer)+p.referencedBytes <= maxInlineWriteBytes {
		p.writeMessages()
	} else {
		writer.Go(p.writeMessages)
	}
	err := p.readResponses()
	if table := p.rowWork.end(); table != 0 {
		if running, isKnown := errors.AsType[*rowset.TableError](err); isKnown {
			table = running.Table
		}
		// The signal can still be on its way. A broken session also keeps a worker from repeating the statements.
		p.isBroken, err = true, schema.NewRejectedRowError(table, schema.ErrSlowRows)
	}
	writer.Wait()
	clear(p.expectations)
	p.references, p.referencedBytes = nil, 0
	if cap(p.buffer) <= maxRetainedBufferBytes {
		bufferPool.Put(new(p.buffer[:0]))
	}
	p.buffer, p.expectations, p.unconfirmed = nil, p.expectations[:0], p.unconfirmed[:0]
	return err
}

func (p *pipeline) readResponses() (firstErr error) {
	expectations, unconfirmed := p.expectations, p.unconfirmed
	var err error
	for err == nil {
		var message pgproto3.BackendMessage
		message, err = p.conn.ReceiveMessage(context.Background())
		switch message := message.(type) {
		case *pgproto3.ParseComplete:
			unconfirmed = unconfirmed[1:]
		case *pgproto3.DataRow:
			if onRow := expectations[0].onRow; onRow != nil {
				onRow(message.Values)
			}
		case *pgproto3.CommandComplete:
			if firstErr == nil {
				firstErr = expectations[0].checkRowCount(message.CommandTag)
			}
			expectations = expectations[1:]
		case *pgproto3.ErrorResponse:
			if firstErr == nil {
				firstErr = pgconn.ErrorResponseToPgError(message)
				if len(expectations) > 0 {
					failed := expectations[0].statement
					firstErr = fmt.Errorf("%s: %w", failed.description, schema.ClassifyWriteError(failed.table, firstErr))
					if failed.table != 0 {
						firstErr = &rowset.TableError{Table: failed.table, Err: firstErr}
					}
				}
			}
		case *pgproto3.ReadyForQuery:
			for _, skipped := range unconfirmed {
				delete(p.names, skipped)
			}
			return firstErr
		}
	}
	p.isBroken = true
	_ = p.conn.Conn().Close() // Ends the write.
	return fmt.Errorf("lost a store connection: %w", err)
}

func (e expectation) checkRowCount(tag []byte) error {
	if e.rowCount == anyRowCount {
		return nil
	}
	actual := pgconn.NewCommandTag(string(tag)).RowsAffected()
	if actual == int64(e.rowCount) {
		return nil
	}
	err := fmt.Errorf("%w: %s affected %d rows; expected %d", rowset.ErrMismatch, e.statement.description, actual, e.rowCount)
	if e.statement.table == 0 {
		return err
	}
	return schema.NewRejectedRowError(e.statement.table, err)
}
