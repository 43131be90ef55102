package router

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unique"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

const (
	// routineVersionSQL has the first OID of a user's object.
	routineVersionSQL = `(SELECT pg_catalog.concat(pg_catalog.count(*), ' ', pg_catalog.sum(xmin::pg_catalog.text::pg_catalog.int8))
		FROM (SELECT oid, xmin FROM pg_catalog.pg_proc UNION ALL SELECT oid, xmin FROM pg_catalog.pg_rewrite) routine WHERE oid >= 16384)`
	hasResourcesSQL = `EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable) OR EXISTS (SELECT FROM pg_catalog.pg_listening_channels())
		OR EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid())`
)

// digestSQL returns one value that shows what a trigger or a view can have changed unseen. It omits the other built-in
// settings than $names, because pg_settings costs more than most writes. It returns no row if only exportSQL can tell.
const digestSQL = `SELECT pg_catalog.md5(ROW(ARRAY(SELECT pg_catalog.current_setting(pg_catalog.unnest('{$names}'::pg_catalog.text[]), true)),
	(SELECT pg_catalog.count(*) FROM pg_catalog.pg_prepared_statement()), ` + routineVersionSQL + `)::pg_catalog.text)
WHERE pg_catalog.pg_my_temp_schema() = 0 AND NOT (` + hasResourcesSQL + `)`

// resultSettingNames are the built-in settings that can change a result, beside those that a session has assigned.
var resultSettingNames = slices.Concat(routerlink.ListAnalysisSettingNames(), []string{"bytea_output", "default_text_search_config",
	"extra_float_digits", "gin_fuzzy_search_limit", "lc_numeric", "lc_time", "quote_all_identifiers", "row_security", "statement_timeout", "xmlbinary"})

// exportSQL returns rows of a kind, a name and a value. $names stands for the settings that pg_settings does not list.
// 2615 is the OID of pg_namespace.
const exportSQL = `WITH defined AS MATERIALIZED (
	SELECT pg_catalog.lower(name COLLATE pg_catalog."C") AS name, setting, source FROM pg_catalog.pg_show_all_settings())
SELECT kind, name, pg_catalog.encode(pg_catalog.convert_to(setting, pg_catalog.getdatabaseencoding()), 'hex') FROM (
	SELECT 'setting', name, setting FROM defined WHERE source = 'session'
	UNION ALL SELECT 'hidden', name, pg_catalog.current_setting(name, true) FROM pg_catalog.unnest('{$names}'::pg_catalog.text[]) hidden(name)
		WHERE name <> ALL (ARRAY(SELECT name FROM defined))
	UNION ALL SELECT 'statement', '', name FROM pg_catalog.pg_prepared_statement()
	UNION ALL SELECT 'routines', ` + routineVersionSQL + `, ''
	UNION ALL SELECT 'pin', '', '' WHERE ` + hasResourcesSQL + `
	UNION ALL SELECT 'pin', 'temporary', '' WHERE EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refclassid = 2615 AND refobjid = pg_catalog.pg_my_temp_schema())
) exported(kind, name, setting) WHERE setting IS NOT NULL`

// gatewaySettingNames are placeholders on the primary, from where they return to the replicas.
var gatewaySettingNames = []string{statement.SettingPrefix + "max_staleness", statement.SettingPrefix + "min_lsn",
	statement.SettingPrefix + "wait_timeout", statement.SettingPrefix + "confirm_min_lsn"}

// exportState reads what the session's spans on the primary have changed, and returns the connection unless that pins the session.
// An export that fails, as by the client's statement_timeout, pins it until a later one succeeds.
func (s *session) exportState() error {
	if !s.routing.HasUnexportedState() {
		s.releaseHeld()
		return nil
	}
	isPinned, err := s.readBackendState(s.primary.held)
	if isPrimaryLoss(err) {
		return explainPrimaryLoss(err, false)
	}
	s.routing.NoteExport(isPinned || err != nil, time.Now())
	s.releaseHeld()
	return nil
}

func (s *session) readBackendState(c *connection) (isPinned bool, err error) {
	if c.backend.needsPosition {
		if _, err := s.readPosition(c); err != nil {
			return false, err
		}
	}
	previous := c.backend.digest
	if c.backend.digest, err = s.readDigest(c); isPrimaryLoss(err) || previous != "" && previous == c.backend.digest {
		return false, err
	}
	if isPinned, err = s.readFullState(c); err != nil {
		c.backend.digest = ""
	}
	return isPinned, err
}

func (s *session) readFullState(c *connection) (isPinned bool, err error) {
	s.server.metrics.exports.Inc()
	routines, effects := s.server.primary.routines.Load(), &c.backend.effects
	rows, err := s.queryPrimary(c, s.formatStateQuery(exportSQL, c, routines, nil))
	if err != nil {
		return false, err
	}
	if index := slices.IndexFunc(rows, func(row []string) bool { return row[0] == "routines" }); routines == nil || routines.version != rows[index][1] {
		if routines, err = s.readRoutines(c, rows[index][1]); err != nil {
			return false, err
		}
		s.server.primary.routines.Store(routines)
		if rows, err = s.queryPrimary(c, s.formatStateQuery(exportSQL, c, routines, nil)); err != nil {
			return false, err
		}
	}
	var settings []routerlink.Setting
	statementNames := map[string]bool{}
	for _, row := range rows {
		decoded, _ := hex.DecodeString(row[2])
		switch kind, name, value := row[0], row[1], string(decoded); {
		case kind == "pin":
			isPinned = true // A new statement can use a temporary table, which the session may drop and create again.
			s.primary.keepsConnection = s.primary.keepsConnection || name == "temporary" && len(c.backend.parsedNames) > 0
		case kind == "statement":
			statementNames[value] = true
		case kind == "routines", statement.IsTransactionMode(name), name == "session_authorization" && value == s.pool.parameters["user"]:
		case strings.HasPrefix(name, statement.SettingPrefix):
			if value != "" {
				settings = append(settings, routerlink.Setting{Name: name, Value: value})
			}
		default:
			settings = append(settings, routerlink.Setting{Name: name, Value: value, IsPlaceholder: kind == "hidden" && strings.Contains(name, ".")})
		}
	}
	exported := unique.Make(routerlink.EncodeSettings(settings))
	s.state.setSettings(exported)
	c.state.setSettings(exported)
	effects.HasHiddenState = effects.HasHiddenState || routines.canHideState(effects)
	return isPinned || effects.HasHiddenState, s.exportStatements(c, statementNames)
}

// formatStateQuery completes exportSQL or digestSQL with the names of the settings that the session may have, and further ones.
func (s *session) formatStateQuery(sql string, c *connection, routines *routineEffects, furtherNames []string) string {
	names := slices.Concat([]string{"role", "session_authorization"}, gatewaySettingNames, furtherNames)
	if names = slices.AppendSeq(names, maps.Keys(c.backend.effects.PlaceholderNames)); routines != nil {
		names = append(names, routines.placeholderNames...)
	}
	for _, setting := range s.state.settings.Value().Decode() {
		if statement.IsPlainSettingName(setting.Name) {
			names = append(names, setting.Name)
		}
	}
	slices.Sort(names)
	return strings.Replace(sql, "$names", strings.Join(slices.Compact(names), ","), 1)
}

// readDigest returns "" if the session's own statements may have assigned a setting, or if it has anything that pins it.
func (s *session) readDigest(c *connection) (string, error) {
	routines, effects := s.server.primary.routines.Load(), &c.backend.effects
	if routines == nil || effects.MayAssign || effects.HasHiddenState || len(c.backend.parsedNames) > 0 ||
		mayCallAny(effects, routines.volatileNames) || routines.canHideState(effects) {
		return "", nil
	}
	rows, err := s.queryPrimary(c, s.formatStateQuery(digestSQL, c, routines, resultSettingNames))
	if len(rows) == 0 {
		return "", err
	}
	return rows[0][0], nil
}

const listStatementsSQL = `SELECT hex_name, from_sql, statement, pg_catalog.array_to_string(parameter_types::pg_catalog.oid[], ' ')
	FROM pg_catalog.pg_prepared_statement(), pg_catalog.encode(pg_catalog.convert_to(name, pg_catalog.getdatabaseencoding()), 'hex') hex_name
	WHERE hex_name = ANY ('{$names}')`

// unmatchedSignature marks a statement whose result has other types by now than the client knows.
const unmatchedSignature = 1

// exportStatements updates the session's prepared statements. names are those that the backend has.
func (s *session) exportStatements(c *connection, names map[string]bool) error {
	for name := range c.state.statements {
		if !names[name] {
			s.setPrimaryStatement(c, name, routerlink.Definition{})
		}
	}
	var changedNames []string
	for name := range names {
		if !c.state.hasStatement(name) || c.backend.parsedNames[name] {
			changedNames = append(changedNames, hex.EncodeToString([]byte(name)))
		}
	}
	const batchSize = maxRequestSize / 128 // A Describe and a Sync have fewer bytes than the divisor.
	for batch := range slices.Chunk(changedNames, batchSize) {
		rows, err := s.queryPrimary(c, strings.Replace(listStatementsSQL, "$names", strings.Join(batch, ","), 1))
		if err == nil {
			err = s.addStatements(c, rows)
		}
		if err != nil {
			return err
		}
	}
	clear(c.backend.parsedNames)
	return nil
}

// addStatements takes rows of listStatementsSQL.
func (s *session) addStatements(c *connection, rows [][]string) error {
	var messages []byte
	for _, row := range rows {
		name, _ := hex.DecodeString(row[0])
		row[0], messages = string(name), pgwire.AppendMessage(pgwire.AppendMessage(messages, 'D', "S", string(name), pgwire.Terminator), 'S')
	}
	descriptions, err := s.runOnBackend(c, messages, len(rows))
	if err != nil {
		return err
	}
	for index, row := range rows {
		name, isFromSQL, text := row[0], row[1] == "t", row[2]
		if err := descriptions[index].err; err != nil && err.getField('C') != pgerrcode.FeatureNotSupported {
			s.primary.keepsConnection = true // It may be valid again in a later transaction, as with a temporary table or SET LOCAL.
		}
		definition := routerlink.Definition{Settings: s.state.settings.Value().SelectAnalysisSettings()}
		if isFromSQL {
			if definition.Source = s.findPrepareCommand(name, text); definition.Source == "" {
				return errors.New("the command that has prepared a statement is unknown")
			}
		} else {
			typeOIDs := strings.Fields(row[3])
			types := binary.BigEndian.AppendUint16(nil, uint16(len(typeOIDs)))
			for _, typeOID := range typeOIDs {
				parsed, _ := strconv.ParseUint(typeOID, 10, 32)
				types = binary.BigEndian.AppendUint32(types, uint32(parsed))
			}
			definition.Source = string(pgwire.AppendMessage(nil, 'P', name, pgwire.Terminator, text, pgwire.Terminator, string(types)))
			if descriptions[index].signature.HasUserTypes {
				s.routing.NoteUserTypes()
			}
			if definition.Signature = descriptions[index].signature.GetHash(true); descriptions[index].err != nil {
				definition.Signature = unmatchedSignature
			}
		}
		s.setPrimaryStatement(c, name, definition)
	}
	return nil
}

// findPrepareCommand returns the Query message that prepares name, or "". PostgreSQL keeps the whole query string, whose
// other statements must not run again.
func (s *session) findPrepareCommand(name, sql string) (source string) {
	for scanner := statement.NewScanner(sql, s.getDialect()); scanner.HasNext(); {
		if next := scanner.Next(); next.Command == statement.CommandPrepare && next.Name[:min(len(next.Name), pgwire.MaxNameSize)] == name {
			if source != "" {
				return ""
			}
			source = string(pgwire.AppendMessage(nil, 'Q', next.Text, pgwire.Terminator))
		}
	}
	return source
}

// setPrimaryStatement records a statement that c has, or with a zero definition lacks. Reads also follow the session to the replicas.
func (s *session) setPrimaryStatement(c *connection, name string, definition routerlink.Definition) {
	c.state.setStatement(name, definition)
	s.state.setStatement(name, routerlink.Definition{})
	s.primary.statements.setStatement(name, routerlink.Definition{})
	if definition.Source == "" {
		return
	}
	var found statement.Routing
	found.Add(getSourceText(definition.Source), s.getDialect())
	needsPrimary := found.Target == statement.TargetPrimary || definition.Signature == unmatchedSignature
	if needsPrimary {
		s.primary.statements.setStatement(name, definition)
	}
	if !needsPrimary || s.primary.sharesStatements {
		s.state.setStatement(name, definition)
	}
}
