package gateway

import (
	"cmp"
	"errors"
	"os"
	"time"

	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

const (
	interruptInterval = 50 * time.Millisecond
	// interruptTimeout is how long an interrupted block may last, while this process runs, before its session is terminated.
	// That happens to a client that does not read, or a function that catches query_canceled.
	interruptTimeout = 500 * time.Millisecond
	// cancelRepeatDelay is the time after which a cancel request is repeated.
	cancelRepeatDelay = 250 * time.Millisecond
)

// interruption is why a block has to end.
type interruption struct {
	cause    *pgwire.Error
	conflict conflict
}

// Interrupt ends the block: no further result of it reaches the client, which receives cause.
// It is safe on any goroutine and does not block.
func (b *block) Interrupt(cause error) {
	resolvable := conflictNone
	if revoked, ok := errors.AsType[*snapshot.RevokedError](cause); ok && revoked.IsConflict {
		resolvable = conflictSchemaChange
	}
	b.interrupt(convertError(cause), resolvable)
}

func (b *block) interrupt(cause *pgwire.Error, resolvable conflict) {
	if b.interruption.CompareAndSwap(nil, &interruption{cause, resolvable}) {
		go b.enforceInterruption()
	}
}

// getInterruption accepts a nil block.
func (b *block) getInterruption() *pgwire.Error {
	if b == nil || b.interruption.Load() == nil {
		return nil
	}
	return b.interruption.Load().cause
}

// enforceInterruption ends whichever wait the session is in, until the block is gone.
// It counts each step with its nominal duration, so a pause of this process does not use up interruptTimeout.
func (b *block) enforceInterruption() {
	s := b.session
	for remaining := cmp.Or(s.server.config.interruptTimeout, interruptTimeout); ; remaining -= interruptInterval {
		s.mutex.Lock()
		isCurrent := s.block.Load() == b
		if isCurrent {
			s.wake()
			s.cancelWork(b.getInterruption())
		}
		s.mutex.Unlock()
		if !isCurrent {
			return
		}
		if remaining <= 0 {
			s.terminate(b.getInterruption())
			return
		}
		time.Sleep(interruptInterval)
	}
}

// handleInterruption rolls back an interrupted block and keeps the cause for the next statement.
func (s *session) handleInterruption() {
	current := s.block.Load()
	cause := current.getInterruption()
	if cause == nil {
		return
	}
	s.rollbackBlock()
	// A staging block has no snapshot, and the next one repeats its settings.
	isReplaceable := current.lease == nil && !current.hasNamedPortal && cause == errBlockingLock
	if t := &s.transaction; !current.isRetained && (!isReplaceable || s.hasError || t.isFailed) {
		t.prologue, t.hasSavepoint, t.changedSettings = nil, false, true
		if !s.hasError && !t.isFailed {
			t.interruption = cause
		}
	}
}

// wake ends the session's wait for its client.
func (s *session) wake() { _ = s.socket.SetReadDeadline(time.Unix(1, 0)) }

// cancelStatement serves a client's cancel request.
func (s *session) cancelStatement() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCanceled.Store(true); !s.isCancelPending.Swap(true) {
		go s.enforceCancelRequest(s.exchangeCount.Load())
	}
	s.cancelWork(pgwire.ErrCanceledByUser)
}

// enforceCancelRequest repeats a cancel request once for the exchange that it hit, and for each later one, because the backend
// ignores it between two messages. exchangeCount is from the time of the request.
func (s *session) enforceCancelRequest(exchangeCount uint64) {
	for isPending := true; isPending; {
		time.Sleep(cancelRepeatDelay)
		s.mutex.Lock()
		if isPending = s.isCancelPending.Load(); isPending {
			s.cancelWork(pgwire.ErrCanceledByUser)
		}
		s.mutex.Unlock()
		previousCount := exchangeCount
		exchangeCount = s.exchangeCount.Load()
		isPending = isPending && exchangeCount != previousCount
	}
}

// clearCancelRequest waits for a cancel request in flight, so that it cannot hit the next statement.
func (s *session) clearCancelRequest() {
	if s.isCancelPending.Load() {
		s.poller.Lock(&s.mutex)
		s.isCancelPending.Store(false)
		s.mutex.Unlock()
	}
}

// cancelWork ends the wait for a snapshot with cause, and cancels the backend's statement. It requires mutex.
// It sends the signal itself: a cancel request could wait in a stopped postmaster's queue, and then hit a later statement.
func (s *session) cancelWork(cause *pgwire.Error) {
	if s.cancelWait != nil {
		s.cancelWait(cause)
	}
	if s.isExecuting.Load() && s.backend.process != nil {
		_ = s.backend.process.Signal(os.Interrupt) // If the backend has exited, the session is about to notice.
	}
}

// terminate ends an established session from another goroutine, whatever it is waiting for.
func (s *session) terminate(cause *pgwire.Error) {
	if !s.termination.CompareAndSwap(nil, cause) {
		return
	}
	_ = s.backend.conn.SetDeadline(time.Unix(1, 0))
	_ = s.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
	s.wake()
	s.mutex.Lock()
	if s.cancelWait != nil {
		s.cancelWait(cause)
	}
	s.mutex.Unlock()
	// The session may have replaced the deadlines just before it would have seen the cause.
	time.AfterFunc(2*closeTimeout, s.socket.Shutdown)
}
