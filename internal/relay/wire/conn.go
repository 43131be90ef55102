package wire

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/scheduling"
)

const (
	// Version is the protocol version. Hello.LogVersion covers the frame format and the record encoding.
	Version = 1

	magic         = "SLIPRELAY"
	headerBytes   = 5
	maxHelloBytes = 256 << 10
	maxReplyBytes = 1 << 20
	maxFrameBytes = 1<<31 - 1
	bufferBytes   = 32 << 10
	// initialBodyBytes is the most that is allocated for a body before any of it has arrived.
	initialBodyBytes = 2 << 20
)

// Conn exchanges messages. One goroutine reads, and any number write.
type Conn struct {
	reader     *bufio.Reader
	writeMutex sync.Mutex
	writer     *bufio.Writer
}

// NewConn returns a Conn on transport.
func NewConn(transport io.ReadWriter) *Conn {
	return &Conn{reader: bufio.NewReaderSize(transport, bufferBytes), writer: bufio.NewWriterSize(transport, bufferBytes)}
}

// WriteHello sends the preamble and hello.
func (c *Conn) WriteHello(hello *Hello) error { return c.writeHandshake(TypeHello, hello) }

// WriteReply sends the preamble and reply.
func (c *Conn) WriteReply(reply *Reply) error { return c.writeHandshake(TypeReply, reply) }

// ReadHello reads the client's preamble and Hello.
func (c *Conn) ReadHello() (*Hello, error) {
	hello := new(Hello)
	return hello, c.readHandshake(TypeHello, maxHelloBytes, hello)
}

// ReadReply reads the relay's preamble and Reply. A refusal is also returned as the error.
func (c *Conn) ReadReply() (*Reply, error) {
	reply := new(Reply)
	if err := c.readHandshake(TypeReply, maxReplyBytes, reply); err != nil {
		return nil, err
	}
	if reply.Refusal != nil {
		return reply, reply.Refusal
	}
	return reply, nil
}

// WriteReport sends report.
func (c *Conn) WriteReport(report Report) error {
	messageType := TypeReport
	if report.IsDeferrable {
		messageType = TypeDeferrableReport
	}
	return writeMessages(c, messageType, encodeFields(report.CreditBytes, report.HeartbeatRequest, uint64(report.Durable)))
}

// ReadReport reads the client's next message.
func (c *Conn) ReadReport() (Report, error) {
	next, err := c.reader.Peek(1)
	if err != nil {
		return Report{}, err
	}
	messageType := TypeReport
	if Type(next[0]) == TypeDeferrableReport {
		messageType = TypeDeferrableReport
	}
	body, err := c.readMessage(messageType, fixedBodyBytes)
	if err != nil {
		return Report{}, err
	}
	credit, request, durable, err := decodeFields(body)
	return Report{CreditBytes: credit, HeartbeatRequest: request, IsDeferrable: messageType == TypeDeferrableReport, Durable: change.Position(durable)}, err
}

// WriteState sends state.
func (c *Conn) WriteState(state State) error {
	return writeMessages(c, TypeState, encodeFields(state.HeartbeatRequest, uint64(state.FreshPosition), uint64(state.Delay)))
}

// WriteFrames sends each frame as one message.
func (c *Conn) WriteFrames(frames []changelog.Frame) error {
	return writeMessages(c, TypeFrame, frames...)
}

// ReadUpdate reads the relay's next message: a verified frame in new memory, or else a state.
func (c *Conn) ReadUpdate() (changelog.Frame, State, error) {
	next, err := c.reader.Peek(1)
	if err != nil {
		return nil, State{}, err
	}
	if Type(next[0]) == TypeFrame {
		body, err := c.readMessage(TypeFrame, maxFrameBytes)
		if err != nil {
			return nil, State{}, err
		}
		frame, err := changelog.ParseFrame(body)
		return frame, State{}, err
	}
	body, err := c.readMessage(TypeState, fixedBodyBytes)
	if err != nil {
		return nil, State{}, err
	}
	request, position, delay, err := decodeFields(body)
	return nil, State{HeartbeatRequest: request, FreshPosition: change.Position(position), Delay: time.Duration(delay)}, err
}

func (c *Conn) writeHandshake(messageType Type, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	// A bufio.Writer keeps its error for Flush. No other goroutine writes before the handshake.
	_, _ = c.writer.Write(binary.BigEndian.AppendUint16([]byte(magic), Version))
	return writeMessages(c, messageType, body)
}

func (c *Conn) readHandshake(messageType Type, maxBytes int, value any) error {
	var preamble [len(magic) + 2]byte
	if _, err := io.ReadFull(c.reader, preamble[:]); err != nil {
		return fmt.Errorf("read the handshake (the peer has stopped, or only one side uses TLS): %w", err)
	}
	if string(preamble[:len(magic)]) != magic {
		return fmt.Errorf("%w: the peer does not speak the relay protocol, or only one side uses TLS", ErrProtocol)
	}
	if version := binary.BigEndian.Uint16(preamble[len(magic):]); version != Version {
		return fmt.Errorf("%w: the peer speaks version %d, but this release speaks version %d", ErrProtocol, version, Version)
	}
	body, err := c.readMessage(messageType, maxBytes)
	if err != nil {
		return err
	}
	return decodeJSON(body, value)
}

func writeMessages[Body ~[]byte](c *Conn, messageType Type, bodies ...Body) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for _, body := range bodies {
		header := binary.BigEndian.AppendUint32(append(c.writer.AvailableBuffer(), byte(messageType)), uint32(len(body)))
		_, _ = c.writer.Write(header)
		_, _ = c.writer.Write(body)
	}
	return c.writer.Flush()
}

func (c *Conn) readMessage(expected Type, maxBytes int) ([]byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(c.reader, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[1:]))
	if Type(header[0]) != expected {
		return nil, fmt.Errorf("%w: message has type %q, expected %q", ErrProtocol, header[0], byte(expected))
	}
	if size > maxBytes {
		return nil, fmt.Errorf("%w: message %q has %d bytes, over the limit of %d", ErrProtocol, header[0], size, maxBytes)
	}
	body := make([]byte, min(size, initialBodyBytes))
	if _, err := io.ReadFull(c.reader, body); err != nil || len(body) == size {
		return body, err
	}
	whole := scheduling.MakeBuffer(size, size)
	_, err := io.ReadFull(c.reader, whole[copy(whole, body):])
	return whole, err
}
