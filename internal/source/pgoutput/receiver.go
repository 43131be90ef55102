package pgoutput

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

// The backend messages that can occur during replication, and the kinds of CopyData.
const (
	backendCopyBothResponse = 'W'
	backendCopyData         = 'd'
	backendCopyDone         = 'c'
	backendCommandComplete  = 'C'
	backendError            = 'E'
	backendNotice           = 'N'
	backendParameterStatus  = 'S'

	copyWALData   = 'w'
	copyKeepalive = 'k'
)

const (
	frameHeaderSize = 1 + 4
	// maxFrameSize is PostgreSQL's allocation limit, which no message exceeds.
	maxFrameSize   = 1<<30 + frameHeaderSize
	readBufferSize = 1 << 20
)

// receiver reads the backend messages of a replication connection without allocating.
type receiver struct {
	conn     io.ReadWriter
	feedback *feedback
	pacer    *pacer

	// buffer[begin:end] is the input that has not been returned yet.
	buffer     []byte
	begin, end int
}

func newReceiver(conn io.ReadWriter, feedback *feedback, pacer *pacer) *receiver {
	return &receiver{conn: conn, feedback: feedback, pacer: pacer, buffer: make([]byte, readBufferSize)}
}

// start sends a START_REPLICATION command and waits until the server has acquired the slot.
func (r *receiver) start(command string) error {
	if err := primary.WriteMessages(r.conn, &pgproto3.Query{String: command}); err != nil {
		return err
	}
	_, err := r.readMessage(backendCopyBothResponse)
	return err
}

// run passes each pgoutput message to decoder, until an error occurs.
func (r *receiver) run(decoder *decoder) error {
	for {
		body, err := r.readMessage(backendCopyData)
		if err != nil {
			return err
		}
		input := cursor{rest: body}
		switch kind := input.readByte(); kind {
		case copyWALData:
			lsn := change.Position(input.readUint64())
			input.readBytes(2 * 8) // end of WAL, send time
			err = decoder.decode(input.rest, lsn)
		case copyKeepalive:
			walEnd := change.Position(input.readUint64())
			input.readBytes(8) // send time
			r.feedback.handleKeepalive(walEnd, input.readByte() != 0)
			if err = input.checkEnd(); err == nil {
				decoder.assembler.NoteProgress(walEnd)
			}
		default:
			err = fmt.Errorf("%w: unknown replication message %q", errProtocol, kind)
		}
		if err != nil {
			return err
		}
	}
}

// readMessage returns the body of the next message, which must be of the expected kind. The body is
// valid until the next call.
func (r *receiver) readMessage(expected byte) ([]byte, error) {
	for {
		if err := r.fill(frameHeaderSize); err != nil {
			return nil, err
		}
		kind, size := r.buffer[r.begin], 1+int(binary.BigEndian.Uint32(r.buffer[r.begin+1:]))
		if size < frameHeaderSize || size > maxFrameSize {
			return nil, fmt.Errorf("%w: backend message %q has %d bytes, expected %d to %d", errProtocol, kind, size, frameHeaderSize, maxFrameSize)
		}
		if err := r.fill(size); err != nil {
			return nil, err
		}
		body := r.buffer[r.begin+frameHeaderSize : r.begin+size]
		r.begin += size
		r.pacer.countMessage(size)

		switch kind {
		case expected:
			return body, nil
		case backendNotice, backendParameterStatus:
		case backendError:
			return nil, primary.ParseServerError(body)
		case backendCopyDone, backendCommandComplete:
			return nil, errors.New("the primary ended replication, as it does when it shuts down")
		default:
			return nil, fmt.Errorf("%w: backend message %q, expected %q", errProtocol, kind, expected)
		}
	}
}

// fill reads until at least size bytes are buffered.
func (r *receiver) fill(size int) error {
	for r.end-r.begin < size {
		r.compactBuffer(size)
		count, err := r.conn.Read(r.buffer[r.end:])
		if r.end += count; count == 0 && err != nil {
			return err
		}
	}
	return nil
}

// compactBuffer moves the unread input to the front of the buffer. For a message of more than the
// usual buffer size, the buffer grows as the data arrives and shrinks afterwards.
func (r *receiver) compactBuffer(size int) {
	unread := r.buffer[r.begin:r.end]
	switch {
	case len(unread) == len(r.buffer):
		r.buffer = make([]byte, min(size, 4*len(r.buffer)))
	case len(r.buffer) > readBufferSize && size <= readBufferSize:
		r.buffer = make([]byte, readBufferSize)
	case r.begin == 0:
		return
	}
	r.begin, r.end = 0, copy(r.buffer, unread)
}
