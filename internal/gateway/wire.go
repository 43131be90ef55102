package gateway

import (
	"bytes"
	"encoding/binary"
	"io"
)

// headerSize is the size of a message's type byte and length.
const headerSize = 5

// messageReader buffers a stream of protocol messages. A failed read loses no input, so a read
// deadline can wake its goroutine at any time.
type messageReader struct {
	source     io.Reader
	buffer     []byte
	start, end int
}

func newMessageReader(source io.Reader, size int) messageReader {
	return messageReader{source: source, buffer: make([]byte, size)}
}

// unread returns the buffered input. It is valid until the next fill.
func (r *messageReader) unread() []byte { return r.buffer[r.start:r.end] }

// fill reads once. A full buffer doubles, up to maxSize.
func (r *messageReader) fill(maxSize int) error {
	if r.start > 0 {
		r.start, r.end = 0, copy(r.buffer, r.unread())
	}
	if r.end == len(r.buffer) {
		r.resize(min(2*len(r.buffer), maxSize))
	}
	count, err := r.source.Read(r.buffer[r.end:])
	r.end += count
	if count > 0 {
		return nil
	}
	return err
}

func (r *messageReader) resize(size int) {
	buffer := make([]byte, size)
	r.start, r.end, r.buffer = 0, copy(buffer, r.unread()), buffer
}

// getMessageSize returns the size, with its header, of the message that starts data.
func getMessageSize(data []byte) int { return 1 + int(binary.BigEndian.Uint32(data[1:])) }

// fieldReader decodes a message body. After an error it returns zero values and isMalformed is set.
type fieldReader struct {
	rest        []byte
	isMalformed bool
}

func (f *fieldReader) readBytes(count int) []byte {
	if count < 0 || count > len(f.rest) {
		f.rest, f.isMalformed = nil, true
		return nil
	}
	field := f.rest[:count:count]
	f.rest = f.rest[count:]
	return field
}

func (f *fieldReader) readByte() byte {
	if field := f.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (f *fieldReader) readCString() []byte {
	field := f.readBytes(bytes.IndexByte(f.rest, 0))
	f.readBytes(1)
	return field
}

// readName reads the name of a statement or portal.
func (f *fieldReader) readName() []byte {
	name := f.readCString()
	return name[:min(len(name), maxNameSize)]
}

func (f *fieldReader) readUint16() int {
	if field := f.readBytes(2); field != nil {
		return int(binary.BigEndian.Uint16(field))
	}
	return 0
}

func (f *fieldReader) readInt32() int {
	if field := f.readBytes(4); field != nil {
		return int(int32(binary.BigEndian.Uint32(field)))
	}
	return 0
}

// readValue reads a length and a value, and returns nil for NULL.
func (f *fieldReader) readValue() []byte {
	if length := f.readInt32(); length != -1 {
		return f.readBytes(length)
	}
	return nil
}

// appendMessage appends a message whose body is the concatenation of parts.
func appendMessage(output []byte, messageType byte, parts ...string) []byte {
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

func encodeUint32(value uint32) string { return string(binary.BigEndian.AppendUint32(nil, value)) }

// encodeSingleArgument returns the end of a Bind with one argument. The argument and the results are text.
func encodeSingleArgument(value string) string {
	return "\x00\x00\x00\x01" + encodeUint32(uint32(len(value))) + value + "\x00\x00"
}

// Pieces of message bodies.
const (
	terminator       = "\x00"
	noParameterTypes = "\x00\x00"
	// noArguments ends a Bind without parameters whose results are text.
	noArguments = "\x00\x00\x00\x00\x00\x00"
	noRowLimit  = "\x00\x00\x00\x00"
)
