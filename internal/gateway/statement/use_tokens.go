package statement

import "slices"

// These marks tell a call of a function, or a read of a relation, from another use of the same word.

// ToRelation returns the mark of a text in which w stands where a relation's name can.
func (w TokenHash) ToRelation() TokenHash { return w ^ 0x66666666 }

var (
	// A relation's name follows one of clauseWords, and directly follows one of relationPrefixWords, a comma, a parenthesis, a period or a comment.
	clauseWords         = AppendWords(nil, "from table copy")
	relationPrefixWords = AppendWords(nil, "from table copy binary join only")
)

// hashNonASCIIRun is HashLeadingRun for the bytes outside ASCII. Its result depends on the text's encoding.
func hashNonASCIIRun(text string) (hash TokenHash, size int) {
	for hash = fnvOffsetBasis; size < len(text) && text[size] >= 0x80; size++ {
		if size < maxWordSize {
			hash = (hash ^ TokenHash(text[size])) * fnvPrime
		}
	}
	return hash, size
}

// appendUseTokens appends the marks of relations, and those of the runs of bytes outside ASCII.
func appendUseTokens(words []TokenHash, text string) []TokenHash {
	var hasClause, hasComment, isRelationNext bool
	var adjacent TokenHash // the run of ASCII characters that ends at index, or 0
	for index := 0; index < len(text); {
		word, size := HashLeadingRun(text[index:])
		preceding := adjacent
		if adjacent = 0; size > 0 {
			adjacent = word
		}
		switch character := text[index]; {
		case size > 0:
			if hasClause && (isRelationNext || hasComment) {
				words = append(words, word.ToRelation())
			}
			if keywordSize := len("from"); isDigit(character) && size > keywordSize { // PostgreSQL 14 accepts 1from and 1join.
				word, _ = HashLeadingRun(text[index+size-keywordSize:])
			}
			hasClause, isRelationNext = hasClause || slices.Contains(clauseWords, word), slices.Contains(relationPrefixWords, word)
		case character >= 0x80:
			word, size = hashNonASCIIRun(text[index:])
			if words = append(words, word); startsWithParenthesis(text[index+size:]) {
				words = append(words, (word ^ preceding).ToCall())
			}
		case character > ' ' && character != '"':
			isRelationNext = character == ',' || character == '(' || character == '.'
			hasComment = hasComment || hasClause && index > 0 && (text[index-1:index+1] == "--" || text[index-1:index+1] == "/*")
		}
		index += max(size, 1)
	}
	return words
}

// GetCallToken returns a mark of every text that calls the function name, or 0. With isEncoded, the text must have name's encoding.
func GetCallToken(name string) (syntheticToken TokenHash, isEncoded bool) {
	if name != "" && name[len(name)-1] >= 0x80 {
		syntheticTokens := appendUseTokens(nil, name+"(")
		return syntheticTokens[len(syntheticTokens)-1], true
	} else if words := AppendWords(nil, name+"("); len(words) > 0 {
		return words[len(words)-1], false
	}
	return getAnyToken(name)
}

// GetRelationToken is GetCallToken for a text that reads the relation name.
func GetRelationToken(name string) (syntheticToken TokenHash, isEncoded bool) {
	if word, size := HashLeadingRun(name); size > 0 {
		return word.ToRelation(), false
	}
	return getAnyToken(name)
}

// GetFieldToken is GetCallToken for a text that calls the function name as a field of its argument.
func GetFieldToken(name string) (syntheticToken TokenHash, isEncoded bool) {
	if word, size := HashLeadingRun(name); size > 0 {
		return word.ToQuoted(), false
	}
	return getAnyToken(name)
}

// getAnyToken is GetCallToken for a text that contains name.
func getAnyToken(name string) (syntheticToken TokenHash, isEncoded bool) {
	for index := range len(name) {
		if word, size := hashNonASCIIRun(name[index:]); size > 0 {
			return word, true
		}
	}
	return append(AppendWords(nil, name), 0)[0], false
}

// MaskText returns a text in the client's encoding without the ASCII bytes inside its multibyte characters.
func (d Dialect) MaskText(text string) string { return d.Encoding.maskTrailBytes(text) }
