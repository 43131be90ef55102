package typemod

import (
	"encoding/binary"
	"strings"

	"slipstream/internal/source/wal/datum"
)

// Loss names values that the receive function of their type changes under any modifier. Converts finds them in their binary format.
type Loss string

// The zero Loss is that of a real modifier.
const (
	// LossOfDimensions is that of an array with a dimension of length 0, as the cast of an empty oidvector is. It is received as '{}'.
	LossOfDimensions Loss = "an array with a dimension of length 0"
	// LossOfUnknownSRID is that of a geography with SRID 0, which is received with SRID 4326.
	LossOfUnknownSRID Loss = "a geography with SRID 0"
	// LossUnknown is that of every value of a type for which UnknownTypeCondition holds. Converts finds none, so only the store can tell.
	LossUnknown Loss = "a value of an unknown type"
)

// UnknownTypeCondition holds if the row t of pg_type is an extension's type with a binary format that the WAL decoder's tests do not cover.
var UnknownTypeCondition = func() string {
	knownNames, _ := datum.ListExtensionTypes()
	return "t.oid >= 16384 AND t.typtype = 'b' AND t.typsend::oid NOT IN (0, 'array_send'::regproc::oid) AND t.typname <> ALL ('{" + strings.Join(knownNames, ",") + "}')"
}()

// hasEmptyDimension takes the number of dimensions, flags, the element type, and each dimension's length and lower bound.
func hasEmptyDimension(data []byte) bool {
	const headerSize, dimensionSize = 12, 8
	if len(data) < headerSize {
		return false
	}
	// An array without elements ends after its dimensions.
	dimensionCount := int(binary.BigEndian.Uint32(data))
	return dimensionCount > 0 && len(data) == headerSize+dimensionSize*dimensionCount
}
