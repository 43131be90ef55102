package verify

import "testing"

func TestOnlyTheQuotesOfUnsharedKeywordsAreIgnored(t *testing.T) {
	newCatalog := func(label, columns, parents string, quotedKeywords ...string) *catalog {
		object := &catalogObject{properties: map[string]string{"columns": columns, "parents": parents}}
		return &catalog{objects: map[string]*catalogObject{label: object}, quotedKeywords: quotedKeywords}
	}
	for storeColumns, expectedCount := range map[string]int{`"json" json, "user" text`: 0, `"json" jsonb, "user" text`: 1, `"Json" json, "user" text`: 1, `"json" json, user text`: 1} {
		primary := newCatalog("relation public.system_user", `json json, "user" text`, `["public.json"]`, "user")
		store := newCatalog(`relation public."system_user"`, storeColumns, `["public.\"json\""]`, "json", "system_user", "user")
		unquoteUnsharedKeywords(primary, store)
		if differences := listDefinitionDifferences(primary, store); len(differences) != expectedCount {
			t.Errorf("the store's columns %s have the differences %v, expected %d", storeColumns, differences, expectedCount)
		}
	}
}
