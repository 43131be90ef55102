package gateway

import (
	"bytes"
	"regexp"
	"slices"
)

// commandStart precedes a command in the source of a function, or in the context that quotes it.
const commandStart = `(^|;|statement "|\b(begin|then|else|loop)\s)\s*`

// codePatterns holds the effects that a single word would give too often. A pattern is slow, so it runs only if the text has its keyword.
var codePatterns = []struct {
	effects statementEffects
	keyword string
	pattern *regexp.Regexp
}{
	{catchesErrors, "exception", regexp.MustCompile(`\bexception\s*(when\b|--|/\*)`)},
	{computesSQL | changesSettings, `u&"`, escapedNamePattern},
	{locksTable | changesSettings, "lock", regexp.MustCompile(`\block\b`)},
	{namesIsolationLevel, "reset", regexp.MustCompile(`\breset\s+transaction\b`)},
	{lowersMessageLevel, "reset", regexp.MustCompile(`\breset\s+(all|client_min_messages)\b`)},
	{lowersMessageLevel, "client_min_messages", regexp.MustCompile(`client_min_messages\W+(to\W+)?(debug|log|default)`)},
	{usesMissingName, "show", regexp.MustCompile(`\bshow\s+"?slipstream"?\s*\.`)},
	{setsUnknownSetting, "slipstream_", regexp.MustCompile(`\bslipstream_(store|gateway)"?\s*(\.\s*("?\w+"?\s*(=|to\b))|(\.\s*("?\w+"?\s*)?)?(/\*|--))`)},
	// An escaped name could be such a setting.
	{setsUnknownSetting, `u&"`, regexp.MustCompile(`(?s)\bset\b(\s|/\*.*\*/|--.*\n|local\b|session\b|"?slipstream_\w+"?\s*\.)*u&"`)},
	{needsSuperuser, "authorization", regexp.MustCompile(`\bsession\s+authorization\b`)},
	{needsSuperuser, "role", regexp.MustCompile(`\b(set|local|session|set_config)\W+role\W+(to\W+)?pg_`)},
	{needsSuperuser, "load", regexp.MustCompile(commandStart + `load\s+'`)},
	{needsSuperuser, "checkpoint", regexp.MustCompile(commandStart + `checkpoint\s*[;"]`)},
	{needsSuperuser, "copy", regexp.MustCompile(commandStart + `copy\b[^;]*\bto\s+(program\b|')`)},
}

var escapedNamePattern = regexp.MustCompile(`(?i)\bu&"`)

var setCommandPattern = regexp.MustCompile(`\b(?:re)?set\s+(?:local\s+|session\s+)?"?slipstream"?\s*\.\s*"?(\w+)\W`)

// findCodeEffects takes the source and the SET clauses of a function, or the context of a traced command.
func findCodeEffects(code []byte) (found statementEffects) {
	code = bytes.ToLower(code)
	for _, entry := range codePatterns {
		if bytes.Contains(code, []byte(entry.keyword)) && entry.pattern.Match(code) {
			found |= entry.effects
		}
	}
	isUnknown := func(match [][]byte) bool { return checkSettingName(settingPrefix+string(match[1])) != nil }
	if bytes.Contains(code, []byte("slipstream")) && slices.ContainsFunc(setCommandPattern.FindAllSubmatch(code, -1), isUnknown) {
		found |= setsUnknownSetting
	}
	return found
}
