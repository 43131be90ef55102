package routerlink

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
)

// Signature identifies the types of a prepared statement's parameters and results, on any replica. Drivers cache them, and PostgreSQL
// keeps them fixed. So a router must not replace the statement by one that has the same text but, after a schema change, other types.
type Signature struct {
	parameters, results uint64
	// HasUserTypes is set if one of the types is not built in.
	HasUserTypes bool
}

// GetHash returns Definition.Signature.
func (s Signature) GetHash() uint64 { return s.parameters ^ s.results }

// AddResponse takes the responses to a Describe. body may be a prefix.
func (s *Signature) AddResponse(responseType byte, body []byte) {
	const originSize, typeLengthSize, modifierSize, formatSize = 6, 2, 4, 2
	fields, portable := pgwire.FieldReader{Rest: body}, []byte{responseType}
	appendType := func() { // The OIDs of other types than the built-in ones are each replica's own.
		typeOID := min(uint32(fields.ReadInt32()), change.FirstUserOID)
		portable, s.HasUserTypes = binary.BigEndian.AppendUint32(portable, typeOID), s.HasUserTypes || typeOID == change.FirstUserOID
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
