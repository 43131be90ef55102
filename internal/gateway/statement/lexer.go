package statement

import (
	"regexp"
	"strings"
)

type tokenKind uint8

const (
	tokenEnd       tokenKind = iota
	tokenWord                // keyword or unquoted identifier
	tokenQuoted              // quoted identifier
	tokenString              // string constant in any quoting style
	tokenNumber              // digits, with any letters and dots that follow them
	tokenParameter           // $1
	tokenSymbol              // any other single byte
)

type token struct {
	kind     tokenKind
	encoding Encoding
	text     string
	offset   int
}

// isWord reports whether the token is the given lower-case keyword.
func (t token) isWord(word string) bool {
	if t.kind != tokenWord || len(t.text) != len(word) {
		return false
	}
	for index := range len(word) {
		if lowerByte(t.text[index]) != word[index] {
			return false
		}
	}
	return true
}

func (t token) isSymbol(symbol byte) bool { return t.kind == tokenSymbol && t.text[0] == symbol }

func (t token) isIdentifier() bool { return t.kind == tokenWord || t.kind == tokenQuoted }

func (t token) endsStatement() bool { return t.kind == tokenEnd || t.isSymbol(';') }

var continuationPattern = regexp.MustCompile(`[\n\r]\s*'.`)

// decode returns the value of an identifier or constant. It fails for other tokens, and for
// strings with backslashes, whose meaning depends on the session, or that may have several parts.
func (t token) decode() (value string, ok bool) {
	switch t.kind {
	case tokenWord:
		return t.encoding.lowerIdentifier(t.text), true
	case tokenNumber:
		return t.text, true
	case tokenQuoted, tokenString:
		text := strings.TrimLeft(t.text, "eE")
		quote := text[:1]
		if quote == "$" {
			quote = text[:strings.IndexByte(text[1:], '$')+2]
		} else if quote == "'" && (strings.Contains(text, `\`) || continuationPattern.MatchString(text)) {
			return "", false
		}
		body, terminated := strings.CutSuffix(text[len(quote):], quote)
		return strings.ReplaceAll(body, quote+quote, quote), terminated
	default:
		return "", false
	}
}

// LowerASCII folds case as PostgreSQL does for keywords and the names of settings.
func LowerASCII(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= 'A' && r <= 'Z' }) {
		return text
	}
	lowered := []byte(text)
	for index, character := range lowered {
		lowered[index] = lowerByte(character)
	}
	return string(lowered)
}

func lowerByte(character byte) byte {
	if character >= 'A' && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isLetter(character byte) bool {
	lowered := lowerByte(character)
	return lowered >= 'a' && lowered <= 'z' || character == '_' || character >= 0x80
}

// lexer splits SQL into tokens by PostgreSQL's lexical rules. Copying it gives lookahead.
// An unterminated string or comment is one token to the end of the input; the store reports it.
type lexer struct {
	input       string
	masked      string // the result of maskTrailBytes for input
	dialect     Dialect
	offset      int
	current     token
	previousEnd int // end of the token before current
}

func (l *lexer) advance() {
	l.previousEnd = l.current.offset + len(l.current.text)
	terminated := l.skipSpace()
	start := l.offset
	kind := tokenSymbol
	switch character := l.byteAt(start); {
	case start == len(l.input):
		kind = tokenEnd
	case !terminated:
		l.offset = len(l.input)
	case character == '\'':
		kind = tokenString
		l.skipQuoted('\'', l.dialect.BackslashEscapes)
	case lowerByte(character) == 'e' && l.byteAt(start+1) == '\'':
		kind = tokenString
		l.offset++
		l.skipQuoted('\'', true)
	case character == '"':
		kind = tokenQuoted
		l.skipQuoted('"', false)
	case isLetter(character):
		kind = tokenWord
		l.skipWhile(func(c byte) bool { return isLetter(c) || isDigit(c) || c == '$' })
	case isDigit(character):
		kind = tokenNumber
		l.skipWhile(func(c byte) bool { return isLetter(c) || isDigit(c) || c == '.' })
	case character == '$':
		kind = l.skipDollarToken()
	default:
		l.offset++
	}
	l.current = token{kind: kind, encoding: l.dialect.Encoding, text: l.input[start:l.offset], offset: start}
}

func (l *lexer) byteAt(offset int) byte {
	if offset < len(l.input) {
		return l.masked[offset]
	}
	return 0
}

func (l *lexer) skipWhile(matches func(byte) bool) {
	for l.offset < len(l.input) && matches(l.masked[l.offset]) {
		l.offset++
	}
}

// skipSpace skips white space and comments. It stops at an unterminated comment and returns false.
func (l *lexer) skipSpace() (terminated bool) {
	for {
		switch character := l.byteAt(l.offset); {
		case character == ' ' || character >= '\t' && character <= '\r':
			l.offset++
		case character == '-' && l.byteAt(l.offset+1) == '-':
			l.skipWhile(func(c byte) bool { return c != '\n' && c != '\r' })
		case character == '/' && l.byteAt(l.offset+1) == '*':
			end := l.offset + 2
			for depth := 1; depth > 0; {
				switch {
				case end >= len(l.input):
					return false
				case strings.HasPrefix(l.input[end:], "/*"):
					depth, end = depth+1, end+2
				case strings.HasPrefix(l.input[end:], "*/"):
					depth, end = depth-1, end+2
				default:
					end++
				}
			}
			l.offset = end
		default:
			return true
		}
	}
}

func (l *lexer) skipQuoted(quote byte, backslashEscapes bool) {
	for l.offset++; l.offset < len(l.input); l.offset++ {
		switch character := l.masked[l.offset]; {
		case character == '\\' && backslashEscapes, character == quote && l.byteAt(l.offset+1) == quote:
			l.offset++
		case character == quote:
			if l.offset++; !backslashEscapes || !l.skipToContinuation() {
				return
			}
		}
	}
	l.offset = len(l.input)
}

// skipToContinuation moves to the opening quote of a string's next part, which follows white space with a newline.
func (l *lexer) skipToContinuation() (isFound bool) {
	lookahead := *l
	lookahead.skipSpace()
	if isFound = lookahead.byteAt(lookahead.offset) == '\'' && strings.ContainsAny(l.input[l.offset:lookahead.offset], "\n\r"); isFound {
		l.offset = lookahead.offset
	}
	return isFound
}

func (l *lexer) skipDollarToken() tokenKind {
	start := l.offset
	l.offset++
	if isDigit(l.byteAt(l.offset)) {
		l.skipWhile(isDigit)
		return tokenParameter
	}
	l.skipWhile(func(c byte) bool { return isLetter(c) || isDigit(c) })
	if l.byteAt(l.offset) != '$' {
		l.offset = start + 1
		return tokenSymbol
	}
	l.offset++
	delimiter := l.input[start:l.offset]
	if length := strings.Index(l.input[l.offset:], delimiter); length >= 0 {
		l.offset += length + len(delimiter)
	} else {
		l.offset = len(l.input)
	}
	return tokenString
}

// acceptWords consumes the given keywords if all of them come next.
func (l *lexer) acceptWords(words ...string) bool {
	if !l.current.isWord(words[0]) {
		return false
	}
	lookahead := *l
	for _, word := range words {
		if !lookahead.current.isWord(word) {
			return false
		}
		lookahead.advance()
	}
	*l = lookahead
	return true
}

func (l *lexer) acceptSymbol(symbol byte) bool {
	if !l.current.isSymbol(symbol) {
		return false
	}
	l.advance()
	return true
}

// acceptName consumes identifiers separated by dots and returns them in lower case.
func (l *lexer) acceptName() string {
	var name strings.Builder
	for l.current.isIdentifier() {
		part, _ := l.current.decode()
		name.WriteString(part)
		l.advance()
		if !l.acceptSymbol('.') {
			break
		}
		name.WriteByte('.')
	}
	return LowerASCII(name.String())
}

func (l *lexer) skipStatement() {
	for !l.current.endsStatement() {
		l.advance()
	}
}
