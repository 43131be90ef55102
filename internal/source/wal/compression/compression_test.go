package compression

import (
	"bytes"
	"testing"
)

func TestPGLZ(t *testing.T) {
	t.Parallel()
	// Two literals, then a match at distance 2 with the extended length 18 + 5, then a literal.
	input := []byte{0b0100, 'a', 'b', 0x0f, 2, 5, 'c'}
	expected := append(bytes.Repeat([]byte("ab"), 13)[:25], 'c')
	actual := make([]byte, len(expected))
	if err := Decompress(PGLZ, actual, input); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("Decompress returned %q and %v, expected %q", actual, err, expected)
	}
	for name, invalid := range map[string][]byte{
		"truncated":             input[:5],
		"too short":             input[:6],
		"too long":              append(input, 'd'),
		"distance before start": {0b0100, 'a', 'b', 0x0f, 3, 5, 'c'},
		"distance zero":         {0b0100, 'a', 'b', 0x0f, 0, 5, 'c'},
	} {
		if Decompress(PGLZ, actual, invalid) == nil {
			t.Errorf("Decompress accepted the input that is %s", name)
		}
	}
}

// A successful call must overwrite all of the output, whatever the buffer held.
func FuzzDecompress(f *testing.F) {
	f.Add(uint8(PGLZ), uint16(26), []byte{0b0100, 'a', 'b', 0x0f, 2, 5, 'c'})
	f.Add(uint8(LZ4), uint16(3), []byte{0x30, 'a', 'b', 'c'})
	f.Add(uint8(ZSTD), uint16(1), []byte{0x28, 0xb5, 0x2f, 0xfd, 0x20, 1, 9, 0, 0, 'a'})
	f.Fuzz(func(t *testing.T, method uint8, size uint16, input []byte) {
		first, second := make([]byte, size), bytes.Repeat([]byte{0xff}, int(size))
		if Decompress(Method(method), first, input) == nil && (Decompress(Method(method), second, input) != nil || !bytes.Equal(first, second)) {
			t.Fatal("the result depends on the earlier contents of the output")
		}
	})
}
