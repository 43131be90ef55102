package statement

import "slices"

// maxWordSize is below the length at which PostgreSQL truncates an identifier.
const maxWordSize = 32

// TokenHash is the case-insensitive hash of a run of ASCII letters, digits and underscores that does not start with a digit.
type TokenHash uint32

// ToCall returns the further word of a text in which an opening parenthesis follows w.
func (w TokenHash) ToCall() TokenHash { return ^w }

// AppendWords appends the words of text, including those in strings and comments. A text that contains
// an identifier in any quoting style has the identifier's first word.
func AppendWords[Text string | []byte](words []TokenHash, text Text) []TokenHash {
	for index := 0; index < len(text); index++ {
		start := index
		hash, size := HashLeadingRun(text[start:])
		index += size
		if index > start && !isDigit(text[start]) {
			if words = append(words, hash); startsWithParenthesis(text[index:]) {
				words = append(words, hash.ToCall())
			}
		}
	}
	return words
}

// maxSkippedCommentSize keeps AppendWords linear in the size of a comment that has further comment markers.
const maxSkippedCommentSize = 512

// startsWithParenthesis skips white space, comments and the closing quote of an identifier. After a nested or long comment it assumes a parenthesis.
func startsWithParenthesis[Text string | []byte](text Text) bool {
	var isInLineComment, isInBlockComment bool
	for index := 0; index < len(text); index++ {
		character, next := text[index], byte(0)
		if index+1 < len(text) {
			next = text[index+1]
		}
		switch startsBlock := character == '/' && next == '*'; {
		case (isInLineComment || isInBlockComment) && index > maxSkippedCommentSize, isInBlockComment && startsBlock:
			return true
		case isInLineComment:
			isInLineComment = character != '\n' && character != '\r'
		case startsBlock, isInBlockComment && character == '*' && next == '/':
			isInBlockComment, index = startsBlock, index+1
		case isInBlockComment:
		case character == '-' && next == '-':
			isInLineComment = true
		case character > ' ' && character != '"':
			return character == '('
		}
	}
	return false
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
