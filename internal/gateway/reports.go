package gateway

import (
	"crypto/rand"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/plantrace"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/postgres/serverlog"
)

// The store reports refusals, calls of set_config, notifications and query trees through its server log, which no
// handler, message level or encoding can suppress. A session keeps these invariants:
//
//  1. It reads the log after each read from its backend, so it has every record that precedes a response.
//  2. It applies them before it relays a result, a notice or an error, and before an exchange ends.
//  3. The backend can be ahead of the response. So it writes a mark before a statement that may report, and the
//     findings after a mark wait for the response to that mark. Any other statement can cause only a refusal
//     that no handler catches, so the findings also wait while the results are those of an earlier statement.

// refusalSchema is the schema name in the error of slipstream.raise_refusal.
const refusalSchema = "slipstream_refusal"

// traceDefaults are startup parameters, so that a function's RESET ALL starts a trace and does not end one. endTraceSQL overrides them.
var traceDefaults = map[string]string{
	"debug_print_rewritten": "on", "debug_print_plan": "on", "debug_pretty_print": "off", notificationTraceSetting: "on",
}

const (
	notificationTraceSetting = "trace_notify"
	endTraceSQL              = "SELECT slipstream.end_trace($1)"
)

var declareWord = getNameWord("declare")

var transactionColumnTokens = map[statement.TokenHash]bool{getNameWord(transactionColumnWord): true}

// backendReports is a session's part of the store's log.
type backendReports struct {
	subscription *serverlog.Subscription
	// collector runs on any goroutine. The session uses it only inside Collect.
	collector plantrace.Collector
	// keyArguments ends a Bind message whose only parameter is collector.TraceKey.
	keyArguments string
	// isOutdated is set by a read from the backend.
	isOutdated bool
	pending    []*plantrace.Findings
	// markCount is the number of marks in the log, and answeredMarkCount that of those whose response has arrived.
	markCount, answeredMarkCount uint64
	// possibleEffects holds the effects of the latest traced statement's words, and reachedEffects those that the trace has confirmed.
	possibleEffects, reachedEffects statementEffects
	// hasUntracedPrepare is set on stores whose PREPARE prints no query tree.
	hasUntracedPrepare bool
	// checkedIndex holds the definitions under which no cached plan of the backend has refusableEffects, or is nil.
	checkedIndex *effectIndex
}

// subscribeToReports requires an idle backend.
func (s *session) subscribeToReports() {
	key := rand.Text()
	s.reports.collector.TraceKey = key
	s.reports.keyArguments = "\x00\x00\x00\x01" + pgwire.EncodeUint32(uint32(len(key))) + key + "\x00\x00"
	s.reports.collector.IsStricter = isStricterValue
	s.reports.collector.InspectCommand = func(text []byte) uint64 { return uint64(findCodeEffects(text)) }
	s.reports.subscription = s.server.config.StoreLog.Subscribe(s.backend.processID, s.reports.collector.Consume)
}

// queueWithTraceKey is queueCommand with the session's key as $1 of sql. In the text, pg_stat_activity would show it.
func (s *session) queueWithTraceKey(sql string, mode responseMode) *request {
	b := &s.backend
	start := len(b.requests)
	execution := b.queueCommand(command{sql: sql, parameterTypes: pgwire.NoParameterTypes, arguments: s.reports.keyArguments}, mode)
	for index := start; index < len(b.requests); index++ {
		b.requests[index].hasTraceKey = true
	}
	return execution
}

// eraseContext overwrites the field of an error in which log_parameter_max_length_on_error puts the parameters.
func eraseContext(errorBody []byte) {
	context, _ := pgwire.FindErrorField(errorBody, 'W')
	for index := range context {
		context[index] = ' '
	}
}

// queueMark runs sql, which calls slipstream.end_trace once. possible and reached describe the statement that follows.
func (s *session) queueMark(sql string, possible, reached statementEffects) {
	s.queueWithTraceKey(sql, responseDiscard).consume = func([]byte) {
		r := &s.reports
		s.applyFindings()
		r.answeredMarkCount, r.possibleEffects, r.reachedEffects = r.answeredMarkCount+1, possible, reached
	}
	s.backend.requests[len(s.backend.requests)-1].isMark = true
}

// queueTrace makes the store log the statement's query trees. Nothing else tells a system column from an alias
// or a variable of the same name, in functions too, or shows the objects of computed SQL.
func (s *session) queueTrace(found statementEffects) {
	current := s.block.Load()
	hasPlans := found&readsUnreplicatedData != 0 &&
		(slices.Contains(current.latestWords, declareWord) || s.definitionIndex.graph.canReach(current.latestWords, transactionColumnTokens))
	arguments := map[bool]string{true: "true", false: "false"}
	if s.reports.checkedIndex != s.definitionIndex || s.checkHandlers(found) != nil {
		s.backend.queueCommand(command{sql: "DISCARD PLANS"}, responseDiscard)
		s.reports.checkedIndex = s.definitionIndex
	}
	s.notePlannedEffects(found)
	sql := "SELECT slipstream.begin_trace($1, " + arguments[hasPlans] + ", " + arguments[s.canConversionFail()] + ")"
	s.queueMark(sql, found, current.directEffects)
}

// refusableEffects are those of the definitions whose query trees can cause a refusal.
const refusableEffects = readsUnreplicatedData | setsUnknownSetting | hasSettingClause | handlerEffects&^(catchesErrors|runsAsSuperuser)

// notePlannedEffects records that the backend may cache a plan with the effects found. A cached plan has no tree in a later trace.
func (s *session) notePlannedEffects(found statementEffects) {
	if found&refusableEffects != 0 {
		s.reports.checkedIndex = nil
	}
}

// notePreparedStatement precedes an analysis. Computed SQL can execute the statement.
func (s *session) notePreparedStatement(prepared *statement.Statement) {
	if index := s.reports.checkedIndex; index != nil {
		if s.notePlannedEffects(index.getEffects(prepared.Words)); prepared.HidesNames {
			s.reports.checkedIndex = nil
		}
	}
}

var errUntracedPrepare = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: "a replica with PostgreSQL 14 cannot check a statement that one query both prepares and executes", Hint: "Prepare it in an earlier query."}

var errUnexpandedCursor = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: "a replica cannot check a computed DECLARE whose views or policies can read data that is not replicated, such as xmin",
	Hint:    "Use OPEN ... FOR EXECUTE."}

// checkUntracedPrepare covers a statement that a traced query prepares. It has a tree only after the next DISCARD PLANS.
func (s *session) checkUntracedPrepare(found *plantrace.Findings) {
	r := &s.reports
	if found.PreparesStatement && r.hasUntracedPrepare {
		r.checkedIndex, r.possibleEffects = nil, r.possibleEffects|preparesStatement
	}
	if found.ExecutesStatement && r.hasUntracedPrepare && r.possibleEffects&preparesStatement != 0 {
		s.fail(errUntracedPrepare)
	}
}

// finishTrace follows each query.
func (s *session) finishTrace() {
	if s.block.Load().preparedEffects&needsTrace != 0 {
		s.queueMark(endTraceSQL, 0, 0)
	}
}

// checkReports precedes a response of responseType to the request at index.
func (s *session) checkReports(index int, responseType byte) {
	r := &s.reports
	if r.isOutdated && r.subscription != nil {
		r.isOutdated = false
		if err := r.subscription.Collect(s.poller.Lock, r.takeFindings); err != nil {
			s.abort(pgwire.NewError(pgerrcode.IOError, "the replica cannot read its store's log: %v", err))
		}
	}
	if requests := s.backend.requests[index:]; len(r.pending) > 0 && responseType != 'E' && !precedesReporter(requests) &&
		(responseType == 'N' || requests[0].isClientExecution() || !slices.ContainsFunc(requests[1:], request.isFromClient)) {
		s.applyFindings()
	}
}

// precedesReporter reports whether the next execution in requests needs no report, and a client's request follows it before the next mark.
func precedesReporter(requests []request) bool {
	hasExecution := false
	for _, next := range requests {
		if hasExecution && next.isFromClient() {
			return true
		} else if next.isMark || next.needsReports {
			break
		}
		hasExecution = hasExecution || next.isClientExecution()
	}
	return false
}

func (r *backendReports) takeFindings() {
	var taken []*plantrace.Findings
	taken, r.markCount = r.collector.Take()
	r.pending = append(r.pending, taken...)
}

// finishReports ends an exchange. After an error, the responses to marks are missing.
func (s *session) finishReports() {
	s.reports.answeredMarkCount = s.reports.markCount
	if s.applyFindings(); s.hasError {
		s.reports.checkedIndex = nil // The store may have skipped DISCARD PLANS, or have cached a refused plan.
	}
}

// applyFindings fails the group if the records before the next unanswered mark show something that a replica refuses.
func (s *session) applyFindings() {
	for r := &s.reports; len(r.pending) > 0 && r.pending[0].MarkCount <= r.answeredMarkCount; {
		found := r.pending[0]
		r.pending = slices.Delete(r.pending, 0, 1)
		if current := s.block.Load(); current != nil && current.effects&needsTrace != 0 {
			s.noteTracedObjects(found.ObjectOIDs)
			s.checkUntracedPrepare(found)
			s.check(s.findHiddenError(found))
			for oid := range found.UnexpandedOIDs {
				if s.definitionIndex.byOwner[oid]&readsUnreplicatedData != 0 {
					s.fail(errUnexpandedCursor)
				}
			}
		}
		if s.router.isActive() {
			s.noteTracedCommands(found)
			s.router.noteClientReads(found)
		}
		s.applyAssignments(found.Assignments)
		if found.ResetsIsolation && s.checksSnapshot {
			s.fail(errIsolationChanged)
		}
		s.check(found.Failure)
		if found.Refusal != nil {
			s.refuse(found.Refusal.Code, s.convertStoreText(found.Refusal.Message), found.IsTransient)
		}
	}
}

// refuse fails the group with a refusal of the store.
func (s *session) refuse(code, message string, isTransient bool) {
	refusal := &pgwire.Error{Code: code, Message: message}
	switch code {
	case pgerrcode.SerializationFailure:
		refusal.Hint = "Retry the transaction."
	case refreshGuardCode:
		refusal.Code = pgerrcode.ObjectNotInPrerequisiteState
	case deferralGuardCode:
		refusal = errDeferredChanges
		if current := s.block.Load(); isTransient && current.getLease() != nil && current.lease.GetDeferredNames() != nil {
			current.interrupt(errDeferredChanges, conflictSchemaChange)
		}
	}
	if s.checkInterruption() && isTransient {
		s.noteGuardConflict(code)
	}
	s.fail(refusal)
}

// convertStoreText replaces the characters that may mean something else in the client's encoding.
func (s *session) convertStoreText(text string) string {
	if client, server := s.getEncodings(); client == server {
		return text
	}
	return strings.Map(func(character rune) rune {
		if character >= utf8.RuneSelf {
			return '?'
		}
		return character
	}, text)
}

// isTraceNotice reports whether a notice is the copy of a traced record, which a low client_min_messages causes. body may be a prefix.
func isTraceNotice(body []byte) bool {
	severity, _ := pgwire.FindErrorField(body, 'V')
	message, _ := pgwire.FindErrorField(body, 'M')
	kind, _ := serverlog.ClassifyMessage(message)
	return kind != 0 && (string(severity) == "LOG" || string(severity) == "DEBUG")
}
