package verify

import "bytes"

// isISN reports whether the type is one of the extension isn, or a domain over one.
func (types containerTypes) isISN(oid uint32) bool {
	for types[oid].kind == kindDomain {
		oid = types[oid].parts[0]
	}
	return types[oid].kind == kindISN
}

// normalizeISN returns the first 12 digits of a number's long form, and its mark for a corrected check digit.
// A server prints hyphens, and the short form for an isbn or ismn. The WAL decoder writes the 13 digits.
func normalizeISN(text []byte) []byte {
	digits, isCorrected := bytes.CutSuffix(bytes.ReplaceAll(text, []byte("-"), nil), []byte("!"))
	const shortLength = 10
	if len(digits) == shortLength && digits[0] == 'M' {
		digits = append([]byte("9790"), digits[1:]...)
	} else if len(digits) == shortLength {
		digits = append([]byte("978"), digits...)
	}
	if digits = digits[:max(len(digits)-1, 0)]; isCorrected {
		digits = append(digits, '!')
	}
	return digits
}
