package statement

import (
	"regexp"
	"strings"
)

// NonASCIIToken is the mark of a text with a character outside ASCII.
const NonASCIIToken TokenHash = 1

// markedSymbols are the operator characters that no keyword stands for, as LIKE does for ~~ and IN for =.
const markedSymbols = "+-*/%^&|#@?`"

// GetSymbolToken returns a mark of every text that contains name, if name has one of markedSymbols.
func GetSymbolToken(name string) (syntheticToken TokenHash, ok bool) {
	if index := strings.IndexAny(name, markedSymbols); index >= 0 {
		return TokenHash(name[index]), true
	}
	return 0, false
}

// ToQuoted returns the mark of a text in which w follows a double quote or a period, where even a reserved word is an identifier.
func (w TokenHash) ToQuoted() TokenHash { return w ^ 0x55555555 }

// ToType returns the mark of a text in which w stands where a type's name can.
func (w TokenHash) ToType() TokenHash { return w ^ 0x33333333 }

// ToComputedType is ToType without the casts of a plain string constant or of a client's parameter, whose words are known.
func (w TokenHash) ToComputedType() TokenHash { return w ^ 0x66666666 }

// ToConstant returns the mark of a text in which w may be part of a string constant.
func (w TokenHash) ToConstant() TokenHash { return w ^ 0x0f0f0f0f }

// ToWholeSequence returns the mark of a text that may select all columns of a sequence whose name starts with w. It is its own inverse.
func (w TokenHash) ToWholeSequence() TokenHash { return w ^ 0x00ff00ff }

const fnvOffsetBasis, fnvPrime = 2166136261, 16777619

// HashLeadingRun returns the hash and the size of the run of ASCII letters, digits and underscores with which text starts.
func HashLeadingRun[Text string | []byte](text Text) (hash TokenHash, size int) {
	for hash = fnvOffsetBasis; size < len(text) && text[size] < 0x80 && (isLetter(text[size]) || isDigit(text[size])); size++ {
		if size < maxWordSize {
			hash = (hash ^ TokenHash(lowerByte(text[size]))) * fnvPrime
		}
	}
	return hash, size
}

var (
	asWord, _      = HashLeadingRun("as")
	castWord, _    = HashLeadingRun("cast")
	declareWord, _ = HashLeadingRun("declare")
	beginWord, _   = HashLeadingRun("begin")
	fromWord, _    = HashLeadingRun("from")
	tableWord, _   = HashLeadingRun("table")

	typeSuffixPattern = regexp.MustCompile(`^(?i)%\s*((row)?type\b|/\*|--)`)
)

// AppendNameTokens appends the marks of text, which tell some uses of a name from a keyword or a column with the same word.
func AppendNameTokens(words []TokenHash, text string) []TokenHash {
	return appendNameTokens(words, text, false)
}

// appendNameTokens takes hasClientParameters for a text whose parameters get their values only from a Bind message.
func appendNameTokens(words []TokenHash, text string, hasClientParameters bool) []TokenHash {
	var previous TokenHash
	var separator byte // the last character since the previous run, other than white space and double quotes
	var isDoubleColon, followsCastOperator, followsAs, hasCast, hasDeclare, hasNonASCII bool
	var startsWholeRelation, isWholeRelation bool // They refer to the name after "* FROM" or "TABLE".
	var hasCommentAfterPeriod bool                // Any later word may be the first one after that comment.
	var hasKnownOperand bool                      // It refers to the latest double colon.
	var hasSymbol [len(markedSymbols)]bool
	var declaredTypes []TokenHash // These count only if a BEGIN follows.
	for index := 0; index < len(text); {
		word, size := HashLeadingRun(text[index:])
		if size == 0 {
			if character := text[index]; character > ' ' && character != '"' {
				hasCommentAfterPeriod = hasCommentAfterPeriod || separator == '.' && (strings.HasPrefix(text[index:], "/*") || strings.HasPrefix(text[index:], "--"))
				separator, hasNonASCII = character, hasNonASCII || character >= 0x80
				if isDoubleColon = strings.HasSuffix(text[:index+1], "::"); isDoubleColon {
					hasKnownOperand = endsWithPlainConstant(text[:index-1]) || hasClientParameters && endsWithParameter(text[:index-1])
				}
				if symbolIndex := strings.IndexByte(markedSymbols, character); symbolIndex >= 0 && !hasSymbol[symbolIndex] {
					words, hasSymbol[symbolIndex] = append(words, TokenHash(character)), true
				}
			}
			index++
			continue
		}
		if separator == '.' || hasCommentAfterPeriod || index > 0 && text[index-1] == '"' {
			words = append(words, word.ToQuoted())
		}
		if separator != '.' {
			followsCastOperator, followsAs = separator == ':' && isDoubleColon, previous == asWord
			isWholeRelation = startsWholeRelation
		}
		// A table whose name fills the hash has the same word as the sequence of its serial column.
		if isWholeRelation && !strings.HasPrefix(strings.TrimPrefix(text[index+size:], `"`), ".") &&
			(size < maxWordSize || strings.Contains(strings.ToLower(text[index:index+size]), "_seq")) {
			words = append(words, word.ToWholeSequence())
		}
		startsWholeRelation = word == fromWord && separator == '*' || word == tableWord
		index += size
		switch rest := strings.TrimLeft(text[index:], "\" \t\r\n"); {
		case strings.HasPrefix(rest, "%") && typeSuffixPattern.MatchString(rest): // table%ROWTYPE or table.column%TYPE
			words = append(words, word.ToType(), previous.ToType(), word.ToComputedType(), previous.ToComputedType())
		case followsCastOperator && hasKnownOperand:
			words = append(words, word.ToType())
		case followsCastOperator, hasCast && followsAs && strings.HasPrefix(rest, ")"), strings.HasPrefix(rest, ":="), strings.HasPrefix(rest, "[]"):
			words = append(words, word.ToType(), word.ToComputedType())
		case hasDeclare && strings.HasPrefix(rest, ";"):
			declaredTypes = append(declaredTypes, word.ToType(), word.ToComputedType())
		}
		if hasCast, hasDeclare = hasCast || word == castWord, hasDeclare || word == declareWord; word == beginWord {
			words, declaredTypes = append(words, declaredTypes...), nil
		}
		previous, separator = word, 0
	}
	if hasNonASCII {
		words = append(words, NonASCIIToken)
	}
	return appendConstantTokens(appendOperatorTokens(words, text), text)
}

// operandSeparators are the characters that usually precede a compared value.
const operandSeparators = "([,=<>"

// endsWithPlainConstant reports whether text ends with a string constant that has no escape and continues no other.
func endsWithPlainConstant(text string) bool {
	text, hasQuote := strings.CutSuffix(text, "'")
	if !hasQuote {
		return false
	}
	start := strings.LastIndexByte(text, '\'')
	if start < 0 || strings.ContainsAny(text[start:], "\\\r\n") {
		return false
	}
	// This excludes a prefix, UESCAPE, and the line break that a continuation needs.
	before := strings.TrimRight(text[:start], " ")
	return before != "" && strings.IndexByte(operandSeparators, before[len(before)-1]) >= 0
}

// endsWithParameter reports whether text ends with a parameter such as $1, which can also be the end of an identifier.
func endsWithParameter(text string) bool {
	withoutDigits := strings.TrimRight(text, "0123456789")
	before, hasDollar := strings.CutSuffix(withoutDigits, "$")
	return hasDollar && withoutDigits != text && before != "" && strings.IndexByte(operandSeparators+" \t\r\n", before[len(before)-1]) >= 0
}

// appendConstantTokens appends the marks of the words in string constants. From the first quote that only a lexer could interpret, it marks all words.
func appendConstantTokens(words []TokenHash, text string) []TokenHash {
	firstIndex := len(words)
	var isInIdentifier, hasComment bool
	for index := 0; index < len(text); index++ {
		switch rest := text[index+1:]; text[index] {
		case '"':
			isInIdentifier = !isInIdentifier
		case '-', '/':
			hasComment = hasComment || strings.HasPrefix(rest, "-") || strings.HasPrefix(rest, "*")
		case '$':
			if rest != "" && !isDigit(rest[0]) {
				words, index = AppendWords(words, rest), len(text)
			}
		case '\'':
			constant, _, _ := strings.Cut(rest, "'")
			if isInIdentifier || hasComment || strings.Contains(constant, `\`) {
				constant = rest
			}
			words, index = AppendWords(words, constant), index+len(constant)+1
		}
	}
	for index := firstIndex; index < len(words); index++ {
		words[index] = words[index].ToConstant()
	}
	return words
}

// operatorCharacters are those of which an operator's name consists.
const operatorCharacters = markedSymbols + "<>=~!"

// GetOperatorToken returns a token of the texts that have the operator name between other characters, if name is an operator's.
func GetOperatorToken(name string) (hash TokenHash, ok bool) {
	hash = fnvOffsetBasis
	for index := range len(name) {
		hash = (hash ^ TokenHash(name[index])) * fnvPrime
	}
	return hash, name != "" && strings.Trim(name, operatorCharacters) == ""
}

// appendOperatorTokens omits the operators of one character, whose names are all built in.
func appendOperatorTokens(words []TokenHash, text string) []TokenHash {
	for {
		start := strings.IndexAny(text, operatorCharacters)
		if start < 0 {
			return words
		}
		rest := strings.TrimLeft(text[start:], operatorCharacters)
		if token, _ := GetOperatorToken(text[start : len(text)-len(rest)]); len(text)-len(rest) > start+1 {
			words = append(words, token)
		}
		text = rest
	}
}
