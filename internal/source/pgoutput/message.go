package pgoutput

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"slipstream/internal/change"
)

// errProtocol is wrapped by every error about a malformed or misplaced message.
var errProtocol = errors.New("pgoutput protocol violation")

// The message types of pgoutput protocol version 2 without the options messages and two_phase.
const (
	messageBegin        = 'B'
	messageCommit       = 'C'
	messageOrigin       = 'O'
	messageRelation     = 'R'
	messageType         = 'Y'
	messageInsert       = 'I'
	messageUpdate       = 'U'
	messageDelete       = 'D'
	messageTruncate     = 'T'
	messageStreamStart  = 'S'
	messageStreamStop   = 'E'
	messageStreamCommit = 'c'
	messageStreamAbort  = 'A'
)

// The tags of a tuple and of its values.
const (
	tupleKey       = 'K'
	tupleOld       = 'O'
	tupleNew       = 'N'
	valueNull      = 'n'
	valueUnchanged = 'u'
	valueText      = 't'
	valueBinary    = 'b'
)

// cursor reads the big-endian fields of one message. A read past the end sets truncated and
// returns zero.
type cursor struct {
	rest      []byte
	truncated bool
}

func (c *cursor) readBytes(size int) []byte {
	if size > len(c.rest) {
		c.rest, c.truncated = nil, true
		return nil
	}
	field := c.rest[:size]
	c.rest = c.rest[size:]
	return field
}

func (c *cursor) readByte() byte {
	if field := c.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (c *cursor) readUint16() uint16 {
	if field := c.readBytes(2); field != nil {
		return binary.BigEndian.Uint16(field)
	}
	return 0
}

func (c *cursor) readUint32() uint32 {
	if field := c.readBytes(4); field != nil {
		return binary.BigEndian.Uint32(field)
	}
	return 0
}

func (c *cursor) readUint64() uint64 {
	if field := c.readBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

func (c *cursor) readString() string {
	text, rest, found := bytes.Cut(c.rest, []byte{0})
	c.rest, c.truncated = rest, c.truncated || !found
	return string(text)
}

// checkEnd returns an error unless exactly the whole message has been read.
func (c *cursor) checkEnd() error {
	if c.truncated {
		return fmt.Errorf("%w: the message is truncated", errProtocol)
	}
	if len(c.rest) > 0 {
		return fmt.Errorf("%w: %d bytes follow the last field", errProtocol, len(c.rest))
	}
	return nil
}

// readTuple converts a TupleData field with columnCount values and appends it to tuple.
func (c *cursor) readTuple(tuple change.Tuple, columnCount int, allowUnchanged bool) (change.Tuple, error) {
	if count := int(c.readUint16()); count != columnCount {
		return nil, fmt.Errorf("%w: the tuple has %d values, but its relation has %d columns", errProtocol, count, columnCount)
	}
	for index := range columnCount {
		switch tag := c.readByte(); {
		case tag == valueBinary || tag == valueText:
			tuple = tuple.AppendData(c.readBytes(int(c.readUint32())))
		case tag == valueNull:
			tuple = tuple.AppendNull()
		case tag == valueUnchanged && allowUnchanged:
			tuple = tuple.AppendUnchanged()
		default:
			return nil, fmt.Errorf("%w: unexpected tag %q for the value at index %d", errProtocol, tag, index)
		}
	}
	return tuple, nil
}

// readCommitFields reads the fields that Commit and Stream Commit share, and returns the bounds and the time of the commit record.
func (c *cursor) readCommitFields() (start, end change.Position, commitTime change.CommitTime) {
	c.readByte() // flags
	start, end = change.Position(c.readUint64()), change.Position(c.readUint64())
	return start, end, change.NewCommitTime(int64(c.readUint64()))
}
