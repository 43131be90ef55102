package router

import (
	"iter"
	"regexp"
	"slices"
	"unique"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// restoreOnPrimary gives the session's own backend its settings and statements. The backend has answered a request afterwards,
// so that no write is sent on a connection that has ended in the pool.
func (s *session) restoreOnPrimary(c *connection) error {
	var err error
	if c.hasUnnamedStatement = false; c.wasIdle {
		_, err = s.runOneOnBackend(c, pgwire.AppendMessage(nil, 'S'))
	} else if s.pool.hasLoginTriggers {
		err = s.adoptLoginSettings(c)
	}
	// After an export that has failed, the backend's state is newer than the session's.
	if err != nil || s.routing.IsPinnedToPrimary() {
		return err
	}
	if err := s.restoreStatementsOnPrimary(c); err != nil {
		return err
	}
	err = s.assignOnPrimary(c, s.state.settings.Value())
	if cause := convertError(err); cause != nil {
		cause.Message = "terminating connection because its settings cannot be restored on the primary: " + cause.Message
		return cause
	}
	return err
}

func (s *session) assignOnPrimary(c *connection, target routerlink.Settings) error {
	if present := c.state.settings.Value(); present != target {
		if sql := s.pool.formatSettingsQuery(present.Decode(), target.Decode()); sql != "" {
			s.server.metrics.restorations.Inc()
			if _, err := s.queryPrimary(c, sql); err != nil {
				return err
			}
		}
		c.state.setSettings(unique.Make(target))
	}
	return nil
}

// findStatement returns a statement of the session, or the zero handle.
func (s *session) findStatement(name string) unique.Handle[routerlink.Definition] {
	if definition, exists := s.primary.statements.statements[name]; exists {
		return definition
	}
	return s.state.statements[name]
}

// restoreStatementsOnPrimary prepares each statement under the settings that it had, and drops one that has become invalid
// or has other types.
func (s *session) restoreStatementsOnPrimary(c *connection) error {
	var closings []byte
	for name, definition := range c.state.statements {
		if s.findStatement(name) != definition {
			closings = pgwire.AppendMessage(closings, 'C', "S", name, pgwire.Terminator)
			c.state.setStatement(name, routerlink.Definition{})
		}
		if len(closings) >= maxRequestSize {
			if _, err := s.runOneOnBackend(c, pgwire.AppendMessage(closings, 'S')); err != nil {
				return err
			}
			closings = closings[:0]
		}
	}
	if len(closings) > 0 {
		if _, err := s.runOneOnBackend(c, pgwire.AppendMessage(closings, 'S')); err != nil {
			return err
		}
	}
	replicaStatements := &s.primary.replicaStatements
	for name, definition := range replicaStatements.statements {
		if s.findStatement(name) != definition {
			replicaStatements.setStatement(name, routerlink.Definition{})
		}
	}
	missingNames := map[routerlink.Settings][]string{}
	for _, state := range []*sessionState{&s.state, &s.primary.statements} {
		for name, definition := range state.statements {
			if settings := definition.Value().Settings; !c.state.hasStatement(name) && !replicaStatements.hasStatement(name) &&
				(state != &s.state || !s.primary.statements.hasStatement(name)) {
				missingNames[settings] = append(missingNames[settings], name)
			}
		}
	}
	for settings, names := range missingNames {
		err := s.assignOnPrimary(c, s.state.settings.Value().ReplaceAnalysisSettings(settings))
		for err == nil && len(names) > 0 {
			names, err = s.prepareOnPrimary(c, names)
		}
		if isPrimaryLoss(err) {
			return err
		}
		for _, name := range names {
			s.setPrimaryStatement(c, name, routerlink.Definition{})
		}
	}
	return nil
}

// prepareOnPrimary prepares a prefix of names in one round trip, and returns the rest.
func (s *session) prepareOnPrimary(c *connection, names []string) (rest []string, err error) {
	s.server.metrics.restorations.Inc()
	var messages []byte
	count := 0
	for ; count < len(names); count++ {
		source := s.findStatement(names[count]).Value().Source
		if count > 0 && len(messages)+len(source) > maxRequestSize {
			break
		}
		if messages = append(messages, source...); source[0] == 'P' {
			messages = pgwire.AppendMessage(pgwire.AppendMessage(messages, 'D', "S", names[count], pgwire.Terminator), 'S')
		}
	}
	results, err := s.runOnBackend(c, messages, count)
	if err != nil {
		return nil, err
	}
	s.addStatementEffects(c, slices.Values(names[:count]))
	for index, result := range results {
		name := names[index]
		definition := s.findStatement(name).Value()
		if result.err == nil && (definition.Signature == 0 || routerlink.MatchSignatures(definition.Signature, result.signature.GetHash(true))) {
			c.state.setStatement(name, definition)
			continue
		}
		if result.err != nil && !s.primary.statements.hasStatement(name) && positionCallPattern.MatchString(getSourceText(definition.Source)) {
			s.primary.replicaStatements.setStatement(name, definition)
			continue
		}
		s.setPrimaryStatement(c, name, routerlink.Definition{})
		if _, err := s.runOneOnBackend(c, pgwire.AppendMessage(pgwire.AppendMessage(nil, 'C', "S", name, pgwire.Terminator), 'S')); err != nil {
			return nil, err
		}
	}
	return names[count:], nil
}

var positionCallPattern = regexp.MustCompile(`(?i)slipstream"?\s*\.\s*"?position`)

// removeReplicaStatements drops the statements that messages to the primary close or deallocate, and that no export can miss there.
func (s *session) removeReplicaStatements(messages []byte) {
	replicaStatements := &s.primary.replicaStatements
	if len(replicaStatements.statements) == 0 {
		return
	}
	found := s.classifyRequests(messages)
	for message := range pgwire.SplitMessages(messages) {
		if fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] == 'C' && fields.ReadUint8() == 'S' {
			found.StatementNames = append(found.StatementNames, string(fields.ReadName()))
		}
	}
	for name, definition := range replicaStatements.statements {
		if (found.ResetsSession || slices.Contains(found.StatementNames, name)) && s.state.statements[name] == definition {
			replicaStatements.setStatement(name, routerlink.Definition{})
			s.state.setStatement(name, routerlink.Definition{})
		}
	}
}

// addStatementEffects covers the session's statements that the client can run on c without sending their text.
func (s *session) addStatementEffects(c *connection, names iter.Seq[string]) {
	for name := range names {
		if definition := s.findStatement(name); definition != (unique.Handle[routerlink.Definition]{}) {
			c.backend.noteStatement(name, getSourceText(definition.Value().Source), s.getDialect())
		}
	}
	c.backend.effects.PreparedNames = nil
}
