package router

import (
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/router/routing"
)

// keepOneSnapshot returns the client's messages to the primary. In a span that is there only because no replica is fresh enough,
// a READ ONLY transaction that states no isolation level gets REPEATABLE READ, which it would have on a replica.
func (s *session) keepOneSnapshot(messages []byte) []byte {
	if s.routing.GetPrimaryCause() != routing.CauseFallback {
		return messages
	}
	var output []byte
	for message := range pgwire.SplitMessages(messages) {
		switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
		case 'Q':
			output = pgwire.AppendMessage(output, 'Q', s.addIsolationLevel(string(fields.ReadCString())), pgwire.Terminator, string(fields.Rest))
		case 'P':
			name, sql := string(fields.ReadCString()), string(fields.ReadCString())
			output = pgwire.AppendMessage(output, 'P', name, pgwire.Terminator, s.addIsolationLevel(sql), pgwire.Terminator, string(fields.Rest))
		default:
			output = append(output, message...)
		}
	}
	return output
}

// addIsolationLevel changes only the first statement of sql, because a later one cannot raise the level of an implicit transaction that has read.
func (s *session) addIsolationLevel(sql string) string {
	scanner := statement.NewScanner(sql, s.getDialect())
	first := scanner.Next()
	if first.Kind != statement.Begin || !first.IsReadOnly || first.HasIsolationLevel {
		return sql
	}
	end := first.Offset + len(first.Text)
	return sql[:end] + "\nISOLATION LEVEL REPEATABLE READ" + sql[end:]
}
