package pgwire

import "strings"

var optionEscaper = strings.NewReplacer(`\`, `\\`, " ", `\ `, "\t", "\\\t", "\n", "\\\n", "\v", "\\\v", "\f", "\\\f", "\r", "\\\r")

// EscapeOption returns word as one element of the startup parameter "options".
func EscapeOption(word string) string { return optionEscaper.Replace(word) }
