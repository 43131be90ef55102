package datum

import (
	"bytes"
	"regexp"
)

// xmlDeclaration captures the quoted version and the quoted standalone value of a declaration.
var xmlDeclaration = regexp.MustCompile(`^<\?xml\s+version\s*=\s*("[^"]*"|'[^']*')` +
	`(?:\s+encoding\s*=\s*(?:"[^"]*"|'[^']*'))?(?:\s+standalone\s*=\s*("yes"|'yes'|"no"|'no'))?\s*\?>`)

// convertXML replaces the declaration, as xml_send does: it is omitted if it has only defaults,
// and otherwise names the database's encoding.
func convertXML(encoding string) conversion {
	var encodingAttribute string
	if encoding != "UTF8" && encoding != "SQL_ASCII" {
		encodingAttribute = ` encoding="` + encoding + `"`
	}
	unquote := func(quoted []byte) string { return string(quoted[1 : len(quoted)-1]) }
	return func(output, payload []byte) ([]byte, error) {
		version, attributes := "1.0", encodingAttribute
		if match := xmlDeclaration.FindSubmatch(payload); match != nil {
			version, payload = unquote(match[1]), payload[len(match[0]):]
			if match[2] != nil {
				attributes += ` standalone="` + unquote(match[2]) + `"`
			}
		}
		if version == "1.0" && attributes == "" {
			return append(output, bytes.TrimPrefix(payload, []byte("\n"))...), nil
		}
		return append(append(output, `<?xml version="`+version+`"`+attributes+`?>`...), payload...), nil
	}
}
