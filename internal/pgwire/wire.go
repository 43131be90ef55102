package pgwire

import (
	"bytes"
	"encoding/binary"
	"io"
	"iter"

	"github.com/jackc/pgerrcode"
)

const (
	// MaxNameSize is where PostgreSQL truncates the names of statements and portals.
	MaxNameSize = 63
	// MaxMessageSize bounds a client's message.
	MaxMessageSize = 16 << 20
)

// HeaderSize is the size of a message's type byte and length.
const HeaderSize = 5

// MessageReader buffers a stream of protocol messages. A failed read loses no input, so a read
// deadline can wake its goroutine at any time.
type MessageReader struct {
	source     io.Reader
	buffer     []byte
	Start, end int
}

func NewMessageReader(source io.Reader, size int) MessageReader {
	return MessageReader{source: source, buffer: make([]byte, size)}
}

// Unread returns the buffered input. It is valid until the next fill.
func (r *MessageReader) Unread() []byte { return r.buffer[r.Start:r.end] }

// Fill reads once. A full buffer doubles, up to maxSize.
func (r *MessageReader) Fill(maxSize int) error {
	if r.Start > 0 {
		r.Start, r.end = 0, copy(r.buffer, r.Unread())
	}
	if r.end == len(r.buffer) {
		r.Resize(min(2*len(r.buffer), maxSize))
	}
	count, err := r.source.Read(r.buffer[r.end:])
	r.end += count
	if count > 0 {
		return nil
	}
	return err
}

// ReadMessage returns the next message with its header. It is valid until the next read.
func (r *MessageReader) ReadMessage(maxSize int) ([]byte, error) {
	for {
		if unread := r.Unread(); len(unread) >= HeaderSize {
			size := GetMessageSize(unread)
			if size < HeaderSize || size > maxSize {
				return nil, NewError(pgerrcode.ProtocolViolation, "invalid message length %d: the limit is %d bytes", size-1, maxSize)
			}
			if size <= len(unread) {
				r.Start += size
				return unread[:size], nil
			}
		}
		if err := r.Fill(maxSize); err != nil {
			return nil, err
		}
	}
}

// Shrink reduces a buffer that has grown beyond size, as far as the unread input allows.
func (r *MessageReader) Shrink(size int) {
	if len(r.buffer) > size && len(r.Unread()) <= size {
		r.Resize(size)
	}
}

func (r *MessageReader) Resize(size int) {
	buffer := make([]byte, size)
	r.Start, r.end, r.buffer = 0, copy(buffer, r.Unread()), buffer
}

// GetMessageSize returns the size, with its header, of the message that starts data.
func GetMessageSize(data []byte) int { return 1 + int(binary.BigEndian.Uint32(data[1:])) }

// SplitMessages yields the messages in data, which are complete.
func SplitMessages(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := data; len(rest) > 0 && yield(rest[:GetMessageSize(rest)]); {
			rest = rest[GetMessageSize(rest):]
		}
	}
}

// FieldReader decodes a message body. After an error it returns zero values and IsMalformed is set.
type FieldReader struct {
	Rest        []byte
	IsMalformed bool
}

func (f *FieldReader) ReadBytes(count int) []byte {
	if count < 0 || count > len(f.Rest) {
		f.Rest, f.IsMalformed = nil, true
		return nil
	}
	field := f.Rest[:count:count]
	f.Rest = f.Rest[count:]
	return field
}

func (f *FieldReader) ReadUint8() byte {
	if field := f.ReadBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (f *FieldReader) ReadCString() []byte {
	field := f.ReadBytes(bytes.IndexByte(f.Rest, 0))
	f.ReadBytes(1)
	return field
}

// ReadName reads the name of a statement or portal.
func (f *FieldReader) ReadName() []byte {
	name := f.ReadCString()
	return name[:min(len(name), MaxNameSize)]
}

func (f *FieldReader) ReadUint16() int {
	if field := f.ReadBytes(2); field != nil {
		return int(binary.BigEndian.Uint16(field))
	}
	return 0
}

func (f *FieldReader) ReadInt32() int {
	if field := f.ReadBytes(4); field != nil {
		return int(int32(binary.BigEndian.Uint32(field)))
	}
	return 0
}

// ReadValue reads a length and a value, and returns nil for NULL.
func (f *FieldReader) ReadValue() []byte {
	if length := f.ReadInt32(); length != -1 {
		return f.ReadBytes(length)
	}
	return nil
}

// AppendMessage appends a message whose body is the concatenation of parts.
func AppendMessage(output []byte, messageType byte, parts ...string) []byte {
	length := 4
	for _, part := range parts {
		length += len(part)
	}
	output = binary.BigEndian.AppendUint32(append(output, messageType), uint32(length))
	for _, part := range parts {
		output = append(output, part...)
	}
	return output
}

func EncodeUint32(value uint32) string { return string(binary.BigEndian.AppendUint32(nil, value)) }

// EncodeSingleArgument returns the end of a Bind with one argument. The argument and the results are text.
func EncodeSingleArgument(value string) string {
	return "\x00\x00\x00\x01" + EncodeUint32(uint32(len(value))) + value + "\x00\x00"
}

// Pieces of message bodies.
const (
	Terminator       = "\x00"
	NoParameterTypes = "\x00\x00"
	// NoArguments ends a Bind without parameters whose results are text.
	NoArguments = "\x00\x00\x00\x00\x00\x00"
	NoRowLimit  = "\x00\x00\x00\x00"
)
