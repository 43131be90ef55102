package gateway

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// signature identifies the types of a prepared statement's parameters and results, on any replica. Drivers cache them, and PostgreSQL
// keeps them fixed. So a router must not replace the statement by one that has the same text but, after a schema change, other types.
type signature struct{ parameters, results uint64 }

func (s signature) getHash() uint64 { return s.parameters ^ s.results }

// addResponse takes the responses to a Describe. body may be a prefix.
func (s *signature) addResponse(responseType byte, body []byte) {
	const originSize, typeLengthSize, modifierSize, formatSize = 6, 2, 4, 2
	fields, portable := pgwire.FieldReader{Rest: body}, []byte{responseType}
	appendType := func() { // The OIDs of other types than the built-in ones are each replica's own.
		portable = binary.BigEndian.AppendUint32(portable, min(uint32(fields.ReadInt32()), change.FirstUserOID))
	}
	switch responseType {
	case 't':
		for range fields.ReadUint16() {
			appendType()
		}
		s.parameters = xxh3.Hash(portable)
	case 'T':
		for range fields.ReadUint16() {
			portable = append(portable, fields.ReadCString()...)
			fields.ReadBytes(originSize)
			appendType()
			fields.ReadBytes(typeLengthSize)
			portable = append(portable, fields.ReadBytes(modifierSize)...)
			fields.ReadBytes(formatSize)
		}
		s.results = xxh3.Hash(portable)
	}
}

// handleRoutedParse also describes a named query. The result of another command depends on the session, and a write would keep its lock.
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
