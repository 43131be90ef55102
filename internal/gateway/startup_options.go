package gateway

import "strings"

// optionsWithArgument holds the server's command-line options that take an argument.
const optionsWithArgument = "BCcDdfhkNprStvW-"

// listOptionSettings returns the names of the parameters that -c and -- assign in the startup parameter "options".
func listOptionSettings(options string) (names []string) {
	for words := splitOptions(options); len(words) > 0; words = words[1:] {
		flags, isOption := strings.CutPrefix(words[0], "-")
		index := strings.IndexAny(flags, optionsWithArgument)
		if !isOption || index < 0 {
			continue
		}
		argument := flags[index+1:]
		if argument == "" && len(words) > 1 {
			words = words[1:]
			argument = words[0]
		}
		if flags[index] == 'c' || flags[index] == '-' {
			name, _, _ := strings.Cut(argument, "=")
			names = append(names, strings.ReplaceAll(name, "-", "_"))
		}
	}
	return names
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
