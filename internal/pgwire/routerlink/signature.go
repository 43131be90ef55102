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
	// userParameters and userResults cover the OIDs of the types that are not built in, and the other two the rest.
	parameters, results, userParameters, userResults uint64
	// HasUserTypes is set if one of the types is not built in.
	HasUserTypes bool
}

// userTypeBits are the bits of a hash that cover the OIDs of the types that are not built in. They are zero if those are unknown.
const userTypeBits = 1<<32 - 1

// GetHash returns Definition.Signature. Without hasPrimaryTypeOIDs, all types that are not built in count as one.
func (s Signature) GetHash(hasPrimaryTypeOIDs bool) uint64 {
	hash := (s.parameters ^ s.results) &^ userTypeBits
	if hasPrimaryTypeOIDs && s.HasUserTypes {
		hash |= (s.userParameters^s.userResults)&userTypeBits | 1
	}
	return hash
}

// MatchSignatures reports whether two results of GetHash can stand for the same types.
func MatchSignatures(a, b uint64) bool {
	return a == b || a&^userTypeBits == b&^userTypeBits && min(a&userTypeBits, b&userTypeBits) == 0
}

// AddResponse takes the responses to a Describe. body may be a prefix.
func (s *Signature) AddResponse(responseType byte, body []byte) {
	const originSize, typeLengthSize, modifierSize, formatSize = 6, 2, 4, 2
	fields, portable, userOIDs := pgwire.FieldReader{Rest: body}, []byte{responseType}, []byte{responseType}
	appendType := func() {
		typeOID := uint32(fields.ReadInt32())
		if portable = binary.BigEndian.AppendUint32(portable, min(typeOID, change.FirstUserOID)); typeOID >= change.FirstUserOID {
			userOIDs, s.HasUserTypes = binary.BigEndian.AppendUint32(userOIDs, typeOID), true
		}
	}
	switch responseType {
	case 't':
		for range fields.ReadUint16() {
			appendType()
		}
		s.parameters, s.userParameters = xxh3.Hash(portable), xxh3.Hash(userOIDs)
	case 'T':
		for range fields.ReadUint16() {
			portable = append(portable, fields.ReadCString()...)
			fields.ReadBytes(originSize)
			appendType()
			fields.ReadBytes(typeLengthSize)
			portable = append(portable, fields.ReadBytes(modifierSize)...)
			fields.ReadBytes(formatSize)
		}
		s.results, s.userResults = xxh3.Hash(portable), xxh3.Hash(userOIDs)
	}
}
