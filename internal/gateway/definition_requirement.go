package gateway

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

// definitionRequirement is a requirement that views or functions raise.
type definitionRequirement struct {
	requirement snapshot.FreshnessRequirement
	// functionOIDs lists, with commas, the functions that have it in a SET clause. It is empty if their code assigns it.
	functionOIDs string
	// isTraceable is set if only calls of set_config assign it.
	isTraceable bool
	// erasingEffects holds those that can erase its SET commands.
	erasingEffects     statementEffects
	commandRequirement snapshot.FreshnessRequirement
}

// isEquivalent disregards erasingEffects, commandRequirement and the functions.
func (d definitionRequirement) isEquivalent(other definitionRequirement) bool {
	return d.requirement == other.requirement && d.isInClause() == other.isInClause() && d.isTraceable == other.isTraceable
}

func (d definitionRequirement) isInClause() bool { return d.functionOIDs != "" }

// parseRequirement returns the requirement of one assignment to a lower-case name. An invalid max_staleness demands every commit.
func parseRequirement(name, value string) snapshot.FreshnessRequirement {
	requirement := noRequirement
	if name == maxStalenessSetting || name == minLSNSetting {
		_ = applySetting(&requirement, name, value)
	}
	return requirement
}

// parseClauseRequirement reads the elements of pg_proc.proconfig.
func parseClauseRequirement(clauses [][]byte) snapshot.FreshnessRequirement {
	requirement := noRequirement
	for _, clause := range clauses {
		name, value, _ := strings.Cut(string(clause), "=")
		requirement.Raise(parseRequirement(statement.LowerASCII(name), value))
	}
	return requirement
}

// requirementSettingPattern matches the name of a requirement's setting, with a preceding read or a following constant value.
var requirementSettingPattern = regexp.MustCompile(
	`(?i)(current_setting\s*\(\s*'slipstream\.)?\b(max_staleness|min_lsn)\b['"]?(?:(?:\s*[,=]|\s+to\b)\s*(?:'([^'%]*)'|(\d+|off))\s*(?:[,;]|$))?`)

var requirementCallPattern = regexp.MustCompile(`(?i)\bset_config\s*\(\s*'slipstream\.(max_staleness|min_lsn)'`)

// findAssignedRequirement returns the most that the source of a definition can assign.
func findAssignedRequirement(source string) snapshot.FreshnessRequirement {
	requirement := noRequirement
	if !strings.Contains(statement.LowerASCII(source), "slipstream") {
		return requirement
	}
	for _, match := range requirementSettingPattern.FindAllStringSubmatch(source, -1) {
		switch isRead, value := match[1] != "", match[3]+match[4]; {
		case isRead:
		case value == "":
			return latestRequirement
		default:
			requirement.Raise(parseRequirement(settingPrefix+statement.LowerASCII(match[2]), value))
		}
	}
	return requirement
}

var (
	restoringEffects = makeTraitIndex(map[statementEffects]string{restoresStaleness: "max_staleness", restoresMinLSN: "min_lsn"})
	// requirementCommandPattern matches a SET command of a requirement's setting, with its value if that demands nothing.
	requirementCommandPattern = regexp.MustCompile(`(?i)\bset\s+(?:local\s+|session\s+)?"?slipstream"?\."?(max_staleness|min_lsn)"?\s*(?:=|to\b)\s*(default|'*off|'+0/0'|''\s*;)?`)
	resetAllPattern           = regexp.MustCompile(`(?i)\breset\s+all\b`)
)

// findRestorations returns the effects that can erase the SET commands of a definition, and those of them that it has.
// Its code has none for a setting that it SETs itself, because the two commands can be alternatives.
func findRestorations(source string, clauses [][]byte) (erasing, restoring statementEffects) {
	getTrait := func(text string) statementEffects {
		return restoringEffects.getEffects(statement.AppendWords(nil, text))
	}
	lowered := statement.LowerASCII(source)
	if strings.Contains(lowered, "slipstream") {
		for _, match := range requirementCommandPattern.FindAllStringSubmatch(source, -1) {
			if match[2] == "" {
				erasing |= getTrait(match[1])
			}
		}
		for _, match := range requirementSettingPattern.FindAllStringSubmatch(source, -1) {
			if isRead := match[1] != ""; !isRead && strings.Contains(lowered, settingPrefix+statement.LowerASCII(match[2])) {
				restoring |= getTrait(match[2])
			}
		}
	}
	if strings.Contains(lowered, "reset") && resetAllPattern.MatchString(source) {
		restoring = restoresStaleness | restoresMinLSN
	}
	restoring &^= erasing
	for _, clause := range clauses {
		restoring |= getTrait(string(clause))
	}
	return erasing, restoring
}

// addRequirements fills i.demands in an order that depends only on bodies, and returns the effects that each definition gets from it.
func (i *traitIndex) addRequirements(bodies map[definitionVersion]definitionBody) map[definitionVersion]statementEffects {
	byVersion := map[definitionVersion]statementEffects{}
	for _, version := range slices.SortedFunc(maps.Keys(bodies), func(a, b definitionVersion) int { return cmp.Compare(a.OID, b.OID) }) {
		if requirement := bodies[version].clauseRequirement; requirement != noRequirement {
			byVersion[version] |= i.addRequirement(definitionRequirement{requirement: requirement, functionOIDs: strconv.FormatUint(uint64(version.OID), 10), commandRequirement: noRequirement})
		}
		if requirement := bodies[version].assignedRequirement; requirement != noRequirement {
			byVersion[version] |= i.addRequirement(definitionRequirement{requirement: requirement, isTraceable: bodies[version].isRequirementTraceable, erasingEffects: bodies[version].erasingEffects,
				commandRequirement: bodies[version].commandRequirement})
		}
	}
	return byVersion
}

func (i *traitIndex) addRequirement(added definitionRequirement) statementEffects {
	requirementIndex := slices.IndexFunc(i.requirements, func(entry definitionRequirement) bool {
		return entry.isEquivalent(added) && entry.erasingEffects == added.erasingEffects && entry.commandRequirement == added.commandRequirement
	})
	if requirementIndex < 0 {
		if len(i.requirements) < maxRequirementCount {
			i.requirements = append(i.requirements, definitionRequirement{requirement: noRequirement, isTraceable: true, commandRequirement: noRequirement})
		}
		requirementIndex = len(i.requirements) - 1
	}
	entry := &i.requirements[requirementIndex]
	entry.requirement.Raise(added.requirement)
	entry.isTraceable = entry.isTraceable && added.isTraceable
	entry.erasingEffects |= added.erasingEffects
	entry.commandRequirement.Raise(added.commandRequirement)
	entry.functionOIDs = strings.Trim(entry.functionOIDs+","+added.functionOIDs, ",")
	return changesSettings | (firstNamedRequirement|firstCalledRequirement)<<requirementIndex
}
