package datum

// convertTSVector converts a lexeme count, one entry per lexeme and their data. An entry has 1 bit
// that announces positions, 11 bits of length and 20 bits of offset.
func convertTSVector(output, payload []byte) ([]byte, error) {
	count := peekCount(payload)
	if len(payload) < 4+4*count {
		return nil, newFormatError("tsvector", payload)
	}
	output = network.AppendUint32(output, uint32(count))
	data := payload[4+4*count:]
	for index := range count {
		entry := int(native.Uint32(payload[4+4*index:]))
		start := entry >> 12
		end := start + entry>>1&0x7ff
		if end > len(data) {
			return nil, newFormatError("tsvector", payload)
		}
		output = append(append(output, data[start:end]...), 0)
		if entry&1 == 0 {
			output = append(output, 0, 0)
			continue
		}
		positions := data[min(alignUp(end, 2), len(data)):]
		if len(positions) < 2 || len(positions) < 2+2*int(native.Uint16(positions)) {
			return nil, newFormatError("tsvector", payload)
		}
		output = appendSwapped(output, positions[:2+2*int(native.Uint16(positions))], 2)
	}
	return output, nil
}

// convertTSQuery converts an item count, the operands and operators, and the operands' text.
func convertTSQuery(output, payload []byte) ([]byte, error) {
	const itemSize, kindOperand, kindOperator, operatorPhrase = 12, 1, 2, 4
	count := peekCount(payload)
	if len(payload) < 4+itemSize*count {
		return nil, newFormatError("tsquery", payload)
	}
	output = network.AppendUint32(output, uint32(count))
	text := payload[4+itemSize*count:]
	for index := range count {
		item := payload[4+itemSize*index:]
		switch start := int(native.Uint32(item[8:]) >> 12); {
		case item[0] == kindOperand && start <= len(text):
			// The kind, the weight and the prefix flag precede the terminated text.
			output = append(append(append(output, item[:3]...), TrimName(text[start:])...), 0)
		case item[0] == kindOperator && item[1] == operatorPhrase:
			output = appendSwapped(append(output, item[:2]...), item[2:4], 2)
		case item[0] == kindOperator:
			output = append(output, item[:2]...)
		default:
			return nil, newFormatError("tsquery", payload)
		}
	}
	return output, nil
}
