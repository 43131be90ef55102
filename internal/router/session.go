package router

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/router/routing"
)

const (
	clientBufferSize = 2 << 10
	// maxRequestSize keeps a request of several messages within the sockets' buffers. Its write could otherwise wait for
	// a gateway that itself waits to write responses.
	maxRequestSize = 32 << 10
	// pipelineDelay is how long the router waits for the rest of a request. PostgreSQL runs messages on arrival and sends an error at
	// once, for which a client may wait without a Flush.
	pipelineDelay = 5 * time.Millisecond
	// Messages above largeMessageSize share largeMessageBudget, which bounds the router's memory.
	largeMessageSize   = 64 << 10
	largeMessageBudget = 8 * pgwire.MaxMessageSize
	// largeMessageTimeout is how long a client may send nothing in the middle of such a message.
	largeMessageTimeout = 30 * time.Second
)

// session is one client.
type session struct {
	server *server
	// socket is the TCP connection under client. Other goroutines only set its read deadline, or close it.
	socket, client net.Conn
	reader         pgwire.MessageReader
	peer           pgwire.Peer
	cancelKey      pgwire.CancelKey
	roleName       string
	pool           *pool
	// isCounted is set if the server's clientCount includes the session, and isParked if its pinnedCount does.
	isCounted, isParked bool
	reservedBytes       int64 // its share of largeMessageBudget

	routing routing.Session
	replica *replica
	primary *primarySession // nil if the session cannot use the primary
	// state and statements are those at the start of the span. stateParameters are the parameters that belong to state.
	state            sessionState
	statements       statementSet
	stateParameters  parameterSet
	analysisSettings analysisSettingsCache
	// parameters are those that the client has received.
	parameters     parameterSet
	lastConnection *connection
	// outageStaleness is the value of outageParameter that the client has received.
	outageStaleness time.Duration
	// span is nil while the session is idle.
	span     *span
	controls transactionControls
	// dialect is that of dialectParameters.
	dialect           statement.Dialect
	dialectParameters parameterSet

	// requestNumber is odd while the session reads or serves a request. watchedNumber is its value at the watchdog's latest check.
	requestNumber atomic.Uint64
	watchedNumber uint64
	// isCanceled is set from a cancel request to the next request that the client sends after a response.
	isCanceled atomic.Bool
	// canceledNumber is the requestNumber of a request that was canceled before the session began to read it.
	canceledNumber atomic.Uint64
	// hasClientLeft and isTerminated end the session at its next read from the client.
	hasClientLeft, isTerminated atomic.Bool
	// isReadInterrupted makes peekMessage return errReadInterrupted instead of waiting.
	isReadInterrupted atomic.Bool
	mutex             sync.Mutex
	connection        *connection // written under mutex
}

var (
	errClientLeft      = errors.New("the client has ended the session")
	errCopyDataSkipped = errors.New("the client has sent data for a COPY that has failed")
	errReadInterrupted = errors.New("the read from the client was interrupted")
)

// relayRequests returns why the session has ended.
func (s *session) relayRequests() error {
	for {
		if s.primary != nil && s.primary.held != nil && s.span == nil {
			if err := s.waitWhileHolding(); err != nil {
				return err
			}
		}
		err := s.readRequest()
		if errors.Is(err, errCopyDataSkipped) {
			continue
		}
		if err == nil {
			err = s.serveRequest()
			s.requestNumber.Add(1)
		}
		if err == nil {
			err = s.finishSplit()
		}
		if s.releaseMessageMemory(); err != nil {
			return err
		}
		if s.statements.size > maxStatementSetSize {
			return errTooManyStatements
		}
	}
}

// readRequest adds the client's next messages to the span, up to one that the gateway answers with a report.
func (s *session) readRequest() error {
	for requestSize := 0; ; {
		if requestSize > 0 {
			if hasInput, err := s.waitForInput(pipelineDelay); err != nil {
				return err
			} else if !hasInput {
				s.span.finishRequest(endHeld)
				return nil
			}
		}
		messageType, size, err := s.peekMessage()
		switch {
		case err != nil:
			return err
		case messageType == 'X':
			return errClientLeft
		case !strings.Contains("QPBDECHSFdcf", string(rune(messageType))):
			return pgwire.NewError(pgerrcode.ProtocolViolation, "invalid frontend message type %d", messageType)
		case s.primary != nil && (messageType == 'd' || messageType == 'c' || messageType == 'f'):
			if requestSize > 0 { // The request can start the COPY that takes them.
				s.span.finishRequest(endHeld)
				return nil
			}
			_, err := s.readMessage(size)
			s.releaseMessageBudget()
			return cmp.Or(err, errCopyDataSkipped)
		case s.splitBeforeMessage(messageType, requestSize == 0):
			return nil
		case requestSize == 0:
			s.beginRequest()
		case requestSize+size > maxRequestSize, messageType == 'Q' || messageType == 'F': // After an error the gateway skips these two.
			s.span.finishRequest(endHeld)
			return nil
		}
		message, err := s.readMessage(size)
		if err != nil {
			return err
		}
		s.noteControl(message)
		s.span.addMessage(s.splitQuery(message))
		switch requestSize += size; {
		case messageType == 'H':
			s.span.finishRequest(endFlush)
		case messageType == 'S' || (messageType == 'Q' || messageType == 'F') && !s.span.isSkipping:
			s.span.finishRequest(endReady)
		case size > maxRequestSize || messageType == 'Q' || messageType == 'F':
			s.span.finishRequest(endHeld)
		default:
			continue
		}
		return nil
	}
}

func (s *session) beginRequest() {
	if s.span == nil {
		s.span = newSpan(s.routing.Status(), &s.statements, s.parameters)
	}
	number := s.requestNumber.Add(1)
	if requests := s.span.requests; s.span.isAtGroupStart() || len(requests) > 0 && requests[len(requests)-1].end == endFlush {
		s.isCanceled.Store(false)
	}
	if s.canceledNumber.Load() == number {
		s.isCanceled.Store(true)
	}
	if s.span.isFull(s.routing.CanMoveToPrimary()) {
		s.routing.NoteTruncation(s.span.truncate())
	}
	s.routing.BeginRequest()
}

// peekMessage waits for the header of the client's next message.
func (s *session) peekMessage() (messageType byte, size int, err error) {
	for {
		switch {
		case s.isTerminated.Load():
			return 0, 0, errTerminated
		case s.hasClientLeft.Load():
			return 0, 0, errClientLeft
		case len(s.reader.Unread()) >= pgwire.HeaderSize:
			return s.reader.Unread()[0], pgwire.GetMessageSize(s.reader.Unread()), nil
		}
		if s.span == nil && s.routing.Status() == 'I' && s.server.isDraining.Load() {
			return 0, 0, errShutdown
		}
		if s.isReadInterrupted.Load() {
			return 0, 0, errReadInterrupted
		}
		if err := s.reader.Fill(clientBufferSize); errors.Is(err, os.ErrDeadlineExceeded) {
			_ = s.socket.SetReadDeadline(time.Time{})
		} else if err != nil {
			return 0, 0, err
		}
	}
}

// interruptRead sets the flag before the deadline, and peekMessage tests it after it has cleared that, so the wakeup is not lost.
func (s *session) interruptRead() {
	s.isReadInterrupted.Store(true)
	_ = s.socket.SetReadDeadline(time.Unix(1, 0))
}

// readMessage returns the message that peekMessage has announced. It is valid until the next read.
func (s *session) readMessage(size int) ([]byte, error) {
	isLarge := size > largeMessageSize && size <= pgwire.MaxMessageSize
	if isLarge {
		ctx, cancel := context.WithTimeout(s.server.stopped, largeMessageTimeout)
		defer cancel()
		if s.server.largeMessages.Acquire(ctx, int64(size)) != nil {
			return nil, pgwire.NewError(pgerrcode.OutOfMemory, "other clients' large messages have used the router's memory for %s",
				largeMessageTimeout)
		}
		s.reservedBytes += int64(size)
		defer func() { _ = s.socket.SetReadDeadline(time.Time{}) }()
	}
	for receivedSize := 0; ; {
		startedAt := time.Time{}
		if isLarge {
			startedAt = time.Now()
			_ = s.socket.SetReadDeadline(startedAt.Add(largeMessageTimeout))
		}
		message, err := s.reader.ReadMessage(pgwire.MaxMessageSize)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return message, err
		}
		if isLarge && len(s.reader.Unread()) == receivedSize && time.Since(startedAt) >= largeMessageTimeout {
			return nil, pgwire.NewError(pgerrcode.ProtocolViolation,
				"the client sent nothing for %s in the middle of a message of %d bytes", largeMessageTimeout, size)
		}
		receivedSize = len(s.reader.Unread())
		_ = s.socket.SetReadDeadline(time.Time{})
	}
}

// releaseMessageMemory follows the write of a large message to the gateway. The span's copy is bounded by the number of connections.
func (s *session) releaseMessageMemory() {
	s.releaseMessageBudget()
	s.reader.Shrink(clientBufferSize)
}

func (s *session) releaseMessageBudget() {
	if s.reservedBytes > 0 {
		s.server.largeMessages.Release(s.reservedBytes)
		s.reservedBytes = 0
	}
}

// setParked records whether a pinned session keeps its connection between two spans.
func (s *session) setParked(isParked bool, now time.Time) {
	if isParked == s.isParked {
		return
	}
	if s.isParked = isParked; isParked {
		s.server.pinnedCount.Add(1)
	} else {
		s.server.pinnedCount.Add(-1)
	}
	s.connection.replica.connections.setParked(s.connection, isParked, now)
}

// close sends cause, if that is meant for the client, and releases everything that the session holds.
func (s *session) close(cause error) {
	s.setParked(false, time.Now())
	s.discardConnection()
	if s.primary != nil {
		s.leavePrimary()
	}
	s.releaseMessageMemory()
	s.setReplica(nil)
	s.server.removeSession(s)
	if s.pool != nil {
		s.server.leavePool(s.pool)
	}
	if s.isCounted {
		s.server.clientCount.Add(-1)
	}
	_ = s.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
	response, _ := errors.AsType[*replicaError](cause)
	switch fatal := convertError(cause); {
	case s.span != nil && s.span.responses.isInMessage: // The client would take an error for the rest of a row.
	case errors.Is(cause, errOutcomeReported):
		_, _ = s.client.Write(errAfterUnknownOutcome.AppendResponse(nil, "FATAL"))
	case response != nil && !response.isError():
		_, _ = s.client.Write(response.message)
	case fatal != nil:
		_, _ = s.client.Write(fatal.AppendResponse(nil, "FATAL"))
	}
	_ = s.client.Close()
}
