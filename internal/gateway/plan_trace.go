package gateway

import (
	"bytes"
	"slices"
	"strconv"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// maxPlanTokenSize is longer than every token that planScanner looks for.
const maxPlanTokenSize = 32

const endTraceSQL = "SELECT slipstream.end_trace()"

var errTransactionColumn = &pgwire.Error{Code: pgwire.CodeObjectNotInPrerequisiteState,
	Message: "cannot read the system columns xmin, xmax, cmin and cmax on a replica: the primary's transaction IDs are not replicated",
	Hint:    "Read them on the primary."}

var errLargeObjects = &pgwire.Error{Code: pgwire.CodeObjectNotInPrerequisiteState, Message: "large objects are not replicated", Hint: "Read them on the primary, or give pg_dump --no-blobs."}

var errRepeatableSample = &pgwire.Error{Code: pgwire.CodeObjectNotInPrerequisiteState,
	Message: "TABLESAMPLE with REPEATABLE selects rows by their pages, which differ from the primary's", Hint: "Omit REPEATABLE, or select rows by a hash of their key."}

const untracedQueryMessage = "a replica cannot tell whether the query reads xmin, xmax, cmin, cmax, large objects or a repeatable sample, because "

var errHiddenTrace = &pgwire.Error{Code: pgwire.CodeObjectNotInPrerequisiteState,
	Message: untracedQueryMessage + "it also sets client_min_messages",
	Hint:    "Set client_min_messages in a statement of its own."}

// tracedTraits are those of the queries that need queuePlanTracing.
const tracedTraits = readsUnreplicatedData | computesSQL | hasUnknownPlan | usesNotifications

// planTrace is what a session has learned from the notices of queuePlanTracing.
type planTrace struct {
	primaryHasLargeObjects bool
	// hiddenSeverityCount is the number of noticeSeverities that the client's client_min_messages excludes, or zero outside a trace.
	hiddenSeverityCount int
	// mayCacheRefusedPlan is set once a query tree has had something that a replica refuses.
	mayCacheRefusedPlan bool
	// hasPlans is set if a plan follows each query tree that runs. Only the plan omits the unused columns of a view.
	hasPlans bool
}

var transactionColumnMarks = map[statement.Word]bool{getNameWord(transactionColumnWord): true}

var noticeSeverities = []string{"DEBUG", "LOG", "NOTICE", "WARNING"}

// queuePlanTracing makes the store report the statement's new query trees, and its LISTEN and NOTIFY commands. Nothing else
// tells a system column from an alias or a variable of the same name, in functions too, or shows the objects of computed SQL.
func (s *session) queuePlanTracing(found traits) {
	if found&readsUnreplicatedData != 0 && found&hidesTrace != 0 {
		s.fail(errHiddenTrace)
		return
	}
	if found&(readsUnreplicatedData|hasUnknownPlan) != 0 || s.planTrace.mayCacheRefusedPlan {
		s.backend.queueCommand(command{sql: "DISCARD PLANS"}, responseDiscard)
	}
	if found&readsUnreplicatedData != 0 && found&hidesCalls != 0 && s.canConversionFail() {
		s.queueConversionCheck()
	}
	s.backend.queueRowQuery("SELECT slipstream.trace_plans()", func([]string) { s.planTrace.hasPlans = false })
	if found&readsUnreplicatedData != 0 && s.definitionIndex.graph.canReach(s.block.Load().latestWords, transactionColumnMarks) {
		s.backend.queueRowQuery("SELECT slipstream.print_plans()", func([]string) { s.planTrace.hasPlans = true })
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
	if s.block.Load().preparedTraits&tracedTraits != 0 {
		s.backend.queueRowQuery(endTraceSQL, func([]string) { s.planTrace.hiddenSeverityCount = 0 })
	}
}

// consumeTraceNotice consumes a notice of size bytes if it results from queuePlanTracing, and fails the group
// if the notice shows something that a replica refuses. body may be a prefix.
func (s *session) consumeTraceNotice(body []byte, size int) (isConsumed bool) {
	if current := s.block.Load(); current == nil || current.traits&tracedTraits == 0 {
		return false
	}
	severity, _ := pgwire.FindErrorField(body, 'V')
	message, _ := pgwire.FindErrorField(body, 'M')
	matches := func(expectedSeverity, prefix string) bool {
		return string(severity) == expectedSeverity && bytes.HasPrefix(message, []byte(prefix))
	}
	switch {
	case s.planTrace.hasPlans && matches("LOG", "plan:"):
		var scanner planScanner
		if s.consumeResponse(size, scanner.scan); scanner.selectsTransactionColumn && scanner.evaluatesTransactionColumn {
			s.fail(errTransactionColumn)
		}
		return true
	case matches("LOG", "rewritten parse tree:"), matches("LOG", " :primaryHasLargeObjects "):
		scanner := planScanner{planTrace: s.planTrace, noteObject: s.noteTracedObject}
		scanner.noteDefinition = func(oid uint32) {
			if s.noteTracedDefinition(oid); s.isDenialHidden(oid) {
				scanner.refusal = errUnavailableFunction
			}
		}
		traceContext, _ := pgwire.FindErrorField(body, 'W')
		traceContext = bytes.Clone(traceContext) // consumeResponse can overwrite body.
		if s.consumeResponse(size, scanner.scan); scanner.isUtility && s.backend.demands != nil {
			s.backend.demands.addTracedCommand(string(traceContext))
		}
		if scanner.resetsIsolation && s.checksSnapshot {
			s.fail(errIsolationChanged)
		}
		if s.planTrace = scanner.planTrace; scanner.refusal != nil {
			s.planTrace.mayCacheRefusedPlan = true
			s.fail(scanner.refusal)
		}
		return true
	case matches("DEBUG", "Async_Listen("), matches("DEBUG", "Async_Notify("):
		s.fail(pgwire.NewError(pgwire.CodeReadOnlyTransaction, "cannot execute LISTEN or NOTIFY on a replica"))
	case !slices.Contains(noticeSeverities[:s.planTrace.hiddenSeverityCount], string(severity)):
		return false
	}
	s.transferResponse(size, false)
	return true
}

// planScanner finds ":relid OID ... :selectedCols (b MEMBER ...)" in the text of a query tree, without keeping the text.
// It also reads the notice of slipstream.trace_plans, which precedes the plans.
type planScanner struct {
	planTrace
	token, field []byte
	relationOID  uint32
	policies     policyScanner
	// resetsIsolation is set if the notice's context, which quotes the running commands, has RESET before a name of the isolation level.
	isUtility, followsReset, resetsIsolation bool
	// selectsTransactionColumn is set if a user table's transaction ID is named, and evaluatesTransactionColumn if an expression has one of any table.
	selectsTransactionColumn, evaluatesTransactionColumn bool
	// noteDefinition is optional, and receives the OID of each view and function that is not built in.
	noteDefinition func(oid uint32)
	// noteObject is optional, and receives the OID of every relation and function.
	noteObject func(oid uint32)
	// refusal is set if the plan reads a transaction ID of a user table's row, a catalog that lacks large objects, or a repeatable sample.
	refusal *pgwire.Error
}

func (p *planScanner) scan(piece []byte) {
	for _, character := range piece {
		if character == ' ' || character == '\n' {
			p.finishToken()
		} else if len(p.token) < maxPlanTokenSize {
			p.token = append(p.token, character)
		}
		p.policies.trackDepth(character)
	}
}

func (p *planScanner) finishToken() {
	// A member is an attribute number plus 7.
	const cmaxMember, xminMember = 2, 5
	const largeObjectOID, largeObjectMetadataOID = 2613, 2995
	token := p.token
	p.token = p.token[:0]
	if p.policies.findTransactionColumn(p.field, token) {
		p.refusal = errTransactionColumn
	}
	switch {
	case len(token) == 0:
		return
	case token[0] == ':':
		p.field = append(p.field[:0], token...)
	case token[0] == '{' && string(p.field) == ":repeatable":
		p.refusal = errRepeatableSample
	case string(p.field) == ":varattno":
		p.evaluatesTransactionColumn = p.evaluatesTransactionColumn || isTransactionAttribute(token)
	case token[0] == 'v' && string(p.field) == ":relkind":
		p.addDefinition(p.relationOID)
	case string(p.field) == ":utilityStmt":
		p.isUtility = p.isUtility || token[0] != '<'
	case p.isUtility:
		lowered := bytes.ToLower(token)
		p.resetsIsolation = p.resetsIsolation || p.followsReset && bytes.Contains(lowered, []byte("isolation")) && !bytes.ContainsRune(lowered, '.')
		p.followsReset = bytes.HasSuffix(lowered, []byte("reset")) || p.followsReset && string(lowered) == "transaction"
	}
	if token[0] < '0' || token[0] > '9' {
		return
	}
	switch number, _ := strconv.ParseUint(string(bytes.TrimRight(token, ")")), 10, 32); string(p.field) {
	case ":primaryHasLargeObjects":
		p.primaryHasLargeObjects = number != 0
	case ":hiddenSeverityCount":
		p.hiddenSeverityCount = min(int(number), len(noticeSeverities))
	case ":funcid", ":opfuncid", ":aggfnoid", ":winfnoid":
		p.addDefinition(uint32(number))
		p.addObject(uint32(number))
	case ":relid":
		p.addObject(uint32(number))
		if p.relationOID = uint32(number); p.primaryHasLargeObjects && (number == largeObjectOID || number == largeObjectMetadataOID) {
			p.refusal = errLargeObjects
		}
	case ":selectedCols":
		if p.relationOID >= change.FirstUserOID && number >= cmaxMember && number <= xminMember {
			if p.selectsTransactionColumn, p.mayCacheRefusedPlan = true, true; !p.hasPlans {
				p.refusal = errTransactionColumn
			}
		}
	}
}

// isTransactionAttribute reports whether attributeNumber is that of xmin, cmin, xmax or cmax.
func isTransactionAttribute(attributeNumber []byte) bool {
	return attributeNumber[0] == '-' && bytes.ContainsAny(attributeNumber, "2345")
}

func (p *planScanner) addObject(oid uint32) {
	if p.noteObject != nil {
		p.noteObject(oid)
	}
}

func (p *planScanner) addDefinition(oid uint32) {
	if p.noteDefinition != nil && oid >= change.FirstUserOID {
		p.noteDefinition(oid)
	}
}
