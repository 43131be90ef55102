package statement

import "slices"

// maxWordSize is below the length at which PostgreSQL truncates an identifier.
const maxWordSize = 32

// TokenHash is the case-insensitive hash of a run of ASCII letters, digits and underscores that does not start with a digit.
type TokenHash uint32

// AppendWords appends the words of text, including those in strings and comments. A text that contains
// an identifier in any quoting style has the identifier's first word.
func AppendWords[Text string | []byte](words []TokenHash, text Text) []TokenHash {
	for index := 0; index < len(text); index++ {
		start := index
		hash, size := HashLeadingRun(text[start:])
		index += size
		if index > start && !isDigit(text[start]) {
			words = append(words, hash)
		}
	}
	return words
}

// CompactWords removes the duplicates of a long list.
func CompactWords(words []TokenHash) []TokenHash {
	if len(words) <= 64 {
		return words
	}
	slices.Sort(words)
	return slices.Clone(slices.Compact(words))
}

// ListWords returns the words of a text in the client's encoding.
func (d Dialect) ListWords(text string) []TokenHash {
	text = d.Encoding.maskTrailBytes(text)
	words := AppendWords(nil, text)
	return CompactWords(append(ListPrivilegeTokens(text, words), words...))
}
