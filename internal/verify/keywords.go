package verify

import (
	"slices"
	"strings"
)

// unquoteUnsharedKeywords removes, in both catalogs, the quotes around each word that only one server quotes as an identifier.
// A newer major version has more keywords, such as json from 17.
func unquoteUnsharedKeywords(primary, store *catalog) {
	var replacements []string
	for _, word := range slices.Concat(primary.quotedKeywords, store.quotedKeywords) {
		if slices.Contains(primary.quotedKeywords, word) != slices.Contains(store.quotedKeywords, word) {
			replacements = append(replacements, `\"`+word+`\"`, word, `"`+word+`"`, word) // The first form is that inside JSON.
		}
	}
	if len(replacements) == 0 {
		return
	}
	replacer := strings.NewReplacer(replacements...)
	for _, c := range []*catalog{primary, store} {
		objects := make(map[string]*catalogObject, len(c.objects))
		for label, o := range c.objects {
			properties := make(map[string]string, len(o.properties))
			for property, value := range o.properties {
				properties[replacer.Replace(property)] = replacer.Replace(value)
			}
			objects[replacer.Replace(label)], o.properties = o, properties
		}
		c.objects = objects
	}
}
