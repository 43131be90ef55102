package sqltext

import "strings"

// WidenBytes returns valid UTF-8 that has one code point for each byte of text, which can be in any encoding.
func WidenBytes(text string) string {
	var widened strings.Builder
	for _, b := range []byte(text) {
		widened.WriteRune(rune(b))
	}
	return widened.String()
}
