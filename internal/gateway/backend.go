package gateway

import (
	"os"
	"time"

	"slipstream/internal/gateway/transport"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// Names of the prepared statements and the portal that the gateway creates in a session's backend.
// The unnamed statement is never used, because a client may keep its own across transactions.
const (
	reservedPrefix      = "slipstream gateway "
	commandStatement    = reservedPrefix + "command"
	comparisonStatement = reservedPrefix + "comparison"
	commandPortal       = reservedPrefix + "portal"
)

// responseMode says what happens to the response to a request. Errors always reach the client.
type responseMode uint8

const (
	responseDiscard responseMode = iota
	responseForward
	// responseForwardRows is responseForward without NoData, which a simple query does not send.
	responseForwardRows
	// responseForwardNotices is responseDiscard for a command that runs the client's code.
	responseForwardNotices
	// responseCollect keeps the values of the response's rows for takeValues.
	responseCollect
)

// request is a message whose response has not arrived yet.
type request struct {
	messageType byte
	mode        responseMode
	// importingLease is set on the requests that import its snapshot.
	importingLease *snapshot.Lease
	// precedesRequirementCheck is set on a query, and on its snapshot check, if checkEffects completes its result.
	precedesRequirementCheck bool
	// returnsSettings is set on the execution of a Setting or Session.
	returnsSettings bool
	// isMark is set on the last request of queueMark. needsReports is set on an execution whose result can be refused without an error.
	isMark, needsReports bool
	// hasTraceKey is set if the parameter is the key of the trace, which the context of an error or a notice can quote.
	hasTraceKey bool
	// hasLastingEffects is set if no rollback undoes the request.
	hasLastingEffects bool
	// requirements is that of the request's statement, or nil.
	requirements *queryRequirements
	// consume is optional, and receives the body of each DataRow or ParameterDescription before the group's first error.
	consume func(body []byte)
	// describes is optional, and gets the signature of a Describe's response.
	describes *preparedStatement
	// positionOffset is the number of characters before the statement in the client's query string.
	positionOffset int
	// A Parse or Close changes session.statements when it is queued. If it fails or is skipped,
	// statementName gets previousStatement back.
	changesStatement                 bool
	statementName                    string
	previousStatement, nextStatement *preparedStatement
}

// isAnsweredBy reports whether a backend message of type responseType completes the request.
func (r *request) isAnsweredBy(responseType byte) bool {
	switch r.messageType {
	case 'P':
		return responseType == '1'
	case 'B':
		return responseType == '2'
	case 'C':
		return responseType == '3'
	case 'D':
		return responseType == 'T' || responseType == 'n'
	case 'E':
		return responseType == 'C' || responseType == 'I' || responseType == 's'
	default: // Query, FunctionCall and Sync
		return responseType == 'Z'
	}
}

// isClientExecution reports whether the request runs a statement of the client.
func (r request) isClientExecution() bool {
	return r.mode == responseForward && (r.messageType == 'E' || r.messageType == 'Q')
}

// isFromClient reports whether the client receives the response.
func (r request) isFromClient() bool { return r.mode == responseForward }

// isSyncPoint reports whether the backend answers the request with ReadyForQuery, also if it fails.
func (r *request) isSyncPoint() bool {
	return r.messageType == 'Q' || r.messageType == 'F' || r.messageType == 'S'
}

// command is a statement that the gateway sends on its own behalf.
type command struct {
	sql string
	// parameterTypes and arguments are the ends of the Parse and Bind messages. Empty means none.
	parameterTypes, arguments string
}

// boundary is a frequent command that starts or ends a transaction and stays prepared.
//
// A client can replace such a statement through SQL, but only by a query: the import that follows
// a replaced BEGIN then fails, and a replaced ROLLBACK shows in the transaction status.
type boundary uint8

const (
	boundaryBegin boundary = iota
	boundaryRestart
	boundaryRollback
	boundaryCount
)

var boundaries = [boundaryCount]struct{ name, sql string }{
	boundaryBegin:    {reservedPrefix + "begin", "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"},
	boundaryRestart:  {reservedPrefix + "restart", "ROLLBACK AND CHAIN"},
	boundaryRollback: {reservedPrefix + "rollback", "ROLLBACK"},
}

// backend is a session's connection to the store, with the requests that are queued or in flight.
type backend struct {
	conn      *transport.Socket
	reader    pgwire.MessageReader
	processID uint32
	// process refers to the backend even if another one reuses processID.
	process *os.Process
	// connectedAt follows its login. hasEndedWithStore is set if something else than its own request has ended it.
	connectedAt       time.Time
	hasEndedWithStore bool

	output   []byte
	requests []request
	// status is the transaction status of the last ReadyForQuery.
	status     byte
	values     []string
	isPrepared [boundaryCount]bool
	// requirements belongs to the statement whose requests are being queued. It is nil if that raises none.
	requirements *queryRequirements
	// unreportedStatements holds the names in the Parse messages that succeeded after an error of the gateway's own.
	unreportedStatements []string
	// areIdleTimersStopped is set from stopIdleTimers to the next request.
	areIdleTimersStopped bool
	// planEpoch is that of the snapshots under which its cached plans were made, or 0 before the first one.
	planEpoch uint64
}

// queue adds a message and returns its request, which is valid until the next one is queued.
func (b *backend) queue(messageType byte, mode responseMode, parts ...string) *request {
	b.output = pgwire.AppendMessage(b.output, messageType, parts...)
	return b.addRequest(messageType, mode)
}

// forward adds a client's message as it is.
func (b *backend) forward(message []byte) *request {
	b.output = append(b.output, message...)
	return b.addRequest(message[0], responseForward)
}

func (b *backend) addRequest(messageType byte, mode responseMode) *request {
	b.requests = append(b.requests, request{messageType: messageType, mode: mode, requirements: b.requirements})
	return &b.requests[len(b.requests)-1]
}

func (b *backend) queuePrepare(name, sql, parameterTypes string) {
	b.queue('C', responseDiscard, "S", name, pgwire.Terminator)
	b.queue('P', responseDiscard, name, pgwire.Terminator, sql, pgwire.Terminator, parameterTypes)
}

// queueExecute runs a prepared statement in the unnamed portal, which replaces the client's.
// That is harmless only at the start or end of a transaction.
func (b *backend) queueExecute(name string) *request {
	b.queue('B', responseDiscard, pgwire.Terminator, name, pgwire.Terminator, pgwire.NoArguments)
	return b.queue('E', responseDiscard, pgwire.Terminator, pgwire.NoRowLimit)
}

func (b *backend) queueBoundary(selected boundary) {
	if !b.isPrepared[selected] {
		b.queuePrepare(boundaries[selected].name, boundaries[selected].sql, pgwire.NoParameterTypes)
		b.isPrepared[selected] = true
	}
	b.queueExecute(boundaries[selected].name)
}

// queueBoundaryCommand runs sql at the start or end of a transaction.
func (b *backend) queueBoundaryCommand(sql string) *request {
	b.queuePrepare(commandStatement, sql, pgwire.NoParameterTypes)
	return b.queueExecute(commandStatement)
}

// forgetBoundaries notes that the prepared boundaries may have been deallocated or never created.
func (b *backend) forgetBoundaries() { b.isPrepared = [boundaryCount]bool{} }

// queueCommand runs a command without disturbing the client's statements and portals. It returns the request of its Execute.
func (b *backend) queueCommand(queued command, mode responseMode) *request {
	if queued.arguments == "" {
		queued.parameterTypes, queued.arguments = pgwire.NoParameterTypes, pgwire.NoArguments
	}
	b.queueRebind(commandPortal, queued)
	b.queue('E', mode, commandPortal, pgwire.Terminator, pgwire.NoRowLimit)
	b.queue('C', responseDiscard, "P", commandPortal, pgwire.Terminator)
	return &b.requests[len(b.requests)-2]
}

// queueRebind replaces the portal portalName, if it exists, by one for bound.
func (b *backend) queueRebind(portalName string, bound command) {
	b.queue('C', responseDiscard, "P", portalName, pgwire.Terminator)
	b.queuePrepare(commandStatement, bound.sql, bound.parameterTypes)
	b.queue('B', responseDiscard, portalName, pgwire.Terminator, commandStatement, pgwire.Terminator, bound.arguments)
}

const savepointSQL = `SAVEPOINT "` + reservedPrefix + `locks"`

func (b *backend) queueSavepoint() { b.queueCommand(command{sql: savepointSQL}, responseDiscard) }

// queueSavepointRollback releases the locks of the requests since queueSavepoint.
func (b *backend) queueSavepointRollback() {
	b.queueCommand(command{sql: "ROLLBACK TO " + savepointSQL}, responseDiscard)
	b.queueCommand(command{sql: "RELEASE " + savepointSQL}, responseDiscard)
}

// queueRowQuery runs a command, and passes each of its rows to consume. A repeated attempt does so again.
func (b *backend) queueRowQuery(sql string, consume func(values []string)) {
	b.queueCommand(command{sql: sql}, responseDiscard).consume = func(body []byte) { consume(appendRowValues(nil, body)) }
}

// appendRowValues decodes the body of a DataRow. NULL is the empty string.
func appendRowValues(values []string, body []byte) []string {
	fields := pgwire.FieldReader{Rest: body}
	for range fields.ReadUint16() {
		values = append(values, string(fields.ReadValue()))
	}
	return values
}

// stopIdleTimers keeps idle_session_timeout and idle_in_transaction_session_timeout from ending a session whose client is not idle.
// The backend starts them at ReadyForQuery and stops them at any message, and it does not answer a Flush.
func (b *backend) stopIdleTimers() {
	if !b.areIdleTimersStopped {
		b.areIdleTimersStopped = true
		_, _ = b.conn.Write(pgwire.AppendMessage(nil, 'H')) // The next read reports a failure.
	}
}

// takeValues returns exactly count collected values. NULL is the empty string.
func (b *backend) takeValues(count int) []string {
	values := make([]string, count)
	copy(values, b.values)
	b.values = nil
	return values
}
