package router

import (
	"bytes"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

// copyBufferSize is that of the reads and writes of COPY FROM.
const copyBufferSize = 64 << 10

// runOnPrimary sends the span's requests from index on, or all of them if the span has no connection yet.
func (s *session) runOnPrimary(index int) error {
	if span := s.span; s.connection == nil {
		if err := s.borrowPrimary(); err != nil {
			return err
		}
		if s.isCanceled.Load() {
			s.primary.held = s.setConnection(nil)
			s.releaseHeld()
			return &fault{kind: routing.FaultCanceled, cause: pgwire.ErrCanceledByUser}
		}
		index, span.isSkipping = 0, false
		span.responses.restart()
		s.restartStatements()
		if s.routing.GetPrimaryCause() == routing.CauseFallback {
			s.server.primary.fallbackCount.Add(1)
		}
	}
	for ; s.span != nil && index < len(s.span.requests); index++ {
		if err := s.exchangeWithPrimary(index); err != nil {
			return err
		}
	}
	return nil
}

// exchangeWithPrimary is exchangeRequest without a gateway's reports. A request without a Sync is complete when each of its
// messages is, or one has failed.
func (s *session) exchangeWithPrimary(index int) (err error) {
	span, c := s.span, s.connection
	e := exchange{session: s, connection: c}
	request, end, isLatest := span.getRequest(index), span.requests[index].end, index == len(span.requests)-1
	isExtended := request[0] != 'Q' && request[0] != 'F'
	if isLatest && span.responses.isVerifying() || span.isSkipping && end == endReady && !isExtended {
		return &fault{kind: routing.FaultMismatch, cause: errMismatch}
	}
	request = s.keepOneSnapshot(s.refuseAddressReads(request))
	s.noteEffects(request)
	s.routing.NoteSentToPrimary()
	c.backend.needsPosition, s.primary.needsAttach = c.backend.needsPosition || !span.readsNoData, true
	span.output, e.unsent = span.output[:0], request
	withholdsSync := false
	sendSegment := func() error {
		if err := e.prepareSegment(); err != nil {
			return err
		}
		// A backend ignores a Sync during COPY FROM, unless that fails early. The router has to know which answers follow.
		withholdsSync = len(e.unsent) == 0 && isExtended && end == endReady && c.backend.effects.HasCopy && span.statements.hasPendingMessages()
		if withholdsSync {
			span.output[len(span.output)-pgwire.HeaderSize], end = 'H', endFlush
		}
		return e.writeRequest()
	}
	if err := e.restoreBeforeGroup(request); err != nil {
		return err
	}
	if err := sendSegment(); err != nil {
		return err
	}
	s.releaseMessageMemory()
	stopCopy := func() error { return nil }
	defer func() {
		if copyErr := stopCopy(); copyErr != nil {
			err = copyErr
		}
	}()
	for {
		if len(e.unsent) > 0 && !span.statements.hasPendingMessages() {
			if err := sendSegment(); err != nil {
				return err
			}
			continue
		}
		if end != endReady && !span.statements.hasPendingMessages() {
			if !withholdsSync {
				break
			}
			withholdsSync, end = false, endReady
			_, _ = c.conn.Write(pgwire.AppendMessage(nil, 'S')) // A failed write shows as a failed read.
		}
		message, err := e.readMessage()
		if err != nil {
			return err
		}
		switch message[0] {
		case 'Z':
			if !isLatest { // The transaction has begun on a replica.
				return e.finishGroup(message[len(message)-1], false)
			}
			return errors.Join(stopCopy(), e.finishPrimaryGroup(message[len(message)-1]))
		case 'E':
			if span.isSkipping = isExtended; e.pendingSize == 0 {
				message = explainAddressRefusal(message)
			}
		case 'A':
			span.hasCommit = true
		case 'C':
			span.hasCommit = span.hasCommit || bytes.HasPrefix(message[pgwire.HeaderSize:], []byte("COMMIT"))
		}
		isCopy, isNotice := message[0] == 'G', message[0] == 'N'
		if err := e.relayResponse(message); err != nil {
			return err
		}
		if isCopy || isNotice && isLatest && len(c.reader.Unread()) == 0 {
			if err := e.deliverResponses(time.Now()); err != nil {
				return err
			}
		}
		if isCopy {
			if err := stopCopy(); err != nil {
				return err
			}
			stopCopy, withholdsSync = s.startCopy(c, isExtended), false
		}
	}
	if err := stopCopy(); err != nil || !isLatest || end == endHeld && !span.isSkipping {
		return err
	}
	return e.deliverResponses(time.Now())
}

// startCopy forwards the client's data on another goroutine, because the backend can send notices or an error meanwhile.
// The result ends that, and may be called again.
func (s *session) startCopy(c *connection, isExtended bool) (stop func() error) {
	finished := make(chan struct{})
	var err error
	go func() {
		defer close(finished)
		err = s.server.recoverFromPanic(func() error { return s.relayCopyData(c, isExtended) })
		if errors.Is(err, errReadInterrupted) {
			err = nil
		} else if err != nil {
			c.close()
		}
	}()
	return func() error {
		s.interruptRead()
		<-finished
		s.isReadInterrupted.Store(false)
		return err
	}
}

func (s *session) relayCopyData(c *connection, isExtended bool) error {
	s.reader.Resize(max(copyBufferSize, len(s.reader.Unread())))
	for output := []byte(nil); ; {
		messageType, size, err := s.peekMessage()
		if err != nil {
			return err
		}
		message, err := s.readMessage(size)
		if err != nil {
			return err
		}
		isLast := messageType == 'c' || messageType == 'f'
		switch {
		case messageType == 'd' || isLast:
			output = append(output, message...)
		case messageType != 'H' && messageType != 'S':
			return pgwire.NewError(pgerrcode.ProtocolViolation, "unexpected message type %d during COPY from stdin", messageType)
		}
		if isLast && isExtended {
			output = pgwire.AppendMessage(output, 'H')
		}
		if unread := s.reader.Unread(); isLast || len(output) >= copyBufferSize || len(unread) < pgwire.HeaderSize ||
			pgwire.GetMessageSize(unread) > len(unread) {
			_, _ = c.conn.Write(output) // A failed write shows as a failed read.
			output = output[:0]
		}
		if s.releaseMessageBudget(); isLast {
			return nil
		}
	}
}

// finishPrimaryGroup handles ReadyForQuery. After a span it reads the primary's position, while the client reads the response
// unless the role's other sessions have to know that position first.
func (e *exchange) finishPrimaryGroup(status byte) error {
	s, c, p := e.session, e.connection, e.session.primary
	if err := e.finishStatementGroup(status); err != nil {
		return err
	}
	var positionErr error
	mayHaveWritten := status == 'I' && !s.span.readsNoData
	readPosition := func() {
		readAt := time.Now()
		var point routerlink.Point
		if point, positionErr = s.readPosition(c); mayHaveWritten {
			p.roleWrites.NoteCommit(point, readAt, time.Now())
		}
	}
	readsFirst := mayHaveWritten && s.server.config.WriteScope != ScopeSession
	if status == 'I' {
		p.held = s.setConnection(nil)
		c.replica.transactionCount.Add(1)
		if s.span.hasCommit = !readsFirst && (mayHaveWritten || s.span.hasCommit); readsFirst {
			readPosition()
		}
	}
	output := e.takeGroup(pgwire.AppendMessage(nil, 'Z', string(status)), time.Now())
	if _, err := s.client.Write(output); err != nil || status != 'I' {
		return err
	}
	if s.endSpan(); !readsFirst && c.backend.needsPosition {
		readPosition()
	}
	if isPrimaryLoss(positionErr) {
		return explainPrimaryLoss(positionErr, false)
	}
	return nil // After any other error the export reads the position.
}
