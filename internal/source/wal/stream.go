package wal

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/source/wal/xlog"
)

const (
	// messageBufferSize holds the largest message of a walsender: 16 pages and a header.
	messageBufferSize = 129 << 10
	messageCount      = 32
	dataHeaderSize    = 25
	// flushedOffset locates the primary's flush position in the header of a data message.
	flushedOffset = 9
	keepaliveSize = 18

	statusInterval = time.Second
	// idleInterval is how often the consumer is called while no WAL arrives.
	idleInterval = 500 * time.Millisecond
)

// errStreamDone ends a stream without a failure.
var errStreamDone = errors.New("the consumer needs no more WAL")

// stream receives the records of the WAL over one physical replication connection, across timeline switches.
type stream struct {
	conn    *pgconn.PgConn
	lineage change.Lineage
	// timeout is how long the primary may stay silent or unwritable.
	timeout time.Duration
	// slot is empty for a stream that only rereads retained WAL.
	slot string

	socket     net.Conn
	input      *bufio.Reader
	reader     *xlog.Reader
	received   atomic.Uint64
	feedback   *primary.Feedback
	writeMutex sync.Mutex
}

// message is a part of the WAL and the records that end in it.
type message struct {
	buffer [messageBufferSize]byte
	data   []byte
	// hasSuccessor is set if the primary had flushed more WAL when it sent data.
	hasSuccessor bool
	xlog.Batch
}

// consumer processes the next records, which are valid until it returns. It is also called without
// records each idleInterval. isDrained is set if no more are at hand or on their way.
type consumer func(records []xlog.Record, isDrained bool) error

func (s *stream) close() {
	if s.socket != nil {
		_ = s.socket.Close()
	} else {
		primary.Close(s.conn)
	}
}

// setSocket buffers little, so that most of a large message is read directly into its own buffer.
func (s *stream) setSocket(socket net.Conn) {
	s.socket, s.input = socket, bufio.NewReaderSize(s, 16<<10)
	s.feedback = primary.NewFeedback()
}

// start takes over the socket and returns once the primary streams from position, a record boundary.
func (s *stream) start(ctx context.Context, format xlog.Format, position change.Position) error {
	// After a slow write, pgconn reads in the background, and SyncConn pings to end that read. A
	// physical walsender rejects the ping, which serves as well.
	for err := s.conn.SyncConn(ctx); err != nil; err = s.conn.SyncConn(ctx) {
		if _, isRejected := errors.AsType[*pgconn.PgError](err); !isRejected || s.conn.IsClosed() {
			return err
		}
	}
	hijacked, err := s.conn.Hijack()
	if err != nil {
		return err
	}
	s.setSocket(hijacked.Conn)
	s.reader = xlog.NewReader(format, position)
	defer context.AfterFunc(ctx, s.close)()
	s.received.Store(uint64(position))
	buffer := make([]byte, messageBufferSize)
	for err = s.requestTimeline(); err == nil; {
		var messageType byte
		var body []byte
		switch messageType, body, err = s.readMessage(buffer); messageType {
		case 'W': // CopyBothResponse
			return nil
		case 'E':
			err = parseServerError(body)
		}
	}
	return fmt.Errorf("start physical replication at %s: %w", position, err)
}

// run passes the WAL to consume until that returns an error. It returns nil for errStreamDone.
//
// Receiving, parsing and consuming each take a similar time, so each has a goroutine. A stage that
// fails closes its output, and its error is returned once the later stages have finished the WAL
// before it, such as the last commits before a shutdown.
func (s *stream) run(ctx context.Context, consume consumer) error {
	free, received, parsed := make(chan *message, messageCount), make(chan *message, messageCount), make(chan *message, messageCount)
	for range messageCount {
		free <- nil
	}

	var stages sync.WaitGroup
	defer stages.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, s.close)
	var receiveErr, stageErr error
	stages.Go(func() { s.sendStatuses(ctx) })
	stages.Go(func() {
		defer close(received)
		err := s.receive(ctx, free, received)
		receiveErr = fmt.Errorf("receive the WAL at %s: %w", change.Position(s.received.Load()), err)
	})
	stages.Go(func() {
		defer close(parsed)
		if stageErr = s.parse(received, parsed); stageErr == nil {
			stageErr = receiveErr
		}
	})

	idle := time.NewTicker(idleInterval)
	defer idle.Stop()
	for {
		var err error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-idle.C:
			err = consume(nil, true)
		case next, isOpen := <-parsed:
			if !isOpen {
				return stageErr
			}
			err = consume(next.Records, !next.hasSuccessor && len(received)+len(parsed) == 0)
			free <- next
		}
		if errors.Is(err, errStreamDone) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (s *stream) parse(received <-chan *message, parsed chan<- *message) error {
	for next := range received {
		err := s.reader.Parse(next.data, &next.Batch)
		if parsed <- next; err != nil {
			return newUndecodableError(s.reader.GetPosition(), err)
		}
	}
	return nil
}

// Read reads from the socket and detects a half-open connection. Each status update asks for a
// reply, so a live primary is never silent for long.
func (s *stream) Read(buffer []byte) (int, error) {
	if err := s.socket.SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.socket.Read(buffer)
}

// readMessage returns the type of the next message and its body, which is stored in buffer.
func (s *stream) readMessage(buffer []byte) (byte, []byte, error) {
	if _, err := io.ReadFull(s.input, buffer[:5]); err != nil {
		return 0, nil, err
	}
	messageType, size := buffer[0], int(binary.BigEndian.Uint32(buffer[1:]))-4
	if size < 0 || size > len(buffer) {
		return 0, nil, fmt.Errorf("message %q has %d bytes, expected at most %d", messageType, size, len(buffer))
	}
	if _, err := io.ReadFull(s.input, buffer[:size]); err != nil {
		return 0, nil, err
	}
	return messageType, buffer[:size], nil
}

func (s *stream) receive(ctx context.Context, free <-chan *message, received chan<- *message) error {
	for {
		var next *message
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next = <-free:
		}
		if next == nil {
			next = &message{}
		}
		var err error
		if next.data, err = s.readWAL(next.buffer[:]); err != nil {
			return err
		}
		next.hasSuccessor = binary.BigEndian.Uint64(next.buffer[flushedOffset:]) > s.received.Load()
		received <- next
	}
}

// readWAL handles messages until one carries WAL, and returns that, stored in buffer.
func (s *stream) readWAL(buffer []byte) ([]byte, error) {
	for {
		messageType, body, err := s.readMessage(buffer)
		if err != nil {
			return nil, err
		}
		if isWAL, err := s.handleMessage(messageType, body); err != nil {
			return nil, err
		} else if isWAL {
			return body[dataHeaderSize:], nil
		}
	}
}

// handleMessage reports whether the message carries WAL.
func (s *stream) handleMessage(messageType byte, body []byte) (bool, error) {
	switch {
	case messageType == 'd' && len(body) >= dataHeaderSize && body[0] == 'w':
		if start := binary.BigEndian.Uint64(body[1:]); start != s.received.Load() {
			return false, fmt.Errorf("the primary continued at %s", change.Position(start))
		}
		s.received.Add(uint64(len(body) - dataHeaderSize))
		return true, nil
	case messageType == 'd' && len(body) == keepaliveSize && body[0] == 'k':
		if body[keepaliveSize-1] != 0 {
			s.feedback.RequestReply()
		}
	case messageType == 'd':
		return false, fmt.Errorf("unknown replication message of %d bytes", len(body))
	case messageType == 'c': // CopyDone: the timeline has ended.
		return false, s.send(&pgproto3.CopyDone{})
	case messageType == 'Z': // ReadyForQuery
		return false, s.requestTimeline()
	case messageType == 'E':
		return false, parseServerError(body)
	}
	return false, nil
}

func parseServerError(body []byte) error {
	err := primary.ParseServerError(body)
	if primary.HasErrorCode(err, pgerrcode.UndefinedFile) {
		return fmt.Errorf("%w: %w", change.ErrGap, err)
	}
	return err
}

// requestTimeline starts to stream the timeline that has the next byte.
func (s *stream) requestTimeline() error {
	position, timeline := change.Position(s.received.Load()), s.lineage.Timeline
	for _, fork := range s.lineage.Forks {
		if position < fork.Position {
			timeline = fork.Timeline
			break
		}
	}
	var slotClause string
	if s.slot != "" {
		slotClause = `SLOT "` + s.slot + `" `
	}
	return s.send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %sPHYSICAL %s TIMELINE %d", slotClause, position, timeline)})
}

// sendStatuses keeps the connection alive, also while the consumer blocks. A write error does not
// end the stream, because the receiver then fails with the more informative one.
func (s *stream) sendStatuses(ctx context.Context) {
	_ = s.feedback.Run(ctx, min(statusInterval, s.timeout/4), func() change.Position { return change.Position(s.received.Load()) }, s.send)
}

func (s *stream) send(messages ...pgproto3.FrontendMessage) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.socket.SetWriteDeadline(time.Now().Add(s.timeout)); err != nil {
		return err
	}
	return primary.WriteMessages(s.socket, messages...)
}
