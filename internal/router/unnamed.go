package router

import "slipstream/internal/pgwire"

// unnamedTracker follows the unnamed prepared statement. Most are replaced by the next request, so reports omit them, and a
// connection gets one only when a request uses it.
//
// It numbers a group's extended messages from 1. Each has exactly one response that completes it, unless it fails or is skipped.
type unnamedTracker struct {
	// current is the statement's Parse message after the completed messages of the attempt, or empty.
	current []byte
	// delivered is current as of the last ReadyForQuery that the client has received, if hasDelivered is set.
	delivered    []byte
	hasDelivered bool
	// isOnConnection is set if the attempt's connection has current, or lacks a statement like the client.
	isOnConnection bool

	// changes holds the sent messages that replace or remove the statement, from changeIndex on those that are not completed.
	changes                                []unnamedChange
	changeIndex, sentCount, completedCount int
	// addedNumber is that of the Parse which the router has added to the group, and namedNumber that of the first named one, or zero.
	addedNumber, namedNumber int
}

type unnamedChange struct {
	number int
	// parse is nil for a removal.
	parse []byte
}

// appendRequest appends the messages of a request, and the unnamed statement before its first use on the connection.
func (u *unnamedTracker) appendRequest(output, messages []byte, isSkipping bool) []byte {
	for len(messages) > 0 {
		message := messages[:pgwire.GetMessageSize(messages)]
		fields, usesUnnamed := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}, false
		switch messages = messages[len(message):]; message[0] {
		case 'Q':
			if !isSkipping {
				u.current, u.isOnConnection = nil, true
			}
		case 'P':
			if u.sentCount++; len(fields.ReadName()) == 0 {
				u.changes = append(u.changes, unnamedChange{u.sentCount, message})
			} else if u.namedNumber == 0 {
				u.namedNumber = u.sentCount
			}
		case 'C':
			if u.sentCount++; fields.ReadUint8() == 'S' && len(fields.ReadName()) == 0 {
				u.changes = append(u.changes, unnamedChange{number: u.sentCount})
			}
		case 'B':
			fields.ReadName()
			u.sentCount, usesUnnamed = u.sentCount+1, len(fields.ReadName()) == 0
		case 'D':
			u.sentCount, usesUnnamed = u.sentCount+1, fields.ReadUint8() == 'S' && len(fields.ReadName()) == 0
		case 'E':
			u.sentCount++
		}
		if usesUnnamed && !u.isOnConnection && len(u.changes) == 0 && len(u.current) > 0 {
			output, u.addedNumber, u.changes = append(output, u.current...), u.sentCount, append(u.changes, unnamedChange{u.sentCount, u.current})
			u.sentCount++
		}
		output = append(output, message...)
	}
	return output
}

// noteResponse reports whether a response belongs to the router's own Parse, and whether the group may have created a named statement.
func (u *unnamedTracker) noteResponse(messageType byte) (isAdded, mayBeNamed bool) {
	switch messageType {
	case '1', '2', '3', 'T', 'n', 'C', 'I', 's':
		if u.completedCount++; u.changeIndex < len(u.changes) && u.changes[u.changeIndex].number == u.completedCount {
			u.current, u.isOnConnection = u.changes[u.changeIndex].parse, true
			if u.changeIndex++; u.changeIndex == len(u.changes) {
				u.changes, u.changeIndex = u.changes[:0], 0
			}
		}
		return u.completedCount == u.addedNumber, u.namedNumber != 0 && u.completedCount >= u.namedNumber
	}
	return false, false
}

func (u *unnamedTracker) hasPendingMessages() bool { return u.completedCount < u.sentCount }

// finishGroup handles ReadyForQuery. A Parse that fails removes the previous statement, and one that is skipped does not.
func (u *unnamedTracker) finishGroup() {
	if u.changeIndex < len(u.changes) && u.changes[u.changeIndex].number == u.completedCount+1 && u.completedCount+1 != u.addedNumber {
		u.current = nil
	}
	u.changes, u.changeIndex, u.sentCount, u.completedCount, u.addedNumber, u.namedNumber = u.changes[:0], 0, 0, 0, 0, 0
}

// restart precedes an attempt on another connection, from a span's start at which the session had statement.
func (u *unnamedTracker) restart(statement []byte) {
	*u = unnamedTracker{current: statement, delivered: u.delivered, hasDelivered: u.hasDelivered, changes: u.changes[:0]}
}
