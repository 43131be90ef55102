package rawarray

import "encoding/binary"

// A numeric is the sum of digits[i] * 10000^(weight-i), without a leading or trailing zero digit, and shows scale decimal places.
// This package writes only the short form, whose header has 2 bits of format, 1 of sign, 6 of scale and 7 of weight.
const (
	numericBase, decimalsPerDigit = 10000, 4
	shortFormat, shortNegative    = 0x8000, 0x2000
	maxShortScale, maxShortWeight = 63, 63
	sentNegative, sentHeaderSize  = 0x4000, 8
)

func appendNumericHeader(output []byte, isNegative bool, scale, weight int) (_ []byte, isValid bool) {
	header := uint16(shortFormat | scale<<7 | weight&0x7f)
	if isNegative {
		header |= shortNegative
	}
	return binary.LittleEndian.AppendUint16(output, header), scale <= maxShortScale && -maxShortWeight-1 <= weight && weight <= maxShortWeight
}

// appendSentNumeric takes the result of numeric_send for a finite value.
func appendSentNumeric(output, sent []byte) (_ []byte, isValid bool) {
	if len(sent) < sentHeaderSize || len(sent) != sentHeaderSize+2*int(binary.BigEndian.Uint16(sent)) {
		return output, false
	}
	weight, sign, scale := int(int16(binary.BigEndian.Uint16(sent[2:]))), binary.BigEndian.Uint16(sent[4:]), int(binary.BigEndian.Uint16(sent[6:]))
	output, isValid = appendNumericHeader(output, sign == sentNegative, scale, weight)
	digits := sent[sentHeaderSize:]
	if len(digits) == 0 {
		return output, isValid && sign == 0 && weight == 0
	}
	for offset := 0; offset < len(digits); offset += 2 {
		output, isValid = append(output, digits[offset+1], digits[offset]), isValid && binary.BigEndian.Uint16(digits[offset:]) < numericBase
	}
	// The server would cut the decimals that scale hides.
	lastDigit, hiddenCount := binary.BigEndian.Uint16(digits[len(digits)-2:]), (len(digits)/2-1-weight)*decimalsPerDigit-scale
	divisor := [...]uint16{1, 10, 100, 1000, numericBase}[min(max(hiddenCount, 0), decimalsPerDigit)]
	return output, isValid && sign&^sentNegative == 0 && binary.BigEndian.Uint16(digits) != 0 && lastDigit != 0 && lastDigit%divisor == 0
}

// appendDecimalNumeric takes the decimal digits before and after the point.
func appendDecimalNumeric(output []byte, isNegative bool, integer, fraction []byte) (_ []byte, isValid bool) {
	start, weight := len(output), (len(integer)-1)/decimalsPerDigit
	output = append(output, 0, 0)
	end, digit, decimalCount := len(output), uint16(0), -len(integer)&(decimalsPerDigit-1)
	for _, decimals := range [...][]byte{integer, fraction, []byte("000")[:-len(fraction)&(decimalsPerDigit-1)]} {
		for _, decimal := range decimals {
			if digit, decimalCount = digit*10+uint16(decimal-'0'), decimalCount+1; decimalCount < decimalsPerDigit {
				continue
			}
			if digit == 0 && len(output) == start+2 {
				weight--
			} else if output = binary.LittleEndian.AppendUint16(output, digit); digit != 0 {
				end = len(output)
			}
			digit, decimalCount = 0, 0
		}
	}
	if isZero := end == start+2; isZero {
		isNegative, weight = false, 0
	}
	_, isValid = appendNumericHeader(output[:start], isNegative, len(fraction), weight)
	return output[:end], isValid
}
