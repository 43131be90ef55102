package datum

// convertDenseVector converts pgvector's vector or halfvec: a dimension count and a reserved field of 2 bytes each, and the elements.
func convertDenseVector(elementSize int) conversion {
	return func(output, payload []byte) ([]byte, error) {
		if len(payload) < 4 || len(payload) != 4+elementSize*int(native.Uint16(payload)) {
			return nil, newFormatError("vector", payload)
		}
		return appendSwapped(appendSwapped(output, payload[:4], 2), payload[4:], elementSize), nil
	}
}

// convertSparseVector converts a dimension count, an element count, a reserved field, the indexes and the elements. Each has 4 bytes.
func convertSparseVector(output, payload []byte) ([]byte, error) {
	if len(payload) < 12 || len(payload) != 12+8*peekCount(payload[4:]) {
		return nil, newFormatError("sparsevec", payload)
	}
	return appendSwapped(output, payload, 4), nil
}
