package datum

// convertCube converts a dimension count with a flag for a point, and one or two corners.
func convertCube(output, payload []byte) ([]byte, error) {
	const isPoint = 1 << 31
	header := peekCount(payload)
	coordinateCount := header &^ isPoint
	if header&isPoint == 0 {
		coordinateCount *= 2
	}
	return appendCounted(output, payload, 4, coordinateCount, "cube")
}

// convertHstore converts a pair count, the end offset of each key and value, and the strings.
func convertHstore(output, payload []byte) ([]byte, error) {
	const countMask, currentVersion, isNull, offsetMask = 1<<28 - 1, 1 << 31, 1 << 30, 1<<30 - 1
	header := peekCount(payload)
	pairCount := header & countMask
	if len(payload) < 4+8*pairCount || pairCount > 0 && header&currentVersion == 0 {
		return nil, newFormatError("hstore", payload)
	}
	output = network.AppendUint32(output, uint32(pairCount))
	text, start := payload[4+8*pairCount:], 0
	for index := range 2 * pairCount {
		entry := int(native.Uint32(payload[4+4*index:]))
		end := entry & offsetMask
		switch {
		case end < start || end > len(text):
			return nil, newFormatError("hstore", payload)
		case entry&isNull != 0:
			output = appendNull(output)
		default:
			output = append(network.AppendUint32(output, uint32(end-start)), text[start:end]...)
		}
		start = end
	}
	return output, nil
}

// formatLtree writes the text of a label count and 8-byte aligned labels.
func formatLtree(output, payload []byte) ([]byte, error) {
	if len(payload) < 4 {
		return nil, newFormatError("ltree", payload)
	}
	offset := 4
	for index := range native.Uint16(payload) {
		if offset+2 > len(payload) {
			return nil, newFormatError("ltree", payload)
		}
		size := 2 + int(native.Uint16(payload[offset:]))
		if offset+size > len(payload) {
			return nil, newFormatError("ltree", payload)
		}
		if index > 0 {
			output = append(output, '.')
		}
		output = append(output, payload[offset+2:offset+size]...)
		offset += alignUp(size, 8)
	}
	return output, nil
}
