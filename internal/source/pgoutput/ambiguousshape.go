package pgoutput

import (
	"bytes"
	"encoding/binary"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/postgis"
	"slipstream/internal/source/wal/datum"
)

// storedShapes has the ambiguous PostGIS values that one WAL record stores uncompressed, and that their binary format gives exactly.
// Each proves one sent value. So if a row of the record uses another row's, that other row lacks its proof.
type storedShapes struct {
	lsn change.Position
	// unused are in the binary format, each with its length.
	unused [][]byte
}

func isAmbiguousShape(sent []byte) bool {
	return postgis.HasAmbiguousPoint(sent) || postgis.HasPossibleSolid(sent)
}

// consumeShapes reports whether the heap tuples in stored, which the record at lsn has, prove every ambiguous PostGIS value at any depth of values.
func (s *storedShapes) consumeShapes(lsn change.Position, stored []byte, values []change.Value) bool {
	if len(values) > 0 && s.lsn != lsn {
		*s = storedShapes{lsn: lsn}
		for sent := range datum.FindGeometries(stored) {
			if isAmbiguousShape(sent) {
				s.unused = append(s.unused, append(binary.BigEndian.AppendUint32(nil, uint32(len(sent))), sent...))
			}
		}
	}
	for _, value := range values {
		unproven := slices.Clone(value)
		s.unused = slices.DeleteFunc(s.unused, func(shape []byte) bool {
			start := bytes.Index(unproven, shape)
			if start >= 0 {
				clear(unproven[start:][:len(shape)])
			}
			return start >= 0
		})
		if isAmbiguousShape(unproven) {
			return false
		}
	}
	return true
}
