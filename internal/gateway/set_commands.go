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
	// constantCommandPattern captures the setting and the value of a SET command of a demand, also inside a string constant.
	constantCommandPattern = regexp.MustCompile(
		`(?i)\bset\s+(?:local\s+|session\s+)?"?slipstream"?\."?(max_staleness|min_lsn)"?\s*(?:=|to\b)\s*(?:'+(\w[\w./ ]*)'|"?(\d[\w./]*))`)
	settingCommandPattern = regexp.MustCompile(`(?i)\b(?:re)?set\s+(?:local\s+|session\s+)?"?slipstream"?\."?(max_staleness|min_lsn)\b|\breset\s+all\b`)
	branchPattern         = regexp.MustCompile(`(?i)\b(if|case|loop)\b`)
	// readPattern matches the start of a statement of PL/pgSQL that can read a table, up to its end.
	readPattern = regexp.MustCompile(`(?i)(\b(select|perform|table|execute)\b|:=)[^;]*;`)
)

// setCommands holds the demands of the SET commands with constant values in some code.
type setCommands struct {
	all snapshot.Demand
	// erased is the part of all that precedes each branch, and that the code itself may replace after a read.
	erased snapshot.Demand
}

var noSetCommands = setCommands{noDemand, noDemand}

func (c *setCommands) raise(other setCommands) {
	c.all.Raise(other.all)
	c.erased.Raise(other.erased)
}

func findSetCommands(source string) setCommands {
	commands := noSetCommands
	matches := constantCommandPattern.FindAllStringSubmatchIndex(source, -1)
	if matches == nil {
		return commands
	}
	firstBranch := branchPattern.FindStringIndex(source)
	for _, match := range matches {
		name := statement.LowerASCII(source[match[2]:match[3]])
		demand := parseDemand(settingPrefix+name, string(constantCommandPattern.ExpandString(nil, "$2$3", source, match)))
		commands.all.Raise(demand)
		if rest := source[match[1]:]; firstBranch == nil || match[0] < firstBranch[0] {
			if read := readPattern.FindStringIndex(rest); read != nil && mayAssignSetting(rest[read[1]:], name) {
				commands.erased.Raise(demand)
			}
		}
	}
	return commands
}

// mayAssignSetting takes the name of a demand's setting, in lower case and without its prefix.
func mayAssignSetting(source, name string) bool {
	return slices.ContainsFunc(slices.Concat(settingCommandPattern.FindAllStringSubmatch(source, -1), demandCallPattern.FindAllStringSubmatch(source, -1)),
		func(match []string) bool { return match[1] == "" || strings.EqualFold(match[1], name) })
}

// addTracedCommand takes the context of a utility statement's trace, whose first entry quotes the statement.
// PL/pgSQL analyzes a constant statement only once in a session, so only the others count.
func (d *queryDemands) addTracedCommand(traceContext string) {
	sql, callers, _ := strings.Cut(traceContext, "\"\nPL/pgSQL function ")
	if caller, _, _ := strings.Cut(callers, "\n"); strings.HasSuffix(caller, " at SQL statement") || strings.HasPrefix(sql, "SQL function ") {
		return
	}
	d.addAssignment(findSetCommands(sql).all)
	d.computesStaleness = d.computesStaleness || mayAssignSetting(sql, "max_staleness")
	d.computesMinLSN = d.computesMinLSN || mayAssignSetting(sql, "min_lsn")
}

// getErasedCommands returns the demand of those of the statement's constant SET commands that a later command may have replaced.
func (d *queryDemands) getErasedCommands() snapshot.Demand {
	erased := d.commands.erased
	if d.computesStaleness {
		erased.MaxStaleness = d.commands.all.MaxStaleness
	}
	if d.computesMinLSN {
		erased.MinPosition = d.commands.all.MinPosition
	}
	return erased
}
