package router

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// statementTracker follows a span's changes of the prepared statements. A change counts when the server has confirmed it,
// and outlives a failed attempt only if the client has received that confirmation.
type statementTracker struct {
	// committed is the session's set at the start of the span. attempt has the changes of the current attempt, and delivered those
	// that the client knows of. A nil element is a removal.
	committed          *statementSet
	attempt, delivered map[string]*preparedStatement
	undeliveredNames   []string
	// needsAll is set if each attempt has to start with copies of all statements.
	needsAll bool

	attemptContext
	// pending has the sent messages. Those from pendingIndex on are not completed.
	pending      []pendingMessage
	pendingIndex int
	// changeIndexes locates the elements of pending that create or close a statement.
	changeIndexes []int
	description   statementDescription
	// portalCommands has the commands of the portals whose statement has any.
	portalCommands map[string][]statement.PreparedCommand
	// isInGroup is set from the group's first message, hasBound from its first portal, and hasExecuted from its first completed command.
	isInGroup, hasBound, hasExecuted bool
	// mayHaveAssigned is set from the group's first command that can change a setting.
	mayHaveAssigned bool
	// created has the group's new statements, and undescribedNames those of the attempt that may lack a description.
	created          []createdStatement
	undescribedNames []string
}

// attemptContext describes the attempt's connection as of its latest ReadyForQuery.
type attemptContext struct {
	copies   statementCopies
	status   byte
	dialect  statement.Dialect
	settings routerlink.Settings
	// hasPrimaryTypeOIDs reports whether the server's types have the primary's OIDs.
	hasPrimaryTypeOIDs func() bool
}

// pendingMessage is a Query or an extended message. Each of the latter has exactly one response that completes it, unless it fails or is skipped.
type pendingMessage struct {
	messageType byte
	// isHidden marks the router's own Describe, and isAboutPortal a Describe or Close of a portal.
	isHidden, isAboutPortal bool
	statementName           string
	portalName              string
	// prepared is the statement of a Parse, and use that of a Parse or Query. A Query or Execute consumes use.Commands as their tags arrive.
	prepared *preparedStatement
	use      statement.PreparedUse
}

type createdStatement struct {
	name     string
	prepared *preparedStatement
	// followsExecution is set if an earlier command of its group can have changed a setting.
	followsExecution bool
}

// reset keeps the memory for another span.
func (t *statementTracker) reset() {
	t.restart(attemptContext{})
	clear(t.delivered)
	t.committed, t.needsAll = nil, false
}

// restart precedes each attempt.
func (t *statementTracker) restart(context attemptContext) {
	clear(t.attempt)
	clear(t.portalCommands)
	t.undeliveredNames, t.undescribedNames, t.attemptContext = t.undeliveredNames[:0], nil, context
	t.clearGroup()
}

func (t *statementTracker) clearGroup() {
	t.clearPending()
	clear(t.created)
	t.created, t.isInGroup, t.hasBound, t.hasExecuted, t.mayHaveAssigned = t.created[:0], false, false, false, false
}

func (t *statementTracker) clearPending() {
	clear(t.pending)
	t.pending, t.pendingIndex, t.changeIndexes = t.pending[:0], 0, t.changeIndexes[:0]
}

func (t *statementTracker) hasPendingMessages() bool { return t.pendingIndex < len(t.pending) }

// find returns nil if the session has no statement of that name.
func (t *statementTracker) find(name string) *preparedStatement {
	if prepared, isChanged := t.attempt[name]; isChanged {
		return prepared
	}
	return t.committed.byName[name]
}

// listNamed yields the session's named statements.
func (t *statementTracker) listNamed() iter.Seq2[string, *preparedStatement] {
	return func(yield func(string, *preparedStatement) bool) {
		for name, prepared := range t.committed.byName {
			if _, isChanged := t.attempt[name]; name != "" && !isChanged && !yield(name, prepared) {
				return
			}
		}
		for name, prepared := range t.attempt {
			if name != "" && prepared != nil && !yield(name, prepared) {
				return
			}
		}
	}
}

// set changes only the session's side.
func (t *statementTracker) set(name string, prepared *preparedStatement) {
	if prepared == nil && t.find(name) == nil {
		return
	}
	if t.attempt == nil {
		t.attempt, t.delivered = map[string]*preparedStatement{}, map[string]*preparedStatement{}
	}
	t.attempt[name], t.undeliveredNames = prepared, append(t.undeliveredNames, name)
}

func (t *statementTracker) create(name string, prepared *preparedStatement) {
	t.set(name, prepared)
	t.copies[name] = statementCopy{statementID: prepared.id, sequence: prepared.id, definition: prepared.statementDefinition}
	t.created = append(t.created, createdStatement{name, prepared, t.mayHaveAssigned})
}

func (t *statementTracker) remove(name string) {
	t.set(name, nil)
	delete(t.copies, name)
}

// updateCopy follows a change of the definition of prepared.
func (t *statementTracker) updateCopy(name string, prepared *preparedStatement) {
	if t.copies.isRunnable(name, prepared) {
		present := t.copies[name]
		present.definition = prepared.statementDefinition
		t.copies[name] = present
	}
}

// noteDelivery must accompany each delivery of responses.
func (t *statementTracker) noteDelivery() {
	for _, name := range t.undeliveredNames {
		t.delivered[name] = t.attempt[name]
	}
	t.undeliveredNames = t.undeliveredNames[:0]
}

// commit makes the delivered changes the session's own.
func (t *statementTracker) commit() {
	for name, prepared := range t.delivered {
		t.committed.set(name, prepared)
	}
	const maxReusedCount = 64 // Clearing a map takes time in proportion to the most that it has held.
	if len(t.attempt) > maxReusedCount {
		t.attempt, t.delivered = nil, nil
	}
	clear(t.delivered)
	clear(t.attempt)
	t.undeliveredNames = t.undeliveredNames[:0]
}

// readMessage returns a zero messageType for a message that has no completion of its own.
func (t *statementTracker) readMessage(message []byte) (next pendingMessage) {
	fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
	switch next.messageType = message[0]; message[0] {
	case 'Q':
		next.use = statement.FindPreparedUse(string(fields.ReadCString()), t.dialect)
	case 'P':
		next.statementName, next.prepared = string(fields.ReadName()), newPreparedStatement(message, t.settings, t.dialect)
		next.use = next.prepared.use
	case 'B':
		next.portalName = string(fields.ReadName())
		next.statementName = string(fields.ReadName())
	case 'D', 'C':
		if next.isAboutPortal = fields.ReadUint8() != 'S'; !next.isAboutPortal {
			next.statementName = string(fields.ReadName())
		}
	case 'E':
		next.portalName = string(fields.ReadName())
	default:
		next.messageType = 0
	}
	return next
}

// requirement is something that a connection lacks for a message.
type requirement struct {
	name string
	// needsDefinition is not set if a stub suffices.
	needsDefinition bool
}

// listRequirements assumes that the pending messages succeed. Otherwise next is skipped.
func (t *statementTracker) listRequirements(next *pendingMessage) (unmet []requirement) {
	require := func(name string, needsDefinition bool) {
		own := t.find(name)
		present, hasCopy := t.copies[name]
		isMet := own == nil && !hasCopy || own != nil && present.statementID == own.id && (!needsDefinition || t.copies.isRunnable(name, own))
		if !isMet && !t.hasPendingChange(name) {
			unmet = append(unmet, requirement{name, needsDefinition})
		}
	}
	use, usesStatement := next.use, next.messageType == 'B' || next.messageType == 'D' && !next.isAboutPortal
	if own := t.find(next.statementName); usesStatement && own != nil && !t.hasPendingChange(next.statementName) {
		use = own.use
	}
	for index, command := range use.Commands {
		// The other statements that a Query executes have been restored before its group, if that was possible.
		isInPlace := command.Action != statement.ActionExecute || next.messageType != 'Q' || t.isRestoredInPlace(&use, index)
		if name := truncateName(command.Name); name != "" && isInPlace {
			require(name, command.Action == statement.ActionExecute)
		}
	}
	if use.MayUseAny {
		for name := range t.listNamed() {
			require(name, false)
		}
	}
	if usesStatement || next.messageType == 'P' && next.statementName != "" {
		require(next.statementName, usesStatement)
	}
	return unmet
}

// isRestoredInPlace reports whether an EXECUTE in a Query needs no savepoint, because nothing of the Query would run after its
// restoration has failed. Outside a transaction block, the router's commands would become a part of the Query's implicit one.
func (t *statementTracker) isRestoredInPlace(use *statement.PreparedUse, commandIndex int) bool {
	return use.StartsWithExecute && commandIndex == 0 && t.status == 'T' && !t.hasExecuted
}

func (t *statementTracker) hasPendingChange(name string) bool {
	for _, index := range slices.Backward(t.changeIndexes) {
		if index >= t.pendingIndex && t.pending[index].statementName == name {
			return true
		}
	}
	return false
}

// appendMessages appends the client's messages up to the first one that has unmet requirements, and returns the rest.
// With isFirstReady it does not check the first one. It adds a Describe to each Parse that the client does not describe.
func (t *statementTracker) appendMessages(output, messages []byte, isFirstReady bool) (_, rest []byte, unmet []requirement) {
	for rest = messages; len(rest) > 0; {
		message := rest[:pgwire.GetMessageSize(rest)]
		next := t.readMessage(message)
		if !isFirstReady || len(rest) < len(messages) {
			if unmet = t.listRequirements(&next); unmet != nil {
				return output, rest, unmet
			}
		}
		output, rest = append(output, message...), rest[len(message):]
		t.addPending(next)
		if next.messageType == 'P' && !isDescribeOf(next.statementName, rest) {
			output = pgwire.AppendMessage(output, 'D', "S", next.statementName, pgwire.Terminator)
			t.addPending(pendingMessage{messageType: 'D', isHidden: true, statementName: next.statementName})
		}
	}
	return output, nil, nil
}

// isDescribeOf reports whether messages start with a Describe of the statement name.
func isDescribeOf(name string, messages []byte) bool {
	if len(messages) == 0 || messages[0] != 'D' {
		return false
	}
	fields := pgwire.FieldReader{Rest: messages[pgwire.HeaderSize:pgwire.GetMessageSize(messages)]}
	return fields.ReadUint8() == 'S' && string(fields.ReadName()) == name
}

func (t *statementTracker) addPending(next pendingMessage) {
	t.isInGroup = true
	switch {
	case next.messageType == 0:
		return
	case next.messageType == 'Q':
		t.remove("")
	case next.messageType == 'P', next.messageType == 'C' && !next.isAboutPortal:
		t.changeIndexes = append(t.changeIndexes, len(t.pending))
	}
	t.pending = append(t.pending, next)
}

// settingPreservingTags are those of the commands that cannot change a setting for which AffectsAnalysis is true.
var settingPreservingTags = map[string]bool{"BEGIN": true, "START TRANSACTION": true, "SAVEPOINT": true, "PREPARE": true, "DEALLOCATE": true}

// noteResponse reports whether message answers the router's own Describe.
func (t *statementTracker) noteResponse(message []byte) (isHidden bool) {
	if !t.hasPendingMessages() {
		return false
	}
	answered := &t.pending[t.pendingIndex]
	name := answered.statementName
	switch message[0] {
	case 'E':
		if answered.messageType == 'P' && name == "" { // A gateway can keep its copy.
			t.set("", nil)
		}
		t.clearPending()
		return false
	case '1':
		if answered.prepared != nil {
			t.create(name, answered.prepared)
		}
	case '2':
		t.hasBound = true
		t.bindPortal(answered.portalName, t.find(name))
	case '3':
		if !answered.isAboutPortal {
			t.remove(name)
		}
	case 't', 'T', 'n':
		if answered.messageType == 'D' && !answered.isAboutPortal {
			t.noteDescription(answered, message)
		}
		if isHidden = answered.isHidden; message[0] == 't' {
			return isHidden
		}
	case 'C':
		tag := bytes.TrimSuffix(message[pgwire.HeaderSize:], []byte(pgwire.Terminator))
		t.noteCommandTag(answered, tag)
		t.hasExecuted, t.mayHaveAssigned = true, t.mayHaveAssigned || !settingPreservingTags[string(tag)]
	case 'I', 's':
		t.hasExecuted, t.mayHaveAssigned = true, true
	default:
		return false
	}
	if answered.messageType != 'Q' {
		if t.pendingIndex++; !t.hasPendingMessages() {
			t.clearPending()
		}
	}
	return isHidden
}

func (t *statementTracker) bindPortal(name string, prepared *preparedStatement) {
	if prepared == nil || len(prepared.use.Commands) == 0 {
		delete(t.portalCommands, name)
		return
	}
	if t.portalCommands == nil {
		t.portalCommands = map[string][]statement.PreparedCommand{}
	}
	t.portalCommands[name] = prepared.use.Commands
}

func (t *statementTracker) noteDescription(describe *pendingMessage, message []byte) {
	t.description.addResponse(message, t.hasPrimaryTypeOIDs)
	described := t.find(describe.statementName)
	if described == nil || !t.description.isKnown || !t.copies.isRunnable(describe.statementName, described) {
		return
	}
	described.description = t.description
	described.isDescribedToClient = described.isDescribedToClient || !describe.isHidden
	t.updateCopy(describe.statementName, described)
}

// noteCommandTag takes the names from the SQL, and the outcome from the server. A report or an export corrects what it cannot attribute.
func (t *statementTracker) noteCommandTag(answered *pendingMessage, tag []byte) {
	action := statement.ActionPrepare
	switch string(tag) {
	case "DEALLOCATE ALL", "DISCARD ALL":
		for name := range t.listNamed() {
			t.set(name, nil)
		}
		for name := range t.copies {
			if name != "" {
				delete(t.copies, name)
			}
		}
		return
	case "DEALLOCATE":
		action = statement.ActionDeallocate
	case "PREPARE":
	default:
		return
	}
	commands := answered.use.Commands
	if answered.messageType == 'E' {
		commands = t.portalCommands[answered.portalName]
	}
	index := slices.IndexFunc(commands, func(command statement.PreparedCommand) bool { return command.Action != statement.ActionExecute })
	if index < 0 || commands[index].Action != action {
		return
	}
	answered.use.Commands = commands[index+1:]
	switch name := strings.Clone(truncateName(commands[index].Name)); {
	case name == "":
	case action == statement.ActionDeallocate:
		t.remove(name)
	default:
		t.create(name, newPreparedStatement(pgwire.AppendMessage(nil, 'Q', commands[index].Text, pgwire.Terminator), t.settings, t.dialect))
	}
}

// finishGroup handles ReadyForQuery. settings are the connection's by now, and reported are the changes in a gateway's report.
func (t *statementTracker) finishGroup(status byte, settings routerlink.Settings, reported []routerlink.StatementChange) {
	for _, created := range t.created {
		if created.followsExecution {
			created.prepared.settings = settings
			t.updateCopy(created.name, created.prepared)
		}
		if created.name != "" && !created.prepared.description.isKnown {
			t.undescribedNames = append(t.undescribedNames, created.name)
		}
	}
	for _, changed := range reported {
		t.applyReport(changed)
	}
	t.clearGroup()
	t.status, t.settings = status, settings
}

// applyReport adds what only the gateway knows: the exact settings of a new statement, and the changes that no command tag has shown.
func (t *statementTracker) applyReport(changed routerlink.StatementChange) {
	own := t.find(changed.Name)
	present, hasCopy := t.copies[changed.Name]
	switch {
	case changed.Name == hiddenStatementName:
	case changed.Source == "" && own != nil && present.statementID == own.id:
		t.remove(changed.Name)
	case changed.Source == "": // The router has closed a copy itself.
		delete(t.copies, changed.Name)
	case !hasCopy:
		t.create(changed.Name, newPreparedStatement([]byte(changed.Source), changed.Settings, t.dialect))
	case own != nil && present.sequence == own.id:
		own.settings = changed.Settings
		t.updateCopy(changed.Name, own)
	}
}
