// Package postgis recognizes the points and solids that PostGIS cannot transfer. It sends POINT EMPTY as a point whose coordinates
// are NaN, and receives every point whose first two coordinates are NaN as POINT EMPTY. Only their stored forms differ.
package postgis

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
)

// AmbiguousPointPattern matches the text of a value for whose binary format HasAmbiguousPoint holds.
const AmbiguousPointPattern = "01010000[0-9A-F]0([0-9A-F]{8})?([0-9A-F]{12}F[0-9A-F][7F]F){2}"

const (
	// sentPointHeader is the byte order and the type of a point in extended well-known binary, without the byte of flags.
	sentPointHeader = "\x01\x01\x00\x00"
	sentHasSRID     = 0x20
	// maxSentPointBytes is the size of a point with an SRID and four coordinates.
	maxSentPointBytes = 41

	// A stored point begins with its type and its count of coordinate tuples.
	storedPointHeader = "\x01\x00\x00\x00\x01\x00\x00\x00"
)

// HasAmbiguousPoint reports whether sent, which has values in the binary format, can contain a point that is empty or has NaN coordinates.
func HasAmbiguousPoint(sent []byte) bool {
	for _, after := range findOccurrences(sent, sentPointHeader) {
		coordinateOffset := 1
		if len(after) > 0 && after[0]&sentHasSRID != 0 {
			coordinateOffset += 4
		}
		if StartsWithTwoNaNs(after[min(coordinateOffset, len(after)):]) {
			return true
		}
	}
	return false
}

// IsSinglePoint reports whether sent is the binary format of one point, and not of a collection or a container type.
func IsSinglePoint(sent []byte) bool {
	return len(sent) <= maxSentPointBytes && bytes.HasPrefix(sent, []byte(sentPointHeader))
}

// HasStoredNaNPoint reports whether the heap tuples in stored contain an uncompressed point with NaN coordinates.
// With includesNested, it need not be a value of its own, and other columns are likelier to resemble one.
func HasStoredNaNPoint(stored []byte, includesNested bool) bool {
	for before, after := range findOccurrences(stored, storedPointHeader) {
		if StartsWithTwoNaNs(after) && (includesNested || endsWithValueHeader(before, 2) || endsWithValueHeader(before, 3) || endsWithValueHeader(before, 4)) {
			return true
		}
	}
	return false
}

// endsWithValueHeader reports whether data ends with the header of a stored point that has coordinateCount coordinates:
// its length in one or four bytes, and its SRID and flags in four.
func endsWithValueHeader(data []byte, coordinateCount byte) bool {
	data, size := data[:max(0, len(data)-4)], 12+8*coordinateCount
	return bytes.HasSuffix(data, []byte{(size+1)<<1 | 1}) || bytes.HasSuffix(data, []byte{(size + 4) << 2, 0, 0, 0})
}

// findOccurrences yields the parts of data before and after each occurrence of pattern, including overlapping ones.
func findOccurrences(data []byte, pattern string) iter.Seq2[[]byte, []byte] {
	return func(yield func(before, after []byte) bool) {
		for start := 0; ; start++ {
			index := bytes.Index(data[start:], []byte(pattern))
			if start += index; index < 0 || !yield(data[:start], data[start+len(pattern):]) {
				return
			}
		}
	}
}

// StartsWithTwoNaNs reports whether data begins with the coordinates of a point that PostGIS receives as POINT EMPTY.
func StartsWithTwoNaNs(data []byte) bool {
	return len(data) >= 16 && math.IsNaN(math.Float64frombits(binary.LittleEndian.Uint64(data))) &&
		math.IsNaN(math.Float64frombits(binary.LittleEndian.Uint64(data[8:])))
}
