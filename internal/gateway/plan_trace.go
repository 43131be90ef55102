package gateway

import (
	"bytes"
	"slices"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/plantrace"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

const endTraceSQL = "SELECT slipstream.end_trace()"

const untracedQueryMessage = "a replica cannot tell whether the query reads xmin, xmax, cmin, cmax, large objects or a repeatable sample, because "

var errHiddenTrace = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: untracedQueryMessage + "it also sets client_min_messages",
	Hint:    "Set client_min_messages in a statement of its own."}

// tracedEffects are those of the queries that need queuePlanTracing.
const tracedEffects = readsUnreplicatedData | computesSQL | hasUnknownPlan | usesNotifications

var transactionColumnTokens = map[statement.TokenHash]bool{getNameWord(transactionColumnWord): true}

// queuePlanTracing makes the store report the statement's new query trees, and its LISTEN and NOTIFY commands. Nothing else
// tells a system column from an alias or a variable of the same name, in functions too, or shows the objects of computed SQL.
func (s *session) queuePlanTracing(found statementEffects) {
	if found&readsUnreplicatedData != 0 && found&hidesTrace != 0 {
		s.fail(errHiddenTrace)
		return
	}
	if found&(readsUnreplicatedData|hasUnknownPlan) != 0 || s.planTrace.MayCacheRefusedPlan {
		s.backend.queueCommand(command{sql: "DISCARD PLANS"}, responseDiscard)
	}
	if found&readsUnreplicatedData != 0 && found&hidesCalls != 0 && s.canConversionFail() {
		s.queueConversionCheck()
	}
	s.backend.queueRowQuery("SELECT slipstream.trace_plans()", func([]string) { s.planTrace.HasPlans = false })
	if found&readsUnreplicatedData != 0 && s.definitionIndex.graph.canReach(s.block.Load().latestWords, transactionColumnTokens) {
		s.backend.queueRowQuery("SELECT slipstream.print_plans()", func([]string) { s.planTrace.HasPlans = true })
	}
	// The conversion of a tree, which has the names of all columns and the SQL of its context, would raise an error inside the user's function.
	if found&readsUnreplicatedData == 0 && s.canConversionFail() {
		sql := "SET LOCAL debug_print_rewritten = off"
		if found&usesNotifications == 0 {
			sql = endTraceSQL // So would that of a message below the client's client_min_messages.
		}
		s.backend.queueCommand(command{sql: sql}, responseDiscard)
	}
}

// finishPlanTracing follows each query.
func (s *session) finishPlanTracing() {
	if s.block.Load().preparedEffects&tracedEffects != 0 {
		s.backend.queueRowQuery(endTraceSQL, func([]string) { s.planTrace.HiddenSeverityCount = 0 })
	}
}

// consumeTraceNotice consumes a notice of size bytes if it results from queuePlanTracing, and fails the group
// if the notice shows something that a replica refuses. body may be a prefix.
func (s *session) consumeTraceNotice(body []byte, size int) (isConsumed bool) {
	if current := s.block.Load(); current == nil || current.effects&tracedEffects == 0 {
		return false
	}
	severity, _ := pgwire.FindErrorField(body, 'V')
	message, _ := pgwire.FindErrorField(body, 'M')
	matches := func(expectedSeverity, prefix string) bool {
		return string(severity) == expectedSeverity && bytes.HasPrefix(message, []byte(prefix))
	}
	switch {
	case s.planTrace.HasPlans && matches("LOG", "plan:"):
		var scanner plantrace.Scanner
		if s.consumeResponse(size, scanner.Scan); scanner.SelectsTransactionColumn && scanner.EvaluatesTransactionColumn {
			s.fail(plantrace.ErrTransactionColumn)
		}
		return true
	case matches("LOG", "rewritten parse tree:"), matches("LOG", " :primaryHasLargeObjects "):
		scanner := plantrace.Scanner{Trace: s.planTrace, NoteObject: s.noteTracedObject}
		scanner.NoteDefinition = func(oid uint32) {
			if s.noteTracedDefinition(oid); s.isDenialHidden(oid) {
				scanner.Refusal = errUnavailableFunction
			}
		}
		traceContext, _ := pgwire.FindErrorField(body, 'W')
		traceContext = bytes.Clone(traceContext) // consumeResponse can overwrite body.
		if s.consumeResponse(size, scanner.Scan); scanner.IsUtility && s.backend.requirements != nil {
			s.backend.requirements.addTracedCommand(string(traceContext))
		}
		if scanner.ResetsIsolation && s.checksSnapshot {
			s.fail(errIsolationChanged)
		}
		if s.planTrace = scanner.Trace; scanner.Refusal != nil {
			s.planTrace.MayCacheRefusedPlan = true
			s.fail(scanner.Refusal)
		}
		return true
	case matches("DEBUG", "Async_Listen("), matches("DEBUG", "Async_Notify("):
		s.fail(pgwire.NewError(pgerrcode.ReadOnlySQLTransaction, "cannot execute LISTEN or NOTIFY on a replica"))
	case !slices.Contains(plantrace.NoticeSeverities[:s.planTrace.HiddenSeverityCount], string(severity)):
		return false
	}
	s.transferResponse(size, false)
	return true
}
