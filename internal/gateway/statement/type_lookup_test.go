package statement

import (
	"slices"
	"testing"
)

func TestOnlyPlainLookupsOfTypesHaveKeys(t *testing.T) {
	const prefix = "SELECT t.oid, t.typname, r.rngsubtype FROM pg_type as t LEFT JOIN pg_range as r ON oid = rngtypid WHERE\n"
	for sql, keys := range map[string]string{
		prefix + "t.typname IN ('int2', '_Big_table') OR t.typtype IN ('r', 'e')":                                 "sl_n_int2 sl_n_igtable sl_k_r sl_k_e",
		prefix + "t.typelem IN (16, 16400) /*application='shop'*/":                                                "sl_o_16 sl_o_16400",
		"SELECT t.oid, typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid WHERE typname = 'a'": "sl_n_a",

		prefix + "t.typname = 'a' OR true":                                 "",
		prefix + "t.typname = 'a'\n'b'":                                    "",
		prefix + "t.typname = $1":                                          "",
		prefix + "t.oid = '0x10'":                                          "",
		prefix + "t.oid = 016400":                                          "",
		prefix + "t.typtype = 'enum'":                                      "",
		prefix + "r.oid = 1":                                               "",
		prefix + "t.oid = 1 /**/ OR true /**/":                             "",
		prefix + "t.oid = 1 UNION SELECT 1, typname, 1 FROM pg_type":       "",
		"SELECT (SELECT count(*) FROM pg_type) FROM pg_type WHERE oid = 1": "",
	} {
		words := appendTypeLookupTokens([]TokenHash{TypeCatalogWord}, sql)
		if expected := AppendWords(nil, keys); slices.Contains(words, TypeLookupToken) != (keys != "") || keys != "" && !slices.Equal(words[3:], expected) {
			t.Errorf("%s has the tokens %v, expected the keys %q", sql, words, keys)
		}
	}
}

func FuzzTypeLookup(f *testing.F) {
	f.Add("SELECT oid FROM pg_type WHERE typname IN ('a', 'b') OR oid = 1")
	f.Fuzz(func(t *testing.T, sql string) {
		if words := appendTypeLookupTokens([]TokenHash{TypeCatalogWord}, sql); len(words) > 1 && len(words) < 4 {
			t.Errorf("the lookup %q has no key", sql)
		}
	})
}
