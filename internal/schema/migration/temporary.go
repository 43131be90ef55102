package migration

import (
	"regexp"
	"strings"
)

var (
	functionPattern = regexp.MustCompile(`(?s)CREATE OR REPLACE FUNCTION slipstream\.(\w+)\([^$;]*\$\$.*?\$\$;`)
	callPattern     = regexp.MustCompile(`slipstream\.(\w+)\(`)
)

// FormatTemporaryFunctions returns statements that create, in pg_temp, each function of a store that sql calls directly or indirectly.
// With UseTemporarySchema, sql then runs on another server. The statements need check_function_bodies = off.
func FormatTemporaryFunctions(sql string) string {
	definitions := map[string]string{}
	for _, match := range functionPattern.FindAllStringSubmatch(readSQL(storeFunctionScripts...), -1) {
		definitions[match[1]] += match[0] + "\n"
	}
	texts := []string{sql}
	for index := 0; index < len(texts); index++ {
		for _, call := range callPattern.FindAllStringSubmatch(texts[index], -1) {
			if definition, isMissing := definitions[call[1]]; isMissing {
				texts = append(texts, definition)
				delete(definitions, call[1])
			}
		}
	}
	return UseTemporarySchema(strings.Join(texts[1:], ""))
}

// UseTemporarySchema replaces the schema slipstream in sql, which must have no text of a user.
func UseTemporarySchema(sql string) string { return strings.ReplaceAll(sql, "slipstream.", "pg_temp.") }
