package datum

import "iter"

// FindGeometries yields the binary format of each part of stored that is an uncompressed geometry or geography which that format gives exactly.
func FindGeometries(stored []byte) iter.Seq[[]byte] {
	// The header of a value and its shape's type and count take minPayloadSize, and all later fields a multiple of 8 bytes.
	const minPayloadSize = 12
	return func(yield func([]byte) bool) {
		for offset := range stored {
			payload, storedForm, _ := Storage{Length: variableLength, Alignment: 1}.read(stored, offset)
			if storedForm != formPlain || len(payload) < minPayloadSize || (len(payload)-minPayloadSize)%8 != 0 {
				continue
			}
			if sent, err := convertGeometry(nil, payload); err == nil && !yield(sent) {
				return
			}
		}
	}
}
