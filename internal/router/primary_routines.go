package router

import (
	"encoding/hex"
	"maps"
	"slices"

	"slipstream/internal/gateway/statement"
)

// routineEffects is what the primary's routines can do to a session.
type routineEffects struct {
	// version changes with any routine, view or rule.
	version          string
	placeholderNames []string
	// volatileNames has the routines that are expected to change anything.
	volatileNames map[string]bool
	// writingNames has those whose source shows a write, and their callers. A call needs no replica to refuse it, and so no wait for one.
	writingNames map[string]bool
	// hidingNames has the routines for which statement.SessionEffects.HasHiddenState holds, and their callers.
	// alwaysHidesState is set if a trigger can run one.
	hidingNames      map[string]bool
	alwaysHidesState bool
}

// listRoutinesSQL omits Slipstream's own, which assign settings only for their transaction.
// A view or rule that calls set_config (OID 2078) counts as a trigger, because any statement may reach it.
const listRoutinesSQL = `SELECT pg_catalog.encode(pg_catalog.convert_to(proname, pg_catalog.getdatabaseencoding()), 'hex'),
	pg_catalog.encode(pg_catalog.convert_to(pg_catalog.concat_ws(' ', CASE WHEN lanname NOT IN ('c', 'internal') THEN prosrc END,
		pg_catalog.pg_get_function_sqlbody(p.oid)), pg_catalog.getdatabaseencoding()), 'hex'),
	prorettype IN ('pg_catalog.trigger'::pg_catalog.regtype, 'pg_catalog.event_trigger'::pg_catalog.regtype), provolatile = 'v'
FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
WHERE p.oid >= 16384 AND nspname <> 'slipstream'
UNION ALL SELECT '', pg_catalog.encode(pg_catalog.convert_to(pg_catalog.pg_get_ruledef(oid), pg_catalog.getdatabaseencoding()), 'hex'), true, false
FROM pg_catalog.pg_rewrite WHERE oid >= 16384 AND pg_catalog.strpos(ev_action::pg_catalog.text, ':funcid 2078 ') > 0`

func (s *session) readRoutines(c *connection, version string) (*routineEffects, error) {
	rows, err := s.queryPrimary(c, listRoutinesSQL)
	if err != nil {
		return nil, err
	}
	routines := &routineEffects{version: version, volatileNames: map[string]bool{}}
	placeholderNames, callers := map[string]bool{}, map[string][]string{}
	var hidingNames, writingNames, triggerNames []string
	for _, row := range rows {
		decodedName, _ := hex.DecodeString(row[0])
		source, _ := hex.DecodeString(row[1])
		name, isTrigger, isVolatile := statement.LowerASCII(string(decodedName)), row[2] == "t", row[3] == "t"
		effects := statement.SessionEffects{PlaceholderNames: placeholderNames}
		if effects.AddCode(string(source)); effects.HasHiddenState || effects.HasUnknownCalls {
			hidingNames = append(hidingNames, name)
		}
		if effects.MayWrite && isVolatile && !isTrigger {
			writingNames = append(writingNames, name)
		}
		if isTrigger {
			triggerNames = append(triggerNames, name)
		}
		if isVolatile || effects.MayAssign {
			routines.volatileNames[name] = true
		}
		for called := range effects.Calls {
			callers[called] = append(callers[called], name)
		}
	}
	routines.hidingNames, routines.writingNames = addCallers(hidingNames, callers), addCallers(writingNames, callers)
	routines.alwaysHidesState = slices.ContainsFunc(triggerNames, func(name string) bool { return routines.hidingNames[name] })
	routines.placeholderNames = slices.Collect(maps.Keys(placeholderNames))
	return routines, nil
}

// addCallers returns names with their direct and indirect callers.
func addCallers(names []string, callers map[string][]string) map[string]bool {
	reached := map[string]bool{}
	for ; len(names) > 0; names = names[1:] {
		if name := names[0]; !reached[name] {
			reached[name], names = true, append(names, callers[name]...)
		}
	}
	return reached
}

// canHideState reports whether statements with effects may have left state through a routine that no export shows.
func (r *routineEffects) canHideState(effects *statement.SessionEffects) bool {
	return r.alwaysHidesState || mayCallAny(effects, r.hidingNames)
}

func mayCallAny(effects *statement.SessionEffects, names map[string]bool) bool {
	for name := range effects.Calls {
		if names[name] {
			return true
		}
	}
	return effects.HasUnknownCalls && len(names) > 0
}
