package gateway

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/gateway/transport"
	"slipstream/internal/pgwire"
)

const (
	clientBufferSize = 8 << 10
	maxMessageSize   = pgwire.MaxMessageSize
	// Messages above largeMessageSize share largeMessageBudget, which bounds the gateway's memory.
	largeMessageSize   = 64 << 10
	largeMessageBudget = 4 * maxMessageSize
	// largeMessageTimeout is how long a client may send nothing in the middle of such a message.
	largeMessageTimeout = 30 * time.Second
	// maxQueuedBytes keeps the requests of one write well within the socket's buffer. A write
	// could otherwise wait for a backend that itself waits to write responses.
	maxQueuedBytes = 32 << 10
	// closeTimeout bounds the last write to a client.
	closeTimeout = 200 * time.Millisecond
)

// session relays one client to one backend of the store, on its goroutine or, while it is busy, on an
// event loop. It must therefore wait for anything but its sockets through poller.
//
// A group is the client's messages up to a Sync, or one simple query. Methods that return a bool
// report whether the group is still free of errors; the client has then been sent the error.
type session struct {
	server *Server
	poller *transport.Poller
	// socket is the TCP connection under client. Other goroutines only set its deadlines.
	socket *transport.Socket
	client net.Conn

	dump      dumpState
	sequences sequenceCopy

	clientReader         pgwire.MessageReader
	clientOutput         []byte
	isClientOutputClosed bool
	reservedBytes        int // the session's share of largeMessageBudget
	// isLargeMessageQueued is set if the next write to the backend ends the use of reservedBytes.
	isLargeMessageQueued bool
	backend              backend
	login                login
	cancelKey            string
	router               routerSession

	statements  registry[*preparedStatement]
	portals     registry[portal]
	transaction transaction
	attempt     readAttempt
	settings    sessionSettings
	dialect     statement.Dialect
	// materializedCursors holds the names of the WITH HOLD cursors, by their element in slipstream.list_held_cursors.
	materializedCursors map[string]string
	// areStatementsOutdated is set until refreshStatements has run.
	areStatementsOutdated bool
	// isRoleUnchecked is set if the role may have been assigned on definitions that missed the requirement.
	isRoleUnchecked bool
	// roleAnalysis belongs to the latest statement that may have assigned the role.
	roleAnalysis analysis
	// definitionIndex is the one that findEffects has used last.
	definitionIndex    *effectIndex
	effectCache        effectCache
	parameters         []reportedParameter
	hasParameterReport bool
	// hasTransactionTimeout is set on stores that know that setting.
	hasTransactionTimeout bool
	// checksSnapshot is set on stores that need queueSnapshotCheck.
	checksSnapshot  bool
	uncheckedResult uncheckedResult
	reports         backendReports
	setCommands     setCommandCheck
	// withheldCompletion is the last message of a query's result, until its checks have passed.
	withheldCompletion []byte

	// hasError is set from a group's first error to its end.
	hasError      bool
	errorCode     string // the SQLSTATE of that error
	fatalError    *pgwire.Error
	isRollingBack bool

	// isInGroup is set from a group's first message to its end.
	isInGroup bool
	// isFlushed is set if the client's latest message is a Flush.
	isFlushed bool
	// mayReuseBlock is set if the group is known to execute one statement, with no argument such as 'now'.
	mayReuseBlock bool
	// waitedTime is how long the group has waited in vain in waitForRequirement. It counts against later timeouts.
	waitedTime time.Duration
	// idleTime is the time between the previous group and the current one.
	idleTime time.Duration
	// previousSnapshotID is the snapshot of the latest transaction that could have retained its block.
	previousSnapshotID                 string
	hasRandomSeed                      bool
	earlierExchangeCount               uint64 // exchangeCount at the start of the current group
	acceptedAt, answeredAt             time.Time
	idleDeadline, largeMessageDeadline time.Time

	// State that other goroutines use to interrupt the session.
	block         atomic.Pointer[block] // written under mutex
	isExecuting   atomic.Bool           // the backend has unanswered requests
	exchangeCount atomic.Uint64
	// checksClientConnection is set unless client_connection_check_interval is 0.
	checksClientConnection atomic.Bool
	// isCancelPending is set from a cancel request until the client is idle, so that it also ends a statement that starts later.
	isCancelPending atomic.Bool
	// isCanceled is set from a cancel request to the next group, so that it also ends a wait that starts later.
	isCanceled  atomic.Bool
	termination atomic.Pointer[pgwire.Error]
	mutex       sync.Mutex
	cancelWait  context.CancelCauseFunc // ends the wait for a snapshot; guarded by mutex
}

// run relays messages until the client leaves or a fatal error occurs.
func (s *session) run() {
	s.socket.BeforeWriteWait = s.handleSlowClient
	s.poller.EnableLoops(s.server.loops, s.backend.conn, int(s.backend.processID), s.wake)
	for isOpen := true; isOpen && s.relayMessages(); {
		if err := s.poller.RunOnLoop(func() {
			defer s.recoverFromPanic()
			s.server.metrics.pinnedSessions.Inc()
			defer s.server.metrics.pinnedSessions.Dec()
			isOpen = s.relayMessages()
		}); err != nil {
			s.server.failures.Warn(s.server.config.Logger, "could not pin a busy session and its backend to a CPU", err)
		}
	}
}

// recoverFromPanic keeps one client's input from ending the replica, which also applies changes.
func (s *session) recoverFromPanic() {
	if recovered := recover(); recovered != nil {
		s.server.config.Logger.Error("a gateway session panicked", "panic", recovered, "stack", string(debug.Stack()))
		s.abort(pgwire.NewError(pgerrcode.InternalError, "internal error in the gateway"))
	}
}

// relayMessages returns true if the session has to move to or from a loop, and false if it has ended.
func (s *session) relayMessages() (shouldMove bool) {
	for s.fatalError == nil {
		message, shouldMove := s.readMessage()
		if message == nil || message[0] == 'X' {
			return shouldMove
		}
		if !s.isInGroup {
			s.isInGroup, s.idleTime, s.earlierExchangeCount = true, time.Since(s.answeredAt), s.exchangeCount.Load()
			s.isCanceled.Store(false)
			s.clearCancelRequest()
			s.mayReuseBlock = s.block.Load() != nil && isSingleExecution(message, s.clientReader.Unread())
		}
		if len(s.backend.output)+len(message) > maxQueuedBytes {
			s.drain()
		}
		s.handleInterruption()
		s.isFlushed = message[0] == 'H'
		if s.router.isActive() {
			s.handleRouterMessage(message)
		} else {
			s.handleMessage(message)
		}
		if s.reservedBytes > 0 {
			s.isLargeMessageQueued = true
			s.drain()
			s.releaseMessageMemory()
		}
	}
	return false
}

// readMessage returns the next client message, which is valid until the next call, or nil.
// The backend is idle whenever the session waits for its client.
func (s *session) readMessage() (message []byte, shouldMove bool) {
	reader := &s.clientReader
	for s.fatalError == nil {
		if cause := s.termination.Load(); cause != nil {
			s.abort(cause)
			break
		}
		size := pgwire.HeaderSize
		if unread := reader.Unread(); len(unread) >= pgwire.HeaderSize {
			if size = pgwire.GetMessageSize(unread); size < pgwire.HeaderSize || size > maxMessageSize {
				s.abort(pgwire.NewError(pgerrcode.ProtocolViolation, "invalid message length %d: the limit is %d bytes", size-1, maxMessageSize))
				break
			}
			if size <= len(unread) {
				reader.Start += size
				return unread[:size], false
			}
		}
		// As in PostgreSQL, only Sync, Flush and an error guarantee that responses are sent.
		if s.drain(); !s.isInGroup || !s.canExtendAttempt() || len(s.clientOutput) >= flushThreshold {
			s.flushClient()
		}
		if s.isInGroup && !s.hasError {
			s.backend.stopIdleTimers()
		}
		if s.server.isDraining.Load() && !s.isInGroup && !s.transaction.isExplicit && time.Since(s.acceptedAt) > newSessionGraceTime {
			s.abort(errShutdown)
		}
		if s.poller.ShouldMove(size > largeMessageSize) {
			return nil, s.fatalError == nil
		}
		if s.reserveMessageMemory(size); s.fatalError != nil {
			break
		}
		if !s.waitForClient(size) {
			break
		}
	}
	return nil, false
}

// waitForClient reads more of a message of size bytes, or handles a wakeup. It returns false if the client has left.
func (s *session) waitForClient(size int) bool {
	if s.setIdleDeadline(); s.reservedBytes > 0 {
		if s.largeMessageDeadline.IsZero() {
			s.largeMessageDeadline = time.Now().Add(largeMessageTimeout)
		}
		if !s.canDropBlock() {
			s.idleDeadline = time.Time{}
			_ = s.socket.SetReadDeadline(s.largeMessageDeadline)
		}
	}
	wasIdle := s.isInGroup && s.isFlushed && len(s.clientReader.Unread()) == 0
	err := s.clientReader.Fill(size)
	if s.transaction.statementStartedAt = 0; wasIdle {
		s.clearCancelRequest()
	}
	switch {
	case err == nil:
		s.largeMessageDeadline = time.Time{}
	case !errors.Is(err, os.ErrDeadlineExceeded):
		s.isClientOutputClosed = true
		return false
	case s.reservedBytes > 0 && time.Now().After(s.largeMessageDeadline):
		s.abort(pgwire.NewError(pgerrcode.ProtocolViolation, "the client sent nothing for %s in the middle of a message of %d bytes", largeMessageTimeout, size))
	default:
		s.handleWakeup()
	}
	return true
}

// reserveMessageMemory waits until other sessions have passed their large messages to the store.
func (s *session) reserveMessageMemory(size int) {
	if size <= largeMessageSize || s.reservedBytes > 0 {
		return
	}
	if !s.server.largeMessages.TryAcquire(int64(size)) {
		s.dropIdleBlock()
		for s.runWait(func(ctx context.Context) error { return s.server.largeMessages.Acquire(ctx, int64(size)) }) != nil {
			if cause := s.termination.Load(); cause != nil || s.fatalError != nil {
				s.abort(cause)
				return
			}
			s.isCanceled.Store(false) // isCancelPending fails the statement once it has been read.
			s.handleInterruption()
		}
	}
	s.reservedBytes = size
}

func (s *session) releaseMessageMemory() {
	if s.reservedBytes > 0 {
		s.server.largeMessages.Release(int64(s.reservedBytes))
		s.clientReader.Resize(max(clientBufferSize, len(s.clientReader.Unread())))
	}
	s.reservedBytes, s.isLargeMessageQueued = 0, false
}

// setIdleDeadline makes the session wake up to drop a block that it keeps only as an optimization.
// Moving the deadline has a cost, so a busy session does it only once in several queries.
func (s *session) setIdleDeadline() {
	if s.canDropBlock() && s.idleDeadline.Sub(s.answeredAt) < retentionTime/2 {
		s.idleDeadline = time.Now().Add(retentionTime)
		_ = s.socket.SetReadDeadline(s.idleDeadline)
	}
}

// handleWakeup runs when the read deadline has passed. Whoever sets it to wake the session repeats
// that until it has an effect, so clearing the deadline here loses no wakeup.
func (s *session) handleWakeup() {
	s.idleDeadline = time.Time{}
	_ = s.socket.SetReadDeadline(s.idleDeadline)
	if s.backend.conn.IsPeerClosed() {
		s.backend.queue('S', responseDiscard) // The backend's last error reaches the client as the response.
		s.drain()
		return
	}
	s.handleInterruption()
	s.dropIdleBlock()
}

// finishGroup ends an implicit transaction and sends ReadyForQuery.
func (s *session) finishGroup() {
	if s.finishStatement(); s.backend.areIdleTimersStopped && len(s.backend.requests) == 0 {
		s.backend.queue('S', responseDiscard)
		s.drain()
	}
	current := s.block.Load()
	if s.transaction.isExplicit {
		if current != nil && current.hasUncheckedEffects && !s.hasError {
			s.verifyBlock()
		}
		if !s.hasError && !s.transaction.isFailed && len(s.transaction.prologue) == 0 {
			s.ensureImportableBlock()
		}
		if !s.drain() {
			s.failTransaction()
		}
	} else {
		s.endTransaction(true)
	}
	s.checkFailedSetCommands()
	s.reportToRouter()
	s.restartIdleTimer()
	if isOpen := s.block.Load() != nil; isOpen == (s.backend.status == 'I') {
		s.abort(pgwire.NewError(pgerrcode.InternalError, "the store's transaction status is %q, but the gateway's transaction block is open: %t", s.backend.status, isOpen))
	}
	if s.fatalError != nil {
		return
	}
	s.hasError, s.isInGroup, s.answeredAt = false, false, time.Now()
	s.waitedTime, s.transaction.statementStartedAt = 0, 0
	s.clearCancelRequest()
	s.releaseAttemptMemory()
	s.poller.CountRequest(s.answeredAt)
	s.reportParameters()
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'Z', s.transaction.getStatus())
	s.flushClient()
}

// restartIdleTimer makes the backend start the timeout that applies to the client, also after a group that the gateway has answered alone.
func (s *session) restartIdleTimer() {
	switch t := &s.transaction; {
	case t.isFailed && s.block.Load() == nil && !t.hasSavepoint:
		s.backend.queueBoundaryCommand(beginStagingSQL)
		if s.hasTransactionTimeout {
			s.backend.queueBoundaryCommand("SET LOCAL transaction_timeout = 0") // PostgreSQL stops that timer at the error.
		}
		s.replaceBlock(&block{session: s})
		if s.drain(); s.backend.status != 'T' {
			s.rollbackBlock()
		}
	case s.exchangeCount.Load() == s.earlierExchangeCount, s.backend.areIdleTimersStopped:
		s.backend.queue('S', responseDiscard)
		s.drain()
	}
}

// handleSlowClient precedes a wait for the client to read. The backend may have sent its whole result, and started an idle timer.
// The end of the group, or the rollback of the droppable block, starts it again.
func (s *session) handleSlowClient() {
	if s.isInGroup || s.canDropBlock() {
		s.backend.stopIdleTimers()
	}
}

// fail sends err after the responses to all earlier messages, unless one of them is an error.
// While responses are being relayed it sends err at once.
func (s *session) fail(err *pgwire.Error) {
	if !s.isExecuting.Load() {
		s.drain()
	}
	if !s.hasError {
		s.hasError, s.errorCode, s.router.awaitsDeferredChanges = true, err.Code, err == errDeferredChanges
		s.clientOutput = err.AppendResponse(s.clientOutput, "ERROR")
	}
}

// check fails the group if err is not nil.
func (s *session) check(err *pgwire.Error) bool {
	if err != nil {
		s.fail(err)
	}
	return !s.hasError
}

// abort ends the session with err.
func (s *session) abort(err *pgwire.Error) {
	if s.fatalError == nil {
		s.fatalError = err
	}
	s.hasError = true
}

// reply sends a response of the gateway's own after the responses to all earlier messages.
func (s *session) reply(messageType byte, parts ...string) {
	if s.drain() {
		s.attempt.endRepeatability()
		s.clientOutput = pgwire.AppendMessage(s.clientOutput, messageType, parts...)
	}
}

func (s *session) warn(warning *pgwire.Error) {
	if s.drain() {
		s.attempt.endRepeatability()
		s.clientOutput = warning.AppendResponse(s.clientOutput, "WARNING")
	}
}

func (s *session) flushClient() {
	s.attempt.endRepeatability()
	s.uncheckedResult.isBuffered, s.setCommands.isBuffered = false, false
	if len(s.clientOutput) > 0 && !s.isClientOutputClosed {
		if _, err := s.client.Write(s.clientOutput); err != nil {
			s.isClientOutputClosed = true
			s.abort(convertError(err))
		}
	}
	s.clientOutput = recycleBuffer(s.clientOutput)
}

// close sends the fatal error, if there is one, and releases everything that the session holds.
func (s *session) close() {
	if s.backend.conn != nil {
		if s.isExecuting.Load() {
			// A backend notices a closed socket only when it next uses it.
			s.server.terminateBackend(s.backend.processID)
		} else {
			_ = s.backend.conn.SetWriteDeadline(time.Now().Add(closeTimeout))
			_, _ = s.backend.conn.Write(pgwire.AppendMessage(nil, 'X'))
		}
		_ = s.backend.conn.Close()
	}
	if s.reports.subscription != nil {
		s.reports.subscription.Close()
	}
	s.releaseBlock()
	s.releaseMessageMemory()
	s.releaseAttemptMemory()
	s.isCancelPending.Store(false)
	if s.mutex.Lock(); s.backend.process != nil {
		_ = s.backend.process.Release()
		s.backend.process = nil
	}
	s.mutex.Unlock()
	if cause := s.termination.Load(); cause != nil {
		s.fatalError = cause
	}
	if s.fatalError != nil {
		s.reportStoreLoss()
		s.clientOutput = s.fatalError.AppendResponse(s.clientOutput, "FATAL")
	}
	_ = s.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
	s.flushClient()
	_ = s.client.Close()
}
