package router

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
	"unique"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// An export reads a session's state from its backend of the primary. Invariants:
//
//  1. A session is pinned only for state of its own that the export finds, or cannot read. Each export decides that anew.
//  2. PostgreSQL cannot list the placeholders of custom parameters, so the export probes each name that a statement of the session or
//     a definition assigns or reads. If all text hides a name, the value stays in the session's own backend, where exportNewNames finds it.
//  3. No query here takes a lock on a user's table.

// exportSQL returns rows of a kind, a name and a value. $names stands for the settings that pg_settings does not list.
// 2615 is the OID of pg_namespace.
var exportSQL = `WITH defined AS MATERIALIZED (
	SELECT pg_catalog.lower(name COLLATE pg_catalog."C") AS name, setting, source FROM pg_catalog.pg_show_all_settings())
SELECT kind, name, ` + formatHex("setting") + ` FROM (
	SELECT 'setting', name, setting FROM defined WHERE source = 'session'
	UNION ALL SELECT 'hidden', name, pg_catalog.current_setting(name, true) FROM pg_catalog.unnest('{$names}'::pg_catalog.text[]) hidden(name)
		WHERE name <> ALL (ARRAY(SELECT name FROM defined))
	UNION ALL SELECT 'statement', CASE WHEN from_sql THEN extract(epoch FROM prepare_time)::pg_catalog.text ELSE '' END, name
		FROM pg_catalog.pg_prepared_statement()
	UNION ALL SELECT 'routines', ` + routineVersionSQL + `, ''
	UNION ALL SELECT 'pin', CASE
		WHEN pg_catalog.pg_my_temp_schema() <> 0
			AND EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refclassid = 2615 AND refobjid = pg_catalog.pg_my_temp_schema())
			THEN '` + string(pinTemporaryObject) + `'
		WHEN EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable) THEN '` + string(pinHeldCursor) + `'
		WHEN EXISTS (SELECT FROM pg_catalog.pg_listening_channels()) THEN '` + string(pinListen) + `'
		WHEN EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid())
			THEN '` + string(pinAdvisoryLock) + `' END, ''
) exported(kind, name, setting) WHERE setting IS NOT NULL`

// gatewaySettingNames are placeholders on the primary, from where they return to the replicas.
var gatewaySettingNames = []string{statement.SettingPrefix + "max_staleness", statement.SettingPrefix + "min_lsn",
	statement.SettingPrefix + "wait_timeout", statement.SettingPrefix + "confirm_min_lsn"}

// backendExport is what the exports know about a backend of the primary.
type backendExport struct {
	// unboundAssignments has the calls of set_config with parameters, by the name of their prepared statement.
	unboundAssignments map[string][]statement.Assignment
	// placeholderDefaults has the values that RESET gives the placeholders which an export has found.
	placeholderDefaults map[string]string
	// pinCause is the result of the latest export.
	pinCause pinCause
}

// exportedState is the result of exportSQL.
type exportedState struct {
	settings []routerlink.Setting
	// statementVersions has the prepared statements, with the time of those that PREPARE has created.
	statementVersions map[string]string
	routineVersion    string
	pinCause          pinCause
}

// exportState reads what the session's spans on the primary have changed, and returns the connection unless that pins the session.
// An export that fails, as by the client's statement_timeout, pins it until a later one succeeds.
func (s *session) exportState() error {
	if !s.routing.HasUnexportedState() {
		s.releaseHeld()
		return nil
	}
	c := s.primary.held
	cause, err := s.readBackendState(c)
	if isPrimaryLoss(err) {
		return explainPrimaryLoss(err, false)
	}
	if err != nil {
		cause = pinFailedExport
	}
	s.notePin(c.backend, cause, err)
	s.routing.NoteExport(cause != "", time.Now())
	s.primary.sequences.noteExport(time.Now())
	s.releaseHeld()
	return nil
}

func (s *session) readBackendState(c *connection) (pinCause, error) {
	if c.backend.needsPosition {
		if _, err := s.readPosition(c); err != nil {
			return "", err
		}
	}
	exported, routines, err := s.readExportedState(c)
	if err != nil {
		return "", err
	}
	effects, previous, cause := &c.backend.effects, s.state.settings.Value().Decode(), exported.pinCause
	for index := range exported.settings {
		setting := &exported.settings[index]
		if !setting.RestorePrecision(effects.AssignedValues[setting.Name], getSettingValue(previous, setting.Name)) {
			cause = cmp.Or(cause, pinSettingValue)
		}
	}
	settings := unique.Make(routerlink.EncodeSettings(exported.settings))
	s.state.setSettings(settings)
	c.state.setSettings(settings)
	effects.HiddenState |= routines.findHiddenState(effects)
	effects.ForgetIdentifiers()
	clear(effects.AssignedValues)
	if cause == pinTemporaryObject && s.statements.sqlCount > 0 {
		s.primary.keepsConnection = true // A statement can use a temporary table, which the Query that executes it may first create again.
	}
	return cmp.Or(cause, getHiddenStateCause(effects.HiddenState)), s.exportStatements(c, exported.statementVersions)
}

// readExportedState runs exportSQL with the names of the primary's present definitions, which it also returns.
func (s *session) readExportedState(c *connection) (exportedState, *routineEffects, error) {
	s.server.metrics.exports.Inc()
	routines := s.server.primary.routines.Load()
	exported, err := s.queryState(c, s.listProbedNames(c, routines))
	if err != nil || routines != nil && routines.version == exported.routineVersion {
		return exported, routines, err
	}
	if routines, err = s.readRoutines(c, exported.routineVersion); err != nil {
		return exported, nil, err
	}
	s.server.primary.routines.Store(routines)
	exported, err = s.queryState(c, s.listProbedNames(c, routines))
	return exported, routines, err
}

// listProbedNames returns the parameters that the backend may have, of those that pg_settings may lack. routines can be nil.
func (s *session) listProbedNames(c *connection, routines *routineEffects) []string {
	names := slices.Concat([]string{"role", "session_authorization"}, gatewaySettingNames)
	if names = slices.AppendSeq(names, maps.Keys(c.backend.effects.ReadNames)); routines != nil {
		names = append(names, routines.customNames...)
	}
	for name := range c.backend.effects.AssignedNames {
		if statement.IsCustomSettingName(name) {
			names = append(names, name)
		}
	}
	for _, setting := range s.state.settings.Value().Decode() {
		if statement.IsPlainSettingName(setting.Name) {
			names = append(names, setting.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// queryState takes names that satisfy statement.IsPlainSettingName.
func (s *session) queryState(c *connection, names []string) (exportedState, error) {
	exported := exportedState{statementVersions: map[string]string{}}
	rows, err := s.queryPrimary(c, strings.Replace(exportSQL, "$names", strings.Join(names, ","), 1))
	if err != nil {
		return exported, err
	}
	for _, row := range rows {
		switch kind, name, value := row[0], row[1], decodeHex(row[2]); {
		case kind == "pin":
			exported.pinCause = pinCause(name)
		case kind == "statement":
			exported.statementVersions[value] = name
		case kind == "routines":
			exported.routineVersion = name
		case statement.IsTransactionMode(name), name == "session_authorization" && value == s.pool.parameters["user"]:
		case strings.HasPrefix(name, statement.SettingPrefix):
			if value != "" {
				exported.settings = append(exported.settings, routerlink.Setting{Name: name, Value: value})
			}
		default:
			isPlaceholder := kind == "hidden" && statement.IsCustomSettingName(name)
			exported.settings = append(exported.settings, routerlink.Setting{Name: name, Value: value, IsPlaceholder: isPlaceholder})
		}
	}
	exported.settings, err = s.removePlaceholderDefaults(c, exported.settings)
	return exported, err
}

// removePlaceholderDefaults drops the placeholders whose value comes from the server's configuration or from the login. As settings
// of the session they would no longer follow a reload. Only a reset shows where a placeholder's value comes from.
func (s *session) removePlaceholderDefaults(c *connection, settings []routerlink.Setting) ([]routerlink.Setting, error) {
	backend, known := c.backend, s.state.settings.Value().Decode()
	var names, commands []string
	for _, setting := range settings {
		isAssigned := backend.effects.AssignedNames[setting.Name] || findSetting(known, setting.Name) != nil
		if setting.IsPlaceholder && setting.Value != "" && !isAssigned && backend.placeholderDefaults[setting.Name] != setting.Value {
			names = append(names, setting.Name)
			commands = append(commands, "SET LOCAL "+quoteName(setting.Name)+" TO DEFAULT",
				"SELECT "+formatHex("pg_catalog.current_setting("+quoteValue(setting.Name)+")"))
		}
	}
	if len(names) > 0 {
		rows, err := s.queryPrimary(c, strings.Join(commands, ";"))
		if err != nil {
			return nil, err
		}
		if backend.placeholderDefaults == nil {
			backend.placeholderDefaults = map[string]string{}
		}
		for index, row := range rows {
			backend.placeholderDefaults[names[index]] = decodeHex(row[0])
		}
	}
	return slices.DeleteFunc(settings, func(setting routerlink.Setting) bool {
		return setting.IsPlaceholder && setting.Value != "" && backend.placeholderDefaults[setting.Name] == setting.Value
	}), nil
}

// exportNewNames precedes a request on a replica. If that reads a custom parameter which no export has probed, the session's idle
// backend of the primary is asked for it. That backend is not needed otherwise, so its loss is no error.
func (s *session) exportNewNames(request []byte) {
	p, connections := s.primary, &s.server.primary.route.connections
	c := cmp.Or(p.held, p.last)
	if c == nil || s.routing.IsBoundToPrimary() {
		return
	}
	names := s.addNewReadNames(c.backend, request)
	if len(names) == 0 || p.held == nil && !connections.borrowIfIdle(c, time.Now()) {
		return
	}
	p.held = c
	exported, err := s.queryState(c, names)
	if isPrimaryLoss(err) {
		s.discardHeld()
		return
	}
	defer s.releaseHeld()
	found := slices.DeleteFunc(exported.settings, func(setting routerlink.Setting) bool {
		return !setting.IsPlaceholder || !slices.Contains(names, setting.Name)
	})
	if len(found) > 0 {
		s.state.addSettings(found)
		c.state.addSettings(found)
		p.needsAttach = true
	}
}

// addNewReadNames returns the custom parameters that request reads, and that the backend's exports have not probed so far.
func (s *session) addNewReadNames(backend *primaryBackend, request []byte) (names []string) {
	var found statement.SessionEffects
	for message := range pgwire.SplitMessages(request) {
		if message[0] != 'Q' && message[0] != 'P' {
			continue
		}
		if sql := getSourceText(string(message)); statement.MayReadSetting(sql) {
			found.AddStatements(sql, s.getDialect())
		}
	}
	for name := range found.ReadNames {
		if backend.effects.ReadNames[name] || backend.effects.AssignedNames[name] || strings.HasPrefix(name, statement.SettingPrefix) {
			continue
		}
		if backend.effects.AddReadName(name); findSetting(s.state.settings.Value().Decode(), name) == nil {
			names = append(names, name)
		}
	}
	return names
}
