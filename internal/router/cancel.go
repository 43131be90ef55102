package router

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/rawsocket"
)

// A canceled request never runs afterwards:
//
//  1. Each write of a client's messages follows a test of isCanceled. If that is set, the server gets a message that fails instead.
//  2. A cancel request during that write is sent again, because a server ignores one that precedes the messages.
//  3. A span that has got 57014 is never replayed.

// cancelTimeout bounds the delivery of a cancel request to a server.
const cancelTimeout = time.Second

var (
	errCanceledResponse = &replicaError{pgwire.ErrCanceledByUser.AppendResponse(nil, "ERROR")}
	errTerminated       = pgwire.NewError(pgerrcode.AdminShutdown, "terminating connection due to administrator command")
)

// cancelRequest serves a cancel request for the session, on any goroutine.
func (s *session) cancelRequest() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if number := s.requestNumber.Load(); number%2 == 0 && rawsocket.HasInput(s.socket) { // The client has sent its request, and the session is busy with an export.
		s.canceledNumber.Store(number + 1)
	}
	s.isCanceled.Store(true)
	if c := s.connection; c != nil {
		network, address := c.getCancelAddress()
		c.isTainted = pgwire.SendCancelRequest(network, address, c.key, cancelTimeout) != nil || c.isTainted
	}
}

// writeRequest sends the span's output, which has messages of the client.
func (e *exchange) writeRequest() error {
	s := e.session
	output := s.span.output
	s.span.output = output[:0]
	err := e.write(output)
	if err == nil && !s.span.isSkipping && s.isCanceled.Load() {
		s.cancelRequest()
	}
	return err
}

// failOnServer fails the group and its transaction, for the router's own error.
func (e *exchange) failOnServer(request *hiddenRequest) error {
	request.addClose(hiddenStatementName)
	request.addDescribe(hiddenStatementName)
	_, err := e.runHidden(request, 'H')
	return err
}

// signalCallPattern matches a statement that is nothing but a call of pg_cancel_backend or pg_terminate_backend on a constant or a parameter.
var signalCallPattern = regexp.MustCompile(`(?i)^\s*select\s+(?:pg_catalog\.)?pg_(cancel|terminate)_backend\s*\([\s\w$':,]*\)(?:\s+as\s+"?\w+"?)?[\s;]*$`)

var numberPattern = regexp.MustCompile(`\d+`)

// signalSession takes a notice. If that is the server's warning that a signal has found no backend, and the process ID is that of a
// session of the same role, the router signals that session. The warning also proves that the client may call the function.
func (e *exchange) signalSession(notice []byte) (isSignaled bool) {
	s, response := e.session, replicaError{notice}
	if response.getField('R') != "pg_signal_backend" || s.span.responses.isVerifying() {
		return false
	}
	processID, err := strconv.ParseUint(numberPattern.FindString(response.getField('M')), 10, 32)
	actions := s.listSignalActions()
	if err != nil || len(actions) != 1 {
		return false
	}
	target := s.server.findSession(uint32(processID), s.roleName)
	if target == nil {
		return false
	}
	if actions[0] == "terminate" {
		target.isTerminated.Store(true)
		_ = target.socket.SetReadDeadline(time.Unix(1, 0))
	}
	target.cancelRequest()
	return true
}

// listSignalActions returns the distinct submatches of signalCallPattern among the statements of the current group.
func (s *session) listSignalActions() (actions []string) {
	for message := range pgwire.SplitMessages(s.span.messages[s.span.getStartOffset(s.span.groupIndex):]) {
		sql := ""
		switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
		case 'Q':
			sql = string(fields.ReadCString())
		case 'B':
			fields.ReadName()
			if bound := s.findStatement(string(fields.ReadName())); bound != nil {
				sql = bound.text
			}
		}
		if match := signalCallPattern.FindStringSubmatch(sql); match != nil {
			if action := string(bytes.ToLower([]byte(match[1]))); !slices.Contains(actions, action) {
				actions = append(actions, action)
			}
		}
	}
	return actions
}

// findSession returns the only session of role that has received processID at its login, or whose connection to a replica has it. Otherwise it returns nil.
func (s *server) findSession(processID uint32, role string) (found *session) {
	for _, candidate := range s.listSessions() {
		isMatch := candidate.cancelKey.ProcessID == processID
		if processID < firstProcessID && candidate.mutex.TryLock() {
			c := candidate.connection
			isMatch = c != nil && c.backend == nil && c.key.ProcessID == processID
			candidate.mutex.Unlock()
		}
		if isMatch && candidate.roleName == role {
			if found != nil {
				return nil
			}
			found = candidate
		}
	}
	return found
}

// setResultTrue changes the DataRow of a call for which signalSession has acted, in text or binary format.
func setResultTrue(row []byte) {
	if value := &row[len(row)-1]; *value == 'f' {
		*value = 't'
	} else if *value == 0 {
		*value = 1
	}
}

// translateNotification gives a notification from the session's own backend the process ID that the client has received at its login.
func (s *session) translateNotification(c *connection, message []byte) {
	if body := message[pgwire.HeaderSize:]; message[0] == 'A' && len(body) >= 4 && binary.BigEndian.Uint32(body) == c.key.ProcessID {
		binary.BigEndian.PutUint32(body, s.cancelKey.ProcessID)
	}
}
