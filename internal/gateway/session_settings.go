package gateway

import (
	"strings"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

// sessionSettings caches the values that the gateway's settings have in a session's backend.
// The backend is the authority, which gives them PostgreSQL's scoping and rollback rules.
type sessionSettings struct {
	values settingValues
	demand snapshot.Demand
	// isCurrent is cleared by anything that may have changed the backend's values.
	isCurrent bool
	// minPositionStatedAt follows the write behind demand.MinPosition.
	minPositionStatedAt snapshot.Instant

	// The operator's default staleness applies only to sessions that state none. A value equal to
	// the built-in default is stated if the login or a committed assignment named it.
	loginStatesStaleness, sessionStatesStaleness bool
}

// update stores values that were read from the backend.
func (s *sessionSettings) update(values settingValues) *sqlError {
	var demand snapshot.Demand
	for index, name := range settingNames {
		if err := applySetting(&demand, name, values[index]); err != nil {
			s.isCurrent = false
			return err
		}
	}
	if demand.MinPosition != s.demand.MinPosition {
		s.minPositionStatedAt = snapshot.Now()
	}
	s.values, s.demand, s.isCurrent = values, demand, true
	return nil
}

// noteAssignments records assignments that are about to run in the current transaction.
// It reports whether one of them may give a setting of the gateway a value that was not checked.
func (s *session) noteAssignments(assignments []statement.Assignment) (isUnchecked bool) {
	for _, assignment := range assignments {
		name := statement.LowerASCII(assignment.Name.Value)
		if assignment.Name.IsKnown && !strings.HasPrefix(name, settingPrefix) && name != statement.AllSettings {
			continue
		}
		s.settings.isCurrent, s.transaction.changedSettings = false, true
		isUnchecked = isUnchecked || !assignment.Name.IsKnown || !assignment.Value.IsKnown && !assignment.IsReset
		if name == minLSNSetting {
			s.settings.minPositionStatedAt = snapshot.Now() // An equal value can be from another timeline.
		}
		if name != maxStalenessSetting && name != statement.AllSettings {
			continue
		}
		s.transaction.statesStaleness = s.transaction.statesStaleness || !assignment.IsReset
		if !assignment.IsLocal {
			s.transaction.commitStatesStaleness = new(!assignment.IsReset)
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
		s.backend.queueCommand(command{sql: "SHOW " + name}, responseCollect)
	}
	ok := s.drain()
	return settingValues(s.backend.takeValues(len(settingNames))), ok
}

// getDemand returns the demand of current settings, with defaultMaxStaleness unless they state one.
func (s *session) getDemand(defaultMaxStaleness time.Duration) snapshot.Demand {
	settings := &s.settings
	demand := settings.demand
	if demand.MaxStaleness == DefaultMaxStaleness &&
		!settings.loginStatesStaleness && !settings.sessionStatesStaleness && !s.transaction.statesStaleness {
		demand.MaxStaleness = defaultMaxStaleness
	}
	if clauseDemand := s.transaction.clauseDemand; clauseDemand != nil {
		demand.Raise(*clauseDemand)
	}
	return demand
}
