package router

import (
	"errors"
	"slices"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

// hiddenStatementName is that of the statement and the portal of the router's own commands inside a client's span.
const hiddenStatementName = "slipstream router command"

// hiddenRequest is extended messages of the router's own, between those of the client. They leave its unnamed statement and portal alone.
type hiddenRequest struct {
	messages []byte
	count    int
}

func (r *hiddenRequest) add(messageType byte, parts ...string) {
	r.messages, r.count = pgwire.AppendMessage(r.messages, messageType, parts...), r.count+1
}

func (r *hiddenRequest) addClose(name string) { r.add('C', "S", name, pgwire.Terminator) }

func (r *hiddenRequest) addDescribe(name string) { r.add('D', "S", name, pgwire.Terminator) }

func (r *hiddenRequest) addCommand(sql string) {
	const name = hiddenStatementName + pgwire.Terminator
	r.add('C', "P", name)
	r.add('C', "S", name)
	r.add('P', name, sql, pgwire.Terminator, pgwire.NoParameterTypes)
	r.add('B', name, name, pgwire.NoArguments)
	r.add('C', "S", name)
	r.add('E', name, pgwire.NoRowLimit)
	r.add('C', "P", name)
}

// hiddenResponse is the responses to a hiddenRequest.
type hiddenResponse struct {
	// values has the first column of each row.
	values      []string
	description statementDescription
	// refusal is the error after which the server skips all messages up to a Sync, or nil.
	refusal *replicaError
}

// runHidden sends request after the span's output so far, and empties it. end is a Flush or a Sync. No message of the client may be pending.
func (e *exchange) runHidden(request *hiddenRequest, end byte) (response hiddenResponse, err error) {
	span, earlierError, remainingCount := e.session.span, e.lastError, request.count
	e.session.server.metrics.restorations.Inc()
	output := pgwire.AppendMessage(append(span.output, request.messages...), end)
	span.output, *request = span.output[:0], hiddenRequest{}
	if err := e.write(output); err != nil {
		return response, err
	}
	defer func() { e.lastError = earlierError }()
	// A gateway answers a Flush with a report, and the primary not at all.
	for e.connection.backend == nil || end == 'S' || remainingCount > 0 && response.refusal == nil {
		message, err := e.readWholeMessage()
		if err != nil {
			return response, err
		}
		switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
		case 'Z':
			span.statements.status = fields.ReadUint8()
			return response, nil
		case routerlink.TypeReport:
			if e.report.IsFlush {
				return response, nil
			}
		case 'E':
			response.refusal = &replicaError{slices.Clone(message)}
		case 'A':
			span.holdNotification(message)
		case 'D':
			fields.ReadUint16()
			response.values = append(response.values, string(fields.ReadValue()))
		case 't':
			response.description.addResponse(message, span.statements.hasPrimaryTypeOIDs)
		case 'T', 'n':
			response.description.addResponse(message, span.statements.hasPrimaryTypeOIDs)
			remainingCount--
		case '1', '2', '3', 'C', 'I':
			remainingCount--
		}
	}
	return response, nil
}

// readWholeMessage is readMessage for responses that do not go to the client.
func (e *exchange) readWholeMessage() ([]byte, error) {
	message, err := e.readMessage()
	if err != nil || e.pendingSize == 0 {
		return message, err
	}
	if e.pendingSize > maxWholeMessageSize {
		return nil, &fault{kind: routing.FaultLost, cause: pgwire.ErrMalformedMessage}
	}
	for message = slices.Clone(message); e.pendingSize > 0; {
		piece, err := e.readPiece()
		if err != nil {
			return nil, err
		}
		message = append(message, piece...)
	}
	return message, nil
}

// runIsolated calls run between two groups, and then undoes its settings, its locks and its error. Prepared statements remain.
// run has to send the request that it gets. Without mayWait a lock that is not free is an error.
func (e *exchange) runIsolated(mayWait bool, run func(*hiddenRequest) (*replicaError, error)) (*replicaError, error) {
	const savepoint = `SAVEPOINT "` + hiddenStatementName + `"`
	tracker := &e.session.span.statements
	isIdle, request := tracker.status == 'I', &hiddenRequest{}
	if isIdle {
		request.addCommand("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	} else {
		request.addCommand(savepoint)
	}
	if !mayWait && e.connection.backend != nil {
		request.addCommand("SET LOCAL lock_timeout = 1")
	}
	refusal, err := run(request)
	if err == nil && refusal != nil {
		_, err = e.runHidden(request, 'S')
	}
	if err != nil {
		return nil, err
	}
	// A cancel request or the client's statement_timeout can end any of these commands.
	const maxAttemptCount = 3
	for range maxAttemptCount {
		if isIdle {
			request.addCommand("ROLLBACK")
		} else {
			request.addCommand("ROLLBACK TO " + savepoint)
			request.addCommand("RELEASE " + savepoint)
		}
		if response, err := e.runHidden(request, 'S'); err != nil || response.refusal == nil {
			return refusal, err
		}
	}
	if isIdle && tracker.status != 'I' {
		return nil, &fault{kind: routing.FaultLost, cause: errors.New("the router could not end a transaction of its own")}
	}
	return refusal, nil // The client's transaction has failed.
}
