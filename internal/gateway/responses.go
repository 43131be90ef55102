package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/plantrace"
	"slipstream/internal/pgwire"
	"slipstream/internal/postgres"
)

const (
	backendBufferSize = 32 << 10
	// flushThreshold is how much of a result may wait for more, as in PostgreSQL's send buffer.
	flushThreshold = 8 << 10
	// maxIdleBufferSize is the largest output buffer that a session keeps for reuse.
	maxIdleBufferSize = 128 << 10
)

// drain sends the queued requests and relays all their responses. Afterwards the backend is idle.
// It reports whether the client's current group of messages is still free of errors.
//
// It may add a Sync that the client did not send. The client cannot tell, because its portals
// live in a transaction block and the gateway itself skips messages after an error.
// It may also replace the current block, through resolveConflict.
func (s *session) drain() bool {
	for hasRequests := len(s.backend.requests) > 0; hasRequests && s.fatalError == nil; hasRequests = s.resolveConflict() || s.closeUnreportedStatements() {
		s.exchangeRequests()
	}
	return !s.hasError
}

func (s *session) exchangeRequests() {
	b := &s.backend
	s.exchangeCount.Add(1)
	s.recordAttempt()
	s.attempt.publishState()
	s.isExecuting.Store(true)
	if !b.requests[len(b.requests)-1].isSyncPoint() {
		b.queue('S', responseDiscard)
	}
	for answered := 0; answered < len(b.requests) && s.fatalError == nil; {
		if len(b.output) > 0 {
			// After a failed write the read below returns the backend's last error, or fails too.
			if _, err := b.conn.Write(b.output); err != nil {
				b.hasEndedWithStore = true
			}
			b.output, b.areIdleTimersStopped = recycleBuffer(b.output), false
			if s.isLargeMessageQueued {
				s.releaseMessageMemory()
			}
		}
		if a := &s.attempt; a.state == attemptSent && !s.hasError && s.hasReachedAttempt(answered) {
			a.state, a.clientOutputIndex = attemptRepeatable, len(s.clientOutput)
		}
		answered = s.relayResponse(answered)
	}
	if s.fatalError == nil {
		s.finishReports()
		clear(b.requests)
		b.requests = b.requests[:0]
		s.isExecuting.Store(false)
	}
	if s.uncheckedResult = (uncheckedResult{}); s.hasError {
		b.values = nil // The store also answers the requests that follow an error of the gateway's own.
	}
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxIdleBufferSize {
		return nil
	}
	return buffer[:0]
}

// relayResponse handles the next backend message, given the index of the oldest unanswered
// request, and returns the new index.
func (s *session) relayResponse(index int) int {
	b := &s.backend
	prefix, size := s.peekResponse()
	if prefix == nil {
		return index
	}
	pending := &b.requests[index]
	responseType, body := prefix[0], prefix[pgwire.HeaderSize:]
	isForwarded := false
	if s.checksSnapshot && !s.hasError && s.precedesSnapshotCheck(index) {
		s.noteUncheckedResponse(size)
	}
	s.checkReports(index, responseType)
	if pending.describes != nil {
		pending.describes.signature.AddResponse(responseType, body)
	}
	if pending.consume != nil && (responseType == 'D' || responseType == 't') {
		message := make([]byte, 0, size)
		if s.consumeResponse(size, func(piece []byte) { message = append(message, piece...) }) && !s.hasError {
			pending.consume(message[pgwire.HeaderSize:])
		}
		return index
	}
	switch responseType {
	case 'E':
		s.relayError(pending, prefix, size)
		return s.skipFailedRequests(index)
	case 'N':
		b.noteExitWarning(body)
		s.relayNotice(pending, body, size)
		return index
	case 'S':
		s.noteParameterStatus(body)
	case 'Z':
		b.status = body[0]
	case 'V':
		s.finishSnapshotCheck(pending, body)
	case 'A': // Only LISTEN inside a function can cause a notification.
	case 'G', 'W':
		s.abort(pgwire.NewError(pgerrcode.InternalError, "the store unexpectedly started COPY FROM"))
		return index
	default:
		isForwarded = s.shouldForward(pending, responseType)
		if responseType == 'D' && pending.mode == responseCollect {
			b.values = appendRowValues(b.values, body)
		}
		if isForwarded && responseType == 'D' && pending.returnsSettings && size == len(prefix) {
			s.clientOutput, isForwarded = appendSettingsRow(s.clientOutput, body, s.getDefaultMaxStaleness()), false
		}
		if isForwarded && responseType == 'T' && isStoredNameDescription(body) {
			s.clientOutput, isForwarded = appendPublicNameDescription(s.clientOutput, body), false
		}
		if isForwarded && responseType == 'T' && s.needsPrimaryOrigins() {
			s.relayDescription(size)
			size, isForwarded = 0, false
		}
		if isForwarded && s.isCompletionBeforeCheck(index, responseType) {
			s.withheldCompletion, isForwarded = append(s.withheldCompletion[:0], prefix...), false
		}
		if isForwarded && (responseType == 'D' || responseType == 'd') {
			size = max(size, measureRows(b.reader.Unread(), responseType))
		}
	}
	s.transferResponse(size, isForwarded)
	if !pending.isAnsweredBy(responseType) {
		return index
	}
	if pending.changesStatement && pending.messageType == 'P' && !isForwarded {
		b.unreportedStatements = append(b.unreportedStatements, pending.statementName)
	}
	if pending.importingLease != nil {
		pending.importingLease.FinishImport()
	}
	return index + 1
}

func (s *session) shouldForward(pending *request, responseType byte) bool {
	if pending.mode != responseForward && (pending.mode != responseForwardRows || responseType == 'n') {
		return false
	}
	if isResult := pending.messageType == 'E' || pending.messageType == 'Q'; isResult {
		s.checkInterruption()
	}
	return !s.hasError
}

// measureRows returns the size of the complete messages of one type at the start of data.
func measureRows(data []byte, rowType byte) (size int) {
	for rest := data; len(rest) >= pgwire.HeaderSize && rest[0] == rowType && pgwire.GetMessageSize(rest) <= len(rest); rest = data[size:] {
		size += pgwire.GetMessageSize(rest)
	}
	return size
}

// peekResponse returns as much of the next backend message as fits in the buffer, and its size.
// It returns nil after a fatal error.
func (s *session) peekResponse() (prefix []byte, size int) {
	for {
		if unread := s.backend.reader.Unread(); len(unread) >= pgwire.HeaderSize {
			size = pgwire.GetMessageSize(unread)
			if prefixSize := min(size, backendBufferSize); len(unread) >= prefixSize {
				return unread[:prefixSize], size
			}
		}
		if !s.fillBackendBuffer() {
			return nil, 0
		}
	}
}

func (s *session) fillBackendBuffer() bool {
	if len(s.clientOutput) >= flushThreshold && !s.uncheckedResult.isWithheld {
		s.flushClient()
	}
	if s.reports.isOutdated = true; s.fatalError == nil {
		if err := s.backend.reader.Fill(backendBufferSize); err != nil {
			s.abort(s.explainStoreLoss(err))
		}
	}
	return s.fatalError == nil
}

// transferResponse forwards or discards size bytes from the backend.
func (s *session) transferResponse(size int, isForwarded bool) {
	if !isForwarded {
		s.consumeResponse(size, func([]byte) {})
	} else if !s.consumeResponse(size, func(piece []byte) { s.clientOutput = append(s.clientOutput, piece...) }) {
		s.isClientOutputClosed = true // in the middle of a message
	}
}

// consumeResponse passes size bytes from the backend to consume, in constant memory. It returns false after a fatal error.
func (s *session) consumeResponse(size int, consume func(piece []byte)) bool {
	reader := &s.backend.reader
	for {
		piece := reader.Unread()[:min(size, len(reader.Unread()))]
		consume(piece)
		reader.Start += len(piece)
		if size -= len(piece); size == 0 {
			return true
		}
		if !s.fillBackendBuffer() {
			return false
		}
	}
}

// relayNotice sends a notice at once, unless its statement may have to run again or be discarded. body may be a prefix.
func (s *session) relayNotice(pending *request, body []byte, size int) {
	isForwarded := pending.mode != responseDiscard && !pending.hasTraceKey && !isTraceNotice(body) && !isPendingDetachWarning(body) && s.checkInterruption()
	s.transferResponse(size, isForwarded)
	current := s.block.Load()
	mayRepeat := s.attempt.state == attemptRepeatable && current.getLease() != nil &&
		(current.lease.IsOutdated() || pending.requirements != nil && current.latestEffects&namesRequirement != 0)
	if isForwarded && !mayRepeat && !s.mayResetIsolation() {
		s.flushClient()
	}
}

// isPendingDetachWarning reports whether a notice says that a table has several pending detaches, as only the store's can.
func isPendingDetachWarning(body []byte) bool {
	routine, _ := pgwire.FindErrorField(body, 'R')
	return string(routine) == "find_inheritance_children_extended"
}

// writePlanningRoutines fail for a valid INSERT before the read-only check, because the store lacks what only writes need:
// the dependency of an identity's sequence, and the indexes that arbitrate ON CONFLICT.
var writePlanningRoutines = []string{"getIdentitySequence", "infer_arbiter_indexes"}

var errUnplannedWrite = pgwire.NewError(pgerrcode.ReadOnlySQLTransaction, "cannot execute INSERT in a read-only transaction on a replica")

// relayError sends the client the first error of its group, or a clearer one in its place.
func (s *session) relayError(pending *request, prefix []byte, size int) {
	body := prefix[pgwire.HeaderSize:]
	if pending.hasTraceKey {
		eraseContext(body)
	}
	code, _ := pgwire.FindErrorField(body, 'C')
	if severity, _ := pgwire.FindErrorField(body, 'V'); string(severity) != "ERROR" {
		if s.isStoreShutdown(string(code)) {
			s.abort(pgwire.NewError(pgerrcode.CrashShutdown, "terminating connection because the replica's store is shutting down"))
			return
		}
		s.transferResponse(size, s.termination.Load() == nil)
		if s.termination.Load() == nil {
			s.flushClient()
			s.isClientOutputClosed = true
		}
		s.abort(pgwire.NewError(string(code), "the store ended the session"))
		return
	}
	if s.isRollingBack {
		s.transferResponse(size, false) // A late cancel request; rollbackBlock tries again.
		return
	}
	if s.mayResetIsolation() {
		s.discardUncheckedResult()
	}
	schema, _ := pgwire.FindErrorField(body, 's')
	for _, found := range s.reports.pending {
		if string(schema) == refusalSchema { // The error has the whole message, in the client's encoding.
			found.Refusal = nil
		}
		if found.Failure == plantrace.ErrRoleAttributes && string(code) == pgerrcode.InsufficientPrivilege {
			found.Failure = nil
		}
	}
	s.applyFindings()
	constraint, _ := pgwire.FindErrorField(body, 'n')
	if string(schema) == refusalSchema {
		message, _ := pgwire.FindErrorField(body, 'M')
		s.refuse(string(code), string(message), string(constraint) == guardConstraint)
	}
	s.noteComputedNameError(string(code))
	if s.checkInterruption() && pending.importingLease != nil && string(code) != pgerrcode.QueryCanceled {
		message, _ := pgwire.FindErrorField(body, 'M')
		s.fail(&pgwire.Error{Code: pgerrcode.SerializationFailure, Message: fmt.Sprintf("could not import the published snapshot: %s", message), Hint: "Retry the transaction."})
	}
	if routine, _ := pgwire.FindErrorField(body, 'R'); string(routine) == "DeadLockReport" { // A function can raise the same SQLSTATE.
		s.reportDeadlock(body)
	}
	if message, _ := pgwire.FindErrorField(body, 'M'); postgres.IsCatalogRace(string(code), string(message)) && !s.hasError {
		s.attempt.conflict = conflictSchemaChange
		s.fail(errChangedDefinition)
	}
	if string(constraint) == guardConstraint && !s.hasError {
		s.noteGuardConflict(string(code))
	}
	if routine, _ := pgwire.FindErrorField(body, 'R'); slices.Contains(writePlanningRoutines, string(routine)) {
		s.fail(errUnplannedWrite)
	}
	s.checkPrivilegeError(string(code))
	if pending.requirements != nil && string(constraint) != guardConstraint && !s.hasError {
		s.checkFailedQuery(pending.requirements, string(code), body)
	}
	if s.check(cmp.Or(s.login.explainRoleError(body), explainMissingObject(body))) {
		s.errorCode = string(code)
	}
	positionText, positionIndex := pgwire.FindErrorField(body, 'P')
	if position, err := strconv.Atoi(string(positionText)); err == nil && pending.positionOffset > 0 && size == len(prefix) && !s.hasError {
		s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'E', string(body[:positionIndex]),
			strconv.Itoa(position+pending.positionOffset), string(body[positionIndex+len(positionText):]))
		s.hasError = true
	}
	s.transferResponse(size, !s.hasError)
	s.hasError = true
}

// skipFailedRequests drops the requests that the backend ignores after the one at index failed,
// and returns the index of the next one that it answers.
func (s *session) skipFailedRequests(index int) int {
	b := &s.backend
	b.forgetBoundaries()
	s.withheldCompletion = s.withheldCompletion[:0]
	if b.requests[index].isSyncPoint() {
		return index
	}
	for _, skipped := range slices.Backward(b.requests[index:]) {
		if skipped.changesStatement {
			s.setStatement(skipped.statementName, skipped.previousStatement)
		}
	}
	if b.requests[len(b.requests)-1].messageType != 'S' {
		b.queue('S', responseDiscard)
	}
	return len(b.requests) - 1
}
