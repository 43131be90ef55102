package gateway

import (
	"slipstream/internal/gateway/transport"
	"slipstream/internal/snapshot"
)

// Names of the prepared statements and the portal that the gateway creates in a session's backend.
// The unnamed statement is never used, because a client may keep its own across transactions.
const (
	reservedPrefix   = "slipstream gateway "
	commandStatement = reservedPrefix + "command"
	commandPortal    = reservedPrefix + "portal"
)

// responseMode says what happens to the response to a request. Errors always reach the client.
type responseMode uint8

const (
	responseDiscard responseMode = iota
	responseForward
	// responseForwardRows is responseForward without NoData, which a simple query does not send.
	responseForwardRows
	// responseCollect keeps the values of the response's rows for takeValues.
	responseCollect
)

// request is a message whose response has not arrived yet.
type request struct {
	messageType byte
	mode        responseMode
	// importingLease is set on the requests that import its snapshot.
	importingLease *snapshot.Lease
	// precedesDemandCheck is set on a query, and on its snapshot check, if checkEffects completes its result.
	precedesDemandCheck bool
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
	conn       *transport.Socket
	reader     messageReader
	socketPath string
	processID  uint32
	cancelKey  string

	output   []byte
	requests []request
	// status is the transaction status of the last ReadyForQuery.
	status     byte
	values     []string
	isPrepared [boundaryCount]bool
}

// queue adds a message and returns its request, which is valid until the next one is queued.
func (b *backend) queue(messageType byte, mode responseMode, parts ...string) *request {
	b.output = appendMessage(b.output, messageType, parts...)
	return b.addRequest(messageType, mode)
}

// forward adds a client's message as it is.
func (b *backend) forward(message []byte) *request {
	b.output = append(b.output, message...)
	return b.addRequest(message[0], responseForward)
}

func (b *backend) addRequest(messageType byte, mode responseMode) *request {
	b.requests = append(b.requests, request{messageType: messageType, mode: mode})
	return &b.requests[len(b.requests)-1]
}

func (b *backend) queuePrepare(name, sql, parameterTypes string) {
	b.queue('C', responseDiscard, "S", name, terminator)
	b.queue('P', responseDiscard, name, terminator, sql, terminator, parameterTypes)
}

// queueExecute runs a prepared statement in the unnamed portal, which replaces the client's.
// That is harmless only at the start or end of a transaction.
func (b *backend) queueExecute(name string) *request {
	b.queue('B', responseDiscard, terminator, name, terminator, noArguments)
	return b.queue('E', responseDiscard, terminator, noRowLimit)
}

func (b *backend) queueBoundary(selected boundary) {
	if !b.isPrepared[selected] {
		b.queuePrepare(boundaries[selected].name, boundaries[selected].sql, noParameterTypes)
		b.isPrepared[selected] = true
	}
	b.queueExecute(boundaries[selected].name)
}

// queueBoundaryCommand runs sql at the start or end of a transaction.
func (b *backend) queueBoundaryCommand(sql string) *request {
	b.queuePrepare(commandStatement, sql, noParameterTypes)
	return b.queueExecute(commandStatement)
}

// forgetBoundaries notes that the prepared boundaries may have been deallocated or never created.
func (b *backend) forgetBoundaries() { b.isPrepared = [boundaryCount]bool{} }

// queueCommand runs a command without disturbing the client's statements and portals.
func (b *backend) queueCommand(queued command, mode responseMode) {
	if queued.arguments == "" {
		queued.parameterTypes, queued.arguments = noParameterTypes, noArguments
	}
	b.queue('C', responseDiscard, "P", commandPortal, terminator)
	b.queuePrepare(commandStatement, queued.sql, queued.parameterTypes)
	b.queue('B', responseDiscard, commandPortal, terminator, commandStatement, terminator, queued.arguments)
	b.queue('E', mode, commandPortal, terminator, noRowLimit)
	b.queue('C', responseDiscard, "P", commandPortal, terminator)
}

// takeValues returns exactly count collected values. NULL is the empty string.
func (b *backend) takeValues(count int) []string {
	values := make([]string, count)
	copy(values, b.values)
	b.values = nil
	return values
}
