package gateway

import (
	"context"
	"encoding/hex"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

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
	// hasLocalFormats is set from a local or reverted assignment of one of formatSettingNames to the next Attach.
	hasLocalFormats bool
	// hasAssignedFormats is set from any other assignment of one of them to the next export.
	hasAssignedFormats bool
	// analysisSettings is that part of the last export.
	analysisSettings routerlink.Settings
	// hasUnreportedCommit is set if such a change has been committed.
	hasUnreportedCommit bool
	// hasUnknownPlaceholder is set once a SET command may have assigned a custom parameter whose name is unknown.
	hasUnknownPlaceholder bool
	// hasComputedSQL is set once SQL has run whose text is unknown. No other client may then get the connection.
	hasComputedSQL bool
	// placeholders has the names that may exist, with true for those that the last export has found.
	placeholders map[string]bool
}

// formatSettingNames are the parameters that give a constant its value. SET TIME ZONE has the name "time".
var formatSettingNames = []string{"time", "timezone", "timezone_abbreviations", "datestyle", "intervalstyle", "lc_monetary", "array_nulls"}

// formatAssignmentPattern matches code that assigns one of formatSettingNames.
var formatAssignmentPattern = regexp.MustCompile(`(?i)\b((re)?set\s+((local|session)\s+)?"?|set_config\s*\(\s*(e?'+|\$\w*\$))(time\s+zone|` + strings.Join(formatSettingNames[1:], "|") + `)\b`)

// isFormatClause reports whether clause, an element of pg_proc.proconfig, assigns one of formatSettingNames.
func isFormatClause(clause []byte) bool {
	name, _, _ := strings.Cut(string(clause), "=")
	return slices.Contains(formatSettingNames, statement.LowerASCII(name))
}

func (c *settingChanges) noteCommit() { c.hasUnreportedCommit = c.hasChangedSettings }

func (c *settingChanges) noteAssignments(assignments []statement.Assignment) {
	for _, assignment := range assignments {
		c.hasChangedSettings = c.hasChangedSettings || !assignment.IsLocal || !assignment.Name.IsKnown
		if assignment.Name.IsKnown {
			name := statement.LowerASCII(assignment.Name.Value)
			c.hasLocalSettings = c.hasLocalSettings || !strings.Contains(name, ".")
			if slices.Contains(formatSettingNames, name) {
				c.hasLocalFormats, c.hasAssignedFormats = c.hasLocalFormats || assignment.IsLocal, c.hasAssignedFormats || !assignment.IsLocal
			}
			c.noteName(name)
		}
	}
}

// noteName records the name in a SET command, or one that the store has reported for a call of set_config.
func (c *settingChanges) noteName(name string) {
	if !strings.Contains(name, ".") || isGatewaySetting(name) || c.placeholders[name] {
		return
	}
	c.hasChangedSettings = true
	if len(c.placeholders) >= statement.MaxPlaceholderCount || !statement.IsPlainSettingName(name) {
		c.hasUnknownPlaceholder = true
		return
	}
	if c.placeholders == nil {
		c.placeholders = map[string]bool{}
	}
	c.placeholders[name] = false
}

// isGatewaySetting reports whether a lower-case name is one that the gateway assigns, or reports from its own copy.
func isGatewaySetting(name string) bool {
	return strings.HasPrefix(name, settingPrefix) || strings.HasPrefix(name, statement.StoredSettingPrefix) ||
		strings.HasPrefix(name, "slipstream_gateway.") ||
		traceDefaults[name] != "" || statement.IsTransactionMode(name)
}

// noteHiddenAssignments covers the settings that a query with the effects found can change through functions.
func (s *session) noteHiddenAssignments(query *statement.Statement, found statementEffects) bool {
	if !query.HasEffects && found&changesSettings == 0 {
		return true
	}
	routines, c := s.loadRoutines(), &s.router.settingChanges
	if routines == nil {
		return false
	}
	query = s.resolveExecute(query)
	c.hasChangedSettings = c.hasChangedSettings || routines.reachesNativeCode(query)
	if found&changesSettings == 0 {
		return !s.hasError
	}
	isComputed := found&computesSQL != 0
	isInRoutine := isComputed || s.definitionIndex.hasDefinitionWithEffect(query.Words, changesSettings)
	callsOnlyVisibly := !isInRoutine && query.Command == statement.CommandOther &&
		countWord(query.Words, setConfigWord) == len(query.Assignments)
	c.hasChangedSettings, c.hasComputedSQL = c.hasChangedSettings || !callsOnlyVisibly, c.hasComputedSQL || isComputed
	if (isComputed || query.Command == statement.CommandDo) && slices.Contains(query.Words, setWord) || isInRoutine && routines.computesName {
		c.hasUnknownPlaceholder = true
	} else if isInRoutine {
		for _, name := range routines.assignedNames {
			c.noteName(name)
		}
	}
	return !s.hasError
}

// noteTracedCommands covers the commands of computed SQL, whose text only the trace shows.
func (r *routerSession) noteTracedCommands(found *plantrace.Findings) {
	for name := range found.AssignedNames {
		r.noteName(name)
	}
	if r.hasComputedSQL && (found.PreparesStatement || found.CommandWords[deallocateWord]) {
		r.hasUnknownStatements = true
	}
}

var deallocateWord = getNameWord("deallocate")

var setWord, setConfigWord = statement.AppendWords(nil, "set")[0], statement.AppendWords(nil, "set_config")[0]

func countWord(words []statement.TokenHash, counted statement.TokenHash) (count int) {
	for _, word := range words {
		if word == counted {
			count++
		}
	}
	return count
}

// exportSettings adds the session's settings to report, between two transactions. If it fails, as by the client's own
// statement_timeout, the client gets no error, and the session is pinned until an export succeeds.
func (s *session) exportSettings(report *routerlink.Report) {
	c := &s.router.settingChanges
	hadError, errorCode, outputSize := s.hasError, s.errorCode, len(s.clientOutput)
	s.hasError = false
	s.rollbackBlock()
	var settings []routerlink.Setting
	s.queueSettingsQuery(c.placeholders, func(setting routerlink.Setting) { settings = append(settings, setting) })
	isExported := s.drain() && s.readSettings()
	if s.fatalError != nil {
		return
	}
	s.hasError, s.errorCode, s.clientOutput = hadError, errorCode, s.clientOutput[:min(outputSize, len(s.clientOutput))]
	if c.hasChangedSettings, c.hasUnreportedCommit = !isExported, !isExported; !isExported {
		return
	}
	clear(c.placeholders)
	for _, setting := range settings {
		if setting.IsPlaceholder {
			c.placeholders[setting.Name] = true
		}
	}
	for index, name := range settingNames {
		if value := s.settings.values[index]; value != defaultSettings[index] || slices.Contains(s.login.listStatedSettings(), name) {
			settings = append(settings, routerlink.Setting{Name: name, Value: value})
		}
	}
	report.HasSettings, report.Settings = true, routerlink.EncodeSettings(settings)
	analysisSettings := report.Settings.SelectAnalysisSettings()
	c.hasLocalFormats, c.hasAssignedFormats = c.hasLocalFormats || c.hasAssignedFormats && analysisSettings == c.analysisSettings, false
	report.MaxStaleness, c.analysisSettings = routerlink.UnstatedStaleness, analysisSettings
	if s.settings.values[0] != unstatedStaleness {
		report.MaxStaleness = s.settings.requirement.MaxStaleness
	}
}

// queueSettingsQuery reads the assigned settings, including placeholders. Their names need no quoting, because of IsPlainSettingName.
func (s *session) queueSettingsQuery(placeholders map[string]bool, consume func(routerlink.Setting)) {
	names := slices.AppendSeq([]string{"role", "session_authorization"}, maps.Keys(placeholders))
	s.backend.queueRowQuery("SELECT * FROM slipstream.list_session_settings('{"+strings.Join(names, ",")+"}', ARRAY[slipstream.current_setting('"+
		strings.Join(names, "', true), slipstream.current_setting('")+"', true)])", func(columns []string) {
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

// routineSettings is what the database's routines can do to settings.
type routineSettings struct {
	catalogRevision uint64
	// assignedNames are the custom parameters that their SET commands and clauses name. computesName is set if one may assign another.
	assignedNames []string
	computesName  bool
	// nativeCallers has the names of the volatile C functions, such as set_limit, and of the routines that can call one.
	nativeCallers map[statement.TokenHash]bool
}

type routineCache struct {
	current atomic.Pointer[routineSettings]
	// loading serializes the reads of the catalog.
	loading sync.Mutex
}

const listRoutinesSQL = `
	SELECT convert_to(proname, getdatabaseencoding()), lanname IN ('c', 'internal') AND provolatile = 'v',
		convert_to(concat_ws(' ', CASE WHEN lanname NOT IN ('c', 'internal') THEN prosrc END, pg_get_function_sqlbody(p.oid),
			(SELECT string_agg(';set ' || split_part(clause, '=', 1) || ' = 1', ' ') FROM unnest(proconfig) clause)), getdatabaseencoding())
	FROM pg_proc p JOIN pg_language l ON l.oid = prolang
	WHERE p.oid >= 16384 AND pronamespace NOT IN ('slipstream'::regnamespace, 'pg_catalog'::regnamespace)
		AND prorettype <> 'trigger'::regtype`

// loadRoutines returns nil after an error.
func (s *session) loadRoutines() *routineSettings {
	cache, catalogRevision := &s.server.routers.routines, s.server.config.Publisher.CatalogRevision()
	current := cache.current.Load()
	if current != nil && current.catalogRevision >= catalogRevision {
		return current
	}
	var err error
	s.poller.RunBlocking(func() {
		cache.loading.Lock()
		defer cache.loading.Unlock()
		if current = cache.current.Load(); current == nil || current.catalogRevision < catalogRevision {
			if current, err = s.server.catalog.readRoutines(catalogRevision); err == nil {
				cache.current.Store(current)
			}
		}
	})
	if err != nil {
		s.fail(errChangedDefinition)
		s.server.failures.Warn(s.server.config.Logger, "could not read the routines for a router's session", err)
		return nil
	}
	return current
}

func (c *catalog) readRoutines(catalogRevision uint64) (routines *routineSettings, err error) {
	err = c.run(func(ctx context.Context, conn *pgx.Conn) error {
		routines = &routineSettings{catalogRevision: catalogRevision, nativeCallers: map[statement.TokenHash]bool{}}
		callers := map[statement.TokenHash][]statement.TokenHash{}
		var reached []statement.TokenHash
		var name, source []byte
		var isVolatileNative bool
		rows, _ := conn.Query(ctx, listRoutinesSQL)
		_, err := pgx.ForEachRow(rows, []any{&name, &isVolatileNative, &source}, func() error {
			routines.addAssignments(source)
			nameWords := statement.AppendWords(nil, name)
			if isVolatileNative {
				reached = append(reached, nameWords...)
			}
			for _, word := range statement.CompactWords(statement.AppendWords(nil, source)) {
				callers[word] = append(callers[word], nameWords...)
			}
			return nil
		})
		for ; len(reached) > 0; reached = reached[1:] {
			if word := reached[0]; !routines.nativeCallers[word] {
				routines.nativeCallers[word], reached = true, append(reached, callers[word]...)
			}
		}
		return err
	})
	return routines, err
}

func (r *routineSettings) reachesNativeCode(query *statement.Statement) bool {
	return slices.ContainsFunc(query.Words, func(word statement.TokenHash) bool { return r.nativeCallers[word] })
}

func (r *routineSettings) addAssignments(source []byte) {
	var effects statement.SessionEffects
	effects.AddCode(string(source))
	r.computesName = r.computesName || effects.HiddenState&statement.HiddenUnusualName != 0
	for name := range effects.AssignedNames {
		if len(r.assignedNames) <= statement.MaxPlaceholderCount && !slices.Contains(r.assignedNames, name) {
			r.assignedNames = append(r.assignedNames, name)
		}
	}
}
