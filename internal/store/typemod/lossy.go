package typemod

import "encoding/binary"

// Loss names values that the receive function of their type changes under any modifier. Their binary format shows them.
type Loss string

// The zero Loss is that of a real modifier.
const (
	// LossOfDimensions is that of an array with a dimension of length 0, as the cast of an empty oidvector is. It is received as '{}'.
	LossOfDimensions Loss = "an array with a dimension of length 0"
	// LossOfUnknownSRID is that of a geography with SRID 0, which is received with SRID 4326.
	LossOfUnknownSRID Loss = "a geography with SRID 0"
)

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
