package router

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

const (
	// silenceTimeout is how long a request that cannot move waits for a replica that does not answer.
	silenceTimeout = 10 * time.Second
	// terminationDelay lets the monitor tell a store's shutdown from pg_terminate_backend, whose errors are equal.
	terminationDelay = 4 * probeInterval
)

var (
	errMismatch       = errors.New("its earlier statements give other results there")
	errExternalEffect = errors.New("the statement may have an effect outside the replica")
	errPinningState   = errors.New("the statement leaves state that the session could not take to the primary")
)

// exchange is one request on one connection.
type exchange struct {
	session    *session
	connection *connection
	startedAt  time.Time
	// hasAttach is set if the session has not used the connection just before, and isAttaching until the gateway has accepted it.
	hasAttach, isAttaching bool
	silentSince            time.Time

	// unsent is the rest of the request, which follows when the connection has a statement that it uses.
	unsent []byte

	report    routerlink.Report
	point     routerlink.Point
	lastError *replicaError
	// hasSignaled is set from signalSession to the next row.
	hasSignaled bool
	// pendingSize is the rest of a message of which readMessage has returned a prefix.
	pendingSize int
}

// exchangeRequest sends one of the span's requests, and verifies or delivers its responses.
func (s *session) exchangeRequest(index int, hasAttach bool) error {
	span := s.span
	e := exchange{session: s, connection: s.connection, startedAt: time.Now(), hasAttach: hasAttach, isAttaching: hasAttach}
	if first := span.getRequest(index)[0]; span.isSkipping && span.requests[index].end == endReady && (first == 'Q' || first == 'F') {
		return &fault{kind: routing.FaultMismatch, cause: errMismatch} // The gateway would skip it, which it did not the first time.
	}
	if span.output = span.output[:0]; hasAttach {
		span.output = s.appendAttach(span.output, span.attach)
		delete(s.connection.statements, "")
	} else if index > 0 {
		span.output = s.appendConditions(span.output)
	}
	e.unsent = span.getRequest(index)
	if err := e.restoreBeforeGroup(e.unsent); err != nil {
		return err
	}
	if err := e.sendSegment(); err != nil {
		return err
	}
	s.releaseMessageMemory()
	for {
		message, err := e.readMessage()
		switch {
		case err != nil:
			return err
		case message[0] == 'Z':
			return e.finishGroup(message[len(message)-1], index == len(span.requests)-1)
		case message[0] == routerlink.TypeReport && e.report.IsFlush:
			span.isSkipping = span.isSkipping || e.lastError != nil
			if len(e.unsent) == 0 {
				return e.finishFlush(index == len(span.requests)-1, span.requests[index].end)
			}
			if err := e.sendSegment(); err != nil {
				return err
			}
		case message[0] != routerlink.TypeReport:
			if err := e.relayResponse(message); err != nil {
				return err
			}
		}
	}
}

// sendSegment sends the span's output, and as much of the unsent messages as the connection's statements allow.
func (e *exchange) sendSegment() error {
	if err := e.prepareSegment(); err != nil {
		return err
	}
	return e.writeRequest()
}

func (e *exchange) write(messages []byte) error {
	c := e.connection
	if bound := e.session.outageStaleness; bound != c.outageStaleness && c.backend == nil {
		messages, c.outageStaleness = append(routerlink.AppendOutage(nil, bound), messages...), bound
	}
	if len(messages) > 2*maxRequestSize { // The write can block. A deadline ends it for good, so the replica gets more time than for a read.
		finished := make(chan struct{})
		defer close(finished)
		defer context.AfterFunc(c.replica.getAnsweringContext(), func() {
			select {
			case <-finished:
			case <-time.After(silentIntervals * probeInterval):
				_ = c.socket.SetWriteDeadline(time.Unix(1, 0))
			}
		})()
	}
	if _, err := c.conn.Write(messages); errors.Is(err, os.ErrDeadlineExceeded) {
		return &fault{kind: routing.FaultLost, cause: err}
	}
	return nil // After any other error the read returns the gateway's last message, or fails too.
}

// readMessage returns the next message, or a prefix of a row, after it has handled those that only concern the router.
func (e *exchange) readMessage() ([]byte, error) {
	c := e.connection
	for {
		message, err := e.readFrame()
		if err != nil {
			return nil, err
		}
		fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
		switch message[0] {
		case routerlink.TypeAttached:
			e.isAttaching, c.attachedKey = false, e.session.cancelKey
		case routerlink.TypePosition:
			e.point = routerlink.ReadPoint(&fields)
		case routerlink.TypeExternalEffect:
			if err := e.session.divertToPrimary(errExternalEffect); err != nil {
				return nil, err
			}
			e.session.routing.NoteExternalEffect()
			select {
			case c.replica.permits <- c.key.ProcessID:
			default: // The gateway fails the statement.
			}
		case 'S':
			c.noteParameter(message)
		case 'A':
			e.session.translateNotification(c, message)
			return message, nil
		case routerlink.TypeReport:
			if e.report = routerlink.ReadReport(&fields); fields.IsMalformed {
				return nil, &fault{kind: routing.FaultLost, cause: pgwire.ErrMalformedMessage}
			}
			c.compiledSchemas = cmp.Or(e.report.CompiledSchemas, c.compiledSchemas)
			if c.state.apply(&e.report); e.report.IsPrivate || c.compiledSchemas != "" && e.session.state.changesSchemas {
				c.privateState = &e.session.state
			}
			return message, nil
		case 'E':
			if e.lastError = (&replicaError{bytes.Clone(message)}); e.pendingSize == 0 && !e.lastError.isError() {
				return nil, e.classifyFatalError(e.lastError)
			}
			return message, nil
		default:
			return message, nil
		}
	}
}

// readFrame returns a whole message, except that a row, a notice or an error can exceed the buffer.
func (e *exchange) readFrame() ([]byte, error) {
	reader := &e.connection.reader
	for {
		prefixSize := replicaBufferSize
		if unread := reader.Unread(); len(unread) >= pgwire.HeaderSize {
			size := pgwire.GetMessageSize(unread)
			if !slices.Contains([]byte("DdNE"), unread[0]) {
				prefixSize = maxWholeMessageSize
			}
			if size < pgwire.HeaderSize || size > maxWholeMessageSize && prefixSize == maxWholeMessageSize {
				return nil, &fault{kind: routing.FaultLost, cause: pgwire.ErrMalformedMessage}
			}
			if available := min(size, len(unread)); available >= min(size, prefixSize) {
				reader.Start, e.pendingSize = reader.Start+available, size-available
				return unread[:available], nil
			}
		}
		if err := e.fillBuffer(prefixSize); err != nil {
			return nil, err
		}
	}
}

// fillBuffer reads once. After a wakeup it asks whether the session should leave the replica.
func (e *exchange) fillBuffer(maxSize int) error {
	s, c := e.session, e.connection
	err := c.reader.Fill(maxSize)
	if err == nil {
		e.silentSince = time.Time{}
		return nil
	}
	if s.server.stopped.Err() != nil {
		return errShutdown
	}
	if c.backend != nil {
		return &fault{kind: routing.FaultLost, cause: newPrimaryLoss(err)}
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return &fault{kind: e.getLossKind(), cause: fmt.Errorf("the connection to replica %s has ended: %w", c.replica.address, err)}
	}
	_ = c.socket.SetReadDeadline(time.Time{})
	kind, cause := routing.FaultWaiting, fmt.Errorf("replica %s is behind the others", c.replica.address)
	if c.replica.getAnsweringContext().Err() != nil {
		kind, cause = routing.FaultSilent, fmt.Errorf("replica %s does not answer", c.replica.address)
		if e.silentSince.IsZero() {
			e.silentSince = time.Now()
		} else if time.Since(e.silentSince) > silenceTimeout {
			return &fault{kind: routing.FaultLost, cause: cause}
		}
	} else if e.silentSince = (time.Time{}); !e.hasWaited() {
		return nil // The wakeup was for an earlier request.
	}
	if action := s.decide(kind, routing.Attempt{Duration: time.Since(e.startedAt)}); action != routing.ActionContinue {
		return &fault{kind: kind, cause: cause, action: action}
	}
	return nil
}

// hasWaited reports whether the replica's monitor has seen the request wait for a snapshot or a table.
func (e *exchange) hasWaited() bool {
	return e.connection.waitingAt.Load() >= int64(e.startedAt.Sub(processStart))
}

func (e *exchange) getLossKind() routing.Fault {
	if e.isAttaching && e.connection.wasIdle {
		return routing.FaultExpired
	}
	if e.pendingSize > 0 || len(e.connection.reader.Unread()) > 0 {
		return routing.FaultPartialMessage
	}
	return routing.FaultLost
}

// isConnectionLoss reports whether a fatal error with the SQLSTATE code is the replica's fault, and no decision about the client.
func isConnectionLoss(code string) bool {
	return slices.Contains([]string{pgerrcode.AdminShutdown, pgerrcode.CrashShutdown, pgerrcode.CannotConnectNow, pgerrcode.ConnectionFailure,
		pgerrcode.SQLServerRejectedEstablishmentOfSQLConnection, pgerrcode.SerializationFailure, pgerrcode.SnapshotTooOld}, code)
}

// classifyFatalError returns a fault, or fatal itself if it has to end the session.
func (e *exchange) classifyFatalError(fatal *replicaError) error {
	lost := &fault{kind: e.getLossKind(), cause: fatal}
	switch code := fatal.getField('C'); {
	case e.connection.backend != nil:
	case code == routerlink.CodeHistoryLost:
		time.Sleep(terminationDelay) // The probes can trail a replica that has just learned of the primary's restart.
		if lost.kind = routing.FaultHistory; e.session.confirmRestart() {
			lost.kind = routing.FaultExpired
		}
	case code == routerlink.CodeOtherSchemas:
		e.session.state.changesSchemas, lost.kind = true, routing.FaultExpired
	case e.isAttaching && code == routerlink.CodeOtherHostRule:
		e.session.joinAddressPool()
		lost.kind = routing.FaultExpired
	case e.isAttaching && code == pgerrcode.SnapshotTooOld:
		lost.kind = routing.FaultBehind
	case e.isAttaching: // It was meant for the connection's previous session.
	case e.hasAttach && code == pgerrcode.IdleSessionTimeout && e.connection.wasIdle:
		lost.kind = routing.FaultExpired
	case e.report.Failure == routerlink.FailureStoreLost:
		lost.kind = routing.FaultStoreLost
	case code == pgerrcode.AdminShutdown && fatal.getField('R') == "ProcessInterrupts":
		time.Sleep(terminationDelay)
		r := e.connection.replica
		if state := e.session.server.fleet.view.Load().states.Find(r.id); state == nil || state.IsServing ||
			r.getAnsweringContext().Err() != nil {
			return fatal
		}
	case !isConnectionLoss(code):
		return fatal
	}
	return lost
}

// relayResponse adds a message to the responses, and delivers them if they exceed maxHeldSize.
func (e *exchange) relayResponse(message []byte) error {
	span := e.session.span
	r, comparable := &span.responses, message
	if isHidden := span.statements.noteResponse(message); isHidden {
		return nil
	}
	switch message[0] {
	case 'E':
		if r.delivery.HasError = true; e.lastError.getField('C') == pgerrcode.QueryCanceled {
			e.session.routing.NoteCancellation()
			if e.session.isTerminated.Load() { // The router has sent that cancel request for pg_terminate_backend.
				return cmp.Or[error](e.deliverResponses(time.Now()), errTerminated)
			}
		}
	case 'N':
		if e.pendingSize == 0 && e.signalSession(message) {
			e.hasSignaled = true
			return nil
		}
		return e.relayNotice(message)
	case 'D':
		if e.hasSignaled {
			e.hasSignaled = false
			setResultTrue(message)
		}
	case 'C':
		if !r.isVerifying() {
			noteCommandTag(&r.delivery, message[pgwire.HeaderSize:])
		}
	case 'T':
		comparable = appendComparableDescription(span.output[len(span.output):], message)
		fallthrough
	case 't':
		if err := e.checkDescription(message); err != nil {
			return err
		}
	}
	for ; ; comparable = message {
		if !r.add(message, comparable) {
			return &fault{kind: routing.FaultMismatch, cause: errMismatch}
		}
		if len(r.held) > maxHeldSize {
			if err := e.deliverResponses(time.Now()); err != nil {
				return err
			}
		}
		if e.pendingSize == 0 {
			return nil
		}
		var err error
		if message, err = e.readPiece(); err != nil {
			return err
		}
	}
}

// relayNotice leaves a notice out of the responses' checksum, because its fields differ between servers.
// The client has received those of a replay's verified part already, in the earlier server's form.
func (e *exchange) relayNotice(message []byte) (err error) {
	r := &e.session.span.responses
	for isNew := !r.isVerifying(); ; {
		if isNew {
			r.held = append(r.held, message...)
		}
		if len(r.held) > maxHeldSize {
			e.session.routing.NoteTruncation(true) // No replay could continue in the middle of the notice.
			err = e.deliverResponses(time.Now())
		}
		if err != nil || e.pendingSize == 0 {
			return err
		}
		if message, err = e.readPiece(); err != nil {
			return err
		}
	}
}

// readPiece returns more of a message of which readMessage has returned a prefix.
func (e *exchange) readPiece() ([]byte, error) {
	reader := &e.connection.reader
	for len(reader.Unread()) == 0 {
		if err := e.fillBuffer(replicaBufferSize); err != nil {
			return nil, err
		}
	}
	piece := reader.Unread()[:min(e.pendingSize, len(reader.Unread()))]
	reader.Start += len(piece)
	e.pendingSize -= len(piece)
	return piece, nil
}

// noteCommandTag records the commands whose effect the client will count on, even if the rest of the group fails.
func noteCommandTag(delivery *routing.Delivery, tag []byte) {
	switch command, _, _ := bytes.Cut(bytes.TrimSuffix(tag, []byte(pgwire.Terminator)), []byte(" ")); string(command) {
	case "BEGIN", "START":
		delivery.HasBegun = true
	case "COMMIT", "ROLLBACK", "DISCARD":
		delivery.HasChangedState = true
	}
}

// appendComparableDescription appends a RowDescription without the OIDs and column numbers of its tables, which are each replica's own.
func appendComparableDescription(output, message []byte) []byte {
	const originSize, typeSize = 6, 12
	output = append(output, message...)
	fields := pgwire.FieldReader{Rest: output[len(output)-len(message)+pgwire.HeaderSize:]}
	for range fields.ReadUint16() {
		fields.ReadCString()
		clear(fields.ReadBytes(originSize))
		fields.ReadBytes(typeSize)
	}
	return output
}

// takeResponses returns the held responses, which count as delivered from now on.
func (e *exchange) takeResponses(now time.Time) []byte {
	s := e.session
	r := &s.span.responses
	e.notePoint()
	if s.span.hasCommit {
		s.primary.roleWrites.NoteCommit(routerlink.Point{}, now, now)
	}
	s.span.hasCommit = false
	s.routing.NoteDelivery(r.delivery, now)
	s.span.statements.noteDelivery()
	held := r.held
	r.held, r.delivery = held[:0], routing.Delivery{}
	r.delivered, r.isInMessage = checksum{r.receivedSize, r.hasher.Sum64()}, e.pendingSize > 0
	return held
}

// notePoint keeps the exchange's snapshot for the next delivery, which can follow a later request.
func (e *exchange) notePoint() {
	if e.point.Position != 0 {
		e.session.span.responses.delivery.Point = e.point
	}
}

func (e *exchange) deliverResponses(now time.Time) error {
	if len(e.session.span.responses.held) == 0 {
		return nil
	}
	_, err := e.session.client.Write(e.takeResponses(now))
	return err
}

// checkResponses returns a fault unless the responses to the client's latest request are to be delivered.
func (e *exchange) checkResponses(isIdle bool) error {
	if e.session.span.responses.isVerifying() {
		return &fault{kind: routing.FaultMismatch, cause: errMismatch}
	}
	if e.lacksExecutedStatement() && e.session.decide(routing.FaultStatement, routing.Attempt{}) == routing.ActionReplay {
		e.session.span.statements.needsAll = true
		return &fault{kind: routing.FaultStatement, cause: e.lastError, action: routing.ActionReplay, isConnectionIdle: isIdle && !e.report.IsPinned}
	}
	if e.report.Failure == routerlink.FailureNone && !e.report.NeedsPrimary {
		if err := e.repeatLocalError(isIdle); err != nil {
			return err
		}
	}
	kind, isRefusal := refusalFaults[e.report.Failure]
	if !isRefusal && e.report.NeedsPrimary {
		kind, isRefusal = routing.FaultPrimary, true
	}
	if !isRefusal || e.lastError == nil {
		if e.report.IsPinned && isIdle {
			return e.session.divertToPrimary(errPinningState)
		}
		return nil
	}
	if kind == routing.FaultPrimary && isIdle && e.session.routing.IsPinned() && e.lastError.getField('C') == pgerrcode.ReadOnlySQLTransaction {
		return errPinnedToReplica
	}
	attempt := routing.Attempt{Duration: time.Since(e.startedAt), NeedsPrimary: e.report.NeedsPrimary, HasWaited: e.hasWaited()}
	if action := e.session.decide(kind, attempt); action != routing.ActionContinue {
		return &fault{kind: kind, cause: e.lastError, action: action, isConnectionIdle: isIdle && !e.report.IsPinned}
	}
	e.session.server.metrics.faults.WithLabelValues(kind.String(), routing.ActionContinue.String()).Inc()
	return nil
}

var refusalFaults = map[routerlink.Failure]routing.Fault{
	routerlink.FailureStale: routing.FaultStale, routerlink.FailureConflict: routing.FaultConflict,
	routerlink.FailureMissing: routing.FaultMissing}

func (e *exchange) finishFlush(isLatest bool, end requestEnd) error {
	s, now := e.session, time.Now()
	if e.notePoint(); !isLatest {
		return nil
	}
	if err := e.checkResponses(false); err != nil {
		return err
	}
	if end == endHeld && e.lastError == nil {
		return nil
	}
	s.routing.NoteReport(&e.report, now)
	return e.deliverResponses(now)
}

// finishGroup handles ReadyForQuery. It returns the connection before it writes to the client, who may be slow.
func (e *exchange) finishGroup(status byte, isLatest bool) error {
	s, c, message := e.session, e.connection, []byte{'Z', 0, 0, 0, 5, status}
	r := &s.span.responses
	if err := e.finishStatementGroup(status); err != nil {
		return err
	}
	if e.notePoint(); !isLatest {
		// The client has received exactly the responses up to here.
		if !r.isVerifying() || !r.add(message, message) || len(r.held) > 0 || status == 'I' {
			return &fault{kind: routing.FaultMismatch, cause: errMismatch}
		}
		return nil
	}
	if err := e.checkResponses(status == 'I'); err != nil {
		return err
	}
	now := time.Now()
	output := e.takeGroup(message, now)
	if status == 'I' {
		c.replica.transactionCount.Add(1)
		s.commitState()
		c.state.setStatementHash(s.statements.hash)
		if s.routing.IsPinned() {
			s.setParked(true, now)
		} else {
			s.releaseConnection(now)
		}
		defer s.endSpan()
	}
	_, err := s.client.Write(output)
	return err
}

// takeGroup returns the held responses through message, a ReadyForQuery, which count as delivered from now on.
func (e *exchange) takeGroup(message []byte, now time.Time) []byte {
	s, c := e.session, e.connection
	span, r := s.span, &s.span.responses
	r.held, s.parameters = c.parameters.appendChanges(r.held, s.parameters), c.parameters
	r.add(message, message)
	if e.report.HasSettings {
		span.reports = append(span.reports, e.report)
	}
	span.groupIndex, span.hasTruncatedGroup = len(span.requests), false
	s.routing.NoteReport(&e.report, now)
	output := e.takeResponses(now)
	s.routing.FinishGroup(message[len(message)-1])
	return s.controls.hideSplit(output, e.lastError != nil)
}
