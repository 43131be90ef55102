package datum

import (
	"bytes"
	"slices"
	"testing"
)

// FuzzFindGeometries appends POINT EMPTY, with a one-byte header, to arbitrary bytes.
func FuzzFindGeometries(f *testing.F) {
	const storedPoint = "\x1b\x00\x00\x00\x40\x01\x00\x00\x00\x00\x00\x00\x00"
	const emptyCoordinate = "\x00\x00\x00\x00\x00\x00\xf8\x7f"
	expected := []byte("\x01\x01\x00\x00\x00" + emptyCoordinate + emptyCoordinate)
	f.Add([]byte{})
	f.Add([]byte("\x2b\x00\x00\x00\x40\x07\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, prefix []byte) {
		found := slices.Collect(FindGeometries(append(slices.Clip(prefix), storedPoint...)))
		if !slices.ContainsFunc(found, func(sent []byte) bool { return bytes.Equal(sent, expected) }) {
			t.Errorf("FindGeometries yields %x, expected %x among them", found, expected)
		}
	})
}
