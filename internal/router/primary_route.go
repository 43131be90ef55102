package router

import (
	"bytes"
	"cmp"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

// routeRequest moves the span to the primary if its latest request belongs there.
func (s *session) routeRequest() error {
	s.acceptRepeatedBegin()
	if s.primary != nil && s.routing.IsInReplicaTransaction() && s.classifyRequests(s.span.getRequest(len(s.span.requests)-1)).RequestsPrimaryMode {
		s.routing.MoveTransactionToPrimary()
	}
	for s.routing.CanMoveToPrimary() {
		found := s.classifyRequests(s.span.getRequest(len(s.span.requests) - 1))
		s.span.readsNoData = found.Target == statement.TargetReplica && !found.NeedsSnapshot && len(s.span.requests) == 1 &&
			s.span.requests[0].end == endReady
		if p := s.primary; found.ResetsSession && (p.held != nil || p.last != nil) { // That backend has the session's values of currval.
			found.Target = max(found.Target, statement.TargetCatalog)
		}
		if found.NeedsSnapshot && found.UsesDefaultIsolation && s.isSerializableByDefault() {
			found.Target = statement.TargetPrimary
		}
		if found.Target == statement.TargetPrimary && s.canPrepareOnReplica() {
			found = statement.Routing{}
		}
		if found.BeginsTransaction && found.Target != statement.TargetPrimary { // It could not move at its first such type.
			s.routing.NoteUserTypes()
		}
		fleet, now := s.server.fleet.view.Load().states, time.Now()
		if found.Target == statement.TargetCatalog && s.getOutageStaleness() > 0 { // The primary's position would bind the later reads.
			found.Target = statement.TargetReplica
		} else if s.span.readsNoData && s.routing.IsDelayedOnReplicas(fleet, s.getAwaitedWrite().at, now) {
			found.Target = statement.TargetCatalog
		}
		if !s.routing.Route(found.Target, fleet, now) {
			break
		}
		if err := s.exportState(); err != nil { // It can reveal the prepared statements that the request names.
			return err
		}
	}
	if s.primary != nil && !s.routing.IsOnPrimary() && s.connection == nil {
		s.exportNewNames(s.span.getRequest(len(s.span.requests) - 1))
	}
	if s.routing.IsOnPrimary() && s.connection != nil && s.connection.backend == nil {
		s.discardConnection()
	}
	return nil
}

// canPrepareOnReplica reports whether the span only prepares a new statement, and would have to wait for a connection to the primary.
// A client that prepares synchronously, such as pgbench, meanwhile does not finish the transactions that hold those.
func (s *session) canPrepareOnReplica() bool {
	messages, p := s.span.messages, s.primary
	if p.held != nil || messages[0] != 'P' || len(messages) != pgwire.GetMessageSize(messages)+pgwire.HeaderSize ||
		messages[len(messages)-pgwire.HeaderSize] != 'S' {
		return false
	}
	return s.state.settings != p.refusedSettings &&
		!s.server.primary.route.connections.hasCapacity()
}

// classifyRequests reads the SQL in messages, and that of the prepared statements which they use.
func (s *session) classifyRequests(messages []byte) (found statement.Routing) {
	p, dialect := s.primary, s.getDialect()
	if known := s.server.primary.shortcuts.Load(); known != nil {
		found.WritingCalls = known.writingCalls
	}
	addStatement := func(name string, isExecuted bool) {
		found.NeedsSnapshot = found.NeedsSnapshot || s.routing.IsBoundToPrimary() // Only the primary may know the statement.
		if prepared := s.findStatement(name); prepared != nil && isExecuted {
			found.Add(prepared.text, dialect)
		}
	}
	hasUnnamedParse := false
	for message := range pgwire.SplitMessages(messages) {
		switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
		case 'F':
			found.Target = statement.TargetPrimary
		case 'Q':
			found.Add(string(fields.ReadCString()), dialect)
		case 'P':
			name := fields.ReadName()
			addStatement(string(name), false)
			found.Add(string(fields.ReadCString()), dialect)
			s.noteTypes('t', fields.Rest) // The rest has the form of a ParameterDescription.
			hasUnnamedParse = hasUnnamedParse || len(name) == 0
		case 'B', 'D', 'C':
			if message[0] == 'B' {
				fields.ReadName()
			} else if fields.ReadUint8() != 'S' {
				continue
			}
			if name := fields.ReadName(); len(name) > 0 {
				addStatement(string(name), message[0] != 'C')
			} else if unnamed := s.findStatement(""); !hasUnnamedParse && unnamed != nil && message[0] != 'C' {
				found.Add(unnamed.text, dialect)
			}
		}
	}
	for _, name := range found.StatementNames {
		addStatement(truncateName(name), true)
	}
	if s.state.settings == p.refusedSettings {
		found.Target = statement.TargetPrimary
	}
	return found
}

// getSourceText returns the SQL in a Parse or Query message.
func getSourceText(source string) string {
	fields := pgwire.FieldReader{Rest: []byte(source[pgwire.HeaderSize:])}
	if source[0] == 'P' {
		fields.ReadName()
	}
	return string(fields.ReadCString())
}

func (s *session) getDialect() statement.Dialect { return s.getDialectOf(s.parameters) }

func (s *session) getDialectOf(parameters parameterSet) statement.Dialect {
	if s.dialectParameters != parameters {
		s.dialectParameters = parameters
		s.dialect = statement.Dialect{BackslashEscapes: parameters.get("standard_conforming_strings") == "off",
			Encoding: statement.ParseEncoding(parameters.get("client_encoding"))}
	}
	return s.dialect
}

// hideStandby replaces the ParameterStatus messages from which a driver would conclude that it cannot write.
func hideStandby(message []byte) []byte {
	name, _, _ := bytes.Cut(message[pgwire.HeaderSize:], []byte(pgwire.Terminator))
	if string(name) == "in_hot_standby" || string(name) == "default_transaction_read_only" {
		return pgwire.AppendMessage(nil, 'S', string(name), pgwire.Terminator, "off", pgwire.Terminator)
	}
	return message
}

// divertToPrimary returns a fault with cause if the span can start again on the primary, and else nil.
func (s *session) divertToPrimary(cause error) error {
	if action := s.decide(routing.FaultPrimary, routing.Attempt{}); action != routing.ActionContinue {
		return &fault{kind: routing.FaultPrimary, cause: cause, action: action}
	}
	return nil
}

// finishRestoration follows restoreState. It moves the span to the primary if the replica has refused the settings.
func (s *session) finishRestoration(refusal *replicaError) error {
	if refusal != nil {
		s.primary.refusedSettings = s.state.settings
		return s.divertToPrimary(refusal)
	}
	s.state.setSettings(s.connection.state.settings) // The replica's form of settings that come from the primary.
	s.routing.NoteMaxStaleness(s.connection.state.maxStaleness)
	return nil
}

// noteTypes takes the body of a ParameterDescription or RowDescription, and reports whether it has a type that is not built in.
func (s *session) noteTypes(messageType byte, body []byte) (hasUserTypes bool) {
	var signature routerlink.Signature
	if signature.AddResponse(messageType, body); signature.HasUserTypes {
		s.routing.NoteUserTypes()
	}
	return signature.HasUserTypes
}

// checkDescription keeps a replica's own OIDs of types from a client that also gets the primary's.
func (e *exchange) checkDescription(message []byte) error {
	s, c := e.session, e.connection
	if s.primary == nil || !s.noteTypes(message[0], message[pgwire.HeaderSize:]) || s.server.hasPrimaryTypeOIDs(c) {
		return nil
	}
	return cmp.Or[error](s.divertToPrimary(errOtherTypeOIDs), errOtherTypeOIDs)
}
