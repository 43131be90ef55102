package router

import (
	"errors"
	"slices"
	"time"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

func (s *session) appendAttach(output []byte, attach routerlink.Attach) []byte {
	if attach.Seen = s.routing.Seen; attach.Seen.Position != 0 {
		attach.SeenAge = time.Since(s.routing.SeenAt)
	}
	return attach.AppendMessage(output)
}

// restoreState gives the connection the session's settings and named statements, with ordinary requests whose responses
// the client does not see. The gateway's reports keep the connection's state up to date.
func (s *session) restoreState() error {
	c := s.connection
	// The Attach comes first, so that the replica has the roles and tables that the session has seen.
	prefix := s.appendAttach(nil, routerlink.Attach{})
	run := func(messages []byte) (*replicaError, error) {
		defer func() { prefix = nil }()
		return s.runHiddenRequest(append(prefix, messages...), len(prefix) > 0)
	}
	if c.state.settings != s.state.settings {
		sql := formatSettingsQuery(c.state.settings.Value().Decode(), s.state.settings.Value().Decode())
		if refusal, err := run(pgwire.AppendMessage(nil, 'Q', sql, pgwire.Terminator)); err != nil {
			return err
		} else if refusal != nil {
			cause := convertError(refusal)
			cause.Message = "terminating connection because its settings cannot be restored on another connection: " + cause.Message
			return cause
		}
	}
	var closings []byte
	for name, source := range c.state.statements {
		if s.state.statements[name] != source {
			closings = pgwire.AppendMessage(closings, 'C', "S", name, pgwire.Terminator)
		}
	}
	var missingNames []string
	for name, source := range s.state.statements {
		if c.state.statements[name] != source {
			missingNames = append(missingNames, name)
		}
	}
	for len(closings) > 0 || len(missingNames) > 0 {
		messages, sentCount := s.appendStatements(closings, missingNames)
		refusal, err := run(messages)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(missingNames[:sentCount], func(name string) bool { return c.state.statements[name] != s.state.statements[name] })
		switch {
		case refusal != nil && (len(closings) > 0 || index < 0):
			return &fault{kind: routing.FaultLost, cause: refusal}
		case refusal != nil: // It could not be executed either, as after a DROP TABLE. Drivers prepare a missing statement again.
			s.state.setStatement(missingNames[index], "")
			sentCount = index + 1
		}
		closings, missingNames = nil, missingNames[sentCount:]
	}
	return nil
}

// appendStatements returns one request: the closings if there are any, and otherwise the sources of the first count names.
func (s *session) appendStatements(closings []byte, names []string) (messages []byte, count int) {
	messages = closings
	for ; len(closings) == 0 && count < len(names) && len(messages) < maxRequestSize; count++ {
		source := s.state.statements[names[count]].Value()
		if source[0] == 'Q' && count == 0 {
			return []byte(source), 1
		} else if source[0] == 'Q' {
			break
		}
		messages = append(messages, source...)
	}
	return pgwire.AppendMessage(messages, 'S'), count
}

// runHiddenRequest returns the error of a request that any replica would give. Any other error is a fault.
func (s *session) runHiddenRequest(messages []byte, hasAttach bool) (*replicaError, error) {
	s.server.metrics.restorations.Inc()
	e := exchange{session: s, connection: s.connection, startedAt: time.Now(), isAttaching: hasAttach, hasAttach: true}
	if err := e.write(messages); err != nil {
		return nil, err
	}
	for {
		message, err := e.readMessage()
		if err != nil {
			return nil, err
		}
		if message[0] != 'Z' {
			continue
		}
		switch {
		case e.lastError != nil && s.isCanceled.Load():
			return nil, &fault{kind: routing.FaultLost, cause: e.lastError}
		case e.report.Failure != routerlink.FailureNone:
			return nil, &fault{kind: routing.FaultBehind, cause: e.lastError}
		case e.report.IsPinned:
			return nil, &fault{kind: routing.FaultLost, cause: errors.New("the replica could not report the restored state")}
		}
		return e.lastError, nil
	}
}
