package router

import (
	"encoding/hex"
	"iter"
	"maps"
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
)

// routineEffects is what the primary's routines, views, policies, defaults, constraints and triggers can do to a session.
type routineEffects struct {
	// version is the result of routineVersionSQL.
	version string
	// customNames are the custom parameters that they assign or read.
	customNames []string
	// hiddenStates has what a use of each definition can leave in a backend, also through other definitions.
	hiddenStates map[definitionName]statement.HiddenState
}

// definitionName stands for all routines, or all relations and domains, with a lower-case name.
type definitionName struct {
	name      string
	isRoutine bool
}

// routineVersionSQL changes with any routine, view, rule or policy, and with a new default or trigger. 16384 is the first OID of a user's object.
const routineVersionSQL = `(SELECT pg_catalog.concat_ws(' ', pg_catalog.count(*), pg_catalog.sum(xmin::pg_catalog.text::pg_catalog.int8),
		(SELECT pg_catalog.max(oid) FROM pg_catalog.pg_attrdef WHERE (SELECT relpersistence FROM pg_catalog.pg_class WHERE oid = adrelid) <> 't'),
		(SELECT pg_catalog.max(oid) FROM pg_catalog.pg_trigger WHERE (SELECT relpersistence FROM pg_catalog.pg_class WHERE oid = tgrelid) <> 't'))
	FROM (SELECT oid, xmin FROM pg_catalog.pg_proc UNION ALL SELECT oid, xmin FROM pg_catalog.pg_rewrite
		UNION ALL SELECT oid, xmin FROM pg_catalog.pg_policy) routine WHERE oid >= 16384)`

// relationPartsSQL selects the definitions that run for a statement which names their relation or domain.
const relationPartsSQL = `(SELECT part.*, coalesce((SELECT relname FROM pg_catalog.pg_class WHERE oid = owner),
		(SELECT typname FROM pg_catalog.pg_type WHERE oid = owner)) AS name FROM (
	SELECT tableoid, oid, ev_class, ev_action::pg_catalog.text FROM pg_catalog.pg_rewrite
	UNION ALL SELECT tableoid, oid, polrelid, pg_catalog.concat(polqual, polwithcheck) FROM pg_catalog.pg_policy
	UNION ALL SELECT tableoid, oid, adrelid, adbin::pg_catalog.text FROM pg_catalog.pg_attrdef
	UNION ALL SELECT tableoid, oid, greatest(conrelid, contypid), conbin::pg_catalog.text FROM pg_catalog.pg_constraint WHERE contype = 'c'
	UNION ALL SELECT tableoid, oid, tgrelid, tgqual::pg_catalog.text FROM pg_catalog.pg_trigger WHERE NOT tgisinternal
) part(catalog, oid, owner, tree) WHERE oid >= 16384) part`

var (
	hasEffectsSQL = "tree LIKE ANY ('{\"%" + strings.Join(statement.TreeMarkers, `%","%`) + "%\"}')"
	// listDefinitionsSQL returns rows of a definitionName, a source and a tree. It deparses nothing, which would wait for the locks of tables.
	// It omits Slipstream's own routines, which assign settings only for their transaction.
	listDefinitionsSQL = `SELECT ` + formatHex("proname") + `, true, ` + formatHex("CASE WHEN lanname NOT IN ('c', 'internal') THEN prosrc END") + `,
		` + formatHex("CASE WHEN "+hasEffectsSQL+" THEN tree END") + `
	FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace,
		pg_catalog.concat(prosqlbody, proargdefaults) tree
	WHERE p.oid >= 16384 AND nspname <> 'slipstream'
	UNION ALL SELECT ` + formatHex("name") + `, false, '', ` + formatHex("tree") + ` FROM ` + relationPartsSQL + ` WHERE ` + hasEffectsSQL
	// listDependenciesSQL returns rows of two definitionName, of which the first uses the second. 1255 is pg_proc, and 1259 pg_class.
	// A table also uses its partitions and children, and the tables whose foreign keys cascade from it or assign a value.
	listDependenciesSQL = `SELECT DISTINCT ` + formatHex("dependent.name") + `, dependent.catalog = 1255,
		` + formatHex("coalesce(proname, relname)") + `, refclassid = 1255
	FROM (SELECT catalog, oid, name FROM ` + relationPartsSQL + ` UNION ALL SELECT tableoid, oid, proname FROM pg_catalog.pg_proc) dependent
	JOIN pg_catalog.pg_depend ON classid = dependent.catalog AND objid = dependent.oid AND refobjid >= 16384 AND refclassid IN (1255, 1259)
	LEFT JOIN pg_catalog.pg_proc p ON refclassid = 1255 AND p.oid = refobjid LEFT JOIN pg_catalog.pg_class c ON refclassid = 1259 AND c.oid = refobjid
	UNION SELECT ` + formatHex("named.relname") + `, false, ` + formatHex("written.relname") + `, false
	FROM (SELECT inhparent, inhrelid FROM pg_catalog.pg_inherits UNION ALL SELECT confrelid, conrelid FROM pg_catalog.pg_constraint
		WHERE confdeltype IN ('c', 'd', 'n') OR confupdtype IN ('c', 'd', 'n')) link(named_oid, written_oid)
	JOIN pg_catalog.pg_class named ON named.oid = named_oid JOIN pg_catalog.pg_class written ON written.oid = written_oid`
)

// formatHex returns SQL for the bytes of a text, which may have no equivalent in the client's encoding.
func formatHex(expression string) string {
	return "pg_catalog.encode(pg_catalog.convert_to(" + expression + ", pg_catalog.getdatabaseencoding()), 'hex')"
}

func decodeHex(encoded string) string {
	decoded, _ := hex.DecodeString(encoded)
	return string(decoded)
}

func readDefinitionName(columns []string) definitionName {
	return definitionName{name: statement.LowerASCII(decodeHex(columns[0])), isRoutine: columns[1] == "t"}
}

func (s *session) readRoutines(c *connection, version string) (*routineEffects, error) {
	rows, err := s.queryPrimary(c, listDefinitionsSQL)
	if err != nil {
		return nil, err
	}
	routines := &routineEffects{version: version, hiddenStates: map[definitionName]statement.HiddenState{}}
	var all statement.SessionEffects
	dependents := map[definitionName][]definitionName{}
	for _, row := range rows {
		defined := readDefinitionName(row)
		var effects statement.SessionEffects
		effects.AddCode(decodeHex(row[2]))
		effects.AddTree(decodeHex(row[3]))
		for name := range effects.AssignedNames {
			if statement.IsCustomSettingName(name) && len(all.ReadNames) >= statement.MaxPlaceholderCount && !all.ReadNames[name] {
				effects.HiddenState |= statement.HiddenUnusualName
			}
			all.AddReadName(name)
		}
		for name := range effects.ReadNames {
			all.AddReadName(name)
		}
		if hidden := effects.HiddenState | statement.GetHiddenState(defined.name); hidden != 0 {
			routines.hiddenStates[defined] |= hidden
		}
		for used := range listUsedDefinitions(&effects) {
			dependents[used] = append(dependents[used], defined)
		}
	}
	routines.customNames = slices.Collect(maps.Keys(all.ReadNames))
	if len(routines.hiddenStates) == 0 {
		return routines, nil
	}
	if rows, err = s.queryPrimary(c, listDependenciesSQL); err != nil {
		return nil, err
	}
	for _, row := range rows {
		used := readDefinitionName(row[2:])
		dependents[used] = append(dependents[used], readDefinitionName(row))
	}
	routines.addDependents(dependents)
	return routines, nil
}

// listUsedDefinitions yields the names that SQL with effects may use.
func listUsedDefinitions(effects *statement.SessionEffects) iter.Seq[definitionName] {
	return func(yield func(definitionName) bool) {
		for name := range effects.Identifiers {
			if !yield(definitionName{name: name}) || effects.Calls[name] && !yield(definitionName{name: name, isRoutine: true}) {
				return
			}
		}
	}
}

// addDependents gives the hidden states of each definition to those that use it, directly or not.
func (r *routineEffects) addDependents(dependents map[definitionName][]definitionName) {
	for pending := slices.Collect(maps.Keys(r.hiddenStates)); len(pending) > 0; pending = pending[1:] {
		hidden := r.hiddenStates[pending[0]]
		for _, dependent := range dependents[pending[0]] {
			if hidden&^r.hiddenStates[dependent] != 0 {
				r.hiddenStates[dependent] |= hidden
				pending = append(pending, dependent)
			}
		}
	}
}

// findHiddenState returns what a client's statements with effects may have left in their backend through definitions.
func (r *routineEffects) findHiddenState(effects *statement.SessionEffects) (hidden statement.HiddenState) {
	if effects.HasUnknownIdentifiers {
		for _, possible := range r.hiddenStates {
			hidden |= possible
		}
	}
	for used := range listUsedDefinitions(effects) {
		hidden |= r.hiddenStates[used]
	}
	return hidden
}
