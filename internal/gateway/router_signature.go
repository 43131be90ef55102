package gateway

import (
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// handleRoutedParse also describes a named query. The result of another command depends on the session, and a write would keep its lock.
// Only routers of release 4bb018a, which run beside newer replicas during an upgrade, use that signature.
func (s *session) handleRoutedParse(message []byte) {
	fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
	name := string(fields.ReadName())
	previous := s.statements.entries[name]
	s.handleMessage(message)
	prepared := s.statements.entries[name]
	if name == "" || s.hasError || prepared == nil || prepared == previous {
		return
	}
	s.recordAnalysisSettings(prepared)
	if prepared.Kind == statement.Query && prepared.Command == statement.CommandOther && !containsAnyWord(prepared.Words, writeWords) {
		s.backend.queue('D', responseDiscard, "S", name, pgwire.Terminator).describes = prepared
	}
}
