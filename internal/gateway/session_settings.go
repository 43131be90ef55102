package gateway

import (
	"bytes"
	"strings"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

const connectionCheckSetting = "client_connection_check_interval"

// sessionSettings caches the values that the gateway's settings have in a session's backend.
// The backend is the authority, which gives them PostgreSQL's scoping and rollback rules.
type sessionSettings struct {
	values      settingValues
	requirement snapshot.FreshnessRequirement
	// isCurrent is cleared by anything that may have changed the backend's values.
	isCurrent bool
	// minPositionStatedAt follows the write behind requirement.MinPosition.
	minPositionStatedAt snapshot.Instant
}

// update stores values that were read from the backend.
func (s *sessionSettings) update(values settingValues) *pgwire.Error {
	var requirement snapshot.FreshnessRequirement
	for index, name := range settingNames {
		if err := applySetting(&requirement, name, values[index]); err != nil {
			s.isCurrent = false
			return err
		}
	}
	if requirement.MinPosition != s.requirement.MinPosition {
		s.minPositionStatedAt = snapshot.Now()
	}
	s.values, s.requirement, s.isCurrent = values, requirement, true
	return nil
}

// noteAssignments records assignments that are about to run in the current transaction.
// It reports whether one of them may give a setting of the gateway a value that was not checked.
func (s *session) noteAssignments(assignments []statement.Assignment) (isUnchecked bool) {
	for _, assignment := range assignments {
		name := statement.LowerASCII(assignment.Name.Value)
		if assignment.Name.IsKnown && !strings.HasPrefix(name, settingPrefix) && name != statement.AllSettings && name != connectionCheckSetting {
			continue
		}
		s.settings.isCurrent, s.transaction.changedSettings = false, true
		isUnchecked = isUnchecked || !assignment.Name.IsKnown || !assignment.Value.IsKnown && !assignment.IsReset
		if name == statement.AllSettings {
			s.block.Load().needsCommitCheck = true // verifyBlock ends the trace that it starts.
		}
		if name == minLSNSetting {
			s.settings.minPositionStatedAt = snapshot.Now() // An equal value can be from another timeline.
		}
	}
	return isUnchecked
}

// readSettings brings s.settings up to date. SHOW takes no snapshot, so it can precede an import.
func (s *session) readSettings() bool {
	if s.settings.isCurrent {
		return true
	}
	if len(s.transaction.prologue) > 0 && !s.ensureImportableBlock() {
		return false
	}
	values, ok := s.showSettings()
	return ok && s.check(s.settings.update(values))
}

func (s *session) showSettings() (settingValues, bool) {
	for _, name := range settingNames {
		s.backend.queueCommand(command{sql: "SHOW " + statement.GetStoredName(name)}, responseCollect)
	}
	s.backend.queueRowQuery("SHOW "+connectionCheckSetting, func(values []string) { s.checksClientConnection.Store(values[0] != "0") })
	ok := s.drain()
	return settingValues(s.backend.takeValues(len(settingNames))), ok
}

// getRequirement returns the requirement of the current settings and statement. Its MaxStaleness is at most the value that SHOW reports.
func (s *session) getRequirement() snapshot.FreshnessRequirement {
	requirement := s.settings.requirement
	if s.settings.values[0] == unstatedStaleness {
		requirement.MaxStaleness, requirement.IsDefault = s.getDefaultMaxStaleness(), true
	}
	if requirements := s.backend.requirements; requirements != nil {
		requirement.Raise(requirements.required)
	}
	s.skipFutileWait(&requirement)
	return requirement
}

// appendSettingsRow appends the DataRow of a Setting or Session, whose body is given, with unstatedStaleness as clients see it.
func appendSettingsRow(output, body []byte, defaultMaxStaleness time.Duration) []byte {
	encodeValue := func(value string) string { return pgwire.EncodeUint32(uint32(len(value))) + value }
	return pgwire.AppendMessage(output, 'D', strings.ReplaceAll(string(body), encodeValue(unstatedStaleness), encodeValue(FormatMaxStaleness(defaultMaxStaleness))))
}

// storedNameDescription starts the RowDescription of a SHOW of one of the gateway's settings.
const storedNameDescription = "\x00\x01" + statement.StoredSettingPrefix

func isStoredNameDescription(body []byte) bool {
	return bytes.HasPrefix(body, []byte(storedNameDescription))
}

func appendPublicNameDescription(output, body []byte) []byte {
	return pgwire.AppendMessage(output, 'T', "\x00\x01", settingPrefix, string(body[len(storedNameDescription):]))
}
