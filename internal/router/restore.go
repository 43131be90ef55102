package router

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

func (s *session) appendAttach(output []byte, attach routerlink.Attach) []byte {
	if s.routing.Seen.Position != 0 {
		state := s.server.fleet.view.Load().states.Find(s.routing.Replica)
		if state != nil && state.StartTime > s.routing.Seen.StartTime && s.routing.Seen.StartTime != 0 {
			s.routing.ConfirmRestart(s.server.fleet.listWitnesses())
		}
		if state != nil && state.SeededAt.After(s.routing.SeenAt) {
			s.routing.ConfirmSeen(s.server.fleet.listWitnesses())
		}
		attach.Seen, attach.SeenAge = s.routing.Seen, time.Since(s.routing.SeenAt)
	}
	if attach.Client = s.peer.GetAddrPort(); s.primary != nil {
		s.addConditions(&attach)
	}
	return attach.AppendMessage(output)
}

// outdatedDefinition differs from that of any session's statement.
var outdatedDefinition = routerlink.Definition{Source: "outdated"}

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
	// PL/pgSQL keeps the constants that it has parsed under the previous session's formats.
	hasOtherConstants := c.hasChangedFormats || haveOtherFormats(c.state.settings.Value(), s.state.settings.Value())
	if hasOtherConstants {
		if refusal, err := run(pgwire.AppendMessage(nil, 'Q', "DISCARD PLANS", pgwire.Terminator)); err != nil {
			return err
		} else if refusal != nil {
			return &fault{kind: routing.FaultLost, cause: refusal}
		}
	}
	defer func() { c.hasChangedFormats = false }() // The assignments below precede every call of a function.
	// An invalidation can have made the store analyze any statement again, under the previous session's settings.
	if present, target := c.state.settings, s.state.settings; hasOtherConstants || present != target &&
		present.Value().SelectAnalysisSettings() != target.Value().SelectAnalysisSettings() {
		for _, name := range slices.Collect(maps.Keys(c.state.statements)) {
			c.state.setStatement(name, outdatedDefinition)
		}
	}
	assignSettings := func(target routerlink.Settings) (*replicaError, error) {
		present := c.state.settings.Value()
		if present == target {
			return nil, nil
		}
		refusal, err := run(pgwire.AppendMessage(nil, 'Q', s.pool.formatSettingsQuery(present.Decode(), target.Decode()), pgwire.Terminator))
		if refusal != nil && refusal.getField('C') == pgerrcode.QueryCanceled { // The previous session's statement_timeout can cause it.
			return nil, &fault{kind: routing.FaultLost, cause: refusal}
		}
		return refusal, err
	}
	for {
		messages, names := s.formatStatementRequest()
		if messages == nil {
			refusal, err := assignSettings(s.state.settings.Value())
			if s.primary != nil && err == nil {
				err = s.finishRestoration(refusal)
			}
			if refusal == nil || err != nil {
				return err
			}
			cause := convertError(refusal)
			cause.Message = "terminating connection because its settings cannot be restored on another connection: " + cause.Message
			return cause
		}
		if len(names) > 0 { // After a refusal they get other settings, and are dropped below.
			if _, err := assignSettings(s.state.settings.Value().ReplaceAnalysisSettings(s.state.statements[names[0]].Value().Settings)); err != nil {
				return err
			}
		}
		previousCount := len(c.state.statements)
		refusal, err := run(messages)
		if err != nil {
			return err
		}
		// A statement that is invalid or has other types by now would fail on its own connection too. Drivers prepare a missing one again.
		hasDropped := false
		for _, name := range names {
			if restored, exists := c.state.statements[name]; restored != s.state.statements[name] {
				var replacement routerlink.Definition
				if exists {
					replacement = restored.Value()
				}
				if !replacement.Matches(s.state.statements[name].Value()) && (s.primary == nil || !s.keepOnPrimary(name, replacement)) {
					replacement = routerlink.Definition{}
				}
				s.state.setStatement(name, replacement)
				if hasDropped = true; !exists {
					break // The gateway has skipped the rest.
				}
			}
		}
		if !hasDropped && (refusal != nil || len(c.state.statements) == previousCount) {
			return &fault{kind: routing.FaultLost, cause: errors.New("the replica could not restore the prepared statements")}
		}
	}
}

// formatStatementRequest returns the next request that brings the connection's statements closer to the session's, and
// the names that it prepares, which all have the same Settings. It returns nil once they are equal.
func (s *session) formatStatementRequest() (messages []byte, names []string) {
	present, target := s.connection.state.statements, s.state.statements
	for name, definition := range present {
		if target[name] != definition && len(messages) < maxRequestSize {
			messages = pgwire.AppendMessage(messages, 'C', "S", name, pgwire.Terminator)
		}
	}
	if messages != nil {
		return pgwire.AppendMessage(messages, 'S'), nil
	}
	var lastQueryName string
	var settings routerlink.Settings
	for name, definition := range target {
		if present[name] == definition {
			continue
		}
		if source := definition.Value().Source; source[0] == 'Q' {
			lastQueryName = name
		} else if len(names) == 0 || definition.Value().Settings == settings {
			messages, names, settings = append(messages, source...), append(names, name), definition.Value().Settings
		}
		if len(messages) >= maxRequestSize {
			break
		}
	}
	switch {
	case messages != nil:
		return pgwire.AppendMessage(messages, 'S'), names
	case lastQueryName != "":
		return []byte(target[lastQueryName].Value().Source), []string{lastQueryName}
	}
	return nil, nil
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
		case e.report.Failure != routerlink.FailureNone && !e.report.NeedsPrimary:
			return nil, &fault{kind: routing.FaultBehind, cause: e.lastError}
		case e.report.IsPinned:
			return nil, &fault{kind: routing.FaultLost, cause: errors.New("the replica could not report the restored state")}
		}
		return e.lastError, nil
	}
}
