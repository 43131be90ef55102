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
// A server prints hyphens, and the short form for some types. The WAL decoder writes the 13 digits.
func normalizeISN(text []byte) []byte {
	digits, isCorrected := bytes.CutSuffix(bytes.ReplaceAll(text, []byte("-"), nil), []byte("!"))
	var prefix, suffix string
	switch {
	case len(digits) == 8: // ISSN
		prefix, suffix = "977", "00"
	case len(digits) == 10 && digits[0] == 'M':
		prefix, digits = "9790", digits[1:]
	case len(digits) == 10: // ISBN
		prefix = "978"
	case len(digits) == 12: // UPC
		prefix = "0"
	}
	if isCorrected {
		suffix += "!"
	}
	return append(append([]byte(prefix), digits[:max(len(digits)-1, 0)]...), suffix...)
}
