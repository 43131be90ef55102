package router

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

// restorationRetryInterval is how long a stub that raises an error stands for a statement that no request has named since.
const restorationRetryInterval = time.Second

// errChangedTypes is PostgreSQL's own error. Drivers recognize it by its text or its routine, and prepare the statement again.
var errChangedTypes = &replicaError{pgwire.AppendMessage(nil, 'E', "SERROR\x00VERROR\x00C", pgerrcode.FeatureNotSupported,
	"\x00Mcached plan must not change result type\x00RRevalidateCachedQuery\x00\x00")}

// restartStatements precedes an attempt on the session's connection.
func (s *session) restartStatements() {
	c, span := s.connection, s.span
	if c.statements == nil {
		c.statements = statementCopies{}
	}
	if !s.routing.HasUnexportedState() {
		s.stateParameters = span.startParameters
	}
	context := attemptContext{copies: c.statements, status: 'I', dialect: s.getDialectOf(span.startParameters),
		settings: s.getAnalysisSettings(span.startParameters), hasPrimaryTypeOIDs: func() bool { return s.server.hasPrimaryTypeOIDs(c) }}
	if span.attach.IsFailed || span.attach.Interruption != nil {
		context.status = 'E'
	}
	span.statements.restart(context)
}

func (s *server) hasPrimaryTypeOIDs(c *connection) bool {
	if c.backend != nil {
		return true
	}
	state := s.fleet.view.Load().states.Find(c.replica.id)
	return state != nil && state.TypeOIDs.IsPrimary
}

// prepareSegment adds the next of the unsent messages to the span's output. Before a message for which the connection lacks a
// statement, it ends the segment with a Flush, and the caller has to call it again when the segment is complete.
func (e *exchange) prepareSegment() error {
	span := e.session.span
	tracker := &span.statements
	for isFirstReady := false; !span.isSkipping; {
		var refusal *replicaError
		var err error
		if e.session.isCanceled.Load() {
			refusal, err = errCanceledResponse, e.failOnServer(&hiddenRequest{})
		} else {
			var unmet []requirement
			if span.output, e.unsent, unmet = tracker.appendMessages(span.output, e.unsent, isFirstReady); unmet == nil {
				return nil
			}
			if tracker.hasPendingMessages() {
				span.output = pgwire.AppendMessage(span.output, 'H')
				return nil
			}
			var isAnswered bool
			if isAnswered, err = e.answerDescribe(); !isAnswered {
				tracker.isInGroup = true
				refusal, err = e.meetRequirements(unmet)
			}
			isFirstReady = !isAnswered
		}
		if err == nil && refusal != nil {
			span.isSkipping, e.lastError = true, refusal
			if e.unsent[0] == 'Q' || e.unsent[0] == 'F' { // The server would skip it, and send no ReadyForQuery.
				e.unsent = pgwire.AppendMessage(nil, 'S')
			}
			err = e.relayResponse(refusal.message)
		}
		if err != nil {
			return err
		}
	}
	span.output, e.unsent = append(span.output, e.unsent...), nil
	return nil
}

// answerDescribe handles the first unsent message if it describes a statement without a result. PostgreSQL answers that without
// an analysis, and so also for an invalid statement. It also does in a failed transaction, which a gateway does not.
func (e *exchange) answerDescribe() (isAnswered bool, err error) {
	tracker, message := &e.session.span.statements, e.unsent[:pgwire.GetMessageSize(e.unsent)]
	if message[0] != 'D' || e.connection.backend == nil && tracker.status == 'E' && !tracker.hasExecuted {
		return false, nil
	}
	described := tracker.find(tracker.readMessage(message).statementName)
	if described == nil || !described.description.isKnown || described.description.hasResult || described.description.hasLocalTypes {
		return false, nil
	}
	e.unsent, described.isDescribedToClient = e.unsent[len(message):], true
	if err := e.relayResponse(pgwire.AppendMessage(nil, 't', described.description.parameterTypes)); err != nil {
		return true, err
	}
	return true, e.relayResponse(pgwire.AppendMessage(nil, 'n'))
}

// meetRequirements runs inside the client's group and transaction. A refusal has failed both, as the client's message would have.
func (e *exchange) meetRequirements(unmet []requirement) (*replicaError, error) {
	tracker, request := &e.session.span.statements, &hiddenRequest{}
	for _, required := range unmet {
		own := tracker.find(required.name)
		if own != nil && required.needsDefinition {
			continue
		}
		if request.addClose(required.name); own != nil {
			request.messages, request.count = own.appendStub(request.messages, required.name), request.count+1
		}
		tracker.copies[required.name] = statementCopy{}
		if len(request.messages) >= maxRequestSize {
			if response, err := e.runHidden(request, 'H'); err != nil || response.refusal != nil {
				return response.refusal, err
			}
		}
	}
	if request.count > 0 {
		if response, err := e.runHidden(request, 'H'); err != nil || response.refusal != nil {
			return response.refusal, err
		}
	}
	for _, required := range unmet {
		switch own := tracker.find(required.name); {
		case own == nil:
			delete(tracker.copies, required.name)
		case !required.needsDefinition:
			tracker.copies[required.name] = statementCopy{statementID: own.id}
		case !tracker.copies.isRunnable(required.name, own):
			if refusal, err := e.restoreInPlace(required.name, own); err != nil || refusal != nil {
				return refusal, err
			}
		}
	}
	return nil, nil
}

// scopeSettingNames are the settings under whose present values PostgreSQL itself analyzes a statement again.
var scopeSettingNames = []string{"role", "search_path", "session_authorization"}

// listDifferingSettings returns the names whose values differ between a and b, in order.
func listDifferingSettings(a, b routerlink.Settings) (names []string) {
	if a == b {
		return nil
	}
	first, second := a.Decode(), b.Decode()
	for _, setting := range slices.Concat(first, second) {
		if x, y := findSetting(first, setting.Name), findSetting(second, setting.Name); x == nil || y == nil || x.Value != y.Value {
			names = append(names, setting.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func listDifferingFormats(a, b routerlink.Settings) []string {
	return slices.DeleteFunc(listDifferingSettings(a, b), func(name string) bool { return slices.Contains(scopeSettingNames, name) })
}

// addLocalAssignments gives names their values in settings until the end of the transaction.
func (r *hiddenRequest) addLocalAssignments(names []string, settings []routerlink.Setting) {
	for _, name := range names {
		switch setting := findSetting(settings, name); {
		case name == "session_authorization":
		case setting == nil:
			r.addCommand("SET LOCAL " + name + " TO DEFAULT")
		case name == "search_path":
			r.addCommand("SELECT pg_catalog.set_config('search_path', " + quoteValue(setting.Value) + ", true)")
		default:
			r.addCommand("SET LOCAL " + name + " = " + quoteValue(setting.Value))
		}
	}
}

// restoreInPlace prepares a statement under the formats that it had, and under the present role and search path.
func (e *exchange) restoreInPlace(name string, own *preparedStatement) (*replicaError, error) {
	tracker, request := &e.session.span.statements, &hiddenRequest{}
	formatNames := listDifferingFormats(own.settings, tracker.settings)
	if len(formatNames) == 0 || !dependsOnFormats(own.text, tracker.dialect) {
		return e.restoreCopy(request, name, own, nil)
	}
	for _, formatName := range formatNames {
		request.addCommand("SHOW " + formatName)
	}
	response, err := e.runHidden(request, 'H')
	if err != nil || response.refusal != nil {
		return response.refusal, err
	}
	if len(response.values) != len(formatNames) {
		return nil, &fault{kind: routing.FaultLost, cause: pgwire.ErrMalformedMessage}
	}
	var present []routerlink.Setting
	for index, formatName := range formatNames {
		present = append(present, routerlink.Setting{Name: formatName, Value: response.values[index]})
	}
	request.addLocalAssignments(formatNames, own.settings.Decode())
	refusal, err := e.restoreCopy(request, name, own, func() { request.addLocalAssignments(formatNames, present) })
	// After these commands the implicit transaction is a block, in which CALL cannot commit and VACUUM cannot run.
	if err == nil && refusal == nil && e.connection.backend != nil && tracker.status == 'I' && !tracker.hasBound && !tracker.hasExecuted {
		_, err = e.runHidden(request, 'S')
	}
	return refusal, err
}

// dependsOnFormats excludes the commands that control transactions or have to be the first of theirs, which no SET may precede.
func dependsOnFormats(sql string, dialect statement.Dialect) bool {
	scanner := statement.NewScanner(sql, dialect)
	command := scanner.Next()
	return command.Kind == statement.Query || command.ModifiesRows ||
		(command.Kind == statement.Setting || command.Kind == statement.Refused) && dependsOnSyntax(sql)
}

// dependsOnSyntax reports whether client_encoding or standard_conforming_strings can change the meaning of sql.
func dependsOnSyntax(sql string) bool { return !isASCII(sql) || strings.Contains(sql, `\`) }

// restoreCopy sends request with the statement, and verifies the copy's types. addSuffix is optional, and can extend request.
func (e *exchange) restoreCopy(request *hiddenRequest, name string, own *preparedStatement, addSuffix func()) (*replicaError, error) {
	tracker, sequence := &e.session.span.statements, statementSequence.Add(1)
	if backend := e.connection.backend; backend != nil {
		backend.noteStatement(name, own.text, tracker.dialect)
	}
	if request.addClose(name); own.isFromSQL() {
		request.addCommand(own.text)
	} else {
		request.add('P', name, pgwire.Terminator, own.text, pgwire.Terminator, own.formatParameterTypes(tracker.hasPrimaryTypeOIDs))
	}
	if request.addDescribe(name); addSuffix != nil {
		addSuffix()
	}
	tracker.copies[name] = statementCopy{}
	response, err := e.runHidden(request, 'H')
	if err != nil || response.refusal != nil {
		return response.refusal, err
	}
	if !own.acceptsDescription(&response.description, tracker.dialect) {
		request.addClose(name)
		return errChangedTypes, e.failOnServer(request)
	}
	if !own.description.isKnown {
		own.description = response.description
	}
	tracker.copies[name] = statementCopy{statementID: own.id, sequence: sequence, definition: own.statementDefinition}
	return nil, nil
}

// restoreBeforeGroup handles the uses in a group's first request before which no message can be inserted: those inside a Query,
// a DO block or a function. The primary always gets the statements of PREPARE, because a function's request cannot run again there.
func (e *exchange) restoreBeforeGroup(messages []byte) error {
	tracker := &e.session.span.statements
	if tracker.isInGroup || tracker.status == 'E' || len(tracker.committed.byName) == 0 && len(tracker.attempt) == 0 {
		return nil
	}
	executedNames, mayUseAny := tracker.findUsesInSQL(messages)
	if tracker.status == 'T' && (mayUseAny || len(executedNames) > 0) && tracker.mustPrecedeSnapshot(messages) {
		return nil
	}
	for _, name := range executedNames {
		if own := tracker.find(name); own != nil && !tracker.copies.isRunnable(name, own) {
			if err := e.restoreOrDefer(name, own, true); err != nil {
				return err
			}
		}
	}
	if mayUseAny {
		return e.restoreSelected(func(*preparedStatement) bool { return true })
	}
	if e.connection.backend != nil && tracker.status == 'I' && tracker.committed.sqlCount > 0 {
		return e.restoreSelected((*preparedStatement).isFromSQL)
	}
	return nil
}

// restoreAllStatements precedes the Attach with the span's transaction, which may have failed. attach is one without it, or nil if that has been sent.
func (s *session) restoreAllStatements(attach []byte) error {
	e := exchange{session: s, connection: s.connection, startedAt: time.Now(), hasAttach: true, isAttaching: attach != nil}
	tracker := &s.span.statements
	defer func(status byte) { tracker.status = status }(tracker.status)
	s.span.output, tracker.status = append(s.span.output[:0], attach...), 'I'
	return e.restoreSelected(func(*preparedStatement) bool { return true })
}

// readSQL returns the SQL of a Parse or Query, or the session's statement that a Bind names and its SQL.
func (t *statementTracker) readSQL(message []byte) (sql string, bound *preparedStatement) {
	switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
	case 'P':
		fields.ReadName()
		fallthrough
	case 'Q':
		sql = string(fields.ReadCString())
	case 'B':
		fields.ReadName()
		if bound = t.find(string(fields.ReadName())); bound != nil {
			sql = bound.text
		}
	}
	return sql, bound
}

// mustPrecedeSnapshot reports whether the SQL of one of messages starts with commands that an earlier snapshot would affect.
func (t *statementTracker) mustPrecedeSnapshot(messages []byte) bool {
	for message := range pgwire.SplitMessages(messages) {
		if sql, _ := t.readSQL(message); statement.GetSnapshotFreePrefixSize(sql, t.dialect) > 0 {
			return true
		}
	}
	return false
}

// findUsesInSQL returns the statements that a Query in messages executes, and whether any of their SQL may use others.
func (t *statementTracker) findUsesInSQL(messages []byte) (executedNames []string, mayUseAny bool) {
	for message := range pgwire.SplitMessages(messages) {
		var use statement.PreparedUse
		if sql, bound := t.readSQL(message); bound != nil {
			use = bound.use
		} else {
			use = statement.FindPreparedUse(sql, t.dialect)
		}
		mayUseAny = mayUseAny || use.MayUseAny
		for index, command := range use.Commands {
			name := truncateName(command.Name)
			executed := t.find(name)
			if command.Action != statement.ActionExecute || name == "" || executed == nil {
				continue
			}
			mayUseAny = mayUseAny || executed.use.MayUseAny || len(executed.use.Commands) > 0
			if message[0] == 'Q' && !t.isRestoredInPlace(&use, index) {
				executedNames = append(executedNames, name)
			}
		}
	}
	return executedNames, mayUseAny
}

// restoreSelected waits for no lock, because the request may not use the statements at all.
func (e *exchange) restoreSelected(isSelected func(*preparedStatement) bool) error {
	tracker := &e.session.span.statements
	for name, own := range tracker.listNamed() {
		present := tracker.copies[name]
		hasJustFailed := present.statementID == own.id && time.Since(present.failedAt) < restorationRetryInterval
		if isSelected(own) && !tracker.copies.isRunnable(name, own) && !hasJustFailed {
			if err := e.restoreOrDefer(name, own, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// restoreOrDefer restores a statement between two groups. If that fails, a stub raises the error when the statement is executed.
//
// It tries the role and the search path that the statement had, and then the present ones. PostgreSQL itself analyzes the copy
// again under those of its execution, which are not known yet.
func (e *exchange) restoreOrDefer(name string, own *preparedStatement, mayWait bool) error {
	tracker := &e.session.span.statements
	if tracker.status == 'E' || e.session.isCanceled.Load() {
		return nil
	}
	restore := func(settingNames []string) (*replicaError, error) {
		return e.runIsolated(mayWait, func(request *hiddenRequest) (*replicaError, error) {
			request.addLocalAssignments(settingNames, own.settings.Decode())
			return e.restoreCopy(request, name, own, nil)
		})
	}
	settingNames, formatNames := listDifferingSettings(own.settings, tracker.settings), listDifferingFormats(own.settings, tracker.settings)
	refusal, err := restore(settingNames)
	if err == nil && refusal != nil && len(formatNames) < len(settingNames) && tracker.status != 'E' && !e.session.isCanceled.Load() {
		refusal, err = restore(formatNames)
	}
	if err != nil || refusal == nil || tracker.status == 'E' {
		return err
	}
	request := &hiddenRequest{}
	request.addClose(name)
	request.add('P', name, pgwire.Terminator, formatRaisingCommand(refusal), pgwire.Terminator, pgwire.NoParameterTypes)
	response, err := e.runHidden(request, 'S')
	if response.refusal == nil {
		tracker.copies[name] = statementCopy{statementID: own.id, failedAt: time.Now()}
	}
	return err
}

// formatRaisingCommand returns ASCII SQL that fails with the SQLSTATE and the message of refusal.
func formatRaisingCommand(refusal *replicaError) string {
	quoteField := func(fieldType byte) string {
		return quoteValue(strings.Map(func(character rune) rune {
			if character >= utf8.RuneSelf {
				return '?'
			}
			return character
		}, refusal.getField(fieldType)))
	}
	return "DO " + quoteValue(fmt.Sprintf("BEGIN RAISE USING ERRCODE = %s, MESSAGE = %s; END", quoteField('C'), quoteField('M')))
}

// lacksExecutedStatement reports whether the request has failed because the connection has no copy of one of the session's
// statements, as when a function has executed it.
func (e *exchange) lacksExecutedStatement() bool {
	tracker := &e.session.span.statements
	if e.lastError == nil || tracker.needsAll || e.lastError.getField('C') != pgerrcode.InvalidSQLStatementName {
		return false
	}
	for name, own := range tracker.listNamed() {
		if !tracker.copies.isRunnable(name, own) && bytes.Contains(e.lastError.message, []byte(name)) {
			return true
		}
	}
	return false
}

// finishStatementGroup handles ReadyForQuery. At the end of the span it describes the new statements of PREPARE, while their connection has them.
func (e *exchange) finishStatementGroup(status byte) error {
	s, tracker := e.session, &e.session.span.statements
	s.span.isSkipping = false
	tracker.finishGroup(status, s.getAnalysisSettings(e.connection.parameters), e.report.Statements)
	tracker.dialect = s.getDialectOf(e.connection.parameters)
	if status != 'I' || len(tracker.undescribedNames) == 0 {
		return nil
	}
	hidden := exchange{session: s, connection: e.connection, startedAt: time.Now()}
	undescribed := map[string]*preparedStatement{}
	for _, name := range tracker.undescribedNames {
		if own := tracker.find(name); own != nil && !own.description.isKnown && tracker.copies.isRunnable(name, own) {
			undescribed[name] = own
		}
	}
	for _, name := range slices.Sorted(maps.Keys(undescribed)) {
		if err := hidden.describeStatement(name, undescribed[name]); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) describeStatement(name string, own *preparedStatement) error {
	refusal, err := e.runIsolated(false, func(request *hiddenRequest) (*replicaError, error) {
		request.addDescribe(name)
		response, err := e.runHidden(request, 'H')
		if response.refusal == nil {
			own.description = response.description
			e.session.span.statements.updateCopy(name, own)
		}
		return response.refusal, err
	})
	// It can be valid only with a temporary table or a SET LOCAL, which the Query that executes it may first create.
	if refusal != nil && e.connection.backend != nil && pgerrcode.IsSyntaxErrororAccessRuleViolation(refusal.getField('C')) {
		e.session.primary.keepsConnection = true
	}
	return err
}
