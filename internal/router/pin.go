package router

import (
	"fmt"

	"slipstream/internal/gateway/statement"
)

// pinCause is the state that keeps a session on its connection to the primary, or empty. It is the label of a metric.
type pinCause string

// exportSQL returns the first four.
const (
	pinTemporaryObject pinCause = "temporary_object"
	pinHeldCursor      pinCause = "held_cursor"
	pinListen          pinCause = "listen"
	pinAdvisoryLock    pinCause = "advisory_lock"
	pinRandomSeed      pinCause = "random_seed"
	pinLink            pinCause = "dblink"
	pinLibrary         pinCause = "library"
	pinSettingName     pinCause = "unknown_setting_name"
	pinSettingValue    pinCause = "rounded_setting"
	pinFailedExport    pinCause = "failed_export"
)

func getHiddenStateCause(hidden statement.HiddenState) pinCause {
	switch {
	case hidden == 0:
		return ""
	case hidden&statement.HiddenSeed != 0:
		return pinRandomSeed
	case hidden&statement.HiddenLink != 0:
		return pinLink
	case hidden&statement.HiddenLibrary != 0:
		return pinLibrary
	default:
		return pinSettingName
	}
}

// notePin counts and logs the result of an export, if it has changed. exportErr is the error behind pinFailedExport.
func (s *session) notePin(backend *primaryBackend, cause pinCause, exportErr error) {
	isNew := cause != "" && cause != backend.pinCause
	if backend.pinCause = cause; !isNew {
		return
	}
	s.server.metrics.primaryPins.WithLabelValues(string(cause)).Inc()
	reason := fmt.Errorf("a session of role %q has the state %s", s.pool.parameters["user"], cause)
	if exportErr != nil {
		reason = fmt.Errorf("could not read the state of a session of role %q: %w", s.pool.parameters["user"], exportErr)
	}
	s.server.primary.pins.Warn(s.server.config.Logger, "a session keeps its connection to the primary", reason)
}
