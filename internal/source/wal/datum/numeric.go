package datum

import "strconv"

const (
	numericFormMask = 0xC000
	numericNegative = 0x4000
	numericShort    = 0x8000
	numericSpecial  = 0xC000
)

// numeric is the sum of digits[i] * 10000^(weight-i), shown with scale decimal places.
type numeric struct {
	// digits are 2-byte numbers in native byte order.
	digits []byte
	weight int
	// sign is 0, numericNegative, or the code of NaN or an infinity.
	sign, scale uint16
}

func parseNumeric(payload []byte) (numeric, error) {
	if len(payload) < 2 || len(payload)%2 != 0 {
		return numeric{}, newFormatError("numeric", payload)
	}
	header := native.Uint16(payload)
	if header&numericShort == 0 {
		if len(payload) < 4 {
			return numeric{}, newFormatError("numeric", payload)
		}
		weight := int(int16(native.Uint16(payload[2:])))
		return numeric{payload[4:], weight, header & numericFormMask, header &^ numericFormMask}, nil
	}
	// The short header has 1 bit of sign, 6 bits of scale and 7 bits of signed weight. numeric_send
	// reads the scale of a special value from the same bits.
	value := numeric{payload[2:], int(int8(header<<1) >> 1), header << 1 & numericNegative, header >> 7 & 0x3f}
	if header&numericFormMask == numericSpecial {
		value.sign = header & 0xF000
	}
	return value, nil
}

func convertNumeric(output, payload []byte) ([]byte, error) {
	value, err := parseNumeric(payload)
	if err != nil {
		return nil, err
	}
	header := uint64(len(value.digits)/2)<<48 | uint64(uint16(value.weight))<<32 | uint64(value.sign)<<16 | uint64(value.scale)
	return appendSwapped(network.AppendUint64(output, header), value.digits, 2), nil
}

func (n numeric) getDigit(index int) uint16 {
	if index < 0 || 2*index >= len(n.digits) {
		return 0
	}
	return native.Uint16(n.digits[2*index:])
}

// appendText appends the decimal form of a finite value.
func (n numeric) appendText(output []byte) []byte {
	if n.sign == numericNegative {
		output = append(output, '-')
	}
	if n.weight < 0 {
		output = append(output, '0')
	} else {
		output = strconv.AppendUint(output, uint64(n.getDigit(0)), 10)
	}
	for index := 1; index <= n.weight; index++ {
		output = appendDigit(output, n.getDigit(index))
	}
	if n.scale == 0 {
		return output
	}
	output = append(output, '.')
	end := len(output) + int(n.scale)
	for index := n.weight + 1; len(output) < end; index++ {
		output = appendDigit(output, n.getDigit(index))
	}
	return output[:end]
}

// appendStoredNumeric appends the text of the numeric with a varlena header at the start of data, as jsonb and jsonpath embed it.
func appendStoredNumeric(output, data []byte) (_ []byte, isValid bool) {
	payload, stored, _ := Storage{Length: variableLength, Alignment: 4}.read(data, 0)
	value, err := parseNumeric(payload)
	if err != nil || stored != formPlain || len(output) > sizeMask {
		return output, false
	}
	return value.appendText(output), true
}

func appendDigit(output []byte, digit uint16) []byte {
	return append(output, '0'+byte(digit/1000), '0'+byte(digit/100%10), '0'+byte(digit/10%10), '0'+byte(digit%10))
}
