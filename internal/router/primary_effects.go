package router

import (
	"slices"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// noteEffects precedes the write of a client's messages to the primary.
func (s *session) noteEffects(messages []byte) {
	backend, dialect := s.connection.backend, s.getDialect()
	var parsedNames []string
	for message := range pgwire.SplitMessages(messages) {
		switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
		case 'P':
			name := string(fields.ReadName())
			backend.noteStatement(name, string(fields.ReadCString()), dialect)
			parsedNames = append(parsedNames, name)
		case 'Q':
			backend.noteStatement("", string(fields.ReadCString()), dialect)
		case 'B':
			fields.ReadName()
			name := string(fields.ReadName())
			if bound := s.findStatement(name); bound != nil && !s.connection.statements.isRunnable(name, bound) && !slices.Contains(parsedNames, name) {
				backend.noteStatement(name, bound.text, dialect)
			}
			backend.effects.AddBind(backend.unboundAssignments[name], fields.Rest)
		}
	}
	s.noteSequenceUse(backend, messages)
}

// noteStatement must precede each SQL of the client that the backend gets. name is that of its prepared statement, or empty.
func (b *primaryBackend) noteStatement(name, sql string, dialect statement.Dialect) {
	unbound := b.effects.AddStatements(sql, dialect)
	if len(unbound) == 0 {
		delete(b.unboundAssignments, name)
		return
	}
	if b.unboundAssignments == nil {
		b.unboundAssignments = map[string][]statement.Assignment{}
	}
	b.unboundAssignments[name] = unbound
}
