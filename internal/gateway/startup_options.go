package gateway

import (
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// optionsWithArgument holds the server's command-line options that take an argument.
const optionsWithArgument = "BCcDdfhkNprStvW-"

// convertToStoredNames returns startup parameters with the store's names of the gateway's settings.
func convertToStoredNames(parameters map[string]string) map[string]string {
	converted := make(map[string]string, len(parameters))
	for name, value := range parameters {
		if name == "options" {
			value = renameOptionSettings(value, statement.GetStoredName)
		}
		converted[statement.GetStoredName(name)] = value
	}
	return converted
}

// listOptionSettings returns the names of the parameters that -c and -- assign in the startup parameter "options".
func listOptionSettings(options string) (names []string) {
	renameOptionSettings(options, func(name string) string {
		names = append(names, name)
		return name
	})
	return names
}

// renameOptionSettings returns options with the result of rename for each of those names.
func renameOptionSettings(options string, rename func(name string) string) string {
	words := splitOptions(options)
	for wordIndex := 0; wordIndex < len(words); wordIndex++ {
		flagIndex := strings.IndexAny(words[wordIndex][1:], optionsWithArgument) + 1
		if words[wordIndex][0] != '-' || flagIndex == 0 {
			continue
		}
		flag, argumentIndex := words[wordIndex][flagIndex], flagIndex+1
		if argumentIndex == len(words[wordIndex]) && wordIndex+1 < len(words) {
			wordIndex, argumentIndex = wordIndex+1, 0
		}
		if word := words[wordIndex]; flag == 'c' || flag == '-' {
			name, _, _ := strings.Cut(word[argumentIndex:], "=")
			words[wordIndex] = word[:argumentIndex] + rename(strings.ReplaceAll(name, "-", "_")) + word[argumentIndex+len(name):]
		}
	}
	for index, word := range words {
		words[index] = pgwire.EscapeOption(word)
	}
	return strings.Join(words, " ")
}

// splitOptions splits options at the white space that no backslash escapes.
func splitOptions(options string) (words []string) {
	var word []byte
	for index := 0; index <= len(options); index++ {
		switch {
		case index == len(options) || strings.IndexByte(" \t\n\v\f\r", options[index]) >= 0:
			if len(word) > 0 {
				words, word = append(words, string(word)), nil
			}
		case options[index] != '\\':
			word = append(word, options[index])
		case index+1 < len(options):
			index++
			word = append(word, options[index])
		}
	}
	return words
}
