package router

import (
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// No statement runs outside the transaction, or under another mode, than the client has requested:
//
//  1. A group that the router refuses leaves the session in a failed transaction if it would have opened one. The client may
//     already have sent the transaction's next statements, which would otherwise commit one by one.
//  2. A span on a replica ends with its transaction block. The router splits a group after COMMIT or ROLLBACK, hides the
//     ReadyForQuery of the first part, and routes the remainder as a new span.
//  3. A READ ONLY transaction that becomes READ WRITE or SERIALIZABLE is replayed on the primary. If it cannot be, the gateway
//     refuses the statement.
//  4. Restoring a prepared statement takes a snapshot, so it never precedes a LOCK or SET TRANSACTION of the same group in an
//     open block. The router splits a Query after those, and otherwise leaves out the restoration.

var errPinnedToReplica = &pgwire.Error{Code: pgerrcode.AdminShutdown, Hint: "Connect again.",
	Message: "terminating connection because its statement needs the primary, but a READ ONLY transaction has left state that only its replica has"}

// transactionControls follows the client's statements that begin and end transaction blocks.
type transactionControls struct {
	// byStatement has the prepared statements whose control is not statement.ControlNone. An outdated entry causes at most
	// a needless split, which changes nothing inside a block.
	byStatement map[string]statement.Control
	// bound is the control of the latest Bind, and executed that of the latest message other than Flush if it is an Execute.
	bound, executed statement.Control
	// splitEnd is zero unless the current request is the first part of a split group. It is the type of the message that ends the group.
	splitEnd byte
	// hasFailedPart is set if that request has failed.
	hasFailedPart bool
	// isBeginRefused is set from a refused group that was nothing but BEGIN to the next request.
	isBeginRefused bool
}

// noteControl follows one of the client's messages.
func (s *session) noteControl(message []byte) {
	c := &s.controls
	if message[0] != 'H' {
		c.executed = statement.ControlNone
	}
	switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
	case 'P':
		name := fields.ReadName()
		if control := statement.GetControl(string(fields.ReadCString()), s.getDialect()); control == statement.ControlNone {
			delete(c.byStatement, string(name))
		} else if c.byStatement == nil {
			c.byStatement = map[string]statement.Control{string(name): control}
		} else {
			c.byStatement[string(name)] = control
		}
	case 'C':
		if fields.ReadUint8() == 'S' {
			delete(c.byStatement, string(fields.ReadName()))
		}
	case 'B':
		fields.ReadName()
		c.bound = c.byStatement[string(fields.ReadName())]
	case 'E':
		c.executed = c.bound
	}
}

// listGroupControls returns the control of each statement that the current group executes.
func (s *session) listGroupControls() (controls []statement.Control) {
	for message := range pgwire.SplitMessages(s.span.messages[s.span.getStartOffset(s.span.groupIndex):]) {
		switch s.noteControl(message); message[0] {
		case 'E':
			controls = append(controls, s.controls.executed)
		case 'Q':
			for control := range statement.ListControls(getSourceText(string(message)), s.getDialect()) {
				controls = append(controls, control)
			}
		}
	}
	return controls
}

// noteRefusedControls precedes the router's own error for the current group.
func (s *session) noteRefusedControls() {
	controls, last := s.listGroupControls(), statement.ControlNone
	for _, control := range controls {
		if control != statement.ControlNone {
			last = control
		}
	}
	if last == statement.ControlBegin {
		s.controls.isBeginRefused = len(controls) == 1 && s.routing.Status() == 'I'
		s.routing.NoteRefusedBegin()
	} else if last == statement.ControlEnd && s.routing.Status() == 'E' {
		s.routing.EndFailedTransaction()
	}
}

// acceptRepeatedBegin lets a client retry a refused BEGIN without a ROLLBACK, which drivers such as psycopg2 would not send.
func (s *session) acceptRepeatedBegin() {
	if !s.controls.isBeginRefused {
		return
	}
	s.controls.isBeginRefused = false
	if controls := s.listGroupControls(); len(controls) > 0 && controls[0] == statement.ControlBegin {
		s.routing.EndFailedTransaction()
		s.span.attach.IsFailed = false
	}
}

// splitBeforeMessage ends the request with a Sync of the router's own if the client's next message follows the end of a
// replica's transaction block in the same group.
func (s *session) splitBeforeMessage(messageType byte, isRequestStart bool) (isSplit bool) {
	if s.controls.executed != statement.ControlEnd || messageType == 'S' || messageType == 'H' ||
		s.primary == nil || s.span == nil || s.span.isSkipping || !s.routing.IsInReplicaTransaction() {
		return false
	}
	if isRequestStart {
		s.beginRequest()
	}
	s.controls.executed, s.controls.splitEnd = statement.ControlNone, 'S'
	s.span.addMessage(pgwire.AppendMessage(nil, 'S'))
	s.span.finishRequest(endReady)
	return true
}

// splitQuery returns the part of message, the latest one of s.reader, that has to be a request of its own.
// The reader then returns the message again, with spaces instead of that part, so that the positions in errors stay valid.
func (s *session) splitQuery(message []byte) []byte {
	if message[0] != 'Q' || s.span.isSkipping {
		return message
	}
	isInReplicaTransaction := s.primary != nil && s.routing.IsInReplicaTransaction()
	mayRestore := s.routing.Status() == 'T' && s.span.isAtGroupStart() && len(s.statements.byName) > 0
	if !isInReplicaTransaction && !mayRestore {
		return message
	}
	sql, offset := getSourceText(string(message)), 0
	if mayRestore {
		offset = findRestorationOffset(sql, s.getDialect())
	}
	if offset == 0 && isInReplicaTransaction {
		offset = findOffsetAfterBlock(sql, s.getDialect())
	}
	if offset == 0 {
		return message
	}
	copy(message[pgwire.HeaderSize:], strings.Repeat(" ", offset))
	s.reader.Start -= len(message)
	s.controls.splitEnd = 'Q'
	return pgwire.AppendMessage(nil, 'Q', sql[:offset], pgwire.Terminator)
}

// findOffsetAfterBlock returns the offset of the first statement of sql that follows a COMMIT or ROLLBACK, or 0 if there is none.
func findOffsetAfterBlock(sql string, dialect statement.Dialect) int {
	for control, nextOffset := range statement.ListControls(sql, dialect) {
		if control == statement.ControlEnd && nextOffset < len(sql) {
			return nextOffset
		}
	}
	return 0
}

// syntaxSettingPattern matches each command that can change how a later Query is decoded. The rest of its own Query is not affected.
var syntaxSettingPattern = regexp.MustCompile(`(?i)encoding|names|conforming|reset`)

// findRestorationOffset returns the offset in sql before which its prepared statements must not be restored, or 0 if it needs or allows no split.
func findRestorationOffset(sql string, dialect statement.Dialect) int {
	offset := statement.GetSnapshotFreePrefixSize(sql, dialect)
	if offset == 0 {
		return 0
	}
	if use := statement.FindPreparedUse(sql[offset:], dialect); len(use.Commands) == 0 && !use.MayUseAny ||
		dependsOnSyntax(sql[offset:]) && syntaxSettingPattern.MatchString(sql[:offset]) {
		return 0
	}
	return offset
}

// hideSplit removes the ReadyForQuery with which output ends, if it answers the first part of a split group.
func (c *transactionControls) hideSplit(output []byte, hasError bool) []byte {
	if c.splitEnd == 0 {
		return output
	}
	c.hasFailedPart = hasError
	return output[:len(output)-pgwire.HeaderSize-1]
}

// finishSplit follows each request. After an error in the first part of a group, it skips the remainder.
func (s *session) finishSplit() error {
	endType, hasFailed := s.controls.splitEnd, s.controls.hasFailedPart
	if s.controls.splitEnd, s.controls.hasFailedPart = 0, false; !hasFailed {
		return nil
	}
	if err := s.skipMessagesThrough(endType); err != nil {
		return err
	}
	_, err := s.client.Write(pgwire.AppendMessage(nil, 'Z', string(s.routing.Status())))
	return err
}

// skipMessagesThrough discards the client's messages up to and including the next one of endType.
func (s *session) skipMessagesThrough(endType byte) error {
	s.controls.executed = statement.ControlNone
	for {
		s.releaseMessageMemory()
		messageType, size, err := s.peekMessage()
		if err == nil {
			_, err = s.readMessage(size)
		}
		if err != nil || messageType == 'X' {
			return errors.Join(err, errClientLeft)
		}
		if messageType == endType {
			return nil
		}
	}
}

const isolationSetting = "default_transaction_isolation"

// getLoginIsolation returns the value of isolationSetting with which a session starts on the primary, or "" for the built-in one.
func getLoginIsolation(parameters map[string]string, grant routerlink.Grant) (level string) {
	level = grant.DefaultIsolation
	if _, value, isStated := strings.Cut(statement.LowerASCII(strings.ReplaceAll(parameters["options"], "-", "_")), isolationSetting+"="); isStated {
		level, _, _ = strings.Cut(value, " ")
	}
	for name, value := range parameters {
		if statement.LowerASCII(name) == isolationSetting {
			level = value
		}
	}
	return statement.LowerASCII(level)
}

// isSerializableByDefault reports whether the session's transactions are SERIALIZABLE unless they state a level.
func (s *session) isSerializableByDefault() bool {
	if settings := s.state.settings.Value(); strings.Contains(string(settings), isolationSetting) {
		for _, setting := range settings.Decode() {
			if setting.Name == isolationSetting {
				return setting.Value == "serializable"
			}
		}
	}
	return s.primary.loginIsolation == "serializable"
}
