package gateway

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"slipstream/internal/gateway/statement"
)

func (s *session) handleMessage(message []byte) {
	fields := fieldReader{rest: message[headerSize:]}
	switch messageType := message[0]; {
	case messageType == 'S':
		s.finishGroup()
	case !strings.Contains("QPBDECHFdcf", string(rune(messageType))):
		s.abort(newError(codeProtocolViolation, "invalid frontend message type %d", messageType))
	case s.hasError: // Messages are skipped until Sync.
	case messageType == 'Q':
		s.handleQuery(&fields)
		s.finishGroup()
	case messageType == 'P':
		s.handleParse(message, &fields)
	case messageType == 'B':
		s.handleBind(message, &fields)
	case messageType == 'D':
		s.handleDescribe(message, &fields)
	case messageType == 'E':
		s.handleExecute(message, &fields)
	case messageType == 'C':
		s.handleClose(message, &fields)
	case messageType == 'H':
		s.drain()
		s.flushClient()
	case messageType == 'F':
		s.fail(newError(codeFeatureNotSupported, "fast-path function calls are not supported on a replica"))
		s.finishGroup()
	default: // PostgreSQL too ignores COPY messages outside COPY FROM.
	}
}

// checkFields refuses a malformed message, and names that belong to the gateway.
func (s *session) checkFields(fields *fieldReader, names ...[]byte) bool {
	if fields.isMalformed {
		return s.check(errMalformedMessage)
	}
	for _, name := range names {
		if bytes.HasPrefix(name, []byte(reservedPrefix)) {
			return s.check(newError(codeReservedName, "names that start with %q are reserved", reservedPrefix))
		}
	}
	return true
}

// handleQuery runs the statements of a simple query one at a time, because each can end the
// transaction or change the demand of the next.
func (s *session) handleQuery(fields *fieldReader) {
	sql := string(fields.readCString())
	fields.isMalformed = fields.isMalformed || len(fields.rest) > 0
	if !s.checkFields(fields) || !s.drain() {
		return
	}
	s.statements.remove("")
	s.portals.remove("")
	scanner := statement.NewScanner(sql, s.dialect)
	for byteOffset, positionOffset := 0, 0; ; {
		next := scanner.Next()
		positionOffset += utf8.RuneCountInString(sql[byteOffset:next.Offset])
		byteOffset = next.Offset
		s.mayReuseBlock = !scanner.HasNext()
		if s.admitStatement(&next) && s.check(checkAssignments(next.Assignments)) {
			s.executeStatement(&next, next.Assignments, command{sql: next.Text}, func() { s.queueSimpleQuery(next.Text, positionOffset) })
		}
		if !scanner.HasNext() || !s.drain() {
			return
		}
		s.handleInterruption()
	}
}

// queueSimpleQuery sends one statement. If it contains a semicolon it goes through Parse, which
// refuses a second statement, in case the store ends a string or comment elsewhere than the scanner.
func (s *session) queueSimpleQuery(sql string, positionOffset int) {
	b := &s.backend
	if !strings.Contains(sql, ";") {
		b.queue('Q', responseForward, sql, terminator).positionOffset = positionOffset
		return
	}
	b.queue('P', responseDiscard, terminator, sql, terminator, noParameterTypes).positionOffset = positionOffset
	b.queue('B', responseDiscard, terminator, terminator, noArguments)
	b.queue('D', responseForwardRows, "P", terminator)
	b.queue('E', responseForward, terminator, noRowLimit)
}

func (s *session) handleParse(message []byte, fields *fieldReader) {
	name, sql := fields.readName(), fields.readCString()
	if !s.checkFields(fields, name) {
		return
	}
	scanner := statement.NewScanner(string(sql), s.dialect)
	prepared := &preparedStatement{Statement: scanner.Next()}
	if scanner.HasNext() {
		s.fail(newError(codeSyntaxError, "cannot insert multiple commands into a prepared statement"))
	}
	// The entry must not keep the whole message alive.
	text := prepared.Text
	prepared.Text, prepared.Name = "", strings.Clone(prepared.Name)
	if prepared.Kind != statement.Query || prepared.HeldCursor != "" {
		prepared.Text, prepared.parameterTypes = strings.Clone(text), string(fields.rest)
	}
	if !s.check(s.statements.checkCapacity(prepared)) || !s.admitStatement(&prepared.Statement) || !s.prepareAnalysis(prepared) {
		return
	}
	var parse *request
	switch {
	case !prepared.Kind.IsForwarded():
		// The store gets an empty statement, so that no EXECUTE can run transaction control.
		parse = s.backend.queue('P', responseForward, string(name), terminator, terminator, string(fields.rest))
	case prepared.IsRewritten:
		parse = s.backend.queue('P', responseForward, string(name), terminator, text, terminator, string(fields.rest))
	default:
		parse = s.backend.forward(message)
	}
	s.changeStatement(parse, string(name), prepared)
}

// prepareAnalysis opens the block in which the store parses or describes a statement.
// That is not yet the transaction's first query, unless a Bind is known to follow.
func (s *session) prepareAnalysis(prepared *preparedStatement) bool {
	if !prepared.Kind.IsForwarded() {
		return true
	}
	if prepared.Kind != statement.Query || s.isBindNext() {
		return s.prepareStatement(&prepared.Statement)
	}
	if !s.ensureBlock() {
		return false
	}
	s.block.Load().isUnverified = true
	return true
}

// isBindNext reports whether the next buffered message other than Describe is a Bind.
func (s *session) isBindNext() bool {
	unread := s.clientReader.unread()
	if len(unread) >= headerSize && unread[0] == 'D' {
		unread = unread[min(getMessageSize(unread), len(unread)):]
	}
	return len(unread) > 0 && unread[0] == 'B'
}

// isSingleExecution reports whether message and those in unread are a complete group with one Bind,
// whose arguments do not depend on the transaction's start time.
func isSingleExecution(message, unread []byte) bool {
	bindCount := 0
	for message[0] != 'S' {
		if message[0] == 'B' {
			var buffer [16]statement.Word
			if bindCount++; builtinTraits.getTraits(statement.AppendWords(buffer[:0], message))&dependsOnTransaction != 0 {
				return false
			}
		}
		if message[0] == 'Q' || len(unread) < headerSize {
			return false
		}
		size := getMessageSize(unread)
		if size < headerSize || size > len(unread) {
			return false
		}
		message, unread = unread[:size], unread[size:]
	}
	return bindCount == 1
}

func (s *session) changeStatement(change *request, name string, prepared *preparedStatement) {
	change.changesStatement, change.statementName, change.previousStatement = true, name, s.statements.entries[name]
	change.nextStatement = prepared
	s.setStatement(name, prepared)
}

func (s *session) handleBind(message []byte, fields *fieldReader) {
	portalName, statementName := fields.readName(), fields.readName()
	prepared := s.findStatement(statementName)
	if !s.checkFields(fields, portalName, statementName) || !s.admitStatement(&prepared.Statement) {
		return
	}
	bound := portal{prepared: prepared, assignments: bindAssignments(prepared.Assignments, fields.rest)}
	if prepared.Kind == statement.Setting {
		bound.arguments = string(fields.rest)
	}
	switch {
	case !s.check(s.portals.checkCapacity(bound)):
	case prepared.Kind == statement.Empty && s.transaction.isFailed:
		s.fail(errInFailedTransaction)
	case !prepared.Kind.IsForwarded():
		s.reply('2')
	case s.check(checkAssignments(bound.assignments)) && s.prepareStatement(&prepared.Statement):
		if len(portalName) > 0 {
			s.block.Load().hasNamedPortal = true
		}
		s.backend.forward(message)
	}
	if !s.hasError {
		s.portals.set(string(portalName), bound)
	}
}

func (s *session) handleDescribe(message []byte, fields *fieldReader) {
	objectType, name := fields.readByte(), fields.readName()
	if !s.checkFields(fields, name) {
		return
	}
	prepared := s.findStatement(name)
	if objectType != 'S' {
		prepared = s.findPortal(name).prepared
	}
	switch {
	case !s.admitStatement(&prepared.Statement):
	case objectType != 'S' && !prepared.Kind.IsForwarded():
		s.reply('n')
	case s.prepareAnalysis(prepared):
		s.backend.forward(message)
	}
}

func (s *session) handleExecute(message []byte, fields *fieldReader) {
	name := fields.readName()
	executed := s.findPortal(name)
	prepared := executed.prepared
	if s.checkFields(fields, name) && s.admitStatement(&prepared.Statement) {
		replay := command{sql: prepared.Text, parameterTypes: prepared.parameterTypes, arguments: executed.arguments}
		s.executeStatement(&prepared.Statement, executed.assignments, replay, func() { s.backend.forward(message) })
	}
}

func (s *session) handleClose(message []byte, fields *fieldReader) {
	objectType, name := fields.readByte(), fields.readName()
	if !s.checkFields(fields, name) {
		return
	}
	closing := s.backend.forward(message)
	if objectType == 'S' {
		s.changeStatement(closing, string(name), nil)
	} else {
		s.portals.remove(string(name))
	}
}
