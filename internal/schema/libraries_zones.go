package schema

import (
	"regexp"
	"slices"
	"strings"
)

// A session's timezone_abbreviations, and from PostgreSQL 18 its TimeZone, define abbreviations. Neither source reports them,
// so only the primary's stored value shows what an abbreviation has meant to the writer of a row.

// These patterns are also valid in SQL. Both ignore case.
const (
	abbreviationPattern = `^([a-z]{1,6}|[+-][0-9]+)$`
	// utcPattern matches the names that no file of abbreviations and no zone of the database gives another offset.
	utcPattern = `^(utc|uct|ut|gmt|z|zulu|etc/utc)$`
)

var (
	abbreviationRegexp, utcRegexp = regexp.MustCompile("(?i)" + abbreviationPattern), regexp.MustCompile("(?i)" + utcPattern)
	// deparsedTokenRegexp matches the parts of a deparsed expression that delimit a time zone, and the quoted text that can contain them.
	deparsedTokenRegexp  = regexp.MustCompile(`'[^']*'|"[^"]*"|[\w$.]*\(| AT TIME ZONE |[\[\],)]`)
	stringConstantRegexp = regexp.MustCompile(`^\(?'([^']*)'::(?:text|name|bpchar|character varying)(?:\)::text)?$`)
	// zoneArgumentIndexes has the functions that take a time zone.
	zoneArgumentIndexes = map[string]int{"timezone(": 0, "date_trunc(": 2, "date_add(": 2, "date_subtract(": 2}
)

// listZoneArguments returns the subexpressions that a result of pg_get_expr uses as time zones. That function parenthesizes AT TIME ZONE.
func listZoneArguments(expression string) (zones []string) {
	type group struct {
		opening string
		// index and offset are those of the present argument.
		index, offset int
		isZone        bool
	}
	var groups []group
	for _, bounds := range deparsedTokenRegexp.FindAllStringIndex(expression, -1) {
		token := expression[bounds[0]:bounds[1]]
		if token[0] == '\'' || token[0] == '"' {
			continue
		} else if token == "[" || strings.HasSuffix(token, "(") {
			groups = append(groups, group{opening: token, offset: bounds[1]})
			continue
		} else if len(groups) == 0 {
			continue
		}
		present := &groups[len(groups)-1]
		if index, takesZone := zoneArgumentIndexes[present.opening]; present.isZone || takesZone && index == present.index {
			zones = append(zones, strings.TrimSpace(expression[present.offset:bounds[0]]))
		}
		present.index, present.offset, present.isZone = present.index+1, bounds[1], token == " AT TIME ZONE "
		if token == ")" || token == "]" {
			groups = groups[:len(groups)-1]
		}
	}
	return zones
}

// listZones returns the result of listZoneArguments without the constants that name UTC.
func (u libraryUse) listZones() []string {
	if !u.UsesZones {
		return nil
	}
	return slices.DeleteFunc(listZoneArguments(u.Expression), func(zone string) bool {
		constant := stringConstantRegexp.FindStringSubmatch(zone)
		return constant != nil && utcRegexp.MatchString(constant[1])
	})
}

// findConstantAbbreviation returns the first of listZones that is an abbreviation, or "".
func (u libraryUse) findConstantAbbreviation() string {
	for _, zone := range u.listZones() {
		if constant := stringConstantRegexp.FindStringSubmatch(zone); constant != nil && abbreviationRegexp.MatchString(constant[1]) {
			return constant[1]
		}
	}
	return ""
}

// listVariableZones returns those of listZones that are no constants.
func (u libraryUse) listVariableZones() []string {
	return slices.DeleteFunc(u.listZones(), stringConstantRegexp.MatchString)
}
