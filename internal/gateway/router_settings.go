package gateway

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"slipstream/internal/gateway/plantrace"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire/routerlink"
)

// settingChanges tracks when a routed session's settings have to be read from its backend, and under which names.
// PostgreSQL lists every setting except the placeholders of custom parameters, whose names the gateway has to collect.
type settingChanges struct {
	// hasChangedSettings is set from a statement that may change a setting or create a placeholder to the next export.
	hasChangedSettings bool
	// hasLocalSettings is set from an assignment of a built-in parameter to the end of its transaction.
	hasLocalSettings bool
	// hasNamedObject is set from an assignment of one of catalogSettings to the next export.
	hasNamedObject bool
	// hasRunNativeCode is set from runsNativeCode to the next export.
	hasRunNativeCode bool
	// exportedSettings is the result of the last export. hasRoundedSetting is set if that lacks digits of a value.
	exportedSettings  routerlink.Settings
	hasRoundedSetting bool
	// assignedValues has the latest constant that a statement has assigned to each parameter for the session.
	assignedValues map[string]string
	// analysisSettings is that part of the last export.
	analysisSettings routerlink.Settings
	// hasUnreportedCommit is set if such a change has been committed.
	hasUnreportedCommit bool
	// hasUnknownPlaceholder is set once a SET command may have assigned a custom parameter whose name is unknown.
	hasUnknownPlaceholder bool
	// hasComputedSQL is set once SQL has run whose text is unknown.
	hasComputedSQL bool
	// placeholders has the names that may exist, with true for those that the last export has found.
	placeholders map[string]bool
}

func (c *settingChanges) noteCommit() { c.hasUnreportedCommit = c.hasChangedSettings }

// noteRoutedAssignments precedes a statement with the visible assignments. The store reports the names that are unknown.
func (s *session) noteRoutedAssignments(assignments []statement.Assignment) {
	c := &s.router.settingChanges
	for _, assignment := range assignments {
		c.hasChangedSettings = c.hasChangedSettings || !assignment.IsLocal || !assignment.Name.IsKnown
		if !assignment.Name.IsKnown {
			continue
		}
		name := statement.LowerASCII(assignment.Name.Value)
		s.noteAssignedName(name)
		c.hasNamedObject = c.hasNamedObject || !assignment.IsLocal && slices.Contains(catalogSettings, name)
		if value := assignment.Value; value.IsKnown && !assignment.IsLocal && routerlink.MayBeReal(value.Value) &&
			len(c.assignedValues) < statement.MaxPlaceholderCount {
			addToMap(&c.assignedValues, name, value.Value)
		}
	}
}

// noteAssignedName records the lower-case name in a SET command or clause, or one that the store has reported for a call of set_config.
func (s *session) noteAssignedName(name string) {
	c := &s.router.settingChanges
	s.router.notePlanAssignment(name)
	switch {
	case name == "seed":
		s.hasRandomSeed = true
	case !statement.IsCustomSettingName(name):
		c.hasLocalSettings = true
	case isGatewaySetting(name) || c.placeholders[name]:
	case len(c.placeholders) >= statement.MaxPlaceholderCount || !statement.IsPlainSettingName(name):
		c.hasChangedSettings, c.hasUnknownPlaceholder = true, true
	default:
		c.hasChangedSettings = true
		addToMap(&c.placeholders, name, false)
	}
}

// isGatewaySetting reports whether a lower-case name is one that the gateway assigns, or reports from its own copy.
func isGatewaySetting(name string) bool {
	return strings.HasPrefix(name, settingPrefix) || strings.HasPrefix(name, statement.StoredSettingPrefix) ||
		strings.HasPrefix(name, "slipstream_gateway.") ||
		traceDefaults[name] != "" || statement.IsTransactionMode(name)
}

// noteHiddenAssignments covers the settings that a query with the effects found can change through functions.
func (s *session) noteHiddenAssignments(query *statement.Statement, found statementEffects) {
	if found&changesSettings == 0 {
		return
	}
	r := &s.router
	query = s.resolveExecute(query)
	isComputed := found&computesSQL != 0
	isInRoutine := isComputed || s.definitionIndex.hasDefinitionWithEffect(query.Words, changesSettings)
	callsOnlyVisibly := !isInRoutine && query.Command == statement.CommandOther &&
		countWord(query.Words, setConfigWord) == len(query.Assignments)
	r.hasChangedSettings = r.hasChangedSettings || !callsOnlyVisibly
	r.hasComputedSQL, r.isPrivate = r.hasComputedSQL || isComputed, r.isPrivate || isComputed
}

// noteTracedCommands covers the calls of set_config, and the commands and objects of computed SQL and DO blocks, which only the trace shows.
func (s *session) noteTracedCommands(found *plantrace.Findings) {
	r := &s.router
	for name := range found.AssignedNames {
		s.noteAssignedName(name)
	}
	if r.hasComputedSQL && r.routines != nil {
		for oid := range found.ObjectOIDs {
			s.noteReachedState(r.routines.byOwner[oid])
		}
	}
	if r.hasComputedSQL && (found.PreparesStatement || found.CommandWords[deallocateWord]) {
		r.hasUnknownStatements = true
	}
}

var deallocateWord = getNameWord("deallocate")

func countWord(words []statement.TokenHash, counted statement.TokenHash) (count int) {
	for _, word := range words {
		if word == counted {
			count++
		}
	}
	return count
}

// runHiddenRequests calls run between two transactions, and returns its result. The client gets none of its errors.
func (s *session) runHiddenRequests(run func() bool) bool {
	hadError, errorCode, outputSize := s.hasError, s.errorCode, len(s.clientOutput)
	s.hasError = false
	s.rollbackBlock()
	hasSucceeded := run()
	if s.fatalError != nil {
		return false
	}
	s.hasError, s.errorCode, s.clientOutput = hadError, errorCode, s.clientOutput[:min(outputSize, len(s.clientOutput))]
	return hasSucceeded
}

// exportSettings adds the session's settings to report, between two transactions. If it fails, as by the client's own
// statement_timeout, the session is pinned until an export succeeds.
func (s *session) exportSettings(report *routerlink.Report) {
	c := &s.router.settingChanges
	var settings []routerlink.Setting
	isExported := s.runHiddenRequests(func() bool {
		s.queueSettingsQuery(c.placeholders, func(setting routerlink.Setting) { settings = append(settings, setting) })
		return s.drain() && s.readSettings()
	})
	if c.hasChangedSettings, c.hasUnreportedCommit = !isExported, !isExported; !isExported {
		return
	}
	if status := s.server.config.Publisher.GetStatus(); c.hasNamedObject && status.Published { // The session's next replica needs that object too.
		s.clientOutput = s.server.config.Routers.GetHistory().getPoint(status.Position).AppendMessage(s.clientOutput)
	}
	c.hasNamedObject = false
	clear(c.placeholders)
	c.hasRoundedSetting = false
	for index := range settings {
		setting := &settings[index]
		if setting.IsPlaceholder {
			addToMap(&c.placeholders, setting.Name, true)
		} else if !setting.RestorePrecision(c.assignedValues[setting.Name]) {
			c.hasRoundedSetting = true
		}
	}
	for index, name := range settingNames {
		if value := s.settings.values[index]; value != defaultSettings[index] || slices.Contains(s.login.listStatedSettings(), name) {
			settings = append(settings, routerlink.Setting{Name: name, Value: value})
		}
	}
	report.HasSettings, report.Settings = true, routerlink.EncodeSettings(settings)
	if c.hasRunNativeCode && report.Settings != c.exportedSettings {
		s.router.plans.noteAssignment(settingInPlans)
	}
	c.exportedSettings, c.analysisSettings, c.hasRunNativeCode = report.Settings, report.Settings.SelectAnalysisSettings(), false
	report.MaxStaleness = routerlink.UnstatedStaleness
	if s.settings.values[0] != unstatedStaleness {
		report.MaxStaleness = s.settings.requirement.MaxStaleness
	}
}

// queueSettingsQuery reads the assigned settings, including placeholders. Their names need no quoting, because of IsPlainSettingName.
func (s *session) queueSettingsQuery(placeholders map[string]bool, consume func(routerlink.Setting)) {
	names := slices.AppendSeq([]string{"role", "session_authorization"}, maps.Keys(placeholders))
	s.queueKeyedRowQuery("SELECT * FROM slipstream.list_session_settings('{"+strings.Join(names, ",")+"}', "+formatSettingReads(names)+")", func(columns []string) {
		value, _ := hex.DecodeString(columns[1])
		setting := routerlink.Setting{Name: columns[0], Value: string(value),
			IsPlaceholder: columns[2] == "t" && strings.Contains(columns[0], ".")}
		if !isGatewaySetting(setting.Name) && (setting.Name != "session_authorization" || setting.Value != s.login.name) {
			consume(setting)
		}
	})
}

// recordAnalysisSettings follows the request that prepares a named statement. Only a query has taken a snapshot by then.
func (s *session) recordAnalysisSettings(prepared *preparedStatement) {
	c := &s.router.settingChanges
	if prepared.Kind != statement.Query || !c.hasChangedSettings && !c.hasLocalSettings {
		prepared.settings = c.analysisSettings
		return
	}
	found := map[string]routerlink.Setting{}
	s.queueSettingsQuery(nil, func(setting routerlink.Setting) {
		if setting.AffectsAnalysis() {
			found[setting.Name] = setting
			prepared.settings = routerlink.EncodeSettings(slices.Collect(maps.Values(found)))
		}
	})
}
