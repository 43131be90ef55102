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

// definitionDemand is a demand that views or functions raise.
type definitionDemand struct {
	demand snapshot.FreshnessRequirement
	// functionOIDs lists, with commas, the functions that have it in a SET clause. It is empty if their code assigns it.
	functionOIDs string
	// isTraceable is set if only calls of set_config assign it.
	isTraceable bool
	// erasingTraits holds those that can erase its SET commands.
	erasingTraits statementEffects
	commandDemand snapshot.FreshnessRequirement
}

// isEquivalent disregards erasingTraits, commandDemand and the functions.
func (d definitionDemand) isEquivalent(other definitionDemand) bool {
	return d.demand == other.demand && d.isInClause() == other.isInClause() && d.isTraceable == other.isTraceable
}

func (d definitionDemand) isInClause() bool { return d.functionOIDs != "" }

// parseDemand returns the demand of one assignment to a lower-case name. An invalid max_staleness demands every commit.
func parseDemand(name, value string) snapshot.FreshnessRequirement {
	demand := noDemand
	if name == maxStalenessSetting || name == minLSNSetting {
		_ = applySetting(&demand, name, value)
	}
	return demand
}

// parseClauseDemand reads the elements of pg_proc.proconfig.
func parseClauseDemand(clauses [][]byte) snapshot.FreshnessRequirement {
	demand := noDemand
	for _, clause := range clauses {
		name, value, _ := strings.Cut(string(clause), "=")
		demand.Raise(parseDemand(statement.LowerASCII(name), value))
	}
	return demand
}

// demandSettingPattern matches the name of a demand's setting, with a preceding read or a following constant value.
var demandSettingPattern = regexp.MustCompile(
	`(?i)(current_setting\s*\(\s*'slipstream\.)?\b(max_staleness|min_lsn)\b['"]?(?:(?:\s*[,=]|\s+to\b)\s*(?:'([^'%]*)'|(\d+|off))\s*(?:[,;]|$))?`)

var demandCallPattern = regexp.MustCompile(`(?i)\bset_config\s*\(\s*'slipstream\.(max_staleness|min_lsn)'`)

// findAssignedDemand returns the most that the source of a definition can assign.
func findAssignedDemand(source string) snapshot.FreshnessRequirement {
	demand := noDemand
	if !strings.Contains(statement.LowerASCII(source), "slipstream") {
		return demand
	}
	for _, match := range demandSettingPattern.FindAllStringSubmatch(source, -1) {
		switch isRead, value := match[1] != "", match[3]+match[4]; {
		case isRead:
		case value == "":
			return latestDemand
		default:
			demand.Raise(parseDemand(settingPrefix+statement.LowerASCII(match[2]), value))
		}
	}
	return demand
}

var (
	restoringTraits = makeTraitIndex(map[statementEffects]string{restoresStaleness: "max_staleness", restoresMinLSN: "min_lsn"})
	// demandCommandPattern matches a SET command of a demand's setting, with its value if that demands nothing.
	demandCommandPattern = regexp.MustCompile(`(?i)\bset\s+(?:local\s+|session\s+)?"?slipstream"?\."?(max_staleness|min_lsn)"?\s*(?:=|to\b)\s*(default|'*off|'+0/0'|''\s*;)?`)
	resetAllPattern      = regexp.MustCompile(`(?i)\breset\s+all\b`)
)

// findRestorations returns the traits that can erase the SET commands of a definition, and those of them that it has.
// Its code has none for a setting that it SETs itself, because the two commands can be alternatives.
func findRestorations(source string, clauses [][]byte) (erasing, restoring statementEffects) {
	getTrait := func(text string) statementEffects { return restoringTraits.getTraits(statement.AppendWords(nil, text)) }
	lowered := statement.LowerASCII(source)
	if strings.Contains(lowered, "slipstream") {
		for _, match := range demandCommandPattern.FindAllStringSubmatch(source, -1) {
			if match[2] == "" {
				erasing |= getTrait(match[1])
			}
		}
		for _, match := range demandSettingPattern.FindAllStringSubmatch(source, -1) {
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

// addDemands fills i.demands in an order that depends only on bodies, and returns the traits that each definition gets from it.
func (i *traitIndex) addDemands(bodies map[definitionVersion]definitionBody) map[definitionVersion]statementEffects {
	byVersion := map[definitionVersion]statementEffects{}
	for _, version := range slices.SortedFunc(maps.Keys(bodies), func(a, b definitionVersion) int { return cmp.Compare(a.OID, b.OID) }) {
		if demand := bodies[version].clauseDemand; demand != noDemand {
			byVersion[version] |= i.addDemand(definitionDemand{demand: demand, functionOIDs: strconv.FormatUint(uint64(version.OID), 10), commandDemand: noDemand})
		}
		if demand := bodies[version].assignedDemand; demand != noDemand {
			byVersion[version] |= i.addDemand(definitionDemand{demand: demand, isTraceable: bodies[version].isDemandTraceable, erasingTraits: bodies[version].erasingTraits,
				commandDemand: bodies[version].commandDemand})
		}
	}
	return byVersion
}

func (i *traitIndex) addDemand(added definitionDemand) statementEffects {
	demandIndex := slices.IndexFunc(i.demands, func(entry definitionDemand) bool {
		return entry.isEquivalent(added) && entry.erasingTraits == added.erasingTraits && entry.commandDemand == added.commandDemand
	})
	if demandIndex < 0 {
		if len(i.demands) < maxDemandCount {
			i.demands = append(i.demands, definitionDemand{demand: noDemand, isTraceable: true, commandDemand: noDemand})
		}
		demandIndex = len(i.demands) - 1
	}
	entry := &i.demands[demandIndex]
	entry.demand.Raise(added.demand)
	entry.isTraceable = entry.isTraceable && added.isTraceable
	entry.erasingTraits |= added.erasingTraits
	entry.commandDemand.Raise(added.commandDemand)
	entry.functionOIDs = strings.Trim(entry.functionOIDs+","+added.functionOIDs, ",")
	return changesSettings | (firstNamedDemand|firstCalledDemand)<<demandIndex
}
