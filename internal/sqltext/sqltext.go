// Package sqltext embeds values in SQL statements that cannot have parameters.
package sqltext

import "strings"

var literalEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`)

// QuoteLiteral returns value as a string constant. It works with either value of standard_conforming_strings.
func QuoteLiteral(value string) string { return "E'" + literalEscaper.Replace(value) + "'" }
