package store

import (
	"context"
	"encoding/binary"
	"fmt"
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
	anyRowCount            = -1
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
	// messageStart and fieldStart are the offsets of the length fields that are not yet known.
	messageStart, fieldStart int

	names        map[*statement]string
	nameCount    int
	unconfirmed  []*statement // parsed in this round trip
	expectations []expectation
}

// bufferPool has the buffers of the pipelines that have no queued message.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func newPipeline(conn *pgconn.PgConn) *pipeline {
	return &pipeline{conn: conn, names: map[*statement]string{}}
}

func (p *pipeline) beginMessage(messageType byte) {
	if p.buffer == nil {
		p.buffer = *bufferPool.Get().(*[]byte)
	}
	p.messageStart = len(p.buffer) + 1
	p.buffer = append(p.buffer, messageType, 0, 0, 0, 0)
}

func (p *pipeline) endMessage() {
	binary.BigEndian.PutUint32(p.buffer[p.messageStart:], uint32(len(p.buffer)-p.messageStart))
}

func (p *pipeline) appendString(text string) { p.buffer = append(append(p.buffer, text...), 0) }
func (p *pipeline) appendUint16(value int) {
	p.buffer = binary.BigEndian.AppendUint16(p.buffer, uint16(value))
}
func (p *pipeline) appendUint32(value uint32) {
	p.buffer = binary.BigEndian.AppendUint32(p.buffer, value)
}

func (p *pipeline) beginParameter() {
	p.fieldStart = len(p.buffer)
	p.appendUint32(0)
}

func (p *pipeline) endParameter() {
	binary.BigEndian.PutUint32(p.buffer[p.fieldStart:], uint32(len(p.buffer)-p.fieldStart-4))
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
		p.beginParameter()
		appendParameter(index)
		p.endParameter()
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
		p.buffer = append(p.buffer, row.Values...)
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
	var writer sync.WaitGroup
	write := func() {
		if _, err := p.conn.Conn().Write(p.buffer); err != nil {
			_ = p.conn.Conn().Close() // readResponses fails too.
		}
	}
	if len(p.buffer) <= maxInlineWriteBytes {
		write()
	} else {
		writer.Go(write)
	}
	err := p.readResponses()
	writer.Wait()
	clear(p.expectations)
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
	if actual := pgconn.NewCommandTag(string(tag)).RowsAffected(); actual != int64(e.rowCount) {
		return fmt.Errorf("%w: %s affected %d rows; expected %d", rowset.ErrMismatch, e.statement.description, actual, e.rowCount)
	}
	return nil
}
