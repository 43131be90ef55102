package statement

import "slices"

// maxWordSize is below the length at which PostgreSQL truncates an identifier.
const maxWordSize = 32

// Word is the case-insensitive hash of a run of ASCII letters, digits and underscores that does not start with a digit.
type Word uint32

// AppendWords appends the words of text, including those in strings and comments. A text that contains
// an identifier in any quoting style has the identifier's first word.
func AppendWords[Text string | []byte](words []Word, text Text) []Word {
	const fnvOffsetBasis, fnvPrime = 2166136261, 16777619
	for index := 0; index < len(text); index++ {
		start, hash := index, Word(fnvOffsetBasis)
		for ; index < len(text) && text[index] < 0x80 && (isLetter(text[index]) || isDigit(text[index])); index++ {
			if index-start < maxWordSize {
				hash = (hash ^ Word(lowerByte(text[index]))) * fnvPrime
			}
		}
		if index > start && !isDigit(text[start]) {
			words = append(words, hash)
		}
	}
	return words
}

// CompactWords removes the duplicates of a long list.
func CompactWords(words []Word) []Word {
	if len(words) <= 64 {
		return words
	}
	slices.Sort(words)
	return slices.Clone(slices.Compact(words))
}
