package gateway

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/sqltext"
)

// maxScannedArgumentSize bounds the arguments of a Bind in which the gateway looks for names.
const maxScannedArgumentSize = 8 << 10

func (s *session) handleMessage(message []byte) {
	fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
	switch messageType := message[0]; {
	case messageType == 'S':
		s.finishGroup()
	case !strings.Contains("QPBDECHFdcf", string(rune(messageType))):
		s.abort(pgwire.NewError(pgerrcode.ProtocolViolation, "invalid frontend message type %d", messageType))
	case s.hasError: // Messages are skipped until Sync.
	case (messageType == 'Q' || messageType == 'F') && !s.drain():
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
		s.fail(pgwire.NewError(pgerrcode.FeatureNotSupported, "fast-path function calls are not supported on a replica"))
		s.finishGroup()
	default: // PostgreSQL too ignores COPY messages outside COPY FROM.
	}
}

// checkFields refuses a malformed message, and names that belong to the gateway.
func (s *session) checkFields(fields *pgwire.FieldReader, names ...[]byte) bool {
	if fields.IsMalformed {
		return s.check(pgwire.ErrMalformedMessage)
	}
	for _, name := range names {
		if bytes.HasPrefix(name, []byte(reservedPrefix)) {
			return s.check(pgwire.NewError(pgerrcode.ReservedName, "names that start with %q are reserved", reservedPrefix))
		}
	}
	return true
}

// handleQuery runs the statements of a simple query one at a time, because each can end the
// transaction or change the requirement of the next.
func (s *session) handleQuery(fields *pgwire.FieldReader) {
	sql := string(fields.ReadCString())
	fields.IsMalformed = fields.IsMalformed || len(fields.Rest) > 0
	if !s.checkFields(fields) {
		return
	}
	s.statements.remove("")
	s.portals.remove("")
	scanner := statement.NewScanner(sql, s.dialect)
	for byteOffset, positionOffset := 0, 0; ; {
		next := scanner.Next()
		positionOffset += utf8.RuneCountInString(sql[byteOffset:next.Offset])
		byteOffset = next.Offset
		if s.mayReuseBlock = !scanner.HasNext(); s.mayReuseBlock {
			s.executeSimpleStatement(&next, positionOffset, true)
			return
		}
		if s.executeSimpleStatement(&next, positionOffset, false); !s.drain() {
			return
		}
		if len(s.clientOutput) >= flushThreshold {
			s.flushClient()
		}
		s.handleInterruption()
	}
}

// executeSimpleStatement keeps no reference to the message while its last query runs.
func (s *session) executeSimpleStatement(next *statement.Statement, positionOffset int, isLast bool) {
	if !s.admitStatement(next) || !s.check(checkAssignments(next.Assignments)) {
		return
	}
	var replay command
	if next.Kind == statement.Setting {
		replay.sql = next.Text
	}
	s.executeStatement(next, next.Assignments, replay, func() {
		if s.queueSimpleQuery(next, positionOffset); isLast && s.reservedBytes > 0 {
			next.Text, next.Name, s.isLargeMessageQueued = "", strings.Clone(next.Name), true
		}
	})
}

// queueSimpleQuery sends one statement. If it contains a semicolon it goes through Parse, which
// refuses a second statement, in case the store ends a string or comment elsewhere than the scanner.
func (s *session) queueSimpleQuery(next *statement.Statement, positionOffset int) {
	b, sql := &s.backend, next.Text
	if !strings.Contains(sql, ";") || needsSimpleProtocol(next) && !strings.ContainsFunc(sql, dependsOnDialect) {
		b.queue('Q', responseForward, sql, pgwire.Terminator).positionOffset = positionOffset
		return
	}
	b.queue('P', responseDiscard, pgwire.Terminator, sql, pgwire.Terminator, pgwire.NoParameterTypes).positionOffset = positionOffset
	b.queue('B', responseDiscard, pgwire.Terminator, pgwire.Terminator, pgwire.NoArguments)
	b.queue('D', responseForwardRows, "P", pgwire.Terminator)
	b.queue('E', responseForward, pgwire.Terminator, pgwire.NoRowLimit)
}

var genericPlanWord = statement.AppendWords(nil, "generic_plan")[0]

// needsSimpleProtocol reports whether a Bind could override a binary cursor's format, or lack arguments.
func needsSimpleProtocol(next *statement.Statement) bool {
	return next.Command == statement.CommandFetch || slices.Contains(next.Words, genericPlanWord)
}

func dependsOnDialect(character rune) bool { return character == '\\' || character >= utf8.RuneSelf }

func (s *session) handleParse(message []byte, fields *pgwire.FieldReader) {
	name, sql := fields.ReadName(), fields.ReadCString()
	if !s.checkFields(fields, name) {
		return
	}
	scanner := statement.NewScanner(string(sql), s.dialect)
	prepared := &preparedStatement{Statement: scanner.Next()}
	if scanner.HasNext() {
		s.fail(pgwire.NewError(pgerrcode.SyntaxError, "cannot insert multiple commands into a prepared statement"))
	}
	// As on a standby, a write can be prepared. Its Bind fails.
	if (prepared.RefusalCode != pgerrcode.ReadOnlySQLTransaction || len(name) == 0 && s.isBindNext()) && !s.checkRefusal(&prepared.Statement) {
		return
	}
	if prepared.ModifiesRows {
		prepared.ConvertToQuery()
	}
	if prepared.Kind.IsForwarded() {
		s.inspectParameterTypes(&prepared.Statement, fields.Rest)
	}
	if s.router.isActive() && len(name) > 0 {
		prepared.source = string(message)
	}
	// The entry must not keep the whole message alive.
	text := prepared.Text
	prepared.Text, prepared.Name = "", strings.Clone(prepared.Name)
	if prepared.Kind != statement.Query || prepared.HeldCursor != "" || prepared.Command == statement.CommandFetch || prepared.Command == statement.CommandPrepare && len(text) <= largeMessageSize {
		prepared.Text, prepared.parameterTypes = strings.Clone(text), string(fields.Rest)
	}
	if !s.check(s.statements.checkCapacity(prepared)) || !s.checkTransactionState(&prepared.Statement) {
		return
	}
	s.prepareAnalysis(prepared, func(separate analysis) {
		var parse *request
		switch {
		case !prepared.Kind.IsForwarded():
			parse = s.backend.queue('P', responseForward, string(name), pgwire.Terminator, formatSubstitute(&prepared.Statement), pgwire.Terminator, resolveParameterTypes(fields.Rest))
		case prepared.IsRewritten:
			parse = s.backend.queue('P', responseForward, string(name), pgwire.Terminator, text, pgwire.Terminator, string(fields.Rest))
		default:
			parse = s.backend.forward(message)
		}
		s.recordAnalysis(prepared, separate, text, fields.Rest)
		s.changeStatement(parse, string(name), prepared)
	})
}

// formatSubstitute returns what the store prepares for a statement that is not forwarded, so that no EXECUTE in a function can run it.
// Unlike CALL, DO takes no snapshot when it is parsed.
func formatSubstitute(parsed *statement.Statement) string {
	if parsed.RefusalCode == "" {
		return ""
	}
	return "DO " + sqltext.QuoteLiteral("BEGIN CALL slipstream.refuse_write("+sqltext.QuoteLiteral(parsed.RefusalMessage)+"); END")
}

// resolveParameterTypes returns the end of a Parse message with text for each unspecified type,
// which the store cannot infer from a substitute.
func resolveParameterTypes(parameterTypes []byte) string {
	resolved := bytes.Clone(parameterTypes)
	for offset := len(pgwire.NoParameterTypes); offset+4 <= len(resolved); offset += 4 {
		if typeOID := binary.BigEndian.Uint32(resolved[offset:]); typeOID == 0 || typeOID == pgtype.UnknownOID {
			binary.BigEndian.PutUint32(resolved[offset:], pgtype.TextOID)
		}
	}
	return string(resolved)
}

// textTypeOIDs holds the types of the parameters whose value is its text in both formats. 0 is an unspecified type.
var textTypeOIDs = []uint32{0, pgtype.UnknownOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.NameOID}

// objectNameTypeOIDs holds regproc, regprocedure, regclass, regtype, regnamespace and their arrays, whose input and output read the catalogs.
var objectNameTypeOIDs = []uint32{24, 2202, 2205, 2206, 4089, 1008, 2207, 2210, 2211, 4090}

// inspectParameterTypes reads the end of a Parse message. The constraint or cast of a type that is not built in can run any function.
func (s *session) inspectParameterTypes(parsed *statement.Statement, parameterTypes []byte) {
	fields := pgwire.FieldReader{Rest: parameterTypes}
	for index := range fields.ReadUint16() {
		typeOID := uint32(fields.ReadInt32())
		if !slices.Contains(textTypeOIDs, typeOID) {
			parsed.DiscardParameter(index + 1)
		}
		if slices.Contains(objectNameTypeOIDs, typeOID) {
			parsed.Words = append(parsed.Words, getNameWord("regclass"))
		} else if typeOID >= change.FirstUserOID && s.loadDefinitionIndex() {
			parsed.ConvertToQuery()
			if nodes := s.definitionIndex.graph.byOwner[typeOID]; len(nodes) > 0 {
				parsed.Words = append(parsed.Words, nodes[0].nameWord)
			}
		}
	}
}

// isBindNext reports whether the next buffered message other than Describe is a Bind.
func (s *session) isBindNext() bool { return bytes.HasPrefix(s.peekAfterDescribe(), []byte("B")) }

// peekAfterDescribe returns the client's buffered input without a leading Describe.
func (s *session) peekAfterDescribe() []byte {
	unread := s.clientReader.Unread()
	if len(unread) >= pgwire.HeaderSize && unread[0] == 'D' {
		unread = unread[min(pgwire.GetMessageSize(unread), len(unread)):]
	}
	return unread
}

// isSingleExecution reports whether message and those in unread are a complete group with one Bind,
// whose arguments do not depend on the transaction's start time.
func isSingleExecution(message, unread []byte) bool {
	bindCount := 0
	for message[0] != 'S' {
		if message[0] == 'B' {
			var buffer [16]statement.TokenHash
			fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
			_, _ = fields.ReadCString(), fields.ReadCString() // The names of the portal and the statement.
			if bindCount++; builtinEffects.getEffects(statement.AppendWords(buffer[:0], fields.Rest))&dependsOnTransaction != 0 {
				return false
			}
		}
		if message[0] == 'Q' || len(unread) < pgwire.HeaderSize {
			return false
		}
		size := pgwire.GetMessageSize(unread)
		if size < pgwire.HeaderSize || size > len(unread) {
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

// lookUpStatement returns the statement that a Bind or Describe names, or nil after an error.
func (s *session) lookUpStatement(name []byte) *preparedStatement {
	if len(name) > 0 && !s.refreshStatements() {
		return nil
	}
	prepared := s.findStatement(name)
	if prepared == unknownStatement && len(name) == 0 {
		s.fail(pgwire.NewError(pgerrcode.InvalidSQLStatementName, "unnamed prepared statement does not exist"))
	}
	if s.hasError || !s.checkTransactionState(&prepared.Statement) {
		return nil
	}
	return prepared
}

// queueTrustedStatement returns the name under which the store has prepared. SQL can replace a named statement
// unseen, so one that runs without a snapshot is parsed again.
func (s *session) queueTrustedStatement(name []byte, prepared *preparedStatement) string {
	if len(name) == 0 || prepared.Kind == statement.Query || !prepared.Kind.IsForwarded() {
		return string(name)
	}
	s.backend.queuePrepare(commandStatement, prepared.Text, prepared.parameterTypes)
	return commandStatement
}

func (s *session) handleBind(message []byte, fields *pgwire.FieldReader) {
	portalName, statementName := fields.ReadName(), fields.ReadName()
	if !s.checkFields(fields, portalName, statementName) {
		return
	}
	prepared := s.lookUpStatement(statementName)
	if prepared == nil || !s.checkRefusal(&prepared.Statement) {
		return
	}
	bound := portal{prepared: prepared, assignments: statement.BindAssignments(prepared.Assignments, fields.Rest)}
	if prepared.Kind != statement.Query {
		bound.arguments = string(fields.Rest)
	} else if prepared.HasEffects {
		bound.prepared = s.addArgumentWords(bound, fields.Rest)
	}
	if prepared.Kind == statement.Query {
		bound.prepared = s.addArgumentConstants(bound.prepared, fields.Rest)
		s.raiseToAnalysisRequirement(prepared)
	}
	switch {
	case !s.check(s.portals.checkCapacity(bound)):
	case prepared.Kind == statement.Empty && s.transaction.isFailed:
		s.fail(pgwire.ErrInFailedTransaction)
	case !prepared.Kind.IsForwarded():
		s.reply('2')
	case s.canBindWithoutSnapshot(prepared, portalName):
		if s.prepareWithoutSnapshot(&prepared.Statement) {
			s.backend.queuePrepare(commandStatement, prepared.Text, pgwire.NoParameterTypes) // See queueTrustedStatement.
			s.backend.queue('B', responseForward, string(portalName), pgwire.Terminator, commandStatement, pgwire.Terminator, string(fields.Rest))
		}
	case !s.check(checkAssignments(bound.assignments)) || !s.prepareStatement(&bound.prepared.Statement):
	case prepared.Kind != statement.Query:
		bound.block = s.block.Load()
		s.backend.queue('B', responseForward, string(portalName), pgwire.Terminator, s.queueTrustedStatement(statementName, prepared), pgwire.Terminator, bound.arguments)
	case s.checkParameterTypes(string(statementName), prepared):
		s.backend.forward(message)
	}
	if len(portalName) > 0 && prepared.Kind.IsForwarded() && !s.hasError {
		s.block.Load().hasNamedPortal = true
		s.block.Load().addCursorWords(bound.prepared.Words)
		if _, isInUse := s.portals.entries[string(portalName)]; isInUse {
			s.drain() // If the Bind fails, the earlier portal remains.
		}
	}
	if !s.hasError {
		s.portals.set(string(portalName), bound)
	}
}

// addArgumentWords returns the statement of a portal. If it may use its arguments as SQL or as the name
// of a requirement's setting, that is a copy which also has their words.
func (s *session) addArgumentWords(bound portal, arguments []byte) *preparedStatement {
	index := s.server.definitions.getIndex(0)
	if index == nil {
		return bound.prepared
	}
	found := index.getEffects(bound.prepared.Words)
	if found&changesSettings == 0 {
		return bound.prepared
	}
	words := s.dialect.ListWords(string(arguments[:min(len(arguments), maxScannedArgumentSize)]))
	extended := *bound.prepared
	if extended.Assignments = bound.assignments; found&computesSQL != 0 || builtinEffects.getEffects(words)&namesRequirement != 0 {
		extended.Words = slices.Concat(extended.Words, words)
		extended.CodeCommands |= statement.FindPossibleCommands(words)
	}
	return &extended
}

func (s *session) handleDescribe(message []byte, fields *pgwire.FieldReader) {
	objectType, name := fields.ReadUint8(), fields.ReadName()
	if !s.checkFields(fields, name) {
		return
	}
	if objectType == 'S' {
		if prepared := s.lookUpStatement(name); prepared != nil {
			s.prepareAnalysis(prepared, func(analysis) {
				s.backend.queue('D', responseForward, "S", s.queueTrustedStatement(name, prepared), pgwire.Terminator, string(fields.Rest))
			})
		}
		return
	}
	switch prepared := s.findPortal(name).prepared; {
	case !s.admitStatement(&prepared.Statement):
	case !prepared.Kind.IsForwarded():
		s.reply('n')
	case prepared.Kind == statement.Query && s.ensureBlock(), prepared.Kind != statement.Query && s.prepareStatement(&prepared.Statement):
		s.restorePortal(string(name))
		s.backend.forward(message)
	}
}

func (s *session) handleExecute(message []byte, fields *pgwire.FieldReader) {
	name, rowLimit := fields.ReadName(), fields.ReadInt32()
	executed := s.findPortal(name)
	prepared := executed.prepared
	if !s.checkFields(fields, name) || !s.admitStatement(&prepared.Statement) {
		return
	}
	replay := command{sql: prepared.Text, parameterTypes: prepared.parameterTypes, arguments: executed.arguments}
	if executed.fetchedRowCount > 0 {
		replay = command{} // The first Execute has made the assignments.
	}
	isQueued := false
	s.executeStatement(&prepared.Statement, executed.assignments, replay, func() {
		if prepared.Kind != statement.Query {
			if s.restorePortal(string(name)); rowLimit <= 0 {
				rowLimit = math.MaxInt32
			}
			executed.block, executed.fetchedRowCount = s.block.Load(), executed.fetchedRowCount+min(rowLimit, math.MaxInt32-executed.fetchedRowCount)
			s.portals.set(string(name), executed)
		} else if s.isPreparingWrite(&prepared.Statement) && prepared.parameterTypes == pgwire.NoParameterTypes {
			// A portal's locks belong to the subtransaction of its Bind.
			s.backend.queueRebind(string(name), command{prepared.Text, pgwire.NoParameterTypes, pgwire.NoArguments})
		}
		s.backend.forward(message)
		isQueued = true
	})
	if isQueued && s.transaction.hasSavepoint && s.hasGatewayError() {
		s.closePortal(string(name)) // The store has not marked it as failed.
	}
}

// restorePortal opens the portal of a Setting or Session again, at its position, if an earlier block of the transaction had it.
func (s *session) restorePortal(name string) {
	lost, isKnown := s.portals.entries[name]
	if !isKnown || lost.block == nil || lost.block == s.block.Load() || lost.fetchedRowCount > 0 && !lost.prepared.IsRepeatable {
		return
	}
	b, sql := &s.backend, lost.prepared.Text
	if isSingleRowSelect := lost.prepared.IsRewritten && !lost.prepared.TakesNoSnapshot; isSingleRowSelect && lost.fetchedRowCount > 0 {
		sql += " LIMIT 0"
	}
	b.queueRebind(name, command{sql, lost.prepared.parameterTypes, lost.arguments})
	if lost.fetchedRowCount > 0 {
		b.queue('E', responseDiscard, name, pgwire.Terminator, pgwire.EncodeUint32(uint32(lost.fetchedRowCount)))
	}
	lost.block = s.block.Load()
	s.portals.set(name, lost)
}

func (s *session) handleClose(message []byte, fields *pgwire.FieldReader) {
	objectType, name := fields.ReadUint8(), fields.ReadName()
	isLasting := objectType == 'S' || s.isHeldCursor(string(name))
	if !s.checkFields(fields, name) || (isLasting || s.transaction.hasSavepoint) && !s.finishEarlierExecutions() {
		return
	}
	closing := s.backend.forward(message)
	if objectType == 'S' {
		s.changeStatement(closing, string(name), nil)
	} else {
		s.portals.remove(string(name))
	}
}
