package statement

import (
	"regexp"
	"slices"
	"strings"

	"slipstream/internal/change"
)

// Drivers look up types when they connect: Rails by name, kind and element, and Django and SQLAlchemy by name.

var (
	// TypeCatalogWord is the word of pg_type.
	TypeCatalogWord = hashName("pg_type")
	// TypeLookupToken marks a statement that reads no row of pg_type but those with the keys among its words.
	TypeLookupToken = hashName("slipstream_type_lookup")
)

const (
	lookupValue     = `(?:'\w+'|[1-9][0-9]{0,8})`
	lookupCondition = `(?:t\.)?(typname|typtype|typelem|oid)(?:\s*=\s*|\s+in\s*\(\s*)(` + lookupValue + `(?:\s*,\s*` + lookupValue + `)*)(?:\s*\))?`
	lookupColumn    = `(?:[a-z]+\.)?(?:oid|(?:typ|rng|nsp)[a-z]+)`
)

var (
	lookupConditionPattern = regexp.MustCompile(`(?i)` + lookupCondition)
	typeLookupPattern      = regexp.MustCompile(`(?i)^select\s+` + lookupColumn + `(?:\s*,\s*` + lookupColumn + `)*` +
		`\s+from\s+(?:pg_catalog\.)?pg_type(?:\s+(?:as\s+)?t)?` +
		`(?:\s+left\s+join\s+pg_range\s+(?:as\s+)?r\s+on\s+oid\s*=\s*rngtypid|\s+join\s+pg_namespace\s+ns\s+on\s+typnamespace\s*=\s*ns\.oid)?` +
		`\s+where\s+(` + lookupCondition + `(?:\s+or\s+` + lookupCondition + `)*)\s*(?:/\*[^*]*\*/\s*)?$`)
	lookupKeyColumns = map[string]string{"typname": change.TypeKeyName, "typtype": change.TypeKeyKind, "typelem": change.TypeKeyOID, "oid": change.TypeKeyOID}
)

// appendTypeLookupTokens appends TypeLookupToken and the words of the keys if text, which has words, is such a lookup.
func appendTypeLookupTokens(words []TokenHash, text string) []TokenHash {
	if !slices.Contains(words, TypeCatalogWord) {
		return words
	}
	match := typeLookupPattern.FindStringSubmatch(text)
	if match == nil {
		return words
	}
	tokens := []TokenHash{TypeLookupToken, hashName(change.AnyTypeKey)}
	for _, condition := range lookupConditionPattern.FindAllStringSubmatch(match[1], -1) {
		column := lookupKeyColumns[LowerASCII(condition[1])]
		for value := range strings.SplitSeq(condition[2], ",") {
			// The input functions of these columns accept several spellings of one value.
			if value = strings.TrimSpace(value); column == change.TypeKeyOID && value[0] == '\'' || column == change.TypeKeyKind && len(value) != len("'e'") {
				return words
			}
			tokens = AppendWords(tokens, change.FormatTypeKey(column, value))
		}
	}
	return append(words, tokens...)
}
