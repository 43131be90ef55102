package gateway

import (
	"regexp"
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

// The store reports no SET command. The gateway finds a constant one in the code, and a computed one in the trace.

var (
	// constantCommandPattern captures the setting and the value of a SET command of a requirement, also inside a string constant.
	constantCommandPattern = regexp.MustCompile(
		`(?i)\bset\s+(?:local\s+|session\s+)?"?slipstream"?\."?(max_staleness|min_lsn)"?\s*(?:=|to\b)\s*(?:'+(\w[\w./ ]*)'|"?(\d[\w./]*))`)
	settingCommandPattern = regexp.MustCompile(`(?i)\b(?:re)?set\s+(?:local\s+|session\s+)?"?slipstream"?\."?(max_staleness|min_lsn)\b|\breset\s+all\b`)
)

// findCommandRequirement returns the requirement of the SET commands with constant values in source.
func findCommandRequirement(source string) snapshot.FreshnessRequirement {
	requirement := noRequirement
	for _, match := range constantCommandPattern.FindAllStringSubmatch(source, -1) {
		requirement.Raise(parseRequirement(settingPrefix+statement.LowerASCII(match[1]), match[2]+match[3]))
	}
	return requirement
}

// mayAssignSetting takes the name of a requirement's setting, in lower case and without its prefix.
func mayAssignSetting(source, name string) bool {
	return slices.ContainsFunc(settingCommandPattern.FindAllStringSubmatch(source, -1),
		func(match []string) bool { return match[1] == "" || strings.EqualFold(match[1], name) })
}

// addTracedCommand takes the context of a utility statement's trace, whose first entry quotes the statement.
// PL/pgSQL analyzes a constant statement only once in a session, so only the others count.
func (d *queryRequirements) addTracedCommand(traceContext string) {
	sql, callers, _ := strings.Cut(traceContext, "\"\nPL/pgSQL function ")
	if caller, _, _ := strings.Cut(callers, "\n"); strings.HasSuffix(caller, " at SQL statement") || strings.HasPrefix(sql, "SQL function ") {
		return
	}
	d.addAssignment(findCommandRequirement(sql))
	d.computesStaleness = d.computesStaleness || mayAssignSetting(sql, "max_staleness")
	d.computesMinLSN = d.computesMinLSN || mayAssignSetting(sql, "min_lsn")
}

// getErasedCommands returns the requirement of those of the statement's constant SET commands that a computed one may have replaced.
func (d *queryRequirements) getErasedCommands() snapshot.FreshnessRequirement {
	erased := noRequirement
	if d.computesStaleness {
		erased.MaxStaleness = d.commandRequirement.MaxStaleness
	}
	if d.computesMinLSN {
		erased.MinPosition = d.commandRequirement.MinPosition
	}
	return erased
}
