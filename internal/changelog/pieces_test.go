package changelog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPiecesAreAlsoOneZstdStream(t *testing.T) {
	value := make([]byte, 3*pieceBytes+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value[:pieceBytes+100])
	payload, expected := slices.Concat(compressPieces([]byte("prefix"), value)...), slices.Concat([]byte("prefix"), value)
	if actual, err := decompressPayload(payload, len(expected)); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("in parallel: %d of %d bytes, error %v", len(actual), len(expected), err)
	}
	if actual, err := appendDecompressed(make([]byte, 0, len(expected)+16), payload); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("in sequence: %d of %d bytes, error %v", len(actual), len(expected), err)
	}
}

func FuzzDecompressPayload(f *testing.F) {
	f.Add(slices.Concat(compressPieces([]byte("first"), []byte("second"))...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		const rawSize = 11
		if raw, err := decompressPayload(payload, rawSize); err == nil && len(raw) > rawSize+16 {
			t.Fatalf("decoded %d bytes; expected about %d", len(raw), rawSize)
		}
		if raw, err := decompressPayload(slices.Concat(compressPieces(payload)...), len(payload)); err != nil || !bytes.Equal(raw, payload) {
			t.Fatalf("round trip = %x, %v", raw, err)
		}
	})
}
