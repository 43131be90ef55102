package statement

// Encoding classifies a client encoding by the bytes that start a character whose second byte can be in the ASCII range.
type Encoding uint8

const (
	// encodingASCIISafe has no such character.
	encodingASCIISafe Encoding = iota
	encodingShiftJIS
	// encodingDoubleByte includes GB18030, whose characters of four bytes read like two characters.
	encodingDoubleByte
)

// ParseEncoding returns the class of a value of client_encoding, as the store reports it.
func ParseEncoding(name string) Encoding {
	switch name {
	case "SJIS", "SHIFT_JIS_2004":
		return encodingShiftJIS
	case "BIG5", "GBK", "GB18030", "UHC", "JOHAB":
		return encodingDoubleByte
	default:
		return encodingASCIISafe
	}
}

// maskTrailBytes returns a text of the same length in which only ASCII characters have bytes in the ASCII range.
func (e Encoding) maskTrailBytes(text string) string {
	const firstKatakanaByte, lastKatakanaByte = 0xa1, 0xdf
	if e == encodingASCIISafe {
		return text
	}
	masked := []byte(text)
	for index := 0; index+1 < len(masked); index++ {
		if lead := masked[index]; lead >= 0x80 && (e != encodingShiftJIS || lead < firstKatakanaByte || lead > lastKatakanaByte) {
			index++
			masked[index] |= 0x80
		}
	}
	return string(masked)
}

// lowerIdentifier is LowerASCII for a text in this encoding.
func (e Encoding) lowerIdentifier(text string) string {
	if e == encodingASCIISafe {
		return LowerASCII(text)
	}
	lowered := []byte(LowerASCII(e.maskTrailBytes(text)))
	for index, character := range lowered {
		if character >= 0x80 {
			lowered[index] = text[index]
		}
	}
	return string(lowered)
}
